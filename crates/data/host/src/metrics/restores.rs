//! The duration of each phase of the host's restores.

use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use sandplane_runtime::Instant;

use crate::host::Host;

/// A part of a restore. `Manifest` and `CreateVm` overlap.
#[derive(Clone, Copy)]
pub(crate) enum RestorePhase {
    Manifest,
    CreateVm,
    /// From the end of both of those until the working set is installed.
    WorkingSet,
    DeviceState,
    /// From the assignment until the VM can be activated.
    Total,
    /// Serving one page fault from the cache.
    CacheFault,
    /// Serving one page fault from a peer.
    PeerFault,
    /// Serving one page fault from the store.
    StoreFault,
    /// From the end of `WorkingSet` until the VM no longer needs the store.
    StoreDependence,
}

/// The label of each [`RestorePhase`].
const PHASE_NAMES: [&str; 9] = [
    "manifest",
    "create_vm",
    "working_set",
    "device_state",
    "total",
    "cache_fault",
    "peer_fault",
    "store_fault",
    "store_dependence",
];

/// One histogram for each [`RestorePhase`].
pub(crate) struct RestoreMetrics([Histogram; PHASE_NAMES.len()]);

impl Default for RestoreMetrics {
    fn default() -> Self {
        Self(PHASE_NAMES.map(|_| Histogram::new(exponential_buckets(0.000_125, 2.0, 23))))
    }
}

impl Host {
    /// Awaits `operation`, and records its duration if it succeeds.
    pub(crate) async fn measure_phase<T, E>(
        &self,
        phase: RestorePhase,
        operation: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let started_at = self.runtime.now();
        let output = operation.await?;
        self.record_phase(phase, started_at);
        Ok(output)
    }

    /// Records a phase that ends now.
    pub(crate) fn record_phase(&self, phase: RestorePhase, started_at: Instant) {
        let elapsed = self.runtime.now() - started_at;
        self.restore_metrics.0[phase as usize].observe(elapsed.as_secs_f64());
        let mut totals = self.activity.totals.lock();
        let source = match phase {
            RestorePhase::CacheFault => &mut totals.cache,
            RestorePhase::PeerFault => &mut totals.peer,
            RestorePhase::StoreFault => &mut totals.store,
            _ => return,
        };
        source.fault_count += 1;
        source.fault_wait_micros += elapsed.as_micros() as u64;
    }
}

impl RestoreMetrics {
    pub(crate) fn register_histograms(&self, registry: &mut Registry) {
        for (name, histogram) in PHASE_NAMES.iter().zip(&self.0) {
            let help = format!("Duration of the {name} phase of restores");
            registry.register(format!("restore_{name}_seconds"), help, histogram.clone());
        }
    }
}
