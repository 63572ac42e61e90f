//! Damage reports, verifications and rewrites.

use sandplane_lifecycle::Integrity::{Corrupt, Incomplete, Intact, Suspect};
use sandplane_lifecycle::*;

use crate::fixture::*;

const DEAD: Outcome = Err(Refusal::Dead(DeadReason::SnapshotCorrupt));

fn get_integrity(fixture: &Fixture) -> Integrity {
    fixture.get_session().saved().expect("the session is saved").integrity
}

fn verify_snapshot(fixture: &mut Fixture, result: Integrity) {
    fixture.commit(IntegrityCommand::RequestVerification(get_session_id()));
    fixture.commit(fixture.create_verdict(result));
}

fn create_saved_session(version: RulesVersion) -> Fixture {
    let mut fixture = Fixture::with_rules(version);
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    fixture.report("a", VmEvent::Restored);
    fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    fixture
}

fn create_idle_session() -> Fixture {
    let mut fixture = Fixture::with_active_session();
    fixture.evict_completely("a");
    fixture
}

fn create_snapshot(fixture: &Fixture, basis: SnapshotBasis, purpose: SnapshotPurpose) -> Command {
    let VmEvent::SnapshotStored(stored) = fixture.create_stored_event("a", purpose) else {
        unreachable!("the event is a snapshot")
    };
    fixture.create_report("a", VmEvent::SnapshotStored(StoredSnapshot { basis, ..stored }))
}

#[test]
fn damaged_reads_on_every_host_do_not_kill_a_session() {
    let mut fixture = create_idle_session();
    fixture.resume().unwrap();
    fixture.report("a", create_restore_failure(RestoreFailureKind::DamagedRead));
    assert_eq!(fixture.get_assignment("b").intent, Intent::Restore);
    fixture.report("b", create_restore_failure(RestoreFailureKind::DamagedRead));
    fixture.assert_state(SessionState::Idle, 4);
    assert_eq!(fixture.state.list_pending_verifications().len(), 1);

    fixture.commit(fixture.create_verdict(Intact));
    assert_eq!(get_integrity(&fixture), Intact);
    assert_eq!(fixture.state.list_pending_verifications().len(), 0);
}

#[test]
fn repair_revives_a_session_and_late_verdicts_change_nothing() {
    let mut fixture = create_idle_session();
    let mut verdicts = Vec::new();
    for result in [Corrupt, Intact, Corrupt, Intact] {
        fixture.commit(IntegrityCommand::RequestVerification(get_session_id()));
        for late_verdict in verdicts.clone() {
            assert_eq!(fixture.assert_no_effect(late_verdict), Err(Refusal::StaleObservation));
        }
        verdicts.push(fixture.create_verdict(result));
        fixture.commit(fixture.create_verdict(result));
        assert_eq!(get_integrity(&fixture), result);
        if result == Corrupt {
            assert_eq!(fixture.resume(), DEAD);
        }
    }
    fixture.resume().unwrap();
}

#[test]
fn verdict_of_a_version_2_log_replays_and_can_be_cleared() {
    let mut fixture = create_idle_session();
    fixture.resume().unwrap();
    fixture.report("a", create_restore_failure(RestoreFailureKind::Version2Corrupt));
    fixture.assert_state(SessionState::Dead, 3);
    verify_snapshot(&mut fixture, Intact);
    fixture.resume().unwrap();
}

#[test]
fn revived_session_still_needs_its_rollback() {
    let mut fixture = Fixture::with_saved_session();
    fixture.report("a", VmEvent::Exited);
    verify_snapshot(&mut fixture, Corrupt);
    assert_eq!(fixture.apply(create_rollback(2)), DEAD);
    verify_snapshot(&mut fixture, Intact);
    assert_eq!(fixture.resume(), Err(Refusal::RollbackRequired(Epoch(2))));
}

/// Returns a cluster in which the saved session `s` is unreachable on host `a` at epoch 2.
fn create_unreachable_session() -> Fixture {
    let mut fixture = Fixture::with_saved_session();
    fixture.degrade_lease("a", LeaseState::Expired);
    fixture
}

