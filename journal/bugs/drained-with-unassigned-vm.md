# A host was `drained` while it had the only copy of a write

Found by a model that wrote none of the code, testing disaster recovery.

**How it showed.** `fleet drain --wait` exited with 0 during a restore, for a host that kept a VM without an
assignment, and after an agent restarted with another id.

**Cause.** The state counted only assignments.

**Fix.** `drained` also needs the current agent's inventory, with no unassigned VM. `vm_count` includes
those VMs.

**Cost.** The drain of a host with a kept VM does not end until its id is deleted, or the VM is killed.

**Tests.** `host_is_drained_only_when_its_current_agent_has_no_unassigned_vm`; the planted bug
`r12_drained_without_inventory`; the cases `recovery/restore_reports_host_drained` and
`recovery/drained_with_kept_vm`.
