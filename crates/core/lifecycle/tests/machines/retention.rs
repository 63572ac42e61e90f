//! Which objects may be collected.

use sandplane_lifecycle::*;

use crate::fixture::*;

#[test]
fn unrecorded_objects_are_kept_until_a_newer_snapshot_is_saved() {
    let mut fixture = Fixture::with_saved_session();
    let saved = fixture.get_session().saved_id().unwrap();
    let (older, newer) =
        (SnapshotId { sequence: 0, ..saved }, SnapshotId { sequence: u64::MAX, ..saved });
    fixture.degrade_lease("a", LeaseState::Lost);
    let retention = fixture.get_session().retention().unwrap();
    assert!(retention.is_collectable(older));
    assert!(!retention.is_collectable(newer));
    assert!(
        !retention.is_collectable(SnapshotId { vm: VmId(3), ..older }),
        "a later state can assign VM 3"
    );

    fixture.commit(create_rollback(2));
    fixture.report("b", VmEvent::Restored);
    assert!(!fixture.get_session().retention().unwrap().is_collectable(newer));
    fixture.report("b", fixture.create_stored_event("b", SnapshotPurpose::Checkpoint));
    assert!(fixture.get_session().retention().unwrap().is_collectable(newer));
}

#[test]
fn base_of_a_running_vm_is_a_root_and_approval_names_the_saved_snapshot() {
    let mut fixture = Fixture::with_active_session();
    fixture.evict_completely("a");
    let base = fixture.get_session().saved_id();
    fixture.resume().unwrap();
    fixture.report("a", VmEvent::Restored);
    let approval = fixture.get_session().retention().unwrap().to_approval();
    fixture.assert_no_effect(approval.clone()).unwrap();

    fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    assert_eq!(fixture.assert_no_effect(approval), Err(Refusal::StaleObservation));
    let roots: Vec<_> = fixture
        .get_session()
        .retention()
        .unwrap()
        .roots()
        .iter()
        .map(SnapshotRef::snapshot_id)
        .collect();
    assert_eq!(roots, [fixture.get_session().saved_id(), base]);
}