#[test]
fn rollback_that_gives_up_a_vm_starts_only_after_the_pending_verification() {
    for (verdict, refusal) in [(Intact, None), (Corrupt, Some(Refusal::NothingSaved))] {
        let mut fixture = create_unreachable_session();
        fixture.commit(IntegrityCommand::RequestVerification(get_session_id()));
        let outcome = fixture.assert_no_effect(create_rollback(2));
        assert_eq!(outcome, Err(Refusal::AwaitingVerification));
        fixture.commit(fixture.create_verdict(verdict));
        assert_eq!(fixture.apply(create_rollback(2)).err(), refusal);
    }
}

#[test]
fn rollback_gives_up_a_vm_only_if_the_snapshot_is_intact_at_the_activation() {
    for (verdict, is_restored_first) in
        [(Corrupt, false), (Corrupt, true), (Intact, false), (Intact, true)]
    {
        let mut fixture = create_unreachable_session();
        fixture.commit(create_rollback(2));
        assert!(fixture.get_assignment("b").is_verification_required);
        fixture.commit(IntegrityCommand::RequestVerification(get_session_id()));
        let mut commands =
            [fixture.create_verdict(verdict), fixture.create_report("b", VmEvent::Restored)];
        commands.rotate_left(is_restored_first.into());
        for command in commands {
            fixture.assert_state(SessionState::Resuming, 3);
            assert_eq!(fixture.get_assignment("a").intent, Intent::Hold);
            fixture.commit(command);
        }
        if verdict == Intact {
            assert_eq!(fixture.get_assignment("a").intent, Intent::Retire);
            continue;
        }
        assert_eq!(fixture.get_assignment("a").intent, Intent::Hold);
        assert_eq!(fixture.get_assignment("b").intent, Intent::Retire);
        assert_eq!(fixture.get_session().rollback_count(), 0);
        fixture.return_host("a");
        fixture.assert_state(SessionState::Active, 5);
        assert!(fixture.get_assignment("a").is_rewrite_required);
    }
}

/// Returns a cluster of version 4 after a rollback that the healthy host `b` failed, and whose restore host `c` completed
/// during the verification. `c` now has `health`.
fn create_abandoned_rollback(health: HostHealth) -> Fixture {
    let mut fixture = create_saved_session(RulesVersion::Version4);
    fixture.degrade_lease("a", LeaseState::Expired);
    fixture.commit(create_rollback(2));
    fixture.register_host("c");
    fixture.report("b", create_restore_failure(RestoreFailureKind::DamagedRead));
    fixture.report("c", VmEvent::Restored);
    assert_eq!(fixture.get_session().rollback_count(), 0);
    for (host, health) in [("b", HostHealth::Healthy), ("c", health)] {
        fixture.report(host, VmEvent::Destroyed { was_found: true });
        let incarnation = fixture.get_host(host).incarnation();
        fixture.commit(PlacementCommand::SetHostHealth {
            host: parse_name(host),
            incarnation,
            faults: HostFaults::from(health),
        });
    }
    fixture.commit(fixture.create_verdict(Intact));
    fixture
}

#[test]
fn retry_of_an_abandoned_rollback_prefers_the_host_that_completed_its_restore() {
    use HostHealth::{DiskFull, Healthy, RestoreFailed, StoreUnreachable, WriteDenied};
    // Among hosts of equal cost, `b2` precedes `c`, and `d` follows it.
    for (health, untried_host, pinned_host, expected_host) in [
        (Healthy, None, None, "c"),
        (Healthy, Some("b2"), None, "c"),
        (DiskFull, None, None, "c"),
        (DiskFull, Some("d"), None, "d"),
        (WriteDenied, None, None, "c"),
        (WriteDenied, Some("d"), None, "d"),
        (RestoreFailed, None, None, "b"),
        (RestoreFailed, Some("d"), None, "d"),
        (StoreUnreachable, None, None, "b"),
        (Healthy, None, Some("b"), "b"),
    ] {
        let mut fixture = create_abandoned_rollback(health);
        untried_host.into_iter().for_each(|host| fixture.register_host(host));
        let (epoch, host) = (Some(fixture.get_session().epoch()), pinned_host.map(parse_name));
        let options =
            ResumeOptions { allow_rollback: true, epoch, host, ..ResumeOptions::default() };
        fixture.commit(SessionCommand::Resume(get_session_id(), options, None));
        if health != Healthy && expected_host == "c" {
            fixture.report("b", create_restore_failure(RestoreFailureKind::DamagedRead));
        }
        let session = fixture.get_session();
        assert_eq!(session.host(), Some(&parse_name(expected_host)), "{health}, {untried_host:?}");
        fixture.report(expected_host, VmEvent::Restored);
        assert_eq!(fixture.get_session().rollback_count(), 1);
    }
}

