# After a failed sync a replica could not start until a remount

Found by a model that wrote none of the code, testing disk faults.

**How it showed.** A thin-provisioned volume was full for a moment. Once the kernel had dropped the pages of the frame
whose sync had failed, reading the segment gave EIO at every start.

**Fix.** The process that sees the sync fail truncates that frame, which it never acknowledged, before it exits. A start
still treats a failed read as an error and not as a torn tail, because it cannot know what the unreadable blocks held. So a
process that is killed between the two calls still needs a remount, or an erased directory.

**Tests.** `a_failed_sync_leaves_no_part_of_its_frame`, and the case `disk/reclaimed_log_frame_blocks_restart`.

**A side effect.** The truncation blinded `a_restart_after_a_failed_sync_builds_on_no_lost_frame`: it passed with its own fix
removed. Its disk now refuses the truncation too, and it fails again without that fix.
