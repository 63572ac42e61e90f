//! The `swarm` scenario: a small cluster whose sizes, timeouts, load and faults the seed picks.
//!
//! A run has these phases: startup; load with faults; settling, in some runs with nodes left dead;
//! the end of all drains; an audit of every session; a guest that writes without requests; and the
//! check for leaks. Some runs instead lose all replicas repeatedly, and recover.

mod automatic_rollback;
mod caches;
mod coverage;
mod damage_allowance;
mod drains;
mod expiry;
mod family;
mod faults;
mod former_writer;
mod migrations;
mod network;
mod restore;
mod settings;
mod settling;
mod tenants;
mod unattended;

use std::time::Duration;

use futures::future::{join, join_all};
use sandplane_client::{Client, ClientConfig};
use sandplane_lifecycle::LeaseState;
use sandplane_runtime::Task;
use sandplane_workload::{RandomLoad, RandomLoadConfig};

use self::automatic_rollback::AutomaticRollback;
pub use self::coverage::{EXPECTED_COVERAGE, MIN_SEEDS_FOR_COVERAGE};
use self::family::Family;
use crate::monitor::watch_unsaved_ages;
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
    /// Whether [`Self::run`] is [`Self::run_with_restore`].
    pub has_recoveries: bool,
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
    /// Whether host 1 has a VM of another cluster.
    pub has_foreign_vm: bool,
    /// Whether further clients fork sessions and name snapshots.
    pub has_family: bool,
    /// Whether a further client uses a session with the automatic rollback policy.
    pub has_automatic_rollback: bool,
    /// Whether further clients use sessions that expire.
    pub has_expiry: bool,
    /// The time between two migrations that an operator requests, if any.
    pub migration_interval: Option<Duration>,
    /// Whether further clients have the keys of tenants, and the family belongs to one.
    pub has_tenants: bool,
    /// Whether an operator drains all hosts once the sessions have settled.
    pub drains_all_hosts: bool,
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
        if self.has_recoveries {
            return self.run_with_restore(options);
        }
        let simulation = ClusterSimulation::new(self.seed, self.cluster.clone(), options);
        simulation.expect("a generated store profile is valid").run(async |cluster| {
            cluster
                .check_history(async |recorder| {
                    let allows_damage = self.damages_objects();
                    let config = RandomLoadConfig { allows_damage, ..self.load.clone() };
                    let load = RandomLoad::new(config, recorder.clone());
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
        if self.has_foreign_vm {
            let session =
                format!("{}-0", self.load.id_prefix).parse().expect("the load uses this id");
            cluster.add_foreign_vm(1, session, self.load.size).await;
        }
        self.prepare_cluster(cluster).await;
        let _archive_check = cluster.operator_runtime().spawn(cluster.clone().watch_archive());
        let _age_check = cluster.operator_runtime().spawn(watch_unsaved_ages(cluster.clone()));

        let automatic_rollback = AutomaticRollback::new(self, cluster);
        let family = Family::new(self, cluster);
        let clients = join(
            join(join_all(self.spawn_clients(cluster, load)), family.run(self.duration)),
            futures::future::join5(
                self.use_expiring_sessions(cluster),
                self.run_tenants(cluster),
                self.update_network_policies(cluster),
                automatic_rollback.run_load(),
                self.migrate_sessions(cluster),
            ),
        );
        let settle = async {
            inject_faults(cluster, &self.faults, self.duration).await;
            self.settle_without_dead_nodes(cluster).await
        };
        let (_, healed_at) = join(clients, settle).await;
        join(
            self.check_recovery(cluster, load, family, &automatic_rollback, healed_at),
            caches::wait_until_purged(cluster),
        )
        .await;
    }

    /// Runs the phases that follow the settling of all sessions.
    async fn check_recovery(
        &self,
        cluster: &Cluster,
        load: &RandomLoad,
        family: Family<'_>,
        automatic_rollback: &AutomaticRollback<'_>,
        healed_at: Duration,
    ) {
        let (world, runtime) = (cluster.world(), cluster.client_runtime());
        let bound = self.compute_settling_bound();
        self.finish_drains(cluster, healed_at).await;
        cluster.repair_objects();
        self.wait_for_idle_guests(cluster).await;
        self.audit_expiring_sessions(cluster).await;
        load.audit(&runtime, &cluster.create_client(runtime.clone()), bound).await;
        family.audit(bound).await;
        automatic_rollback.audit_session(bound).await;
        if self.damages_objects() {
            // The snapshot of an active session stays corrupt until it is replaced or verified.
            cluster.require_completion("a verification", bound, cluster.verify_snapshots()).await;
        }
        self.watch_unattended_guest(cluster).await;
        // Every late PUT has arrived by then, and the next full sweep must remove it.
        world
            .sleep((healed_at + self.cluster.network.max_late_delay).saturating_sub(world.now()))
            .await;
        cluster.wait_until_collected(world.now() + self.cluster.sweep_interval + bound).await;
    }

    fn damages_objects(&self) -> bool {
        self.faults.iter().any(|fault| matches!(fault.kind, FaultKind::DamagedObjects(..)))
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

    async fn prepare_cluster(&self, cluster: &Cluster) {
        cluster.wait_until_ready(STARTUP_TIMEOUT).await;
        self.create_missing_tenants(cluster).await.expect("no fault is active");
        if let Some((name, extents)) = &self.load.template {
            cluster.add_template(name, self.load.size, extents).await.expect("no fault is active");
        }
    }

    /// Waits for the requests that clients abandoned. A slow guest still serves them, one at a time,
    /// and that time is not the cluster's to settle.
    async fn wait_for_idle_guests(&self, cluster: &Cluster) {
        let count_requests = || {
            let vms =
                (1..=self.cluster.host_count).flat_map(|host| cluster.get_vms(host).get_vms());
            vms.map(|vm| vm.get_open_request_count()).max().unwrap_or(0)
        };
        // No request covers more than both devices twice, and no clock runs at half speed.
        let max_mib = 2.0 * (self.load.size.memory_bytes + self.load.size.disk_bytes) as f64
            / f64::from(1 << 20);
        let backlog =
            self.cluster.guest_time_per_mib.mul_f64(2.0 * max_mib * count_requests() as f64);
        let check = || if count_requests() == 0 { Ok(()) } else { Err(()) };
        // Requests that remain afterwards fail the audit.
        cluster.wait_until(cluster.world().now() + backlog, check).await.ok();
    }

    /// Counts one upload and one restore of every session in use as pending.
    fn count_pending_bytes(&self) -> u64 {
        let size = self.load.size;
        let session_count = self.load.session_count
            + usize::from(self.has_family) * family::MAX_LIVE_SESSIONS
            + usize::from(self.has_expiry) * expiry::CLIENT_COUNT
            + usize::from(self.has_tenants) * tenants::MAX_RUNNING_SESSIONS;
        2 * session_count as u64 * (size.memory_bytes + size.disk_bytes)
    }

    fn compute_settling_bound(&self) -> Duration {
        let loses_host_disk = |fault: &Fault| {
            matches!(fault.kind, FaultKind::Crash { node: Node::Host(_), disk: Some(_), .. })
        };
        let has_lost_host = !self.dead_hosts.is_empty() || self.faults.iter().any(loses_host_disk);
        let mut config = self.cluster.clone();
        // The leader measures `host_lost_timeout` on its own clock, which may break the drift bound.
        if !config.has_bounded_drift() {
            let (min_rate, _) = config.get_clock_rate_range();
            config.timeouts.host_lost_timeout =
                config.timeouts.silence_before(LeaseState::Lost).div_f64(min_rate);
        }
        compute_settling_bound(&config, self.count_pending_bytes(), has_lost_host)
    }
}
