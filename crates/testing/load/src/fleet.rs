//! The synthetic hosts of one process, which share its listener.

use std::ops::Range;
use std::sync::Arc;

use axum::Router;
use axum::routing::post;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sandplane_client::{Client, ClientConfig};
use sandplane_lifecycle::{HostFaults, HostId};
use sandplane_protocol::Token;
use sandplane_protocol::activity::{GetActivity, HostActivity};
use sandplane_protocol::node::{ListUploads, ProbeHost, UploadProgress, VerifyHost};
use sandplane_protocol::rpc::{Message, Rpc};
use sandplane_runtime::Runtime;

use crate::host::run_host;
use crate::{HOST_ID_PREFIX, LoadError, require_synthetic_cluster};

/// Settings of a [`SyntheticFleet`].
#[derive(Clone, Debug)]
pub struct FleetConfig {
    /// The coordinators and an operator token.
    pub client: ClientConfig,
    /// The token from which the hosts' tokens are derived.
    pub node_token: Token,
    /// The base URL at which [`SyntheticFleet::router`] is served.
    pub url: String,
    /// The numbers in the hosts' ids. Processes need disjoint ranges.
    pub host_numbers: Range<u32>,
    /// Maximum number of VMs on each host.
    pub max_vms: u32,
}

/// Hosts that carry out every assignment at once.
#[derive(Clone)]
pub struct SyntheticFleet {
    runtime: Runtime,
    config: Arc<FleetConfig>,
}

impl SyntheticFleet {
    /// Creates the hosts, unless the cluster has a real one.
    pub async fn connect(runtime: Runtime, config: FleetConfig) -> Result<Self, LoadError> {
        require_synthetic_cluster(&Client::new(runtime.clone(), config.client.clone())?).await?;
        Ok(Self { runtime, config: Arc::new(config) })
    }

    /// Returns the routes through which replicas query a host. Their constant replies need no token.
    pub fn router(&self) -> Router {
        Router::new()
            .route(
                ProbeHost::PATH,
                post(async |_: Message<ProbeHost>| Message(HostFaults::default())),
            )
            .route(
                VerifyHost::PATH,
                post(async |_: Message<VerifyHost>| Message(Ok::<(), String>(()))),
            )
            .route(
                ListUploads::PATH,
                post(async |_: Message<ListUploads>| Message(Vec::<UploadProgress>::new())),
            )
            .route(
                GetActivity::PATH,
                post(async |_: Message<GetActivity>| Message(HostActivity::default())),
            )
    }

    /// Registers all hosts at once, and runs them until one is fenced.
    pub async fn run_hosts(&self) -> LoadError {
        let spawn_host = |number| {
            let id: HostId = format!("{HOST_ID_PREFIX}{number}").parse().expect("the id is valid");
            self.runtime.spawn(run_host(self.runtime.clone(), self.config.clone(), id))
        };
        let mut tasks: FuturesUnordered<_> =
            self.config.host_numbers.clone().map(spawn_host).collect();
        match tasks.next().await {
            Some(error) => error,
            None => std::future::pending().await,
        }
    }
}