#[test]
fn retry_of_an_abandoned_rollback_prefers_a_recovered_host_to_an_unhealthy_one() {
    use HostHealth::{DiskFull, Healthy, RestoreFailed, WriteDenied};
    for (retry_host_health, health) in
        [(DiskFull, Healthy), (WriteDenied, Healthy), (WriteDenied, RestoreFailed)]
    {
        let mut fixture = create_abandoned_rollback(retry_host_health);
        let incarnation = fixture.get_host("b").incarnation();
        fixture.commit(PlacementCommand::SetHostHealth {
            host: parse_name("b"),
            incarnation,
            faults: HostFaults::from(health),
        });
        fixture.commit(create_rollback(fixture.get_session().epoch().0));
        assert_eq!(fixture.get_session().host(), Some(&parse_name("b")), "{health}");
        fixture.report("b", VmEvent::Restored);
        assert_eq!(fixture.get_session().rollback_count(), 1);
    }
}

#[test]
fn first_damaged_read_of_a_host_abandons_the_retry_of_a_rollback() {
    let mut fixture = create_abandoned_rollback(HostHealth::DiskFull);
    fixture.register_host("d");
    fixture.commit(create_rollback(fixture.get_session().epoch().0));
    fixture.report("d", create_restore_failure(RestoreFailureKind::DamagedRead));
    fixture.report("b", VmEvent::Restored);
    assert_eq!(fixture.get_session().rollback_count(), 0);
    assert_eq!(fixture.get_assignment("a").intent, Intent::Hold);
}

#[test]
fn retry_of_a_rollback_that_no_host_completed_prefers_a_healthy_host() {
    for health in [HostHealth::DiskFull, HostHealth::WriteDenied, HostHealth::Unresponsive] {
        let mut fixture = create_unreachable_session();
        fixture.commit(create_rollback(2));
        fixture.report("b", create_restore_failure(RestoreFailureKind::Other));
        fixture.report("b", VmEvent::Destroyed { was_found: true });
        fixture.register_host("c");
        let incarnation = fixture.get_host("c").incarnation();
        fixture.commit(PlacementCommand::SetHostHealth {
            host: parse_name("c"),
            incarnation,
            faults: HostFaults::from(health),
        });
        fixture.commit(create_rollback(fixture.get_session().epoch().0));
        assert_eq!(fixture.get_session().host(), Some(&parse_name("b")), "{health}");
    }
}

#[test]
fn rollback_to_a_suspect_snapshot_proceeds_after_an_exit_and_before_version_4() {
    let mut exited = Fixture::with_saved_session();
    exited.report("a", VmEvent::Exited);
    for mut fixture in [exited, create_saved_session(RulesVersion::Version3)] {
        fixture.degrade_lease("a", LeaseState::Expired);
        fixture.commit(IntegrityCommand::RequestVerification(get_session_id()));
        fixture.commit(create_rollback(fixture.get_session().epoch().0));
        assert!(!fixture.get_assignment("b").is_verification_required);
        fixture.report("b", VmEvent::Restored);
        assert_eq!(fixture.get_session().rollback_count(), 1);
    }
}

#[test]
fn read_that_began_before_a_report_does_not_clear_it() {
    let mut fixture = Fixture::with_saved_session();
    fixture.report("a", VmEvent::DamageFound);
    let earlier_verdict = fixture.create_verdict(Intact);
    fixture.report("a", VmEvent::DamageFound);
    let request_index = fixture.index;
    fixture.commit(earlier_verdict);
    assert_eq!(get_integrity(&fixture), Suspect);
    assert_eq!(fixture.get_session().pending_verification(), Some(request_index));
}

