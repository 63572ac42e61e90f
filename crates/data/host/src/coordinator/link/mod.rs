//! A host's streams to the coordinators, without any knowledge of VMs. Synthetic hosts use it too.
//!
//! One stream is kept open to each replica. Heartbeats and reports go to the leader, and to another
//! replica only while the leader does not answer. So the failure of a replica opens no connection
//! to the others.

mod forward_clock;
mod heartbeat;
mod inventory;
mod reconnection;
mod registration;
mod report_queue;
mod reports;
mod stream;
mod stream_pair;
mod wall_deadline;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicI64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::select_ok;
use futures::{FutureExt, select_biased};
use parking_lot::Mutex;
use sandplane_lifecycle::{
    AssignmentUpdate, Epoch, HostFaults, Instant, LogIndex, LogStatus, SessionId, SnapshotOrigin,
    SnapshotRef, StoreId, Term, Timeouts, VmId, VmInventory, VmReport,
};
use sandplane_protocol::host_stream::{
    ConfirmedStore, DeletedSessions, HostMessage, HostProgress, HostReply, HostRequest,
    PING_INTERVAL_FACTOR, RequestFailure,
};
use sandplane_protocol::node::{Fenced, HostIdentity};
use sandplane_protocol::rpc::RpcClient;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::{Backoff, HedgeConfig, Runtime};
use sandplane_testpoint::{buggify, publish_event, record_coverage};
use tokio::sync::Notify;

pub use self::registration::{Registration, register_incarnation};
use self::report_queue::ReportQueue;
pub use self::report_queue::VmReports;
use self::stream::ReplicaStream;
use self::stream_pair::StreamPair;

/// Lower bound of the time without a reply after which a stream is replaced.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(500);

/// A VM's session and id.
pub type SlotKey = (SessionId, VmId);

/// The event that a host publishes to the simulator once a VM admits requests under an epoch.
pub struct ServedBinding(pub SessionId, pub Epoch);

/// The host behind a [`CoordinatorLink`]. The link holds no lock while it calls these methods.
pub trait LinkHandler: Send + Sync {
    /// Applies `update` unless it is outdated, and returns the progress, or `None` if its timeline is replaced.
    fn apply_assignments(self: Arc<Self>, update: AssignmentUpdate) -> Option<HostProgress>;
    /// Returns whether the host knows a later timeline than that of `log`.
    fn is_timeline_replaced(&self, _log: &LogStatus) -> bool {
        false
    }
    /// A heartbeat was answered with the cluster's `timeouts`. With `granted_at`, the lease extends
    /// from that time, and the assignments up to the grant have been applied.
    fn record_heartbeat_reply(&self, timeouts: Timeouts, granted_at: Option<Instant>);
    /// A heartbeat was answered with the host's drain setting.
    fn record_draining(&self, _is_draining: bool) {}
    /// A heartbeat was answered with the id of the cluster's store.
    fn record_store_id(&self, _id: sandplane_lifecycle::StoreId, _is_trusted: bool) {}
    /// Returns the host's store, once the host has found a marker in it.
    fn get_confirmed_store(&self) -> Option<ConfirmedStore> {
        None
    }
    /// Returns whether the host's store has the challenge with this nonce.
    fn answer_challenge(
        self: Arc<Self>,
        _nonce: u64,
    ) -> futures::future::BoxFuture<'static, Result<bool, ApiError>> {
        Box::pin(async { Err(ErrorCode::Unavailable.with_message("the host has no object store")) })
    }
    /// The host has missed a challenge while the store of this id had it.
    fn confirm_challenge_miss(&self, _store_id: StoreId) {}
    /// The latest heartbeat got no reply.
    fn record_heartbeat_failure(&self);
    /// `reports` were committed after the host had applied `applied_index`.
    fn record_commit(&self, reports: Vec<VmReport>, applied_index: LogIndex);
}

