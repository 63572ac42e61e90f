# Time in which a VM was frozen or cut off counted as idle (fixed)

A model that wrote none of the code found it with `lifecycle/freeze_deletes_busy_session`, `lifecycle/host_return_deletes_waiting_session`,
`lifecycle/short_quorum_outage_deletes_session`. Seconds after a partition or a quorum outage, the sessions of waiting clients were deleted.

**Cause.** The idle time ran from the last admitted request, and an aborted request counted only with its start.

**Fix.** The idle time starts again with each `Run`, which follows every abort. A timeout that deletes also needs grants without a gap of two
heartbeat intervals. Restarting only at `Run`, as first suggested, misses an outage that is shorter than the lease, and a paused agent.

**Cost.** After a freeze, an unused VM stays for one more timeout.

**Test.** The planted bug `r42_outage_counts_as_idle`, and `outage_deletes_no_session_before_its_whole_period_has_passed_again`.
