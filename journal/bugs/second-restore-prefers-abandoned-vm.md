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

**Remains.** With a backup from before the acceptance, the hint is the only evidence. The request waits 1 s for its write, and each replica repeats
it in the background. If no replica stores it before the next restore, or it is unreadable, that restore still prefers the higher id. The case
`recovery/second_restore_prefers_abandoned_vm_without_hint` is an expected failure. Neither of these was built:

| Option | Problem |
|---|---|
| Store the hint before the acceptance | If the acceptance is refused because the newer VM has returned, a late PUT makes a restore discard that VM's confirmed snapshots. |
| Carry the rollback in each manifest's lineage | It changes assignments and manifests, and the search would have to read more than the newest manifest, which can be the discarded VM's. |

**Tests.** `vm_that_the_acceptance_of_an_older_vm_gave_up_is_not_used_by_the_next_restore`,
`acceptance_of_an_adopted_vm_keeps_earlier_discards`,
`acceptance_of_an_adopted_vm_discards_neither_its_base_nor_an_earlier_session`, and the case
`recovery/second_restore_prefers_abandoned_vm`.
