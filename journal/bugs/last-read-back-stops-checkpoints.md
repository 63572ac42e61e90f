# A migration's last read-back stops all saves of a busy source

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `migration/last_read_back_stops_checkpoints`, showed it.

- **Harm.** The source keeps acknowledging writes, and is not saved while it reads back its newest snapshot. Its death lost 14 s (the case kills it then) with a `max_unsaved_age` of 4 s. The source had downloaded 19 to 46 MiB since its last save.
- **Promise.** `max_unsaved_age`; sandboxes.md: "The source is still saved while it reads back its snapshot". The known issue covers the transfer, which cannot start before this read-back ends.
- **Trigger.** No fault before the death. A guest writes about as fast as its host reads back, and the packs cannot be pinned (small cache; from the code also `--read-back`). Saves stopped 72 to 76 s after `migrate`.
- **Runs.** 3 of 3 fail. The control, without a migration, passes. With slower rates the case did not reach the last read-back in 130 s, and passed; a much slower machine may do the same.
- **Former release.** Not run. It saved nothing in any migration.
- **Cause.** After `MAX_PARENT_READ_BACKS` (3) parents, `is_parent_unread` (`crates/core/lifecycle/src/vm/read_back.rs:162`) is false although the saved snapshot has unread packs. `vm/migration.rs:183` then enters `Transferring`, which stops checkpoints, and the final read-back reads all that was saved during the third one. `record_read_back_progress` (`migration.rs:96`) ignores that phase, so from the code a read-back of over 30 s also aborts the migration while it makes progress.
- **Fix.** The source reads every parent while it is still saved, and [a due checkpoint interrupts any later phase](../unsaved-work.md#migrations). After eight replaced parents the migration is aborted with its cause.
- **Tests.** The case; `a_source_that_writes_faster_than_it_reads_back_is_saved_until_its_migration_is_aborted`, which failed before the fix.
