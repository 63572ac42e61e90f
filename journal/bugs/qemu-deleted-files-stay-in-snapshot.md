# Deleted guest files stay in snapshots, although FITRIM succeeds

**Found by:** A model that wrote none of the code, testing the SDKs on real guests.

**Symptom:** A deleted file of 100 MiB stayed in the store after `fstrim`.

**Cause:** virtio-blk offers discards by default, but QEMU's block nodes ignore them without `discard=unmap`. The FUSE disk had no
`fallocate` either.

**Fix:** Both nodes pass discards on. An eager guest's copy gets a hole, which a capture already read as zeros. A lazy guest's
discard is an ordinary write of zeros to those pages that are resident or missing. Open captures, late downloads, full disks and
a template's pages therefore need no new rule, and a trim of the free space dirties no page that was never written. The guest's
device is unchanged, so saved guests and old templates can trim too. The cost: a discard takes as long as that write, and
frees no space in the supervisor's file.

**Test:** `trimmed_file_leaves_the_next_capture_and_no_earlier_one`, `discard_zeroes_exactly_its_sectors`,
`lazy_guest_trims_missing_pages_for_good` and the case `sdk/deleted_files_stay_in_snapshot`.

**Rejected:** Holes in the supervisor's file, which would need their own undo, checksums and overflow.

**Default:** Mounting with `discard` was at first rejected, because it adds that write to every deletion. Without it, a file of 32 MiB
that is replaced 12 times retained 175 MiB, and with it 43 MiB (`sdk/rewritten_file_grows_snapshot`, one run each), so new templates
use it. Replacing a file of 16 MiB with `dd conv=fsync` takes as long as before: 0.28 to 0.38 s against 0.35 to 0.45 s.
