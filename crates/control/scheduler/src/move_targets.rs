//! The hosts to which an overdue restore can move.

use sandplane_lifecycle::{
    AttemptOutcome, ClusterState, Host, HostFaults, HostHealth, HostId, Session,
};

use crate::ranking::{SAMPLE_LENGTH, take_sample};
use crate::score::is_last_placement;

/// Returns a few healthy hosts to probe for the restore of `session`. `seed` selects them. Hosts that the
/// restore has left count if `may_return`, or if there is no other.
pub fn list_move_targets<'a>(
    state: &'a ClusterState,
    session: &Session,
    seed: u64,
    may_return: bool,
) -> Vec<&'a Host> {
    let is_target = |host: &Host| {
        let has_left = session
            .list_request_attempts()
            .any(|attempt| attempt.host == *host.id() && attempt.outcome == AttemptOutcome::Moved);
        host.faults().is_empty()
            && host.can_start(session)
            && session.host() != Some(host.id())
            && !session.has_request_failed_on(host.id())
            && (may_return || !has_left)
    };
    let template_hosts =
        take_sample(state.list_template_hosts(session, seed), is_target).take(SAMPLE_LENGTH / 2);
    // A sample can miss the only host with room.
    let least_loaded = state.find_least_loaded_host(session, true, is_target);
    let other_hosts = take_sample(state.list_shuffled_hosts(!seed), is_target);
    let mut hosts: Vec<&Host> = Vec::new();
    for host in template_hosts.chain(least_loaded).chain(other_hosts) {
        if hosts.len() < SAMPLE_LENGTH && hosts.iter().all(|listed| listed.id() != host.id()) {
            hosts.push(host);
        }
    }
    if hosts.is_empty() && !may_return {
        list_move_targets(state, session, seed, true)
    } else {
        hosts
    }
}

/// Returns whether the restore of `session` should leave a host with `faults` for the healthy `target`.
///
/// A last placement stays on a host that can complete it, because a target that has failed it may fail the
/// request.
pub fn should_move_to(session: &Session, faults: HostFaults, target: &HostId) -> bool {
    let can_complete =
        faults.iter().all(|fault| matches!(fault, HostHealth::DiskFull | HostHealth::WriteDenied));
    !(can_complete && is_last_placement(session) && session.find_attempt_on(target).is_some())
}
