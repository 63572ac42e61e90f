//! Starting an incarnation: committing it, and loading its assignments before any action.

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{AssignmentUpdate, Incarnation, Timeouts};
use sandplane_protocol::node::{HostIdentity, Register, RegisterReply};
use sandplane_protocol::rpc::{RpcClient, RpcError};
use sandplane_runtime::{ObjectStore, Runtime};
use sandplane_snapshot::{ObjectCache, SnapshotEngine};
use sandplane_testpoint::is_bug_planted;
use sandplane_vm::VmDriver;

use crate::coordinator::client::{Coordinators, OpenCalls, create_backoff};
use crate::health::HealthMonitor;
use crate::host::Host;
use crate::{AgentError, HostConfig};

/// Time without a reply after which the next coordinator is asked as well.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_OPEN_REGISTRATIONS: usize = 4;
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Only every this many failed attempts is logged.
const LOGGED_FAILURE_INTERVAL: u64 = 20;

pub(crate) async fn register_host(
    config: HostConfig,
    runtime: Runtime,
    driver: Arc<dyn VmDriver>,
    store: Arc<dyn ObjectStore>,
    cache: Arc<ObjectCache>,
    health_monitor: HealthMonitor,
) -> Result<Arc<Host>, AgentError> {
    let rpc = RpcClient::new(runtime.clone(), config.host_tokens.clone());
    let coordinators = Coordinators::new(&runtime, rpc, config.coordinator_urls.clone())?;
    let listed_vms = driver.list_vms().await.map_err(AgentError::ListVms)?;
    let request = Register {
        host: config.id.clone(),
        previous_incarnation: Incarnation::default(),
        start_nonce: runtime.random_u64(),
        url: config.url.clone(),
        capacity: config.capacity,
        platform: config.platform.clone(),
    };
    let (identity, timeouts, update) = commit_incarnation(&runtime, &coordinators, request).await;
    tracing::info!(cluster = %identity.cluster, incarnation = %identity.incarnation, "host registered");

    let (own_vms, foreign_vms): (Vec<_>, Vec<_>) = listed_vms.into_iter().partition(|key| {
        key.cluster == identity.cluster || is_bug_planted("r14_adopts_foreign_vms")
    });
    if !foreign_vms.is_empty() {
        tracing::warn!(vm_count = foreign_vms.len(), "leaving the VMs of other clusters untouched");
    }
    let engine = SnapshotEngine::with_cache(
        runtime.clone(),
        store,
        identity.cluster.clone(),
        config.snapshot.clone(),
        Some(cache),
    );
    let host = Host::new(
        config,
        runtime,
        driver,
        engine,
        coordinators,
        (identity, timeouts),
        health_monitor,
    );
    let host = Arc::new(host);
    host.load_vms(own_vms, update);
    Ok(host)
}

/// Sends `request` until it is committed.
async fn commit_incarnation(
    runtime: &Runtime,
    coordinators: &Coordinators,
    mut request: Register,
) -> (HostIdentity, Timeouts, AssignmentUpdate) {
    // Only the reply has the cluster's own value.
    let timeout = Timeouts::default().lease_duration;
    let mut calls = OpenCalls::new(MAX_OPEN_REGISTRATIONS);
    let mut backoff = create_backoff(MAX_RETRY_DELAY);
    let mut failure_count = 0_u64;
    loop {
        let attempt = request.clone();
        calls.push(runtime.now(), async move {
            coordinators.call_with_hedging(&attempt, timeout).await
        });
        let error = match runtime.timeout(RETRY_INTERVAL, calls.wait_for_result()).await {
            Ok((_, Ok(RegisterReply::Registered { identity, timeouts, update }))) => {
                return (identity, timeouts, update);
            }
            Ok((_, Ok(RegisterReply::WrongIncarnation(current)))) => {
                request.previous_incarnation = current;
                calls.clear();
                continue;
            }
            Ok((_, Err(error))) => error,
            Err(_) => {
                coordinators.change_replica();
                RpcError::Timeout(RETRY_INTERVAL)
            }
        };
        failure_count += 1;
        if failure_count.is_multiple_of(LOGGED_FAILURE_INTERVAL) {
            tracing::warn!(%error, failure_count, "cannot register with a coordinator");
        }
        backoff.wait(runtime).await;
    }
}
