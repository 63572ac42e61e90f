//! The synthetic hosts of one process, which share its listener and its connection pool.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::routing::post;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http::HeaderMap;
use sandplane_client::{Client, ClientConfig};
use sandplane_lifecycle::{HostId, LogIndex};
use sandplane_protocol::node::PushAssignments;
use sandplane_protocol::rpc::{Message, Rpc};
use sandplane_protocol::{ApiError, ErrorCode, Token, get_bearer_token};
use sandplane_runtime::Runtime;

use crate::host::SyntheticHost;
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
    hosts: Arc<BTreeMap<HostId, Arc<SyntheticHost>>>,
}

impl SyntheticFleet {
    /// Creates the hosts, unless the cluster has a real one.
    pub async fn connect(runtime: Runtime, config: FleetConfig) -> Result<Self, LoadError> {
        require_synthetic_cluster(&Client::new(runtime.clone(), config.client.clone())?).await?;
        let create_host = |number| {
            let id: HostId = format!("{HOST_ID_PREFIX}{number}").parse().expect("the id is valid");
            (id.clone(), Arc::new(SyntheticHost::new(&runtime, &config, id)))
        };
        let hosts = Arc::new(config.host_numbers.clone().map(create_host).collect());
        Ok(Self { runtime, hosts })
    }

    /// Returns the route through which the leader pushes assignments.
    pub fn router(&self) -> Router {
        Router::new().route(PushAssignments::PATH, post(apply_assignments)).with_state(self.clone())
    }

    /// Registers all hosts at once, and runs them until one is fenced.
    pub async fn run_hosts(&self) -> LoadError {
        let spawn_host = |host: &Arc<SyntheticHost>| self.runtime.spawn(host.clone().run());
        let mut tasks: FuturesUnordered<_> = self.hosts.values().map(spawn_host).collect();
        match tasks.next().await {
            Some(error) => error,
            None => std::future::pending().await,
        }
    }
}

async fn apply_assignments(
    State(fleet): State<SyntheticFleet>,
    headers: HeaderMap,
    Message(push): Message<PushAssignments>,
) -> Result<Message<LogIndex>, ApiError> {
    let presented = get_bearer_token(&headers)?;
    let host = fleet.hosts.get(&push.recipient.host).filter(|host| host.token.matches(presented));
    let host = host
        .ok_or_else(|| ErrorCode::Unauthenticated.with_message("the bearer token is not valid"))?;
    host.apply_update(&push.recipient, push.update)
        .map(Message)
        .ok_or_else(|| ErrorCode::StaleEpoch.with_message("the message is for another incarnation"))
}
