//! Learning that a host has applied an epoch (rule R25), without a commit.
//!
//! The host tells every replica. One that it does not reach asks the others.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::future::{self, join_all};
use parking_lot::Mutex;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{ClusterState, Epoch, Intent, Session, SessionId};
use sandplane_protocol::rpc::Rpc;
use sandplane_runtime::Backoff;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::batches::Batch;
use crate::node::Node;
use crate::peers::{PeerQuery, QUERY_TIMEOUT};

/// Far above a host's round trip, so that the queries add nothing to an ordinary overload.
const INITIAL_QUERY_DELAY: Duration = Duration::from_millis(300);
const MAX_QUERY_DELAY: Duration = Duration::from_secs(1);

/// Asks for the session's epoch, if the replica knows that its host has applied it.
#[derive(Numbered)]
pub(crate) struct GetAppliedEpoch(SessionId);

impl Rpc for GetAppliedEpoch {
    const PATH: &'static str = "/node/v5/applied-epoch";
    type Reply = Option<Epoch>;
}

impl PeerQuery for Batch<GetAppliedEpoch> {
    fn answer(&self, node: &Node) -> Vec<Option<Epoch>> {
        let state = node.read(Clone::clone);
        let find_epoch = |GetAppliedEpoch(id): &GetAppliedEpoch| {
            let session = state.get_session(id)?;
            node.host_streams.is_binding_applied(&state, &session).then(|| session.epoch())
        };
        self.0.iter().map(find_epoch).collect()
    }
}

/// What one request knows about the binding for which it waits.
pub(crate) struct BindingWatch<'a> {
    node: &'a Node,
    id: &'a SessionId,
    /// The highest epoch that another replica or the guest has shown to be applied.
    relayed_epoch: Mutex<Option<Epoch>>,
}

impl<'a> BindingWatch<'a> {
    pub(crate) fn new(node: &'a Node, id: &'a SessionId) -> Self {
        Self { node, id, relayed_epoch: Mutex::default() }
    }

    /// Returns whether the host of `session` has applied its current epoch, and the host's current
    /// agent has the VM.
    pub(crate) fn is_applied(&self, state: &ClusterState, session: &Session) -> bool {
        let is_applied = self.node.host_streams.is_binding_applied(state, session)
            || *self.relayed_epoch.lock() == Some(session.epoch());
        (is_applied && is_vm_with_current_agent(state, session))
            || is_bug_planted("r25_answers_before_host_applies")
    }

    /// Notes that the host has applied `epoch`, and wakes the request.
    pub(crate) fn record_applied_epoch(&self, epoch: Epoch) {
        let mut relayed_epoch = self.relayed_epoch.lock();
        *relayed_epoch = relayed_epoch.max(Some(epoch));
        drop(relayed_epoch);
        self.node.changes.notify_sessions(std::slice::from_ref(self.id));
    }

    /// Asks the other replicas while `wait` is pending, and wakes it when they know more.
    pub(crate) async fn query_peers_during<T>(&self, wait: impl Future<Output = T>) -> T {
        let config = &self.node.config.replica;
        let queries = async {
            let peers = config.peers.iter().filter(|(id, _)| **id != config.id);
            join_all(peers.map(|(_, url)| self.query_peer(url))).await;
            future::pending().await
        };
        future::select(pin!(wait), pin!(queries)).await.factor_first().0
    }

    async fn query_peer(&self, url: &str) -> Infallible {
        let node = self.node;
        let mut backoff = Backoff::new(INITIAL_QUERY_DELAY, MAX_QUERY_DELAY);
        loop {
            backoff.wait(&node.runtime).await;
            let query = GetAppliedEpoch(self.id.clone());
            let reply = node.host_streams.epoch_queries.call(node, url, query, QUERY_TIMEOUT).await;
            if let Ok(Some(epoch)) = reply {
                record_coverage("applied_epoch_relayed");
                self.record_applied_epoch(epoch);
            }
        }
    }
}

/// A restarted agent serves a VM only after it has found it, which it never does with a new disk.
fn is_vm_with_current_agent(state: &ClusterState, session: &Session) -> bool {
    session.assignments().any(|(host, assignment)| {
        matches!(assignment.intent, Intent::Serve { .. })
            && state.get_host(host).is_some_and(|it| it.incarnation() == assignment.incarnation)
    })
}
