# A recovery ignores the unreported snapshots on a checkpoint whose record it has lost (open)

A model that read the code named it, and another showed it on real processes.

**Symptom.** The replicas could not reach the store for 25 s, and were then lost together with a host. The rollback lost 25 s of writes with a `max_unsaved_age` of 4 s, although the host had kept storing snapshots.

**Cause.** From reading: the checkpoint was committed but not archived, so the host's hints name it as their saved snapshot. The recovered session has its predecessor, and `can_record_unreported_snapshot` accepts only a hint that names that one.

**No fix was tried.** A hint could name the last archived snapshot, if the packs of the checkpoint between them are kept.

**Test.** `recovery/lost_record_hides_unreported_snapshots`, an expected failure. Its control passes.
