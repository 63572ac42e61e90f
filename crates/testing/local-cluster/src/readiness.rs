//! Waiting until nodes can serve.

use std::time::Duration;

use futures::future::try_join_all;
use http::StatusCode;
use sandplane_client::Client;
use sandplane_lifecycle::HostState;
use sandplane_runtime::{Body, ObjectStore, TransportError};
use sandplane_runtime_tokio::{S3Config, S3Store};

use crate::node::create_exit_error;
use crate::{ClusterError, LocalCluster, NodeDescription, ROUTER_ID, STORE_ID};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(25);

/// Fails unless the bucket can be listed. Nodes would retry a wrong setting for ever.
pub(crate) async fn check_external_store(config: &S3Config) -> Result<(), ClusterError> {
    let describe_error = |error: &dyn std::error::Error| {
        let (bucket, endpoint) = (&config.bucket, config.endpoint.as_deref().unwrap_or_default());
        ClusterError::Invalid(format!("cannot list bucket {bucket} at {endpoint}: {error}"))
    };
    let store = S3Store::new(config.clone()).map_err(|error| describe_error(&error))?;
    store.list("", None).await.map(drop).map_err(|error| describe_error(&error))
}

impl LocalCluster {
    /// Waits until a node is ready. A coordinator must answer a linearizable read, and a host must
    /// be registered and hold a lease. Fails if the node exits.
    pub async fn wait_for_node(&self, id: &str) -> Result<(), ClusterError> {
        self.wait_for_nodes(&[&self.get_node(id)?]).await
    }

    pub(crate) async fn wait_for_nodes(
        &self,
        nodes: &[&NodeDescription],
    ) -> Result<(), ClusterError> {
        let deadline = self.runtime.now() + READY_TIMEOUT;
        let wait = async |node: &NodeDescription| loop {
            if let Some(status) = self.reap_node(&node.id)? {
                return Err(create_exit_error(node, status));
            }
            if self.is_node_ready(node).await {
                return Ok(());
            }
            if self.runtime.now() >= deadline {
                let (id, log_file) = (node.id.clone(), node.log_file.clone());
                return Err(ClusterError::NotReady { id, timeout: READY_TIMEOUT, log_file });
            }
            self.runtime.sleep(PROBE_INTERVAL).await;
        };
        let mut waits = Vec::new();
        for node in nodes {
            waits.push(wait(node));
        }
        try_join_all(waits).await.map(drop)
    }

    /// Probes a node once for what [`Self::wait_for_node`] waits for.
    pub async fn is_node_ready(&self, node: &NodeDescription) -> bool {
        self.runtime.timeout(PROBE_TIMEOUT, self.probe_readiness(node)).await == Ok(true)
    }

    /// Like [`Self::is_node_ready`], without a timeout.
    pub async fn probe_readiness(&self, node: &NodeDescription) -> bool {
        let description = self.get_description();
        if node.id == STORE_ID {
            return self.probe_node(node, "/healthz").await == Ok(StatusCode::OK);
        }
        if self.probe_node(node, "/readyz").await != Ok(StatusCode::OK) {
            return false;
        }
        if node.id == ROUTER_ID {
            return true;
        }
        if description.hosts.iter().any(|host| host.id == node.id) {
            // A drain outlasts a restart.
            let live_states = [HostState::Ready, HostState::Draining, HostState::Drained];
            let hosts = self.client().list_hosts().await.unwrap_or_default();
            return hosts
                .iter()
                .any(|it| it.id.as_str() == node.id && live_states.contains(&it.state));
        }
        let mut config = description.create_client_config();
        config.coordinator_urls = vec![node.url.clone()];
        match Client::new(self.runtime.clone(), config) {
            Ok(client) => client.list_hosts().await.is_ok(),
            Err(_) => false,
        }
    }

    /// Sends an unauthenticated GET, without a timeout.
    pub(crate) async fn probe_node(
        &self,
        node: &NodeDescription,
        path: &str,
    ) -> Result<StatusCode, TransportError> {
        let request = http::Request::get(format!("{}{path}", node.url)).body(Body::empty());
        let request = request.map_err(|error| TransportError::NotSent(error.to_string()))?;
        Ok(self.runtime.send(request).await?.status())
    }
}
