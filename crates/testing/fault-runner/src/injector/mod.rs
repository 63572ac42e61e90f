//! Applies faults to the cluster, and ends them.

mod partitions;
mod processes;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytesize::ByteSize;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use sandplane_client::Client;
use sandplane_local_cluster::{LocalCluster, NodeDescription};
use sandplane_runtime_tokio::create_runtime;
use sandplane_throttle::{Latency, StoreProfile};
use sandplane_vm_process::find_vm_processes;
use tokio::time::{Instant, sleep_until};

use crate::Failure;
use crate::losses::LossMonitor;
use crate::network::Network;
use crate::schedule::{Fault, FaultKind};
use crate::settings::create_store_profile;

/// The state of fault injection that outlasts a round.
pub(crate) struct Injector {
    pub(crate) cluster: LocalCluster,
    network: Arc<Network>,
    /// Has short timeouts, and reaches the coordinators without a proxy.
    pub(crate) client: Client,
    /// By node id. A fault holds the lock of the node whose process or profile it changes.
    node_locks: BTreeMap<String, tokio::sync::Mutex<()>>,
    /// The replica whose directory was last erased or rolled back.
    forgetful_replica: tokio::sync::Mutex<Option<NodeDescription>>,
    /// The host that stays down until the round's sessions have settled without it.
    pub(crate) lost_host: Mutex<Option<NodeDescription>>,
    /// A host's directory was lost in this round, and with it the evidence that its killed VMs have
    /// exited. Only `host_lost_timeout` settles their sessions.
    pub(crate) has_lost_evidence: AtomicBool,
    /// The nodes whose exit a fault still waits for. A round that fails cancels that wait.
    pub(crate) signalled_nodes: Mutex<BTreeSet<String>>,
    pub(crate) losses: Mutex<LossMonitor>,
    pub(crate) fault_counts: Mutex<BTreeMap<FaultKind, u64>>,
}

/// A fault that is being injected.
struct Injection<'a> {
    injector: &'a Injector,
    fault: Fault,
    round_end_time: Instant,
    rng: ChaCha8Rng,
}

impl Injector {
    pub(crate) fn new(cluster: LocalCluster, network: Arc<Network>, client: Client) -> Self {
        let description = cluster.get_description();
        let injector = Self {
            node_locks: description.list_nodes().map(|it| (it.id.clone(), ().into())).collect(),
            cluster,
            network,
            client,
            forgetful_replica: None.into(),
            lost_host: Mutex::default(),
            has_lost_evidence: AtomicBool::new(false),
            signalled_nodes: Mutex::default(),
            losses: Mutex::new(LossMonitor::new()),
            fault_counts: Mutex::default(),
        };
        injector.publish_pids();
        injector
    }

    /// Injects `faults`, and returns when all have ended. None starts or lasts after `end_time`.
    pub(crate) async fn inject_faults(
        &self,
        faults: Vec<Fault>,
        end_time: Instant,
    ) -> Result<(), Failure> {
        let start_time = Instant::now();
        let injections = faults.into_iter().map(async |fault| {
            sleep_until(start_time + fault.start_delay).await;
            let rng = ChaCha8Rng::seed_from_u64(fault.seed);
            Injection { injector: self, fault, round_end_time: end_time, rng }.inject_fault().await
        });
        try_join_all(injections).await.map(drop)
    }

    pub(crate) fn start_node(&self, id: &str) -> Result<(), Failure> {
        self.cluster.restart_node(id)?;
        self.publish_pids();
        self.network.update_state(|state| state.stopped_nodes.retain(|stopped| stopped != id));
        Ok(())
    }

    fn publish_pids(&self) {
        let coordinators = self.cluster.get_description().coordinators;
        let pids = coordinators.into_iter().map(|node| (node.id, node.pid)).collect();
        self.network.update_state(|state| state.coordinator_pids = pids);
    }
}

