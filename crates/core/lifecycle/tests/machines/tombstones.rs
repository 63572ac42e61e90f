//! The removal of deleted sessions' records.

#![allow(clippy::unwrap_used, reason = "the helpers are part of the tests")]

use sandplane_lifecycle::*;
use sandplane_testpoint::run_with_planted_bug;

use crate::fixture::*;

/// Deletes the session, destroys its VM and removes its record. Returns the index of the removal.
fn remove_session(fixture: &mut Fixture) -> LogIndex {
    let removal = Command::Session(SessionCommand::RemoveRecords(vec![get_session_id()]));
    fixture.assert_no_effect(removal.clone()).unwrap();
    fixture.commit(SessionCommand::Delete(get_session_id(), None));
    fixture.assert_no_effect(removal.clone()).unwrap();
    fixture.report("a", VmEvent::Destroyed { was_found: true });
    let index = fixture.commit(removal.clone()).index;
    assert_eq!(fixture.state.get_record(&get_session_id()), None);
    assert_eq!(fixture.state.count_sessions(SessionState::Dead), 0);
    fixture.assert_no_effect(removal).unwrap();
    index
}

fn create_lookup(removal_index: LogIndex, has_tombstone: bool) -> Command {
    Command::Session(SessionCommand::RecordLookup {
        session: get_session_id(),
        removal_index,
        has_tombstone,
    })
}

#[test]
fn late_commands_do_not_revive_a_removed_session() {
    let mut fixture = Fixture::with_active_session();
    remove_session(&mut fixture);
    let unchecked_creation = Command::Session(SessionCommand::Create(create_request("s"), None));
    let creation = Command::Session(SessionCommand::Create(create_request("s"), Some(LogIndex(1))));
    for command in [unchecked_creation, creation.clone(), create_lookup(LogIndex(1), false)] {
        assert_eq!(fixture.assert_no_effect(command), Err(Refusal::StaleObservation));
    }
    run_with_planted_bug("r7_outdated_tombstone_lookup_applies", || fixture.commit(creation));
    assert!(fixture.get_session().is_being_created());
}

#[test]
fn new_session_starts_above_every_removed_epoch_after_a_restart() {
    let mut fixture = Fixture::with_active_session();
    let index = remove_session(&mut fixture);
    fixture.state = postcard::from_bytes_exact(&postcard::to_vec(&fixture.state).unwrap()).unwrap();
    assert_eq!(fixture.state.get_required_lookup(&get_session_id()), Some(index));
    fixture.commit(SessionCommand::Create(create_request("s"), Some(index)));
    fixture.assert_state(SessionState::Resuming, 3);
}

#[test]
fn reported_vm_without_a_record_is_retired_only_if_it_has_a_tombstone() {
    for has_tombstone in [true, false] {
        let mut fixture = Fixture::with_active_session();
        let event = VmEvent::Unassigned(VmContents::Written(VmSize::DEFAULT));
        let report = fixture.create_report("a", event);
        let index = remove_session(&mut fixture);
        let (_, effect) = fixture.state.clone().apply(Term(1), index.next(), report.clone());
        assert_eq!(effect.unknown_sessions, [get_session_id()]);
        fixture.commit(report.clone());
        assert_eq!(fixture.state.get_record(&get_session_id()), None);
        assert_eq!(fixture.get_host("a").vm_count(), 0);
        fixture.assert_no_effect(report.clone()).unwrap();
        fixture.commit(create_lookup(index, has_tombstone));
        fixture.commit(report);
        let session = fixture.get_session();
        let intents: Vec<_> = session.assignments().map(|(_, it)| it.intent).collect();
        assert_eq!(intents, Vec::from_iter(has_tombstone.then_some(Intent::Retire)));
        assert_eq!(session.dead_reason() == Some(DeadReason::Deleted), has_tombstone);
        assert_eq!(session.has_epoch_alarm(), !has_tombstone);
    }
}

#[test]
fn vm_of_a_removed_failed_create_raises_no_alarm_and_its_epoch_is_not_reissued() {
    for contents in [VmContents::Unresponsive, VmContents::Disposable] {
        let mut fixture = Fixture::with_active_session();
        let report = fixture.create_report("a", VmEvent::Unassigned(contents));
        // Without its tombstone, a removed record is the same as that of a failed create.
        let index = remove_session(&mut fixture);
        fixture.commit(create_lookup(index, false));
        fixture.commit(report);
        assert_eq!(fixture.state.epoch_alarm_count(), 0);
        fixture.commit(SessionCommand::Create(create_request("s"), None));
        fixture.assert_state(SessionState::Resuming, 3);
    }
}

