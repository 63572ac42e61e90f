# A rewrite stops all saves while the replicas cannot archive (open)

A model that wrote none of the code read it, and showed it on real processes.

**Symptom.** An intact template was reported as damaged. During the rewrite only the replicas lost the store, for 20 s, and the host then died.
The rollback lost 20 s of writes with a `max_unsaved_age` of 4 s. Without the report it lost 2 s.

**Cause.** Each part waits for the archived record of its predecessor. `is_recorded_rewrite` in `vm/unreported.rs` lets a host with grants store no unreported snapshot on top of a recorded part, however long that wait is.
It is [a precaution for slow stores](partition-during-rewrite-stops-saves.md) with no measured gain.

**Attempts.** None. Removing the condition, or limiting it to half of the age, should fix it; `orderings/rewrite_parts.rs` would show the cost on a slow store.

**Test.** `lifecycle/archive_outage_during_rewrite_stops_saves`, an expected failure. Its control passes.
