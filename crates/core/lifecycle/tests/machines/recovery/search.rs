//! What a restore records from the search of the store.

use super::*;

fn find_manifest(manifest: FoundManifest) -> Option<SearchResult> {
    Some(SearchResult::Manifest(manifest.into()))
}

#[test]
fn manifest_without_a_template_keeps_that_of_the_record() {
    let mut fixture = Fixture::with_template_session();
    fixture.recover(Some(5));
    assert_eq!(fixture.get_session().saved_id(), Some(create_snapshot_id(5)));
    assert_eq!(fixture.get_session().spec().template.as_deref(), Some(&create_template(None)));
    assert_eq!(fixture.get_session().spec().metadata.to_map()["owner"], "first");
}

#[test]
fn rewritten_session_gets_its_template_and_platform_from_the_lineage() {
    let template = create_template(Some("qemu_max_1cpu"));
    let lineage = SessionLineage { template: Some(template.snapshot.clone()), ..create_lineage(0) };
    let mut fixture = Fixture::new();
    fixture.recover_with(find_manifest(FoundManifest {
        lineage: Some(lineage),
        ..create_manifest(5)
    }));
    let build = Template { name: parse_name("base.0000000000000001"), ..template };
    assert_eq!(Vec::from_iter(fixture.state.templates()), [&build]);
    let refusal = Refusal::NoCompatibleHost(Some(parse_name("qemu_max_1cpu")));
    assert_eq!(fixture.apply(create_rollback(UNIX_MICROS)), Err(refusal));
    fixture.register_linux_host("c");
    fixture.accept_rollback();
    assert_eq!(fixture.get_assignment("c").intent, Intent::Restore);
}

#[test]
fn session_that_was_created_after_the_backup_keeps_its_metadata() {
    let lineage = Fixture::with_template_session().get_assignment("a").to_lineage();
    let manifest = FoundManifest { lineage: Some(lineage.clone()), ..create_manifest(1) };
    for result in [find_manifest(manifest), None] {
        let mut fixture = Fixture::new();
        fixture.recover_with(result.clone());
        if result.is_none() {
            fixture.report_unassigned("a", 1, trace_vm(None, Some(lineage.clone())));
        }
        assert_eq!(fixture.get_session().spec().metadata.to_map()["owner"], "first");
    }
}

#[test]
fn template_of_a_failed_create_is_not_that_of_the_recovered_session() {
    let mut fixture = Fixture::new();
    fixture.commit(CatalogCommand::AddTemplate(create_template(None)));
    let template = Some(parse_name("base"));
    fixture.commit(SessionCommand::Create(NewSession { template, ..create_request("s") }, None));
    fixture.recover(Some(5));
    assert_eq!(fixture.get_session().spec().template, None);
}

#[test]
fn released_manifest_without_a_template_runs_on_the_host_that_can_restore_it() {
    let mut fixture = Fixture::new();
    fixture.recover(Some(5));
    fixture.register_linux_host("c");
    fixture.accept_rollback();
    while let Some(host) = fixture.get_session().host().filter(|it| it.as_str() != "c").cloned() {
        fixture.report(host.as_str(), create_restore_failure(RestoreFailureKind::Other));
    }
    fixture.report("c", VmEvent::Restored);
    assert_eq!(fixture.get_assignment("c").to_lineage().platform, Some(parse_name("qemu_anycpu")));
}

#[test]
fn older_snapshot_never_replaces_the_recorded_one() {
    let mut fixture = Fixture::new();
    fixture.recover(Some(5));
    fixture.recover(Some(3));
    let session = fixture.get_session();
    assert_eq!(session.saved_id(), Some(create_snapshot_id(5)));
    assert_eq!((session.state(), session.retention()), (SessionState::Dead, None));
    fixture.commit(fixture.create_verdict(Integrity::Intact));
    assert_eq!(fixture.get_session().state(), SessionState::Idle);
}

