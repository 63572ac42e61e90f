# Three failures that had no established cause

Listed by a model that wrote none of the code, reading the journal.

| Failure | What was tried | Result |
|---|---|---|
| An agent logged a missing parent manifest in a partition (scale.md) | On real processes of 9804ebf: checkpoint a session, write, cut its host off from the replicas, and delete the session. | The host's next background checkpoint logged `the parent snapshot is unusable: ... manifest: object not found`. Without the delete it logged nothing in 90 s. So the guess reproduces the message, and only a deleted session's data is gone. The original run cannot be replayed. |
| `needless_loss` in the short fault test, blamed on the store probe (security.md) | Compared with the later runs in leases.md | The probe was not the only cause: 0dd6cdd has that fix and still failed in 4 of 5 runs under load. Those were traced to heartbeats that were cancelled after 500 ms and to timers that ran without a quorum. |
| `cached_data_leaked` in 1 of 3,000 seeds (host-streams.md) | Read the purge | The seed was not recorded. The purge now moves to the next replica after each failure, so it reaches a live one within three attempts. |

## A `needless_loss` at bbe16dc8

`chaos::a_short_run_keeps_every_promise` failed once in `.ci/cpu-load`, at a load average of about 170 and beside a build of higher priority: a session was `unreachable` although no fault had kept its host
silent. The logs were removed with the test's directory. A lease that expired for lack of CPU time would explain it, but that is not established. 16 repeats of the same command, each on two cores beside eight busy loops, passed.
