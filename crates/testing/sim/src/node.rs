//! Starting, stopping and supervising the processes of replicas and hosts.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future;
use parking_lot::Mutex;
use sandplane_consensus::ReplicaConfig;
use sandplane_coordinator::{ApiTokens, Coordinator, CoordinatorConfig};
use sandplane_host::{Agent, AgentError, HostConfig};
use sandplane_lifecycle::TimelineId;
use sandplane_protocol::node::Fenced;
use sandplane_runtime_sim::{Machine, Process, SimStore};
use sandplane_testpoint::record_coverage;
use sandplane_vm_sim::Faults;

use crate::cluster::create_token;
use crate::monitor::Obstacle;
use crate::{Cluster, Invariant, Node};

/// Delay after which a node that exited by itself is started again, as a service manager would.
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// The machine of a replica or host.
pub(crate) struct Server {
    pub(crate) machine: Machine,
    state: Mutex<ServerState>,
}

#[derive(Default)]
struct ServerState {
    /// Whether the node should be running.
    is_enabled: bool,
    /// The coordinator or the agent.
    process: Option<Process>,
    /// On a host, the process that runs the VMs, which outlives agents.
    vm_process: Option<Process>,
    coordinator: Option<Coordinator>,
    faults: Faults,
    has_wrong_store: bool,
    abandoned_timeline: Option<TimelineId>,
    /// Is kept in memory, apart from the disk.
    restart_proof: Option<sandplane_consensus::RestartProof>,
    are_syncs_failing: bool,
    /// Whether a disk fault or a shutdown since the start of `process` explains its exit.
    may_exit: bool,
}

impl Server {
    pub(crate) fn new(machine: Machine, vm_process: Option<Process>) -> Self {
        Self { machine, state: Mutex::new(ServerState { vm_process, ..ServerState::default() }) }
    }
}

/// Why a node's process ended by itself.
struct Exit {
    cause: String,
    is_expected: bool,
}

impl Cluster {
    /// Returns a running replica's coordinator, once it has loaded its disk.
    pub fn get_coordinator(&self, node: Node) -> Option<Coordinator> {
        self.get_server(node).state.lock().coordinator.clone()
    }

    /// Returns `false` between [`Self::kill_node`] and [`Self::start_node`].
    pub fn is_enabled(&self, node: Node) -> bool {
        self.get_server(node).state.lock().is_enabled
    }

    /// Returns whether the process of `node` exists and is not paused.
    pub(crate) fn is_running(&self, node: Node) -> bool {
        self.get_server(node).state.lock().process.as_ref().is_some_and(|it| !it.is_paused())
    }

    /// Starts a replica or host agent unless it is running, and boots its machine if it is off.
    pub fn start_node(&self, node: Node) {
        let node = self.resolve_node(node);
        let server = self.get_server(node);
        let mut state = server.state.lock();
        state.is_enabled = true;
        if state.process.is_some() {
            return;
        }
        if let Node::Host(number) = node
            && !server.machine.is_powered()
        {
            let vm_process = state.vm_process.insert(server.machine.start_process());
            self.get_vms(number).set_runtime(vm_process.runtime());
        }
        state.may_exit = state.faults.is_disk_full || state.are_syncs_failing;
        let process = state.process.insert(server.machine.start_process()).clone();
        process.runtime().spawn_detached(self.clone().supervise_node(node, process.clone()));
        drop(state);
        if let Node::Host(number) = node {
            self.monitor().leases.lock().observe_agent_start(number, self.world().now());
        }
        self.observe_replicas();
    }

    /// Kills a replica or host agent until [`Self::start_node`]. A host's VMs keep running.
    pub fn kill_node(&self, node: Node) {
        let node = self.resolve_node(node);
        self.get_server(node).state.lock().is_enabled = false;
        self.kill_process(node);
    }

    fn kill_process(&self, node: Node) {
        let (process, _coordinator) = {
            let state = &mut *self.get_server(node).state.lock();
            (mem::take(&mut state.process), mem::take(&mut state.coordinator))
        };
        if let Some(process) = process {
            process.kill();
        }
        match node {
            Node::Host(number) => {
                self.monitor().leases.lock().observe_agent_end(number, self.world().now());
            }
            _ => self.observe_replicas(),
        }
    }

    /// Like [`Self::kill_node`], but also kills the VMs and damages unsynced writes.
    pub fn cut_power(&self, node: Node) {
        let node = self.resolve_node(node);
        self.get_machine(node).lose_power();
        self.get_server(node).state.lock().restart_proof = None;
        self.kill_node(node);
        if let Node::Host(number) = node {
            self.get_vms(number).lose_power();
        }
    }

