//! Steps that the scripts share.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sandplane_client::{Client, ClientError};
use sandplane_lifecycle::{ClusterState, SessionId, SessionState, SnapshotOrigin, VmSize};
use sandplane_protocol::api::{CreateSession, ResumeSession, Session, Template};
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_protocol::host_stream::{HostMessage, HostRequest};
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::host_messages::decode_host_message;
use sandplane_sim::{Cluster, ClusterConfig, ClusterSimulation, Node, RunOptions};
use sandplane_snapshot::UploadRequest;
use sandplane_throttle::Latency;
use sandplane_vm::Geometry;
use sandplane_workload::{Entropy, Extent, Fill, GeneratedCapture};

const SEED_COUNT: u64 = 3;
pub(crate) const RETENTION: Duration = Duration::from_secs(60);
const WAIT_TIMEOUT: Duration = Duration::from_secs(600);

/// The value that a client reads, and whether it had to accept a rollback first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Value {
    Current(u8),
    AfterConsent(u8),
}

/// A cluster of two hosts, and the session `id`.
pub(crate) struct Script {
    pub(crate) cluster: Cluster,
    pub(crate) client: Client,
    pub(crate) id: SessionId,
}

/// Returns the result of `steps` for each seed. The monitor's findings do not count, because the
/// scripts leave its fault model. `SANDPLANE_PRINT_TIMELINE=1` prints the events of each run.
pub(crate) fn run_script<T>(
    planted_bug: Option<&str>,
    steps: impl AsyncFn(&Script) -> T,
) -> Vec<T> {
    run_script_with_sweep_interval(planted_bug, 5 * RETENTION, steps)
}

pub(crate) fn run_script_with_sweep_interval<T>(
    planted_bug: Option<&str>,
    sweep_interval: Duration,
    steps: impl AsyncFn(&Script) -> T,
) -> Vec<T> {
    let config = ClusterConfig {
        host_count: 2,
        deleted_retention: RETENTION,
        sweep_interval,
        ..ClusterConfig::default()
    };
    run_script_with_config(planted_bug, config, steps)
}

pub(crate) fn run_script_with_config<T>(
    planted_bug: Option<&str>,
    config: ClusterConfig,
    steps: impl AsyncFn(&Script) -> T,
) -> Vec<T> {
    let options = RunOptions {
        planted_bug: planted_bug.map(str::to_owned),
        records_timeline: std::env::var_os("SANDPLANE_PRINT_TIMELINE").is_some(),
        ..RunOptions::default()
    };
    let run_seed = |seed| {
        let mut result = None;
        let simulation = ClusterSimulation::new(seed, config.clone(), &options).unwrap();
        let report = simulation.run_past_violations(async |cluster| {
            cluster.wait_until_ready(WAIT_TIMEOUT).await;
            cluster.create_client_engine().await;
            cluster.wait_for_first_segment().await;
            let client = cluster.create_client(cluster.client_runtime());
            let script = Script { cluster: cluster.clone(), client, id: "s".parse().unwrap() };
            result = Some(steps(&script).await);
        });
        report.timeline.iter().for_each(|entry| println!("seed {seed} {entry}"));
        result.unwrap_or_else(|| panic!("seed {seed}: {:?}", report.violations))
    };
    (0..SEED_COUNT).map(run_seed).collect()
}

/// Asserts that `steps` returns `expected` for each seed.
pub(crate) fn assert_result<T: PartialEq + std::fmt::Debug>(
    planted_bug: Option<&str>,
    steps: impl AsyncFn(&Script) -> T,
    expected: T,
) {
    for (seed, result) in run_script(planted_bug, steps).into_iter().enumerate() {
        assert_eq!(result, expected, "seed {seed}, planted bug {planted_bug:?}");
    }
}

