//! Named snapshots, forks, and what they keep of their parents' objects.

use sandplane_lifecycle::*;
use sandplane_testpoint::run_with_planted_bug;

use crate::fixture::*;

/// Requests a checkpoint of `id`, which is recorded at once if the session is idle.
fn request_checkpoint(fixture: &mut Fixture, id: &str) -> SavePoint {
    let id: SessionId = parse_name(id);
    let epoch = fixture.state.require_session(&id).expect("the session exists").epoch();
    SavePoint::new(id.clone(), fixture.commit(SessionCommand::Checkpoint(id, epoch)))
}

fn create_fork(point: &SavePoint, ids: &[&str]) -> CatalogCommand {
    let ids = ids.iter().map(|id| parse_name(id)).collect();
    CatalogCommand::Fork(ForkRequest {
        point: point.clone(),
        ids,
        metadata: None,
        lookup_index: None,
        idle_timeout: None,
        priority: None,
        body_hash: None,
    })
}

fn create_snapshot(point: &SavePoint, request_id: u64, replace: bool) -> CatalogCommand {
    let (point, name, request_id) = (point.clone(), parse_name("n"), CallId(request_id));
    CatalogCommand::CreateSnapshot { point, name, request_id, replace, name_fence: None }
}

/// Returns a cluster in which `s` is idle, and a checkpoint request that its snapshot covers.
fn create_idle_parent() -> (Fixture, SavePoint) {
    let mut fixture = Fixture::with_active_session();
    fixture.evict_completely("a");
    let point = request_checkpoint(&mut fixture, "s");
    (fixture, point)
}

fn delete_session(fixture: &mut Fixture, id: &str) {
    fixture.commit(SessionCommand::Delete(parse_name(id), None));
}

fn list_loans(fixture: &Fixture) -> Vec<Loan> {
    fixture.state.list_loans(&get_session_id()).collect()
}

#[test]
fn fork_needs_a_snapshot_that_covers_its_request_and_is_intact() {
    let mut fixture = Fixture::with_saved_session();
    let fork = create_fork(&request_checkpoint(&mut fixture, "s"), &["c"]);
    assert_eq!(fixture.assert_no_effect(fork.clone()), Err(Refusal::StaleObservation));
    fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    fixture.commit(IntegrityCommand::RequestVerification(get_session_id()));
    assert_eq!(fixture.assert_no_effect(fork.clone()), Err(Refusal::StaleObservation));
    fixture.commit(fixture.create_verdict(Integrity::Intact));
    fixture.commit(fork);

    let child = fixture.state.require_session(&parse_name("c")).unwrap();
    assert_eq!(
        (child.state(), child.saved_id()),
        (SessionState::Idle, Some(SnapshotId::INHERITED))
    );
    assert_eq!(child.saved().unwrap().snapshot, fixture.get_session().saved().unwrap().snapshot);
    let bytes = postcard::to_vec(&fixture.state).unwrap();
    assert_eq!(postcard::from_bytes_exact::<ClusterState>(&bytes).unwrap(), fixture.state);
}

#[test]
fn repeated_fork_creates_nothing_and_another_fork_is_refused_whole() {
    let (mut fixture, point) = create_idle_parent();
    fixture.commit(create_fork(&point, &["c", "d"]));
    for deleted_id in ["s", "c"] {
        delete_session(&mut fixture, deleted_id);
        assert!(!fixture.assert_no_effect(create_fork(&point, &["c", "d"])).unwrap().is_new);
    }
    let refusal = fixture.assert_no_effect(create_fork(&point, &["d", "e"]));
    assert_eq!(refusal, Err(Refusal::SessionExists(parse_name("d"))));
    for ids in [&["c"][..], &["e"]] {
        let refusal = fixture.assert_no_effect(create_fork(&point, ids));
        assert_eq!(refusal, Err(Refusal::Dead(DeadReason::Deleted)));
    }
    for ids in [&[][..], &["e", "e"]] {
        assert!(matches!(
            fixture.assert_no_effect(create_fork(&point, ids)),
            Err(Refusal::OutOfRange(_))
        ));
    }
}

#[test]
fn deleted_ancestor_lends_until_its_last_descendant_is_deleted() {
    let (mut fixture, point) = create_idle_parent();
    let snapshot = fixture.get_session().saved().unwrap().snapshot.clone();
    fixture.commit(create_fork(&point, &["c"]));
    let point = request_checkpoint(&mut fixture, "c");
    fixture.commit(create_fork(&point, &["g"]));
    ["s", "c"].into_iter().for_each(|id| delete_session(&mut fixture, id));
    let [loan] = list_loans(&fixture).try_into().unwrap();
    assert_eq!(loan.roots, Some([snapshot].into()));
    assert!(!fixture.state.is_record_removable(&fixture.get_session()));

    let command = SessionCommand::Delete(parse_name("g"), None).into();
    let (_, effect) = fixture.state.apply(TERM, fixture.index.next(), command);
    assert!(effect.collectable_sessions.contains(&get_session_id()));
    assert_eq!(list_loans(&fixture), []);
    assert!(fixture.state.is_record_removable(&fixture.get_session()));
}

#[test]
fn child_with_a_corrupt_snapshot_keeps_everything_that_it_may_have_inherited() {
    let (mut fixture, point) = create_idle_parent();
    fixture.commit(create_fork(&point, &["c"]));
    let examined_index =
        fixture.commit(IntegrityCommand::RequestVerification(parse_name("c"))).index;
    let (session, snapshot, damage) = (parse_name("c"), SnapshotId::INHERITED, Some(String::new()));
    fixture.commit(IntegrityCommand::RecordVerification {
        session,
        snapshot,
        examined_index,
        damage,
    });
    let [loan] = list_loans(&fixture).try_into().unwrap();
    assert_eq!((Some(loan.newest_writer), loan.roots), (fixture.get_session().saved_id(), None));
}

