//! Proving that a host uses the cluster's store, and not a copy of it.
//!
//! A copy that the replicas never use keeps the current marker. So a host whose store address no replica
//! has recorded must find a new challenge before its snapshots are recorded.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use futures::future::select_ok;
use parking_lot::Mutex;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{ClusterState, HostId, Incarnation, StoreId};
use sandplane_protocol::host_stream::ConfirmedStore;
use sandplane_protocol::node::{ConfirmChallengeMiss, FindStoreChallenge, HostIdentity};
use sandplane_protocol::rpc::{Message, Rpc};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_testpoint::is_bug_planted;

use super::store_witnesses::is_address_recorded;
use super::{STORE_TIMEOUT, wait_for_engine};
use crate::node::Node;

/// The latest challenge of each host.
pub(crate) type HostChallenges = Mutex<BTreeMap<HostId, HostChallenge>>;

/// A challenge that is running or has succeeded.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct HostChallenge {
    /// An agent's store address never changes.
    subject: (Incarnation, StoreId),
    is_found: bool,
}

/// Asks a replica whether an agent finds a challenge in the store of this id.
#[derive(Numbered)]
pub(crate) struct ChallengeHost(HostIdentity, StoreId);

impl Rpc for ChallengeHost {
    const PATH: &'static str = "/node/v5/host-challenge";
    type Reply = bool;
}

/// Returns whether `store` of `host` is known to be no copy. Otherwise it starts a challenge, unless one
/// is running.
pub(crate) fn check_host_store(
    node: &Arc<Node>,
    host: &HostIdentity,
    store: &ConfirmedStore,
) -> bool {
    let has_replica_address = |state: &ClusterState| {
        let mut replica_ids = node.config.replica.peers.keys();
        replica_ids.any(|&id| state.get_store_address(id) == Some(&store.address))
    };
    if node.read(has_replica_address) || is_bug_planted("r15_move_keeps_store_id") {
        return true;
    }
    let running = HostChallenge { subject: (host.incarnation, store.id), is_found: false };
    let mut challenges = node.recovery.host_challenges.lock();
    if let Some(latest) = challenges.get(&host.host).filter(|it| it.subject >= running.subject) {
        return latest.subject == running.subject && latest.is_found;
    }
    challenges.insert(host.host.clone(), running);
    drop(challenges);
    let (runtime, node) = (&node.runtime, node.clone());
    let (request, address) = (ChallengeHost(host.clone(), store.id), store.address.clone());
    runtime.spawn_detached(async move {
        let (result, host) = (challenge_from_any_replica(&node, &request).await, &request.0.host);
        match &result {
            Ok(true) => {}
            Ok(false) => tracing::error!(
                %host, address,
                "the host uses a copy of the object store, so its snapshots are not recorded; check \
                 its endpoint and bucket"
            ),
            Err(error) => tracing::warn!(
                %host, address, %error,
                "cannot check the host's object store, so its snapshots are not recorded yet"
            ),
        }
        let mut challenges = node.recovery.host_challenges.lock();
        if challenges.get(host) == Some(&running) {
            match result {
                Ok(true) => challenges.insert(host.clone(), HostChallenge { is_found: true, ..running }),
                _ => challenges.remove(host),
            };
        }
    });
    false
}

/// Returns whether `host` finds a new challenge, whatever its store address and earlier results.
pub(crate) async fn run_host_challenge(node: &Node, host: HostIdentity) -> Result<bool, ApiError> {
    let store_id = node.read(ClusterState::store_id);
    let store_id = store_id.ok_or_else(|| to_error("the cluster is not bound to a store"))?;
    challenge_from_any_replica(node, &ChallengeHost(host, store_id)).await
}

/// Returns the first replica's result, since this one may be cut off from the store or the host.
async fn challenge_from_any_replica(
    node: &Node,
    request: &ChallengeHost,
) -> Result<bool, ApiError> {
    let (config, client) = (&node.config.replica, &node.create_replica_client());
    let calls = config.peers.iter().map(|(&id, url)| {
        Box::pin(async move {
            match id == config.id {
                true => challenge_host(node, request).await,
                false => client.call(url, request, 2 * STORE_TIMEOUT).await.map_err(to_error),
            }
        })
    });
    Ok(select_ok(calls).await?.0)
}

pub(crate) async fn answer_host_challenge(
    State(node): State<Arc<Node>>,
    Message(request): Message<ChallengeHost>,
) -> Result<Message<bool>, ApiError> {
    challenge_host(&node, &request).await.map(Message)
}

async fn challenge_host(node: &Node, request: &ChallengeHost) -> Result<bool, ApiError> {
    let ChallengeHost(identity, store_id) = request;
    let url = node.read(|state| {
        let is_bound = state.store_id() == Some(*store_id) && is_address_recorded(node, state);
        Some(state.get_host(&identity.host).filter(|_| is_bound)?.url().to_owned())
    });
    let url =
        url.ok_or_else(|| to_error(format_args!("the replica is not bound to store {store_id}")))?;
    let (engine, runtime) = (wait_for_engine(node).await.clone(), node.runtime.clone());
    let lookup = FindStoreChallenge { recipient: identity.clone(), nonce: runtime.random_u64() };
    let (client, (sender, receiver)) =
        (node.create_host_client(&identity.host), futures::channel::oneshot::channel());
    // A host can reach the replicas although they cannot connect to its URL.
    let stream_call = node.host_streams.find_challenge(identity, lookup.nonce, *store_id);
    let miss = ConfirmChallengeMiss { recipient: identity.clone(), store_id: *store_id };
    // The task deletes its challenge even if another replica has answered first.
    node.runtime.spawn_detached(async move {
        let mut uses_url = false;
        let ask_host = async {
            let write = runtime.timeout(STORE_TIMEOUT, engine.write_challenge(lookup.nonce));
            write.await.map_err(to_error)?.map_err(to_error)?;
            if let Some(call) = stream_call
                && let Some(result) =
                    runtime.timeout(STORE_TIMEOUT, call).await.map_err(to_error)?
            {
                return result;
            }
            // The stream is absent, closed or full, or a rotation has revoked its token.
            uses_url = true;
            client.call(&url, &lookup, STORE_TIMEOUT).await.map_err(to_error)
        };
        let result = ask_host.await;
        let is_missed = matches!(result, Ok(false));
        sender.send(result).ok();
        if uses_url && is_missed {
            // After a failure, the host's next report starts another challenge.
            client.call(&url, &miss, STORE_TIMEOUT).await.ok();
        }
        // A challenge that remains is never read again.
        engine.delete_challenge(lookup.nonce).await.ok();
    });
    receiver.await.map_err(to_error)?
}

fn to_error(cause: impl std::fmt::Display) -> ApiError {
    ErrorCode::Unavailable.with_message(cause)
}
