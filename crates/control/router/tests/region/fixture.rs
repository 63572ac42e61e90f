//! Clusters that share a bucket, and routers in front of them.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use axum::routing::post;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use sandplane_client::{Client, ClientConfig};
use sandplane_consensus::ReplicaConfig;
use sandplane_coordinator::{
    ApiTokens, Coordinator, CoordinatorConfig, RecoveryOptions, create_empty_backup,
};
use sandplane_lifecycle::{ClusterState, HostState, SessionId, SnapshotOrigin, TimelineId, VmSize};
use sandplane_load::{FleetConfig, SyntheticFleet};
use sandplane_protocol::Token;
use sandplane_protocol::api::{CreateSession, Template};
use sandplane_protocol::node::{FindStoreMarker, GetTrustedStoreId};
use sandplane_protocol::rpc::{Message, Rpc};
use sandplane_router::{
    AdditionError, RouterConfig, add_cells, create_router, follow_first_cell, synchronize_cells,
};
use sandplane_runtime::Runtime;
use sandplane_runtime_sim::{
    Machine, MachineConfig, Process, SimStore, Simulation, StoreConfig, World,
};
use sandplane_snapshot::{EngineConfig, ImageCapture, SnapshotEngine, UploadRequest};
use sandplane_vm::Geometry;

pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const MAX_CELL_REQUESTS: usize = 32;
const REPLICA_COUNT: usize = 3;

fn create_token(role: &str) -> Token {
    format!("{role}-0123456789abcdef").parse().unwrap()
}

pub(crate) fn create_request(id: &SessionId) -> CreateSession {
    CreateSession {
        memory_bytes: Some(4096),
        disk_bytes: Some(4096),
        ..CreateSession::new(id.clone())
    }
}

pub(crate) fn run_test(cluster_count: usize, test: impl AsyncFnOnce(&Fixture)) {
    let simulation = Simulation::new(0);
    simulation
        .block_on(async { test(&Fixture::start(simulation.world(), cluster_count).await).await });
}

pub(crate) struct Cluster {
    world: World,
    store: SimStore,
    name: String,
    pub(crate) machines: Vec<Machine>,
    replicas: RefCell<Vec<Option<(Process, Coordinator)>>>,
    /// What the replicas start from if their disks are empty.
    backup: RefCell<Option<Bytes>>,
    abandoned_timeline: Cell<Option<TimelineId>>,
    host: RefCell<Option<Process>>,
    host_count: Cell<u32>,
    pub(crate) client: Client,
}

impl Cluster {
    async fn start(world: &World, store: &SimStore, runtime: &Runtime, number: usize) -> Self {
        let name = format!("cell{number}");
        let machines: Vec<_> = (1..=REPLICA_COUNT)
            .map(|id| world.add_machine(&format!("{name}-{id}"), MachineConfig::default()))
            .collect();
        let urls = machines.iter().map(|machine| format!("http://{}", machine.name())).collect();
        let cluster = Self {
            world: world.clone(),
            store: store.clone(),
            name,
            machines,
            replicas: RefCell::new(vec![None; REPLICA_COUNT]),
            backup: RefCell::default(),
            abandoned_timeline: Cell::default(),
            host: RefCell::default(),
            host_count: Cell::new(0),
            client: Client::new(runtime.clone(), ClientConfig::new(urls, create_token("api")))
                .unwrap(),
        };
        cluster.start_replicas().await;
        cluster.start_host().await;
        cluster
    }

    pub(crate) async fn start_replica(&self, index: usize) {
        let (process, urls) = (self.machines[index].start_process(), self.client.get_urls());
        let replica = ReplicaConfig::new(
            index as u64 + 1,
            (1..).zip(urls.to_vec()).collect(),
            create_token("node"),
        );
        let config = CoordinatorConfig {
            recovery: RecoveryOptions { allows_import: true, ..RecoveryOptions::default() },
            replica: ReplicaConfig { backup: self.backup.borrow().clone(), ..replica },
            api_tokens: ApiTokens::new(create_token("api")),
            timeouts: Default::default(),
            segments_per_base: sandplane_coordinator::DEFAULT_SEGMENTS_PER_BASE,
            sweep_interval: 2 * SECOND,
            deleted_retention: SECOND,
            awaits_activations: false,
            abandoned_timeline: self.abandoned_timeline.get(),
            store_address: "store".to_owned(),
            max_requests: sandplane_coordinator::DEFAULT_MAX_REQUESTS,
            pressure_idle_time: sandplane_coordinator::DEFAULT_PRESSURE_IDLE_TIME,
            supported_rules: sandplane_lifecycle::RulesVersion::LATEST,
        };
        let (runtime, machine) = (process.runtime(), process.machine());
        let (disk, store) = (Arc::new(machine.disk()), self.store.connect(machine));
        let coordinator =
            runtime.spawn(Coordinator::start(config, runtime.clone(), disk, store)).await.unwrap();
        process.serve(&urls[index], coordinator.router());
        let replica = coordinator.clone();
        let read_leader_state =
            move || replica.is_leader().then(|| replica.read_state(Clone::clone));
        let tokens = create_token("api").into();
        runtime.spawn_detached(follow_first_cell(runtime.clone(), tokens, read_leader_state));
        self.replicas.borrow_mut()[index] = Some((process, coordinator));
    }

