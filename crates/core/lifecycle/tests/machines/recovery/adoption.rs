//! The VMs that hosts report after a restore, and the hosts' inventories.

use super::*;

fn create_inventory(sequence: u64, unassigned_count: u32, is_reported: bool) -> VmInventory {
    VmInventory { sequence, unassigned_count, is_reported, ..VmInventory::default() }
}

#[test]
fn adopted_vm_without_a_snapshot_is_rewritten_also_after_the_client_accepts_it() {
    let mut fixture = Fixture::new();
    fixture.recover(None);
    fixture.report_unassigned("b", 1, trace_vm(None, None));
    fixture.accept_rollback();
    assert!(fixture.get_assignment("b").is_rewrite_required);
    fixture.report("b", fixture.create_stored_event("b", SnapshotPurpose::Checkpoint));
    assert!(!fixture.get_assignment("b").is_rewrite_required);
}

#[test]
fn eviction_of_an_unsavable_adopted_vm_ends_and_the_acceptance_returns_to_that_vm() {
    for (snapshot, state) in [(Some(1), SessionState::Idle), (None, SessionState::Dead)] {
        let mut fixture = Fixture::new();
        fixture.recover(snapshot);
        fixture.report_unassigned("b", 3, WRITTEN);
        fixture.report("b", VmEvent::Unsavable);
        if snapshot.is_some() {
            fixture.commit(fixture.create_verdict(Integrity::Intact));
            fixture.report("b", VmEvent::Unsavable);
        }
        let session = fixture.get_session();
        assert_eq!((session.state(), session.is_rollback_required()), (state, true));
        let (epoch, expected) = (session.epoch(), Err(Refusal::RollbackRequired(session.epoch())));
        assert_eq!(fixture.resume(), expected);
        assert_eq!(fixture.assert_no_effect(create_rollback(epoch.0 - 1)), expected);

        let mut restarted = Fixture {
            scheduler: Default::default(),
            state: fixture.state.clone(),
            index: fixture.index,
        };
        restarted.register_host("b");
        let refusal = restarted.assert_no_effect(create_rollback(epoch.0));
        assert_eq!(refusal, Err(Refusal::AwaitingVm(parse_name("b"))));

        fixture.accept_rollback();
        fixture.assert_no_effect(create_rollback(epoch.0)).unwrap();
        fixture.assert_state(SessionState::Active, epoch.0 + 1);
        assert_eq!(fixture.get_assignment("b").vm, VmId(3));
        assert!(!fixture.get_session().is_unverified());
        assert_eq!(fixture.get_session().rollback_count(), session.rollback_count() + 1);
    }
}

#[test]
fn session_keeps_the_platform_of_its_adopted_vm() {
    let template = create_template(Some("qemu_max_1cpu")).snapshot;
    let lineage = SessionLineage { template: Some(template.clone()), ..create_lineage(0) };
    for (contents, expected_template) in [
        (trace_vm(None, Some(lineage)), Some(template.clone())),
        (trace_vm(Some(template.clone()), None), Some(template)),
        (trace_vm(None, None), None),
    ] {
        let mut fixture = Fixture::new();
        fixture.recover(None);
        fixture.register_linux_host("c");
        fixture.report_unassigned("c", 1, contents);
        fixture.commit(fixture.create_completion("c"));
        fixture.report("c", VmEvent::Destroyed { was_found: true });
        fixture.state = postcard::from_bytes(&postcard::to_vec(&fixture.state).unwrap()).unwrap();
        fixture.accept_rollback();
        assert_eq!(fixture.get_assignment("c").template, expected_template);
        fixture.report("c", create_restore_failure(RestoreFailureKind::Other));
        assert_eq!(fixture.get_session().host(), None, "no stand-in host is tried");
    }
}

#[test]
fn base_of_an_adopted_vm_is_kept_although_a_newer_snapshot_was_found() {
    let base = create_manifest(1).found.snapshot;
    let is_base_kept = || {
        let mut fixture = Fixture::new();
        fixture.recover(Some(2));
        fixture.report_unassigned("b", 3, trace_vm(Some(base.clone()), None));
        fixture.accept_rollback();
        fixture.get_session().retention().unwrap().roots().contains(&base)
    };
    assert!(is_base_kept());
    assert!(!run_with_planted_bug("r16_adoption_forgets_base", is_base_kept));
}

#[test]
fn adopted_vm_of_a_damaged_template_is_rewritten() {
    let mut fixture = Fixture::with_template_session();
    fixture.commit(CatalogCommand::ReportTemplateDamage(parse_name("base")));
    fixture.recover(Some(1));
    fixture.report_unassigned("a", 1, trace_vm(None, None));
    assert!(fixture.get_assignment("a").is_rewrite_required);
}

