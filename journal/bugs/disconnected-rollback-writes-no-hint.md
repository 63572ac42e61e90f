# A rollback whose caller disconnected wrote no hint

Found by a model that wrote none of the code, testing restores from backups.

**How it showed.** A client gave up while its rollback's VM was starting, and the rollback ended without it. After the restore of an
earlier backup, the next rollback returned the writes that the first had discarded.

**Cause.** Only the request's handler wrote the record hint, and a disconnect drops that handler. The same held for a replica that
failed during the request, and for updates of the idle timeout.

**Fix.** Each replica queues the hint when it applies either change, also in a replay of its log. After a read barrier it reads the
stored hint, and writes only if it has a later part. A blind PUT would let the replay of a log that has gone back erase later hints.

**Cost.** Three GETs for each update or rollback. On an idle cluster they precede the request's own PUT, and add up to three PUTs.
Each replica handles one batch a second, so the hint of such a rollback can follow it by that long.

**Tests.** `capture_that_a_rollback_has_discarded_never_returns`, `replay_of_an_earlier_log_keeps_the_later_record_hint`, and the case
`recovery/restore_revives_writes_after_disconnect`. The first passed without the fix until the simulated network cancelled every
abandoned handler, as a real server does.
