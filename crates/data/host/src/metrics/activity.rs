//! The host's part of the figures that the dashboard and `fleet status` show.

use std::collections::VecDeque;

use parking_lot::Mutex;
use sandplane_lifecycle::VmMachine;
use sandplane_protocol::activity::{ActivityCounts, HostActivity};

use super::unsaved_age::{compute_max_age, count_overdue_vms};
use crate::host::Host;

/// With a sample every 30 s, the oldest is about 5 minutes old.
const MAX_SAMPLE_COUNT: usize = 11;

#[derive(Default)]
pub(crate) struct ActivityLog {
    /// The counts since the agent's start, without the bytes, which the engine counts.
    pub(super) totals: Mutex<ActivityCounts>,
    /// Earlier results of [`read_totals`], oldest first.
    samples: Mutex<VecDeque<ActivityCounts>>,
}

fn read_totals(host: &Host) -> ActivityCounts {
    let stats = host.engine.stats();
    let mut totals = *host.activity.totals.lock();
    totals.cache.bytes = stats.cached_bytes;
    totals.peer.bytes = stats.peer_bytes;
    totals.store.bytes = stats.downloaded_bytes.saturating_sub(stats.scrubbed_bytes);
    totals.migration_count = host.migration_metrics.count_arrivals();
    totals
}

pub(super) fn record_sample(host: &Host) {
    let totals = read_totals(host);
    let mut samples = host.activity.samples.lock();
    if samples.len() == MAX_SAMPLE_COUNT {
        samples.pop_front();
    }
    samples.push_back(totals);
}

pub(crate) fn describe_activity(host: &Host) -> HostActivity {
    let oldest_sample = host.activity.samples.lock().front().copied().unwrap_or_default();
    let recent = read_totals(host).combine(oldest_sample, u64::saturating_sub);
    let state = host.state.lock();
    let sources = state.vms.values().filter(|slot| {
        let machine = slot.machine.lock();
        machine
            .assignment()
            .is_some_and(|assignment| assignment.get_migration_destination().is_some())
    });
    HostActivity {
        recent,
        migrating_count: sources.count() as u64,
        overdue_count: count_overdue_vms(host, &state),
        unsaved_age: compute_max_age(host, &state, VmMachine::get_reported_unsaved_since),
    }
}
