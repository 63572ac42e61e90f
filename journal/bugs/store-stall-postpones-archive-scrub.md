# A stall of the store postpones the archive's next scrub

Found by a model that wrote none of the code, on real processes. **A recovery can need an import.**

**Symptom.** In `operations/store_stall_postpones_archive_scrub`, the store is paused for 12 s while a new leader reads the archive. A segment that is damaged afterwards is still not replaced 100 s later,
and `--restore-cluster` then refuses the archive. Without the stall the leader replaces it within a minute.

**Cause.** `scrub_archive` in `controllers/archive/scrub.rs` pauses for 20 times the duration of the last scrub, up to 15 minutes. That is meant to bound the load of a large archive, but it also counts the
time in which the store did not answer.

**Fix.** The duration counts only up to what a healthy store needs for the archive: 1 ms for each segment and 100 ms for each part of the base. These are estimates for a remote store, not measurements.
With 2,048 segments and a base of up to 36 MiB the pause is always a minute. A store that is always slower than that is now read more often than before, but never without a minute's pause.

**Test.** `slow_store_does_not_postpone_the_next_scrub`, and the case.