    pub(crate) async fn start_replicas(&self) {
        join_all((0..REPLICA_COUNT).map(|index| self.start_replica(index))).await;
    }

    pub(crate) fn kill_replica(&self, index: usize) {
        self.replicas.borrow_mut()[index].take().unwrap().0.kill();
    }

    /// Starts a host with a new id.
    pub(crate) async fn start_host(&self) {
        let number = self.host_count.replace(self.host_count.get() + 1);
        let name = format!("{}-host{number}", self.name);
        let process = self.world.start_process(&name);
        let config = FleetConfig {
            client: ClientConfig::new(self.client.get_urls().to_vec(), create_token("api")),
            node_token: create_token("node"),
            url: format!("http://{name}"),
            host_numbers: number..number + 1,
            max_vms: 1000,
        };
        let fleet = loop {
            if let Ok(fleet) = SyntheticFleet::connect(process.runtime(), config.clone()).await {
                break fleet;
            }
        };
        // There is only one bucket, so the host confirms that of each import.
        let find_marker = post(async |_: Message<FindStoreMarker>| Message(true));
        let get_trusted_id = post(async |_: Message<GetTrustedStoreId>| {
            Message(<GetTrustedStoreId as Rpc>::Reply::None)
        });
        let routes = fleet.router().route(FindStoreMarker::PATH, find_marker);
        process.serve(&config.url, routes.route(GetTrustedStoreId::PATH, get_trusted_id));
        process.runtime().spawn_detached(async move { drop(fleet.run_hosts().await) });
        *self.host.borrow_mut() = Some(process);
        while !self.read_state(|state| state.hosts().any(|host| host.state() == HostState::Ready)) {
            self.world.sleep(SECOND / 10).await;
        }
    }

    /// Reads the state of a replica that runs, or an empty one.
    pub(crate) fn read_state<T>(&self, reader: impl FnOnce(&ClusterState) -> T) -> T {
        let replicas = self.replicas.borrow();
        let coordinator = replicas
            .iter()
            .flatten()
            .map(|(_, coordinator)| coordinator)
            .max_by_key(|it| it.is_leader());
        reader(
            &coordinator
                .map(|coordinator| coordinator.read_state(Clone::clone))
                .unwrap_or_default(),
        )
    }

    pub(crate) fn set_isolated(&self, is_isolated: bool) {
        self.machines
            .iter()
            .for_each(|machine| self.world.network().set_isolated(machine, is_isolated));
    }

    pub(crate) fn kill_host(&self) {
        self.host.borrow_mut().take().unwrap().kill();
    }

    /// Ends the host and the replicas, and erases the replicas' disks.
    pub(crate) fn erase(&self) {
        self.kill_host();
        for (index, machine) in self.machines.iter().enumerate() {
            self.kill_replica(index);
            machine.disk().erase();
        }
    }

    /// Loses all nodes, and recovers from the archived log, or from `backup` after the loss of that too.
    pub(crate) async fn recover(&self, backup: Option<Bytes>) {
        self.recover_replicas(backup).await;
        self.start_host().await;
    }

    /// Like [`Self::recover`], but starts no host, so the bucket of an import stays unconfirmed.
    pub(crate) async fn recover_replicas(&self, backup: Option<Bytes>) {
        let id = self.read_state(|state| state.id().cloned()).unwrap();
        self.erase();
        for key in self.store.list_keys().iter().filter(|_| backup.is_some()) {
            if key.starts_with(&format!("archive/{id}/")) {
                self.store.remove_object(key);
            }
        }
        *self.backup.borrow_mut() = Some(backup.unwrap_or_else(|| create_empty_backup(id)));
        self.start_replicas().await;
        while self.client.get_cell().await.is_err() {
            let hosts = self.read_state(|state| Vec::from_iter(state.hosts().cloned()));
            for host in hosts {
                self.client.confirm_host_lost(host.id(), host.incarnation()).await.ok();
            }
        }
    }

    /// Restarts the replicas with `--abandon-timeline timeline`, and waits until they have applied that.
    pub(crate) async fn abandon_timeline(&self, timeline: TimelineId) {
        self.abandoned_timeline.set(Some(timeline));
        (0..REPLICA_COUNT).for_each(|index| self.kill_replica(index));
        self.start_replicas().await;
        self.world.sleep(30 * SECOND).await;
        assert!(self.read_state(|state| state.is_timeline_abandoned(timeline)));
    }
}

pub(crate) struct Fixture {
    pub(crate) world: World,
    pub(crate) runtime: Runtime,
    /// Cell 1 and up, once they are added in this order.
    pub(crate) clusters: Vec<Cluster>,
}

