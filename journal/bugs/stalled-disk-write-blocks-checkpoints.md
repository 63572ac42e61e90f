# A guest's write to a frozen file system stopped its checkpoints

The model that fixed the stalled cache disk named it.

**Symptom.** With a `max_unsaved_age` of 4 s, a host's death lost memory writes that were 16 s old. A Linux guest's checkpoint did not end within 25 s.

**Cause.** A VM's process wrote its disk file on the one thread that also serves captures, and under the lock of its pages. So did installs, and the copy of a captured page.

**Fix.** From the VM's first run on, a second thread writes and truncates the disk's files, and the first waits 500 ms for it. After that the write's pages stay in memory and hide the file's, as on a full disk.
Further writes and installs wait for the stall's end without the lock; QEMU repeats those that a capture interrupts. The next write after the stall returns the pages to the file.
Failing the stalled write would be simpler, but a disk that is only busy would then give errors. A probe before each write would leave a race.

**Cost.** One thread for each VM that writes its disk, and a copy and two thread switches for each 256 KiB or less.
These are the medians of a stand-in's disk writes through its host, in ms, in three alternating runs on four cores of a busy machine. The noise hides most of the cost; disk installs and QEMU were not timed.

| Build | 4 KiB | 1 MiB | 32 MiB |
|---|---|---|---|
| Before, release | 0.66 to 0.90 | 2.2 to 2.7 | 68 to 104 |
| After, debug | 0.72 to 0.86 | 3.2 to 3.4 | 89 to 96 |
| Before, debug, under more load | 0.92 to 1.30 | 3.3 to 4.8 | 113 to 144 |
| After, debug, under that load | 0.91 to 1.16 | 3.6 to 4.4 | 80 to 96 |

**Limits.** A read that the device stalls still blocks the VM's thread, as does the repair of a lost page. An `eager` QEMU writes its own copy of the disk, and cannot be stopped during such a write.

**Tests.** `lifecycle/stalled_disk_write_blocks_checkpoints`, `qemu/stalled_disk_write_blocks_capture`; `child/overflow.rs`.
