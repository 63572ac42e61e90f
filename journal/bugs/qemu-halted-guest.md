# A halted guest, or a boot that hangs, never answers again

**Found by:** A model that wrote none of the code, reading the manual and testing QEMU guests.

**Symptom:** After `halt -f` the session stayed `active`, and the next eviction saved the halted guest over its
checkpoint. No call could reach its files again. A boot that hung stayed `active` too.

**Cause:** Only an exit of QEMU started a boot, and a boot had no timeout.

**Fix:** A stopped guest whose CPUs are all in HLT with interrupts disabled is powered off, and boots from its disk.
Every capture checks that. Once a second the supervisor also reads EFLAGS of CPU 0, and after three samples without
the interrupt flag it stops the guest for the same check. A boot fails after 10 minutes for each 2 GiB, counted only
in polls at which it waits for nothing on the host; it has served no request, so its memory holds no work. The cost is
one more QMP command a second.

**Test:** `halted_guest_boots_from_its_disk`, `halted_guest_without_boot_files_exits_between_captures`,
`guest_that_hangs_in_its_boot_exits` and the case `qemu/halted_guest_is_never_restarted`.

**Rejected:** A timeout for answers, which would discard the memory of a slow guest. The console's `System halted`,
which root can write or silence. Polling `info registers`: it reads the flags and the HLT state at different times,
and writes MXCSR without a lock, which could corrupt a running guest.
