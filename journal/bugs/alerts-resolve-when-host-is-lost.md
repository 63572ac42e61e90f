# All alerts resolved when a host turned `lost`

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** The alerts for a silent host ended at the moment at which its sessions died.

**Cause.** No rule covered `lost`. SandplaneHostsSilent also restarted its delay between `suspect` and `expired`.

**Fix.** The rule sums the three states. Hosts are never removed, so a lost host counts only until it is drained.
SandplaneSessionsLost counts its sessions until each is rolled back or deleted.

**Tests.** `lost_host_counts_until_it_is_drained_and_its_session_until_it_is_deleted`, and the case
`operator/alerts_resolve_when_host_is_lost`.
