//! Performing one VM's actions.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, BoxFuture, Fuse};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, select_biased};
use sandplane_lifecycle::{
    Action, DirtySizes, ExitReason, Instant, Observation, SnapshotId, VmContents, VmMachine,
};
use sandplane_runtime::Backoff;
use sandplane_snapshot::{VmStart, read_vm_origin};
use sandplane_testpoint::is_bug_planted;
use sandplane_vm::{Vm, VmError, VmFailure, VmLookup};

use crate::host::{Host, VmSlot};
use crate::vm::access_sampler::run_sampler;
use crate::vm::migration::source::serve_migration;
use crate::vm::network::{PolicyFollower, apply_network_policy};
use crate::vm::paging::start_paging;
use crate::vm::read_back::ReadBackRunner;
use crate::vm::records::{
    check_earlier_upload, destroy_vm, has_rebooted, keep_stored_snapshot, verify_exit,
};
use crate::vm::restore::restore_vm;
use crate::vm::storage_needs::serve_storage_needs;
use crate::vm::transfers::{save_unreported, save_vm};

/// After this the task abandons an operation and asks for the next action, so that a VM that
/// hangs can still be destroyed. It says nothing about the VM. Restores and captures have no
/// timeout, because the task performs other actions meanwhile.
const CONTROL_TIMEOUT: Duration = Duration::from_secs(10);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

struct VmTask {
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    /// The restore, upload or migration. Only this task polls it, so dropping it stops it at once.
    transfer: Fuse<BoxFuture<'static, Observation>>,
    /// The VM's reboots and its exit. `None` until the VM exists.
    events: Option<BoxStream<'static, Observation>>,
    /// Set while operations fail.
    backoff: Option<Backoff>,
    /// The saved snapshot at the restore. `None` if an earlier agent restored the VM.
    restored_base: Option<Option<SnapshotId>>,
    read_backs: ReadBackRunner,
    /// The measurement that a signal has interrupted. Repeating it at each signal would fill the VM's queue of
    /// commands, and no checkpoint would start.
    measurement: Option<BoxFuture<'static, Result<DirtySizes, VmError>>>,
}

/// Drives a VM until it is destroyed.
pub(crate) async fn run_vm_task(host: Arc<Host>, slot: Arc<VmSlot>) {
    let _sampler = host.runtime.spawn(run_sampler(host.clone(), slot.clone()));
    let mut task = VmTask {
        host,
        slot,
        transfer: Fuse::terminated(),
        events: None,
        backoff: None,
        restored_base: None,
        read_backs: ReadBackRunner::default(),
        measurement: None,
    };
    let mut storage_task = None;
    let mut policy_follower = PolicyFollower::default();
    while !task.slot.machine.lock().is_destroyed() {
        storage_task = storage_task.or_else(|| {
            let (host, slot, vm) =
                (task.host.clone(), task.slot.clone(), task.slot.vm.lock().clone()?);
            Some(task.host.runtime.spawn(serve_storage_needs(host, slot, vm)))
        });
        policy_follower.follow_assignment(&task.host, &task.slot);
        let actions = task.host.with_machine(&task.slot, VmMachine::next_actions);
        if !matches!(actions.last(), Some(Action::MeasureDirtySizes { .. }))
            || is_bug_planted("r23_signal_restarts_measurement")
        {
            task.measurement = None;
        }
        task.slot.request_signal.notify_waiters();
        task.host.changed_vms.insert(&task.slot.key);
        for action in actions {
            task.perform_action(action).await;
        }
    }
    task.host.changed_vms.insert(&task.slot.key);
}

impl VmTask {
    /// Performs one of [`VmMachine::take_background_actions`].
    fn perform_background_action(&mut self, action: Action) {
        let (host, slot) = (&self.host, &self.slot);
        match action {
            Action::SetUploadPriority(priority) => {
                host.engine.set_upload_priority(&slot.upload_handle, priority);
            }
            Action::SetUploadHasDeadline(has_deadline) => {
                host.engine.set_upload_has_deadline(&slot.upload_handle, has_deadline);
            }
            Action::RecordPause(duration) => host.eviction_pauses.observe(duration.as_secs_f64()),
            Action::PersistUpload(snapshot) => keep_stored_snapshot(host, slot, snapshot),
            Action::CheckUpload(snapshot) => {
                self.transfer = check_earlier_upload(host.clone(), snapshot).boxed().fuse();
            }
            Action::SaveUnreported(plan) => {
                self.transfer =
                    save_unreported(host.clone(), slot.clone(), get_vm(slot), plan).boxed().fuse();
            }
            Action::StopUnreportedSave => self.transfer = Fuse::terminated(),
            Action::SetReadBack(work) => self.read_backs.set_work(host, slot, *work),
            operation => unreachable!("{operation:?} is not a background action"),
        }
    }

