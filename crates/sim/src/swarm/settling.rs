//! The settling phase, in which some nodes lose power for good and some packs stay damaged.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_protocol::node::Heartbeat;
use sandplane_protocol::rpc::{Rpc, decode_message};
use sandplane_testpoint::record_coverage;

use super::{Plan, STARTUP_TIMEOUT};
use crate::settling::CheckResult;
use crate::{Cluster, Node};

/// A host gives up a range after five requests with backoff, two reads of the marker and a listing.
const DAMAGED_READ_TIME: Duration = Duration::from_secs(3);
/// An upload waits for one pass of the background load and then makes its own. Each pass tries the
/// VM's base and its saved snapshot.
const READS_PER_UPLOAD: u32 = 4;

impl Plan {
    /// Stops the dead nodes, waits until all sessions are settled, and returns when the last fault
    /// ended. A delayed heartbeat of a dead host restarts its timers, so its delay is such a fault.
    pub(super) async fn settle_without_dead_nodes(&self, cluster: &Cluster) -> Duration {
        let last_arrival = self.watch_dead_hosts(cluster);
        self.stop_dead_nodes(cluster).await;
        let get_healing_time = || *last_arrival.lock();
        self.require_within_bound(cluster, get_healing_time, || cluster.check_all_settled()).await;
        cluster.record_settling(get_healing_time());
        get_healing_time()
    }

    /// Waits until `check` succeeds, and reports its error at the settling bound after the time that
    /// `get_start_time` returns. Packs that are still damaged extend the bound.
    pub(super) async fn require_within_bound(
        &self,
        cluster: &Cluster,
        get_start_time: impl Fn() -> Duration,
        check: impl Fn() -> CheckResult,
    ) {
        let (bound, mut allowance) = (self.compute_settling_bound(), Duration::ZERO);
        let check_until_deadline = || {
            allowance = allowance.max(self.compute_damage_allowance(cluster));
            let is_overdue = cluster.world().now() >= get_start_time() + bound + allowance;
            if is_overdue { Ok(()) } else { check() }
        };
        cluster.wait_until(Duration::MAX, check_until_deadline).await.ok();
        cluster.require_by(Duration::ZERO, check).await;
    }

    /// Returns the time that hosts can spend on missing pages of damaged snapshots before their VMs
    /// are evicted. It is zero unless a VM lacks such a page.
    fn compute_damage_allowance(&self, cluster: &Cluster) -> Duration {
        let state = cluster.monitor().state.lock();
        let is_damaged = |key: &String| cluster.store().get_damage(key).is_some();
        let page_count: u64 = (state.sessions.values())
            .filter(|truth| truth.base.as_ref().is_some_and(|it| it.keys.iter().any(is_damaged)))
            .filter_map(|truth| truth.get_activated_vm()?.process.as_ref())
            .flat_map(|process| process.get_missing_pages().map(|pages| pages.len()))
            .sum();
        // The upload in flight, the pre-copy rounds and the final upload.
        let upload_count = self.cluster.checkpoints.precopy_rounds + 2;
        DAMAGED_READ_TIME * READS_PER_UPLOAD * upload_count * page_count as u32
    }

    /// Returns the current time, which each arrival of a dead host's heartbeat then replaces.
    fn watch_dead_hosts(&self, cluster: &Cluster) -> Arc<Mutex<Duration>> {
        let world = cluster.world().clone();
        let ids: Vec<_> =
            self.dead_hosts.iter().map(|&number| cluster.get_host_id(number)).collect();
        let last_arrival = Arc::new(Mutex::new(world.now()));
        let shared_arrival = last_arrival.clone();
        cluster.world().network().set_request_listener(move |path, body| {
            let is_from_dead_host = |heartbeat: Heartbeat| ids.contains(&heartbeat.sender.host);
            if path == Heartbeat::PATH && decode_message(body).is_ok_and(is_from_dead_host) {
                *shared_arrival.lock() = world.now();
            }
        });
        last_arrival
    }

    async fn stop_dead_nodes(&self, cluster: &Cluster) {
        for &number in &self.dead_hosts {
            record_coverage("host_left_dead");
            cluster.record_event(None, format_args!("host-{number} loses power for good"));
            cluster.cut_power(Node::Host(number));
        }
        if let Some(node) = self.dead_replica {
            // A replica that starts needs both peers, so one may die only after all have started.
            cluster.wait_until_ready(cluster.world().now() + STARTUP_TIMEOUT).await;
            let node = cluster.resolve_node(node);
            record_coverage("replica_left_dead");
            // The power loss can cost a host one heartbeat timeout. A lease must outlast that, unless
            // the host's clock is slower than the leader's by more than the drift bound.
            if !self.cluster.has_bounded_drift() {
                cluster.monitor().allow_lease_expiry_while_settling();
            }
            cluster.record_event(None, format_args!("{node} loses power for good"));
            cluster.cut_power(node);
        }
    }
}
