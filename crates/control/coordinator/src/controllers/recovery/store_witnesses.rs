//! Asking other nodes whether they use this replica's object store.
//!
//! Addresses prove nothing: one store can have several. A node uses the store if it finds an object
//! that was just written there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::extract::State;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{
    ClusterState, Host, HostId, LeaseState, SessionId, StoreCommand, StoreId,
};
use sandplane_protocol::node::{FindStoreMarker, GetTrustedStoreId};
use sandplane_protocol::rpc::{Message, Rpc};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_snapshot::SnapshotEngine;
use sandplane_testpoint::is_bug_planted;

use super::store_binding::BindingError;
use super::timelines::MoveError;
use super::{RecoveryError, STORE_TIMEOUT, read_recovered_state, wait_for_engine};
use crate::api::admission::begin_store_wait;
use crate::hosts::get_identity;
use crate::node::Node;

const MAX_CONCURRENT_HOST_CALLS: usize = 256;

/// Asks a replica for its store address, if that store has the challenge with this nonce.
#[derive(Numbered)]
pub(crate) struct FindChallenge(u64);

impl Rpc for FindChallenge {
    const PATH: &'static str = "/node/v5/store-challenge";
    type Reply = Option<String>;
}

pub(crate) async fn answer_challenge(
    State(node): State<Arc<Node>>,
    Message(FindChallenge(nonce)): Message<FindChallenge>,
) -> Result<Message<Option<String>>, ApiError> {
    let lookup = async { wait_for_engine(&node).await.find_challenge(nonce).await };
    match node.runtime.timeout(STORE_TIMEOUT, lookup).await {
        Ok(Ok(is_found)) => Ok(Message(is_found.then(|| node.config.store_address.clone()))),
        _ => Err(ErrorCode::Unavailable.with_message("the object store has not answered")),
    }
}

/// Returns the ids and store addresses of a majority of replicas that use the store of `engine`.
pub(crate) async fn find_replica_witnesses(
    node: &Node,
    engine: &SnapshotEngine,
) -> Result<BTreeMap<u64, String>, BindingError> {
    collect_witnesses(node, engine, |_| true).await
}

/// Like [`find_replica_witnesses`], and fails if they may all have left the store of `state` for a copy.
pub(super) async fn find_bound_witnesses(
    node: &Node,
    engine: &SnapshotEngine,
    state: &ClusterState,
) -> Result<BTreeMap<u64, String>, BindingError> {
    // Any two majorities intersect, so only a state without addresses records none of these.
    let is_bound = |addresses: &BTreeMap<u64, String>| {
        addresses.iter().any(|(&id, address)| state.get_store_address(id) == Some(address))
            || addresses.keys().all(|&id| state.get_store_address(id).is_none())
            || is_bug_planted("r15_move_keeps_store_id")
    };
    let addresses = collect_witnesses(node, engine, is_bound).await?;
    match state.store_id() {
        _ if is_bound(&addresses) => Ok(addresses),
        Some(timeline) if state.get_seal_index().is_none() => {
            Err(MoveError::Unsealed(timeline).into())
        }
        _ => Err(BindingError::Sealed),
    }
}

/// Asks the replicas until a majority that `is_sufficient` accepts have found a new challenge, or all have answered.
async fn collect_witnesses(
    node: &Node,
    engine: &SnapshotEngine,
    is_sufficient: impl Fn(&BTreeMap<u64, String>) -> bool,
) -> Result<BTreeMap<u64, String>, BindingError> {
    let (config, client) = (&node.config.replica, &node.create_replica_client());
    let request = &FindChallenge(node.runtime.random_u64());
    engine.write_challenge(request.0).await?;
    let mut replies: FuturesUnordered<_> = (config.peers.iter())
        .filter(|(id, _)| **id != config.id)
        .map(|(&id, url)| async move { (id, client.call(url, request, STORE_TIMEOUT).await) })
        .collect();
    let mut addresses = BTreeMap::from([(config.id, node.config.store_address.clone())]);
    let (replica_count, mut denial_count) = (config.peers.len(), 0);
    while (addresses.len() <= replica_count / 2 || !is_sufficient(&addresses))
        && let Some((id, reply)) = replies.next().await
    {
        denial_count += usize::from(matches!(reply, Ok(None)));
        addresses.extend(reply.ok().flatten().map(|address| (id, address)));
    }
    let (engine, nonce) = (engine.clone(), request.0);
    // A challenge that remains is never read again.
    node.runtime.spawn_detached(async move { drop(engine.delete_challenge(nonce).await) });
    if replica_count - denial_count <= replica_count / 2 {
        node.recovery.is_store_move_checked.store(true, Ordering::Relaxed);
    }
    match addresses.len() {
        witness_count if witness_count > replica_count / 2 => Ok(addresses),
        witness_count => Err(BindingError::NoMajority { witness_count, replica_count }),
    }
}