    /// Pauses or resumes a replica or host agent, and separately a host's VMs.
    pub fn set_paused(&self, node: Node, is_paused: bool, are_vms_paused: bool) {
        let node = self.resolve_node(node);
        let state = self.get_server(node).state.lock();
        for (process, is_paused) in
            [(&state.process, is_paused), (&state.vm_process, are_vms_paused)]
        {
            match process {
                Some(process) if is_paused => process.pause(),
                Some(process) => process.resume(),
                None => {}
            }
        }
        drop(state);
        let Node::Host(number) = node else { return self.observe_replicas() };
        let agents = &mut self.monitor().leases.lock().agents;
        agents.set_obstacle(Obstacle::HostCutOff(number), is_paused, self.world().now());
    }

    /// Sets whether `node` has the endpoint of another store. A change restarts its process.
    pub fn set_wrong_store(&self, node: Node, has_wrong_store: bool) {
        let node = self.resolve_node(node);
        let needs_restart = {
            let state = &mut *self.get_server(node).state.lock();
            let is_changed =
                mem::replace(&mut state.has_wrong_store, has_wrong_store) != has_wrong_store;
            is_changed && state.is_enabled && state.process.is_some()
        };
        if needs_restart {
            self.kill_process(node);
            self.start_node(node);
        }
    }

    /// Returns whether `node` has the endpoint of the wrong store.
    pub fn has_wrong_store(&self, node: Node) -> bool {
        self.get_server(node).state.lock().has_wrong_store
    }

    /// Restarts a replica with `timeline` as its [`CoordinatorConfig::abandoned_timeline`].
    pub fn restart_with_abandoned_timeline(&self, node: Node, timeline: Option<TimelineId>) {
        self.get_server(node).state.lock().abandoned_timeline = timeline;
        self.kill_process(node);
        self.start_node(node);
    }

    fn select_store(&self, node: Node) -> &SimStore {
        match self.has_wrong_store(node) {
            true => self.get_wrong_store(),
            false => self.store(),
        }
    }

    /// Replaces the faults of a host's VM driver. Only `is_disk_full` applies to a replica.
    pub fn set_local_faults(&self, node: Node, faults: Faults) {
        let server = self.get_server(node);
        let mut state = server.state.lock();
        state.faults = faults;
        state.may_exit |= faults.is_disk_full;
        server.machine.disk().set_full(faults.is_disk_full);
        if let Node::Host(number) = node {
            self.get_vms(number).set_faults(faults);
        }
    }

    /// Makes the syncs of a replica's files fail, or succeed again.
    pub fn set_syncs_failing(&self, node: Node, are_syncs_failing: bool) {
        let server = self.get_server(node);
        let mut state = server.state.lock();
        state.are_syncs_failing = are_syncs_failing;
        state.may_exit |= are_syncs_failing;
        server.machine.disk().set_syncs_failing(are_syncs_failing);
    }

    /// Shuts a replica down as SIGTERM does, and kills it after at most `timeout`.
    pub async fn shut_down_replica(&self, node: Node, timeout: Duration) {
        let shutdown = {
            let state = &mut *self.get_server(node).state.lock();
            (state.is_enabled, state.may_exit) = (false, true);
            state.process.as_ref().zip(state.coordinator.clone()).map(|(process, coordinator)| {
                let (sender, finished) = oneshot::channel::<()>();
                let cluster = self.clone();
                process.runtime().spawn_detached(async move {
                    let proof = coordinator.shut_down().await;
                    cluster.get_server(node).state.lock().restart_proof = proof;
                    drop(sender);
                });
                finished
            })
        };
        if let Some(finished) = shutdown {
            future::select(finished, self.world().sleep(timeout)).await;
        }
        self.kill_node(node);
    }

    async fn supervise_node(self, node: Node, process: Process) {
        self.record_event(None, format_args!("starts"));
        let Exit { cause, is_expected } = match node {
            Node::Host(number) => self.run_agent(number, &process).await,
            _ => {
                let cause = self.run_coordinator(node, &process).await;
                Exit { cause, is_expected: self.get_server(node).state.lock().may_exit }
            }
        };
        self.record_event(None, format_args!("exits: {cause}"));
        record_coverage("node_exited_after_error");
        if !is_expected {
            let message = format!("{node} exited although no fault explains it: {cause}");
            self.report_violation(Invariant::Process, "unexpected_exit", None, message);
        }
        self.kill_process(node);
        self.operator_runtime().spawn_detached(async move {
            self.world().sleep(RESTART_DELAY).await;
            if self.is_enabled(node) {
                self.start_node(node);
            }
        });
    }

