//! Sets up each implementation.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use sandplane_local_store::{Store, StoreConfig};
use sandplane_runtime::{Disk, ObjectStore, Runtime};
use sandplane_runtime_sim::{MachineConfig, SimStore, Simulation};
use sandplane_runtime_tokio::{
    DirectoryDisk, S3Config, S3Credentials, S3Store, bind_listener, create_runtime, serve,
};
use sandplane_throttle::{ByteSize, StoreProfile};

const SEED_COUNT: u64 = 5;
/// Turns a hang into a failure.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

/// The runtime traits of one process.
pub(crate) struct Environment {
    pub(crate) runtime: Runtime,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) store: Arc<dyn ObjectStore>,
    server_factory: Box<dyn Fn(Router) -> Server>,
}

/// A running HTTP server.
pub(crate) struct Server {
    pub(crate) url: String,
    /// Closes the server's listener and connections, as the end of its process does.
    pub(crate) kill: Box<dyn FnOnce()>,
}

impl Environment {
    pub(crate) fn start_server(&self, router: Router) -> Server {
        (self.server_factory)(router)
    }
}

/// Limits downloads, so that a body measurably follows its first byte.
fn create_store_profile() -> StoreProfile {
    StoreProfile { download_bandwidth: Some(ByteSize::mb(50)), ..StoreProfile::default() }
}

fn start_real_server(router: Router) -> Server {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let task = tokio::runtime::Handle::current().spawn(serve(listener, router, pending()));
    Server { url, kill: Box::new(move || task.abort()) }
}

pub(crate) fn run_real(test: impl AsyncFn(Environment)) {
    let directory = tempfile::tempdir().unwrap();
    let executor =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    executor.unwrap().block_on(async {
        let runtime = create_runtime();
        let credentials = S3Credentials::new("contract-key", "contract-secret");
        let store_config = StoreConfig {
            data_directory: directory.path().join("store"),
            bucket: "contract".to_owned(),
            credentials: credentials.clone(),
            admin_token: "contract-admin-token".parse().unwrap(),
            profile: create_store_profile(),
        };
        let store = Store::open(store_config, runtime.clone()).await.unwrap();
        // A developer can name another S3 server that has the same bucket and credentials.
        let endpoint = std::env::var("SANDPLANE_CONTRACT_S3_ENDPOINT")
            .unwrap_or_else(|_| start_real_server(store.router()).url);
        let environment = Environment {
            runtime: runtime.clone(),
            disk: Arc::new(DirectoryDisk::open(directory.path().join("disk")).unwrap()),
            store: Arc::new(
                S3Store::new(S3Config::new(Some(endpoint), "contract", credentials)).unwrap(),
            ),
            server_factory: Box::new(start_real_server),
        };
        runtime.timeout(TEST_TIMEOUT, test(environment)).await.unwrap();
    });
}

pub(crate) fn run_simulated(test: impl AsyncFn(Environment)) {
    for seed in 0..SEED_COUNT {
        let simulation = Simulation::new(seed).with_time_limit(TEST_TIMEOUT);
        let world = simulation.world();
        let machine = world.add_machine("client", MachineConfig::default());
        let process = machine.start_process();
        let profile = create_store_profile();
        let store = SimStore::new(
            &world,
            sandplane_runtime_sim::StoreConfig { profile, ..Default::default() },
        )
        .unwrap();
        let server_count = AtomicUsize::new(0);
        let server_factory = Box::new(move |router| {
            let name = format!("server-{}", server_count.fetch_add(1, Ordering::Relaxed));
            let (process, url) = (world.start_process(&name), format!("http://{name}"));
            process.serve(&url, router);
            Server { url, kill: Box::new(move || process.kill()) }
        });
        simulation.block_on(test(Environment {
            runtime: process.runtime(),
            disk: Arc::new(machine.disk()),
            store: store.connect(&machine),
            server_factory,
        }));
    }
}
