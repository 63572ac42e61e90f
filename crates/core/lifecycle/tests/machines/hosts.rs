//! Transitions that silent, restarted and drained hosts cause.

use sandplane_lifecycle::SessionState::*;
use sandplane_lifecycle::*;

use crate::fixture::*;

fn create_drain(generation: u64, is_draining: bool) -> Command {
    Command::Host(HostCommand::SetDraining {
        host: parse_name("a"),
        generation: Generation(generation),
        is_draining,
    })
}

#[test]
fn placement_respects_vm_slots_and_memory() {
    let mut fixture = Fixture::new();
    let oversized = NewSession { memory_bytes: Some(9 << 30), ..create_request("large") };
    assert_eq!(
        fixture.assert_no_effect(SessionCommand::Create(oversized, None)),
        Err(Refusal::NoCapacity)
    );
    for id in ["s", "t", "u", "v"] {
        fixture.commit(SessionCommand::Create(create_request(id), None));
    }
    assert_eq!((fixture.get_host("a").vm_count(), fixture.get_host("b").vm_count()), (2, 2));
    assert_eq!(
        fixture.assert_no_effect(SessionCommand::Create(create_request("w"), None)),
        Err(Refusal::NoCapacity)
    );
}

#[test]
fn only_a_host_platform_for_any_cpu_runs_other_platforms() {
    let required: VmPlatform = parse_name("qemu1_tcg_pc-q35-2.10_qemu64_2cpu");
    assert_eq!(required.get_cpu_count(), Some(2));
    for (platform, expected) in [
        ("qemu1_tcg_pc-q35-2.10_qemu64_2cpu", true),
        ("qemu1_tcg_pc-q35-2.10_anycpu", true),
        ("qemu2_tcg_pc-q35-2.10_anycpu", true),
        ("qemu0_tcg_pc-q35-2.10_anycpu", false),
        ("qemu1_tcg_pc-q35-2.10_qemu64_1cpu", false),
        ("qemu1_tcg_pc-q35-2.1_anycpu", false),
        ("qemu1_kvm_pc-q35-2.10_anycpu", false),
        ("qemu1_tcg_pc-q35-2.10", false),
    ] {
        let platform: VmPlatform = parse_name(platform);
        assert_eq!(platform.can_run(&required), expected, "{platform}");
    }
}

#[test]
fn placement_requires_the_platform_of_the_template() {
    let mut fixture = Fixture::new();
    let platform: Option<VmPlatform> = Some(parse_name("qemu"));
    let name: TemplateName = parse_name("linux");
    let origin =
        SnapshotOrigin::Template { name: name.clone(), upload_id: 1, platform: platform.clone() };
    let snapshot = SnapshotRef { origin, manifest: ManifestDigest::new(1, [0; 32]) };
    fixture.commit(CatalogCommand::AddTemplate(Template {
        name: name.clone(),
        size: VmSize::DEFAULT,
        snapshot,
    }));
    let create = Command::Session(SessionCommand::Create(
        NewSession { template: Some(name), ..create_request("s") },
        None,
    ));
    let expected = Err(Refusal::NoCompatibleHost(platform.clone()));
    assert_eq!(fixture.assert_no_effect(create.clone()), expected);

    let Command::Host(HostCommand::Register(registration)) = fixture.create_registration("c")
    else {
        unreachable!()
    };
    fixture.commit(HostCommand::Register(Registration { platform, ..registration }));
    for id in ["t", "u", "v", "w"] {
        fixture.commit(SessionCommand::Create(create_request(id), None));
    }
    let stand_in = Command::Session(SessionCommand::Create(create_request("x"), None));
    assert_eq!(fixture.assert_no_effect(stand_in), Err(Refusal::NoCapacity));
    fixture.commit(create);
    assert_eq!(fixture.get_assignment("c").session, get_session_id());
}

