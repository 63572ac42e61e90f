# A lost log forgot a VM that had stored nothing

Found by the model that wrote the fix in `lost-log-serves-stale-snapshot.md`. Another model showed it on real processes.

**How it showed.** All three disks were rolled back to before a resume, and that VM's host stayed cut off from the replicas. The
session resumed elsewhere from its older snapshot, without `rollback_required`.

**Cause.** Only the host and the VM's objects were evidence, and this VM had none.

**Fix.** A host writes the VMs that it was last told to start to `hints/starts/HOST`. A log loses only its end, so if it lacks any
start on that host, it lacks the latest. After a restart of all replicas a replica starts no VM before it or a
leader has compared every host's hint with the log.

**What stays.** The start does not wait for the PUT. So there is no evidence if the host completes no PUT between the start and
the check: it dies within that round trip, or is cut off from both the store and the replicas. The replicas and the store are then
identical to those of an intact cluster with one dead host, so only a wait could close this. Every start would then fail
while the store refuses PUTs, and queue behind the uploads of a congested store. Those faults are in the fault model, and a
rollback of all three disks is not. The case `recovery/lost_log_forgets_vm_without_hint` shows it.

**Attempts to close it.** The evidence is only on the silent host, so either that host waits before it serves, or the replicas wait
before they resume. Both were built and run on real processes, and removed.

| Attempt | Result |
|---|---|
| The host holds each guest request but a GET until its hint is stored | The case's write had no answer after 30 s. That breaks the promise that guests answer during a store outage, without any fault of a replica. |
| After a restart of all replicas, no VM starts until each host that is not lost has been heard | The case passes. But with intact disks and one dead host, a resume on another host got 503 after 20 s, and 200 without the change. That would last until `host_lost_timeout`, which then allows the same stale resume. |

**Cost.** One GET of the marker and one small PUT for each start, or for several that follow each other closely. After a
restart of all replicas, 32 listings and one GET for each host on each replica, while they wait for the heartbeats.

**Rejected.** A marker for each VM among its session's objects would need collection, and a recovery would take it for data. The
host's log position as the hint is masked by any later command that changes one of its assignments.

**Tests.** `hint_shows_the_loss_of_a_vm_that_has_stored_nothing_on_a_silent_host`, also with the planted bug
`r14_log_check_ignores_silent_hosts`; `damaged_hint_blocks_no_resume`; the case `recovery/lost_log_forgets_silent_vm`. Three
earlier tests remove the hints, which would otherwise mask the evidence that they test.

**Closed by the [archived log](../archived-log.md).** The replicas archive the activation, so the host needs no PUT and the case passes. What remains is a limit: no replica stores a segment either. `unarchived_vm_is_forgotten_only_if_every_host_that_saw_a_later_index_is_silent` asserts it.
