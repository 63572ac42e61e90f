# A rollback of an unsavable VM destroyed the only copy of saved pages

**Found by** a model that wrote none of the code, testing a bad sector on a host together with a damaged pack in the store.

**How it showed.** The eviction gave up, and the session was `idle` with `rollback_required` and an `intact` snapshot. The accepted
rollback destroyed the VM, which held every saved page. The new VM then blocked on the damaged one.

**Cause.** Only an eviction's final read-back decides about damage, and an eviction that gives up has none. `intact` meant only that
nothing had reported damage.

**Fix.** The first `Unsavable` report since a resume or a save requests a verification, and the eviction gives up after its result. The
offer can stand for an hour, so the resume that accepts it verifies the snapshot again, and returns to the VM if that is corrupt. In these
verifications an object that stays unreadable while the store answers counts as damaged, or the eviction would never end.

Captures keep failing during the verification. They no longer double the delay of the next attempt.

| Rejected | Reason |
|---|---|
| Let the host's read-back of the parent report damage | The parent's packs can be collected meanwhile, and it omits the pages that the VM lacks |
| Offer the rollback at once, with a `suspect` snapshot | `idle` promises a recoverable snapshot |
| Verify at each new attempt | The leader would read each such snapshot nine times in the first 90 minutes, and the offer could still be outdated |

**Cost.** The leader reads the snapshot and its template before the offer and before the rollback. The host attempts a rewrite
meanwhile. An acceptance gets 409 `stale_epoch` if the next attempt begins during its verification; the delay between attempts doubles.
A session's record has a new field.

**Tests.** `eviction_that_gives_up_offers_no_rollback_to_a_snapshot_with_unreported_damage`,
`accepted_rollback_keeps_an_unsavable_vm_if_the_snapshot_was_damaged_after_the_offer`,
`eviction_gives_up_although_the_store_cannot_return_a_pack_of_the_snapshot`,
`snapshot_is_verified_once_after_each_resume_before_a_rollback_is_offered`, and the case `disk/unsavable_rollback_destroys_only_copy`.
The control of `disk/lost_unsaved_page_with_damaged_copy_blocks_drain` accepted the wrong state, and now requires `vm_unsavable`.
