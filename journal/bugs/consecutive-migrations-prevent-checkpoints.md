# Consecutive migrations prevent checkpoints

**Open.** `operator/consecutive_migrations_prevent_checkpoints` shows it.

**Symptom.** With a `max_unsaved_age` of 4 s and a healthy store, a session in use stayed unsaved for all 40 s of 23 migrations, and for 94 s of ten slower ones.
A host's death would have lost all those writes, with a reported rollback. Random migrations at least 100 ms apart, on a store without latency, never took the age above 4.6 s.

**Cause.** The destination inherits the writes' age and starts a checkpoint at once, but the next migration stops that upload. It takes a caller of `migrate` that
leaves less time than one upload. A drain moves each VM once, and a roll again only when it reaches the destination.

| Option | Cost |
|---|---|
| A source whose inherited writes are overdue finishes its checkpoint first | Under a congested store every VM is overdue, and that is when [a drain gains most](../live-migration.md) by not uploading. So it may apply only to `migrate` calls, and the destination must then restore the newer snapshot. |
| `migrate` requests a checkpoint first | The coordinators do not know whether a VM has inherited writes, and every other migration would upload needlessly |
| Checkpoints continue during the pre-copy | The base of the transfer would change under the destination |

None was built. Until one is, call `checkpoint` between two migrations of one session.
