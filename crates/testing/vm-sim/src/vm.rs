//! One simulated VM process, and queries about its true state.

use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};

use futures::channel::oneshot;
use futures::future::{self, Either};
use parking_lot::Mutex;
use sandplane_lifecycle::{Instant, SnapshotId, VmKey};
use sandplane_page_store::{Area, CaptureNumber, VmState, validate_geometry};
use sandplane_runtime::Runtime;
use sandplane_throttle::{Link, LinkLimits};
use sandplane_vm::{Device, Geometry, PageFault, PageSets, VmError, VmSpec};
use sandplane_vm_stand_in::{AppliedWrite, Guest, Platform};
use tokio::sync::Notify;

use crate::VmEvent;
use crate::machine::Environment;
use crate::network::{VmNetwork, send_datagrams};
use crate::storage::MemoryStorage;

/// A simulated VM. No query changes it or draws a random number.
pub struct SimVm {
    key: VmKey,
    pub(crate) guest: Guest<SimPlatform>,
    pub(crate) network: Mutex<VmNetwork>,
    pub(crate) open_capture: Mutex<Option<(CaptureNumber, SnapshotId)>>,
    pub(crate) has_failed_capture_read: Mutex<bool>,
    pub(crate) are_captures_refused: Mutex<bool>,
    /// Completes when the most recently submitted control operation has been applied.
    pub(crate) last_operation: Mutex<Option<oneshot::Receiver<()>>>,
    reference: Mutex<Option<Arc<Self>>>,
    install_link: OnceLock<Link>,
    exited: Notify,
}

pub(crate) struct SimPlatform {
    pub(crate) runtime: Runtime,
    pub(crate) environment: Arc<Environment>,
    vm: Weak<SimVm>,
}

impl Platform for SimPlatform {
    type Storage = MemoryStorage;

    fn now(&self) -> Instant {
        self.runtime.now()
    }

    async fn yield_after_io(&self, byte_count: u64) {
        // The guest transfers at most 64 MiB in one step.
        let duration = self.environment.config.guest_time_per_mib * byte_count as u32 / (1 << 20);
        if !duration.is_zero() {
            self.runtime.sleep(duration).await;
        }
    }

    fn observe_write(&self, write: AppliedWrite, data: &[u8]) {
        if let Some(vm) = self.vm.upgrade() {
            vm.emit_event(VmEvent::Wrote { write, data });
        }
    }
}

impl SimVm {
    pub(crate) fn create(
        runtime: Runtime,
        environment: Arc<Environment>,
        key: VmKey,
        spec: VmSpec,
    ) -> Result<Arc<Self>, VmError> {
        let geometry = Geometry { size: spec.size, page_bytes: environment.config.page_bytes };
        validate_geometry(geometry)?;
        let storage = MemoryStorage::new(geometry, environment.faults.clone());
        let (send_interval, sender_runtime) =
            (environment.config.guest_send_interval, runtime.clone());
        let vm = Arc::new_cyclic(|vm| Self {
            key,
            network: Mutex::new(VmNetwork::new(spec.network_policy)),
            guest: Guest::new(
                SimPlatform { runtime, environment, vm: vm.clone() },
                Arc::new(VmState::new(storage, geometry)),
            ),
            open_capture: Mutex::default(),
            has_failed_capture_read: Mutex::default(),
            are_captures_refused: Mutex::default(),
            last_operation: Mutex::default(),
            reference: Mutex::default(),
            install_link: OnceLock::new(),
            exited: Notify::new(),
        });
        if let Some(interval) = send_interval {
            sender_runtime.spawn_detached(send_datagrams(
                Arc::downgrade(&vm),
                sender_runtime.clone(),
                interval,
            ));
        }
        Ok(vm)
    }

    /// Returns the VM's key.
    pub fn key(&self) -> &VmKey {
        &self.key
    }

    /// Returns the VM's geometry.
    pub fn geometry(&self) -> Geometry {
        self.guest.geometry()
    }

    /// Returns whether the VM can change its contents or answer a request now.
    pub fn can_run(&self) -> bool {
        self.guest.can_run()
    }

    /// Returns whether the last of `run` and `freeze` was not `run`.
    pub fn is_frozen(&self) -> bool {
        self.guest.run_state().is_frozen()
    }

    /// Returns whether the VM has crashed or was destroyed.
    pub fn has_exited(&self) -> bool {
        self.guest.run_state().has_exited()
    }

    /// Returns the number of write requests applied.
    pub fn get_write_sequence(&self) -> u64 {
        self.guest.get_write_sequence()
    }

    /// Returns the capture that has not been released.
    pub fn get_open_capture(&self) -> Option<SnapshotId> {
        self.open_capture.lock().map(|(_, id)| id)
    }

    /// Returns whether any of the VM's captures, or a read of one, has failed.
    pub fn has_failed_capture_read(&self) -> bool {
        *self.has_failed_capture_read.lock()
    }

    /// Sets whether each new capture fails, as it does on an aborted file system.
    pub fn set_captures_refused(&self, are_refused: bool) {
        *self.are_captures_refused.lock() = are_refused;
    }

