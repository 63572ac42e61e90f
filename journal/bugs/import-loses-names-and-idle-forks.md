# An import lost named snapshots, and forks that had not run

Known from the import sweep of the simulator. `operations/import_loses_named_snapshot_and_idle_fork` showed it on real processes. A name that was deleted or replaced after the backup also returned, possibly without its data.

**Cause.** Only the log had a name or a child's id, so [no importer could find them](../archive-recovery.md#the-importer-and-the-catalog) once the archive was lost.

**Fix.** Each fork, and each create or delete of a name, stores one record under `catalog/` before its reply. The importer applies the records before its search, so a recovered child is like one that the backup has.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What a record holds | The archived state of the name, or of the call's children. A repeat can write it too. | The command: a repeat no longer knows which entry it replaced |
| Order | The counter floor and the index in the key. The latest record of a name decides. | One object that is overwritten, which a late PUT reverts |
| A deleted name | A record without an entry, which stays like a tombstone | Deleting the record: an absence is no evidence, and earlier releases wrote none |
| A record against the backup | It loses to a later entry of the name, and to the backup's list of deleted calls | Always winning: an unconfirmed change has no record, and can be in the backup |
| `metadata` | Omitted. A fork gets it back with its own snapshot or VM. | Keeping it, which would outlast a delete until the next sweep |
| Collection | The leader's sweep, on evidence in the same bucket: a later record, or each child's tombstone | |

A tester then found that a delete which failed in a store outage left no record, since its repeat gets 404, so an import revived the name without its data. That repeat now stores the record,
and so does the replica in the background, or else the leader's sweep.

**Cost.** One PUT between two reads of the marker for each of those calls; a fork starts its children meanwhile. The delete of a name can also wait for one more segment of the archive.
Names and forks from before the switch to version 6 have no record. A session that was created from a name, and has neither a snapshot of its own nor a surviving VM, is still lost like any such create.

**Tests.** The case; `recovery/forks.rs` with `r36_catalog_is_only_in_log`. The import sweep now requires each acknowledged name and fork in the half of its seeds that keeps the records.
