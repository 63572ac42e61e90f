//! Evicting every running session before the cluster stops.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use sandplane_client::ClientError;
use sandplane_lifecycle::SessionState::{Active, Dead, Evicting, Idle, Resuming, Unreachable};
use sandplane_lifecycle::{DeadReason, HostState, SessionId};
use sandplane_protocol::api::{Host, ListSessions, Session};
use sandplane_runtime::TransportError;

use crate::{LocalCluster, NodeDescription, STORE_ID};

const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_CONCURRENT_EVICTIONS: usize = 64;

fn is_unsaved(session: &Session) -> bool {
    match session.state {
        Active | Evicting | Unreachable => true,
        Idle | Resuming => session.rollback_required,
        Dead => session.dead_reason != Some(DeadReason::Deleted),
    }
}

impl LocalCluster {
    /// Evicts sessions until no VM is left, or until the rest cannot be saved because a node that
    /// they need is down. There is no timeout; the caller may drop the future at any time.
    ///
    /// Each listing sets `unsaved_ids` to the sessions that have work beyond an intact snapshot.
    pub async fn save_sessions(
        &self,
        unsaved_ids: &mut Option<BTreeSet<SessionId>>,
    ) -> Result<(), ClientError> {
        let description = self.get_description();
        loop {
            let down_ids = self.find_down_nodes(description.list_nodes().collect()).await;
            let down_count =
                description.coordinators.iter().filter(|it| down_ids.contains(&it.id)).count();
            if down_count * 2 > description.coordinators.len() {
                return Ok(());
            }
            let query = ListSessions { limit: Some(1000), ..ListSessions::default() };
            let sessions = self.client().list_all_sessions(&query).await?;
            *unsaved_ids =
                Some(sessions.iter().filter(|it| is_unsaved(it)).map(|it| it.id.clone()).collect());
            let savable: Vec<_> = sessions
                .iter()
                .filter(|session| matches!(session.state, Resuming | Active | Evicting))
                .filter(|session| {
                    session.host.as_ref().is_some_and(|it| !down_ids.contains(it.as_str()))
                })
                .map(|session| (session.id.clone(), session.epoch, session.state))
                .collect();
            let is_destroying = |host: &Host| {
                host.vm_count > 0
                    && matches!(host.state, HostState::Ready | HostState::Draining)
                    && host.earlier_incarnations.is_empty()
                    && !down_ids.contains(host.id.as_str())
            };
            if down_ids.contains(STORE_ID)
                || (savable.is_empty()
                    && !self.client().list_hosts().await?.iter().any(is_destroying))
            {
                return Ok(());
            }
            // A refusal means that the session has changed, which the next listing shows.
            stream::iter(savable)
                .for_each_concurrent(MAX_CONCURRENT_EVICTIONS, async |(id, epoch, state)| {
                    if state == Active {
                        drop(self.client().evict_session(&id, epoch).await);
                    }
                })
                .await;
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the ids of the nodes that refuse connections. A slow node is not among them.
    async fn find_down_nodes(&self, nodes: Vec<&NodeDescription>) -> BTreeSet<String> {
        let probes = nodes.into_iter().map(async |node| {
            let result =
                self.runtime.timeout(PROBE_TIMEOUT, self.probe_node(node, "/healthz")).await;
            matches!(result, Ok(Err(TransportError::NotSent(_)))).then(|| node.id.clone())
        });
        join_all(probes).await.into_iter().flatten().collect()
    }
}
