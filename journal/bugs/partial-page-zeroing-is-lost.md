# A failed writeback undid an eager guest's zeroing of a sector

**Found by** a model that wrote none of the code, testing disk faults.

**How it showed.** On Btrfs, the guest zeroed 512 bytes in each of 16 pages and synced. After the host's device had failed
its writes for a second, 4 to 7 sectors had their old bytes again, and the eviction saved them as intact.

**Cause.** QEMU zeroes and discards with `fallocate`. For part of a page that leaves a dirty page, which neither the
attribute `S` nor `O_DIRECT` prevents. In the synchronous mode the supervisor ignores writeback errors.

**Wrong guess.** XFS and ext4 seemed unaffected. The case's own `O_DIRECT` read had written the page back before the fault.
Without that read the VM exits on XFS, and `cachestat` shows the dirty page on ext4.

**Fix.** In both modes a `blkdebug` node aligns requests to 4 KiB. QEMU then zeroes a partial page with a write, which
it repeats after a failure. The node is below the guest's device, so saved states are unchanged. Not chosen:
`write-zeroes=off` changes the device's features, and denying `fallocate` would keep trimmed blocks in snapshots.

**Cost.** An eager guest's write of part of a page reads that page first, and its discard of part of a page is ignored,
as virtio allows. The template's ext4 issues neither. QEMU must have the `blkdebug` driver. A VM that runs during an
upgrade keeps its QEMU's arguments until its eviction.

**Tests.** `eager_guest_leaves_no_dirty_page_after_zeroing_part_of_one` and
`tests/cases/disk/partial_page_zeroing_is_lost.py`. `discard_zeroes_exactly_its_sectors` now expects an eager guest's
discard to zero exactly its whole pages; its expectation for BLKZEROOUT is unchanged.
