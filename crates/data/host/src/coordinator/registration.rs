//! Starting an incarnation: committing it, and loading its assignments before any action.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sandplane_lifecycle::{Incarnation, VmKey};
use sandplane_protocol::node::{LogPosition, Register};
use sandplane_runtime::{ObjectStore, Runtime};
use sandplane_snapshot::{CachePin, ObjectCache, SnapshotEngine};
use sandplane_testpoint::is_bug_planted;
use sandplane_vm::{VmDriver, VmLookup};

use crate::coordinator::link::register_incarnation;
use crate::coordinator::log_position::{PositionRecord, load_trusted_ids};
use crate::health::HealthMonitor;
use crate::host::Host;
use crate::{AgentError, HostConfig};

/// A lookup that stalls must not block the registration.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// `cache_pin` lasts until each listed VM has its own pin, because only the assignments show which
/// cached files may be the only intact copies.
pub(crate) async fn register_host(
    config: HostConfig,
    runtime: Runtime,
    driver: Arc<dyn VmDriver>,
    store: Arc<dyn ObjectStore>,
    (cache, cache_pin): (Arc<ObjectCache>, CachePin),
    health_monitor: HealthMonitor,
    position_record: std::io::Result<Option<PositionRecord>>,
) -> Result<Arc<Host>, AgentError> {
    let listed_vms = driver.list_vms().await.map_err(AgentError::ListVms)?;
    let log_position =
        position_record.iter().flatten().next().map(|(position, _)| position.clone());
    let counted_vms =
        omit_ended_foreign_vms(&runtime, &*driver, &listed_vms, log_position.as_ref()).await;
    let request = Register {
        host: config.id.clone(),
        previous_incarnation: Incarnation::default(),
        start_nonce: runtime.random_u64(),
        url: config.url.clone(),
        capacity: config.capacity,
        platform: config.platform.clone(),
        coordinator_count: config.coordinator_urls.len(),
        log_position: log_position.clone(),
        listed_vms: counted_vms,
        is_disk_full: health_monitor.is_disk_full_at_start(&runtime).await,
        supported_rules: config.supported_rules.to_number(),
        zone: config.zone.clone(),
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
    if let Ok(record) = position_record {
        load_trusted_ids(&host, record);
    }
    if let Some(position) =
        log_position.filter(|position| position.identity.cluster == host.identity.cluster)
    {
        let mut state = host.state.lock();
        state.log = position.log;
        // Replicas that have restarted during an outage of the store do not know the archived index.
        if position.log.archived.map(|archived| archived.timeline)
            == registration.update.log.timeline
        {
            state.archived_index = position.log.get_archived_index();
        }
    }
    host.load_vms(own_vms, registration.update);
    drop(cache_pin);
    Ok(host)
}

/// Returns `keys` without those of other clusters that have no process, whose files no agent removes.
/// A failed lookup keeps its key. Without a `position`, each key may be of another cluster.
async fn omit_ended_foreign_vms(
    runtime: &Runtime,
    driver: &dyn VmDriver,
    keys: &[VmKey],
    position: Option<&LogPosition>,
) -> Vec<VmKey> {
    let mut lookups = Vec::new();
    for key in keys {
        lookups.push(async move {
            let is_omitted = position.is_none_or(|it| it.identity.cluster != key.cluster)
                && matches!(
                    runtime.timeout(LOOKUP_TIMEOUT, driver.find_vm(key)).await,
                    Ok(Ok(VmLookup::Exited | VmLookup::Unknown))
                );
            (!is_omitted).then(|| key.clone())
        });
    }
    join_all(lookups).await.into_iter().flatten().collect()
}
