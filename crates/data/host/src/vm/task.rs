//! Performing one VM's actions.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, BoxFuture, Fuse, FusedFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, select_biased};
use sandplane_lifecycle::{
    Action, DirtySizes, ExitReason, Incarnation, Instant, Observation, RecordHint, SnapshotId,
    SnapshotPurpose, VmContents,
};
use sandplane_runtime::Backoff;
use sandplane_snapshot::{VmStart, read_vm_origin};
use sandplane_vm::{Vm, VmError, VmLookup};

use crate::host::{Host, VmSlot};
use crate::vm::access_sampler::run_sampler;
use crate::vm::paging::start_paging;
use crate::vm::read_back::ReadBackRunner;
use crate::vm::records::{
    check_earlier_upload, destroy_vm, has_rebooted, keep_stored_snapshot, verify_exit,
};
use crate::vm::restore::restore_vm;
use crate::vm::storage_needs::serve_storage_needs;
use crate::vm::transfers::save_vm;

/// After this the task abandons an operation and asks for the next action, so that a VM that
/// hangs can still be destroyed. It says nothing about the VM. Restores and captures have no
/// timeout, because the task performs other actions meanwhile.
const CONTROL_TIMEOUT: Duration = Duration::from_secs(10);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

struct VmTask {
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    /// The restore or upload. Only this task polls it, so dropping it stops it at once.
    transfer: Fuse<BoxFuture<'static, Observation>>,
    /// The VM's reboots and its exit. `None` until the VM exists.
    events: Option<BoxStream<'static, Observation>>,
    /// Set while operations fail.
    backoff: Option<Backoff>,
    /// The saved snapshot at the restore. `None` if an earlier agent restored the VM.
    restored_base: Option<Option<SnapshotId>>,
    /// The purpose and the incarnation with which the stored snapshot was last kept for the next agent.
    kept_purpose: Option<(SnapshotPurpose, Incarnation)>,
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
        kept_purpose: None,
    };
    let mut read_backs = ReadBackRunner::default();
    let mut storage_task = None;
    let mut hint_task = None;
    while !task.slot.machine.lock().is_destroyed() {
        storage_task = storage_task.or_else(|| {
            let (host, slot, vm) =
                (task.host.clone(), task.slot.clone(), task.slot.vm.lock().clone()?);
            Some(task.host.runtime.spawn(serve_storage_needs(host, slot, vm)))
        });
        let action = task.host.with_machine(&task.slot, |machine, view| machine.next_action(view));
        task.slot.request_signal.notify_waiters();
        task.host.changed_vms.insert(&task.slot.key);
        task.update_upload_state();
        task.update_stored_snapshot(false);
        task.start_upload_check();
        read_backs.follow_machine(&task.host, &task.slot);
        let hint = task.slot.machine.lock().get_unstored_rollback_hint().cloned();
        if hint.as_ref() != hint_task.as_ref().map(|(hint, _)| hint) {
            hint_task = hint.map(|hint| {
                let write = store_rollback_hint(task.host.clone(), task.slot.clone(), hint.clone());
                (hint, task.host.runtime.spawn(write))
            });
        }
        task.perform(action).await;
    }
    task.host.changed_vms.insert(&task.slot.key);
}

impl VmTask {
    /// Passes the machine's priority to the upload, and its pause to the metrics.
    fn update_upload_state(&self) {
        let mut machine = self.slot.machine.lock();
        let (priority, pause_start) = (machine.get_upload_priority(), machine.take_pause_start());
        drop(machine);
        self.host.engine.set_upload_priority(&self.slot.upload_handle, priority);
        if let Some(start) = pause_start {
            self.host.eviction_pauses.observe((self.host.runtime.now() - start).as_secs_f64());
        }
    }

    /// Looks for an uploaded snapshot in the store, if the machine waits for that.
    fn start_upload_check(&mut self) {
        let snapshot = self.slot.machine.lock().get_unconfirmed_snapshot();
        if let Some(snapshot) = snapshot.filter(|_| self.transfer.is_terminated()) {
            self.transfer = check_earlier_upload(self.host.clone(), snapshot).boxed().fuse();
        }
    }

    async fn perform(&mut self, action: Action) {
        let (host, slot) = (self.host.clone(), self.slot.clone());
        let observation = match action {
            Action::Wait(deadline) => self.wait_for_input(deadline).await,
            Action::Find => self.control("find", find_vm(&host, &slot)).await,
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
                let result = self.control("run", get_vm(&slot).run(period)).await;
                result.map(|()| Observation::Running(period))
            }
            Action::Freeze => {
                self.control("freeze", get_vm(&slot).freeze()).await.map(|()| Observation::Frozen)
            }
            Action::MeasureDirtySizes { saved } => {
                let measurement = measure_dirty_sizes(get_vm(&slot), saved, self.restored_base);
                // A VM that does not answer must not delay the reaction to a new input.
                let first = async {
                    select_biased! {
                        sizes = measurement.fuse() => sizes.map(Some),
                        () = slot.task_signal.notified().fuse() => Ok(None),
                    }
                };
                let result = self.control("count dirty pages", first).await;
                result.unwrap_or(Some(DirtySizes::default())).map(Observation::DirtySizes)
            }
            Action::Upload(plan) => {
                let vm = get_vm(&slot);
                self.transfer = save_vm(host, slot, vm, plan).boxed().fuse();
                None
            }
            Action::StopWork => {
                self.transfer = Fuse::terminated();
                Some(Observation::WorkStopped)
            }
            Action::Destroy(permit) => self
                .control("destroy", destroy_vm(&host, &slot, &permit))
                .await
                .map(|is_exit_verified| Observation::Destroyed { is_exit_verified }),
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
    async fn control<T>(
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
                }
            }
        };
        match result.unwrap_or_else(|elapsed| Err(VmError::Failed(elapsed.to_string()))) {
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
        let is_stored = matches!(observation, Observation::Uploaded(_));
        // The report of a reboot can follow the end of an upload that has captured the new boot.
        let is_new_reboot = matches!(observation, Observation::Rebooted(count)
            if count > self.slot.machine.lock().get_reboot_count());
        self.slot.observe(observation, self.host.runtime.now());
        if is_stored || is_new_reboot {
            self.update_stored_snapshot(true);
        }
    }

    /// Keeps the stored snapshot for the next agent if its record `is_new`, or it is final for a new
    /// reason.
    fn update_stored_snapshot(&mut self, is_new: bool) {
        let Some(snapshot) = self.slot.machine.lock().get_kept_snapshot() else { return };
        let is_final = snapshot.stored.purpose != SnapshotPurpose::Checkpoint;
        let purpose = Some((snapshot.stored.purpose, snapshot.incarnation));
        if is_new || (is_final && purpose != self.kept_purpose) {
            self.kept_purpose = purpose;
            keep_stored_snapshot(&self.host, &self.slot, snapshot);
        }
    }
}

async fn store_rollback_hint(host: Arc<Host>, slot: Arc<VmSlot>, hint: RecordHint) {
    host.engine.store_rollback_hint(&hint).await;
    slot.observe(Observation::RollbackHintStored(hint.into()), host.runtime.now());
    slot.task_signal.notify_one();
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
            let is_assigned = slot.machine.lock().assignment().is_some();
            let contents = match vm.has_run().await? {
                // Only the contents of a VM without an assignment are reported.
                true if is_assigned => VmContents::Unknown,
                true => VmContents::Traced(vm.geometry().size, read_vm_origin(&*vm).await?.into()),
                false => VmContents::Disposable,
            };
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
