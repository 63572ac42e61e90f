//! The state that an incarnation's tasks share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};

use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use sandplane_lifecycle::{
    AssignmentUpdate, Generation, HostLease, HostView, Instant, Intent, LogIndex, LogStatus,
    Observation, RulesVersion, SessionId, TimelineId, Timeouts, VmId, VmKey, VmMachine, VmSize,
};
use sandplane_protocol::RequestLimit;
use sandplane_protocol::node::{HostIdentity, LogPosition};
use sandplane_runtime::{Runtime, Task};
use sandplane_snapshot::{Peer, SnapshotEngine, UploadHandle};
use sandplane_vm::{PageSets, Vm, VmDriver};
use tokio::sync::Notify;

use crate::HostConfig;
use crate::coordinator::foreign_vms::ForeignVms;
use crate::coordinator::link::{CoordinatorLink, Registration};
use crate::coordinator::log_position::TrustedId;
use crate::coordinator::report_schedule::ChangedVms;
use crate::health::HealthMonitor;
use crate::metrics::activity::ActivityLog;
use crate::metrics::migrations::MigrationMetrics;
use crate::metrics::restores::RestoreMetrics;
use crate::metrics::uploads::create_pause_histogram;
use crate::vm::access_sampler::AccessSampler;
use crate::vm::cache_pins::pin_until_adopted;
use crate::vm::driver_progress::DriverProgress;
use crate::vm::paging::Paging;
use crate::vm::records::record_agent;
use crate::vm::task::run_vm_task;

/// A registered incarnation of the agent.
pub(crate) struct Host {
    pub(crate) config: HostConfig,
    pub(crate) runtime: Runtime,
    pub(crate) driver: Arc<dyn VmDriver>,
    pub(crate) engine: SnapshotEngine,
    pub(crate) restore_metrics: RestoreMetrics,
    pub(crate) link: Arc<CoordinatorLink>,
    pub(crate) identity: HostIdentity,
    pub(crate) request_limit: RequestLimit,
    /// Lock order: this, then one [`VmSlot::machine`].
    pub(crate) state: Mutex<HostState>,
    /// The VMs that may have a new report.
    pub(crate) changed_vms: ChangedVms,
    /// Signals that a new lease period has started.
    pub(crate) lease_signal: Notify,
    /// Signals a change of what the file `log-position` holds.
    pub(crate) assignment_signal: Notify,
    /// Signals that a VM is gone or a drain has begun.
    pub(crate) scrub_signal: Notify,
    /// As of the latest heartbeat.
    pub(crate) is_draining: AtomicBool,
    /// Signals each completed write of that file.
    pub(crate) position_signal: Notify,
    pub(crate) eviction_pauses: Histogram,
    pub(crate) migration_metrics: MigrationMetrics,
    pub(crate) activity: ActivityLog,
    pub(crate) health_monitor: HealthMonitor,
    /// Earlier agents had saved every write before this.
    pub(crate) inherited_clean_time: OnceLock<Instant>,
    /// Completes when the agent's record is durable or has failed. No VM is created before that.
    pub(crate) agent_record: Shared<Task<()>>,
}

pub(crate) struct HostState {
    pub(crate) lease: HostLease,
    pub(crate) timeouts: Timeouts,
    /// Whether the latest heartbeat got no reply.
    pub(crate) is_heartbeat_failing: bool,
    /// Index of the latest applied assignment update.
    pub(crate) applied_index: LogIndex,
    /// The latest status that this agent or its predecessors have received.
    pub(crate) log: LogStatus,
    /// The archived index for which the VMs wait. Unlike `log`, it has nothing from before a recovery.
    pub(crate) archived_index: LogIndex,
    /// The highest [`AssignmentUpdate::rules_number`] that this agent has received.
    pub(crate) rules_number: u32,
    /// Every [`AssignmentUpdate::revoked_key_ids`] that this agent has received.
    pub(crate) revoked_key_ids: std::collections::BTreeSet<u64>,
    /// Whether a recovery has replaced the log whose indexes the assignments name.
    pub(crate) is_log_replaced: bool,
    /// The timeline in the file `log-position`.
    pub(crate) stored_timeline: Option<TimelineId>,
    /// The answer to a `GetTrustedStoreId`.
    pub(crate) trusted_store_id: Option<TrustedId>,
    /// Whether no read of the previous agent's `log-position` has completed yet.
    pub(crate) is_position_unread: bool,
    /// The trusted store ids of the other clusters in which this host has registered, the latest first.
    pub(crate) foreign_store_ids: Vec<(sandplane_lifecycle::ClusterId, TrustedId)>,
    pub(crate) vms: BTreeMap<(SessionId, VmId), Arc<VmSlot>>,
    pub(crate) foreign_vms: ForeignVms,
}

