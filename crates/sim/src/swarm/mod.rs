//! The `swarm` scenario: a small cluster whose sizes, timeouts, load and faults the seed picks.
//!
//! A run has four phases: startup; load with faults; settling, in some runs with nodes left dead;
//! and an audit of every session, followed by the check for leaks.

mod coverage;
mod faults;
mod restore;
mod settings;

use std::time::Duration;

use futures::future::{join, join_all};
use sandplane_client::{Client, ClientConfig};
use sandplane_runtime::Task;
use sandplane_testpoint::record_coverage;
use sandplane_workload::{RandomLoad, RandomLoadConfig};

pub use self::coverage::{EXPECTED_COVERAGE, MIN_SEEDS_FOR_COVERAGE};
use crate::{
    Cluster, ClusterConfig, ClusterSimulation, Fault, FaultKind, Node, RunOptions, RunReport,
    Violation, compute_settling_bound, inject_faults, shrink_faults,
};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(30);

/// Everything that a seed decides before its run starts.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The seed, which also drives scheduling, latencies and probabilistic faults.
    pub seed: u64,
    /// The cluster.
    pub cluster: ClusterConfig,
    /// The load.
    pub load: RandomLoadConfig,
    /// Number of concurrent clients.
    pub client_count: u64,
    /// Timeout of each client call during the load.
    pub client_timeout: Duration,
    /// Duration of the load and of the fault phase.
    pub duration: Duration,
    /// The faults.
    pub faults: Vec<Fault>,
    /// Hosts that lose power at the end of the fault phase and never return.
    pub dead_hosts: Vec<usize>,
    /// A replica that loses power once all have recovered from the faults, and never returns.
    pub dead_replica: Option<Node>,
}

impl Plan {
    /// Runs the plan.
    pub fn run(&self, options: &RunOptions) -> RunReport {
        let simulation = ClusterSimulation::new(self.seed, self.cluster.clone(), options);
        simulation.expect("a generated store profile is valid").run(async |cluster| {
            cluster
                .check_history(async |recorder| {
                    let load = RandomLoad::new(self.load.clone(), recorder.clone());
                    self.run_phases(cluster, &load).await;
                })
                .await;
        })
    }

    /// Returns the plan with a minimal fault list that still breaks the same rule as `violation`.
    #[must_use]
    pub fn shrink(&self, violation: &Violation, options: &RunOptions) -> Self {
        let with_faults = |faults: &[Fault]| Self { faults: faults.to_vec(), ..self.clone() };
        with_faults(&shrink_faults(&self.faults, |faults| {
            let report = with_faults(faults).run(options);
            report.violations.first().is_some_and(|other| other.rule == violation.rule)
        }))
    }

    async fn run_phases(&self, cluster: &Cluster, load: &RandomLoad) {
        let (world, runtime) = (cluster.world(), cluster.client_runtime());
        cluster.wait_until_ready(STARTUP_TIMEOUT).await;

        let clients = join_all(self.spawn_clients(cluster, load));
        let settle = async {
            inject_faults(cluster, &self.faults, self.duration).await;
            let healed_at = world.now();
            self.stop_dead_nodes(cluster).await;
            cluster.wait_until_settled(healed_at, self.compute_settling_bound()).await;
            healed_at
        };
        let (_, healed_at) = join(clients, settle).await;

        let bound = self.compute_settling_bound();
        load.audit(&runtime, &cluster.create_client(runtime.clone()), bound).await;
        // Every late PUT has arrived by then, and the next full sweep must remove it.
        world
            .sleep((healed_at + self.cluster.network.max_late_delay).saturating_sub(world.now()))
            .await;
        cluster.wait_until_collected(world.now() + self.cluster.sweep_interval + bound).await;
    }

    fn spawn_clients(&self, cluster: &Cluster, load: &RandomLoad) -> Vec<Task<()>> {
        let runtime = cluster.client_runtime();
        let config = ClientConfig {
            timeout: self.client_timeout,
            transfer_timeout: self.client_timeout,
            guest_timeout: self.client_timeout,
            ..cluster.create_client_config()
        };
        let tasks = (0..self.client_count).map(|index| {
            let client = Client::new(runtime.clone(), config.clone()).expect("the URLs are valid");
            let (load, client_runtime, duration) = (load.clone(), runtime.clone(), self.duration);
            runtime.spawn(async move {
                load.run_client(index, &client_runtime, &client, duration).await
            })
        });
        tasks.collect()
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
            cluster.record_event(None, format_args!("{node} loses power for good"));
            cluster.cut_power(node);
        }
    }

    /// Counts one upload and one restore of every session in use as pending.
    fn compute_settling_bound(&self) -> Duration {
        let size = self.load.size;
        let pending_bytes =
            2 * self.load.session_count as u64 * (size.memory_bytes + size.disk_bytes);
        let loses_host_disk = |fault: &Fault| {
            matches!(fault.kind, FaultKind::Crash { node: Node::Host(_), disk: Some(_), .. })
        };
        let has_lost_host = !self.dead_hosts.is_empty() || self.faults.iter().any(loses_host_disk);
        compute_settling_bound(&self.cluster, pending_bytes, has_lost_host)
    }
}
