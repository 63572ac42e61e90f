//! The settling phase, in which some nodes lose power for good and some packs stay damaged.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_testpoint::record_coverage;

use super::damage_allowance::DamageAllowances;
use super::{Plan, STARTUP_TIMEOUT};
use crate::host_messages::{HEARTBEAT_PATH, classify_message};
use crate::settling::{CheckResult, IgnoredSessions};
use crate::{Cluster, Node};

impl Plan {
    /// Stops the dead nodes, waits until all sessions are settled, and returns when the last fault
    /// ended. A delayed heartbeat of a dead host restarts its timers, so its delay is such a fault.
    pub(super) async fn settle_without_dead_nodes(&self, cluster: &Cluster) -> Duration {
        let last_arrival = self.watch_dead_hosts(cluster);
        self.stop_dead_nodes(cluster).await;
        let get_healing_time = || *last_arrival.lock();
        let check = |ignored_sessions: &_| cluster.check_settled_except(ignored_sessions);
        self.require_within_bound(cluster, get_healing_time, check).await;
        cluster.record_settling(get_healing_time());
        get_healing_time()
    }

    /// Waits until `check` succeeds, and reports its error at the settling bound after the time that
    /// `get_start_time` returns.
    ///
    /// A session whose VM lacks pages of a damaged snapshot gets its [`DamageAllowances`] too. `check`
    /// takes the sessions that it must ignore.
    pub(super) async fn require_within_bound(
        &self,
        cluster: &Cluster,
        get_start_time: impl Fn() -> Duration,
        check: impl Fn(&IgnoredSessions) -> CheckResult,
    ) {
        let bound = self.compute_settling_bound();
        let mut allowances = DamageAllowances::default();
        // The number of sessions that the strictest successful check has ignored.
        let mut min_ignored_count = usize::MAX;
        let mut result = Ok(());
        let poll = || {
            allowances.observe_vms(cluster);
            let overdue_time = cluster.world().now().checked_sub(get_start_time() + bound);
            let ignored_sessions =
                allowances.list_sessions(cluster, get_start_time(), overdue_time);
            result = check(&ignored_sessions);
            if result.is_ok() {
                min_ignored_count = min_ignored_count.min(ignored_sessions.len());
                return check(&IgnoredSessions::new()).map_err(drop);
            }
            let has_failed = overdue_time.is_some() && ignored_sessions.len() < min_ignored_count;
            if has_failed { Ok(()) } else { Err(()) }
        };
        cluster.wait_until(Duration::MAX, poll).await.ok();
        cluster.require_success(result).await;
    }

    /// Returns the current time, which each arrival of a dead host's heartbeat then replaces.
    fn watch_dead_hosts(&self, cluster: &Cluster) -> Arc<Mutex<Duration>> {
        let world = cluster.world().clone();
        let names: Vec<_> = self.dead_hosts.iter().map(|&it| Node::Host(it).to_string()).collect();
        let last_arrival = Arc::new(Mutex::new(world.now()));
        let shared_arrival = last_arrival.clone();
        cluster.world().network().set_request_listener(move |message| {
            if names.iter().any(|name| name == message.source.name())
                && classify_message(message).0 == HEARTBEAT_PATH
            {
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
