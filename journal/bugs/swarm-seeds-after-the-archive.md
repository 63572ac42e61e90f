# Failing `swarm` seeds after the archived log and forks (open)

Two sweeps of new seeds, on release builds: 4 of 4,330 seeds failed at 4c23ed1c (from 1010000), and 8 of 6,000 at 90c3368c (from 2000000). An unfinished
further batch found one more. A seed replays only on its commit. Unless stated, it is not known whether the system or the checker is wrong.

| Seed | Commit | Check | What is known |
|---|---|---|---|
| 2004399 | 90c3368c | `saved_snapshot_not_restorable` | **A possible loss.** During a recovery every node changes to a wrong bucket, and the replicas begin another recovery. It adopts a VM and records its snapshot, whose manifest a replica then does not find. |