#[test]
fn newest_snapshot_that_lacks_a_pack_is_corrupt_until_it_is_verified() {
    let mut fixture = Fixture::with_saved_session();
    fixture.recover_with(find_manifest(FoundManifest { is_complete: false, ..create_manifest(5) }));
    assert_eq!(fixture.get_session().saved_id(), Some(create_snapshot_id(5)));
    assert_eq!(fixture.get_session().state(), SessionState::Dead);
    fixture.commit(fixture.create_verdict(Integrity::Intact));
    assert_eq!(fixture.get_session().state(), SessionState::Idle);
}

#[test]
fn unreadable_manifest_is_recorded_and_completed_by_a_later_read() {
    let mut manifest = FoundManifest { lineage: Some(create_lineage(4)), ..create_manifest(5) };
    manifest.found.size.memory_bytes = 1 << 20;
    let digest = ManifestDigest::from_truncated_hash(1, [1; 16]);
    assert!(digest.matches_hash(&[1; 32]) && !digest.matches_hash(&[2; 32]));
    let mut fixture = Fixture::new();
    let listed = SnapshotRef { manifest: digest, ..manifest.found.snapshot.clone() };
    fixture.recover_with(Some(SearchResult::Unreadable(listed)));
    assert_eq!(fixture.get_session().state(), SessionState::Dead);

    let command = Command::Recovery(RecoveryCommand::RecordManifest(
        get_session_id(),
        manifest.clone().into(),
    ));
    fixture.commit(command.clone());
    assert_eq!(fixture.assert_no_effect(command), Err(Refusal::StaleObservation));
    fixture.commit(fixture.create_verdict(Integrity::Intact));
    fixture.accept_rollback();
    let assignment = fixture.get_assignment("a");
    assert_eq!(assignment.saved, Some(manifest.found.snapshot));
    assert_eq!((assignment.size, assignment.first_epoch), (manifest.found.size, Epoch(4)));
}

#[test]
fn failed_read_of_a_manifest_counts_unless_the_same_recovery_has_read_it() {
    let create_unreadable = |vm| {
        let manifest = ManifestDigest::from_truncated_hash(1, [1; 16]);
        SearchResult::Unreadable(SnapshotRef { manifest, ..create_manifest(vm).found.snapshot })
    };
    let mut fixture = Fixture::with_saved_session();
    for (read_vm, unreadable_vm, expected_state) in [
        (Some(5), 5, SessionState::Idle),
        (Some(5), 5, SessionState::Idle),
        (None, 5, SessionState::Dead),
        (Some(6), 7, SessionState::Dead),
    ] {
        fixture.begin_recovery(UNIX_MICROS);
        let read = read_vm.and_then(|vm| find_manifest(create_manifest(vm)));
        for result in read.into_iter().chain([create_unreadable(unreadable_vm)]) {
            let sessions = vec![(get_session_id(), result)];
            fixture.commit(RecoveryCommand::Recover(RecoveryStep::RecordSearch {
                unix_millis: 0,
                sessions,
            }));
        }
        fixture.commit(RecoveryCommand::Recover(RecoveryStep::StartAdoption));
        fixture.commit(RecoveryCommand::Recover(RecoveryStep::Finish));
        assert_eq!(fixture.get_session().state(), expected_state, "{read_vm:?}, {unreadable_vm}");
    }
}

#[test]
fn snapshot_of_an_earlier_session_with_the_id_is_ignored() {
    let mut fixture = Fixture::new();
    fixture.recover(None);
    fixture.look_up_session();
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    fixture.report("a", VmEvent::Restored);
    fixture.recover(Some(1));
    assert_eq!(fixture.get_session().saved_id(), None);
    assert_eq!(fixture.get_session().state(), SessionState::Dead);
}

#[test]
fn snapshot_of_a_later_session_with_the_id_replaces_the_record_and_keeps_the_earlier_vm() {
    let mut fixture = Fixture::with_template_session();
    let manifest = FoundManifest { lineage: Some(create_lineage(50)), ..create_manifest(51) };
    fixture.recover_with(find_manifest(manifest.clone()));
    let spec = SessionSpec { size: VmSize::DEFAULT, template: None, metadata: Default::default() };
    assert_eq!(*fixture.get_session().spec(), spec);
    assert_eq!(fixture.report_unassigned("a", 1, WRITTEN), None);

    let mut fixture = Fixture::with_template_session();
    let recover = || fixture.recover_with(find_manifest(manifest));
    run_with_planted_bug("r14_restore_ignores_lineage", recover);
    assert_eq!(fixture.report_unassigned("a", 1, WRITTEN), Some(Intent::Retire));
}

