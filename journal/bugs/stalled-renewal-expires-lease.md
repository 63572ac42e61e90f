# A lease expired while its renewal waited for the leader (fixed)

`load/starved_cluster_stays_safe` failed in CI with `needless_loss`, and in one of the first three repeats.

The first guess was that a starved host simply misses a lease of 3 s, so that the case asserts speed. The logs of the repeat showed otherwise: the heartbeats of both
expired hosts reached the leader about every 0.3 s for the 5 s before the expiry. All replicas had restarted, and each of those leases had a recorded silence, so a
grant needed a committed `RenewLease`. The comparison of the log with the hosts held that command back. Quorum confirmations succeeded meanwhile, so the timers ran.
A slow disk would have the same effect, because only commits wait for disks.

That breaks R21: the leader counted time in which it could not have granted the lease. With the default lease, commits would have to stall for up to 120 s, or for
seconds if a host returns near the end of its lease. The sessions then need a rollback until the host reports again.

| Option | Verdict |
|---|---|
| Excuse an expiry in the starved case | It would have hidden this bug |
| Stop the timers during the comparison | Covers one cause of stalled commits |
| A heartbeat that waits for a renewal restarts the timer, as a grant does | Chosen. It only delays an expiry. A host that receives no replies is denied before this step, so it still expires |

Test: `heartbeats_that_wait_for_a_renewal_postpone_the_expiry`.
