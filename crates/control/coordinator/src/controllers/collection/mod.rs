//! Deleting the objects and records that nothing can refer to.

pub(crate) mod abandoned_uploads;
pub(crate) mod records;
pub(crate) mod sessions;
pub(crate) mod template_sweep;

use prometheus_client::metrics::counter::Counter;

#[derive(Default)]
pub(crate) struct CollectionStatus {
    /// Number of collections whose listing or delete stalled.
    pub(crate) failure_count: Counter,
}
