# A full disk erases the record of a stored snapshot

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** An agent was killed between the upload of a final snapshot and its report. The next one started on a
full disk with a store that refused its PUTs, and left `snapshot.json` empty. After a crash of the host the session
required a rollback, and lost its last write.

**Cause.** `write_json` in `crates/vm/vm-process/src/directory.rs` removes the file before it writes the new one. Each
agent rewrites the record with its own incarnation, and `keep_stored_snapshot` does not retry.

**Fix.** A record of the same snapshot is overwritten in place, which needs no free space and keeps the earlier record if it fails. Only the
purpose, the checkpoint, the incarnation and the reboot count can differ. The record of another snapshot still replaces the file: a power loss
must not combine the id of one snapshot with the purpose of another.

**Rejected.** A temporary file and a rename: on a full disk the removal frees the block for a newer snapshot's record, which would then never be written.

**Elsewhere.** `process.json` is replaced only if it is outdated or damaged, `base-manifest` is written only by a restore, and `agents.json` is renamed.

**Cost.** One read before each write. A newer snapshot's record can still fail on a full disk, after the older one was removed.

**Test.** The required case `disk/full_disk_erases_stored_snapshot_record`.
