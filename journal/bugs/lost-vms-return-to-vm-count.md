# Lost VMs return to `vm_count` with each restart of the agent

Found by a model that wrote none of the code, testing the core with a recorded history.

**How it showed.** A host with `--max-vms 4` had lost four VMs with its disk, and ran two new ones. After each restart of its agent,
`vm_count` was 6 until the agent's first reports. No further process existed, and nothing was placed beyond the capacity.

**Cause.** `is_vm_lost` needs the absence to be reported by the current incarnation. Placement needs that, because the new agent
may find the VM, and `vm_count` shares the rule.

**Open.** `vm_count` is an upper bound until the agent has reported. Accepting an earlier incarnation's `absent_in` was rejected without
being built: `fleet roll`, the recovery and the upload API read the same count, and would take a host for empty before its new agent has
looked for those VMs (`r12_drained_before_search` plants that error). An exact count needs the result of that search in the registration.

**Test.** The case `core/lost_vms_return_to_vm_count`.
