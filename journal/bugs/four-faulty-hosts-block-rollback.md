# Hosts with corrupt reads still block a rollback or resume

Found by a model that wrote none of the code, testing the fix of [one faulty host](faulty-host-blocks-rollback.md).

**Symptom.** With corrupt reads on the four emptiest hosts and a verification of 8 s, each rollback or resume got 503, and the healthy
host was never tried. With one such host, and a `disk_full` one as the only other, each rollback was abandoned. Release 9804ebf passes
the latter.

**Cause.** Only the `restore_failed` marks led a retry to other hosts. Probes cleared them after 3 s, before the client had its reply.
`rollback_retry_host` needs a completed restore and a healthy host.

**Fix.** The session keeps the hosts that failed an unpinned restore in `failed_hosts`, until one of its VMs runs. Placement prefers any
other host, and clears the list when none is left. The leader does not move a rollback from a `disk_full` or `write_denied` host back to
a listed one, which would abandon each rollback whose restore takes over 150 ms.

**Rejected.** Longer marks: any duration can be shorter than a verification or a client's delay. Preferring a host with a store fault for
an ordinary resume: it cannot save the session, and the listed failures may be old.

**Cost.** Up to 64 host ids in the record of a session whose restore failed. Each four faulty hosts still cost one 503. A retry could land
on an unhealthy host although the failed ones had recovered, until [a later fix](rollback-retry-prefers-unhealthy-host.md).

**Tests.** `retries_of_a_resume_cycle_through_the_hosts_that_can_save`; the cases `data/four_faulty_hosts_block_rollback` and
`data/rollback_moves_back_to_faulty_host`. One row of `retry_of_an_abandoned_rollback_prefers_the_host_that_completed_its_restore` expected
the faulty host if the other was unhealthy, which is this bug. Two rows that expect the unhealthy host replace it.
