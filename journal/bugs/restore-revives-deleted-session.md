# A restore brought deleted sessions back

Found by the simulator, and reproduced by a model that wrote none of the code.

**How it showed.** A deleted session returned with its metadata, and with its data if that was not collected
yet. A partly loaded VM of one blocked its host's drain.

**Cause.** The tombstone was written 12 to 24 h after the delete, and read only for an id without a record.

**Fix.** A delete writes the tombstone before its 204, and the collector does before it deletes. The search
lists tombstones, and after a restore every unknown id is looked up.

**Cost.** A delete takes three store round trips, and gets 503 while the store fails, although its VM is
destroyed. The collector writes the tombstone once more.

**Tests.** `session_with_a_tombstone_stays_deleted`, `id_that_the_backup_lacks_needs_a_tombstone_lookup`;
the planted bug `r14_restore_ignores_tombstones`; the cases `recovery/restore_revives_deleted_session` and
`recovery/deleted_session_blocks_drain_after_restore`.
`stale_backup_recovers_every_write_that_reached_the_store_or_a_vm` expected the revival, and now expects the
delete.
