# A returning host got twice its `--max-vms`

Found by a model that wrote none of the code, testing the core under a recorded load.

**How it showed.** A full host was `lost` until the records of its deleted sessions were removed. Its next agent had 6 VM
processes with `--max-vms 3`. A repeat of one delete, with its original epoch, then got 409.

**Cause.** Placement counted only assignments, and a removal or a restore drops those. A tombstone has no epoch, so the record
that it brings back named another epoch as that of the delete.

**Fix.** Placement adds the number and size of the VMs in the agent's inventory. A host that is expected to have such VMs
takes none before its inventory. A record whose delete is known only from a tombstone accepts a repeat with any epoch up to
its own; a restore had the same mistake. All of this applies only under rules version 4.

**Cost.** Kept VMs take capacity. A host that returns after a removal or a restore takes VMs one commit later.

**Not covered.** Any other agent is eligible from its registration, so that a restart refuses no create. If it finds VMs
of another cluster or host id, they count only from its first inventory, which follows its first lease grant.
`foreign-vms-exceed-capacity.md` closes that gap.

**Tests.** `vms_of_removed_records_take_the_capacity_of_a_returning_host`,
`repeated_delete_may_name_its_epoch_after_the_removed_record_returns`, `session_with_a_tombstone_stays_deleted`; the case
`core/unassigned_vms_exceed_capacity`.
