# After a power loss on a slow disk, a host did not report its ended VM

Found by a model that wrote none of the code, testing disk faults on loop devices.

**How it showed.** A VM was created while the device stalled, and the power failed. The session stayed
`active` without a VM.

**Cause.** The VM's `process.json` had not reached the device.

**Fix.** The previous agent's own record proves the exit (`../exit-evidence.md`).

**Cost.** An agent creates its first VM only after one file and its directory are synced.

**Tests.** `agent_record_of_another_scope_proves_no_exit_and_shows_a_reboot`,
`an_exit_is_reported_although_the_disk_has_lost_the_files_of_the_vm`, and the case
`disk/power_loss_drops_vm_record`.
