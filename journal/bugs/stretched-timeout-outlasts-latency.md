# A replica waited for a lost snapshot long after its latency had ended

**Found by** `swarm`, in 1 of 7,000 seeds, in a sweep by a model that wrote none of the code. The fix of
`distant-replica-never-catches-up.md` caused it.

**How it showed.** P4 `node_not_ready`. A follower with a round trip of 1.2 s needed a snapshot, and a message of the
transfer was lost. 50 s after the latency had ended, the leader still waited for that transfer.

**Cause.** A call's timeout was stretched once, at its start. The 5 s of `InstallSnapshot` became 83 s.

**Fix.** A stretched call also ends once its timeout for the latest round trip has elapsed. Other calls are unchanged.
Appends kept their first timeout, which caused `stretched-append-timeout-outlasts-latency.md`.

**Test.** `lost_snapshot_request_to_a_distant_replica_times_out_once_the_latency_ends`.
