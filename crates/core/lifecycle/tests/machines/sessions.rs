//! Transitions that clients and healthy hosts cause.

use sandplane_lifecycle::SessionState::*;
use sandplane_lifecycle::*;

use crate::fixture::*;

#[test]
fn session_is_evicted_and_resumed_on_a_pinned_host() {
    let mut fixture = Fixture::new();
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    fixture.assert_state(Resuming, 1);
    fixture.report("a", VmEvent::Restored);
    fixture.assert_state(Active, 1);
    assert!(!fixture.get_session().is_binding_confirmed());
    fixture.report("a", VmEvent::Serving);
    assert!(fixture.get_session().is_binding_confirmed());

    fixture.report_idle("a");
    fixture.assert_state(Evicting, 1);
    fixture.commit(fixture.create_completion("a"));
    fixture.assert_state(Idle, 1);
    assert_eq!(fixture.get_assignment("a").intent, Intent::Retire);

    let options = ResumeOptions { host: Some(parse_name("b")), ..ResumeOptions::default() };
    fixture.commit(SessionCommand::Resume(get_session_id(), options, None));
    fixture.assert_state(Resuming, 2);
    let assignment = fixture.get_assignment("b");
    assert_eq!(
        (assignment.intent, assignment.saved_id()),
        (Intent::Restore, fixture.get_session().saved_id())
    );
}

#[test]
fn create_is_idempotent_and_rejects_other_parameters() {
    let mut fixture = Fixture::with_active_session();
    fixture.evict_completely("a");
    assert!(
        !fixture
            .assert_no_effect(SessionCommand::Create(create_request("s"), None))
            .unwrap()
            .is_new
    );
    let resized = NewSession { memory_bytes: Some(4096), ..create_request("s") };
    assert_eq!(
        fixture.assert_no_effect(SessionCommand::Create(resized, None)),
        Err(Refusal::SessionExists(get_session_id()))
    );
    for memory_bytes in [0, 4097, u64::MAX] {
        let request = NewSession { memory_bytes: Some(memory_bytes), ..create_request("t") };
        assert!(matches!(
            fixture.assert_no_effect(SessionCommand::Create(request, None)),
            Err(Refusal::InvalidSize(_))
        ));
    }
}

#[test]
fn failed_create_moves_to_another_host_and_leaves_only_its_epoch() {
    let mut fixture = Fixture::new();
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    let late_success = fixture.create_report("a", VmEvent::Restored);
    fixture.report("a", create_restore_failure(RestoreFailureKind::Other));
    fixture.assert_state(Resuming, 2);
    assert_eq!(fixture.get_assignment("a").intent, Intent::Retire);
    fixture.assert_no_effect(late_success).unwrap();

    fixture.report("b", create_restore_failure(RestoreFailureKind::Other));
    assert!(fixture.state.get_session(&get_session_id()).is_none());
    assert_eq!(fixture.state.list_sessions(None, None, None).count(), 0);
    assert!(fixture.commit(SessionCommand::Create(create_request("s"), None)).is_new);
    fixture.assert_state(Resuming, 4);
}

#[test]
fn return_during_upload_keeps_the_vm_and_voids_the_completion() {
    let mut fixture = Fixture::with_active_session();
    fixture.report_idle("a");
    let completion = fixture.create_completion("a");
    fixture.resume().unwrap();
    fixture.assert_state(Active, 2);
    assert_eq!(fixture.get_assignment("a").vm, VmId(1));
    fixture.assert_no_effect(completion).unwrap();

    fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    fixture.assert_state(Active, 2);
    assert!(fixture.get_session().saved().is_some());
}

#[test]
fn completion_and_refusal_count_only_for_their_attempt() {
    let mut fixture = Fixture::with_active_session();
    fixture.report_idle("a");
    let (completion, refusal) = (
        fixture.create_completion("a"),
        fixture.create_report("a", VmEvent::EvictionRefused(Attempt(1))),
    );
    fixture.commit(refusal.clone());
    fixture.assert_state(Active, 1);
    fixture.report_idle("a");
    fixture.assert_no_effect(completion).unwrap();
    fixture.assert_no_effect(refusal).unwrap();

    fixture.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    assert_eq!(
        fixture.get_assignment("a").intent,
        Intent::Evict { attempt: Attempt(3), is_forced: true }
    );
    fixture.assert_no_effect(SessionCommand::Evict(get_session_id(), Epoch(1))).unwrap();
    fixture
        .assert_no_effect(fixture.create_report("a", VmEvent::EvictionRefused(Attempt(3))))
        .unwrap();
}

#[test]
fn resume_voids_an_earlier_idle_report() {
    let mut fixture = Fixture::with_active_session();
    let idle = fixture.create_report(
        "a",
        VmEvent::Idle { resume_index: fixture.get_assignment("a").resume_index },
    );
    fixture.resume().unwrap();
    fixture.assert_no_effect(idle).unwrap();
}

#[test]
fn every_action_with_an_old_epoch_is_rejected() {
    let mut fixture = Fixture::with_active_session();
    fixture.evict_completely("a");
    fixture.resume().unwrap();
    fixture.report("a", VmEvent::Restored);
    let (id, epoch) = (get_session_id(), Epoch(1));
    for command in [
        Command::Session(SessionCommand::Evict(id.clone(), epoch)),
        Command::Session(SessionCommand::Checkpoint(id.clone(), epoch)),
        Command::Session(SessionCommand::Delete(id.clone(), Some(epoch))),
        Command::Session(SessionCommand::Resume(
            id.clone(),
            ResumeOptions { epoch: Some(epoch), ..ResumeOptions::default() },
            None,
        )),
        create_rollback(1),
        Command::Session(SessionCommand::ApproveCollection {
            session: id,
            epoch,
            saved: fixture.get_session().saved_id(),
        }),
    ] {
        assert_eq!(
            fixture.assert_no_effect(command),
            Err(Refusal::StaleEpoch { expected: epoch, current: Epoch(2) })
        );
    }
}

