//! The cost of forks: their latency in simulated time, and their stored bytes.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use futures::future::join_all;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_client::Client;
use sandplane_lifecycle::SessionId;
use sandplane_protocol::api::{CreateSession, CreateSnapshot, ForkSession};
use sandplane_protocol::guest::Device;
use sandplane_sim::{Cluster, ClusterConfig, ClusterSimulation, RunOptions};
use sandplane_throttle::Latency;

const MEMORY_BYTES: u64 = 4 << 20;
/// What each session writes after its parent has filled the memory.
const CHANGE_BYTES: u64 = 64 << 10;
const FORK_COUNT: u64 = 100;
/// Longer than a collection takes.
const COLLECTION_DELAY: Duration = Duration::from_secs(15);

struct Family {
    cluster: Cluster,
    client: Client,
    root: SessionId,
}

/// Runs `steps` on an active session whose memory is full of unsaved, incompressible bytes.
fn run_family(cache_bytes: Option<u64>, steps: impl AsyncFnOnce(Family)) {
    let mut config = ClusterConfig { host_count: 8, ..ClusterConfig::default() };
    config.cache_bytes = cache_bytes.unwrap_or(config.cache_bytes);
    config.capacity.max_vms = 64;
    let latency = Latency::Constant(Duration::from_millis(30));
    (config.store.profile.get_latency, config.store.profile.put_latency) = (latency, latency);
    let simulation = ClusterSimulation::new(1, config, &RunOptions::default()).unwrap();
    let report = simulation.run(async |cluster| {
        cluster.wait_until_ready(Duration::from_secs(30)).await;
        let client = cluster.create_client(cluster.client_runtime());
        let family = Family { cluster: cluster.clone(), client, root: "root".parse().unwrap() };
        let (memory_bytes, disk_bytes) = (Some(MEMORY_BYTES), Some(4096));
        let request =
            CreateSession { memory_bytes, disk_bytes, ..CreateSession::new(family.root.clone()) };
        family.client.create_session(&request).await.unwrap();
        family.write_memory(&family.root, 0, MEMORY_BYTES).await;
        steps(family).await;
    });
    assert_eq!(report.violations, []);
}

fn list_ids(prefix: &str, count: u64) -> Vec<SessionId> {
    (0..count).map(|index| format!("{prefix}-{index}").parse().unwrap()).collect()
}

impl Family {
    async fn write_memory(&self, id: &SessionId, offset: u64, length: u64) {
        let mut data = vec![0; length as usize];
        ChaCha8Rng::seed_from_u64(self.cluster.client_runtime().random_u64()).fill_bytes(&mut data);
        self.client.open_guest(id).write(Device::Memory, offset, data.into()).await.unwrap();
    }

    async fn read_first_page(&self, id: &SessionId) {
        self.client.open_guest(id).read(Device::Memory, 0, 4096).await.unwrap();
    }

    async fn evict_session(&self, id: &SessionId) {
        let epoch = self.client.get_session(id).await.unwrap().epoch;
        self.client.evict_session(id, epoch).await.unwrap();
        self.client.wait_for_eviction(id, epoch).await.unwrap();
    }

    async fn measure_duration(&self, operation: impl Future) -> Duration {
        let start_time = self.cluster.world().now();
        operation.await;
        self.cluster.world().now() - start_time
    }

    async fn count_stored_bytes(&self) -> u64 {
        self.cluster.world().sleep(COLLECTION_DELAY).await;
        let store = self.cluster.store();
        let keys = store.list_keys().into_iter().filter(|key| key.contains("/sessions/"));
        keys.map(|key| store.get_object(&key).unwrap().len() as u64).sum()
    }
}

#[test]
fn hundred_forks_answer_within_a_second_and_store_only_their_changes() {
    run_family(None, async |family| {
        let (client, root) = (&family.client, &family.root);
        let request = ForkSession { ids: list_ids("fork", FORK_COUNT), ..ForkSession::default() };
        let fork_duration = family.measure_duration(async {
            assert_eq!(client.fork_session(root, &request).await.unwrap().start_errors, [].into());
            join_all(request.ids.iter().map(|id| family.read_first_page(id))).await
        });
        let fork_duration = fork_duration.await;
        join_all(request.ids.iter().map(|id| family.write_memory(id, 0, CHANGE_BYTES))).await;
        join_all(request.ids.iter().map(|id| family.evict_session(id))).await;
        let distinct_bytes = MEMORY_BYTES + FORK_COUNT * CHANGE_BYTES;
        let stored_ratio = family.count_stored_bytes().await as f64 / distinct_bytes as f64;

        let snapshot = client.create_snapshot(root, CreateSnapshot::new("named".parse().unwrap()));
        let snapshot = Some(snapshot.await.unwrap().name);
        let create_session = async |id: SessionId| {
            let request = CreateSession { snapshot: snapshot.clone(), ..CreateSession::new(id) };
            family.read_first_page(&client.create_session(&request).await.unwrap().id).await;
        };
        let creates = join_all(list_ids("child", FORK_COUNT).into_iter().map(create_session));
        let create_duration = family.measure_duration(creates).await;
        println!(
            "forks: {fork_duration:?}, creates: {create_duration:?}, stored: {stored_ratio:.3}"
        );
        assert!(fork_duration.max(create_duration) < Duration::from_secs(1));
        assert!(stored_ratio < 1.2);
    });
}

#[test]
fn cold_resume_and_stored_bytes_do_not_grow_with_the_depth_of_forks() {
    run_family(Some(0), async |family| {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (mut winner, mut durations) = (family.root.clone(), Vec::new());
        for depth in 1..=200 {
            let ids = list_ids(&format!("depth{depth}"), 2);
            let request = ForkSession { ids, idle: true, ..ForkSession::default() };
            family.client.fork_session(&winner, &request).await.unwrap();
            for id in [&winner, &request.ids[0]] {
                family.client.delete_session(id, None).await.unwrap();
            }
            winner = request.ids[1].clone();
            family.read_first_page(&winner).await;
            let offset = rng.random_range(0..MEMORY_BYTES / CHANGE_BYTES) * CHANGE_BYTES;
            family.write_memory(&winner, offset, CHANGE_BYTES).await;
            if [2, 200].contains(&depth) {
                family.evict_session(&winner).await;
                durations.push(family.measure_duration(family.read_first_page(&winner)).await);
            }
        }
        family.evict_session(&winner).await;
        let stored_ratio = family.count_stored_bytes().await as f64 / MEMORY_BYTES as f64;
        let lender_count = family.cluster.read_committed_state(|state| {
            state.list_session_ids().filter(|id| state.is_lender(id)).count()
        });
        println!("resumes: {durations:?}, stored: {stored_ratio:.3}, lenders: {lender_count}");
        assert!(durations[1] < durations[0].mul_f64(1.2));
        assert!(stored_ratio < 2.0);
        // Only the root and the last writer of each range still lend.
        assert!(lender_count as u64 <= 1 + MEMORY_BYTES / CHANGE_BYTES);
    });
}
