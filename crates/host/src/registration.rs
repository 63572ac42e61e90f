//! Starting an incarnation: committing it, and loading its assignments before any action.

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::Incarnation;
use sandplane_protocol::node::{Register, RegisterReply};
use sandplane_protocol::rpc::RpcClient;
use sandplane_runtime::{ObjectStore, Runtime};
use sandplane_snapshot::{ObjectCache, SnapshotEngine};
use sandplane_testpoint::is_bug_planted;
use sandplane_vm::VmDriver;

use crate::coordinators::{Coordinators, create_backoff};
use crate::host::Host;
use crate::{AgentError, HostConfig};

const REGISTER_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Only every this many failed attempts is logged.
const LOGGED_FAILURE_INTERVAL: u64 = 20;

pub(crate) async fn register_host(
    config: HostConfig,
    runtime: Runtime,
    driver: Arc<dyn VmDriver>,
    store: Arc<dyn ObjectStore>,
    cache: Arc<ObjectCache>,
) -> Result<Arc<Host>, AgentError> {
    let rpc = RpcClient::new(runtime.clone(), config.host_tokens.clone());
    let coordinators = Coordinators::new(&runtime, rpc, config.coordinator_urls.clone())?;
    let listed_vms = driver.list_vms().await.map_err(AgentError::ListVms)?;
    let mut request = Register {
        host: config.id.clone(),
        previous_incarnation: Incarnation::default(),
        start_nonce: runtime.random_u64(),
        url: config.url.clone(),
        capacity: config.capacity,
        platform: config.platform.clone(),
    };
    let mut backoff = create_backoff(MAX_RETRY_DELAY);
    let mut failure_count = 0_u64;
    let (identity, timeouts, update) = loop {
        match coordinators.call(&request, REGISTER_TIMEOUT).await {
            Ok(RegisterReply::Registered { identity, timeouts, update }) => {
                break (identity, timeouts, update);
            }
            Ok(RegisterReply::WrongIncarnation(current)) => request.previous_incarnation = current,
            Err(error) => {
                failure_count += 1;
                if failure_count.is_multiple_of(LOGGED_FAILURE_INTERVAL) {
                    tracing::warn!(%error, failure_count, "cannot register with a coordinator");
                }
                backoff.wait(&runtime).await;
            }
        }
    };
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
    let host =
        Arc::new(Host::new(config, runtime, driver, engine, coordinators, identity, timeouts));
    host.load_vms(own_vms, update);
    Ok(host)
}
