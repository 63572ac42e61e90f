# A recovery that lost a checkpoint's record ignored the snapshots on top of it

A model showed it on real processes.

**Symptom.** The replicas could not reach the store for 25 s, and were then lost with a host. The rollback lost 25 s of writes with a `max_unsaved_age` of 4 s, although the host had stored 12 snapshots.

**Cause.** The checkpoint was recorded but not archived, so its host wrote no hint for it, and the later hints named only that checkpoint as their base. The recovered state had its predecessor.

**Fix.** The hints name both, and the checkpoint gets its own. The predecessor's objects are still there, because a collection waits for the archive.

**Tests.** `recovery/lost_record_hides_unreported_snapshots`; `recovery/replay.rs`.