#[test]
fn suspect_host_keeps_its_bindings_and_loses_its_restores() {
    let mut fixture = Fixture::with_active_session();
    let assignment = fixture.get_assignment("a");
    fixture.degrade_lease("a", LeaseState::Suspect);
    fixture.assert_state(Active, 1);
    assert_eq!(fixture.get_assignment("a"), assignment);

    let mut fixture = Fixture::new();
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    fixture.degrade_lease("a", LeaseState::Suspect);
    fixture.assert_state(Resuming, 2);
    assert_eq!(fixture.get_assignment("b").intent, Intent::Restore);
}

#[test]
fn silence_retires_no_vm_and_a_returning_host_loses_nothing() {
    for (mut fixture, lost_state) in
        [(Fixture::with_saved_session(), Idle), (Fixture::with_active_session(), Dead)]
    {
        fixture.degrade_lease("a", LeaseState::Expired);
        fixture.assert_state(Unreachable, 2);
        assert_eq!(fixture.resume(), Err(Refusal::RollbackRequired(Epoch(2))));
        fixture.degrade_lease("a", LeaseState::Lost);
        fixture.assert_state(lost_state, 2);
        assert_eq!(fixture.get_assignment("a").intent, Intent::Hold);
        fixture.assert_no_effect(fixture.create_report("a", VmEvent::Present)).unwrap();

        fixture.return_host("a");
        fixture.assert_state(Active, 3);
        assert_eq!(
            (fixture.get_assignment("a").vm, fixture.get_session().rollback_count()),
            (VmId(1), 0)
        );
    }
}

#[test]
fn returning_host_continues_an_eviction_under_a_new_attempt() {
    let mut fixture = Fixture::with_active_session();
    fixture.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    fixture.degrade_lease("a", LeaseState::Expired);
    fixture.return_host("a");
    fixture.assert_state(Evicting, 3);
    assert_eq!(
        fixture.get_assignment("a").intent,
        Intent::Evict { attempt: Attempt(2), is_forced: true }
    );
}

#[test]
fn rollback_keeps_the_old_vm_until_its_replacement_is_active() {
    let mut fixture = Fixture::with_saved_session();
    fixture.degrade_lease("a", LeaseState::Expired);
    fixture.commit(create_rollback(2));
    fixture.report("b", create_restore_failure(RestoreFailureKind::Other));
    fixture.assert_state(Unreachable, 4);
    fixture.report("b", VmEvent::Destroyed { was_found: true });

    fixture.commit(create_rollback(4));
    fixture.return_host("a");
    assert_eq!(fixture.get_assignment("a").intent, Intent::Hold);
    fixture.report("b", VmEvent::Restored);
    fixture.assert_state(Active, 5);
    assert_eq!(fixture.get_assignment("a").intent, Intent::Retire);
}

#[test]
fn returning_vm_rewrites_a_corrupt_snapshot() {
    let mut fixture = Fixture::with_saved_session();
    let incremental = fixture.create_stored_event("a", SnapshotPurpose::Checkpoint);
    fixture.degrade_lease("a", LeaseState::Expired);
    fixture.commit(create_rollback(2));
    fixture.report("b", create_restore_failure(RestoreFailureKind::DamagedRead));
    fixture.commit(fixture.create_verdict(Integrity::Corrupt));
    fixture.assert_state(Unreachable, 4);
    fixture.return_host("a");
    fixture.assert_no_effect(fixture.create_report("a", incremental)).unwrap();
    fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    assert!(!fixture.get_session().saved().unwrap().is_corrupt());
}

#[test]
fn vm_follows_the_lease_of_the_incarnation_that_last_reported_it() {
    let mut fixture = Fixture::with_active_session();
    let old_expiry = Command::Host(HostCommand::DegradeLease {
        lease: fixture.get_lease_id("a"),
        term: TERM,
        state: LeaseState::Expired,
    });
    let old_report = fixture.create_report("a", VmEvent::Exited);
    let registration = fixture.create_registration("a");
    fixture.commit(registration.clone());
    fixture.assert_no_effect(registration.clone()).unwrap();
    fixture.assert_no_effect(old_report).unwrap_err();

    let mut unreported = Fixture {
        scheduler: Default::default(),
        state: fixture.state.clone(),
        index: fixture.index,
    };
    unreported.commit(old_expiry.clone());
    unreported.assert_state(Unreachable, 2);
    assert_eq!(unreported.get_host("a").state(), HostState::Ready);

    fixture.report("a", VmEvent::Present);
    fixture.assert_no_effect(old_expiry).unwrap_err();
    fixture.assert_state(Active, 1);
    fixture.register_host("a");
    fixture.assert_no_effect(registration).unwrap_err();
}

