//! An operator's rolling upgrade to the simulated next release (R28), after a canary that is undone.

use std::num::NonZeroU32;
use std::time::Duration;

use futures::future::{self, Either};
use futures::{StreamExt, stream};
use sandplane_lifecycle::RulesVersion::{self, Successor};
use sandplane_lifecycle::{ClusterState, Host, HostState};
use sandplane_workload::file::Time;
use serde::Deserialize;

use crate::{Cluster, Invariant, Node};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// The `[simulation.upgrade]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Upgrade {
    pub(super) at: Time,
    /// The time within which the rules must have switched.
    pub(super) duration: Time,
    /// Number of hosts in the canary, which also has one replica.
    pub(super) canary_count: NonZeroU32,
    /// How long the canary serves before it is undone.
    canary_duration: Time,
    /// Number of hosts that are out of service at once.
    pub(super) batch_size: NonZeroU32,
}

impl Upgrade {
    /// Performs the upgrade in a timeline that starts now.
    pub(super) async fn run(&self, cluster: &Cluster) {
        cluster.world().sleep(self.at.0).await;
        cluster.monitor().annotate("upgrade", self.duration.0, "rolling upgrade".to_owned());
        let deadline = cluster.world().sleep(self.duration.0);
        if let Either::Right(_) =
            future::select(Box::pin(self.upgrade_fleet(cluster)), deadline).await
        {
            let message = format!("the rules have not switched after {:?}", self.duration.0);
            cluster.report_violation(Invariant::Scenario, "upgrade_unfinished", None, message);
        }
    }

    async fn upgrade_fleet(&self, cluster: &Cluster) {
        let (canary, canary_count) =
            (cluster.resolve_node(Node::Leader), self.canary_count.get() as usize);
        restart_replica(cluster, canary, Successor).await;
        self.roll_hosts(cluster, canary_count, Successor).await;
        cluster.world().sleep(self.canary_duration.0).await;
        restart_replica(cluster, canary, RulesVersion::LATEST).await;
        self.roll_hosts(cluster, canary_count, RulesVersion::LATEST).await;

        for node in cluster.list_replicas() {
            restart_replica(cluster, node, Successor).await;
        }
        self.roll_hosts(cluster, cluster.config().host_count, Successor).await;
        wait_until(cluster, || {
            cluster.read_committed_state(ClusterState::rules_version) == Successor
        })
        .await;
        cluster.record_event(None, format_args!("the upgrade has ended"));
    }

    /// Takes the steps of `fleet roll` on the first `host_count` hosts.
    async fn roll_hosts(&self, cluster: &Cluster, host_count: usize, release: RulesVersion) {
        let roll_host = async |number| {
            let (node, id) = (Node::Host(number), cluster.get_host_id(number));
            let get_drained_incarnation = || {
                cluster.read_committed_state(|state| {
                    let host =
                        state.get_host(&id).filter(|host| host.state() == HostState::Drained);
                    host.map(Host::incarnation)
                })
            };
            cluster.set_draining(number, true).await;
            wait_until(cluster, || get_drained_incarnation().is_some()).await;
            let incarnation = get_drained_incarnation();
            cluster.install_release(node, release);
            cluster.kill_node(node);
            cluster.start_node(node);
            wait_until(cluster, || get_drained_incarnation() > incarnation).await;
            cluster.set_draining(number, false).await;
        };
        stream::iter(1..=host_count)
            .for_each_concurrent(self.batch_size.get() as usize, roll_host)
            .await;
    }
}

async fn restart_replica(cluster: &Cluster, node: Node, release: RulesVersion) {
    cluster.install_release(node, release);
    cluster.shut_down_replica(node, SHUTDOWN_TIMEOUT).await;
    cluster.start_node(node);
    wait_until(cluster, || cluster.get_coordinator(node).is_some_and(|replica| replica.is_ready()))
        .await;
}

async fn wait_until(cluster: &Cluster, condition: impl Fn() -> bool) {
    while !condition() {
        cluster.world().sleep(POLL_INTERVAL).await;
    }
}
