# A dead host's sandbox is reported as running while it is being paused

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** After a `pause` that timed out, `is_running` was true until the host's lease ended.

**Cause:** The adapter probes the host in a session's binding, and an `evicting` session has none.

**Fix:** Such a session has the field `host_url`, and the adapter probes that. A `resuming` session is still not probed,
because its restore can move to another host during the probe.

**Failed attempt:** Reading the host's state passed a test with mock coordinators, and failed with real ones: the adapter's client
token may not read hosts.

**Test:** `evicting_sandbox_of_a_stopped_host_is_not_reported_as_running`, and the case
`e2b/evicting_sandbox_of_dead_host_reports_running`.
