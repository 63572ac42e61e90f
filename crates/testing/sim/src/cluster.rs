//! The machines of a simulated cluster.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_client::{Client, ClientConfig};
use sandplane_lifecycle::{ClusterState, HostId, SessionId};
use sandplane_protocol::Token;
use sandplane_runtime::Runtime;
use sandplane_runtime_sim::{Machine, MachineConfig, Process, SimStore, World};
use sandplane_throttle::{InvalidProfile, StoreProfile};
use sandplane_vm_sim::VmMachine;

use crate::monitor::{Monitor, Obstacle};
use crate::node::Server;
use crate::peer_links::PeerLinks;
use crate::timeline::Timeline;
use crate::{ClusterConfig, Invariant, Node};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Cheaply cloned handle to a simulated cluster. Replicas and hosts are numbered from 1.
///
/// Methods that take a [`Node`] or a host number panic if it does not exist.
#[derive(Clone)]
pub struct Cluster(Arc<Shared>);

struct Shared {
    world: World,
    config: ClusterConfig,
    store: SimStore,
    /// Another bucket, which starts empty and has no faults.
    wrong_store: SimStore,
    /// The store's profile without faults.
    store_profile: Mutex<StoreProfile>,
    peer_links: PeerLinks,
    monitor: Arc<Monitor>,
    replicas: Vec<Server>,
    hosts: Vec<Server>,
    clients: Process,
    operator: Process,
}

/// Returns the token of `role` in every simulated cluster.
pub fn create_token(role: &str) -> Token {
    format!("simulated-{role}-token").parse().expect("the token is long enough")
}

impl Cluster {
    pub(crate) fn start(
        world: World,
        config: ClusterConfig,
        timeline: Timeline,
    ) -> Result<Self, InvalidProfile> {
        world.set_max_task_delay(config.max_task_delay);
        world.network().configure(|network| *network = config.network.clone());
        let store = SimStore::new(&world, config.store.clone())?;
        let wrong_store = SimStore::new(&world, config.store.clone())?;
        store.set_condition_ignored(config.is_condition_ignored);
        wrong_store.set_condition_ignored(config.is_condition_ignored);
        let add_machine = |node: Node| {
            let drift = config.clock_drifts_ppm.get(&node).copied();
            let clock_drift_ppm = drift.unwrap_or(config.machine.clock_drift_ppm);
            let machine = MachineConfig { clock_drift_ppm, ..config.machine.clone() };
            world.add_machine(&node.to_string(), machine)
        };
        let replicas = (1..=config.replica_count)
            .map(|number| Server::new(add_machine(Node::Replica(number)), None))
            .collect();
        let host_machines: Vec<_> =
            (1..=config.host_count).map(Node::Host).map(add_machine).collect();
        let peer_links = PeerLinks::new(store.clone(), &host_machines);
        let vm_processes: Vec<_> = host_machines.iter().map(Machine::start_process).collect();
        let monitor = Monitor::new(&world, &config, &store, &wrong_store, &vm_processes, timeline);
        let hosts = (host_machines.into_iter().zip(vm_processes))
            .map(|(machine, vm_process)| Server::new(machine, Some(vm_process)))
            .collect();
        let clients = add_machine(Node::Clients).start_process();
        let operator = world.start_process("operator");
        let store_profile = Mutex::new(config.store.profile.clone());
        let shared = Shared {
            world,
            config,
            store,
            wrong_store,
            store_profile,
            peer_links,
            monitor,
            replicas,
            hosts,
            clients,
            operator,
        };
        let cluster = Self(Arc::new(shared));
        cluster.list_servers().for_each(|node| cluster.start_node(node));
        Ok(cluster)
    }

    /// Returns the simulated world.
    pub fn world(&self) -> &World {
        &self.0.world
    }

    /// Returns the configuration.
    pub fn config(&self) -> &ClusterConfig {
        &self.0.config
    }

    pub(crate) fn get_peer_links(&self) -> &PeerLinks {
        &self.0.peer_links
    }

    /// Returns the object store.
    pub fn store(&self) -> &SimStore {
        &self.0.store
    }

    /// Returns the store of the nodes that have the wrong endpoint.
    pub fn get_wrong_store(&self) -> &SimStore {
        &self.0.wrong_store
    }

    pub(crate) fn get_store_profile(&self) -> StoreProfile {
        self.0.store_profile.lock().clone()
    }

