# `list` shows a dead host's sandbox as running, and then as paused (open)

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** The state is `running` until the lease ends, and then `paused`, although `connect` fails in both.

**Cause:** `list` maps the coordinators' state to E2B's two, without the checks of `get_info`. The SDKs cannot represent a third.

**Failed attempts:** Both were undone, because each was worse than the bug.

1. Probing the hosts, and [omitting](list-omits-live-sandbox.md) the sandboxes for which `get_info` fails.
2. Failing the page that has such a sandbox. One paused sandbox that requires a rollback then hid every later page for good,
   and the only ways out, `kill` and the rollback, both discard work. With 800 hosts that state is normal.

**Test:** The case `e2b/list_misreports_dead_host_sandbox`, an expected failure.

**Related:** `get_info` reports an `evicting` sandbox of a dead host as `running` until the lease ends
(`e2b/evicting_sandbox_of_dead_host_reports_running`), because it has no address to probe. Reading its host's state passed
a test with mock coordinators, and failed with real ones: the adapter's client token may not read hosts. A fix needs that
state in the session.