#[test]
fn session_with_a_tombstone_stays_deleted() {
    let mut fixture = Fixture::with_template_session();
    fixture.recover_with(Some(SearchResult::Deleted));
    let session = fixture.get_session();
    assert_eq!((session.dead_reason(), session.saved()), (Some(DeadReason::Deleted), None));
    assert!(session.spec().metadata.is_empty());
    assert_eq!(fixture.report_unassigned("a", 1, WRITTEN), Some(Intent::Retire));
    fixture.assert_no_effect(SessionCommand::Delete(get_session_id(), Some(Epoch(1)))).unwrap();

    let mut fixture = Fixture::with_template_session();
    let recover = || fixture.recover_with(Some(SearchResult::Deleted));
    run_with_planted_bug("r14_restore_ignores_tombstones", recover);
    assert_eq!(fixture.get_session().dead_reason(), Some(DeadReason::HostLost));
}

#[test]
fn id_that_the_backup_lacks_needs_a_tombstone_lookup() {
    let mut fixture = Fixture::new();
    fixture.recover(None);
    assert!(fixture.state.get_required_lookup(&get_session_id()).is_some());
}

#[test]
fn session_that_has_only_packs_can_be_deleted() {
    let mut fixture = Fixture::new();
    fixture.recover_with(Some(SearchResult::NoManifest));
    assert_eq!(fixture.get_session().dead_reason(), Some(DeadReason::HostLost));
    fixture.commit(SessionCommand::Delete(get_session_id(), None));
    assert!(fixture.get_session().retention().unwrap().is_collectable(create_snapshot_id(1)));
}

#[test]
fn idle_timeout_is_the_later_of_the_backup_and_the_manifest() {
    let update_timeout = |fixture: &mut Fixture, seconds| {
        let generation = fixture.get_session().idle_timeout_generation();
        let (session, timeout) = (get_session_id(), Some(Duration::from_secs(seconds)));
        fixture.commit(SessionCommand::UpdateIdleTimeout { session, generation, timeout });
    };
    // The timeouts that are set before the backup, and before the capture.
    for (backup_timeouts, capture_timeouts) in [(&[60][..], &[60, 90][..]), (&[60, 90], &[60])] {
        let [mut fixture, later] = [backup_timeouts, capture_timeouts].map(|timeouts| {
            let mut fixture = Fixture::with_template_session();
            timeouts.iter().for_each(|&seconds| update_timeout(&mut fixture, seconds));
            fixture
        });
        let lineage = Some(later.get_assignment("a").to_lineage());
        fixture.recover_with(find_manifest(FoundManifest { lineage, ..create_manifest(1) }));
        assert_eq!(fixture.get_session().idle_timeout(), Some(Duration::from_secs(90)));
    }
}

#[test]
fn late_search_waits_for_an_older_adopted_vm_and_ends_with_the_acceptance() {
    let create_command = |vm| {
        Command::Recovery(RecoveryCommand::RecordLateSearch {
            session: get_session_id(),
            unix_millis: 0,
            result: find_manifest(create_manifest(vm)).unwrap(),
        })
    };
    let mut fixture = Fixture::new();
    fixture.recover(Some(3));
    fixture.assert_no_effect(create_command(2)).unwrap();
    fixture.commit(create_command(4));
    assert_eq!(fixture.get_session().saved_id(), Some(create_snapshot_id(4)));
    assert!(fixture.get_session().is_rollback_required());

    fixture.report_unassigned("a", 5, WRITTEN);
    fixture.commit(create_command(5));
    assert_eq!(fixture.get_session().saved_id(), Some(create_snapshot_id(4)));
    assert!(matches!(fixture.get_intent("a", 5), Some(Intent::Evict { .. })));
    fixture.assert_no_effect(create_command(5)).unwrap();
    let refusal = Refusal::AwaitingVm(parse_name("a"));
    assert_eq!(fixture.assert_no_effect(create_command(6)), Err(refusal));
    fixture.accept_rollback();
    fixture.assert_no_effect(create_command(6)).unwrap();
}

