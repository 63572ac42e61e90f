# A killed lazy supervisor never exits

**Found by:** A model that was fixing other bugs, in one run of `qemu/suspended_guest_saves_unresumable_snapshot` on a
loaded machine.

**Symptom:** A delete timed out, and so did the host's retry of the destroy. One thread of the killed supervisor stayed in
uninterruptible sleep until its FUSE connection was aborted explicitly.

**Cause:** By its kernel stack, that thread was reading QEMU's `pagemap` when both processes were killed. It held the last
reference to QEMU's memory, and waited for the writeback of the FUSE memory file. The FUSE thread had ended, and the
waiting thread kept `/dev/fuse` open, so the kernel never aborted the connection.

**Fix:** That read runs on a thread with its own, empty descriptor table. It costs one thread start for each sample, and
needs Linux 5.9; earlier kernels keep the race.

**Test:** `thread_that_reads_page_tables_keeps_no_file_open` checks the descriptor table. The race itself was not
reproduced, with or without the fix.