    async fn perform_action(&mut self, action: Action) {
        let (host, slot) = (self.host.clone(), self.slot.clone());
        let observation = match action {
            Action::Wait(deadline) => self.wait_for_input(deadline).await,
            Action::Find => self.run_driver_operation("find", find_vm(&host, &slot)).await,
            Action::Restore(assignment) => {
                self.restored_base = Some(assignment.saved_id());
                slot.access_sampler.reset_log(match assignment.saved {
                    Some(_) => VmStart::Resumed,
                    None => VmStart::Created,
                });
                self.transfer = restore_vm(host, slot, assignment).boxed().fuse();
                None
            }
            Action::Run(period) => {
                let run = async {
                    apply_network_policy(&slot).await?;
                    get_vm(&slot).run(period).await
                };
                let result = self.run_driver_operation("run", run).await;
                result.map(|()| Observation::Running(period))
            }
            Action::Freeze => self
                .run_driver_operation("freeze", get_vm(&slot).freeze())
                .await
                .map(|()| Observation::Frozen),
            Action::MeasureDirtySizes { saved } => {
                let mut measurement = self.measurement.take().unwrap_or_else(|| {
                    measure_dirty_sizes(get_vm(&slot), saved, self.restored_base).boxed()
                });
                // A VM that does not answer must not delay the reaction to a new input.
                let first = async {
                    select_biased! {
                        sizes = measurement.as_mut().fuse() => sizes.map(Some),
                        () = slot.task_signal.notified().fuse() => Ok(None),
                    }
                };
                let result = self.run_driver_operation("count dirty pages", first).await;
                self.measurement = (result == Some(None)).then_some(measurement);
                result.unwrap_or(Some(DirtySizes::default())).map(Observation::DirtySizes)
            }
            Action::Upload(plan) => {
                let vm = get_vm(&slot);
                self.transfer = save_vm(host, slot, vm, plan).boxed().fuse();
                None
            }
            Action::ServeMigration(destination, saved_id) => {
                let vm = get_vm(&slot);
                self.transfer =
                    serve_migration(host, slot, vm, destination, saved_id).boxed().fuse();
                None
            }
            Action::StopWork => {
                self.transfer = Fuse::terminated();
                Some(Observation::WorkStopped)
            }
            Action::Destroy(permit) => self
                .run_driver_operation("destroy", destroy_vm(&host, &slot, &permit))
                .await
                .map(|is_exit_verified| Observation::Destroyed { is_exit_verified }),
            action => return self.perform_background_action(action),
        };
        match observation {
            Some(exit @ (Observation::Exited | Observation::MachineRebooted)) => {
                self.observe_exit(exit).await
            }
            Some(observation) => self.observe(observation),
            None => {}
        }
    }

    async fn wait_for_input(&mut self, deadline: Option<Instant>) -> Option<Observation> {
        if self.events.is_none() {
            self.events = self.slot.vm.lock().clone().map(watch_vm);
        }
        let mut event = future::OptionFuture::from(self.events.as_mut().map(|it| it.next().fuse()));
        let mut timer = future::OptionFuture::from(
            deadline.map(|time| self.host.runtime.sleep_until(time).fuse()),
        );
        // An absent or completed future counts as terminated, and is not polled.
        select_biased! {
            // First, because each upload of a VM that has exited fails at once.
            event = event => event.flatten(),
            observation = &mut self.transfer => Some(observation),
            () = self.slot.task_signal.notified().fuse() => None,
            _ = timer => None,
        }
    }

