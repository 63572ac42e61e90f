//! Reading what each replica keeps only in its own memory.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::middleware::from_fn_with_state;
use axum::routing::post;
use futures::future::join_all;
use sandplane_archive::ArchiveEnd;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::SessionId;
use sandplane_protocol::inspection::ReplicaStatus;
use sandplane_protocol::require_token;
use sandplane_protocol::rpc::{Message, Rpc, RpcError};

use crate::controllers::archive::exchange::ExchangeArchiveEnd;
use crate::controllers::collection::GetCollectionProgress;
use crate::controllers::expiry::GetWallTime;
use crate::controllers::expiry::availability::GetAvailability;
use crate::controllers::expiry::host_urls::AnnounceInterruptions;
use crate::controllers::placement::relay::GetStreamStates;
use crate::controllers::recovery::host_stores::{ChallengeHost, answer_host_challenge};
use crate::controllers::recovery::joint_restart::GetComparisonStage;
use crate::controllers::recovery::store_move::GetStoreAddress;
use crate::controllers::recovery::store_witnesses::{FindChallenge, answer_challenge};
use crate::controllers::rules::GetSupportedRules;
use crate::controllers::verification::confirmation::{IsReadingSnapshot, ReadSnapshot};
use crate::history::TimedEvent;
use crate::hosts::batches::Batch;
use crate::hosts::bindings::GetAppliedEpoch;
use crate::hosts::verification::{RelayVerification, relay_verification};
use crate::node::Node;
use crate::resume_times::{AnnounceDrainWaits, RecentResumes};

/// Time after which a node counts as silent in an answer that covers many nodes.
pub(crate) const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// A request that a replica answers from its memory.
pub(crate) trait PeerQuery: Rpc + 'static {
    fn answer(&self, node: &Node) -> Self::Reply;
}

#[derive(Numbered)]
pub(crate) struct ListEvents(pub(crate) SessionId);

impl Rpc for ListEvents {
    const PATH: &'static str = "/node/v5/events";
    type Reply = Vec<TimedEvent>;
}

impl PeerQuery for ListEvents {
    fn answer(&self, node: &Node) -> Self::Reply {
        node.changes.history.lock().list_events(&self.0)
    }
}

/// Asks for a replica's status and the durations of its recent resumes.
#[derive(Numbered)]
pub(crate) struct GetStatus;

impl Rpc for GetStatus {
    const PATH: &'static str = "/node/v5/status";
    type Reply = (ReplicaStatus, RecentResumes);
}

impl PeerQuery for GetStatus {
    fn answer(&self, node: &Node) -> Self::Reply {
        let progress = node.replica.get_status();
        let status = ReplicaStatus {
            is_leader: node.replica.leader_term().is_some(),
            is_ready: node.can_commit(),
            is_store_failing: node.recovery.is_store_failing.load(Ordering::Relaxed),
            archive_lag_millis: node.archive.get_lag(node.runtime.now()).as_millis() as u64,
            is_store_sealed: node.read(|state| state.get_seal_index().is_some()),
            is_collection_failing: node.collection.is_failing(),
            term: progress.term.0,
            applied_index: progress.applied_index.0,
        };
        (status, node.resume_times.list_recent(node.runtime.now()))
    }
}

impl PeerQuery for GetSupportedRules {
    fn answer(&self, node: &Node) -> u32 {
        node.config.supported_rules.to_number()
    }
}

pub(crate) fn create_router(node: &Arc<Node>) -> Router {
    Router::new()
        .route(AnnounceDrainWaits::PATH, post(answer_query::<AnnounceDrainWaits>))
        .route(AnnounceInterruptions::PATH, post(answer_query::<AnnounceInterruptions>))
        .route(ExchangeArchiveEnd::PATH, post(exchange_archive_end))
        .route(ListEvents::PATH, post(answer_query::<ListEvents>))
        .route(GetAppliedEpoch::PATH, post(answer_query::<Batch<GetAppliedEpoch>>))
        .route(GetAvailability::PATH, post(answer_query::<GetAvailability>))
        .route(GetCollectionProgress::PATH, post(answer_query::<GetCollectionProgress>))
        .route(GetComparisonStage::PATH, post(answer_query::<GetComparisonStage>))
        .route(GetSupportedRules::PATH, post(answer_query::<GetSupportedRules>))
        .route(GetWallTime::PATH, post(answer_query::<GetWallTime>))
        .route(GetStatus::PATH, post(answer_query::<GetStatus>))
        .route(GetStoreAddress::PATH, post(answer_query::<GetStoreAddress>))
        .route(GetStreamStates::PATH, post(answer_query::<GetStreamStates>))
        .route(FindChallenge::PATH, post(answer_challenge))
        .route(ChallengeHost::PATH, post(answer_host_challenge))
        .route(RelayVerification::PATH, post(relay_verification))
        .route(ReadSnapshot::PATH, post(answer_snapshot_read))
        .route(IsReadingSnapshot::PATH, post(answer_read_poll))
        .route_layer(from_fn_with_state(node.config.replica.node_tokens.clone(), require_token))
        .with_state(node.clone())
}

async fn exchange_archive_end(
    State(node): State<Arc<Node>>,
    Message(request): Message<ExchangeArchiveEnd>,
) -> Message<Option<ArchiveEnd>> {
    Message(request.answer(&node).await)
}

async fn answer_query<Q: PeerQuery>(
    State(node): State<Arc<Node>>,
    Message(query): Message<Q>,
) -> Message<Q::Reply> {
    Message(query.answer(&node))
}

async fn answer_snapshot_read(
    State(node): State<Arc<Node>>,
    Message(request): Message<ReadSnapshot>,
) -> Message<Option<bool>> {
    Message(node.peer_reader.read_snapshot(&*node, request).await)
}

async fn answer_read_poll(
    State(node): State<Arc<Node>>,
    Message(IsReadingSnapshot(snapshot)): Message<IsReadingSnapshot>,
) -> Message<bool> {
    Message(node.peer_reader.is_reading(&snapshot))
}

/// Returns each replica's id and reply, this one's included.
pub(crate) async fn query_replicas<Q: PeerQuery>(
    node: &Node,
    query: &Q,
) -> Vec<(u64, Result<Q::Reply, RpcError>)> {
    let config = &node.config.replica;
    let client = &node.create_replica_client();
    join_all(config.peers.iter().map(|(&id, url)| async move {
        if id == config.id {
            return (id, Ok(query.answer(node)));
        }
        (id, client.call(url, query, QUERY_TIMEOUT).await)
    }))
    .await
}