    pub(crate) fn create_replica_config(&self, node: Node) -> ReplicaConfig {
        let peers = (1..).zip(self.list_replicas().map(Node::to_url)).collect();
        let id = self.list_replicas().take_while(|&other| other != node).count() as u64 + 1;
        let replica = ReplicaConfig::new(id, peers, create_token("node"));
        ReplicaConfig { tuning: self.config().tuning.clone(), ..replica }
    }

    /// Returns the address at which `replica` would reach the store of `node`.
    fn format_store_address(&self, node: Node, replica: Node) -> String {
        let has_wrong_store = self.has_wrong_store(node);
        format!("{replica}/{}", if has_wrong_store { "wrong-store" } else { "store" })
    }

    /// Returns the error that ended the coordinator.
    async fn run_coordinator(&self, node: Node, process: &Process) -> String {
        let settings = self.config();
        let backup = self.monitor().state.lock().backup.clone();
        let recovery = self.monitor().state.lock().recovery_options;
        let abandoned_timeline = self.get_server(node).state.lock().abandoned_timeline;
        let restart_proof = self.get_server(node).state.lock().restart_proof.take();
        let config = CoordinatorConfig {
            replica: ReplicaConfig { backup, restart_proof, ..self.create_replica_config(node) },
            api_tokens: ApiTokens::new(create_token("api")),
            timeouts: settings.timeouts,
            segments_per_base: settings.segments_per_base,
            pressure_idle_time: settings.pressure_idle_time,
            sweep_interval: settings.sweep_interval,
            deleted_retention: settings.deleted_retention,
            awaits_activations: settings.awaits_activations,
            abandoned_timeline,
            store_address: self.format_store_address(node, node),
            recovery,
            max_requests: settings.max_requests,
            supported_rules: self.start_release(node),
        };
        let machine = process.machine();
        let (disk, store) = (Arc::new(machine.disk()), self.select_store(node).connect(machine));
        let coordinator = match Coordinator::start(config, process.runtime(), disk, store).await {
            Ok(coordinator) => coordinator,
            Err(error) => return error.to_string(),
        };
        process.serve(&node.to_url(), coordinator.router());
        self.get_server(node).state.lock().coordinator = Some(coordinator.clone());
        coordinator.wait_for_failure().await.to_string()
    }

    async fn run_agent(&self, number: usize, process: &Process) -> Exit {
        let (settings, url) = (self.config(), Node::Host(number).to_url());
        let supported_rules = self.start_release(Node::Host(number));
        let config = HostConfig {
            id: self.get_host_id(number),
            zone: settings.get_zone(Node::Host(number)),
            url: url.clone(),
            coordinator_urls: self.list_replicas().map(Node::to_url).collect(),
            host_tokens: create_token("node").derive_host_token(&self.get_host_id(number)).into(),
            metrics_tokens: Default::default(),
            capacity: settings.capacity,
            platform: None,
            eviction_grace_period: settings.eviction_grace_period,
            migrates_vms: settings.migrates_vms,
            migration_read_bytes: settings.migration_read_bytes,
            checkpoints: settings.checkpoints,
            store_address: self.format_store_address(Node::Host(number), Node::Replica(1)),
            snapshot: settings.engine.clone(),
            restore_mode: settings.restore_mode,
            cache_bytes: settings.cache_bytes,
            cache_purge_interval: settings.get_cache_purge_interval(),
            max_requests: sandplane_host::DEFAULT_MAX_REQUESTS,
            supported_rules,
        };
        let driver = self.get_vms(number).create_driver(process.runtime());
        let store = self.select_store(Node::Host(number)).connect(process.machine());
        let disk = Arc::new(process.machine().disk());
        let runtime = self.get_peer_links().create_host_runtime(process);
        let agent = Agent::start(config, runtime, driver, store, disk.clone(), disk);
        process.serve(&url, agent.router());
        let error = agent.wait_for_failure().await;
        let is_expected = match error {
            AgentError::Fenced(Fenced::StateRestored) => {
                self.monitor().state.lock().backup.is_some()
            }
            AgentError::Fenced(Fenced::UnsupportedRules) => {
                self.read_committed_state(|state| state.rules_version() > supported_rules)
            }
            AgentError::Fenced(Fenced::MissedRemoval) => self.read_committed_state(|state| {
                let host = state.get_host(&self.get_host_id(number));
                state.has_removed_records()
                    && host.is_some_and(|it| it.state() == sandplane_lifecycle::HostState::Lost)
            }),
            _ => matches!(error, AgentError::ListVms(_)),
        };
        Exit { is_expected, cause: error.to_string() }
    }
}
