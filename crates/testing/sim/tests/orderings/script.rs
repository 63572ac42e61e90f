//! Runs a script on one session, and checks that it produced the intended order of events.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use sandplane_client::Client;
use sandplane_lifecycle::{SessionId, SessionState, Timeouts, VmEvent, VmSize};
use sandplane_protocol::api::{CreateSession, ResumeSession, Session};
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_protocol::host_stream::HostMessage;
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::host_messages::{decode_host_message, decode_reports};
use sandplane_sim::{Cluster, ClusterConfig, ClusterSimulation, Node, RunOptions};
use sandplane_workload::history::GuestRequest;
use sandplane_workload::{Entropy, Extent, Fill, RecordedSession};

pub(crate) const TIMEOUTS: Timeouts = Timeouts {
    idle_timeout: Duration::from_secs(20),
    suspect_timeout: Duration::from_secs(5),
    lease_duration: Duration::from_secs(15),
    host_lost_timeout: Duration::from_secs(30),
};
/// Longer than each of [`TIMEOUTS`] and than several sweeps.
pub(crate) const LONG_DELAY: Duration = Duration::from_secs(45);
/// The host on which the session starts.
pub(crate) const FIRST_HOST: Node = Node::Host(1);

const SEED_COUNT: u64 = 3;
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const PAGE_BYTES: u64 = 4096;
const SIZE: VmSize = VmSize { memory_bytes: 8 * PAGE_BYTES, disk_bytes: PAGE_BYTES };

/// A cluster of two hosts with one session, whose calls all pass through the history checker.
pub(crate) struct Script {
    pub(crate) cluster: Cluster,
    pub(crate) client: Client,
    pub(crate) id: SessionId,
    pub(crate) session: RecordedSession,
    write_count: Cell<u64>,
}

pub(crate) fn create_config() -> ClusterConfig {
    let mut config = ClusterConfig {
        host_count: 2,
        timeouts: TIMEOUTS,
        sweep_interval: Duration::from_secs(5),
        ..ClusterConfig::default()
    };
    config.store.stall_timeout = Duration::from_secs(1);
    // A delayed request arrives although its sender has given up.
    config.network.cancel_probability = 0.0;
    config
}

/// Runs `steps` on an active session with one unsaved write to page 0, and then checks that the
/// cluster settles without leaks. Each of `expected_order` must be part of a timeline entry that
/// follows the match of the previous one.
pub(crate) fn run_script(
    config: &ClusterConfig,
    expected_order: &[&str],
    steps: impl AsyncFn(&Script),
) {
    run_script_with_bug(config, None, expected_order, steps);
}

/// Like [`run_script`], with `planted_bug` enabled.
pub(crate) fn run_script_with_bug(
    config: &ClusterConfig,
    planted_bug: Option<&'static str>,
    expected_order: &[&str],
    steps: impl AsyncFn(&Script),
) {
    let options = RunOptions {
        records_timeline: true,
        planted_bug: planted_bug.map(Into::into),
        ..RunOptions::default()
    };
    for seed in 0..SEED_COUNT {
        let simulation = ClusterSimulation::new(seed, config.clone(), &options).unwrap();
        let report = simulation.run(async |cluster| {
            cluster.wait_until_ready(WAIT_TIMEOUT).await;
            cluster
                .check_history(async |recorder| {
                    let (runtime, id) =
                        (cluster.client_runtime(), "s".parse::<SessionId>().unwrap());
                    let client = cluster.create_client(runtime.clone());
                    let session = RecordedSession::new(recorder, &runtime, &client, id.clone());
                    let script = Script {
                        cluster: cluster.clone(),
                        client,
                        id,
                        session,
                        write_count: Cell::new(0),
                    };
                    script.create_session().await;
                    steps(&script).await;
                })
                .await;
            cluster.wait_until_collected(cluster.world().now() + WAIT_TIMEOUT).await;
        });
        let entries: Vec<_> = report.timeline.iter().map(ToString::to_string).collect();
        let timeline = entries.join("\n");
        assert!(report.violations.is_empty(), "{timeline}\nseed {seed}: {:?}", report.violations);
        let mut remaining = entries.iter();
        for expected in expected_order {
            let is_found = remaining.any(|entry| entry.contains(expected));
            assert!(is_found, "{timeline}\nseed {seed}: {expected:?} is missing or out of order");
        }
    }
}

impl Script {
    async fn create_session(&self) {
        // Placement avoids a host whose lease is not known to be archived.
        let cluster = &self.cluster;
        let lease_index = cluster.read_committed_state(|state| {
            state.get_host(&cluster.get_host_id(1)).unwrap().get_leased_since()
        });
        let is_lease_archived = |node| {
            let position = cluster.get_coordinator(node).unwrap().get_archive_position();
            position.is_some_and(|position| position.index >= lease_index)
        };
        self.wait_until("the archived lease", || cluster.list_replicas().any(is_lease_archived))
            .await;
        let created = self.session.create(&self.build_create_request()).await.unwrap();
        assert_eq!(created.host, Some(self.cluster.get_host_id(1)));
        self.write_page(0).await;
    }

