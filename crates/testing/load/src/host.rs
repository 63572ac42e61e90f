//! One host without VMs. It answers each assignment with the report of its success.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use sandplane_host::{Coordinators, create_backoff};
use sandplane_lifecycle::{
    Assignment, AssignmentUpdate, Capacity, Command, HostId, Incarnation, Intent, LogIndex,
    ManifestDigest, PackLocation, SessionId, SnapshotBasis, SnapshotId, SnapshotPurpose,
    StoredSnapshot, VmEvent, VmId, VmReport, VmSize,
};
use sandplane_protocol::Token;
use sandplane_protocol::node::{Fenced, Heartbeat, HostIdentity, Register, RegisterReply, Report};
use sandplane_protocol::rpc::RpcClient;
use sandplane_runtime::Runtime;
use tokio::sync::Notify;

use crate::{FleetConfig, LoadError};

const CALL_TIMEOUT: Duration = Duration::from_millis(2500);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Number of working-set packs that each snapshot names. They add to the coordinators' state.
const WORKING_SET_PACK_COUNT: usize = 2;

pub(crate) struct SyntheticHost {
    runtime: Runtime,
    coordinators: Coordinators,
    registration: Register,
    pub(crate) token: Token,
    state: Mutex<HostState>,
    report_signal: Notify,
}

#[derive(Default)]
struct HostState {
    identity: Option<HostIdentity>,
    applied_index: LogIndex,
    pending_reports: BTreeMap<(SessionId, VmId), VmReport>,
}

impl SyntheticHost {
    pub(crate) fn new(runtime: &Runtime, config: &FleetConfig, id: HostId) -> Self {
        let token = config.node_token.derive_host_token(&id);
        let rpc = RpcClient::new(runtime.clone(), token.clone());
        let coordinators = Coordinators::new(runtime, rpc, config.client.coordinator_urls.clone());
        let max_vms = config.max_vms;
        let registration = Register {
            host: id,
            previous_incarnation: Incarnation::default(),
            start_nonce: runtime.random_u64(),
            url: config.url.clone(),
            capacity: Capacity {
                max_vms,
                memory_bytes: VmSize::DEFAULT.memory_bytes.saturating_mul(max_vms.into()),
                disk_bytes: VmSize::DEFAULT.disk_bytes.saturating_mul(max_vms.into()),
            },
            platform: None,
        };
        Self {
            runtime: runtime.clone(),
            coordinators: coordinators.expect("a client has accepted the URLs"),
            registration,
            token,
            state: Mutex::default(),
            report_signal: Notify::new(),
        }
    }

    pub(crate) async fn run(self: Arc<Self>) -> LoadError {
        let identity = self.register().await;
        let (heartbeats, reports) = (self.send_heartbeats(&identity), self.send_reports(&identity));
        let fenced = future::select(pin!(heartbeats), pin!(reports)).await.factor_first().0;
        LoadError::Fenced(identity.host.clone(), fenced)
    }

    /// Applies `update` unless it is outdated, and returns the applied index. Returns `None` if
    /// `recipient` is another incarnation.
    pub(crate) fn apply_update(
        &self,
        recipient: &HostIdentity,
        update: AssignmentUpdate,
    ) -> Option<LogIndex> {
        let mut state = self.state.lock();
        state.identity.as_ref().filter(|identity| *identity == recipient)?;
        if update.follows(state.applied_index) {
            state.applied_index = update.index;
            for assignment in update.assignments {
                let key = (assignment.session.clone(), assignment.vm);
                match create_report(&assignment, recipient.incarnation) {
                    Some(report) => state.pending_reports.insert(key, report),
                    None => state.pending_reports.remove(&key),
                };
            }
            self.report_signal.notify_one();
        }
        Some(state.applied_index)
    }

    async fn register(&self) -> HostIdentity {
        let mut request = self.registration.clone();
        let mut backoff = create_backoff(MAX_RETRY_DELAY);
        loop {
            match self.coordinators.call(&request, CALL_TIMEOUT).await {
                Ok(RegisterReply::Registered { identity, update, .. }) => {
                    self.state.lock().identity = Some(identity.clone());
                    self.apply_update(&identity, update);
                    return identity;
                }
                Ok(RegisterReply::WrongIncarnation(current)) => {
                    request.previous_incarnation = current;
                }
                Err(error) => {
                    tracing::info!(host = %request.host, %error, "cannot register; retrying");
                    backoff.wait(&self.runtime).await;
                }
            }
        }
    }