impl Injection<'_> {
    async fn inject_fault(mut self) -> Result<(), Failure> {
        use FaultKind as Kind;
        let description = self.injector.cluster.get_description();
        let (coordinators, store) = (&description.coordinators, description.get_local_store()?);
        let (coordinator, host) = (self.choose_node(coordinators), self.choose_live_host());
        match self.fault.kind {
            Kind::KillCoordinator => self.kill_nodes(&[coordinator]).await,
            Kind::KillLeader => self.kill_nodes(&[self.find_leader(coordinator).await]).await,
            Kind::KillAllCoordinators => self.kill_nodes(coordinators).await,
            Kind::KillAgent | Kind::KillHost | Kind::EraseAgent | Kind::EraseHost => {
                self.kill_nodes(&[host]).await
            }
            Kind::KillStore => self.kill_nodes(std::slice::from_ref(store)).await,
            Kind::KillVm | Kind::PauseVm => self.signal_vm(&description.hosts).await,
            Kind::LoseHost => self.lose_host(host).await,
            Kind::PauseCoordinator => self.pause_node(&coordinator).await,
            Kind::PauseLeader => self.pause_node(&self.find_leader(coordinator).await).await,
            Kind::PauseAgent => self.pause_node(&host).await,
            Kind::PauseStore => self.pause_node(store).await,
            Kind::RestartNode => {
                let nodes = [self.find_leader(coordinator).await, host, store.clone()];
                let node = self.choose_node(&nodes);
                self.kill_nodes(&[node]).await
            }
            Kind::EraseCoordinator | Kind::RollBackCoordinator => {
                let node = match self.rng.random() {
                    true => self.find_leader(coordinator).await,
                    false => coordinator,
                };
                self.forget_replica_directory(node).await
            }
            Kind::RollBackAgent | Kind::RollBackHost => self.roll_back_node(host).await,
            Kind::SlowStore | Kind::FailingStore => self.degrade_store(store).await,
            Kind::PartitionLeader => {
                let leader = self.find_leader(coordinator).await;
                self.partition_network(Some(leader.id)).await
            }
            Kind::PartitionHost => self.partition_network(Some(host.id)).await,
            Kind::PartitionTwoWay | Kind::PartitionOneWay => self.partition_network(None).await,
        }
    }

    fn choose_node(&mut self, nodes: &[NodeDescription]) -> NodeDescription {
        nodes.choose(&mut self.rng).expect("the cluster has several nodes of each kind").clone()
    }

    fn choose_live_host(&mut self) -> NodeDescription {
        let mut hosts = self.injector.cluster.get_description().hosts;
        hosts.retain(|host| !self.is_host_lost(host));
        self.choose_node(&hosts)
    }

    fn is_host_lost(&self, node: &NodeDescription) -> bool {
        self.injector.lost_host.lock().as_ref().is_some_and(|lost| lost.id == node.id)
    }

    /// Returns `default` if no leader is known.
    async fn find_leader(&self, default: NodeDescription) -> NodeDescription {
        let leader = self.injector.client.get_cluster().await.ok().and_then(|it| it.leader);
        leader
            .and_then(|id| self.injector.cluster.get_node(&id.to_string()).ok())
            .unwrap_or(default)
    }

    /// Waits for earlier faults on `nodes` to end. Returns `None` if this fault is then skipped.
    async fn lock_nodes(
        &self,
        nodes: &[NodeDescription],
    ) -> Option<Vec<tokio::sync::MutexGuard<'_, ()>>> {
        let mut guards = Vec::new();
        for node in nodes {
            guards.push(self.injector.node_locks[&node.id].lock().await);
        }
        let is_skipped = Instant::now() >= self.round_end_time
            || nodes.iter().any(|node| self.is_host_lost(node));
        (!is_skipped).then_some(guards)
    }

    /// Returns when a fault that starts now ends.
    fn get_end_time(&self) -> Instant {
        (Instant::now() + self.fault.duration).min(self.round_end_time)
    }

    /// Counts and logs the fault.
    fn record_start(&self, target: &str) {
        let Fault { kind, duration, .. } = self.fault;
        *self.injector.fault_counts.lock().entry(kind).or_default() += 1;
        tracing::debug!(target, duration = format_args!("{duration:.2?}"), "{kind}");
    }

    async fn signal_vm(&mut self, hosts: &[NodeDescription]) -> Result<(), Failure> {
        let vms = try_join_all(hosts.iter().map(|host| find_vm_processes(&host.data_dir))).await?;
        let vms: Vec<_> = (hosts.iter().zip(&vms))
            .flat_map(|(host, vms)| vms.iter().map(move |vm| (host, vm)))
            .collect();
        let Some((host, vm)) = vms.choose(&mut self.rng) else { return Ok(()) };
        self.record_start(&vm.key.to_string());
        if self.fault.kind == FaultKind::KillVm {
            self.injector.losses.lock().add_killed_vm(&vm.key, &host.id);
            return Ok(vm.send_signal(Signal::KILL)?);
        }
        vm.send_signal(Signal::STOP)?;
        sleep_until(self.get_end_time()).await;
        Ok(vm.send_signal(Signal::CONT)?)
    }

    fn draw_store_profile(&mut self) -> StoreProfile {
        let (rng, mut profile) = (&mut self.rng, create_store_profile());
        match (self.fault.kind, rng.random_range(0..3)) {
            (FaultKind::SlowStore, 0) => {
                let bandwidth = Some(ByteSize::kb(rng.random_range(10..500)));
                (profile.upload_bandwidth, profile.download_bandwidth) = (bandwidth, bandwidth);
            }
            (FaultKind::SlowStore, 1) => {
                let latency = Latency::Constant(Duration::from_millis(rng.random_range(200..2000)));
                (profile.get_latency, profile.put_latency) = (latency, latency);
            }
            (FaultKind::SlowStore, _) => {
                (profile.stall_probability, profile.stall_duration) = (0.3, self.fault.duration);
            }
            (_, 0) => profile.error_probability = 1.0,
            (_, 1) => profile.error_probability = rng.random_range(0.1..0.7),
            (_, _) => (profile.prefix_get_rate, profile.prefix_put_rate) = (Some(1), Some(1)),
        }
        profile
    }

    async fn degrade_store(&mut self, store: &NodeDescription) -> Result<(), Failure> {
        let (cluster, profile) = (&self.injector.cluster, self.draw_store_profile());
        let Some(_guards) = self.lock_nodes(std::slice::from_ref(store)).await else {
            return Ok(());
        };
        cluster.wait_for_node(&store.id).await?;
        let admin = cluster.get_description().create_store_admin(create_runtime())?;
        self.record_start(&store.id);
        admin.set_profile(&profile).await.map_err(io::Error::other)?;
        sleep_until(self.get_end_time()).await;
        Ok(admin.set_profile(&create_store_profile()).await.map_err(io::Error::other)?)
    }
}