#[test]
fn late_search_records_the_upload_of_an_adopted_vm_once_that_vm_is_not_leased() {
    for (has_exited, is_accepted, saved_vm) in [
        (false, false, Some(3)),
        (true, false, Some(3)),
        (false, true, Some(3)),
        (true, true, Some(3)),
        (false, true, None),
    ] {
        let mut fixture = Fixture::new();
        fixture.recover(saved_vm);
        fixture.report_unassigned("a", 5, WRITTEN);
        let incarnation = fixture.get_host("a").incarnation();
        let create_id = |vm| SnapshotId { incarnation, ..create_snapshot_id(vm) };
        let create_command = |vm| {
            let (session, mut manifest) = (get_session_id(), create_manifest(vm));
            manifest.found.snapshot.origin =
                SnapshotOrigin::Session { session: session.clone(), id: create_id(vm) };
            let result = SearchResult::Manifest(manifest.into());
            Command::Recovery(RecoveryCommand::RecordLateSearch { session, unix_millis: 0, result })
        };
        fixture.commit(create_command(5));
        assert_eq!(fixture.get_session().saved_id(), saved_vm.map(create_snapshot_id));
        assert!(matches!(fixture.get_intent("a", 5), Some(Intent::Evict { .. })));
        if is_accepted {
            fixture.accept_rollback();
        }
        match has_exited {
            true => fixture.report("a", VmEvent::Exited),
            false => fixture.degrade_lease("a", LeaseState::Expired),
        }
        fixture.assert_no_effect(create_command(6)).unwrap();
        fixture.commit(create_command(5));
        assert_eq!(fixture.get_session().saved_id(), Some(create_id(5)));
        assert!(fixture.get_session().is_rollback_required());
    }
}

#[test]
fn search_of_an_unconfirmed_store_supersedes_no_vm() {
    let mut fixture = Fixture::new();
    fixture.state.mark_restored();
    fixture.commit(LegacyCommand::BindStore(
        StoreId::FIRST,
        Default::default(),
        BindingBasis::Marker,
    ));
    fixture.recover(Some(3));
    assert_eq!(fixture.report_unassigned("a", 1, VmContents::Disposable), Some(Intent::Retire));
    assert_eq!(fixture.report_unassigned("a", 2, WRITTEN), None);
    fixture.report_unassigned("a", 5, WRITTEN);
    assert_eq!(fixture.report_unassigned("b", 4, WRITTEN), None);
    assert!(matches!(fixture.get_intent("a", 5), Some(Intent::Evict { .. })));
    assert!(matches!(fixture.report_unassigned("b", 6, WRITTEN), Some(Intent::Evict { .. })));
    assert_eq!(fixture.report_unassigned("a", 5, WRITTEN), None);

    fixture.state = postcard::from_bytes(&postcard::to_vec(&fixture.state).unwrap()).unwrap();
    fixture.commit(StoreCommand::ConfirmStore(StoreId::FIRST));
    assert_eq!(fixture.get_intent("a", 5), Some(Intent::Retire));
    assert!(matches!(fixture.report_unassigned("b", 6, WRITTEN), Some(Intent::Evict { .. })));
    for (host, vm) in [("a", 2), ("b", 4), ("a", 5)] {
        assert_eq!(fixture.report_unassigned(host, vm, WRITTEN), Some(Intent::Retire));
    }
}

#[test]
fn host_with_a_deferred_retirement_is_not_drained() {
    let mut fixture = Fixture::new();
    fixture.state.mark_restored();
    fixture.commit(LegacyCommand::BindStore(
        StoreId::FIRST,
        Default::default(),
        BindingBasis::Marker,
    ));
    fixture.recover(None);
    fixture.report_unassigned("a", 1, WRITTEN);
    fixture.report_unassigned("b", 2, WRITTEN);
    let (host, generation) = (parse_name("a"), fixture.get_host("a").generation());
    fixture.commit(HostCommand::SetDraining { host, generation, is_draining: true });
    assert_eq!(fixture.get_host("a").state(), HostState::Draining);
    fixture.commit(StoreCommand::ConfirmStore(StoreId::FIRST));
    fixture.report("a", VmEvent::Destroyed { was_found: true });
    assert_eq!(fixture.get_host("a").state(), HostState::Drained);
}

