# A restore cleared the corrupt mark, and a rollback destroyed the only good copy

**Found by** a model that wrote none of the code, reading the fix of `unrecorded-capture-clears-corrupt-mark.md`.

**How it showed.** A backup had a `corrupt` snapshot, and the store a newer capture that inherited the damaged pack. The
host with the VM was away. After the restore the session was `idle` and `intact`, and the rollback gave 200. The read of the
saved data never returned, also after the host's return. The same happened when only the rollback's own listing found the
capture, after a verification had marked the restored session.

**Cause.** `record_search` recorded every newer capture as `intact` if its packs were listed. The earlier fix kept the mark
in only one of its three callers.

**Fix.** `record_search` itself keeps the mark, and requests a verification.

**Cost.** A session that was corrupt in the backup and was rewritten since is `dead` after the restore, until the leader has
read its snapshot. A resume waits for that read.

**Not covered.** Damage that the backup does not know is found by `fleet verify`, which follows a restore. A rollback
to a `suspect` snapshot does not wait for the verdict, with or without a restore.

**Tests.** `found_capture_keeps_the_mark_of_its_parent_until_it_is_verified`; the case `recovery/restore_clears_corrupt_mark`,
also with `--late`.

**Wrong guess.** The first version of the case passed without the fix. It read all pages to load them, which put the damaged
one in the working set, so the rollback's restore failed before it could retire the VM.
