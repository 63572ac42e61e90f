//! Checks the invariants whenever a VM, the object store or the committed state changes.
//!
//! The monitor keeps the truth about each session: its VMs, the contents of their captures, and the
//! objects that its saved snapshot needs. It applies each committed command to its own copy of the
//! replicated state, and compares what that state claims with the truth. Each check examines one
//! session, so its cost does not depend on the size of the cluster.

mod bindings;
mod catalog;
mod commands;
mod expiry;
mod hosts;
mod integrity;
mod leases;
mod migrations;
mod network;
mod objects;
mod paging;
mod peers;
mod pins;
mod preloaded;
mod recovery;
mod releases;
mod restore;
mod resumes;
mod tenants;
mod truth;
mod undisturbed;
mod unreported;
mod unsaved_age;
mod vms;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::mem;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use sandplane_lifecycle::{BASE_SETTLING_TIME, ClusterState, HostId, LogIndex, SessionId};
use sandplane_runtime_sim::{Process, SimStore, World};
use sandplane_vm_sim::{DiskImage, DiskLoss, MachineConfig, SimVm, VmEvent, VmMachine};

pub(crate) use self::commands::find_activated_vm;
use self::leases::LeaseMonitor;
pub(crate) use self::leases::Obstacle;
pub(crate) use self::objects::{parse_session_key, parse_writer};
pub(crate) use self::restore::create_inline_runtime;
pub(crate) use self::truth::{Contents, SessionTruth, VmTruth};
pub(crate) use self::unsaved_age::watch_unsaved_ages;
pub(crate) use self::vms::find_intent;
use crate::metrics::{Annotation, Metrics, MetricsRecorder};
use crate::timeline::Timeline;
use crate::{ClusterConfig, Invariant, Trigger, Violation};

/// A violation whose session and time the caller adds.
pub(crate) struct Finding {
    pub(crate) invariant: Invariant,
    pub(crate) rule: &'static str,
    pub(crate) message: String,
}

/// Returns a [`Finding`] from the enclosing function unless `condition` holds.
macro_rules! require {
    ($condition:expr, $invariant:ident, $rule:literal, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err($crate::monitor::Finding {
                invariant: $crate::Invariant::$invariant,
                rule: $rule,
                message: format!($($message)+),
            });
        }
    };
}
pub(crate) use require;

pub(crate) struct Monitor {
    pub(crate) timeline: Timeline,
    pub(crate) state: Mutex<MonitorState>,
    /// Lock order: `state`, then this.
    pub(crate) leases: Mutex<LeaseMonitor>,
    /// The `buggify` sites that always take their rare branch.
    pub(crate) forced_branches: Mutex<Vec<&'static str>>,
    /// The paths of the message faults that have selected a message.
    pub(crate) matched_paths: Arc<Mutex<BTreeSet<String>>>,
    /// By host number, the time from which a fault that never heals keeps the host away.
    pub(crate) endless_fault_starts: Mutex<BTreeMap<usize, Duration>>,
    world: World,
    store: SimStore,
    wrong_store: SimStore,
    vm_machines: Vec<VmMachine>,
    host_disks: Vec<sandplane_runtime_sim::SimDisk>,
    page_bytes: u32,
    idle_timeout: Duration,
    /// `None` if early evictions are disabled.
    pressure_idle_time: Option<Duration>,
    has_bounded_drift: bool,
    clock_rate_range: (f64, f64),
    replica_count: usize,
    has_faults: AtomicBool,
    has_violation: AtomicBool,
    violations: Mutex<Vec<Violation>>,
    waiters: Mutex<Vec<Waiter>>,
    /// Lock order: `state`, then this.
    metrics: Mutex<Option<MetricsRecorder>>,
}