impl Script {
    /// Creates the session, unless it exists.
    pub(crate) async fn create_session(&self) {
        let (memory_bytes, disk_bytes) = (Some(4096), Some(4096));
        let request =
            CreateSession { memory_bytes, disk_bytes, ..CreateSession::new(self.id.clone()) };
        self.client.create_session(&request).await.unwrap();
    }

    /// Creates the session, and saves it with `value` in its first byte.
    pub(crate) async fn create_idle_session(&self, value: u8) {
        self.create_session().await;
        self.write_value(value).await;
        self.evict_session().await;
    }

    pub(crate) async fn register_template(&self) -> Template {
        self.client.register_template(&self.upload_template(1).await).await.unwrap()
    }

    pub(crate) async fn upload_template(&self, upload_id: u64) -> Template {
        let size = VmSize { memory_bytes: 4096, disk_bytes: 4096 };
        let range = ByteRange { device: Device::Memory, offset: 0, length: size.memory_bytes };
        let extent = Extent { range, fill: Fill { key: 1, entropy: Entropy::MAX } };
        let (runtime, geometry) =
            (self.cluster.client_runtime(), Geometry { size, page_bytes: 4096 });
        let name = "base".parse().unwrap();
        let origin = SnapshotOrigin::Template { name, upload_id, platform: None };
        let capture = Arc::new(GeneratedCapture::new(runtime, geometry, &[extent]));
        let request = UploadRequest {
            origin,
            capture,
            parent: None,
            template: None,
            reuse_stored_packs: false,
        };
        let snapshot = self.cluster.create_client_engine().await.upload(request).await.unwrap();
        Template::from_snapshot(&snapshot, size).unwrap()
    }

    pub(crate) fn set_get_latency(&self, latency: Duration) {
        let model = self.cluster.store().model();
        let mut profile = model.get_profile();
        profile.get_latency = Latency::Constant(latency);
        model.set_profile(profile).unwrap();
    }

    pub(crate) fn find_key(&self, condition: impl Fn(&String) -> bool) -> String {
        self.cluster.store().list_keys().into_iter().find(condition).unwrap()
    }

    pub(crate) fn list_segment_keys(&self) -> Vec<String> {
        let keys = self.cluster.store().list_keys().into_iter();
        keys.filter(|key| key.starts_with("archive/") && key.contains("/log/")).collect()
    }

    pub(crate) async fn get_session(&self) -> Session {
        self.client.get_session(&self.id).await.unwrap()
    }

    pub(crate) async fn resume_on_host(&self, number: usize) -> Result<Session, ClientError> {
        let host = Some(self.cluster.get_host_id(number));
        self.client
            .resume_session(&self.id, &ResumeSession { host, ..ResumeSession::default() })
            .await
    }

    pub(crate) async fn accept_rollback(&self) -> Result<Session, ClientError> {
        let epoch = Some(self.get_session().await.epoch);
        let request = ResumeSession { allow_rollback: true, epoch, ..Default::default() };
        self.client.resume_session(&self.id, &request).await
    }

    pub(crate) async fn write_value(&self, value: u8) {
        self.client.open_guest(&self.id).write(Device::Disk, 0, vec![value].into()).await.unwrap();
    }

    pub(crate) async fn read_value(&self) -> u8 {
        self.client.open_guest(&self.id).read(Device::Disk, 0, 1).await.unwrap().data[0]
    }

    pub(crate) async fn save_checkpoint(&self) -> Session {
        self.client.checkpoint_session(&self.id, self.get_session().await.epoch).await.unwrap()
    }

    /// Returns once the session is idle and its VM is destroyed.
    pub(crate) async fn evict_session(&self) {
        self.client.evict_session(&self.id, self.get_session().await.epoch).await.unwrap();
        self.wait_for_state(|state| {
            let session = state.get_session(&self.id).unwrap();
            session.state() == SessionState::Idle && session.assignments().next().is_none()
        })
        .await;
    }

    pub(crate) async fn restore_backup(&self, backup: Bytes) {
        self.cluster.restore_backup(backup);
        self.finish_recovery().await;
    }

