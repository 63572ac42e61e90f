# A device fault ended an eager guest on overlayfs, and without `cachestat`

Found by the model that wrote the fix in `eager-guest-ends-without-direct-writes.md`. Another model showed it on real processes.

**How it showed.** The device failed its writes for a few seconds while the guest wrote a file. The VM exited, and the session
required a rollback.

**Cause.** Synchronous writes were tried only on Btrfs and ext4, and their probe needed `cachestat`, which Linux has since 6.5.

**Fix.** They are tried wherever `O_DIRECT` is not known to be safe. Overlayfs passes `FS_SYNC_FL` to its upper file. The probe maps the
page that it has written, and reads from `/proc/self/smaps` whether that is clean: after a sync, and after a synchronous write.

**Rejected.** Keeping `cachestat` for overlayfs. It examines the overlay's own inode, which has no pages, so the probe could never fail.
On a `volatile` mount, which ignores the restore's sync, the supervisor would then ignore the loss of restored pages.

**Cost.** On overlayfs each write of an eager guest waits for the device, one at a time; its answers no longer wait for a sync. That
was not measured.

**Remains.** The restore is refused where the probe fails: without `FS_SYNC_FL`, and possibly with
`data=journal` on an old kernel. See `eager-guest-ends-on-volatile-overlayfs.md`.
No old kernel was run; seccomp denied `cachestat` instead.

**Tests.** `buffered_write_is_not_reported_as_clean`, and the cases `disk/failed_writeback_ends_eager_guest_on_overlayfs` and
`disk/failed_writeback_ends_eager_guest_without_cachestat`. The first of those passed without the fix until it started a writeback
during the fault.
