# A capture between failed boots replaces the last snapshot that can run

**Found by:** A model that wrote none of the code, testing QEMU guests.

**Symptom:** A guest destroyed its file system and rebooted, and a pause fell into its three boots. The session was
`idle` and `intact`, and every resume and rollback then failed to boot.

**Cause:** A booting guest was saved as its disk alone, although nothing had shown that this disk boots.

**Fix:** A capture of a guest that has rebooted waits until its init answers, or until the VM exits after three failed
boots. A frozen guest executes for that in a run that no request can name; only the kernel, the init and the agent
run. An eviction or a checkpoint therefore takes as long as the rest of the boot, and up to three boot timeouts if it
hangs. A boot that is blocked on the host is [a separate bug](qemu-blocked-boot-replaces-snapshot.md).

**Test:** `frozen_guest_that_cannot_boot_is_not_captured`,
`lazy_guest_whose_boot_is_blocked_is_captured_with_its_disk` and the case
`qemu/failed_boot_replaces_bootable_snapshot`.

**Rejected:** Refusing the capture: a frozen guest would never boot, so its eviction would never end. Keeping the
previous snapshot as a second rollback target, which changes the replicated state and the collector.
