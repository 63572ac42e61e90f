# A failed writeback of saved pages ended an eager QEMU guest

Found by the model that added the repair of lost pages, as a limit of it.

**How it showed.** A guest writes 8 MiB, is checkpointed, and writes to its memory. The device fails the writeback of those
8 MiB. The VM exits and the session requires a rollback, although the snapshot has every lost page.

**Cause.** QEMU writes an eager guest's disk file itself, so its pages have no checksums. The kernel reports that a writeback
failed, and not of which pages. A page that differs from the snapshot may be a lost one or the guest's newer write.

**Fix.** On ext4 and XFS that file has no dirty page while the guest runs. The restore syncs it, and fails if that does. QEMU
opens it with `O_DIRECT`, so a failed write stops the guest and is repeated. Unsaved pages are kept too.

| Option | Result |
|---|---|
| Restore the file from the snapshot after the error | Cannot tell a lost page from a newer one, and the guest may have read it |
| Serve the disk from the supervisor over NBD, with checksums | Covers every file system. A new server; not built. |
| `O_DIRECT` | Chosen |

**Cost.** An eager guest's disk runs at the device's speed, and a capture waits for a stalled device if a write is in flight.
Three samples each on a busy machine, on ext4: a create took 0.5 to 1.1 s before and 0.9 to 1.7 s after; 64 MiB and
100 synced files took 5.7 to 7.0 s before and 6.6 to 7.4 s after, under emulation.

**Remains.** See `eager-guest-ends-without-direct-writes.md` for other file systems.

**Tests.** `eager_guest_bypasses_the_page_cache_on_ext4_and_xfs`, and the cases
`disk/failed_writeback_of_saved_pages_ends_eager_guest` and `disk/eager_guest_writes_during_device_fault`.
