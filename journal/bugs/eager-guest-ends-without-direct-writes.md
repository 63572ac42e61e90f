# A device fault ends an eager guest on Btrfs and some ext4 file systems

Found by a model that wrote none of the code, testing the repair of lost pages.

**How it showed.** The VM exits with its unsaved work, although the saved snapshot has the lost pages. 9804ebf passes the Btrfs case,
for a reason that was not examined, and corrupts a file in the ext4 case.

**Cause.** Btrfs gets no `O_DIRECT`. With `data=journal` or without extents, ext4 accepts it and buffers the write. Any failed
writeback then ends the VM.

**Fix.** On those file systems the disk's copy gets `FS_SYNC_FL` after the restore. A failed writeback then fails its own write, which
QEMU repeats, so the supervisor ignores the error. Two conditions make that safe:

- QEMU has one I/O thread. Linux reports an error once for each open file, so one write's sync could consume another's error.
- A probe with `cachestat` has shown that such a write leaves no dirty page. With `data=journal`, an old kernel may write only the journal.

| Option | Result |
|---|---|
| `FS_NOCOW_FL` and `O_DIRECT` on Btrfs | Keeps saved pages. A write during the fault still ended the VM, because Btrfs also records a failed direct write as a failed writeback. It is the fallback without `cachestat`. |
| Ignore writeback errors with `O_DIRECT` | ext4's buffered fallback does not return them to QEMU, so data would be lost silently |
| Keep the disk's copy in memory | Uses unaccounted memory of the disk's size |
| Synchronous writes | Chosen |

**Cost.** Writing 64 MiB and 100 synced files under emulation, three samples each on a busy machine: 5.1 to 5.7 s before and 7.8 to 10.0 s after on Btrfs,
6.0 to 6.6 s before and 9.9 to 10.3 s after with `data=journal`. Each write commits the journal, so a device that fails every write
makes such an ext4 read-only sooner. The VM was saved intact in that state.

**Remains.** See `eager-guest-ends-on-overlayfs.md` for other file systems and for Linux before 6.5. Not examined: a
guest's write or discard of part of a 4 KiB page during the fault.

**Tests.** `probe_leaves_the_file_unchanged_and_predicts_the_synchronous_mode` checks the mechanism without root. The cases
`disk/failed_writeback_ends_eager_guest_on_btrfs`, `disk/full_pool_ends_eager_guest_with_data_journal` (also `--no-extents`) and
`disk/eager_guest_writes_during_device_fault --btrfs` show the bug.
