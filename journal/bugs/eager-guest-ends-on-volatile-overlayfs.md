# A device fault ended an eager guest on a volatile overlayfs, and without file attributes

Found by the model that wrote the fix in `eager-guest-ends-on-overlayfs.md`.

**How it showed.** The device failed its writes for 3 s while the guest wrote a file. The VM exited, and the session required a rollback.

**Cause.** A `volatile` mount ignores every sync, so QEMU's copy of the disk keeps dirty pages, and any failed writeback ends the VM.

The same happened on a file system without `FS_SYNC_FL`.

**Fix.** The supervisor refuses an eager restore unless it has a safe write mode or is on tmpfs, before the guest has any work to lose.
`--qemu-restore eager-buffered` accepts the risk.

| Option | Result |
|---|---|
| Restore lazily instead | The case fails with `--qemu-restore lazy` too, also on plain ext4: the disk loses an unsaved page, which the fault model counts as a crash of the VM |
| Refuse to start the agent | Not tried. After an upgrade, nothing would save the VMs that already run there. |
| Refuse wherever the probe for synchronous files fails | Chosen. It also refuses an overlayfs on tmpfs, which has no writeback, because no probe tells that from one at risk. |
| Refuse only with positive evidence of a volatile overlayfs | The first fix. It left the loss on every other file system without the flag. |

**Cost.** Such a host runs no new eager guest. Only its log has the reason; without another host, a create or resume is retried until the client's timeout.

**Tests.** The case `disk/eager_restore_is_refused_on_volatile_overlayfs`, whose controls use tmpfs and the flag. The cases
`disk/failed_writeback_ends_eager_guest_on_volatile_overlayfs` and `disk/failed_writeback_ends_eager_guest_without_file_attributes` accept the refusal.