#[test]
fn late_duplicates_neither_revive_a_snapshot_nor_delete_its_successor() {
    let (mut fixture, point) = create_idle_parent();
    let name: SnapshotName = parse_name("n");
    let create = |request_id| create_snapshot(&point, request_id, false);
    let delete = CatalogCommand::DeleteSnapshot(name.clone(), fixture.commit(create(1)).index);
    assert!(!fixture.assert_no_effect(create(1)).unwrap().is_new);
    assert_eq!(fixture.assert_no_effect(create(2)), Err(Refusal::SnapshotExists(name.clone())));
    fixture.commit(delete.clone());
    assert_eq!(list_loans(&fixture), []);
    assert_eq!(fixture.assert_no_effect(create(1)), Err(Refusal::SnapshotDeleted(name.clone())));
    fixture.commit(create(2));
    fixture.assert_no_effect(delete).unwrap();

    assert!(fixture.commit(create_snapshot(&point, 3, true)).is_new);
    assert_eq!(list_loans(&fixture).len(), 1);
    let refusal = fixture.assert_no_effect(create_snapshot(&point, 2, true));
    assert_eq!(refusal, Err(Refusal::SnapshotDeleted(name)));
}

#[test]
fn create_from_a_snapshot_is_repeatable_after_its_delete_and_keeps_nothing_if_it_fails() {
    let (mut fixture, point) = create_idle_parent();
    let name: SnapshotName = parse_name("n");
    let id = fixture.commit(create_snapshot(&point, 1, false)).index;
    let request = NewSession { snapshot: Some(name.clone()), ..create_request("c") };
    let resized = NewSession { memory_bytes: Some(4096), ..request.clone() };
    let refusal = fixture.assert_no_effect(SessionCommand::Create(resized, None));
    assert!(matches!(refusal, Err(Refusal::InvalidSize(_))));
    let create = SessionCommand::Create(request, None);
    fixture.commit(create.clone());
    fixture.commit(CatalogCommand::DeleteSnapshot(name.clone(), id));
    assert!(!fixture.assert_no_effect(create.clone()).unwrap().is_new);
    let refusal = fixture.assert_no_effect(SessionCommand::Create(create_request("c"), None));
    assert_eq!(refusal, Err(Refusal::SessionExists(parse_name("c"))));

    assert_eq!(list_loans(&fixture).len(), 1);
    while let Some(child) = fixture.state.get_session(&parse_name("c")) {
        let host = child.host().unwrap().as_str();
        assert_eq!(fixture.get_assignment(host).saved_id(), Some(SnapshotId::INHERITED));
        fixture.report(host, create_restore_failure(RestoreFailureKind::Other));
    }
    assert_eq!(list_loans(&fixture), []);
    assert_eq!(fixture.assert_no_effect(create), Err(Refusal::UnknownSnapshot(name)));
}

#[test]
fn fork_has_the_network_policy_and_the_idle_timeout_of_its_parent() {
    let (mut fixture, point) = create_idle_parent();
    let (session, generation) = (get_session_id(), Generation(0));
    let policy = NetworkPolicy { allow_internet_access: true, ..NetworkPolicy::default() };
    let timeout = Some(std::time::Duration::from_secs(7));
    fixture.commit(SessionCommand::UpdateIdleTimeout {
        session: session.clone(),
        generation,
        timeout,
    });
    fixture.commit(SessionCommand::UpdateNetworkPolicy {
        session,
        generation,
        policy: policy.clone(),
    });
    fixture.commit(create_fork(&point, &["c"]));
    let child = fixture.state.require_session(&parse_name("c")).unwrap();
    assert_eq!((child.network().get_policy(), child.idle_timeout()), (&policy, timeout));
}

/// Returns how many forks that differ from one with `body_hash` count as its repeats.
fn count_accepted_forks(body_hash: Option<u64>) -> usize {
    let (mut fixture, point) = create_idle_parent();
    let CatalogCommand::Fork(request) = create_fork(&point, &["c", "d"]) else { panic!() };
    let original = ForkRequest { body_hash, ..request };
    fixture.commit(CatalogCommand::Fork(original.clone()));
    assert!(
        !fixture
            .assert_no_effect(CatalogCommand::Fork(original.clone()))
            .expect("the repeat is accepted")
            .is_new
    );
    let other = ForkRequest { body_hash: Some(2), ..original };
    let variants = [
        ForkRequest { ids: vec![parse_name("c")], ..other.clone() },
        ForkRequest { metadata: Some([("job".into(), "2".into())].into()), ..other.clone() },
        ForkRequest { priority: Some(PriorityClass::Batch), ..other.clone() },
        ForkRequest { idle_timeout: Some(std::time::Duration::from_secs(5)), ..other.clone() },
        other,
    ];
    let outcomes = variants.map(|variant| fixture.assert_no_effect(CatalogCommand::Fork(variant)));
    outcomes
        .iter()
        .filter(|outcome| **outcome != Err(Refusal::SessionExists(parse_name("c"))))
        .count()
}

#[test]
fn repeated_fork_equals_its_original() {
    assert_eq!(count_accepted_forks(Some(1)), 0);
    // Without a hash, the children show every difference but the last.
    assert_eq!(count_accepted_forks(None), 1);
    assert_eq!(
        run_with_planted_bug("r36_other_fork_is_repeat", || count_accepted_forks(Some(1))),
        5
    );
}