#[derive(Default)]
pub(crate) struct MonitorState {
    pub(crate) committed: ClusterState,
    /// The backup from which empty replicas start.
    pub(crate) backup: Option<bytes::Bytes>,
    pub(crate) recovery_options: sandplane_coordinator::RecoveryOptions,
    /// A preloaded session is absent until its record changes.
    pub(crate) sessions: BTreeMap<SessionId, SessionTruth>,
    /// By the number of the host.
    pub(crate) host_puts: BTreeMap<usize, truth::HostPuts>,
    pub(crate) catalog: catalog::CatalogTruth,
    pub(crate) expiry: expiry::ExpiryTruth,
    releases: releases::Releases,
    served_bindings: bindings::ServedBindings,
    confirmed_policies: network::ConfirmedPolicies,
    completed_resumes: resumes::CompletedResumes,
    preloaded: preloaded::PreloadedSnapshots,
    pub(crate) undisturbed: undisturbed::Undisturbed,
    /// The time until which a fault can explain that an intact VM becomes unreachable.
    expiry_deadline: Duration,
    pub(crate) settling_time: Option<Duration>,
    damage: integrity::DamageLog,
    pub(crate) fault_log: unsaved_age::FaultLog,
    /// The machine and key of each repair in flight.
    repair_puts: Vec<(String, String)>,
    /// The drain or undrain that each host has applied last.
    drain_requests: BTreeMap<HostId, hosts::DrainRequest>,
    archived_states: waits::ArchivedStates,
    /// Checksum of each applied command.
    pub(crate) log: BTreeMap<LogIndex, u32>,
}

struct Waiter {
    trigger: Trigger,
    host: Option<usize>,
    /// Dropping it wakes the waiting fault.
    _sender: oneshot::Sender<()>,
}

