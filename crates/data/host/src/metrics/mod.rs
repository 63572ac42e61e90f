//! The agent's metrics, read at the time of each scrape.

pub(crate) mod activity;
pub(crate) mod migrations;
pub(crate) mod restores;
pub(crate) mod unsaved_age;
pub(crate) mod uploads;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::host::Host;
use crate::metrics::uploads::register_upload_metrics;

pub(crate) fn collect_metrics(host: &Host) -> Registry {
    let mut registry = Registry::with_prefix("sandplane_host");
    let stats = host.engine.stats();
    let state = host.state.lock();
    let upload_count =
        state.vms.values().filter(|slot| slot.machine.lock().has_upload_in_flight()).count();
    register_upload_metrics(&mut registry, host, &state);
    let lease_remaining = state.lease.deadline() - host.runtime.now();
    for (name, help, value) in [
        ("vms", "VMs that are assigned to the host or were found on it", state.vms.len() as f64),
        (
            "uploads_in_flight",
            "Snapshots between their capture and their record",
            upload_count as f64,
        ),
        (
            "pinned_bytes",
            "Cached packs that are kept until the store's copies are read",
            host.engine.get_pinned_bytes() as f64,
        ),
        ("restores_in_flight", "VMs that are being restored", stats.restores_in_flight as f64),
        (
            "store_is_failing",
            "1 while the object store is unreachable or denies writes",
            host.get_faults().iter().any(|fault| fault.is_store_fault()).into(),
        ),
        (
            "oldest_put_age_seconds",
            "Age of the oldest write to the object store that has no answer",
            host.health_monitor.write_access.get_oldest_put_age().as_secs_f64(),
        ),
        (
            "bulk_window",
            "Background reads that the host sends at a time; falls when the store is congested",
            host.engine.get_bulk_window(),
        ),
        (
            "lease_remaining_seconds",
            "Time until the VMs freeze without a heartbeat",
            lease_remaining.as_secs_f64(),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        ("captured_bytes", "Bytes that uploads read from captures", stats.captured_bytes),
        ("uploaded_bytes", "Bytes written to the object store", stats.uploaded_bytes),
        ("downloaded_bytes", "Bytes read from the object store", stats.downloaded_bytes),
        ("store_requests", "Object store requests, retries included", stats.requests),
        ("store_retries", "Object store requests that failed and were retried", stats.retries),
        ("hedged_reads", "Object store reads that were sent a second time", stats.hedged_reads),
        ("cached_bytes", "Bytes that restores read from the cache", stats.cached_bytes),
        (
            "scrubbed_bytes",
            "Bytes of pinned packs that were read intact from the store",
            stats.scrubbed_bytes,
        ),
        (
            "repaired_objects",
            "Damaged objects that were stored again from the cache",
            stats.repaired_objects,
        ),
        ("fetched_bytes", "Bytes that lazy restores read from the store", stats.fetched_bytes),
        ("peer_bytes", "Bytes that restores read from other hosts", stats.peer_bytes),
        (
            "peer_misses",
            "Reads that had a peer, and that the object store answered",
            stats.peer_misses,
        ),
        ("served_bytes", "Bytes of the cache that were sent to other hosts", stats.served_bytes),
        ("invalid_reads", "Object store reads that failed verification", stats.invalid_reads),
        ("installed_bytes", "Uncompressed bytes that restores passed to VMs", stats.restored_bytes),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    host.restore_metrics.register_histograms(&mut registry);
    host.migration_metrics.register(&mut registry);
    registry
}
