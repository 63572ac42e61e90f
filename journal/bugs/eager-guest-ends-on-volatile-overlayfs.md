# A device fault ended an eager guest on a volatile overlayfs

Found by the model that wrote the fix in `eager-guest-ends-on-overlayfs.md`.

**How it showed.** The device failed its writes for 3 s while the guest wrote a file. The VM exited, and the session required a rollback.

**Cause.** A `volatile` mount ignores every sync, so QEMU's copy of the disk keeps dirty pages, and any failed writeback ends the VM.

**Fix.** The supervisor refuses an eager restore there, before the guest has any work to lose. It needs positive evidence: the file
system is overlayfs, it accepts `FS_SYNC_FL`, which an upper tmpfs does not, and a page is still dirty after a sync.

| Option | Result |
|---|---|
| Restore lazily instead | The case fails with `--qemu-restore lazy` too, also on plain ext4: the disk loses an unsaved page, which the fault model counts as a crash of the VM |
| Refuse to start the agent | Not tried. After an upgrade, nothing would save the VMs that already run there. |
| Refuse wherever the probe for synchronous files fails | Not tried. The probe cannot tell an ordinary overlayfs on tmpfs, which has no writeback, from one that is at risk. |
| Refuse each restore on a volatile overlayfs | Chosen |

**Cost.** Such a host runs no new eager guest. Only its log has the reason; without another host, a create or resume is retried until the client's timeout.

**Remains.** The VM still exits on a file system without `FS_SYNC_FL`. The case `disk/failed_writeback_ends_eager_guest_without_file_attributes`,
in which seccomp denies the ioctl, is an expected failure.

**Tests.** The cases `disk/eager_restore_is_refused_on_volatile_overlayfs`, whose control uses tmpfs, and
`disk/failed_writeback_ends_eager_guest_on_volatile_overlayfs`, which accepts the refusal.
