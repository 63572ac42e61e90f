# A failed writeback of saved pages ends an eager QEMU guest (open)

Found by the model that added the repair of lost pages, as a limit of it.

**How it shows.** A guest writes 8 MiB, is checkpointed, and writes to its memory. The device fails the writeback of those
8 MiB. The VM exits and the session requires a rollback, although the snapshot has every lost page.

**Cause.** QEMU writes an eager guest's disk file itself, so its pages have no checksums. The kernel reports that a writeback
failed, and not of which pages. A page that differs from the snapshot may be a lost one or the guest's newer write.

**Test.** The case `disk/failed_writeback_of_saved_pages_ends_eager_guest`.
