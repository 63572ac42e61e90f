# A VM served and saved pages that its disk had lost

Found by a model that wrote none of the code, testing disk faults on loop devices.

**How it showed.** A thin volume was full, or a device failed writes, for one second. Later reads gave
200 with old contents or zeros, and the eviction saved them as `intact`, also over checkpointed data.
Stand-ins and Linux guests, lazy and eager, all showed it.

**Cause.** The VM's files are never synced, and only a sync learns of a failed writeback.

**Fix.** `PageFile` verifies each read by a checksum, also the agent's reads of a capture, and the VM
exits on a mismatch, so the session needs a rollback (`../page-checksums.md`). The supervisor's preload
and eager copy read through the guest now. They had found pages with `SEEK_DATA`, for which a lost page
can be a hole. The eager disk copy is checked for writeback errors.

**Cost.** 8 bytes of memory for each written page, one hash for each page read or written, and up to
four descriptors in a VM. On overlayfs each answer of an eager guest waits for a sync. VMs that an
earlier release started have no checksums.

**Tests.** `page_that_the_disk_has_lost_is_neither_served_nor_captured`,
`eager_guest_exits_after_a_failed_writeback`, and the cases `disk/failed_writeback_*`.