#[test]
fn absence_from_a_new_disk_does_not_confirm_a_delete() {
    let mut fixture = Fixture::with_active_session();
    let lease = fixture.get_lease_id("a");
    fixture.register_host("a");
    fixture.commit(SessionCommand::Delete(get_session_id(), None));
    fixture.report("a", VmEvent::Destroyed { was_found: false });
    assert!(fixture.get_session().has_answering_retired_vm());
    fixture.commit(HostCommand::DegradeLease { lease, term: TERM, state: LeaseState::Expired });
    assert!(!fixture.get_session().has_answering_retired_vm());
    assert_eq!(fixture.get_host("a").vm_count(), 0);
}

#[test]
fn retirement_outlasts_the_earlier_lease_until_the_host_reports_it() {
    let mut fixture = Fixture::with_saved_session();
    let lease = fixture.get_lease_id("a");
    fixture.register_host("a");
    fixture.report("a", VmEvent::Exited);
    fixture.commit(HostCommand::DegradeLease { lease, term: TERM, state: LeaseState::Expired });
    assert_eq!(fixture.get_assignment("a").intent, Intent::Retire);
    fixture.report("a", VmEvent::Destroyed { was_found: true });
    assert_eq!(fixture.get_host("a").vm_count(), 0);
}

#[test]
fn vms_lost_with_a_disk_take_no_capacity_on_the_returned_host() {
    let mut fixture = Fixture::with_saved_session();
    for id in ["t", "u", "v"] {
        fixture.commit(SessionCommand::Create(create_request(id), None));
        let host = fixture.state.get_session(&parse_name(id)).unwrap().host().unwrap().clone();
        fixture.report(host.as_str(), VmEvent::Restored);
    }
    let lease = fixture.get_lease_id("a");
    fixture.register_host("a");
    fixture.commit(HostCommand::DegradeLease { lease, term: TERM, state: LeaseState::Lost });
    fixture.report("a", VmEvent::Absent);
    fixture.commit(create_rollback(2));
    assert_eq!(fixture.get_session().host(), Some(&parse_name("a")));
}

#[test]
fn drain_ends_although_the_user_returns() {
    let mut fixture = Fixture::with_active_session();
    fixture.commit(create_drain(0, true));
    fixture.resume().unwrap();
    fixture.assert_state(SessionState::Active, 2);
    fixture.report("a", VmEvent::DrainReady);
    assert_eq!(fixture.resume(), Err(Refusal::AwaitingDrain));
    fixture.commit(fixture.create_completion("a"));
    assert_eq!(fixture.get_host("a").state(), HostState::Draining);
    fixture.report("a", VmEvent::Destroyed { was_found: true });
    assert_eq!(fixture.get_host("a").state(), HostState::Drained);
    fixture.resume().unwrap();
    assert_eq!(fixture.get_session().host(), Some(&parse_name("b")));

    fixture.commit(create_drain(1, false));
    fixture.assert_no_effect(create_drain(0, true)).unwrap_err();
    assert_eq!(fixture.get_host("a").state(), HostState::Ready);
}

#[test]
fn history_shows_when_an_evict_calls_eviction_becomes_irrevocable() {
    let mut fixture = Fixture::with_active_session();
    fixture.commit(create_drain(0, true));
    fixture.resume().unwrap();
    fixture.commit(SessionCommand::Evict(get_session_id(), Epoch(2)));
    let report = fixture.create_report("a", VmEvent::DrainReady);
    let (_, effect) = fixture.state.apply(TERM, fixture.index.next(), report);
    let causes: Vec<_> = effect.events.iter().map(|(_, event)| event.cause).collect();
    assert_eq!(causes, [EventCause::Drain]);
}

