# A guest that hangs without a panic is saved hung

**Found by:** A model that wrote none of the code, testing the limit of [the fix for panics](qemu-panicked-guest-hangs.md).
**Open.**

**Symptom:** Root turned real-time throttling off, and ran a `SCHED_FIFO` busy loop on the only CPU. An eviction replaced
the usable checkpoint with that state. The session resumed as `active` and `intact`, answered nothing, and offered no
rollback. A deadlock in the kernel itself was not produced.

**Cause:** Only a halt or a panic counts as the end of a guest, and no call boots a guest from its disk.

**Possible fix, not tried:** A reboot at the client's request. A timeout would discard the memory of a slow guest.

**Test:** The case `qemu/hung_guest_replaces_usable_snapshot`.
