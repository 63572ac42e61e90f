//! The settling phase, in which some nodes lose power for good.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_protocol::node::Heartbeat;
use sandplane_protocol::rpc::{Rpc, decode_message};
use sandplane_testpoint::record_coverage;

use super::{Plan, STARTUP_TIMEOUT};
use crate::{Cluster, Node};

impl Plan {
    /// Stops the dead nodes, waits until all sessions are settled, and returns when the last fault
    /// ended. A delayed heartbeat of a dead host restarts its timers, so its delay is such a fault.
    pub(super) async fn settle_without_dead_nodes(&self, cluster: &Cluster) -> Duration {
        let bound = self.compute_settling_bound();
        let last_arrival = self.watch_dead_hosts(cluster);
        self.stop_dead_nodes(cluster).await;
        loop {
            let healed_at = *last_arrival.lock();
            let result =
                cluster.wait_until(healed_at + bound, || cluster.check_all_settled()).await;
            if result.is_ok() || *last_arrival.lock() == healed_at {
                cluster.wait_until_settled(healed_at, bound).await;
                return *last_arrival.lock();
            }
        }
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