/// The streams of one registered incarnation.
pub struct CoordinatorLink {
    runtime: Runtime,
    rpc: RpcClient,
    urls: Vec<String>,
    identity: HostIdentity,
    handler: Weak<dyn LinkHandler>,
    /// Lock order: any lock of the handler, then this.
    state: Mutex<LinkState>,
    reports: ReportQueue,
    inventory_signal: Notify,
    /// Signals that a heartbeat was answered with a grant.
    grant_signal: Notify,
    /// Signals that a heartbeat was answered after earlier ones had failed.
    reconnection_signal: Notify,
    /// The end of the latest grant on `wall_clock`, in milliseconds.
    wall_deadline_millis: AtomicI64,
    wall_clock: Mutex<forward_clock::ForwardClock>,
    hardware_deadline: Mutex<wall_deadline::HardwareDeadline>,
    /// For each replica, signals that the host needs to know at once whether it leads.
    ping_signals: Vec<Notify>,
}

struct LinkState {
    /// The streams to each replica. Any other lives for as long as it has open calls.
    streams: Vec<StreamPair>,
    stream_count: u64,
    /// The replica that gets the next request.
    current_index: usize,
    /// The replica whose reply caused the latest `reconnection_signal`.
    reconnected_index: usize,
    /// The highest term heard of, and its leader if that is known.
    leader: (Term, Option<usize>),
    /// The replicas whose latest answer was that they belong to another cluster.
    foreign_indexes: BTreeSet<usize>,
    timeouts: Timeouts,
    applied_index: LogIndex,
    health: HostFaults,
    inventory: VmInventory,
    /// The `sequence` of the latest committed inventory.
    committed_sequence: u64,
    /// The bindings that the host serves and the log does not show yet.
    unconfirmed_bindings: BTreeMap<SlotKey, Epoch>,
}

impl LinkState {
    fn broadcast(&self, message: &HostMessage) {
        self.streams
            .iter()
            .flat_map(StreamPair::list_streams)
            .for_each(|stream| stream.send(message));
    }

    fn list_bindings(&self) -> HostMessage {
        let bindings = self.unconfirmed_bindings.iter();
        HostMessage::Serving(bindings.map(|((id, _), epoch)| (id.clone(), *epoch)).collect())
    }

    /// Moves from the replica at `index` to that at `next_index`, and returns `true`, unless the host
    /// has already moved on.
    fn move_to_replica(&mut self, index: usize, next_index: usize) -> bool {
        let is_current = self.current_index == index;
        if is_current {
            self.current_index = next_index % self.streams.len();
        }
        is_current
    }

    fn get_stall_timeout(&self) -> Duration {
        self.timeouts.heartbeat_interval().max(MIN_STALL_TIMEOUT)
    }
}

/// Returns the settings of registrations and reports, which are repeated without a deadline.
fn create_hedge_config() -> HedgeConfig {
    HedgeConfig {
        max_backoff: Duration::from_millis(500),
        // Bounds the time until the next attempt, after an outage of any length.
        max_repeat_delay: Duration::from_secs(2),
        ..HedgeConfig::default()
    }
}

impl CoordinatorLink {
    /// Creates the link of `handler`, which must apply `registration.update` before [`Self::run`].
    pub fn new(registration: &Registration, handler: Weak<dyn LinkHandler>) -> Arc<Self> {
        let Registration { runtime, rpc, urls, identity, timeouts, .. } = registration.clone();
        let state = LinkState {
            streams: vec![StreamPair::default(); urls.len()],
            stream_count: 0,
            current_index: registration.replica_index,
            reconnected_index: registration.replica_index,
            leader: (Term::default(), None),
            foreign_indexes: BTreeSet::new(),
            timeouts,
            applied_index: registration.update.index,
            health: HostFaults::default(),
            inventory: VmInventory::default(),
            committed_sequence: 0,
            unconfirmed_bindings: BTreeMap::new(),
        };
        let ping_signals = urls.iter().map(|_| Notify::new()).collect();
        let (state, reports) = (Mutex::new(state), ReportQueue::default());
        Arc::new(Self {
            runtime,
            rpc,
            urls,
            identity,
            handler,
            state,
            reports,
            inventory_signal: Notify::new(),
            grant_signal: Notify::new(),
            reconnection_signal: Notify::new(),
            wall_deadline_millis: AtomicI64::new(i64::MAX),
            wall_clock: Mutex::default(),
            hardware_deadline: Mutex::default(),
            ping_signals,
        })
    }

