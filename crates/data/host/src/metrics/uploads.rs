//! Metrics of unsaved work, and the progress of each upload in flight.

use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use sandplane_lifecycle::{Instant, VmMachine};
use sandplane_protocol::node::UploadProgress;

use super::unsaved_age::{compute_max_age, count_overdue_vms};
use crate::host::{Host, HostState};

/// Creates the histogram of `forced_eviction_pause_seconds`: 25 ms to 410 s.
pub(crate) fn create_pause_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.025, 2.0, 15))
}

pub(crate) fn register_upload_metrics(registry: &mut Registry, host: &Host, state: &HostState) {
    let unsaved_age = compute_max_age(host, state, VmMachine::get_reported_unsaved_since);
    let pending_bytes: u64 = (state.vms.values())
        .filter(|slot| slot.machine.lock().get_upload_start().is_some())
        .map(|slot| slot.upload_handle.get_status())
        .map(|status| status.captured_bytes - status.stored_bytes)
        .sum();
    registry.register(
        "upload_pending_bytes",
        "Uncompressed bytes that the uploads in flight have yet to store",
        ConstGauge::new(pending_bytes as f64),
    );
    registry.register(
        "unsaved_age_seconds",
        "Upper bound on the age of the oldest known write that no saved snapshot holds",
        ConstGauge::new(unsaved_age.as_secs_f64()),
    );
    registry.register(
        "overdue_vms",
        "VMs with a write that has been unsaved for longer than their max_unsaved_age",
        ConstGauge::new(count_overdue_vms(host, state)),
    );
    registry.register(
        "upload_window",
        "Packs that the host uploads at a time; falls when the store fails or is congested",
        ConstGauge::new(host.engine.get_upload_window()),
    );
    registry.register(
        "forced_eviction_pause_seconds",
        "Time from the end of a VM's service by a drain or an evict call until it is saved",
        host.eviction_pauses.clone(),
    );
}

pub(crate) fn list_uploads(host: &Host) -> Vec<UploadProgress> {
    describe_uploads(&host.state.lock(), host.runtime.now()).collect()
}

fn describe_uploads(state: &HostState, now: Instant) -> impl Iterator<Item = UploadProgress> {
    state.vms.values().filter_map(move |slot| {
        let age = now - slot.machine.lock().get_upload_start()?;
        let status = slot.upload_handle.get_status();
        let total_bytes = status.captured_bytes;
        let done_bytes =
            total_bytes.min(status.stored_bytes + slot.upload_handle.estimate_sent_bytes());
        Some(UploadProgress { session: slot.key.session.clone(), total_bytes, done_bytes, age })
    })
}
