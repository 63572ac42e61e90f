# After the replicas lost committed commands, the cluster destroyed a VM and its checkpoint

Found by a model that wrote none of the code, testing disaster recovery.

**How it showed.** All three disks were rolled back to a time when the session was `resuming`. Within 10 s
its VM was destroyed and its checkpoint collected, without an alarm.

**Cause.** The leader saw that a host had applied lost entries, but only fenced it. The next registration
retired the "starting" VM.

**Fix.** The leader commits the loss before it fences the host, also for an incarnation or a host that it
does not know. Until a restore the state machine then refuses clients, retires nothing and approves no
collection, and every earlier incarnation is fenced.

**Cost.** The whole cluster stops until the operator restores it, and one host's false claim can cause that.
Not covered: requests before the first heartbeat, and a loss that only agents saw which restarted meanwhile.

**What failed, or was guessed wrongly.** An automatic recovery would be as safe, but the operator may still
have the right disks, and it would evict every VM first. Denying leases instead of fencing would have kept
hosts from reporting their VMs.

**Tests.** `lost_log_stops_every_start_retirement_and_collection_until_a_restore`,
`rollback_of_all_replicas_raises_epoch_alarms_that_a_restore_resolves`; the case
`recovery/rolled_back_disks_collect_saved_snapshot`.
