//! The serialized form of the state.

use sandplane_lifecycle::*;

use crate::fixture::*;

/// Returns a state with a retired, a starting and a deleted VM, an older lease, a pending
/// verification and an unhealthy host.
fn create_state() -> ClusterState {
    let mut fixture = Fixture::with_saved_session();
    fixture.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    fixture.commit(fixture.create_completion("a"));
    fixture.commit(SessionCommand::Create(create_request("t"), None));
    fixture.commit(SessionCommand::Create(create_request("u"), None));
    fixture.commit(SessionCommand::Delete(parse_name("t"), None));
    fixture.register_host("b");
    fixture.commit(IntegrityCommand::RequestVerification(get_session_id()));
    let (incarnation, health) = (fixture.get_host("b").incarnation(), HostHealth::DiskFull);
    fixture.commit(PlacementCommand::SetHostHealth {
        host: parse_name("b"),
        incarnation,
        faults: health.into(),
    });
    fixture.state
}

#[test]
fn decoding_rebuilds_indexes_and_assignments_and_shares_specs() {
    let state = create_state();
    let decoded: ClusterState =
        postcard::from_bytes_exact(&postcard::to_vec(&state).unwrap()).unwrap();
    assert_eq!(decoded, state);
    for state in [state, decoded] {
        let [first, second] = ["s", "u"].map(|id| state.get_session(&parse_name(id)).unwrap());
        assert!(std::ptr::eq(first.spec(), second.spec()));
    }
}

#[test]
fn parts_concatenate_to_the_whole_encoding() {
    let state = create_state();
    for group_length in 1..5 {
        let (header, groups) = state.clone().split_for_encoding(group_length);
        let mut bytes = postcard::to_vec(&header).unwrap();
        bytes.extend(groups.flatten().flat_map(|session| postcard::to_vec(&session).unwrap()));
        assert_eq!(bytes, postcard::to_vec(&state).unwrap());
    }
}

#[test]
fn backup_with_any_changed_byte_is_refused_or_recovers_without_a_panic() {
    let mut state = create_state();
    state.check_backup().unwrap();
    assert_eq!(state, create_state());
    let (original, mut refusal_count) = (postcard::to_vec(&state).unwrap(), 0);
    for (offset, mask) in
        (0..original.len()).flat_map(|it| [1, 2, 3, 64, 128].map(|mask| (it, mask)))
    {
        let mut bytes = original.clone();
        bytes[offset] ^= mask;
        let Ok(mut state) = postcard::from_bytes_exact::<ClusterState>(&bytes) else { continue };
        if state.check_backup().is_err() {
            refusal_count += 1;
            continue;
        }
        state.mark_restored();
        let mut fixture =
            Fixture { scheduler: Default::default(), state, index: LogIndex(1 << 36) };
        let lease_duration = Timeouts::default().lease_duration;
        fixture.commit(RecoveryCommand::Recover(RecoveryStep::Begin {
            unix_micros: 0,
            lease_duration,
        }));
        assert!(fixture.state.hosts().all(|host| host.vm_count() == 0), "byte {offset}");
        fixture.register_host("a");
    }
    assert!(refusal_count > 0);
}