    /// Runs a driver operation. After a failure it observes any exit, and waits before the
    /// machine asks for the operation again.
    async fn run_driver_operation<T>(
        &mut self,
        name: &str,
        operation: impl Future<Output = Result<T, VmError>>,
    ) -> Option<T> {
        let runtime = self.host.runtime.clone();
        let mut operation = pin!(runtime.timeout(CONTROL_TIMEOUT, operation).fuse());
        // The transfer continues meanwhile: it may hold resources that other VMs wait for.
        let result = loop {
            select_biased! {
                result = operation => break result,
                observation = &mut self.transfer => {
                    self.observe(observation);
                    self.host.changed_vms.insert(&self.slot.key);
                    let actions = self.slot.machine.lock().take_background_actions(runtime.now());
                    actions.into_iter().for_each(|action| self.perform_background_action(action));
                }
            }
        };
        match result.unwrap_or(Err(VmFailure::TimedOut.into())) {
            Ok(output) => {
                self.backoff = None;
                return Some(output);
            }
            Err(VmError::Exited) => self.observe_exit(Observation::Exited).await,
            Err(error) => {
                tracing::warn!(vm = %self.slot.key, operation = name, %error, "VM operation failed; retrying");
            }
        }
        let backoff =
            self.backoff.get_or_insert(Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY));
        backoff.wait(&runtime).await;
        None
    }

    async fn observe_exit(&mut self, exit: Observation) {
        let (Host { runtime, driver, .. }, vm) = (&*self.host, &self.slot.key);
        if let Ok(Some(reason)) =
            runtime.timeout(CONTROL_TIMEOUT, driver.read_exit_reason(vm)).await
        {
            tracing::error!(%vm, reason, "VM exited");
            self.observe(Observation::ExitReason(ExitReason::new(reason)));
        }
        self.observe(exit);
    }

    fn observe(&mut self, observation: Observation) {
        self.slot.observe(observation, self.host.runtime.now());
    }
}

/// Yields the reboots and the exit of `vm`. The stream never ends.
fn watch_vm(vm: Arc<dyn Vm>) -> BoxStream<'static, Observation> {
    let reboots = stream::unfold((vm.clone(), 0), |(vm, known_count)| async move {
        let count = vm.wait_for_reboot(known_count).await;
        Some((Observation::Rebooted(count), (vm, count)))
    });
    let exit = async move { vm.wait_for_exit().await }.map(|()| Observation::Exited);
    stream::select(reboots, exit.into_stream()).boxed()
}

fn get_vm(slot: &VmSlot) -> Arc<dyn Vm> {
    slot.vm.lock().clone().expect("the machine acts only on a VM that was found or restored")
}

async fn measure_dirty_sizes(
    vm: Arc<dyn Vm>,
    saved: Option<SnapshotId>,
    restored_base: Option<Option<SnapshotId>>,
) -> Result<DirtySizes, VmError> {
    let to_bytes = |page_count: u64| page_count * u64::from(vm.geometry().page_bytes);
    let total_bytes = match restored_base {
        Some(base) => vm.count_dirty_pages(base).await?.map(to_bytes),
        None => None,
    };
    Ok(DirtySizes { unsaved_bytes: vm.count_dirty_pages(saved).await?.map(to_bytes), total_bytes })
}

async fn read_contents(host: &Host, slot: &VmSlot, vm: &dyn Vm) -> Result<VmContents, VmError> {
    let (is_assigned, has_version6_rules) = host.with_machine(slot, |machine, view| {
        (machine.assignment().is_some(), view.has_version6_rules)
    });
    let (has_run, size) = (vm.has_run().await?, vm.geometry().size);
    // Only the contents of a VM without an assignment are reported.
    if is_assigned {
        return Ok(if has_run { VmContents::Unknown } else { VmContents::Disposable });
    }
    if has_run {
        return Ok(VmContents::Traced(size, read_vm_origin(vm).await?.into()));
    }
    Ok(match host.driver.read_handover(&slot.key).await?.filter(|_| has_version6_rules) {
        Some(handover) => VmContents::Received(size, read_vm_origin(vm).await?.into(), handover),
        None => VmContents::Disposable,
    })
}

async fn find_vm(host: &Arc<Host>, slot: &Arc<VmSlot>) -> Result<Observation, VmError> {
    if let Some(stored) = host.driver.read_stored_snapshot(&slot.key).await {
        slot.observe(Observation::EarlierUpload(stored), host.runtime.now());
    }
    match host.driver.find_vm(&slot.key).await? {
        VmLookup::Alive(vm) => {
            slot.found_size.get_or_init(|| vm.geometry().size);
            slot.machine.lock().observe(Observation::Located, host.runtime.now());
            host.changed_vms.insert(&slot.key);
            let is_frozen = vm.is_frozen().await?;
            let contents = read_contents(host, slot, &*vm).await?;
            drop(start_paging(host, slot, &vm, None));
            *slot.vm.lock() = Some(vm);
            Ok(Observation::Found { is_frozen, contents })
        }
        VmLookup::Exited => Ok(Observation::Exited),
        VmLookup::Unknown if verify_exit(host, slot).await => Ok(Observation::Exited),
        VmLookup::Unknown if has_rebooted(host, slot).await => Ok(Observation::MachineRebooted),
        VmLookup::Unknown => Ok(Observation::NotFound),
    }
}
