# A replica with little free space did not restart

Found by a model that wrote none of the code, testing the fix of `restart-builds-on-unsynced-log-frame.md`.

**How it showed.** Replicas with 2 MiB free and a segment of 3 MiB committed normally, but none started again. Each
left a partial `segment.tmp`, which filled its file system.

**Cause.** Each start copied the whole newest segment, although only its last frame can be unsynced.

**Fix.** A start saves that frame in the file `last-frame`, truncates the segment, appends the frame again and removes
the copy. The truncation frees the blocks whose first write failed. A start that finds a copy takes the frame from it.
A failed copy is removed. A marker of a clean stop was rejected, because a crashed replica would still need the space.

**Cost.** A start needs free space for one frame, and two more syncs. An earlier release ignores `last-frame`, so a
start that was interrupted must be completed by this one. A frame that an earlier release lost and then built on is
not written again.

**Tests.** `interrupted_recovery_keeps_every_frame_and_needs_space_for_only_one`, and the case
`disk/log_copy_blocks_restart`.