#[test]
fn unrecorded_capture_revives_a_session_of_a_lost_host_but_not_of_an_exited_vm() {
    for (has_exited, expected) in [(false, None), (true, Some(DeadReason::VmExited))] {
        let mut fixture = Fixture::with_active_session();
        fixture.commit(RecoveryCommand::NoteUnrecordedCapture(
            get_session_id(),
            create_snapshot_id(1),
        ));
        match has_exited {
            true => fixture.report("a", VmEvent::Exited),
            false => fixture.degrade_lease("a", LeaseState::Lost),
        }
        let result = SearchResult::Manifest(create_manifest(1).into());
        fixture.commit(RecoveryCommand::RecordLateSearch {
            session: get_session_id(),
            unix_millis: 0,
            result,
        });
        assert_eq!(fixture.get_session().dead_reason(), expected);
    }
}

#[test]
fn unrecorded_capture_is_recorded_with_the_reboots_of_its_vm() {
    for (reported_count, expected_count) in [(0, 2), (1, 2), (3, 3)] {
        let mut fixture = Fixture::with_active_session();
        fixture.report("a", VmEvent::Rebooted { count: reported_count });
        fixture.commit(RecoveryCommand::NoteUnrecordedCapture(
            get_session_id(),
            create_snapshot_id(1),
        ));
        fixture.degrade_lease("a", LeaseState::Lost);
        let lineage = Some(SessionLineage { vm_reboot_count: 2, ..create_lineage(0) });
        let result = SearchResult::Manifest(FoundManifest { lineage, ..create_manifest(1) }.into());
        fixture.commit(RecoveryCommand::RecordLateSearch {
            session: get_session_id(),
            unix_millis: 0,
            result,
        });
        let session = fixture.get_session();
        assert_eq!(
            (session.saved_id(), session.reboot_count()),
            (Some(create_snapshot_id(1)), expected_count)
        );
    }
}

#[test]
fn damaged_snapshot_is_the_dead_reason_once_no_host_can_have_a_vm() {
    let mut fixture = Fixture::with_saved_session();
    fixture.register_host("absent");
    fixture.recover_with(Some(SearchResult::NoManifest));
    let get_reason = |fixture: &Fixture| fixture.state.get_dead_reason(&fixture.get_session());
    assert_eq!(get_reason(&fixture), Some(DeadReason::HostLost));
    fixture.register_host("absent");
    assert_eq!(get_reason(&fixture), Some(DeadReason::SnapshotCorrupt));
}

#[test]
fn found_capture_keeps_the_mark_of_its_parent_until_it_is_verified() {
    let marks = [Integrity::Intact, Integrity::Suspect, Integrity::Corrupt];
    for (mark, is_late) in marks.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut fixture = Fixture::with_saved_session();
        if is_late {
            fixture.recover(Some(3));
        }
        if mark != Integrity::Intact {
            fixture.commit(IntegrityCommand::RequestVerification(get_session_id()));
        }
        if mark == Integrity::Corrupt {
            fixture.commit(fixture.create_verdict(mark));
        }
        let (session, result) = (get_session_id(), find_manifest(create_manifest(5)).unwrap());
        match is_late {
            true => {
                _ = fixture.commit(RecoveryCommand::RecordLateSearch {
                    session,
                    unix_millis: 0,
                    result,
                })
            }
            false => fixture.recover_with(Some(result)),
        }
        let session = fixture.get_session();
        let saved = session.saved().map(|it| (it.id, it.integrity));
        assert_eq!(saved, Some((create_snapshot_id(5), mark)), "is_late={is_late}");
        if mark == Integrity::Corrupt {
            assert!(fixture.assert_no_effect(create_rollback(session.epoch().0)).is_err());
        }
        if mark != Integrity::Intact {
            fixture.commit(fixture.create_verdict(Integrity::Intact));
        }
        fixture.accept_rollback();
    }
}
