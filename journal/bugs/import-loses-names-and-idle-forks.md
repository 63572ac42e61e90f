# An import loses named snapshots, and forks that have not run

**Open.** Known from the import sweep of the simulator. `operations/import_loses_named_snapshot_and_idle_fork` shows it on real processes, and is expected to fail.

**Cause.** Only the log has a name or a child's id, so [no importer can find them](../archive-recovery.md#the-importer-and-the-catalog) once the archive is lost. Their objects are kept.

**A fix is possible, and has not been built.** The earlier objection, one PUT for each child, does not hold: one object for each *call* can list all children.

- It must be written after the command is archived, or an import would invent a fork that a replay has undone. So each fork, and each create or delete of a name, waits for one more PUT.
- A delete or replacement of a name needs its own object, ordered by the counter floor and the index, since an import lowers the indexes.
- The importer must look up the tombstone of each child, and give each entry a new id.
- The objects need collecting, and must not hold `metadata`, which a delete erases.
