# A restore confused two sessions that had the same id

Found by a model that wrote none of the code, following up the leads of earlier tests.

**How it showed.** An id was created again while its earlier VM was unreachable. A second restore then
destroyed that VM, or gave the later session the earlier one's snapshot.

**Cause.** Only the record had `first_epoch`, and the search did not compare with it.

**Fix.** Manifests and VMs hold `first_epoch`. A snapshot below the record's is ignored, and a higher
`first_epoch` replaces the record. If the earlier session's VM was adopted first, it is saved before the
later one is adopted, and no rollback is accepted meanwhile.

**Tests.** `snapshot_of_an_earlier_session_with_the_id_is_ignored`,
`snapshot_of_a_later_session_with_the_id_replaces_the_record_and_keeps_the_earlier_vm`,
`vms_of_two_sessions_with_one_id_are_not_destroyed_unsaved_in_either_order`; the cases
`recovery/second_restore_destroys_kept_vm` and `recovery/restore_assigns_earlier_sessions_snapshot`.