    /// Keeps the streams and the lease, and sends reports, until the coordinators fence this
    /// incarnation.
    pub async fn run(self: Arc<Self>) -> Fenced {
        let runtime = &self.runtime;
        let _stream_tasks: Vec<_> = (0..self.urls.len())
            .map(|index| runtime.spawn(self.clone().keep_stream(index)))
            .collect();
        // Heartbeats have a task of their own, so that no other work delays them.
        let heartbeats = runtime.spawn(heartbeat::send_heartbeats(self.clone()));
        let reports = runtime.spawn(reports::send_reports(self.clone()));
        let inventories = runtime.spawn(inventory::send_inventories(self.clone()));
        futures::future::select_all([heartbeats, reports, inventories]).await.0
    }

    /// Sets what the coordinators have yet to learn about the VM `key`. Each report is sent until
    /// a later call replaces it. Every replica hears of `reports.serving` at once, and its commit
    /// follows with a later batch.
    pub fn update_vm(&self, key: &SlotKey, reports: VmReports) {
        let mut state = self.state.lock();
        match reports.serving.as_ref().map(|report| report.epoch) {
            Some(epoch) if state.unconfirmed_bindings.get(key) == Some(&epoch) => {}
            Some(epoch) => {
                state.unconfirmed_bindings.insert(key.clone(), epoch);
                publish_event(|| ServedBinding(key.0.clone(), epoch));
                state.broadcast(&state.list_bindings());
            }
            None => _ = state.unconfirmed_bindings.remove(key),
        }
        self.reports.set_reports(key, reports, self.runtime.now());
    }

    /// Sends the reports of the VMs that wait in a drain again, because a migration has ended.
    pub(crate) fn repeat_departures(&self) {
        self.reports.repeat_departures(self.runtime.now());
    }