    pub(crate) fn build_create_request(&self) -> CreateSession {
        CreateSession {
            memory_bytes: Some(SIZE.memory_bytes),
            disk_bytes: Some(SIZE.disk_bytes),
            ..CreateSession::new(self.id.clone())
        }
    }

    pub(crate) async fn sleep(&self, duration: Duration) {
        self.cluster.world().sleep(duration).await;
    }

    /// Adds a step of the script to the timeline.
    pub(crate) fn record_step(&self, text: &str) {
        self.cluster.record_event(None, format_args!("{text}"));
    }

    pub(crate) async fn get_session(&self) -> Session {
        self.session.get().await.unwrap()
    }

    /// Fills a page of the active session's memory with new data.
    pub(crate) async fn write_page(&self, page_index: u64) {
        self.write_count.set(self.write_count.get() + 1);
        let range = ByteRange {
            device: Device::Memory,
            offset: page_index * PAGE_BYTES,
            length: PAGE_BYTES,
        };
        let entropy = Entropy::MAX;
        let extent = Extent { range, fill: Fill { key: self.write_count.get(), entropy } };
        let route = self.session.open_bound_route(&self.get_session().await).unwrap();
        self.session.send_guest_request(&route, GuestRequest::Write(extent)).await.unwrap();
    }

    pub(crate) async fn save_checkpoint(&self) -> Session {
        self.session.checkpoint(self.get_session().await.epoch).await.unwrap()
    }

    pub(crate) async fn start_eviction(&self) {
        self.session.evict(self.get_session().await.epoch).await.unwrap();
    }

    pub(crate) async fn resume_session(&self, host_number: Option<usize>) -> Session {
        let host = host_number.map(|number| self.cluster.get_host_id(number));
        self.session.resume(&ResumeSession { host, ..ResumeSession::default() }).await.unwrap()
    }

    /// Compares the active session's contents with the model, and its number of writes with
    /// `expected_write_count`.
    pub(crate) async fn check_contents(&self, expected_write_count: u64) {
        let session = self.get_session().await;
        let route = self.session.open_bound_route(&session).unwrap();
        let range = ByteRange { device: Device::Memory, offset: 0, length: SIZE.memory_bytes };
        self.session.send_guest_request(&route, GuestRequest::Read(range)).await.unwrap();
        let status = self.client.open_bound_guest(&session.binding.unwrap()).get_status().await;
        assert_eq!(status.unwrap().write_sequence, expected_write_count);
    }

    /// Waits for the eviction, and checks that the second host restores every write.
    pub(crate) async fn check_saved_contents(&self) {
        assert!(!self.wait_for_state(SessionState::Idle).await.rollback_required);
        self.resume_session(Some(2)).await;
        self.check_contents(self.write_count.get()).await;
    }

    pub(crate) async fn wait_for_state(&self, state: SessionState) -> Session {
        let get_state =
            || self.cluster.read_committed_state(|it| it.get_session(&self.id).unwrap().state());
        self.wait_until(&format!("state {state}"), || get_state() == state).await;
        self.get_session().await
    }

    pub(crate) async fn wait_until(&self, awaited: &str, condition: impl Fn() -> bool) {
        let deadline = self.cluster.world().now() + WAIT_TIMEOUT;
        let result =
            self.cluster.wait_until(deadline, || condition().then_some(()).ok_or(())).await;
        assert!(result.is_ok(), "timed out after {WAIT_TIMEOUT:?} waiting for {awaited}");
    }

    /// Returns the number of VM processes on [`FIRST_HOST`].
    pub(crate) fn count_vms(&self) -> usize {
        self.cluster.get_vms(1).get_vms().len()
    }

    pub(crate) fn set_store_blocked(&self, node: Node, is_blocked: bool) {
        self.cluster.store().set_blocked(self.cluster.get_machine(node), is_blocked);
    }

    /// Starts or ends an outage of the store for all replicas, except for the archived log.
    pub(crate) fn set_replica_snapshot_access_blocked(&self, is_blocked: bool) {
        self.cluster.store().set_unblocked_prefix("archive/");
        self.cluster.list_replicas().for_each(|node| self.set_store_blocked(node, is_blocked));
    }

    /// Applies the action that `select_action` returns for a host's event to the report that
    /// carries it. Returns a future that completes once a report was selected.
    pub(crate) fn filter_reports(
        &self,
        select_action: fn(&VmEvent) -> Option<MessageAction>,
    ) -> impl Future<Output = ()> {
        let was_selected = Arc::new(AtomicBool::new(false));
        let flag = was_selected.clone();
        self.cluster.world().network().set_filter(move |message| {
            let events = match decode_host_message(message)? {
                HostMessage::Serving(_) => vec![VmEvent::Serving],
                _ => decode_reports(message)?.into_iter().map(|report| report.event).collect(),
            };
            let action = events.iter().find_map(select_action);
            action.inspect(|_| flag.store(true, Relaxed))
        });
        async move {
            self.wait_until("a selected report", || was_selected.load(Relaxed)).await;
            self.record_step("the report is held back");
        }
    }

    pub(crate) fn clear_filter(&self) {
        self.cluster.world().network().set_filter(|_| None);
    }
}