impl Fixture {
    pub(crate) async fn start(world: World, cluster_count: usize) -> Self {
        let store = SimStore::new(&world, StoreConfig::default()).unwrap();
        let runtime = world.start_process("clients").runtime();
        let clusters = join_all(
            (1..=cluster_count).map(|number| Cluster::start(&world, &store, &runtime, number)),
        )
        .await;
        Self { world, runtime, clusters }
    }

    /// Adds the cluster at `index`. With 0 that founds the region.
    pub(crate) async fn add_cell(&self, index: usize) -> Result<(), AdditionError> {
        let clients = [self.clusters[index].client.clone()];
        add_cells(&self.clusters[0].client, &clients, &|_, _| async { Ok(()) }.boxed_local()).await
    }

    pub(crate) async fn synchronize(&self) -> Result<(), AdditionError> {
        synchronize_cells(&self.clusters[0].client, &|_, _| async { Ok(()) }.boxed_local()).await
    }

    /// Registers an empty build of template `name` in every cluster, with a tag that is named after `upload_id`.
    pub(crate) async fn add_build(&self, name: &str, upload_id: u64) {
        for (cluster, build) in self.clusters.iter().zip(self.upload_build(name, upload_id).await) {
            cluster.client.register_template(&build).await.unwrap();
        }
    }

    /// Stores the build of [`Self::add_build`], and returns its registration for each cluster.
    pub(crate) async fn upload_build(&self, name: &str, upload_id: u64) -> Vec<Template> {
        let mut builds = Vec::new();
        let process = self.world.start_process(&format!("builder-{name}-{upload_id}"));
        let (runtime, size) = (process.runtime(), VmSize { memory_bytes: 4096, disk_bytes: 4096 });
        for cluster in &self.clusters {
            let (store, status) = (
                cluster.store.connect(process.machine()),
                cluster.client.get_cluster().await.unwrap(),
            );
            let engine =
                SnapshotEngine::new(runtime.clone(), store, status.id, EngineConfig::default());
            engine.set_store_id(status.store_id.unwrap());
            let capture = ImageCapture::open(
                runtime.clone(),
                Geometry { size, page_bytes: 4096 },
                None,
                None,
            )
            .unwrap();
            let request = UploadRequest {
                origin: SnapshotOrigin::Template {
                    name: name.parse().unwrap(),
                    upload_id,
                    platform: None,
                },
                capture: Arc::new(capture),
                parent: None,
                template: None,
                reuse_stored_packs: false,
            };
            let build =
                Template::from_snapshot(&engine.upload(request).await.unwrap(), size).unwrap();
            let tags = [format!("v{upload_id}").parse().unwrap()].into();
            builds.push(Template { tags, ..build });
        }
        builds
    }

    /// Starts a router that knows only the cluster at `index`, and returns it with a client of it.
    pub(crate) fn start_router(&self, name: &str, index: usize) -> (Process, Client) {
        let (process, seed) = (self.world.start_process(name), &self.clusters[index].client);
        let config = RouterConfig {
            coordinator_urls: seed.get_urls().to_vec(),
            probe_tokens: create_token("api").into(),
            max_cell_requests: MAX_CELL_REQUESTS,
        };
        process.serve(&format!("http://{name}"), create_router(process.runtime(), config).unwrap());
        (process, self.connect(vec![format!("http://{name}")]))
    }

    /// Starts an E2B adapter at `http://e2b` in front of `router`.
    pub(crate) fn start_adapter(&self, router: &Client) -> Process {
        let process = self.world.start_process("e2b");
        let config = ClientConfig::new(router.get_urls().to_vec(), create_token("api"));
        let (domain, state) = ("example.com".to_owned(), sandplane_e2b::AdapterState::default());
        let routes = sandplane_e2b::create_router(process.runtime(), config, domain, state);
        process.serve("http://e2b", routes.unwrap());
        process
    }

    /// Returns a client whose calls end after 15 s.
    pub(crate) fn connect(&self, urls: Vec<String>) -> Client {
        let config = ClientConfig {
            timeout: 15 * SECOND,
            transfer_timeout: 15 * SECOND,
            ..ClientConfig::new(urls, create_token("api"))
        };
        Client::new(self.runtime.clone(), config).unwrap()
    }

    /// Sends `request_line`, a method and a URL, once. Returns the status and the JSON body.
    /// All requests have the same idempotency key for the E2B adapter.
    pub(crate) async fn send_request(
        &self,
        request_line: &str,
        body: serde_json::Value,
    ) -> (u16, serde_json::Value) {
        let (method, url) = request_line.split_once(' ').unwrap();
        let request = http::Request::builder()
            .method(method)
            .uri(url)
            .header("x-api-key", "api-0123456789abcdef")
            .header("idempotency-key", "key")
            .header("authorization", create_token("api").to_header_value());
        let response =
            self.runtime.send(request.body(body.to_string().into()).unwrap()).await.unwrap();
        let status = response.status().as_u16();
        let body =
            sandplane_protocol::json::read_body(response.into_body(), usize::MAX).await.unwrap();
        (status, serde_json::from_slice(&body).unwrap_or_default())
    }
}
