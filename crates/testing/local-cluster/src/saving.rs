//! Evicting every running session before the cluster stops.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use sandplane_client::ClientError;
use sandplane_lifecycle::{HostState, SessionState};
use sandplane_protocol::api::{Host, ListSessions, Session};
use sandplane_runtime::TransportError;

use crate::{LocalCluster, NodeDescription, STORE_ID};

const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_CONCURRENT_EVICTIONS: usize = 64;

impl LocalCluster {
    /// Evicts sessions until no VM is left, or until the rest cannot be saved because a node that
    /// they need is down. There is no timeout; the caller may drop the future at any time.
    pub async fn save_sessions(&self) -> Result<(), ClientError> {
        let description = self.get_description();
        loop {
            let down_ids = self.find_down_nodes(description.list_nodes().collect()).await;
            let down_count =
                description.coordinators.iter().filter(|it| down_ids.contains(&it.id)).count();
            if down_count * 2 > description.coordinators.len() {
                return Ok(());
            }
            let sessions = self.list_running_sessions().await?;
            let savable: Vec<_> = sessions
                .iter()
                .filter(|session| session.state != SessionState::Unreachable)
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
                    if state == SessionState::Active {
                        drop(self.client().evict_session(&id, epoch).await);
                    }
                })
                .await;
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }

    async fn list_running_sessions(&self) -> Result<Vec<Session>, ClientError> {
        let query = ListSessions { limit: Some(1000), ..ListSessions::default() };
        let mut sessions = self.client().list_all_sessions(&query).await?;
        sessions
            .retain(|session| !matches!(session.state, SessionState::Idle | SessionState::Dead));
        Ok(sessions)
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
