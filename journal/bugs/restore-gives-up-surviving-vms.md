# A rollback after a restore gave up VMs on reachable hosts

Found by models that wrote none of the code, testing disaster recovery and the operator's tools.

**How it showed.** After an outage during the last step, or with a VM that was paused or blocked on a full
disk, a resume with `allow_rollback` returned old data while every host was `ready`.

**Cause.** The adoption ended by a timer that ran without a quorum, and the report of a VM that was not
frozen left no trace.

**Fix.** Each agent commits an inventory that says whether all of its VMs are reported. The recovery ends,
and a recovered session rolls back, only when each host with a lease has said so. A VM that does not answer
is recorded in its session, whose rollback gets 503 while the host has a lease.

**Cost.** A host that registers and then falls silent delays the recovery, and the rollbacks of recovered
sessions, by up to a lease. Each agent start commits one more entry.

**What failed, or was guessed wrongly.** The first fix let a silent VM delay the whole recovery for one
lease, and then gave it up. That was a timer as evidence again, and the second case showed it.

**Tests.** `recovery_ends_only_when_each_host_with_a_lease_has_reported`,
`rollback_waits_for_the_reports_of_a_host_that_has_just_returned`,
`rollback_waits_for_a_vm_that_does_not_answer_while_its_host_has_a_lease`,
`an_unassigned_vm_is_reported_as_unresponsive_until_it_is_frozen`; the cases
`recovery/quorum_loss_skips_adoption` and `recovery/restore_gives_up_blocked_vm`.