    /// Tells every replica of `health` if it has changed.
    pub fn set_health(&self, health: HostFaults) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.health, health) != health {
            state.broadcast(&HostMessage::Health(health));
        }
    }

    /// Asks the replica at `index`, modulo their number, which of `sessions` are deleted.
    pub(crate) async fn find_deleted_sessions(
        self: &Arc<Self>,
        index: usize,
        sessions: Vec<SessionId>,
        timeout: Duration,
    ) -> Result<DeletedSessions, RequestFailure> {
        let index = index % self.urls.len();
        match self.call_replica(index, HostRequest::FindDeletedSessions(sessions), timeout).await? {
            HostReply::DeletedSessions(sessions) => Ok(sessions),
            reply => Err(reject_reply(&reply)),
        }
    }

    /// Asks the current replica which snapshots may need the objects of `writer`.
    pub(crate) async fn find_roots(
        self: &Arc<Self>,
        writer: SnapshotOrigin,
        timeout: Duration,
    ) -> Result<Option<Vec<SnapshotRef>>, RequestFailure> {
        let index = self.state.lock().current_index;
        match self.call_replica(index, HostRequest::FindRoots(writer), timeout).await? {
            HostReply::Roots(roots) => Ok(roots),
            reply => Err(reject_reply(&reply)),
        }
    }

    /// Asks the replica that is `offset` after the current one for a challenge of the host's store.
    pub(crate) async fn request_challenge(
        self: &Arc<Self>,
        offset: usize,
        id: StoreId,
        timeout: Duration,
    ) -> Result<(), RequestFailure> {
        let index = (self.state.lock().current_index + offset) % self.urls.len();
        // Release 0cb8704b challenges any address that no replica has.
        let store = ConfirmedStore { id, address: String::new() };
        self.call_replica(index, HostRequest::Report(Vec::new(), Some(store)), timeout)
            .await
            .map(drop)
    }

    /// Returns whether the current replica answers within `timeout`, and otherwise leaves it.
    pub(crate) async fn ping_replica(self: &Arc<Self>, timeout: Duration) -> bool {
        let index = self.state.lock().current_index;
        self.call_or_leave(index, HostRequest::Ping, timeout).await.is_ok()
    }

    /// Keeps a stream open to the replica at `index`, and tests it whenever it has been silent.
    async fn keep_stream(self: Arc<Self>, index: usize) {
        let mut backoff = None;
        loop {
            let (stall_timeout, interval) = {
                let state = self.state.lock();
                (state.get_stall_timeout(), state.timeouts.heartbeat_interval())
            };
            if let Ok(HostReply::Role { term, is_leader }) =
                self.call_replica(index, HostRequest::Ping, stall_timeout).await
            {
                backoff = None;
                self.record_role(index, term, is_leader);
                if self.wait_until_ping_is_due(index, interval * PING_INTERVAL_FACTOR).await {
                    continue;
                }
            }
            // A whole fleet does this together, so it is slow. A request opens a stream at once.
            let backoff = backoff.get_or_insert_with(|| Backoff::new(interval, interval * 2));
            let delay = backoff.draw_delay(&self.runtime);
            self.runtime.timeout(delay, self.ping_signals[index].notified()).await.ok();
        }
    }

    /// Returns `false` if the stream to the replica at `index` ends first.
    async fn wait_until_ping_is_due(&self, index: usize, ping_interval: Duration) -> bool {
        loop {
            let Some(stream) = self.state.lock().streams[index].get_newest() else { return false };
            let ping_at = stream.get_last_reply_time() + ping_interval;
            if ping_at <= self.runtime.now() {
                return true;
            }
            select_biased! {
                () = stream.wait_for_end().fuse() => {
                    self.state.lock().move_to_replica(index, index + 1);
                    return false;
                }
                () = self.ping_signals[index].notified().fuse() => return true,
                () = self.runtime.sleep_until(ping_at).fuse() => {}
            }
        }
    }

    /// Sends `request` once to the replica at `index`.
    async fn call_replica(
        self: &Arc<Self>,
        index: usize,
        request: HostRequest,
        timeout: Duration,
    ) -> Result<HostReply, RequestFailure> {
        let (streams, applied_index) = self.select_streams(index);
        let now = self.runtime.now();
        let calls =
            streams.list_streams().map(|it| it.call(applied_index, request.clone(), now).boxed());
        match self.runtime.timeout(timeout, select_ok(calls)).await {
            Ok(result) => self.check_cluster(index, result?.0),
            Err(elapsed) => Err(ErrorCode::Unavailable.with_message(elapsed).into()),
        }
    }

    /// Turns [`Fenced::OtherCluster`] into a failure of the replica at `index`, unless it is the
    /// latest answer of a majority. The other replicas may still have a quorum.
    fn check_cluster(
        &self,
        index: usize,
        result: Result<HostReply, RequestFailure>,
    ) -> Result<HostReply, RequestFailure> {
        let foreign_indexes = &mut self.state.lock().foreign_indexes;
        if !matches!(result, Err(RequestFailure::Fenced(Fenced::OtherCluster))) {
            foreign_indexes.remove(&index);
            return result;
        }
        let message = format!("the replica at {} belongs to another cluster", self.urls[index]);
        if foreign_indexes.insert(index) {
            tracing::error!("{message}; check its --coordinators and --data-dir");
        }
        if foreign_indexes.len() * 2 > self.urls.len() {
            return result;
        }
        Err(ErrorCode::Unavailable.with_message(message).into())
    }

    /// Fails, and leaves the replica at `index`, if the timeline of its `log` is replaced.
    fn check_timeline(&self, index: usize, log: &LogStatus) -> Result<(), ApiError> {
        if self.handler.upgrade().is_none_or(|handler| !handler.is_timeline_replaced(log)) {
            return Ok(());
        }
        self.leave_replica(index, index + 1);
        Err(describe_replaced_timeline(&self.urls[index]))
    }

    /// Like [`Self::call_replica`], and leaves the replica if it fails.
    async fn call_or_leave(
        self: &Arc<Self>,
        index: usize,
        request: HostRequest,
        timeout: Duration,
    ) -> Result<HostReply, RequestFailure> {
        let result = self.call_replica(index, request, timeout).await;
        if result.is_err() || buggify("host_changes_coordinator") {
            self.leave_replica(index, index + 1);
        }
        result
    }

    /// Returns the streams to the replica at `index`, and the applied index. It replaces a stream
    /// that has ended or stalled: after a partition, TCP retransmits only after up to as long again.
    fn select_streams(self: &Arc<Self>, index: usize) -> (StreamPair, LogIndex) {
        let mut state = self.state.lock();
        let stall_timeout = state.get_stall_timeout();
        self.replace_stalled_stream(&mut state, index, stall_timeout);
        (state.streams[index].clone(), state.applied_index)
    }

    /// Opens a stream to the replica at `index` if a reply has been due for `stall_timeout`.
    fn replace_stalled_stream(
        self: &Arc<Self>,
        state: &mut LinkState,
        index: usize,
        stall_timeout: Duration,
    ) {
        if state.streams[index].is_usable(self.runtime.now(), stall_timeout) {
            return;
        }
        if state.streams[index].get_newest().is_some() {
            record_coverage("host_stream_replaced");
        }
        state.stream_count += 1;
        let (sender, stream_number) = (self.identity.clone(), state.stream_count);
        let (stream, applied_index) =
            (ReplicaStream::open(self, index, stream_number), state.applied_index);
        stream.send(&HostMessage::Open { sender, stream_number, applied_index });
        if state.health != HostFaults::default() {
            stream.send(&HostMessage::Health(state.health));
        }
        if !state.unconfirmed_bindings.is_empty() {
            stream.send(&state.list_bindings());
        }
        state.streams[index].add_stream(stream);
    }

    /// Moves from the replica at `index` to that at `next_index`. The host returns if it has left a
    /// leader that still answers a ping.
    fn leave_replica(&self, index: usize, next_index: usize) {
        let mut state = self.state.lock();
        let is_open = state.streams[index].get_newest().is_some_and(|stream| !stream.has_ended());
        if state.move_to_replica(index, next_index) && is_open {
            self.ping_signals[index].notify_one();
        }
    }

    /// Looks for the leader, unless that is the replica at `index`, which has answered a heartbeat.
    fn locate_leader(&self, index: usize) {
        if self.state.lock().leader.1 != Some(index) {
            self.ping_signals.iter().for_each(Notify::notify_one);
        }
    }

    fn record_role(&self, index: usize, term: Term, is_leader: bool) {
        let mut state = self.state.lock();
        if is_leader && term >= state.leader.0 {
            (state.leader, state.current_index) = ((term, Some(index)), index);
        } else if term > state.leader.0 {
            state.leader = (term, None);
        }
    }

    /// Returns `None` if the host refuses the sender's timeline.
    fn apply_update(&self, update: AssignmentUpdate) -> Option<HostProgress> {
        let progress = self.handler.upgrade()?.apply_assignments(update)?;
        let mut state = self.state.lock();
        state.applied_index = state.applied_index.max(progress.applied_index);
        Some(progress)
    }

    fn notify_handler(&self, notify: impl FnOnce(&dyn LinkHandler)) {
        if let Some(handler) = self.handler.upgrade() {
            notify(&*handler);
        }
    }
}

fn reject_reply(reply: &HostReply) -> RequestFailure {
    ErrorCode::Unavailable.with_message(format_args!("unexpected reply {reply:?}")).into()
}

fn describe_replaced_timeline(url: &str) -> ApiError {
    ErrorCode::Unavailable.with_message(format_args!(
        "the replica at {url} is on a timeline that a recovery or a bucket move has replaced"
    ))
}