#[test]
fn eviction_cannot_build_on_a_suspect_snapshot() {
    let mut fixture = Fixture::with_saved_session();
    fixture.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    let incremental = fixture.create_completion("a");
    fixture.commit(IntegrityCommand::RequestVerification(get_session_id()));
    let replaced_verdict = fixture.create_verdict(Corrupt);
    fixture.assert_no_effect(incremental).unwrap();

    fixture.commit(fixture.create_completion("a"));
    assert_eq!(fixture.assert_no_effect(replaced_verdict), Err(Refusal::StaleObservation));
    fixture.assert_state(SessionState::Idle, 1);
    assert_eq!(fixture.get_session().pending_verification(), None);
}

#[test]
fn corrupt_snapshot_is_rewritten_once_and_a_partial_one_ends_the_eviction() {
    let mut fixture = Fixture::with_saved_session();
    verify_snapshot(&mut fixture, Corrupt);
    assert_eq!(fixture.get_assignment("a").pending_checkpoint, Some(fixture.index));
    fixture.commit(create_snapshot(&fixture, SnapshotBasis::Partial, SnapshotPurpose::Checkpoint));
    fixture.commit(fixture.create_verdict(Corrupt));
    assert_eq!(fixture.get_assignment("a").pending_checkpoint, None);

    fixture.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    let purpose = SnapshotPurpose::Eviction(Attempt(1));
    fixture.commit(create_snapshot(&fixture, SnapshotBasis::Partial, purpose));
    assert_eq!(fixture.get_assignment("a").intent, Intent::Retire);
    assert_eq!(get_integrity(&fixture), Incomplete);
    fixture.commit(fixture.create_verdict(Corrupt));
    assert_eq!(fixture.resume(), DEAD);
    assert_eq!(fixture.get_session().damage(), Some("object x is missing"));
}

#[test]
fn last_snapshot_of_an_exited_vm_is_recorded_and_verified_from_version_3() {
    let mut fixture = Fixture::with_rules(RulesVersion::Version2);
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    fixture.report("a", VmEvent::Restored);
    fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    fixture.report("a", VmEvent::DamageFound);
    let report = create_snapshot(&fixture, SnapshotBasis::Incremental, SnapshotPurpose::Exit);
    fixture.assert_no_effect(report.clone()).unwrap();
    fixture.commit(Command::UpgradeRules(RulesVersion::Version3));
    fixture.commit(report);
    assert_eq!(get_integrity(&fixture), Incomplete);
    fixture.commit(fixture.create_verdict(Intact));
    fixture.resume().unwrap();
}

/// Returns a cluster in which session `s` is active on host `a`, and the name of its template.
fn create_session_from_template() -> (Fixture, TemplateName) {
    let name: TemplateName = parse_name("base");
    let origin = SnapshotOrigin::Template { name: name.clone(), upload_id: 0, platform: None };
    let snapshot = SnapshotRef { origin, manifest: ManifestDigest::new(1, [0; 32]) };
    let mut fixture = Fixture::new();
    let template = Template { name: name.clone(), size: VmSize::DEFAULT, snapshot };
    fixture.commit(CatalogCommand::AddTemplate(template));
    let request = NewSession { template: Some(name.clone()), ..create_request("s") };
    fixture.commit(SessionCommand::Create(request, None));
    fixture.report("a", VmEvent::Restored);
    (fixture, name)
}

#[test]
fn failed_create_reports_its_template_without_affecting_other_vms() {
    let (mut fixture, name) = create_session_from_template();
    let request = NewSession { template: Some(name), ..create_request("t") };
    fixture.commit(SessionCommand::Create(request, None));
    fixture.report("b", create_restore_failure(RestoreFailureKind::DamagedRead));
    let reports: Vec<_> =
        fixture.state.list_damaged_templates().map(|(_, damage)| damage).collect();
    assert_eq!(reports, [TemplateDamage { report_index: fixture.index, is_confirmed: false }]);
    assert!(fixture.get_session().assignments().all(|(_, it)| !it.is_rewrite_required));
}

