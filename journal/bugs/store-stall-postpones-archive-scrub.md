# A stall of the store postpones the archive's next scrub (open)

Found by a model that wrote none of the code, on real processes. **A recovery can need an import.**

**Symptom.** In `operations/store_stall_postpones_archive_scrub`, the store is paused for 12 s while a new leader reads the archive. A segment that is damaged afterwards is still not replaced 100 s later,
and `--restore-cluster` then refuses the archive. Without the stall the leader replaces it within a minute.

**Cause.** `scrub_archive` in `controllers/archive/scrub.rs` pauses for 20 times the duration of the last scrub, up to 15 minutes. That is meant to bound the load of a large archive, but it also counts the
time in which the store did not answer.

**No fix was tried.** The pause could follow from the number of segments and parts that the scrub has read.

**Test.** The case is expected to fail.