    /// Ends the open capture, as a broken control connection does. Its reads fail from then on.
    pub fn end_capture(&self) {
        let open_capture = *self.open_capture.lock();
        open_capture.inspect(|(number, _)| self.release_capture(*number));
    }

    /// Returns the number of requests that the guest has admitted and not answered.
    pub fn get_open_request_count(&self) -> usize {
        self.guest.get_open_request_count()
    }

    /// Returns the pages that the VM has yet to load.
    pub fn get_missing_pages(&self) -> PageSets {
        self.guest.pages().get_missing_pages().pages
    }

    /// Returns the pages that the storage has lost, and that are not repaired.
    pub fn get_lost_pages(&self) -> PageSets {
        self.guest.pages().inspect_storage(|it| it.lost_pages.lock().clone())
    }

    /// Returns the missing pages on which an access is blocked.
    pub fn list_page_faults(&self) -> Vec<PageFault> {
        self.guest.pages().list_faults()
    }

    /// Makes every page that the VM holds unreadable, as a failed writeback can, if `is_lost` selects
    /// it. The VM exits at one that its agent cannot repair.
    pub fn lose_pages(&self, mut is_lost: impl FnMut(Device, u32) -> bool) {
        for device in Device::ALL {
            let pages = self.guest.pages().list_resident_pages(device).into_iter();
            let pages: Vec<_> = pages.filter(|&page| is_lost(device, page)).collect();
            self.guest
                .pages()
                .inspect_storage(|it| it.lost_pages.lock()[device as usize].extend(pages));
        }
    }

    /// Hashes memory and disk. Equal contents in an equal geometry give an equal hash. Missing
    /// pages are taken from the [reference](Self::set_reference), and are undefined without one.
    pub fn hash_contents(&self) -> [u8; 32] {
        let Some(reference) = self.reference.lock().clone() else {
            return self.guest.pages().inspect_storage(MemoryStorage::hash_contents);
        };
        let missing = self.get_missing_pages();
        reference.guest.pages().inspect_storage(|reference| {
            self.guest.pages().inspect_storage(|it| it.hash_merged_contents(&missing, reference))
        })
    }

    /// Makes the guest's background writes that are due, as the timer of a VM process does. Without
    /// this call they are made before the next request or control operation.
    pub fn make_background_writes(&self) {
        self.guest.make_background_writes();
    }

    /// Sets another VM, fully restored from this VM's base, from which [`Self::hash_contents`]
    /// takes the missing pages.
    pub fn set_reference(&self, reference: Arc<Self>) {
        *self.reference.lock() = Some(reference);
    }

    /// Returns `length` bytes of `device` at `offset`.
    pub fn read_bytes(&self, device: Device, offset: u64, length: usize) -> Vec<u8> {
        let mut data = vec![0; length];
        self.guest
            .pages()
            .inspect_storage(|it| it.copy_bytes(Area::Live(device), offset, &mut data));
        data
    }

    pub(crate) fn emit_event(&self, event: VmEvent<'_>) {
        (self.guest.platform().environment.observer)(self, event);
    }

    /// Completes once the VM has accepted `byte_count` bytes of pages, and the disk has its part.
    pub(crate) async fn charge_install(&self, device: Device, byte_count: usize) {
        let SimPlatform { runtime, environment, .. } = self.guest.platform();
        while environment.faults.lock().is_install_stalled {
            runtime.sleep(std::time::Duration::from_millis(50)).await;
        }
        let Some(costs) = environment.page_costs.get() else { return };
        let limits = LinkLimits { bandwidth: Some(costs.install_rate), transfer_bandwidth: None };
        let link = self.install_link.get_or_init(|| Link::new(runtime.clone(), limits));
        let install = link.transfer(byte_count as u64 * costs.scale_factor);
        future::join(install, environment.charge_disk(device, byte_count)).await;
    }

    pub(crate) fn get_change_count(&self) -> u64 {
        self.guest.pages().inspect_storage(|storage| storage.change_count)
    }

    /// Ends the VM's process and reports `event`, unless it has already ended.
    pub(crate) fn end_process(&self, event: VmEvent<'_>) {
        if !self.has_exited() {
            self.guest.exit();
            self.exited.notify_waiters();
            self.emit_event(event);
        }
    }

    pub(crate) fn release_capture(&self, number: CaptureNumber) {
        let released = self.open_capture.lock().take_if(|(open_number, _)| *open_number == number);
        if let Some((_, id)) = released {
            self.guest.pages().release_capture(number);
            self.emit_event(VmEvent::CaptureReleased { id });
        }
    }

    pub(crate) async fn wait_for_exit(&self) {
        let exited = self.exited.notified();
        if !self.has_exited() {
            exited.await;
        }
    }

    /// Waits for the reply of a task in the VM's process, or for the end of that process.
    pub(crate) async fn wait_for_reply<T>(
        &self,
        reply: oneshot::Receiver<Result<T, VmError>>,
    ) -> Result<T, VmError> {
        match future::select(reply, pin!(self.wait_for_exit())).await {
            Either::Left((Ok(result), _)) => result,
            Either::Left((Err(oneshot::Canceled), exited)) => {
                exited.await;
                Err(VmError::Exited)
            }
            Either::Right(_) => Err(VmError::Exited),
        }
    }
}
