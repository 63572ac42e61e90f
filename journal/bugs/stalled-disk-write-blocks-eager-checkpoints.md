# An eager guest that writes to a stalled disk is not saved (open)

A model that read the code named it, and another showed it on real processes.

**Symptom.** With `--qemu-restore eager` and a frozen file system on the host, the checkpoint of a guest that writes to its disk had no reply after 25 s. Without the freeze it took 0.2 s.

**Cause.** Not traced. An eager QEMU writes its disk file itself, and stopping it waits for its open requests.

**No fix was tried.** A lazy guest's stalled write stays in memory, which needs the supervisor to serve the disk.

**Test.** `qemu/stalled_disk_write_blocks_eager_checkpoints`, an expected failure. Its control passes.
