//! The state grows by no more than the bytes of its commands and a constant for each session.

use sandplane_lifecycle::*;

use crate::fixture::*;

const FORK_COUNT: usize = 200;

fn create_largest_policy() -> NetworkPolicy {
    let label = "x".repeat(60);
    let names = (0..DestinationList::MAX_LENGTH)
        .map(|index| format!("{index}.{label}.{label}.{label}.{label}"));
    let destinations =
        Vec::from_iter(names.map(|name| name.parse::<Destination>().expect("the name is valid")));
    let list = DestinationList::try_from(destinations).expect("the list is within its limit");
    NetworkPolicy { allow_internet_access: false, allow_out: list.clone(), deny_out: list }
}

/// Returns a cluster with forks of a session that has `network`. Every second one has replaced that policy.
fn create_forks(version: RulesVersion, network: NetworkPolicy) -> (Fixture, Vec<SessionId>) {
    let mut fixture = Fixture::with_rules(version);
    fixture.commit(SessionCommand::Create(NewSession { network, ..create_request("s") }, None));
    fixture.report("a", VmEvent::Restored);
    fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    let ids =
        Vec::from_iter((0..FORK_COUNT).map(|index| parse_name::<SessionId>(&format!("f{index}"))));
    let (metadata, lookup_index, idle_timeout, priority, body_hash) = Default::default();
    let point = SavePoint { session: get_session_id(), index: LogIndex(0), rollback_count: 0 };
    let request = ForkRequest {
        point,
        ids: ids.clone(),
        metadata,
        lookup_index,
        idle_timeout,
        priority,
        body_hash,
    };
    fixture.commit(CatalogCommand::Fork(request));
    for session in ids.iter().step_by(2).cloned() {
        let (generation, policy) = (Generation(0), NetworkPolicy::CLOSED);
        fixture.commit(SessionCommand::UpdateNetworkPolicy { session, generation, policy });
    }
    (fixture, ids)
}

fn reload_state(state: &ClusterState) -> (ClusterState, usize) {
    let image = postcard::to_vec(state).expect("the state is encodable");
    let loaded_state = sandplane_encoding::decode(&image).expect("the image is valid");
    assert!(loaded_state == *state);
    (loaded_state, image.len())
}

#[test]
fn forks_share_a_large_policy_in_memory_and_in_each_image() {
    let policy = create_largest_policy();
    let (mut fixture, ids) = create_forks(RulesVersion::LATEST, policy.clone());
    for _ in 0..2 {
        let sessions = [&ids[1], &ids[3]].map(|id| fixture.state.get_session(id).unwrap());
        assert!(std::ptr::eq(
            sessions[0].network().get_policy(),
            sessions[1].network().get_policy()
        ));
        let (state, image_length) = reload_state(&fixture.state);
        assert!(image_length < policy.count_bytes() + 400 * FORK_COUNT, "{image_length} bytes");
        fixture.state = state;
    }
}

#[test]
fn forks_are_reloaded_and_listed_as_idle_under_either_rules() {
    for version in [RulesVersion::Version5, RulesVersion::LATEST] {
        for policy in [NetworkPolicy::default(), create_largest_policy()] {
            let (mut fixture, ids) = create_forks(version, policy);
            fixture.commit(SessionCommand::Delete(ids[0].clone(), None));
            let (state, _) = reload_state(&fixture.state);
            assert_eq!(
                state.list_sessions(Some(SessionState::Idle), None, None).count(),
                FORK_COUNT - 1
            );
        }
    }
}
