//! An agent's connection to one simulated VM.

use std::pin::pin;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{self, BoxFuture, Either};
use rand::RngExt;
use sandplane_lifecycle::{LeasePeriod, NetworkPolicy, SnapshotId};
use sandplane_page_store::{CaptureNumber, DriverInstance, LatestRun, Lease};
use sandplane_runtime::{Request, Response, Runtime};
use sandplane_vm::{
    AccessedPages, Capture, CaptureInfo, Device, Geometry, MissingPages, PageFault, PageWriter,
    Pager, RoaringBitmap, StorageNeeds, Vm, VmError, VmSpec,
};

use crate::{SimVm, VmEvent, VmMachine};

#[derive(Clone)]
pub(crate) struct VmHandle {
    pub(crate) vm: Arc<SimVm>,
    pub(crate) machine: VmMachine,
    pub(crate) agent_runtime: Runtime,
    pub(crate) instance: DriverInstance,
    pub(crate) lease: Arc<dyn Lease>,
    pub(crate) latest_run: LatestRun,
}

impl VmHandle {
    /// Queues `operation` in the VM's process, which applies it even if the caller is cancelled.
    async fn submit<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Self) -> Result<T, VmError> + Send + 'static,
    ) -> Result<T, VmError> {
        if self.vm.has_exited() {
            return Err(VmError::Exited);
        }
        let platform = self.vm.guest.platform();
        let latencies = &platform.environment.config.latencies.control;
        let plan = platform.environment.plan_operation(&self.agent_runtime, latencies);
        let delivery = platform.runtime.sleep(plan.latency);
        let (completion_sender, completion) = oneshot::channel();
        let previous_completion = self.vm.last_operation.lock().replace(completion);
        let (reply_sender, reply) = oneshot::channel();
        let handle = self.clone();
        platform.runtime.spawn_detached(async move {
            delivery.await;
            if let Some(previous_completion) = previous_completion {
                previous_completion.await.ok();
            }
            reply_sender.send(plan.apply(|| operation(&handle))).ok();
            completion_sender.send(()).ok();
        });
        self.vm.wait_for_reply(reply).await
    }

    async fn deliver_request(&self, request: Request) -> Result<Response, VmError> {
        if self.vm.has_exited() {
            return Err(VmError::Exited);
        }
        self.vm.emit_event(VmEvent::RequestSent);
        let platform = self.vm.guest.platform();
        let latencies = platform.environment.config.latencies.request.clone();
        let delivery =
            platform.runtime.sleep(self.agent_runtime.create_rng().random_range(latencies));
        let (mut reply_sender, reply) = oneshot::channel();
        let vm = self.vm.clone();
        platform.runtime.spawn_detached(async move {
            delivery.await;
            // The request is polled first, so it can be applied after its caller was cancelled.
            let serving = pin!(vm.guest.serve_request(request));
            let Either::Left((result, _)) =
                future::select(serving, reply_sender.cancellation()).await
            else {
                return;
            };
            if vm.has_exited() {
                return;
            }
            if result.as_ref().is_ok_and(|response| response.status().is_success()) {
                vm.emit_event(VmEvent::Answered);
            }
            reply_sender.send(result).ok();
        });
        self.vm.wait_for_reply(reply).await
    }

    pub(crate) async fn reset(&self, spec: VmSpec) -> Result<(), VmError> {
        self.submit(move |handle| {
            handle.vm.guest.lock_control(handle.instance)?.reset(spec.size)?;
            handle.vm.network.lock().set_policy(spec.network_policy);
            Ok(())
        })
        .await
    }

    fn start_capture(
        &self,
        id: SnapshotId,
        parent: Option<SnapshotId>,
        force_full: bool,
    ) -> Result<Arc<dyn Capture>, VmError> {
        let vm = &self.vm;
        if *vm.are_captures_refused.lock() {
            return Err(VmError::from_io("open the capture", "injected failure"));
        }
        let (number, info) =
            vm.guest.lock_control(self.instance)?.capture(id, parent, force_full)?;
        let replaced = vm.open_capture.lock().replace((number, id));
        if let Some((_, id)) = replaced {
            vm.emit_event(VmEvent::CaptureReleased { id });
        }
        vm.emit_event(VmEvent::Captured { id, parent, info: &info });
        let change_count = vm.get_change_count();
        Ok(Arc::new(SimCapture { handle: self.clone(), number, info, change_count }))
    }
}

