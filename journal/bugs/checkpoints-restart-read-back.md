# Checkpoints restarted the read-back

**Found by** a model that wrote none of the code, testing the read-back on real processes.

**How it showed.** A drain or an eviction did not end while a client requested a checkpoint every second.

**Cause.** Each checkpoint replaced the parent, which cancelled the read-back with its requests in flight. Progress is recorded
only for a complete pack.

**Fix.** A parent's read-back runs to its end, and an eviction reads at most three parents. A frozen VM answers a checkpoint
request with the snapshot that it has already saved, so its final read-back is never replaced. A former parent is now read in full:
the drain of the reduced `hosts-return-empty` takes 168 s in place of 143 s.

**Tests.** `checkpoints_of_a_drained_vm_neither_restart_a_read_back_nor_prevent_the_freeze`,
`checkpoints_of_a_frozen_vm_do_not_restart_its_read_back`, and the case `data/checkpoints_restart_read_back`.