/// One VM that is assigned to the host or was found on it.
pub(crate) struct VmSlot {
    pub(crate) key: VmKey,
    pub(crate) machine: Mutex<VmMachine>,
    /// The index of the latest update that had an assignment for the VM.
    pub(crate) assigned_index: Mutex<LogIndex>,
    /// Whether a report of it was committed under a lease while it had no assignment.
    pub(crate) is_reported: AtomicBool,
    /// The VM's size, if an earlier agent created it and its process was found.
    pub(crate) found_size: OnceLock<VmSize>,
    /// Set before the machine observes that the VM is alive.
    pub(crate) vm: Mutex<Option<Arc<dyn Vm>>>,
    /// The version of the network policy that this agent has given the VM. Locked during an update.
    pub(crate) network_generation: tokio::sync::Mutex<Generation>,
    /// The host from which its restore reads.
    pub(crate) peer: Mutex<Option<Arc<Peer>>>,
    /// Set once the VM has been the source of a migration.
    pub(crate) migration_requests: Mutex<Option<crate::vm::migration::source::RequestQueue>>,
    /// Whether a page fault of the VM has missed the cache.
    pub(crate) has_store_fault: AtomicBool,
    /// Alive while the VM may lack a page.
    pub(crate) paging: Mutex<Weak<Paging>>,
    /// The pages that the host's disk has lost, and whose repair has failed.
    pub(crate) unrepairable_pages: Mutex<PageSets>,
    /// Set between two parts of a rewrite.
    pub(crate) rewrite_progress: Mutex<Option<crate::vm::paging::RewriteProgress>>,
    /// Signals the VM's task that its next action may have changed.
    pub(crate) task_signal: Notify,
    /// Signals each decision of the VM's task, which may have aborted the open requests.
    pub(crate) request_signal: Notify,
    pub(crate) access_sampler: AccessSampler,
    /// Shared by the VM's uploads, of which there is one at a time.
    pub(crate) upload_handle: UploadHandle,
    /// The engine's downloaded bytes when the slot was created or last probed.
    pub(crate) probed_download_bytes: AtomicU64,
    pub(crate) driver_progress: DriverProgress,
    /// Keeps one VM that hangs or is flooded from taking all of the host's requests.
    pub(crate) request_limit: RequestLimit,
}

impl Host {
    pub(crate) fn new(
        config: HostConfig,
        runtime: Runtime,
        driver: Arc<dyn VmDriver>,
        engine: SnapshotEngine,
        registration: &Registration,
        health_monitor: HealthMonitor,
    ) -> Arc<Self> {
        let state = HostState {
            lease: HostLease::default(),
            timeouts: registration.timeouts,
            is_heartbeat_failing: false,
            applied_index: LogIndex::default(),
            log: LogStatus::default(),
            archived_index: LogIndex::default(),
            rules_number: 0,
            revoked_key_ids: Default::default(),
            is_log_replaced: false,
            stored_timeline: None,
            trusted_store_id: None,
            is_position_unread: true,
            foreign_store_ids: Vec::new(),
            vms: BTreeMap::new(),
            foreign_vms: ForeignVms::new(),
        };
        Arc::new_cyclic(|host: &Weak<Self>| Self {
            engine,
            restore_metrics: RestoreMetrics::default(),
            request_limit: RequestLimit::new(config.max_requests, "guest requests on this host"),
            state: Mutex::new(state),
            changed_vms: ChangedVms::default(),
            lease_signal: Notify::new(),
            assignment_signal: Notify::new(),
            position_signal: Notify::new(),
            scrub_signal: Notify::new(),
            is_draining: AtomicBool::new(false),
            eviction_pauses: create_pause_histogram(),
            migration_metrics: MigrationMetrics::default(),
            activity: ActivityLog::default(),
            agent_record: runtime
                .spawn(record_agent(driver.clone(), registration.identity.clone()))
                .shared(),
            config,
            runtime,
            driver,
            link: CoordinatorLink::new(registration, host.clone()),
            identity: registration.identity.clone(),
            health_monitor,
            inherited_clean_time: OnceLock::new(),
        })
    }

