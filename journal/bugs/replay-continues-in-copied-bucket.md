# A replay that is restarted with a copy of its bucket becomes an import

Found by `swarm` (seed 2004399 at 90c3368c) as `saved_snapshot_not_restorable`. The system was wrong, and it lost saved data.

**How it shows.** A replay has opened its timeline, and waits for the hosts to register again. A majority of the replicas then restart with the
address of an earlier copy of the bucket. They bound the cluster to that copy without `--abandon-timeline`, and ran the importer there. Sessions that were
saved after the copy became `dead`, and new snapshots went to the copy. The hosts confirmed it, because none had learned the replay's timeline yet.

**Cause.** Two rules of the importer tested for any recovery phase: a store with the marker of the *backup's* id is acceptable, and a change of address
needs no seal. They predate the replay, whose state belongs to the one bucket that it was read from.

**Fix.** Both apply only while `ClusterState::is_importing`. A replay refuses another bucket as a running cluster does, and continues when its own returns.

**Test.** `replay_that_is_restarted_with_a_copy_waits_for_its_own_bucket` changes the bucket in each phase, to an outdated and to a current copy.
