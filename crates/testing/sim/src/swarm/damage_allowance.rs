//! The time beyond the settling bound that a session gets while its snapshot stays damaged.
//!
//! Each upload of a VM that lacks pages of such a snapshot first confirms the damage of every range.
//! Its session gets the time that its host has spent on damaged objects, up to a limit that repeated
//! reads cannot extend. Such VMs share their host's budget for reads, so the time and the limit are the
//! host's. Its other sessions get nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sandplane_lifecycle::SessionId;
use sandplane_snapshot::count_pack_pages;

use crate::monitor::SessionTruth;
use crate::settling::IgnoredSessions;
use crate::{Cluster, ClusterConfig, Node};

/// A host gives up a range after five requests with backoff, two reads of the marker and a listing.
const DAMAGED_READ_TIME: Duration = Duration::from_secs(3);
/// An upload waits for one pass of the background load and then makes its own. Each pass tries the
/// VM's base and its saved snapshot.
const READS_PER_UPLOAD: u32 = 4;
/// A pass divides a pack among at most five tiers: the working set, the memory or the needed template
/// pages, the last answer, the other answers and the remainder.
const MAX_TIERS_PER_PACK: u64 = 5;
/// A range ends at a gap of more than this many times `frame_bytes`.
const MAX_GAP_FRAMES: u64 = 16;

/// The allowances of one wait.
#[derive(Default)]
pub(super) struct DamageAllowances {
    /// The host's number, for each session whose VM has lacked pages of a damaged snapshot.
    hosts: BTreeMap<SessionId, usize>,
    /// The largest number of damaged ranges that each host's VMs have needed.
    range_counts: BTreeMap<usize, u64>,
}

impl DamageAllowances {
    /// Adds the VMs that now lack pages of damaged snapshots.
    pub(super) fn observe_vms(&mut self, cluster: &Cluster) {
        let mut range_counts = BTreeMap::<usize, u64>::new();
        for (id, truth) in &cluster.monitor().state.lock().sessions {
            let range_count = count_damaged_ranges(cluster, truth);
            if let Some(vm) = truth.get_activated_vm().filter(|_| range_count > 0) {
                self.hosts.insert(id.clone(), vm.host);
                *range_counts.entry(vm.host).or_default() += range_count;
            }
        }
        for (host, range_count) in range_counts {
            let maximum = self.range_counts.entry(host).or_default();
            *maximum = range_count.max(*maximum);
        }
    }

    /// Returns the sessions whose allowance since `start_time` exceeds `overdue_time`, or all that can
    /// get one if that is `None`.
    pub(super) fn list_sessions(
        &self,
        cluster: &Cluster,
        start_time: Duration,
        overdue_time: Option<Duration>,
    ) -> IgnoredSessions {
        let compute_allowance = |host| {
            measure_read_time(cluster, host, start_time).min(self.compute_limit(cluster, host))
        };
        (self.hosts.iter())
            .filter(|&(_, &host)| overdue_time.is_none_or(|it| it < compute_allowance(host)))
            .map(|(id, &host)| (id.clone(), cluster.get_host_id(host)))
            .collect()
    }

    fn compute_limit(&self, cluster: &Cluster, host: usize) -> Duration {
        // The upload in flight, the pre-copy rounds and the final upload.
        let upload_count = cluster.config().checkpoints.precopy_rounds + 2;
        DAMAGED_READ_TIME * READS_PER_UPLOAD * upload_count * self.range_counts[&host] as u32
    }
}

/// Returns the most ranges of damaged objects that one pass over the missing pages of the session's VM
/// can read.
fn count_damaged_ranges(cluster: &Cluster, truth: &SessionTruth) -> u64 {
    let is_damaged = |key: &&String| cluster.store().get_damage(key).is_some();
    let base = truth.base.as_ref().filter(|base| base.keys.iter().any(|key| is_damaged(&key)));
    let process = truth.get_activated_vm().and_then(|vm| vm.process.as_ref());
    let Some((base, process)) = base.zip(process) else { return 0 };
    let snapshots = truth.saved.iter().chain([base]);
    let keys: BTreeSet<_> = snapshots.flat_map(|it| it.keys.iter()).filter(is_damaged).collect();
    let objects = keys.into_iter().filter_map(|key| cluster.store().get_object(key));
    let range_count: u64 = objects.map(|it| count_object_ranges(cluster.config(), &it)).sum();
    range_count.min(process.get_missing_pages().iter().map(|pages| pages.len()).sum())
}

/// Returns the most ranges in which one pass reads `object`, a pack or a manifest.
fn count_object_ranges(config: &ClusterConfig, object: &[u8]) -> u64 {
    let (engine, page_count) = (&config.engine, count_pack_pages(object).unwrap_or(1));
    let batch_bytes = engine.urgent_batch_bytes.min(engine.prefetch_read_bytes);
    let batch_count = page_count.div_ceil((batch_bytes / config.page_bytes).max(1).into());
    let gap_count = object.len() as u64 / (MAX_GAP_FRAMES * u64::from(engine.frame_bytes));
    page_count.min(MAX_TIERS_PER_PACK * (batch_count + gap_count))
}

/// Returns how much of the time since `start_time` was within [`DAMAGED_READ_TIME`] after the start or
/// the end of a read of a damaged object by `host`.
fn measure_read_time(cluster: &Cluster, host: usize, start_time: Duration) -> Duration {
    let mut times = cluster.store().list_damaged_read_times(cluster.get_machine(Node::Host(host)));
    times.retain(|&time| time >= start_time);
    times.push(cluster.world().now());
    times.windows(2).map(|pair| DAMAGED_READ_TIME.min(pair[1] - pair[0])).sum()
}

#[cfg(test)]
#[path = "damage_allowance_tests.rs"]
mod tests;
