//! Recording the snapshots that a lost VM's host has stored without a report (R23).

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Duration;

use futures::{StreamExt, stream};
use sandplane_lifecycle::{
    ClusterState, Generation, HostId, Incarnation, IntegrityCommand, LeaseState, ResumeOptions,
    SessionId, UnreportedLookup, UnreportedSnapshot,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_testpoint::is_bug_planted;

use crate::STORE_TIMEOUT;
use crate::controllers::recovery::importer::check_marker;
use crate::controllers::recovery::wait_for_engine;
use crate::node::Node;
use crate::tombstones::check_store_with_timeout;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_LOOKUPS: usize = 32;

/// Performs the lookup that a resume of session `id` with `options` needs. Returns the options of its command, which
/// is refused if it would roll back without one.
pub(crate) async fn prepare_resume_options(
    node: &Node,
    id: &SessionId,
    options: &ResumeOptions,
) -> Result<ResumeOptions, ApiError> {
    let (has_version6_rules, lookup) = node.read(|state| {
        let session = state.get_session(id);
        (
            state.has_version6_rules(),
            session.and_then(|it| state.get_unreported_lookup(&it, options)),
        )
    });
    let is_lookup_done = match lookup {
        _ if is_bug_planted("r23_rollback_ignores_unreported") => true,
        // The box keeps the future of an ordinary resume small.
        Some(lookup) => {
            Box::pin(record_snapshot(node, id, lookup)).await? && lookup == UnreportedLookup::Newest
        }
        None => false,
    };
    // Each consent to a rollback names an epoch.
    let may_roll_back = has_version6_rules && options.epoch.or(options.loss_epoch).is_some();
    Ok(ResumeOptions {
        lacks_unreported_lookup: may_roll_back && !is_lookup_done,
        ..options.clone()
    })
}

/// Records the snapshot that `lookup` finds, if any. Returns `false` if the session has changed meanwhile.
async fn record_snapshot(
    node: &Node,
    id: &SessionId,
    lookup: UnreportedLookup,
) -> Result<bool, ApiError> {
    let to_error = |cause: &dyn Display| {
        ErrorCode::Unavailable.with_message(format_args!(
            "cannot check in the object store whether session {id} has a later snapshot: {cause}"
        ))
    };
    let state = node.read(Clone::clone);
    let Some(session) = state.get_session(id) else { return Ok(true) };
    let is_eligible = |hint: &UnreportedSnapshot| {
        (lookup == UnreportedLookup::Newest || hint.snapshot.get_id_in(id) == hint.parent_id)
            && state.can_record_unreported_snapshot(&session, hint)
    };
    let engine = wait_for_engine(node).await;
    // Another bucket lacks the hints, and a copy of this one can have the only copy of a snapshot.
    check_store_with_timeout(node, engine).await?;
    let check = async {
        let result = node.runtime.timeout(STORE_TIMEOUT, check_marker(engine)).await;
        result.map_err(|error| to_error(&error))?.map_err(|error| to_error(&error))
    };
    let find = async {
        let result = engine.find_unreported_snapshot(id, session.saved_id(), is_eligible).await;
        result.map_err(|error| to_error(&error))
    };
    let ((), hint) = futures::try_join!(check, find)?;
    let Some(hint) = hint else {
        let is_unchanged = |state: &ClusterState| {
            state.get_session(id).is_some_and(|it| it.saved_id() == session.saved_id())
        };
        return Ok(node.read(is_unchanged));
    };
    let command =
        IntegrityCommand::RecordUnreportedSnapshot { session: id.clone(), hint: hint.into() };
    Ok(node.propose(command).await?.is_ok())
}

/// Records the first checkpoints of the sessions that would be dead without `host`. Returns whether each lookup
/// has ended.
pub(crate) async fn record_first_checkpoints(node: &Node, host: &HostId) -> bool {
    let ids = node.read(|state| Some(state.list_unsaved_lost_sessions(state.get_host(host)?)));
    let look_up = async |id: SessionId| {
        let result = record_snapshot(node, &id, UnreportedLookup::AwaitedCheckpoint).await;
        result.unwrap_or_else(|error| {
            tracing::debug!(session = %id, %error, "cannot look for an unreported checkpoint");
            false
        })
    };
    let results = stream::iter(ids.unwrap_or_default()).map(look_up);
    results.buffer_unordered(MAX_CONCURRENT_LOOKUPS).boxed().all(async |has_ended| has_ended).await
}

/// As the leader, calls [`record_first_checkpoints`] when a lease has expired, and again when it is lost.
pub(crate) async fn examine_ended_leases(node: &Node) {
    let mut examined_leases = BTreeSet::new();
    loop {
        node.runtime.sleep(POLL_INTERVAL).await;
        if node.replica.leader_term().is_none() || is_bug_planted("r23_unreported_session_is_dead")
        {
            continue;
        }
        let ended_leases = node.read(list_ended_leases);
        examined_leases.retain(|lease| ended_leases.contains(lease));
        for lease in ended_leases {
            if !examined_leases.contains(&lease) && record_first_checkpoints(node, &lease.0).await {
                examined_leases.insert(lease);
            }
        }
    }
}

/// Returns the host, incarnation, generation and state of each lease that no VM may run under.
fn list_ended_leases(
    state: &ClusterState,
) -> BTreeSet<(HostId, Incarnation, Generation, LeaseState)> {
    let hosts =
        state.hosts().filter(|_| state.has_version6_rules() && state.recovery_phase().is_none());
    let leases = hosts.flat_map(|host| {
        let leases = host.leases().filter(|(_, lease)| lease.state >= LeaseState::Expired);
        leases.map(|(incarnation, it)| (host.id().clone(), incarnation, it.generation, it.state))
    });
    leases.collect()
}