    /// Starts a task for each listed or assigned VM. No task acts before the assignments apply.
    pub(crate) fn load_vms(self: &Arc<Self>, listed_vms: Vec<VmKey>, update: AssignmentUpdate) {
        self.link.set_migrates_vms(self.config.migrates_vms);
        let mut state = self.state.lock();
        for key in listed_vms {
            state.vms.insert((key.session.clone(), key.vm), self.start_vm_task(key, true));
        }
        self.apply_update(&mut state, update);
        for slot in state.vms.values() {
            pin_until_adopted(self, slot);
        }
    }

    /// Applies `update` unless it is outdated.
    pub(crate) fn apply_update(self: &Arc<Self>, state: &mut HostState, update: AssignmentUpdate) {
        self.record_log_status(state, &update.log);
        state.rules_number = state.rules_number.max(update.rules_number);
        if !update.follows(state.applied_index) {
            return;
        }
        state.applied_index = update.index;
        if !update.revoked_key_ids.is_empty() {
            state.revoked_key_ids.extend(update.revoked_key_ids);
            state.vms.values().for_each(|slot| slot.request_signal.notify_waiters());
        }
        self.assignment_signal.notify_one();
        let now = self.runtime.now();
        for assignment in update.assignments {
            let (session, vm) = (assignment.session.clone(), assignment.vm);
            tracing::debug!(%session, %vm, epoch = %assignment.epoch, intent = ?assignment.intent, "assignment applied");
            let slot = state.vms.entry((session.clone(), vm)).or_insert_with(|| {
                self.start_vm_task(
                    VmKey { cluster: self.identity.cluster.clone(), session, vm },
                    false,
                )
            });
            let was_migrating = slot.machine.lock().get_migration_destination().is_some();
            if was_migrating && assignment.get_migration_destination().is_none() {
                self.link.repeat_departures();
            }
            slot.machine.lock().assign(assignment, now);
            *slot.assigned_index.lock() = update.index;
            slot.task_signal.notify_one();
            self.changed_vms.insert(&slot.key);
        }
    }

    /// Merges `log`, and wakes the VMs that have waited for its archived index.
    pub(crate) fn record_log_status(&self, state: &mut HostState, log: &LogStatus) {
        let (previous_log, previous_index) = (state.log, state.archived_index);
        state.log.merge_status(log);
        if state.log != previous_log {
            self.assignment_signal.notify_one();
        }
        if log.get_archived_index() <= previous_index || state.is_log_replaced {
            return;
        }
        state.archived_index = log.get_archived_index();
        for slot in state.vms.values() {
            let is_released = slot.machine.lock().assignment().is_some_and(|assignment| {
                assignment.is_released_between(previous_index, state.archived_index)
            });
            if is_released {
                slot.task_signal.notify_one();
                self.changed_vms.insert(&slot.key);
            }
        }
    }

    pub(crate) fn get_log_position(&self, state: &HostState) -> LogPosition {
        LogPosition {
            identity: self.identity.clone(),
            applied_index: state.applied_index,
            log: state.log,
        }
    }

    /// Extends the lease. The caller has applied the assignments that came with the grant.
    pub(crate) fn extend_lease(&self, state: &mut HostState, sent_at: Instant) {
        let now = self.runtime.now();
        let previous_period = state.lease.valid_period(now);
        state.lease.extend(now, sent_at, state.timeouts.lease_duration);
        state.lease.record_contact(now, state.timeouts.heartbeat_interval());
        let Some(period) = state.lease.valid_period(now) else { return };
        self.driver.set_lease(period, state.lease.deadline());
        if previous_period != Some(period) {
            tracing::info!(%period, "lease granted");
            self.lease_signal.notify_one();
            state.wake_vm_tasks();
            self.changed_vms.extend(state.vms.keys().cloned());
        }
    }

