# A kernel that panics with `kernel.panic=0` is never restarted

**Found by:** A model that wrote none of the code, testing QEMU guests.

**Symptom:** The session stayed `active` and answered nothing. An eviction saved it like that, so no call reached its
files again.

**Cause:** The panicking CPU loops with interrupts enabled, so it did not count as [halted](qemu-halted-guest.md).

**Fix:** A panic disables the local APIC of each CPU. A booted guest has now also ended if each CPU that has not halted
executes 64-bit kernel code with interrupts enabled and its APIC disabled. Linux does that nowhere else after its boot:
a suspension and a CPU's removal keep interrupts disabled. The evidence is in the registers, so it needs nothing from the
template, and is also there in a snapshot that was saved hung. The cost is one more QMP command a second.

**Test:** `panicked_guest_without_a_reboot_timeout_boots`, `guest_keeps_its_memory_until_one_of_its_cpus_panics` and
the case `qemu/hung_kernel_is_never_restarted`.

**Rejected:** The console's `Kernel panic`, which root can write and a snapshot does not keep. A `pvpanic` device, which
saved guests have not enumerated. A timeout for answers or for time in the kernel, which would discard the memory of a
slow guest. A kernel that deadlocks without a panic therefore keeps its memory.
