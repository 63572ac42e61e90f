# A QEMU host with a full disk cannot evict

**Found by:** A model that wrote none of the code, testing QEMU guests.

**Symptom:** A drain never ended, in either restore mode, although an eviction is what frees a VM's space.

**Cause:** A capture first writes the guest's changed memory, and in eager mode its changed disk pages, to the
supervisor's sparse files.

**Fix:** While a QEMU guest is being frozen or captured, a page that its file refuses is kept in the supervisor's
memory, up to the guest's memory size for each file. The agent then reads that capture through the supervisor. Those
pages stay in memory until the VM ends. A running guest still blocks, so a full disk does not move the files of all
VMs into memory. An eager guest with more unsaved disk writes than that still waits for space.

**Test:** `guest_is_captured_on_a_full_host_disk`, the tests of `overflow.rs` and the case
`qemu/full_disk_blocks_drain`.

**Rejected:** A reserve file, which would have to be as large as a guest's memory, and whose space any other writer
could take. Overflowing only for a frozen guest, which was written first: commands are ordered, so the freeze would
wait behind a blocked checkpoint.
