//! The migrations that this host has received.

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub(crate) struct MigrationMetrics {
    arrival_count: Counter,
    received_bytes: Counter,
    last_round_durations: Histogram,
}

impl Default for MigrationMetrics {
    fn default() -> Self {
        let last_round_durations = Histogram::new(exponential_buckets(0.002, 2.0, 14));
        Self {
            arrival_count: Counter::default(),
            received_bytes: Counter::default(),
            last_round_durations,
        }
    }
}

impl MigrationMetrics {
    pub(crate) fn record_arrival(&self, byte_count: u64, last_round_duration: Duration) {
        self.arrival_count.inc();
        self.received_bytes.inc_by(byte_count);
        self.last_round_durations.observe(last_round_duration.as_secs_f64());
    }

    pub(super) fn count_arrivals(&self) -> u64 {
        self.arrival_count.get()
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        registry.register(
            "migration_received_bytes",
            "Unsaved pages that migrations have brought to this host",
            self.received_bytes.clone(),
        );
        registry.register(
            "migration_last_round_seconds",
            "Time in which a migration's source closed admission, froze and sent its last pages",
            self.last_round_durations.clone(),
        );
    }
}