    /// Replaces the profile of the store without faults. `profile` must be valid.
    pub(crate) fn set_store_profile(&self, profile: StoreProfile) {
        self.store().model().set_profile(profile.clone()).expect("the profile is valid");
        *self.0.store_profile.lock() = profile;
    }

    pub(crate) fn monitor(&self) -> &Arc<Monitor> {
        &self.0.monitor
    }

    /// Returns every replica and host.
    pub fn list_servers(&self) -> impl Iterator<Item = Node> + use<> {
        self.list_replicas().chain((1..=self.0.config.host_count).map(Node::Host))
    }

    /// Returns every replica.
    pub fn list_replicas(&self) -> impl Iterator<Item = Node> + use<> {
        (1..=self.0.config.replica_count).map(Node::Replica)
    }

    /// Replaces a role with a replica. The leader is one that believes it leads, or else replica 1.
    pub fn resolve_node(&self, node: Node) -> Node {
        let is_leader = |&node: &Node| self.get_coordinator(node).is_some_and(|it| it.is_leader());
        let find_leader = || self.list_replicas().find(is_leader).unwrap_or(Node::Replica(1));
        match node {
            Node::Leader => find_leader(),
            Node::Follower(number) => {
                let mut followers = self.list_replicas().filter(|&it| it != find_leader());
                followers.nth(number - 1).unwrap_or(node)
            }
            node => node,
        }
    }

    pub(crate) fn get_server(&self, node: Node) -> &Server {
        match self.resolve_node(node) {
            Node::Replica(number) => &self.0.replicas[number - 1],
            Node::Host(number) => &self.0.hosts[number - 1],
            node => panic!("{node} is not a replica or host"),
        }
    }

    /// Returns the machine of `node`.
    pub fn get_machine(&self, node: Node) -> &Machine {
        match node {
            Node::Clients => self.0.clients.machine(),
            node => &self.get_server(node).machine,
        }
    }

    /// Returns the VMs of host `number`.
    pub fn get_vms(&self, number: usize) -> &VmMachine {
        self.0.monitor.get_vm_machine(number)
    }

    /// Returns the id under which host `number` registers.
    pub fn get_host_id(&self, number: usize) -> HostId {
        Node::Host(number).to_string().parse().expect("a node's name is a valid host id")
    }

    /// Returns a runtime on [`Node::Clients`].
    pub fn client_runtime(&self) -> Runtime {
        self.0.clients.runtime()
    }

    /// Returns a runtime on a machine that no fault names.
    pub fn operator_runtime(&self) -> Runtime {
        self.0.operator.runtime()
    }

    /// Returns a client configuration with the default timeouts.
    pub fn create_client_config(&self) -> ClientConfig {
        ClientConfig::new(self.list_replicas().map(Node::to_url).collect(), create_token("api"))
    }

    /// Creates a client on `runtime` with the default timeouts.
    pub fn create_client(&self, runtime: Runtime) -> Client {
        Client::new(runtime, self.create_client_config()).expect("replica URLs are valid")
    }

    /// Reads the state after the last command that any replica has applied.
    pub fn read_committed_state<T>(&self, reader: impl FnOnce(&ClusterState) -> T) -> T {
        reader(&self.0.monitor.get_committed_state())
    }

    /// Declares that a script is about to silence hosts. Otherwise an intact VM may become
    /// unreachable only by the faults of [`crate::inject_faults`], and until 30 s after them.
    pub fn allow_lease_expiry(&self) {
        self.0.monitor.allow_lease_expiry();
        let now = self.world().now();
        self.0.monitor.leases.lock().agents.set_obstacle(Obstacle::AllHostsCutOff, true, now);
    }

    /// Fails the run, which stops after the current event.
    pub fn report_violation(
        &self,
        invariant: Invariant,
        rule: &'static str,
        session: Option<&SessionId>,
        message: impl Display,
    ) {
        self.0.monitor.report_violation(invariant, rule, session, message);
    }

    /// Adds a line to the timeline.
    pub fn record_event(&self, session: Option<&SessionId>, text: std::fmt::Arguments<'_>) {
        self.0.monitor.timeline.record(session, text);
    }

    /// Polls `check` until it succeeds. Returns its last error once true time reaches `deadline`.
    pub async fn wait_until<E>(
        &self,
        deadline: Duration,
        mut check: impl FnMut() -> Result<(), E>,
    ) -> Result<(), E> {
        loop {
            match check() {
                Err(_) if self.world().now() < deadline => self.world().sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }
}