#[async_trait]
impl PageWriter for VmHandle {
    async fn write_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        let (pages, byte_count) = (pages.clone(), data.len());
        self.submit(move |it| {
            it.vm.guest.lock_control(it.instance)?.write_pages(device, &pages, &data)
        })
        .await?;
        self.vm.charge_install(device, byte_count).await;
        Ok(())
    }
}

#[async_trait]
impl Pager for VmHandle {
    async fn mark_missing(&self, missing: MissingPages) -> Result<(), VmError> {
        self.submit(move |it| it.vm.guest.lock_control(it.instance)?.mark_missing(missing)).await
    }

    async fn install_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        if self.vm.has_exited() {
            return Err(VmError::Exited);
        }
        let platform = self.vm.guest.platform();
        let latencies = &platform.environment.config.latencies.control;
        let plan = platform.environment.plan_operation(&self.agent_runtime, latencies);
        let (reply_sender, reply) = oneshot::channel();
        let (vm, instance, pages) = (self.vm.clone(), self.instance, pages.clone());
        // As with the process driver, an install is not ordered with other operations, and can be
        // applied after its caller was cancelled.
        platform.runtime.spawn_detached(async move {
            vm.guest.platform().runtime.sleep(plan.latency).await;
            vm.charge_install(device, data.len()).await;
            let result = plan.apply(|| {
                let pages =
                    vm.guest.lock_control(instance)?.install_pages(device, &pages, &data)?;
                vm.emit_event(VmEvent::Installed { device, pages: &pages });
                Ok(())
            });
            reply_sender.send(result).ok();
        });
        self.vm.wait_for_reply(reply).await
    }

    async fn get_missing_pages(&self) -> Result<MissingPages, VmError> {
        self.submit(|it| Ok(it.vm.guest.lock_control(it.instance)?.get_missing_pages())).await
    }

    async fn wait_for_fault(&self, previous: Option<PageFault>) -> Result<PageFault, VmError> {
        let (exited, fault) =
            (self.vm.wait_for_exit(), self.vm.guest.pages().wait_for_fault(previous));
        let Either::Right((fault, _)) = future::select(pin!(exited), pin!(fault)).await else {
            return Err(VmError::Exited);
        };
        let latencies = &self.vm.guest.platform().environment.config.latencies.control;
        self.agent_runtime.sleep(*latencies.start()).await;
        Ok(fault)
    }
}

#[async_trait]
impl Vm for VmHandle {
    fn geometry(&self) -> Geometry {
        self.vm.geometry()
    }

    fn get_pager(&self) -> Option<Arc<dyn Pager>> {
        Some(Arc::new(self.clone()))
    }

    async fn take_accessed_pages(&self) -> Result<AccessedPages, VmError> {
        self.submit(|it| Ok(it.vm.guest.lock_control(it.instance)?.take_accessed_pages())).await
    }

    async fn count_dirty_pages(&self, parent: Option<SnapshotId>) -> Result<Option<u64>, VmError> {
        self.submit(move |it| {
            let count = it.vm.guest.lock_control(it.instance)?.count_dirty_pages(parent);
            Ok(it.vm.guest.platform().environment.config.counts_dirty_pages.then_some(count))
        })
        .await
    }