#[test]
fn unsavable_vm_of_a_damaged_template_is_given_up_after_a_verification() {
    for (verdict, state) in [(Intact, SessionState::Idle), (Corrupt, SessionState::Dead)] {
        let (mut fixture, name) = create_session_from_template();
        fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
        fixture.commit(CatalogCommand::ReportTemplateDamage(name));
        fixture.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
        fixture.report("a", VmEvent::Unsavable);
        fixture.assert_state(SessionState::Evicting, 1);
        assert_eq!(fixture.state.list_pending_verifications().len(), 1);
        fixture.commit(fixture.create_verdict(verdict));
        fixture.report("a", VmEvent::Unsavable);
        assert_eq!(fixture.get_session().state(), state);
    }
}

#[test]
fn rollback_gives_up_the_vm_of_a_damaged_template_only_after_a_verification() {
    let (mut fixture, name) = create_session_from_template();
    fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    fixture.degrade_lease("a", LeaseState::Expired);
    fixture.commit(CatalogCommand::ReportTemplateDamage(name));
    assert_eq!(fixture.assert_no_effect(create_rollback(2)), Err(Refusal::AwaitingVerification));
    verify_snapshot(&mut fixture, Intact);
    fixture.commit(create_rollback(2));
    fixture.report("b", VmEvent::Restored);
    assert_eq!(fixture.get_assignment("a").intent, Intent::Retire);
}

#[test]
fn snapshot_is_verified_once_after_each_resume_before_a_rollback_is_offered() {
    let mut fixture = Fixture::with_saved_session();
    for (verdict, state) in [(Intact, SessionState::Idle), (Corrupt, SessionState::Dead)] {
        fixture.commit(SessionCommand::Evict(get_session_id(), fixture.get_session().epoch()));
        for _ in 0..2 {
            fixture.report("a", VmEvent::Unsavable);
            assert_eq!(fixture.get_session().state(), SessionState::Evicting);
        }
        fixture.commit(fixture.create_verdict(verdict));
        for event in [VmEvent::Unsavable, VmEvent::Present, VmEvent::Unsavable] {
            fixture.report("a", event);
        }
        assert_eq!(fixture.get_session().state(), state);
        fixture.resume().unwrap();
    }
}

#[test]
fn unsavable_vm_of_an_unavailable_host_is_awaited_until_that_host_is_lost() {
    let mut fixture = Fixture::with_active_session();
    fixture.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    fixture.report("a", VmEvent::Unsavable);
    let get_reason = |it: &Fixture| it.state.get_dead_reason(&it.get_session());
    let mut restarted = Fixture {
        scheduler: Default::default(),
        state: fixture.state.clone(),
        index: fixture.index,
    };
    restarted.register_host("a");
    fixture.degrade_lease("a", LeaseState::Expired);
    for fixture in [&mut fixture, &mut restarted] {
        assert_eq!(fixture.resume(), Err(Refusal::AwaitingVm(parse_name("a"))));
    }
    fixture.degrade_lease("a", LeaseState::Lost);
    assert_eq!(get_reason(&fixture), Some(DeadReason::HostLost));
    assert!(matches!(fixture.resume(), Err(Refusal::Dead(_))));
    fixture.return_host("a");
    fixture.resume().unwrap();
}

#[test]
fn damaged_template_requires_a_rewrite_from_its_present_and_later_vms() {
    let (mut fixture, name) = create_session_from_template();
    let incremental = fixture.create_stored_event("a", SnapshotPurpose::Checkpoint);
    let report_indexes =
        [(); 2].map(|()| fixture.commit(CatalogCommand::ReportTemplateDamage(name.clone())).index);
    fixture.assert_no_effect(fixture.create_report("a", incremental)).unwrap();
    fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    assert_eq!(get_integrity(&fixture), Intact);
    assert!(!fixture.get_assignment("a").is_rewrite_required);

    fixture.evict_completely("a");
    fixture.resume().unwrap();
    fixture.report("a", VmEvent::Restored);
    for (report_index, is_latest) in report_indexes.into_iter().zip([false, true]) {
        let outcome =
            fixture.apply(CatalogCommand::ClearTemplateDamage(name.clone(), report_index));
        assert_eq!(outcome.is_ok(), is_latest);
        assert_eq!(fixture.get_assignment("a").is_rewrite_required, !is_latest);
    }
}
