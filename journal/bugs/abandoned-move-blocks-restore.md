# The record of an abandoned move blocks a restore with the right bucket

Found by a model that wrote none of the code, testing move records.

**How it showed.** A cluster moved to a copy of its bucket, returned to the first with `--accept-empty-store`, and saved more work there.
A restore of a backup from before the move, with the first bucket, did not end. The replicas logged "give each node the endpoint and
bucket from after that move", which describes the abandoned bucket. Nothing was lost. The case passes before 42f7dba6.

**Cause.** The first bucket keeps `moves/STORE`, and only the abandoned one has that id's marker. `check_move_records` in
`crates/control/coordinator/src/move_records.rs` excuses only the ids that the backup knows, and the return removes no record.

**Left open at first.** The recovery continues once the record is deleted, which the log now says. 42f7dba6 stays, because the bug that it fixed lost work. Untried: after a binding by acceptance is committed outside a recovery, delete
the store's records of the ids that the state has replaced.

**Test.** The case `operator/abandoned_move_blocks_restore`.

**Closed by the [archived log](../archived-log.md).** A recovery replays the return, and no move record is written. The case passes.
