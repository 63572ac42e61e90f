//! One host without VMs. It answers each assignment with the report of its success.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sandplane_host::link::{
    CoordinatorLink, LinkHandler, SlotKey, VmReports, register_incarnation,
};
use sandplane_lifecycle::{
    Assignment, AssignmentUpdate, Capacity, HostId, Incarnation, Instant, Intent, LogIndex,
    ManifestDigest, PackLocation, SessionId, SnapshotBasis, SnapshotId, SnapshotPurpose,
    StoredSnapshot, Timeouts, VmEvent, VmId, VmReport, VmSize,
};
use sandplane_protocol::host_stream::HostProgress;
use sandplane_protocol::node::Register;
use sandplane_runtime::{Runtime, Task};

use crate::{FleetConfig, LoadError};

/// Number of working-set packs that each snapshot names. They add to the coordinators' state.
const WORKING_SET_PACK_COUNT: usize = 2;

struct SyntheticHost {
    link: Arc<CoordinatorLink>,
    incarnation: Incarnation,
    runtime: Runtime,
    /// With the assignments that wait for the archive.
    progress: Mutex<(HostProgress, BTreeMap<SlotKey, Arc<Assignment>>)>,
    /// The VMs that have an idle timeout of their own. The cluster's is ignored.
    idle_timers: Mutex<BTreeMap<(SessionId, VmId), IdleTimer>>,
}

struct IdleTimer {
    assignment: Arc<Assignment>,
    _task: Task<()>,
}

/// Registers the host `id`, and runs it until it is fenced.
pub(crate) async fn run_host(runtime: Runtime, config: Arc<FleetConfig>, id: HostId) -> LoadError {
    let max_vms = config.max_vms;
    let request = Register {
        host: id.clone(),
        previous_incarnation: Incarnation::default(),
        start_nonce: runtime.random_u64(),
        url: config.url.clone(),
        capacity: Capacity {
            max_vms,
            memory_bytes: VmSize::DEFAULT.memory_bytes.saturating_mul(max_vms.into()),
            disk_bytes: VmSize::DEFAULT.disk_bytes.saturating_mul(max_vms.into()),
        },
        platform: None,
        coordinator_count: config.client.coordinator_urls.len(),
        log_position: None,
        listed_vms: Vec::new(),
        is_disk_full: false,
        supported_rules: sandplane_lifecycle::RulesVersion::LATEST.to_number(),
        zone: None,
    };
    let (token, urls) = (config.node_token.derive_host_token(&id), &config.client.coordinator_urls);
    let registration = register_incarnation(&runtime, token.into(), urls.clone(), request).await;
    let registration = registration.expect("a client has accepted the URLs");
    let host = Arc::new_cyclic(|host: &Weak<SyntheticHost>| SyntheticHost {
        link: CoordinatorLink::new(&registration, host.clone()),
        incarnation: registration.identity.incarnation,
        runtime: runtime.clone(),
        progress: Mutex::default(),
        idle_timers: Mutex::default(),
    });
    // A recovered cluster places no VM on a host without an inventory.
    host.link.set_inventory(0, None, true, LogIndex::default());
    host.clone().apply_assignments(registration.update);
    LoadError::Fenced(id, host.link.clone().run().await)
}

impl SyntheticHost {
    fn report_event(&self, assignment: &Assignment, event: Option<VmEvent>) {
        let Assignment { vm, epoch, incarnation, intent, .. } = *assignment;
        let session = &assignment.session;
        let create_report = |event| VmReport { session: session.clone(), vm, epoch, event };
        let is_unconfirmed =
            incarnation == self.incarnation && intent == Intent::Serve { is_confirmed: false };
        let reports = VmReports {
            pending: event.map(create_report),
            serving: is_unconfirmed.then(|| create_report(VmEvent::Serving)),
            intent: Some(intent),
        };
        self.link.update_vm(&(session.clone(), vm), reports);
    }

    fn restart_idle_timer(self: &Arc<Self>, assignment: &Arc<Assignment>, is_serving: bool) {
        let (key, mut timers) =
            ((assignment.session.clone(), assignment.vm), self.idle_timers.lock());
        timers.remove(&key);
        let Some(timeout) = assignment.idle_timeout.filter(|_| is_serving) else { return };
        let (host, timed_key, timed) = (self.clone(), key.clone(), assignment.clone());
        let task = self.runtime.spawn(async move {
            host.runtime.sleep(timeout).await;
            let timers = host.idle_timers.lock();
            // A newer assignment can have arrived after the sleep.
            if timers.get(&timed_key).is_some_and(|it| Arc::ptr_eq(&it.assignment, &timed)) {
                host.report_event(&timed, Some(VmEvent::Idle { resume_index: timed.resume_index }));
            }
        });
        timers.insert(key, IdleTimer { assignment: assignment.clone(), _task: task });
    }
}

impl LinkHandler for SyntheticHost {
    fn apply_assignments(self: Arc<Self>, update: AssignmentUpdate) -> Option<HostProgress> {
        let (progress, waiting) = &mut *self.progress.lock();
        progress.archived_index = progress.archived_index.max(update.log.get_archived_index());
        if update.follows(progress.applied_index) {
            progress.applied_index = update.index;
            for assignment in update.assignments {
                waiting.insert((assignment.session.clone(), assignment.vm), assignment);
            }
        }
        waiting.retain(|key, assignment| {
            if assignment.required_index > progress.archived_index {
                self.link.update_vm(key, VmReports::default());
                return true;
            }
            let event = create_event(assignment, self.incarnation);
            self.restart_idle_timer(assignment, event.is_none());
            self.report_event(assignment, event);
            false
        });
        Some(*progress)
    }

    fn record_heartbeat_reply(&self, _timeouts: Timeouts, _granted_at: Option<Instant>) {}

    fn record_heartbeat_failure(&self) {}

    fn record_commit(&self, reports: Vec<VmReport>, _applied_index: LogIndex) {
        for report in reports {
            if matches!(report.event, VmEvent::Destroyed { .. }) {
                self.link.update_vm(&(report.session, report.vm), VmReports::default());
            }
        }
    }
}

fn create_event(assignment: &Assignment, incarnation: Incarnation) -> Option<VmEvent> {
    Some(match assignment.intent {
        Intent::Restore => VmEvent::Restored,
        Intent::Retire => VmEvent::Destroyed { was_found: true },
        Intent::Hold => VmEvent::Present,
        _ if assignment.incarnation != incarnation => VmEvent::Present,
        _ if assignment.is_save_unarchived => return None,
        Intent::Serve { .. } => {
            assignment.pending_checkpoint?;
            create_stored_event(assignment, SnapshotPurpose::Checkpoint)
        }
        Intent::Evict { attempt, .. } => {
            create_stored_event(assignment, SnapshotPurpose::Eviction(attempt))
        }
    })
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