#[test]
fn snapshot_is_recorded_only_on_top_of_the_saved_one() {
    let mut fixture = Fixture::with_active_session();
    let older =
        fixture.create_report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    fixture.resume().unwrap();
    let newer =
        fixture.create_report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    fixture.commit(newer.clone());
    fixture.assert_no_effect(newer).unwrap();
    fixture.assert_no_effect(older).unwrap();
}

#[test]
fn checkpoint_is_covered_only_by_a_later_capture() {
    let mut fixture = Fixture::with_active_session();
    let earlier_capture = fixture.create_stored_event("a", SnapshotPurpose::Checkpoint);
    let index = fixture.commit(SessionCommand::Checkpoint(get_session_id(), Epoch(1))).index;
    fixture.report("a", earlier_capture);
    assert!(fixture.get_session().saved().unwrap().covered_index < index);
    fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    assert_eq!(fixture.get_session().saved().unwrap().covered_index, index);
    assert_eq!(fixture.get_assignment("a").pending_checkpoint, None);
}

#[test]
fn exit_needs_a_rollback_or_kills_an_unsaved_session() {
    let mut unsaved = Fixture::with_active_session();
    unsaved.report("a", VmEvent::Exited);
    assert_eq!(unsaved.get_session().dead_reason(), Some(DeadReason::VmExited));

    let mut fixture = Fixture::with_saved_session();
    fixture.report("a", VmEvent::Exited);
    fixture.assert_state(Idle, 2);
    assert_eq!(fixture.resume(), Err(Refusal::RollbackRequired(Epoch(2))));
    fixture.commit(create_rollback(2));
    fixture.assert_no_effect(create_rollback(2)).unwrap();
    fixture.report("a", VmEvent::Restored);
    assert_eq!(fixture.get_session().rollback_count(), 1);

    fixture.report("a", VmEvent::Exited);
    assert_eq!(
        fixture.assert_no_effect(create_rollback(2)),
        Err(Refusal::RollbackRequired(Epoch(4)))
    );
}

#[test]
fn corrupt_snapshot_kills_an_idle_session_and_keeps_its_objects() {
    let mut fixture = Fixture::with_active_session();
    fixture.evict_completely("a");
    fixture.resume().unwrap();
    for host in ["a", "b"] {
        fixture.report(host, create_restore_failure(RestoreFailureKind::DamagedRead));
    }
    fixture.commit(fixture.create_verdict(Integrity::Corrupt));
    assert_eq!(fixture.resume(), Err(Refusal::Dead(DeadReason::SnapshotCorrupt)));
    assert_eq!(fixture.get_session().retention(), None);
}

#[test]
fn delete_is_permanent_and_repeatable() {
    let mut fixture = Fixture::with_active_session();
    let delete = Command::Session(SessionCommand::Delete(get_session_id(), Some(Epoch(1))));
    fixture.commit(delete.clone());
    fixture.assert_state(Dead, 2);
    assert!(fixture.get_session().has_answering_retired_vm());
    fixture.report("a", VmEvent::Destroyed { was_found: true });
    assert!(!fixture.get_session().has_answering_retired_vm());
    fixture.assert_no_effect(delete).unwrap();
    let create = Command::Session(SessionCommand::Create(create_request("s"), None));
    assert_eq!(fixture.assert_no_effect(create), Err(Refusal::Dead(DeadReason::Deleted)));
}

#[test]
fn listing_filters_and_continues_after_a_cursor() {
    let mut fixture = Fixture::with_active_session();
    for id in ["t", "u"] {
        fixture.commit(SessionCommand::Create(create_request(id), None));
    }
    let list_ids = |state, host: Option<&str>, cursor: Option<&str>| {
        let (host, cursor) = (host.map(parse_name), cursor.map(parse_name));
        let sessions = fixture.state.list_sessions(state, host.as_ref(), cursor.as_ref());
        sessions.map(|session| session.id().to_string()).collect::<String>()
    };
    assert_eq!(list_ids(None, None, None), "stu");
    assert_eq!(list_ids(None, None, Some("s")), "tu");
    assert_eq!(list_ids(Some(Resuming), None, Some("t")), "u");
    assert_eq!(list_ids(None, Some("a"), None), "su");
    assert_eq!(list_ids(None, Some("a"), Some("s")), "u");
    assert_eq!(list_ids(Some(Active), Some("a"), None), "s");
}

#[test]
fn reboots_of_all_vms_are_counted_once() {
    let mut fixture = Fixture::with_active_session();
    for count in [2, 1, 2] {
        fixture.report("a", VmEvent::Rebooted { count });
    }
    fixture.evict_completely("a");
    fixture.resume().unwrap();
    fixture.report("a", VmEvent::Restored);
    assert_eq!(fixture.get_assignment("a").vm_reboot_count, 0);
    fixture.report("a", VmEvent::Rebooted { count: 1 });
    assert_eq!(fixture.get_session().reboot_count(), 3);
}

#[test]
fn exit_reason_is_shown_until_the_next_activation() {
    let mut fixture = Fixture::with_saved_session();
    fixture.report("a", VmEvent::ExitedWithReason(ExitReason::new("no kernel".to_owned())));
    assert_eq!(fixture.get_session().exit_reason(), Some("no kernel"));
    fixture.report("a", VmEvent::Destroyed { was_found: true });
    fixture.commit(create_rollback(2));
    fixture.report("a", VmEvent::Restored);
    assert_eq!(fixture.get_session().exit_reason(), None);
}