#[test]
fn late_report_does_not_adopt_a_vm_that_was_saved_and_destroyed() {
    let mut fixture = Fixture::new();
    fixture.recover(None);
    fixture.report_unassigned("a", 1, WRITTEN);
    fixture.commit(fixture.create_completion("a"));
    fixture.report("a", VmEvent::Destroyed { was_found: true });
    assert_eq!(fixture.report_unassigned("a", 1, WRITTEN), Some(Intent::Retire));
    assert_eq!(fixture.get_session().state(), SessionState::Idle);
}

#[test]
fn vm_that_exited_before_its_late_report_is_given_up_once_it_is_absent() {
    let mut fixture = Fixture::new();
    fixture.recover(Some(1));
    fixture.report_unassigned("a", 1, VmContents::Disposable);
    fixture.report("a", VmEvent::Destroyed { was_found: true });
    fixture.report_unassigned("a", 1, WRITTEN);
    fixture.report("a", VmEvent::Absent);
    assert_eq!(fixture.get_session().state(), SessionState::Idle);
}

#[test]
fn vms_of_two_sessions_with_one_id_are_not_destroyed_unsaved_in_either_order() {
    let (earlier, later) = (trace_vm(None, None), trace_vm(None, Some(create_lineage(50))));
    let mut fixture = Fixture::new();
    fixture.recover(None);
    assert!(matches!(
        fixture.report_unassigned("b", 51, later.clone()),
        Some(Intent::Evict { .. })
    ));
    assert_eq!(fixture.report_unassigned("a", 1, earlier.clone()), None);

    let mut fixture = Fixture::new();
    fixture.recover(None);
    fixture.report_unassigned("a", 1, earlier);
    assert_eq!(fixture.report_unassigned("b", 51, later.clone()), None);
    fixture.commit(fixture.create_completion("a"));
    let rollback = create_rollback(fixture.get_session().epoch().0);
    fixture.report_inventory("b", create_inventory(2, 1, true));
    assert_eq!(fixture.assert_no_effect(rollback), Err(Refusal::AwaitingVm(parse_name("b"))));
    assert!(matches!(fixture.report_unassigned("b", 51, later), Some(Intent::Evict { .. })));
    assert_eq!(fixture.get_session().saved(), None, "the snapshot is the earlier session's");
    fixture.accept_rollback();
    assert!(!fixture.get_session().retention().unwrap().is_collectable(create_snapshot_id(1)));
}

#[test]
fn recovery_ends_only_when_each_host_with_a_lease_has_reported() {
    let mut fixture = Fixture::with_saved_session();
    fixture.begin_recovery(UNIX_MICROS);
    for host in ["a", "b"] {
        fixture.commit(fixture.create_registration(host));
    }
    fixture.commit(RecoveryCommand::Recover(RecoveryStep::StartAdoption));
    let finish = Command::Recovery(RecoveryCommand::Recover(RecoveryStep::Finish));
    fixture.degrade_lease("b", LeaseState::Expired);
    fixture.degrade_lease("a", LeaseState::Suspect);
    fixture.report_inventory("a", create_inventory(1, 1, false));
    assert_eq!(fixture.assert_no_effect(finish.clone()), Err(Refusal::StaleObservation));
    let mut timed = Fixture {
        scheduler: Default::default(),
        state: fixture.state.clone(),
        index: fixture.index,
    };
    run_with_planted_bug("r14_adoption_ends_by_timer", || timed.commit(finish.clone()));
    fixture.report_inventory("a", create_inventory(2, 1, true));
    fixture.commit(finish);
}

#[test]
fn rollback_waits_for_the_reports_of_a_host_that_has_just_returned() {
    let mut fixture = Fixture::with_saved_session();
    fixture.recover(Some(1));
    fixture.commit(fixture.create_registration("c"));
    assert_eq!(
        fixture.assert_no_effect(create_rollback(UNIX_MICROS)),
        Err(Refusal::AwaitingVm(parse_name("c")))
    );
    fixture.report_inventory("c", create_inventory(1, 0, true));
    fixture.accept_rollback();
}

#[test]
fn rollback_waits_for_a_vm_that_does_not_answer_while_its_host_has_a_lease() {
    let mut fixture = Fixture::with_saved_session();
    fixture.recover(Some(1));
    fixture.report_inventory("a", create_inventory(2, 1, true));
    assert_eq!(fixture.report_unassigned("a", 1, VmContents::Unresponsive), None);
    let refusal = fixture.assert_no_effect(create_rollback(UNIX_MICROS));
    assert_eq!(refusal, Err(Refusal::AwaitingVm(parse_name("a"))));
    let ends: [fn(&mut Fixture); 4] = [
        |it| _ = it.report_unassigned("a", 1, WRITTEN),
        |it| _ = it.report_unassigned("a", 1, VmContents::Disposable),
        |it| it.report_inventory("a", create_inventory(3, 0, true)),
        |it| it.degrade_lease("a", LeaseState::Expired),
    ];
    for end_wait in ends {
        let mut fixture = Fixture {
            scheduler: Default::default(),
            state: fixture.state.clone(),
            index: fixture.index,
        };
        end_wait(&mut fixture);
        fixture.accept_rollback();
    }
}

