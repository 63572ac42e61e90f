# A replica built on a log frame whose sync had failed

Found by a model that wrote none of the code, testing disk faults on loop devices.

**How it showed.** A replica stopped at a failed sync, restarted and served. After a later power loss
it refused its own log. With one storage fault under all three replicas, none started.

**Cause.** The frame stayed in the page cache, marked clean. The next process read it from there, and
its own sync succeeded without writing it, so later frames followed a hole. The simulated disk had no
failed syncs.

**Fix.** Each start copies the valid part of the newest segment to a new file, syncs that and renames
it. Two cheaper options were rejected by reasoning. Writing the frame again in place relies on the file
system's state of blocks whose first write failed. Dropping the cached pages is only advice, and ext4
can answer reads of such blocks with EIO.

**Cost.** That copy needed up to 16 MiB of free space, so a start now copies only the last frame
(`log-copy-blocks-restart.md`).

**Tests.** `a_restart_after_a_failed_sync_builds_on_no_lost_frame`, and the case
`disk/failed_log_sync_blocks_restart`. `swarm` has the fault `FailedSync`, and catches the old code,
`raft_log_trusts_page_cache`, in 6 of 200 seeds.
