# No alert covered a stalled disk or driver

- **Found by** a model that wrote none of the code, reading the operator's tools.
- **Symptom.** No rule read `disk_stalled`, `driver_stalled`, `disk_full` or `unresponsive`.
- **Cause.** `sandplane_host_health` also counts hosts that are gone, so no rule used it.
- **Fix.** `SandplaneHostsUnhealthy` reads the new `sandplane_unhealthy_hosts`, which counts only hosts that send
  heartbeats.
- **Tests.** `host_whose_url_does_not_work_is_unresponsive_and_keeps_its_lease` checks the metric.
