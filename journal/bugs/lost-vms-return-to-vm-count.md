# Lost VMs return to `vm_count` with each restart of the agent

Found by a model that wrote none of the code, testing the core with a recorded history.

**How it showed.** A host with `--max-vms 4` had lost four VMs with its disk, and ran two new ones. After each restart of its agent,
`vm_count` was 6 until the agent's first reports. No further process existed, and nothing was placed beyond the capacity.

**Cause.** `is_vm_lost` needs the absence to be reported by the current incarnation. Placement needs that, because the new agent
may find the VM, and `vm_count` shares the rule.

**Fix.** The API shows those VMs as `unconfirmed_vm_count`. Placement, drains and `fleet roll` use the sum, because they must not take a
host for empty before its new agent has searched (`r12_drained_before_search` plants that error).

**Test.** The case `core/lost_vms_return_to_vm_count`.
