# `vm_count` counted an adopted VM twice

**Found by** a model that wrote none of the code, testing the restore from a backup on real processes.

**How it showed.** During the adoption a host with `--max-vms 3` had a `vm_count` of 6, and the history check failed
with `host_over_capacity`. The hosts' inventories had introduced this.

**Cause.** The count was the sum of the assignments and of the inventory's unassigned VMs. An adoption adds an
assignment before the agent can send its next inventory.

**Fix.** The inventory names the index up to which the agent had applied its assignments, and each newer assignment
offsets one unassigned VM. `drained` does not use the count, and still needs an inventory without unassigned VMs.
A list of the VMs would be exact, but each adoption would commit the whole list again.

**Cost.** A host that has an unassigned VM commits an inventory after each change of its assignments. Until that commit,
its count can be too low, but never 0.

**Tests.** `adopted_vm_is_counted_once`, and the case `recovery/restore_counts_vms_twice`.