#[test]
fn host_is_drained_only_when_its_current_agent_has_no_unassigned_vm() {
    let mut fixture = Fixture::new();
    let (host, generation) = (parse_name("a"), Generation(0));
    fixture.commit(HostCommand::SetDraining { host, generation, is_draining: true });
    let get_status = |it: &Fixture| (it.get_host("a").state(), it.get_host("a").vm_count());
    assert_eq!(get_status(&fixture), (HostState::Drained, 0));
    fixture.state.mark_restored();
    assert_eq!(get_status(&fixture), (HostState::Draining, 0));
    fixture.begin_recovery(UNIX_MICROS);
    fixture.commit(fixture.create_registration("a"));
    assert_eq!(get_status(&fixture), (HostState::Draining, 0));
    fixture.report_inventory("a", create_inventory(2, 1, true));
    fixture.report_inventory("a", create_inventory(1, 0, true));
    assert_eq!(get_status(&fixture), (HostState::Draining, 1));
    let (state, _) = run_with_planted_bug("r12_drained_without_inventory", || get_status(&fixture));
    assert_eq!(state, HostState::Drained);
    fixture.report_inventory("a", create_inventory(3, 0, true));
    assert_eq!(get_status(&fixture), (HostState::Drained, 0));
}

#[test]
fn adopted_vm_is_counted_once() {
    let mut fixture = Fixture::new();
    fixture.recover(None);
    fixture.report_inventory("a", create_inventory(2, 2, false));
    fixture.report_unassigned("a", 1, WRITTEN);
    assert_eq!(fixture.get_host("a").vm_count(), 2);
    let applied_index = fixture.get_host("a").assignment_index();
    fixture.report_inventory("a", VmInventory { applied_index, ..create_inventory(3, 1, true) });
    assert_eq!(fixture.get_host("a").vm_count(), 2);
}

#[test]
fn confirming_the_loss_of_an_unreported_host_ends_the_adoption() {
    let mut fixture = Fixture::with_saved_session();
    fixture.begin_recovery(UNIX_MICROS);
    fixture.commit(fixture.create_registration("a"));
    fixture.commit(RecoveryCommand::Recover(RecoveryStep::StartAdoption));
    fixture.degrade_lease("a", LeaseState::Suspect);
    fixture.assert_no_effect(RecoveryCommand::Recover(RecoveryStep::Finish)).unwrap_err();
    fixture.commit(HostCommand::ConfirmLost(parse_name("a"), fixture.get_host("a").incarnation()));
    fixture.commit(RecoveryCommand::Recover(RecoveryStep::Finish));
}

#[test]
fn vm_that_a_rollback_has_replaced_is_not_adopted() {
    let mut fixture = Fixture::with_saved_session();
    fixture.degrade_lease("a", LeaseState::Lost);
    fixture.accept_rollback();
    fixture.report("b", VmEvent::Restored);
    fixture.recover(None);
    assert_eq!(fixture.report_unassigned("a", 1, WRITTEN), Some(Intent::Retire));
    assert!(matches!(fixture.report_unassigned("b", 3, WRITTEN), Some(Intent::Evict { .. })));
}

#[test]
fn rollback_of_a_recovered_session_waits_for_the_pending_verification() {
    let mut fixture = Fixture::with_saved_session();
    fixture.recover(Some(1));
    fixture.commit(IntegrityCommand::RequestVerification(get_session_id()));
    let refusal = fixture.assert_no_effect(create_rollback(UNIX_MICROS));
    assert_eq!(refusal, Err(Refusal::AwaitingVerification));
}

/// Returns a cluster in which a client has accepted the adopted VM 1 on host `a`.
fn accept_adopted_vm(is_unsavable: bool) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.recover(Some(1));
    fixture.report_unassigned("a", 1, WRITTEN);
    if is_unsavable {
        fixture.report("a", VmEvent::Unsavable);
        fixture.commit(fixture.create_verdict(Integrity::Intact));
        fixture.report("a", VmEvent::Unsavable);
        assert!(fixture.get_session().is_vm_unsavable());
    }
    fixture.accept_rollback();
    fixture
}

