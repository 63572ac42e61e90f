//! Asking other nodes whether they use this replica's object store.
//!
//! Addresses prove nothing: one store can have several. A node uses the store if it finds an object
//! that was just written there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::extract::State;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use sandplane_lifecycle::{Host, LeaseState};
use sandplane_protocol::node::FindStoreMarker;
use sandplane_protocol::rpc::{Message, Rpc};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_snapshot::SnapshotEngine;
use sandplane_testpoint::is_bug_planted;
use serde::{Deserialize, Serialize};

use crate::hosts::get_identity;
use crate::node::Node;
use crate::peers::QUERY_TIMEOUT;
use crate::recovery::{RecoveryError, STORE_TIMEOUT, wait_for_engine};
use crate::store_binding::BindingError;

const MAX_HOST_WITNESSES: usize = 15;

/// Asks a replica for its store address, if that store has the challenge with this nonce.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindChallenge(u64);

impl Rpc for FindChallenge {
    const PATH: &'static str = "/node/v4/store-challenge";
    type Reply = Option<String>;
}

pub(crate) async fn answer_challenge(
    State(node): State<Arc<Node>>,
    Message(FindChallenge(nonce)): Message<FindChallenge>,
) -> Result<Message<Option<String>>, ApiError> {
    let lookup = async { wait_for_engine(&node).await.has_challenge(nonce).await };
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
    let (config, client) = (&node.config.replica, &node.create_replica_client());
    let request = &FindChallenge(node.runtime.random_u64());
    engine.write_challenge(request.0).await?;
    let mut replies: FuturesUnordered<_> = (config.peers.iter())
        .filter(|(id, _)| **id != config.id)
        .map(|(&id, url)| async move { (id, client.call(url, request, STORE_TIMEOUT).await) })
        .collect();
    let mut addresses = BTreeMap::from([(config.id, node.config.store_address.clone())]);
    let (replica_count, mut denial_count) = (config.peers.len(), 0);
    while addresses.len() <= replica_count / 2
        && let Some((id, reply)) = replies.next().await
    {
        denial_count += usize::from(matches!(reply, Ok(None)));
        addresses.extend(reply.ok().flatten().map(|address| (id, address)));
    }
    let (engine, nonce) = (engine.clone(), request.0);
    // A challenge that remains is never read again.
    node.runtime.spawn_detached(async move { drop(engine.delete_challenge(nonce).await) });
    if replica_count - denial_count <= replica_count / 2 {
        node.is_store_move_checked.store(true, Ordering::Relaxed);
    }
    match addresses.len() {
        witness_count if witness_count > replica_count / 2 => Ok(addresses),
        witness_count => Err(BindingError::NoMajority { witness_count, replica_count }),
    }
}

/// Fails if the stores of most hosts that answer lack the current marker. A backup does not know of a
/// later move, so only the hosts can show that it was restored with the former bucket.
pub(crate) async fn check_host_witnesses(node: &Node) -> Result<(), RecoveryError> {
    let state = &node.read(Clone::clone);
    let confirmed_id = *node.host_confirmed_store_id.lock();
    let Some(id) = state.store_id().filter(|&id| Some(id) != confirmed_id) else { return Ok(()) };
    let ask_host = async |host: &Host| {
        let request = FindStoreMarker { recipient: get_identity(state, host).ok()?, id };
        node.create_host_client(host.id()).call(host.url(), &request, QUERY_TIMEOUT).await.ok()
    };
    let has_lease = |state| !matches!(state, LeaseState::Expired | LeaseState::Lost);
    let hosts = state.hosts().filter(|host| has_lease(host.lease().state));
    let calls: Vec<_> = hosts.take(MAX_HOST_WITNESSES).map(ask_host).collect();
    let replies: Vec<bool> = join_all(calls).await.into_iter().flatten().collect();
    let denial_count = replies.iter().filter(|&&has_marker| !has_marker).count();
    if denial_count * 2 > replies.len() && !is_bug_planted("r14_restore_ignores_hosts_store") {
        return Err(RecoveryError::HostsUseOtherStore { denial_count, host_count: replies.len() });
    }
    if denial_count * 2 < replies.len() {
        *node.host_confirmed_store_id.lock() = Some(id);
    }
    Ok(())
}
