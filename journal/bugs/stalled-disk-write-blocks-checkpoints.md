# A guest's write to a frozen file system stopped its checkpoints

The model that fixed the stalled cache disk named it.

**Symptom.** With a `max_unsaved_age` of 4 s, a host's death lost memory writes that were 16 s old. A Linux guest's checkpoint did not end within 25 s.

**Cause.** A VM's process wrote its disk file on the one thread that also serves captures, and under the lock of its pages. So did installs, and the copy of a captured page.

**Fix.** From the VM's first run on, a second thread writes and truncates the disk's files, and the first waits 500 ms for it. After that the write's pages stay in memory and hide the file's, as on a full disk.
Further writes and installs wait for the stall's end without the lock; QEMU repeats those that a capture interrupts. The next write after the stall returns the pages to the file.
Failing the stalled write would be simpler, but a disk that is only busy would then give errors. A probe before each write would leave a race.

**Cost.** One thread for each VM that writes its disk, and a copy and two thread switches for each 256 KiB or less. COST

**Limits.** A read that the device stalls still blocks the VM's thread, as does the repair of a lost page. An `eager` QEMU writes its own copy of the disk, and cannot be stopped during such a write.

**Tests.** `lifecycle/stalled_disk_write_blocks_checkpoints`, `qemu/stalled_disk_write_blocks_checkpoints`; `child/overflow.rs`.
