# A partial snapshot of the Raft state stayed after a crash

- **Found by** a model that wrote none of the code, as a lead. It was reproduced in the simulator only.
- **Symptom.** `snapshot.tmp` kept its space after a restart, also on a full disk on which the start failed.
- **Cause.** Only the next snapshot replaced the file.
- **Fix.** A start removes it before the log's recovery writes anything.
- **Tests.** `a_start_removes_the_partial_snapshot_of_a_crash`.
