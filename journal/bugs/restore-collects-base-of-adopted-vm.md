# After a restore, the collector deleted the snapshot from which an adopted VM still loaded

Found by a model that wrote none of the code, testing disaster recovery.

**How it showed.** Reads of checkpointed data blocked for good.

**Cause.** The adoption took the found snapshot for the VM's base, but that was a discarded VM's unrecorded
checkpoint.

**Fix.** The host reports the base that the VM names as its page source. VMs of earlier releases name it
too.

**Tests.** `base_of_an_adopted_vm_is_kept_although_a_newer_snapshot_was_found`,
`vm_origin_is_read_from_vms_of_this_and_of_earlier_releases`; the case
`recovery/restore_collects_base_of_adopted_vm`.
