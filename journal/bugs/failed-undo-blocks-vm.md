# On a full btrfs disk one refused write made a VM unreadable

Found by a model that wrote none of the code, testing disk faults on loop devices.

**How it showed.** After a write was refused halfway, every read of the disk and the memory gave 503,
every capture failed, and the drain that would have freed the space never ended.

**Cause.** The undo of the write needs new space on a copy-on-write file system, and every access
required it to be written first.

**Fix.** Reads and captures apply a pending undo in memory. Only writes and installs of the same device
wait for it. Such a capture is read through the VM, so it does not survive the VM's crash.

**Tests.** `half_a_write_is_hidden_until_it_can_be_undone`, which had asserted the refusals, and the
case `disk/failed_undo_blocks_full_disk`.
