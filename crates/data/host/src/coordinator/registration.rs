//! Starting an incarnation: committing it, and loading its assignments before any action.

use std::sync::Arc;

use sandplane_lifecycle::Incarnation;
use sandplane_protocol::node::Register;
use sandplane_runtime::{ObjectStore, Runtime};
use sandplane_snapshot::{CachePin, ObjectCache, SnapshotEngine};
use sandplane_testpoint::is_bug_planted;
use sandplane_vm::VmDriver;

use crate::coordinator::link::register_incarnation;
use crate::coordinator::log_position::PositionRecord;
use crate::health::HealthMonitor;
use crate::host::Host;
use crate::{AgentError, HostConfig};

/// `cache_pin` lasts until each listed VM has its own pin, because only the assignments show which
/// cached files may be the only intact copies.
pub(crate) async fn register_host(
    config: HostConfig,
    runtime: Runtime,
    driver: Arc<dyn VmDriver>,
    store: Arc<dyn ObjectStore>,
    (cache, cache_pin): (Arc<ObjectCache>, CachePin),
    health_monitor: HealthMonitor,
    position_record: Option<PositionRecord>,
) -> Result<Arc<Host>, AgentError> {
    let listed_vms = driver.list_vms().await.map_err(AgentError::ListVms)?;
    let request = Register {
        host: config.id.clone(),
        previous_incarnation: Incarnation::default(),
        start_nonce: runtime.random_u64(),
        url: config.url.clone(),
        capacity: config.capacity,
        platform: config.platform.clone(),
        coordinator_count: config.coordinator_urls.len(),
        log_position: position_record.as_ref().map(|(position, _)| position.clone()),
        listed_vms: listed_vms.clone(),
        is_disk_full: health_monitor.is_disk_full_at_start(&runtime).await,
    };
    let (tokens, urls) = (config.host_tokens.clone(), config.coordinator_urls.clone());
    let registration = register_incarnation(&runtime, tokens, urls, request).await?;
    let identity = &registration.identity;
    tracing::info!(cluster = %identity.cluster, incarnation = %identity.incarnation, "host registered");

    let (own_vms, foreign_vms): (Vec<_>, Vec<_>) = listed_vms.into_iter().partition(|key| {
        key.cluster == identity.cluster || is_bug_planted("r14_adopts_foreign_vms")
    });
    let engine = SnapshotEngine::with_cache(
        runtime.clone(),
        store,
        identity.cluster.clone(),
        config.snapshot.clone(),
        Some(cache),
    );
    let host = Host::new(config, runtime, driver, engine, &registration, health_monitor);
    host.state.lock().foreign_vms = foreign_vms.into_iter().map(|key| (key, None)).collect();
    host.state.lock().trusted_store_id = position_record
        .and_then(|(position, id)| id.filter(|_| position.identity.cluster == identity.cluster));
    host.load_vms(own_vms, registration.update);
    drop(cache_pin);
    Ok(host)
}