#[test]
fn undrain_leaves_a_vm_whose_drain_was_deferred_on_its_host() {
    let mut fixture = Fixture::with_active_session();
    fixture.commit(create_drain(0, true));
    fixture.resume().unwrap();
    fixture.commit(create_drain(1, false));
    fixture.report("a", VmEvent::DrainReady);
    fixture.assert_state(SessionState::Active, 2);
    assert_eq!(fixture.get_assignment("a").get_eviction_epoch(), None);
}

#[test]
fn only_a_silent_host_can_be_confirmed_lost() {
    let mut fixture = Fixture::with_saved_session();
    let confirmation = Command::Host(HostCommand::ConfirmLost(parse_name("a"), Incarnation(1)));
    assert_eq!(
        fixture.assert_no_effect(confirmation.clone()),
        Err(Refusal::HostAlive(parse_name("a")))
    );
    fixture.degrade_lease("a", LeaseState::Suspect);
    fixture.commit(confirmation);
    fixture.assert_state(Idle, 2);
    assert!(fixture.get_session().is_rollback_required());
}

#[test]
fn unassigned_vm_is_retired_only_if_the_record_proves_it() {
    let mut fixture = Fixture::with_active_session();
    let create_report = |fixture: &Fixture, vm| {
        let report = VmReport {
            session: get_session_id(),
            vm: VmId(vm),
            epoch: Epoch(vm),
            event: VmEvent::Unassigned(VmContents::Written(VmSize::DEFAULT)),
        };
        fixture.wrap_report("b", report)
    };
    fixture.assert_no_effect(create_report(&fixture, 1)).unwrap();
    fixture.evict_completely("a");
    fixture.commit(create_report(&fixture, 1));
    assert_eq!(fixture.get_assignment("b").intent, Intent::Retire);

    fixture.commit(create_report(&fixture, 9));
    assert_eq!((fixture.state.epoch_alarm_count(), fixture.get_host("b").vm_count()), (1, 1));
    assert_eq!(fixture.resume(), Err(Refusal::EpochAlarm));
    assert_eq!(fixture.get_session().retention(), None);
}

#[test]
fn an_unfrozen_vm_never_moves_to_a_shorter_lease() {
    let mut fixture = Fixture::with_active_session();
    let lease = fixture.get_lease_id("a");
    let Command::Host(HostCommand::Register(mut registration)) = fixture.create_registration("a")
    else {
        panic!("expected RegisterHost")
    };
    registration.lease_duration /= 2;
    fixture.commit(HostCommand::Register(registration));
    fixture.assert_no_effect(fixture.create_report("a", VmEvent::Located)).unwrap();

    fixture.commit(HostCommand::DegradeLease { lease, term: TERM, state: LeaseState::Expired });
    fixture.assert_state(Unreachable, 2);
    fixture.report("a", VmEvent::Located);
    fixture.assert_state(Active, 3);
}

#[test]
fn vm_stops_blocking_a_drain_once_it_is_absent_and_its_lease_is_lost() {
    let mut fixture = Fixture::with_saved_session();
    let lease = fixture.get_lease_id("a");
    fixture.register_host("a");
    let (host, generation) = (parse_name("a"), Generation(0));
    fixture.commit(HostCommand::SetDraining { host, generation, is_draining: true });
    fixture.report("a", VmEvent::Absent);
    for state in [LeaseState::Expired, LeaseState::Lost] {
        assert_eq!(fixture.get_host("a").state(), HostState::Draining);
        fixture.commit(HostCommand::DegradeLease { lease: lease.clone(), term: TERM, state });
    }
    assert_eq!(fixture.get_host("a").state(), HostState::Drained);
    assert!(fixture.get_session().is_rollback_required());

    // The next agent may have the right disk, so the host is not drained until it has searched.
    fixture.register_host("a");
    assert_eq!(fixture.get_host("a").state(), HostState::Draining);
    fixture.report("a", VmEvent::Present);
    fixture.assert_state(SessionState::Evicting, 3);
}
