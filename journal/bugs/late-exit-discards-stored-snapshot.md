# A late exit discarded a stored snapshot

**Found by** a model that wrote none of the code, testing agent restarts on real processes.

**How it showed.** A final snapshot was stored, and the agent died before its report. The next agent adopted the VM, which
then exited before a new capture was stored. The session rolled back to the previous snapshot. If the host instead returned
after its lease with the VM gone, the snapshot was recorded, but the session required a rollback that lost nothing.

**Cause.** An agent read the record of the stored snapshot only for a VM that had already exited, and only if no agent had
adopted that VM since. After an expiry the assignment did not name the eviction, which is the evidence that the VM has not
run. The same mistake existed within one agent: a rewrite stopped a stored upload, and an exit before its capture lost both.

**Fix.** `VmMachine` keeps the newest stored snapshot, whichever agent stored it, and whether the VM has run since. A VM that
has exited without an upload falls back on it. A `Hold` assignment names the suspended eviction. The record is written again
when its snapshot becomes final for another reason, such as an exit or a more urgent eviction.

**Cost.** One small read for each VM at an agent's start. A drain of an expired host now changes its assignments.

**Rejected.** Recording the old snapshot while the VM is alive: the next capture may then not be incremental. Deriving the
suspended attempt from the next assignment: a host can miss the `Serve` between two evictions.

**Remains.** If a VM outlives two agent restarts, or its eviction is replaced during an outage, the snapshot is recorded as a
checkpoint. Nothing is lost, and the session requires a rollback to it.

**Tests.** `a_stored_final_snapshot_is_recorded_if_its_vm_exits_under_the_next_agent`,
`a_stored_snapshot_is_final_after_an_outage_longer_than_the_lease_unless_its_vm_has_run`,
`snapshot_of_an_earlier_agent_is_final_at_an_exit_unless_the_vm_has_run_since`,
`exit_during_a_rewrite_falls_back_on_the_stored_final_snapshot`, and the cases `disk/late_exit_discards_stored_snapshot` and
`disk/stored_snapshot_needs_rollback`.
