# A restore undid the last deletes of the earlier release

Found by a model that wrote none of the code, testing restores on real processes.

**How it showed.** A session that 9804ebf had deleted shortly before the upgrade was back after a restore, as
`dead` and with its metadata.

**Cause.** That release writes a tombstone only when it removes the record, and the upgrade wrote none for it.

**Fix.** When a replica first leads, it writes the missing tombstone of each deleted record.

**Cost.** Two GETs for each deleted record, once in each leader's process.

**Tests.** `leader_writes_the_tombstone_that_an_earlier_release_omitted`; the case
`recovery/restore_revives_released_delete`.

**Limit.** If all replicas are lost before that write, only a backup that follows the delete knows of it. With one deleted record
the write came 0.8 s after `/readyz`. After a restore 2 s or 5 s later a create of the id got 410, and after an immediate one 201.