impl Monitor {
    /// Creates the VM machine of each host on its process in `vm_processes`, and observes them and
    /// `store`.
    pub(crate) fn new(
        world: &World,
        config: &ClusterConfig,
        store: &SimStore,
        wrong_store: &SimStore,
        vm_processes: &[Process],
        timeline: Timeline,
    ) -> Arc<Self> {
        let vm_config = MachineConfig {
            page_bytes: config.page_bytes,
            latencies: config.vm_latencies.clone(),
            guest_time_per_mib: config.guest_time_per_mib,
            counts_dirty_pages: config.counts_dirty_pages,
            guest_send_interval: config.guest_send_interval,
        };
        Arc::new_cyclic(|weak: &Weak<Self>| {
            let listener = weak.clone();
            store.set_listener(move |machine, key, event| {
                if let Some(monitor) = listener.upgrade() {
                    monitor.observe_store_event(machine, key, event);
                }
            });
            let create_vm_machine = |(host, process): (usize, &Process)| {
                let (weak, lease_listener) = (weak.clone(), weak.clone());
                let observer = move |vm: &SimVm, event: VmEvent<'_>| {
                    if let Some(monitor) = weak.upgrade() {
                        monitor.observe_vm_event(host, vm, event);
                    }
                };
                let machine =
                    VmMachine::new(process.runtime(), vm_config.clone(), Arc::new(observer));
                machine.set_lease_observer(Arc::new(move |remaining_time, had_lapsed| {
                    if let Some(monitor) = lease_listener.upgrade() {
                        let now = monitor.world.now();
                        monitor.leases.lock().observe_grant(host, remaining_time, now);
                        if had_lapsed {
                            monitor.observe_grant_after_lapse(host);
                        }
                    }
                }));
                machine
            };
            Self {
                timeline,
                state: Mutex::default(),
                forced_branches: Mutex::default(),
                matched_paths: Arc::default(),
                endless_fault_starts: Mutex::default(),
                leases: Mutex::new(LeaseMonitor::new(config)),
                world: world.clone(),
                store: store.clone(),
                wrong_store: wrong_store.clone(),
                vm_machines: (1..).zip(vm_processes).map(create_vm_machine).collect(),
                host_disks: vm_processes.iter().map(|process| process.machine().disk()).collect(),
                page_bytes: config.page_bytes,
                idle_timeout: config.timeouts.idle_timeout,
                pressure_idle_time: Some(config.pressure_idle_time).filter(|time| !time.is_zero()),
                has_bounded_drift: config.has_bounded_drift(),
                clock_rate_range: config.get_clock_rate_range(),
                replica_count: config.replica_count,
                has_faults: AtomicBool::new(false),
                has_violation: AtomicBool::new(false),
                violations: Mutex::default(),
                waiters: Mutex::default(),
                metrics: Mutex::default(),
            }
        })
    }

    pub(crate) fn get_vm_machine(&self, host: usize) -> &VmMachine {
        &self.vm_machines[host - 1]
    }

    pub(crate) fn get_committed_state(&self) -> ClusterState {
        self.state.lock().committed.clone()
    }

    pub(crate) fn get_settling_time(&self) -> Option<Duration> {
        self.state.lock().settling_time
    }

    pub(crate) fn allow_lease_expiry(&self) {
        self.state.lock().expiry_deadline = Duration::MAX;
    }

    /// Lets a fault that occurs now explain the expiries of the next [`BASE_SETTLING_TIME`].
    pub(crate) fn allow_lease_expiry_while_settling(&self) {
        self.state.lock().expiry_deadline = self.world.now() + BASE_SETTLING_TIME;
    }

    pub(crate) fn begin_faults(&self) {
        self.has_faults.store(true, Relaxed);
    }

    pub(crate) fn end_faults(&self) {
        self.has_faults.store(false, Relaxed);
        let deadline = &mut self.state.lock().expiry_deadline;
        *deadline = (self.world.now() + BASE_SETTLING_TIME).min(*deadline);
    }

    pub(crate) fn has_faults(&self) -> bool {
        self.has_faults.load(Relaxed)
    }

    /// Replaces the disk of a host's VMs, and notes which of them no agent can find any more.
    pub(crate) fn replace_vm_disk(&self, host: usize, image: DiskImage, loss: DiskLoss) {
        let machine = self.get_vm_machine(host);
        machine.replace_disk(image, loss);
        let keys_with_files = machine.get_vms_with_files();
        let mut state = self.state.lock();
        let vms = state.sessions.values_mut().flat_map(|session| session.vms.values_mut());
        for vm in vms.filter(|vm| vm.host == host && !keys_with_files.contains(&vm.key)) {
            vm.is_hidden |= loss == DiskLoss::Discovery;
        }
    }

    /// Completes at the next `trigger` on `host`, or on any host.
    pub(crate) async fn wait_for_trigger(&self, trigger: Trigger, host: Option<usize>) {
        let (_sender, receiver) = oneshot::channel();
        self.waiters.lock().push(Waiter { trigger, host, _sender });
        receiver.await.ok();
    }

    fn fire_trigger(&self, trigger: Trigger, host: usize) {
        let is_due = |it: &Waiter| it.trigger == trigger && it.host.is_none_or(|it| it == host);
        self.waiters.lock().retain(|waiter| !is_due(waiter));
    }

    /// Discards the metrics so far.
    pub(crate) fn start_metrics(&self) {
        *self.metrics.lock() = Some(MetricsRecorder::default());
    }

    /// Calls `record` with the recorder and the current time, if metrics are being recorded.
    pub(crate) fn record_metrics(&self, record: impl FnOnce(&mut MetricsRecorder, Duration)) {
        if let Some(recorder) = &mut *self.metrics.lock() {
            record(recorder, self.world.now());
        }
    }

    pub(crate) fn take_sample(&self) {
        let state = &self.state.lock().committed;
        self.record_metrics(|recorder, now| recorder.take_sample(now, state, self.store.model()));
    }

    /// Marks a fault or wave that starts now in the metrics.
    pub(crate) fn annotate(&self, name: &'static str, duration: Duration, details: impl Display) {
        self.record_metrics(|recorder, start| {
            let description = details.to_string();
            recorder.metrics.annotations.push(Annotation { start, duration, name, description });
        });
    }

    pub(crate) fn take_metrics(&self) -> Metrics {
        self.metrics.lock().take().map(|recorder| recorder.metrics).unwrap_or_default()
    }

    pub(crate) fn has_violation(&self) -> bool {
        self.has_violation.load(Relaxed)
    }

    pub(crate) fn take_violations(&self) -> Vec<Violation> {
        mem::take(&mut self.violations.lock())
    }

    /// Records a violation, unless it is of a promise that depends on clocks which break the drift
    /// bound.
    pub(crate) fn report_violation(
        &self,
        invariant: Invariant,
        rule: &'static str,
        session: Option<&SessionId>,
        message: impl Display,
    ) {
        if self.has_bounded_drift || !matches!(invariant, Invariant::P3 | Invariant::P5) {
            let (session, message) = (session.cloned(), message.to_string());
            let seconds = self.world.now().as_secs_f64();
            self.violations.lock().push(Violation { invariant, rule, session, seconds, message });
            self.has_violation.store(true, Relaxed);
        }
    }

    pub(crate) fn report_result(&self, session: Option<&SessionId>, result: Result<(), Finding>) {
        if let Err(Finding { invariant, rule, message }) = result {
            self.report_violation(invariant, rule, session, message);
        }
    }
}
