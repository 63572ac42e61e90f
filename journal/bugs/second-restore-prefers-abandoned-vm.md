# A VM that was given up after one restore replaced later saved work in the next

**Found by** a model that wrote none of the code, testing backup and restore on real processes.

**How it showed.** VM 1 was saved but not destroyed, and the session continued as VM 2 on another host. A restore found only VM 1.
The client accepted it during its upload, wrote and took a checkpoint. A second restore found VM 2, and saved it over that checkpoint.

**Cause.** A recovery orders VMs and snapshots by VM id. A rollback that starts a VM gets a higher id than all that it gives up,
and is recorded. One that continues on an adopted VM keeps the old id, and was not recorded.

**Fix.** Under the version 4 rules, that acceptance records a rollback too, in the session and in its hint: every VM below the
current epoch is discarded, except the adopted one. So are their captures after the saved snapshot, or after the adopted VM's base if that
is newer. The search and the adoption already consult that record. The return to an unsavable adopted VM takes the same path.

**Cost.** One more field in the unreleased encoding of a rollback, and one hint for each such acceptance.

**Rejected.** Waiting for the adopted VM's eviction and starting a new VM: an unsavable VM must be accepted under its old id anyway.
Discarding only the ids above the adopted VM: a session keeps one rollback, so the record would forget what an earlier one discarded
below that VM.

**Tests.** `vm_that_the_acceptance_of_an_older_vm_gave_up_is_not_used_by_the_next_restore`,
`acceptance_of_an_adopted_vm_keeps_earlier_discards`,
`acceptance_of_an_adopted_vm_discards_neither_its_base_nor_an_earlier_session`, and the case
`recovery/second_restore_prefers_abandoned_vm`.

## Without the replicas' hint

**Cause.** With a backup from before the acceptance, the hint was the only evidence, and the request waits only 1 s for its write. A
checkpoint could thus be confirmed although the store did not show that it outranks the VM with the higher id.

**Fix.** The assignment of the kept VM carries the hint. Each upload of that VM adds it to `hints/rollbacks/SESSION` before it stores its
manifest, and a restore merges that with the replicas' hint. An assignment is committed, so no refused acceptance is ever stored. The host
reads the assignment after the capture, because an upload that began before the acceptance can capture later writes. Any other
rollback starts a VM with the highest id, whose manifests need no hint.

**Cost.** One more field in an assignment. One GET for each upload of such a VM, one PUT for the first, and that VM is not saved while the
PUT fails. 32 more listings in a restore, and one more key in the deletion of a session's hints.

| Rejected, and not built | Problem |
|---|---|
| Store the hint before the acceptance | If the acceptance is refused because the newer VM has returned, a late PUT makes a restore discard that VM's confirmed snapshots. |
| Carry the rollback in each manifest's lineage | It changes manifests, and the search would have to read more than the newest one, which can be the discarded VM's. |
| Record no snapshot until a replica has stored the hint | A host that can write could not save its VM while the replicas cannot. |
| Let the host write `hints/records/` | Its PUT could replace a later idle timeout. |

**Limits.** The time before that VM's first manifest was [fixed later](restore-revives-discarded-writes-without-hint.md).
A restore still prefers the higher id if the store has lost, hides or cannot read both objects.

**Related fixes.** The replicas write their hint as before (`disconnected-rollback-writes-no-hint.md`, `restart-revives-discarded-writes.md`).
The merge keeps the later idle timeout and the later session (`restore-reverts-uncaptured-idle-timeout.md`,
`restore-drops-idle-timeout-of-unsaved-session.md`). The new key is escaped like the others (`hint-hidden-from-listings.md`).

**Tests.** `checkpoint_of_an_accepted_older_vm_survives_a_restore_without_the_record_hint`,
`manifest_waits_for_its_rollback_hint_which_replaces_no_later_one`, and the case
`recovery/second_restore_prefers_abandoned_vm_without_hint`.

## After the archived log

The hints were removed with the archive, so the loss returned for a recovery without it. Each manifest of the kept VM now has the rollback; see
[archive-recovery.md](../archive-recovery.md#a-discarded-vm-in-an-import). Test: `import_keeps_the_older_vm_on_which_a_rollback_continued`.