/// Reports an unassigned VM on host `a`, and commits the lookups that the report asks for.
fn report_unassigned(fixture: &mut Fixture, session: &str, vm: u64, contents: VmContents) {
    let (session, event) = (parse_name(session), VmEvent::Unassigned(contents));
    let report = VmReport { session, vm: VmId(vm), epoch: Epoch(vm), event };
    let command = fixture.wrap_report("a", report);
    fixture.index = fixture.index.next();
    for session in fixture.state.apply(TERM, fixture.index, command.clone()).1.unknown_sessions {
        let removal_index = fixture.state.get_required_lookup(&session).unwrap();
        fixture.commit(SessionCommand::RecordLookup {
            session,
            removal_index,
            has_tombstone: false,
        });
        fixture.commit(command.clone());
    }
}

#[test]
fn host_adds_a_limited_number_of_records_until_one_is_removed() {
    for contents in [VmContents::Disposable, VmContents::Written(VmSize::DEFAULT)] {
        for needs_lookups in [false, true] {
            let mut fixture = Fixture::new();
            if needs_lookups {
                fixture = Fixture::with_active_session();
                remove_session(&mut fixture);
            }
            for index in 0..200 {
                report_unassigned(&mut fixture, &format!("u{index}"), 9, contents.clone());
                fixture.register_host("a");
            }
            assert_eq!(fixture.state.list_session_ids().count(), 64);
        }
    }
    let (mut fixture, contents) = (Fixture::new(), VmContents::Written(VmSize::DEFAULT));
    (0..65).for_each(|index| {
        report_unassigned(&mut fixture, &format!("u{index}"), 9, contents.clone())
    });
    assert_eq!(fixture.state.get_record(&parse_name("u64")), None);
    fixture.commit(SessionCommand::Delete(parse_name("u0"), None));
    fixture.commit(SessionCommand::RemoveRecords(vec![parse_name("u0")]));
    report_unassigned(&mut fixture, "u64", 9, contents);
    assert!(fixture.state.get_record(&parse_name("u64")).is_some());
}

#[test]
fn host_adds_a_limited_number_of_retired_vms() {
    let mut fixture = Fixture::with_active_session();
    for _ in 0..200 {
        fixture.commit(SessionCommand::Evict(get_session_id(), fixture.get_session().epoch()));
        fixture.resume().unwrap();
    }
    (2..200).for_each(|vm| report_unassigned(&mut fixture, "s", vm, VmContents::Disposable));
    assert_eq!(fixture.get_session().assignments().count(), 128);
}

#[test]
fn repeated_delete_may_name_its_epoch_after_the_removed_record_returns() {
    let mut fixture = Fixture::with_active_session();
    let index = remove_session(&mut fixture);
    fixture.commit(create_lookup(index, true));
    let create_delete =
        |epoch| Command::Session(SessionCommand::Delete(get_session_id(), Some(Epoch(epoch))));
    fixture.assert_no_effect(create_delete(1)).unwrap();
    fixture.assert_no_effect(create_delete(3)).unwrap_err();
}

/// Returns whether host `a` takes a VM, while host `b` is lost.
fn is_creation_accepted(fixture: &Fixture) -> bool {
    let creation =
        Command::Session(SessionCommand::Create(create_request("new"), Some(fixture.index)));
    let outcome = fixture.state.clone().apply(TERM, fixture.index.next(), creation).0;
    assert!(matches!(outcome, Ok(_) | Err(Refusal::NoCapacity)), "{outcome:?}");
    outcome.is_ok()
}

#[test]
fn vms_of_removed_records_take_the_capacity_of_a_returning_host() {
    let mut fixture = Fixture::with_active_session();
    for host in ["a", "b"] {
        fixture.degrade_lease(host, LeaseState::Lost);
    }
    fixture.commit(SessionCommand::Delete(get_session_id(), None));
    fixture.commit(SessionCommand::RemoveRecords(vec![get_session_id()]));
    for _ in 0..2 {
        fixture.commit(fixture.create_registration("a"));
        assert!(!is_creation_accepted(&fixture), "the agent has sent no inventory");
    }
    let create_size = |memory_bytes, disk_bytes| Some(VmSize { memory_bytes, disk_bytes });
    let cases = [
        (2, None, false),
        (1, create_size(7 << 30, 4096), false),
        (1, create_size(4096, u64::MAX), false),
        (1, Some(VmSize::DEFAULT), true),
    ];
    for (sequence, (unassigned_count, unassigned_size, expected)) in (1..).zip(cases) {
        let inventory =
            VmInventory { sequence, unassigned_count, unassigned_size, ..VmInventory::default() };
        fixture.report_inventory("a", inventory);
        assert_eq!(is_creation_accepted(&fixture), expected, "{inventory:?}");
    }
    fixture.commit(fixture.create_registration("a"));
    assert!(!is_creation_accepted(&fixture), "the previous agent had a VM without an assignment");
    fixture.report_inventory("a", VmInventory { sequence: 1, ..VmInventory::default() });
    fixture.commit(fixture.create_registration("a"));
    assert!(is_creation_accepted(&fixture), "each VM of the previous agent had an assignment");
}
