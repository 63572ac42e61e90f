# Failing `swarm` seeds after the archived log and forks (open)

Two sweeps of new seeds, on release builds: 4 of 4,330 seeds failed at 4c23ed1c (from 1010000), and 8 of 6,000 at 90c3368c (from 2000000). An unfinished
further batch found one more. A seed replays only on its commit. Unless stated, it is not known whether the system or the checker is wrong.

| Seed | Commit | Check | What is known |
|---|---|---|---|
| 2004399 | 90c3368c | `saved_snapshot_not_restorable` | **A possible loss.** During a recovery every node changes to a wrong bucket, and the replicas begin another recovery. It adopts a VM and records its snapshot, whose manifest a replica then does not find. |
| 2000359, 2000379, 2003529, 2005419 | 90c3368c | `served_session_lost` | All name a session of a family after a recovery, as 1012159 and 1012749 did at 4c23ed1c. Those two were the checker's error for an unacknowledged create from a snapshot. These four were not run after its correction. |
| 2000459 | 90c3368c | `not_recovered` | A session stays bound to a VM. |
| 2006259 | 90c3368c | `not_settled` | A bucket move does not end. This predates the fix in [late-put-hides-seal.md](late-put-hides-seal.md). |
| 1010389 | 4c23ed1c | `not_resumable` | The simulated operator retried with a stale epoch after its VM exited. The refusal looks correct. |