    /// Like [`Self::restore_backup`], without the archived log.
    pub(crate) async fn import_backup(&self, backup: Bytes) {
        self.cluster.import_backup(backup);
        self.finish_recovery().await;
    }

    /// Gives up the stopped hosts, and waits until rollbacks are allowed.
    pub(crate) async fn finish_recovery(&self) {
        let confirm_losses = async {
            loop {
                self.cluster.world().sleep(Duration::from_secs(1)).await;
                self.cluster.confirm_stopped_hosts_lost(&self.client).await;
            }
        };
        let wait = self.wait_for_state(|state| {
            state.get_counter_floor() > 0 && state.get_former_lease_duration().is_none()
        });
        futures::future::select(std::pin::pin!(wait), std::pin::pin!(confirm_losses)).await;
    }

    /// Returns whether any replica has begun or finished a recovery.
    pub(crate) fn has_begun_recovery(&self) -> bool {
        let mut coordinators =
            self.cluster.list_replicas().filter_map(|node| self.cluster.get_coordinator(node));
        coordinators.any(|coordinator| {
            coordinator.read_state(|state| {
                state.recovery_phase().is_some() || state.get_counter_floor() > 0
            })
        })
    }

    /// Reads the session's value, after accepting a rollback if one is required.
    pub(crate) async fn read_with_consent(&self) -> Value {
        if !self.get_session().await.rollback_required {
            return Value::Current(self.read_value().await);
        }
        self.accept_rollback().await.unwrap();
        Value::AfterConsent(self.read_value().await)
    }

    /// Returns the message of the problem that `fleet status` shows for a recovery after 20 s.
    pub(crate) async fn get_recovery_message(&self) -> String {
        self.cluster.world().sleep(Duration::from_secs(20)).await;
        let mut problems = self.client.get_overview().await.unwrap().problems.into_iter();
        problems
            .find(|problem| problem.code == "recovering")
            .expect("a recovery is in progress")
            .message
    }

    /// Sets whether later commands stay in the tail, because no replica can write to the store.
    pub(crate) async fn set_archive_stalled(&self, is_stalled: bool) {
        if is_stalled {
            self.cluster.world().sleep(Duration::from_secs(2)).await;
        }
        for replica in self.cluster.list_replicas() {
            self.cluster.store().set_writes_denied(self.cluster.get_machine(replica), is_stalled);
        }
    }

    /// Restarts both agents, and drops each inventory until the network's filter is replaced.
    pub(crate) async fn restart_agents_without_inventories(&self) {
        self.cluster.world().network().set_filter(|message| match decode_host_message(message)? {
            HostMessage::Request { request: HostRequest::Inventory(_), .. } => {
                Some(MessageAction::Drop)
            }
            _ => None,
        });
        for host in [1, 2].map(Node::Host) {
            self.cluster.kill_node(host);
            self.cluster.start_node(host);
        }
        self.wait_for_state(|state| state.hosts().all(|it| it.get_inventory().is_none())).await;
    }

    pub(crate) async fn wait_for_session_state(&self, expected: SessionState) {
        let get_state = |state: &ClusterState| state.get_session(&self.id).map(|it| it.state());
        self.wait_for_state(|state| get_state(state) == Some(expected)).await;
    }

    /// Waits until all replicas are ready, and the state of each satisfies `condition`.
    pub(crate) async fn wait_for_state(&self, condition: impl Fn(&ClusterState) -> bool) {
        let cluster = &self.cluster;
        let is_satisfied = |node| {
            cluster
                .get_coordinator(node)
                .is_some_and(|it| it.is_ready() && it.read_state(&condition))
        };
        let check = || cluster.list_replicas().all(is_satisfied).then_some(()).ok_or("timed out");
        cluster.wait_until(cluster.world().now() + WAIT_TIMEOUT, check).await.unwrap();
    }
}
