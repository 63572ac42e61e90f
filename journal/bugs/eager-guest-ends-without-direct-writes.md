# A device fault ends an eager guest on Btrfs and some ext4 file systems (open)

Found by a model that wrote none of the code, testing the repair of lost pages.

**How it shows.** The VM exits with its unsaved work, although the saved snapshot has the lost pages. 9804ebf passes the Btrfs case,
for a reason that was not examined, and corrupts a file in the ext4 case.

**Cause, from reading.** Btrfs gets no `O_DIRECT`. With `data=journal` or without extents, ext4 accepts it and buffers the write. Any failed
writeback then ends the VM.

**Not tried yet.** `FS_NOCOW_FL` on Btrfs, and ignoring an error that QEMU's own write has returned and repeats.

**Test.** The cases `disk/failed_writeback_ends_eager_guest_on_btrfs` and `disk/full_pool_ends_eager_guest_with_data_journal`.