/// Fails unless this replica's store is the cluster's, and is not sealed. A copy of that store
/// has the marker too.
pub(crate) async fn check_replica_store(
    node: &Node,
    engine: &SnapshotEngine,
) -> Result<(), BindingError> {
    if node.read(ClusterState::get_seal_index).is_some() {
        return Err(BindingError::Sealed);
    }
    if !node.read(|state| is_address_recorded(node, state)) {
        Box::pin(find_bound_witnesses(node, engine, &node.read(Clone::clone))).await?;
    }
    Ok(())
}

/// Returns whether `state` records this replica's address as one of the cluster's store.
pub(crate) fn is_address_recorded(node: &Node, state: &ClusterState) -> bool {
    state.get_store_address(node.config.replica.id) == Some(&node.config.store_address)
}

/// Fails unless most hosts that hold a lease find the current marker and none knows a store id whose marker
/// is missing, or that was so since the restore. A backup does not know of a later move, so only the hosts and a move
/// record can show that it was restored with the former bucket. A host that does not answer counts against the store.
pub(crate) async fn check_host_witnesses(node: &Node) -> Result<(), RecoveryError> {
    if node.read(ClusterState::get_unconfirmed_store_id).is_none()
        || is_bug_planted("r14_restore_ignores_hosts_store")
    {
        return Ok(());
    }
    // The local state can lack the registration of a host.
    let state = &node.read_linearizable(Clone::clone).await?;
    let Some(id) = state.get_unconfirmed_store_id() else { return Ok(()) };
    let has_lease = |state| !matches!(state, LeaseState::Expired | LeaseState::Lost);
    let hosts: Vec<_> = state.hosts().filter(|host| has_lease(host.lease().state)).collect();
    check_host_majority(node, state, &hosts, id).await?;
    let trusted_ids = collect_trusted_ids(node, state, &hosts).await?;
    let check = async {
        let (marker_result, move_result) = futures::join!(
            check_trusted_markers(node, state, id, trusted_ids),
            check_move_records(state, wait_for_engine(node).await)
        );
        marker_result.and(move_result)
    };
    node.runtime.timeout(STORE_TIMEOUT, check).await.map_err(|_| RecoveryError::Timeout)??;
    node.propose(StoreCommand::ConfirmStore(id)).await??;
    Ok(())
}

/// Fails unless a majority of `hosts` find the marker of `id`.
async fn check_host_majority(
    node: &Node,
    state: &ClusterState,
    hosts: &[&Host],
    id: StoreId,
) -> Result<(), RecoveryError> {
    let ask_host = async |host: &Host| {
        let request = FindStoreMarker { recipient: get_identity(state, host).ok()?, id };
        let client = node.create_host_client(host.id());
        client.call_and_close(host.url(), &request, STORE_TIMEOUT).await.ok()
    };
    let calls: Vec<_> = hosts.iter().copied().map(ask_host).collect();
    let (host_count, mut witness_count, mut denial_count) = (calls.len(), 0, 0);
    let mut replies = futures::stream::iter(calls).buffer_unordered(MAX_CONCURRENT_HOST_CALLS);
    while let Some(reply) = replies.next().await {
        match reply {
            Some(true) => witness_count += 1,
            Some(false) => denial_count += 1,
            None => {}
        }
        if witness_count * 2 > host_count {
            return Ok(());
        }
    }
    Err(match (host_count, denial_count) {
        (0, _) => RecoveryError::NoHostWitness,
        (_, 0) => RecoveryError::HostsUnconfirmed { witness_count, host_count },
        _ => RecoveryError::HostsUseOtherStore { denial_count, host_count },
    })
}