    pub(crate) fn create_view(&self, state: &HostState) -> HostView {
        HostView {
            now: self.runtime.now(),
            incarnation: self.identity.incarnation,
            lease: state.lease,
            archived_index: state.archived_index,
            has_version6_rules: state.rules_number >= RulesVersion::Version6.to_number(),
            idle_timeout: state.timeouts.idle_timeout,
            eviction_grace_period: self.config.eviction_grace_period,
            checkpoints: self.config.checkpoints,
        }
    }

    /// Calls `access` atomically with respect to assignment updates and lease changes.
    pub(crate) fn with_machine<T>(
        &self,
        slot: &VmSlot,
        access: impl FnOnce(&mut VmMachine, &HostView) -> T,
    ) -> T {
        let state = self.state.lock();
        access(&mut slot.machine.lock(), &self.create_view(&state))
    }

    /// Passes `observation` to the VM's machine, and wakes the VM's task and the reporter.
    pub(crate) fn observe(&self, slot: &VmSlot, observation: Observation) {
        slot.observe(observation, self.runtime.now());
        slot.task_signal.notify_one();
        self.changed_vms.insert(&slot.key);
    }

    fn start_vm_task(self: &Arc<Self>, key: VmKey, was_listed: bool) -> Arc<VmSlot> {
        let slot = Arc::new(VmSlot {
            machine: Mutex::new(VmMachine::new(key.clone(), was_listed, self.runtime.now())),
            key,
            assigned_index: Mutex::default(),
            is_reported: AtomicBool::new(false),
            network_generation: Default::default(),
            found_size: OnceLock::new(),
            vm: Mutex::new(None),
            peer: Mutex::default(),
            migration_requests: Mutex::default(),
            has_store_fault: false.into(),
            paging: Mutex::default(),
            unrepairable_pages: Mutex::default(),
            rewrite_progress: Mutex::default(),
            task_signal: Notify::new(),
            request_signal: Notify::new(),
            access_sampler: AccessSampler::default(),
            probed_download_bytes: self.engine.stats().downloaded_bytes.into(),
            driver_progress: DriverProgress::new(self.runtime.clone()),
            upload_handle: UploadHandle::default(),
            request_limit: RequestLimit::new(
                self.config.max_requests.div_ceil(4),
                "guest requests to this VM",
            ),
        });
        self.runtime.spawn_detached(run_vm_task(self.clone(), slot.clone()));
        slot
    }
}

impl VmSlot {
    /// Completes once `condition` holds. It is checked after each decision of the VM's task.
    pub(crate) async fn wait_for_machine(&self, condition: impl Fn(&VmMachine) -> bool) {
        self.wait_for_value(|| condition(&self.machine.lock()).then_some(())).await;
    }

    /// Returns the first result of `check`, which is called after each decision of the VM's task.
    pub(crate) async fn wait_for_value<T>(&self, check: impl Fn() -> Option<T>) -> T {
        loop {
            let decision = self.request_signal.notified();
            if let Some(value) = check() {
                return value;
            }
            decision.await;
        }
    }

    pub(crate) fn observe(&self, observation: Observation, now: Instant) {
        tracing::debug!(session = %self.key.session, vm = %self.key.vm, ?observation, "VM observed");
        self.machine.lock().observe(observation, now);
    }
}

impl HostState {
    /// Returns the VM that answers `session`'s guest requests: its newest unretired one, if any.
    pub(crate) fn find_session_vm(&self, session: &SessionId) -> Option<&Arc<VmSlot>> {
        let slots = self.vms.range((session.clone(), VmId(0))..=(session.clone(), VmId(u64::MAX)));
        slots.map(|(_, slot)| slot).max_by_key(|slot| {
            slot.machine.lock().assignment().map(|assignment| assignment.intent != Intent::Retire)
        })
    }

    pub(crate) fn wake_vm_tasks(&self) {
        for slot in self.vms.values() {
            slot.task_signal.notify_one();
        }
    }
}
