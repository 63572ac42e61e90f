# A migration stops all saves while the replicas cannot archive (open)

A model that wrote none of the code read it, and showed it on real processes.

**Symptom.** Only the replicas lost the store. A host was drained, its VM kept serving, and the host died after 20 s. The rollback lost 20 s of writes with a `max_unsaved_age` of 4 s. Without the drain it lost under 1 s.
`migrate` has the same effect. Saves continue once the migration is aborted, after 30 s without progress. With the default age of 30 s, the host stored no snapshot for 45 s.

**Cause.** The next checkpoint and the migration's last round both wait for the archive. `update_migration_phase` in `vm/migration.rs` keeps waiting for a late checkpoint only if the host has no grants.
Otherwise the transfer continues, and `is_awaiting_record` allows no [unreported snapshot](partition-exceeds-max-unsaved-age.md) while the VM is served to a destination.

**Attempts.** None. The transfer could also wait while the saved snapshot's record is unarchived, since it cannot end then.

**Test.** `migration/archive_outage_during_migration_stops_saves`, an expected failure. Its control passes.