    async fn write_unsaved_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        let (pages, byte_count) = (pages.clone(), data.len());
        self.submit(move |it| {
            it.vm.guest.lock_control(it.instance)?.write_unsaved_pages(device, &pages, &data)
        })
        .await?;
        self.vm.charge_install(device, byte_count).await;
        Ok(())
    }

    async fn finish_restore(
        &self,
        device_state: Bytes,
        base: Option<SnapshotId>,
    ) -> Result<(), VmError> {
        self.submit(move |it| {
            it.vm.guest.lock_control(it.instance)?.finish_restore(&device_state, base)?;
            it.vm.emit_event(VmEvent::Restored { base });
            Ok(())
        })
        .await
    }

    async fn run(&self, period: LeasePeriod) -> Result<(), VmError> {
        let run = self.submit(move |it| {
            let run_number =
                it.vm.guest.lock_control(it.instance)?.run(it.lease.clone(), period)?;
            it.vm.emit_event(VmEvent::Ran { period });
            Ok(run_number)
        });
        run.await.map(|run_number| self.latest_run.set_number(run_number))
    }

    async fn set_network_policy(&self, policy: NetworkPolicy) -> Result<(), VmError> {
        self.submit(|handle| {
            drop(handle.vm.guest.lock_control(handle.instance)?);
            handle.vm.network.lock().set_policy(policy);
            Ok(())
        })
        .await
    }

    async fn freeze(&self) -> Result<(), VmError> {
        self.submit(|it| {
            it.vm.guest.lock_control(it.instance)?.freeze();
            it.vm.emit_event(VmEvent::Frozen);
            Ok(())
        })
        .await
    }

    async fn is_frozen(&self) -> Result<bool, VmError> {
        self.submit(|it| Ok(it.vm.guest.lock_control(it.instance)?.is_frozen())).await
    }

    async fn has_run(&self) -> Result<bool, VmError> {
        self.submit(|it| Ok(it.vm.guest.lock_control(it.instance)?.has_run())).await
    }

    async fn capture(
        &self,
        id: SnapshotId,
        parent: Option<SnapshotId>,
        force_full: bool,
    ) -> Result<Arc<dyn Capture>, VmError> {
        let result = self.submit(move |it| it.start_capture(id, parent, force_full)).await;
        *self.vm.has_failed_capture_read.lock() |= matches!(result, Err(VmError::Failed(_)));
        result
    }

    fn send_request(&self, mut request: Request) -> BoxFuture<'_, Result<Response, VmError>> {
        self.latest_run.tag_request(&mut request);
        Box::pin(self.deliver_request(request))
    }

    async fn wait_for_storage_needs(&self, known: &StorageNeeds) -> StorageNeeds {
        let needs = self.vm.guest.pages().wait_for_storage_needs(known).await;
        let latencies = &self.vm.guest.platform().environment.config.latencies.control;
        self.agent_runtime.sleep(*latencies.start()).await;
        if self.vm.has_exited() { future::pending().await } else { needs }
    }

    async fn repair_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        let pages = pages.clone();
        self.submit(move |it| {
            if it.vm.guest.lock_control(it.instance)?.repair_pages(device, &pages, &data)?.is_some()
            {
                it.machine.crash_vm(it.vm.key());
            }
            Ok(())
        })
        .await
    }

    async fn wait_for_exit(&self) {
        self.vm.wait_for_exit().await;
    }
}

struct SimCapture {
    handle: VmHandle,
    number: CaptureNumber,
    info: CaptureInfo,
    /// The storage's change count at the instant of the capture.
    change_count: u64,
}

#[async_trait]
impl Capture for SimCapture {
    fn info(&self) -> &CaptureInfo {
        &self.info
    }

    async fn read_pages(&self, device: Device, pages: &RoaringBitmap) -> Result<Bytes, VmError> {
        let VmHandle { vm, agent_runtime, .. } = &self.handle;
        let environment = &vm.guest.platform().environment;
        let plan = environment.plan_operation(agent_runtime, &environment.config.latencies.control);
        agent_runtime.sleep(plan.latency).await;
        // As with the process driver, only a capture of unchanged contents outlives its VM.
        if vm.has_exited() && vm.get_change_count() != self.change_count {
            return Err(VmError::Exited);
        }
        let read_capture = || {
            let result = vm.guest.pages().read_capture(self.number, device, pages);
            result.map_err(|error| if vm.has_exited() { VmError::Exited } else { error })
        };
        let data =
            plan.apply(read_capture).inspect_err(|_| *vm.has_failed_capture_read.lock() = true)?;
        environment.charge_disk(device, data.len()).await;
        Ok(data)
    }
}

impl Drop for SimCapture {
    fn drop(&mut self) {
        self.handle.vm.release_capture(self.number);
    }
}
