# A guest that hangs without a panic is saved hung

**Found by:** A model that wrote none of the code, testing the limit of [the fix for panics](qemu-panicked-guest-hangs.md).

**Symptom:** Root turned real-time throttling off, and ran a `SCHED_FIFO` busy loop on the only CPU. An eviction replaced
the usable checkpoint with that state. The session resumed as `active` and `intact`, answered nothing, and offered no
rollback. A deadlock in the kernel itself was not produced.

**Cause:** Only a halt or a panic counted as the end of a guest, and no call booted a guest from its disk.

**Fix:** The hung guest is still saved, since it has the newest files, but two things now reach them. Both are on the host's
side, so they also work for a snapshot that was saved hung before.

- A guest that uses 4 s of each CPU without answering a handshake gets SysRq-N from its keyboard, which ends a starvation and
  keeps the memory. The cost: a guest that is only that slow loses its real-time policies and negative nice values.
- The supervisor answers the guest request `POST /reboot` by a power-off. That covers every other hang, and a guest with
  SysRq disabled. The client decides, because the memory is lost.

A template of the first release has no boot files, so only the first helps there.

**Test:** `guest_that_was_saved_starved_keeps_its_memory`, `guest_that_was_saved_hung_boots_on_request`,
`guest_without_boot_files_refuses_a_reboot` and the case `qemu/hung_guest_replaces_usable_snapshot`.

**Rejected:** A reboot after a timeout, or a watchdog device: either discards the memory of a slow guest. Refusing to capture a
guest that does not answer: its eviction would never end. Booting on `allow_rollback`: that consents to the loss of unsaved work
only. A real-time init: it does not outrank priority 99, and saved guests keep their init.