    async fn send_heartbeats(&self, identity: &HostIdentity) -> Fenced {
        let runtime = &self.runtime;
        let mut backoff = create_backoff(MAX_RETRY_DELAY);
        let mut last_reply_at = None;
        loop {
            let sent_at = runtime.now();
            let heartbeat = Heartbeat {
                sender: identity.clone(),
                applied_index: self.state.lock().applied_index,
                silence: last_reply_at.map_or(Duration::ZERO, |time| sent_at - time),
                is_forwarded: false,
            };
            let reply = match self.coordinators.call(&heartbeat, CALL_TIMEOUT).await {
                Ok(Ok(reply)) => reply,
                Ok(Err(fenced)) => return fenced,
                Err(_) => {
                    backoff.wait(runtime).await;
                    continue;
                }
            };
            backoff = create_backoff(MAX_RETRY_DELAY);
            self.apply_update(identity, reply.update);
            let mut interval = reply.timeouts.heartbeat_interval();
            if last_reply_at.replace(runtime.now()).is_none() {
                // Real agents do not start in the same instant.
                interval = interval.mul_f64(runtime.random_u64() as f64 / u64::MAX as f64);
            }
            if reply.is_granted {
                runtime.sleep_until(sent_at + interval).await;
            }
        }
    }

    async fn send_reports(&self, identity: &HostIdentity) -> Fenced {
        let mut backoff = create_backoff(MAX_RETRY_DELAY);
        loop {
            let request = {
                let state = self.state.lock();
                let reports = state.pending_reports.values().take(Command::MAX_REPORTS);
                Report {
                    sender: identity.clone(),
                    applied_index: state.applied_index,
                    reports: reports.cloned().collect(),
                }
            };
            if request.reports.is_empty() {
                self.report_signal.notified().await;
                continue;
            }
            match self.coordinators.call_with_hedging(&request, CALL_TIMEOUT).await {
                Ok(Ok(update)) => {
                    backoff = create_backoff(MAX_RETRY_DELAY);
                    self.remove_committed_reports(request.reports);
                    self.apply_update(identity, update);
                }
                Ok(Err(fenced)) => return fenced,
                Err(_) => backoff.wait(&self.runtime).await,
            }
        }
    }

    fn remove_committed_reports(&self, reports: Vec<VmReport>) {
        let pending_reports = &mut self.state.lock().pending_reports;
        for report in reports {
            let key = (report.session.clone(), report.vm);
            if pending_reports.get(&key) == Some(&report) {
                pending_reports.remove(&key);
            }
        }
    }
}

fn create_report(assignment: &Assignment, incarnation: Incarnation) -> Option<VmReport> {
    let event = match assignment.intent {
        Intent::Restore => VmEvent::Restored,
        Intent::Retire => VmEvent::Destroyed { was_found: true },
        Intent::Hold => VmEvent::Present,
        _ if assignment.incarnation != incarnation => VmEvent::Present,
        Intent::Serve { is_confirmed: false } => VmEvent::Serving,
        Intent::Serve { is_confirmed: true } => {
            assignment.pending_checkpoint?;
            create_stored_event(assignment, SnapshotPurpose::Checkpoint)
        }
        Intent::Evict { attempt, .. } => {
            create_stored_event(assignment, SnapshotPurpose::Eviction(attempt))
        }
    };
    let Assignment { vm, epoch, .. } = *assignment;
    Some(VmReport { session: assignment.session.clone(), vm, epoch, event })
}

fn create_stored_event(assignment: &Assignment, purpose: SnapshotPurpose) -> VmEvent {
    let parent = assignment.saved_id();
    let sequence = parent.map_or(0, |id| id.sequence) + 1;
    let id = SnapshotId { vm: assignment.vm, incarnation: assignment.incarnation, sequence };
    let pack = PackLocation { writer: id, id: [0xa5; 16], start: 1 << 14, end: 1 << 23 };
    let working_set = vec![pack; WORKING_SET_PACK_COUNT];
    VmEvent::SnapshotStored(StoredSnapshot {
        id,
        manifest: ManifestDigest { length: 1 << 16, hash: [0xa5; 32], working_set },
        parent,
        basis: if assignment.is_rewrite_required {
            SnapshotBasis::Full
        } else {
            SnapshotBasis::Incremental
        },
        checkpoint: assignment.pending_checkpoint,
        purpose,
    })
}
