//! Leases while the leader cannot grant them, and while every reply is late.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use sandplane_client::Device;
use sandplane_lifecycle::{LeaseState, Timeouts};
use sandplane_local_cluster::{ClusterError, ProxyFactory};
use sandplane_runtime_tokio::bind_listener;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep};

use crate::support::{REPLICA_IDS, SECOND, Sandbox, TestCluster};

/// The proxies' own threads. On a test's thread, its process spawns and comparisons would add to the delay.
static PROXY_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
});

/// Proxies that delay the requests of hosts to coordinators, and lose none.
#[derive(Debug, Default)]
struct SlowNetwork {
    delay: Arc<Mutex<Duration>>,
    /// Whether the requests between coordinators are delayed as well.
    delays_replicas: bool,
}

impl ProxyFactory for SlowNetwork {
    fn create_proxy(
        &self,
        source: Option<&str>,
        target: &str,
        address: SocketAddr,
    ) -> Result<SocketAddr, ClusterError> {
        let is_from_replica = source.is_some_and(|id| REPLICA_IDS.contains(&id));
        if !REPLICA_IDS.contains(&target) || (is_from_replica && !self.delays_replicas) {
            return Ok(address);
        }
        let _guard = PROXY_RUNTIME.enter();
        let listener = bind_listener(([127, 0, 0, 1], 0).into())?;
        let (proxy_address, delay) = (listener.local_addr()?, self.delay.clone());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(forward_connection(stream, address, delay.clone()));
            }
        });
        Ok(proxy_address)
    }
}

async fn forward_connection(
    mut source: TcpStream,
    address: SocketAddr,
    delay: Arc<Mutex<Duration>>,
) -> io::Result<()> {
    let mut target = TcpStream::connect(address).await?;
    let (mut source_reader, mut source_writer) = source.split();
    let (mut target_reader, mut target_writer) = target.split();
    let forward_requests = async {
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = source_reader.read(&mut buffer).await? {
            let delay = *delay.lock();
            sleep(delay).await;
            // A request that its sender has cancelled never arrives.
            if matches!(source_reader.peek(&mut [0]).now_or_never(), Some(Ok(0) | Err(_))) {
                break;
            }
            target_writer.write_all(&buffer[..length]).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = forward_requests => result,
        result = tokio::io::copy(&mut target_reader, &mut source_writer) => result.map(drop),
    }
}

fn create_timeouts(lease_duration: Duration) -> Timeouts {
    let host_lost_timeout = lease_duration + SECOND;
    Timeouts { suspect_timeout: SECOND, lease_duration, host_lost_timeout, ..Timeouts::default() }
}

/// Returns a sandbox with a write that a rollback would lose, unless a background checkpoint runs.
async fn create_unsaved_sandbox(cluster: &TestCluster) -> Sandbox {
    let mut sandbox = Sandbox::create(&cluster.client, "unsaved").await;
    sandbox.checkpoint().await;
    sandbox.write(Device::Disk, 0, 100).await;
    sandbox
}

async fn assert_no_lease_expired(cluster: &TestCluster, sandbox: &mut Sandbox) {
    sandbox.accept_rollback().await;
    assert_eq!(sandbox.session.rollback_count, 0);
    sandbox.verify().await;
    // A renewal can follow an expiry before any client has seen it.
    for id in REPLICA_IDS {
        for line in cluster.read_log(id).lines().filter(|line| line.contains("DegradeLease")) {
            assert!(line.contains("state: Suspect"), "replica {id}: {line}");
        }
    }
}

#[tokio::test]
async fn quorum_loss_expires_no_lease() {
    let timeouts = create_timeouts(6 * SECOND);
    let cluster = TestCluster::start_without_checkpoints(|it| it.timeouts = timeouts).await;
    let mut sandbox = create_unsaved_sandbox(&cluster).await;
    let leader = cluster.find_leader().await;
    let followers = REPLICA_IDS.into_iter().filter(|id| *id != leader);
    for id in followers.clone() {
        cluster.kill_node(id).await.unwrap();
    }
    sleep(timeouts.silence_before(LeaseState::Lost) + 6 * SECOND).await;
    followers.for_each(|id| cluster.restart_node(id).unwrap());
    assert_no_lease_expired(&cluster, &mut sandbox).await;
}

#[tokio::test]
async fn pause_of_the_leader_expires_no_lease() {
    let timeouts = create_timeouts(6 * SECOND);
    let cluster = TestCluster::start_without_checkpoints(|it| it.timeouts = timeouts).await;
    let mut sandbox = create_unsaved_sandbox(&cluster).await;
    let leader = cluster.find_leader().await;
    // The followers are paused for longer than the leader, so that its term continues.
    let followers = REPLICA_IDS.into_iter().filter(|id| *id != leader);
    followers.clone().chain([&*leader]).for_each(|id| cluster.pause_node(id).unwrap());
    sleep(timeouts.silence_before(LeaseState::Lost)).await;
    cluster.continue_node(&leader).unwrap();
    sleep(SECOND).await;
    followers.for_each(|id| cluster.continue_node(id).unwrap());
    assert_no_lease_expired(&cluster, &mut sandbox).await;
}

/// Above the heartbeat interval, the suspect timeout and every retry interval.
const LATENCY: Duration = Duration::from_millis(2200);
const SLOW_LEASE_DURATION: Duration = Duration::from_secs(12);

async fn start_cluster_behind(network: &Arc<SlowNetwork>) -> TestCluster {
    TestCluster::start_without_checkpoints(|options| {
        options.timeouts = create_timeouts(SLOW_LEASE_DURATION);
        options.proxy_factory = Some(network.clone());
    })
    .await
}

#[tokio::test]
async fn late_grants_keep_guests_running() {
    let network = Arc::default();
    let cluster = start_cluster_behind(&network).await;
    let mut sandbox = create_unsaved_sandbox(&cluster).await;
    // This handle fails instead of resuming the session.
    sandbox.guest = sandbox.open_bound_guest();
    *network.delay.lock() = LATENCY;
    let end_time = Instant::now() + SLOW_LEASE_DURATION + LATENCY;
    while Instant::now() < end_time {
        sandbox.write(Device::Memory, 0, 100).await;
        sleep(SECOND / 10).await;
    }
    assert!(!cluster.read_log(sandbox.get_host().as_str()).contains("lease expired"));
    assert_no_lease_expired(&cluster, &mut sandbox).await;
}

#[tokio::test]
async fn late_replies_complete_a_registration_and_reports() {
    let network = Arc::default();
    let cluster = start_cluster_behind(&network).await;
    let sandbox = create_unsaved_sandbox(&cluster).await;
    let other_host = cluster.get_other_host(&sandbox.get_host());
    cluster.kill_node(other_host.as_str()).await.unwrap();
    *network.delay.lock() = LATENCY;
    tokio::join!(cluster.restart_and_wait(other_host.as_str()), sandbox.evict());
    *network.delay.lock() = Duration::ZERO;
    sandbox.verify().await;
}

#[tokio::test]
async fn replicas_work_at_a_latency_above_the_election_timeout() {
    let network = Arc::new(SlowNetwork { delays_replicas: true, ..SlowNetwork::default() });
    let cluster = start_cluster_behind(&network).await;
    let mut sandbox = create_unsaved_sandbox(&cluster).await;
    *network.delay.lock() = Duration::from_millis(600);
    // By then nothing remains of the quorum's earlier acknowledgements.
    sleep(2 * SECOND).await;
    sandbox.checkpoint().await;
    sandbox.write(Device::Disk, 0, 100).await;
    assert_no_lease_expired(&cluster, &mut sandbox).await;
}