/// Returns the trusted store ids of `hosts`, each with one host that has it. All must answer, because any
/// one may be the only host that knows of a move. An id that `state` has replaced shows no later move.
async fn collect_trusted_ids(
    node: &Node,
    state: &ClusterState,
    hosts: &[&Host],
) -> Result<BTreeMap<StoreId, HostId>, RecoveryError> {
    let ask_host = async |host: &Host| {
        let request = GetTrustedStoreId { recipient: get_identity(state, host)? };
        let client = node.create_host_client(host.id());
        match client.call_and_close(host.url(), &request, STORE_TIMEOUT).await {
            Ok(reply) => Ok(reply
                .filter(|&(id, incarnation)| !state.is_store_id_replaced(id, incarnation))
                .map(|(id, _)| (id, host.id().clone()))),
            Err(_) => Err(RecoveryError::TrustedIdUnknown { host: host.id().clone() }),
        }
    };
    let calls: Vec<_> = hosts.iter().copied().map(ask_host).collect();
    let mut trusted_ids = BTreeMap::new();
    let mut replies = futures::stream::iter(calls).buffer_unordered(MAX_CONCURRENT_HOST_CALLS);
    while let Some(reply) = replies.next().await {
        trusted_ids.extend(reply?);
    }
    Ok(trusted_ids)
}

/// Fails if release e5be025f has recorded a move from this store that `state` does not know. A store that only
/// changed its address has the marker of that move, and so does a later copy of the new bucket.
async fn check_move_records(
    state: &ClusterState,
    engine: &SnapshotEngine,
) -> Result<(), RecoveryError> {
    for id in engine.list_move_records().await? {
        let is_known = state.is_timeline_replaced(id) || state.is_timeline_abandoned(id);
        if !is_known && !engine.find_marker(id).await? {
            return Err(RecoveryError::StoreMoved { id });
        }
    }
    Ok(())
}

/// Fails unless the store of `current_id` has the marker of each of `trusted_ids`. A move copies the earlier
/// markers, and writes the next one only to the new bucket. Hosts that it has overlooked learn that id too.
async fn check_trusted_markers(
    node: &Node,
    state: &ClusterState,
    current_id: StoreId,
    trusted_ids: BTreeMap<StoreId, HostId>,
) -> Result<(), RecoveryError> {
    let engine = wait_for_engine(node).await;
    let ids: BTreeSet<_> = trusted_ids.keys().copied().chain([current_id]).collect();
    let lookups: Vec<_> = ids.iter().map(|&id| engine.find_marker(id)).collect();
    let markers: BTreeMap<_, _> = ids.into_iter().zip(try_join_all(lookups).await?).collect();
    if !markers[&current_id] {
        return Err(RecoveryError::MarkerMissing);
    }
    match trusted_ids.into_iter().find(|&(id, _)| !markers[&id] && !state.is_timeline_abandoned(id))
    {
        Some((id, host)) => Err(RecoveryError::TrustedMarkerMissing { host, id }),
        _ => Ok(()),
    }
}

/// Returns whether no restore has put the store of `state` in doubt, or the hosts have confirmed it since.
pub(crate) fn is_store_trusted(state: &ClusterState) -> bool {
    state.recovery_phase().is_none() && state.get_unconfirmed_store_id().is_none()
}

/// Applies [`check_host_witnesses`] to a create or delete of `id`. A second restore, with the right bucket,
/// would undo the delete, or prefer the new VM to a stored session with that id.
pub(crate) async fn check_restored_store(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    // A replica that has not caught up can lack the restore.
    if node.replica.has_caught_up() && node.read(is_store_trusted) {
        return Ok(());
    }
    read_recovered_state(node).await?;
    begin_store_wait()?;
    Box::pin(check_host_witnesses(node)).await.map_err(|error| {
        ErrorCode::Unavailable.with_message(format_args!(
            "cannot create or delete session {id} after a restore: {error}"
        ))
    })
}
