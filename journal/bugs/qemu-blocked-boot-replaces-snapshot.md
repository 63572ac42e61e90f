# A blocked boot saved a disk that cannot boot

**Found by:** The model that had made captures [wait for a boot](qemu-failed-boot-replaces-snapshot.md), as a limit of that
fix. It was reproduced by a test.

**Symptom:** A guest destroyed its file system and rebooted while a page of its boot files was missing. After 30 s the
capture saved that disk, in place of the last snapshot that can run.

**Cause:** A timer ended the wait, so that a corrupt page would not keep synced writes unsaved. A store outage looks the same.

**Fix:** A capture waits for the boot's pages without a limit. The cost: while such a page is corrupt, the eviction waits
until its object is put back, and the VM keeps the writes. A snapshot of it could not have booted before that either.
The timer remains for an eager guest, which only a full disk can block, and whose eviction frees that disk. Its boot is
then blocked in a write, so the kernel has at least accepted the file system's superblock.

**Test:** `lazy_guest_whose_boot_is_blocked_and_fails_is_not_captured`. In
`lazy_guest_whose_boot_is_blocked_is_captured_with_its_disk` the page now arrives after 35 s, instead of never.
