# A start during a disk fault blocked all later starts

- **Found by** a model that wrote none of the code, testing disk faults.
- **Symptom.** A replica that was restarted while its thin volume was full exited with an I/O error after the fault too.
- **Cause.** The failed rewrite of the last frame left unreadable blocks in the segment, and the next start read all of
  it before it applied `last-frame`.
- **Fix.** With `last-frame`, a start reads the segment only up to that frame's offset. Truncating after the failure was
  not added, since a crash can precede it.
- **Tests.** `recovery_does_not_read_the_blocks_that_a_frame_copy_replaces`, and the case
  `disk/failed_frame_rewrite_blocks_restart`, which shows the bug in about one run of five.
