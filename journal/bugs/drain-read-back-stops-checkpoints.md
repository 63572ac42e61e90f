# A draining VM served without checkpoints during its read-back

A model that wrote none of the code found it on real processes.

**Symptom.** With a bound of 4 s, a host's death lost 55 to 58 s of writes: 30 s of a migration's read-back, and then those of the eviction's.

**Cause.** Checkpoints started only under `Intent::Serve` and without a migration, although the VM admits requests in both read-backs.

**Fix.** The deadline applies whenever the VM admits requests, and [to a migration's source until its transfer starts](../unsaved-work.md#migrations). The script now loses 1 s.

**Tests.** `migration/drain_read_back_stops_checkpoints`; `orderings/unsaved_age.rs` with `r23_drain_suspends_age` and `r23_migration_read_back_suspends_age`.