#[test]
fn vm_that_the_acceptance_of_an_older_vm_gave_up_is_not_used_by_the_next_restore() {
    for (is_unsavable, is_in_backup) in [(false, false), (false, true), (true, false)] {
        let accepted = accept_adopted_vm(is_unsavable);
        let hint = accepted.get_session().to_record_hint();
        let own_capture = SnapshotId { sequence: 101, ..create_snapshot_id(1) };
        assert!(hint.is_capture_discarded(create_snapshot_id(2)));
        assert!(!hint.is_capture_discarded(own_capture));

        let mut fixture = if is_in_backup { accepted } else { Fixture::new() };
        fixture.begin_recovery(2 * UNIX_MICROS);
        fixture.register_host("a");
        fixture.register_host("b");
        let sessions = vec![(get_session_id(), SearchResult::Manifest(create_manifest(1).into()))];
        for step in [
            RecoveryStep::RecordSearch { unix_millis: 0, sessions },
            RecoveryStep::ApplyHints(Vec::from_iter((!is_in_backup).then_some(hint))),
            RecoveryStep::StartAdoption,
        ] {
            fixture.commit(RecoveryCommand::Recover(step));
        }
        assert_eq!(fixture.report_unassigned("b", 2, WRITTEN), Some(Intent::Retire));
        for (host, vm) in [("a", 1), ("b", UNIX_MICROS + 10)] {
            let intent = fixture.report_unassigned(host, vm, WRITTEN);
            assert!(matches!(intent, Some(Intent::Evict { .. })), "VM {vm} has {intent:?}");
        }
    }
}

#[test]
fn acceptance_of_an_adopted_vm_keeps_earlier_discards() {
    let mut fixture = accept_adopted_vm(false);
    fixture.recover(Some(1));
    fixture.report_unassigned("b", UNIX_MICROS + 10, WRITTEN);
    fixture.accept_rollback();
    assert!(fixture.get_session().is_capture_discarded(create_snapshot_id(2)));
}

#[test]
fn acceptance_of_an_adopted_vm_discards_neither_its_base_nor_an_earlier_session() {
    let base = create_manifest(2).found.snapshot;
    for contents in [trace_vm(Some(base), None), trace_vm(None, Some(create_lineage(3)))] {
        let mut fixture = Fixture::new();
        fixture.recover(Some(1));
        fixture.report_unassigned("b", 4, contents);
        fixture.accept_rollback();
        let is_discarded = |vm| fixture.get_session().is_capture_discarded(create_snapshot_id(vm));
        assert_eq!([2, 4, 5].map(is_discarded), [false, false, true]);
    }
}

#[test]
fn late_search_replaces_an_unconfirmed_destination_only_with_a_later_capture_of_its_source() {
    for (sequence, expected) in [(99, Intent::Retire), (100, Intent::Hold)] {
        let mut fixture = Fixture::new();
        fixture.recover(None);
        let last_capture = SnapshotId { sequence, ..create_snapshot_id(1) };
        let handover = Handover { source_host: parse_name("away"), last_capture };
        let contents = VmContents::Received(VmSize::DEFAULT, Box::default(), handover);
        assert_eq!(fixture.report_unassigned("b", 2, contents), Some(Intent::Hold));
        fixture.commit(RecoveryCommand::RecordLateSearch {
            session: get_session_id(),
            unix_millis: 0,
            result: SearchResult::Manifest(create_manifest(1).into()),
        });
        assert_eq!(fixture.get_intent("b", 2), Some(expected));
    }
}

#[test]
fn reported_vm_adds_no_session_whose_id_a_later_cell_has_taken() {
    let is_session_added = |is_region_confirmed: bool, is_id_retained: bool| {
        let mut fixture = Fixture::new();
        fixture.commit(Command::Initialize(parse_name("cell1")));
        let mut numbers = 2..=CellNumber::MAX.0;
        let last_cell = numbers
            .find(|&last| get_session_id().compute_owner(CellNumber(last)) != CellNumber::FIRST);
        for number in 1..=last_cell.unwrap() {
            let member = CellMember {
                cluster: parse_name(&format!("cell{number}")),
                urls: vec!["url".into()],
            };
            fixture.commit(CellCommand::AddMember(member));
        }
        fixture.recover(None);
        if is_id_retained {
            fixture.commit(CellCommand::ImportIds(CellNumber::FIRST, vec![get_session_id()]));
        }
        if is_region_confirmed {
            fixture.commit(CellCommand::SetRegion(fixture.state.get_region().clone()));
        }
        fixture.report_unassigned("b", 1, WRITTEN);
        fixture.state.get_session(&get_session_id()).is_some()
    };
    for is_region_confirmed in [false, true] {
        let is_foreign_id_added = || is_session_added(is_region_confirmed, false);
        assert!(!is_foreign_id_added());
        assert!(run_with_planted_bug("r40_reported_vm_claims_foreign_id", is_foreign_id_added));
        assert!(is_session_added(is_region_confirmed, true));
    }
}
