//! Measuring for how long a restore has waited for its driver or VM, as opposed to the store.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use sandplane_runtime::{Instant, Runtime};
use sandplane_vm::{Device, MissingPages, PageFault, PageWriter, Pager, Vm, VmError};

/// The driver operations of one VM's restore. Clones share their state.
#[derive(Clone)]
pub(crate) struct DriverProgress {
    runtime: Runtime,
    state: Arc<Mutex<State>>,
}

struct State {
    open_count: usize,
    /// When an operation last ended, or `open_count` last rose from zero.
    stall_start: Instant,
}

struct OpenOperation<'a>(&'a Mutex<State>);

impl Drop for OpenOperation<'_> {
    fn drop(&mut self) {
        self.0.lock().open_count -= 1;
    }
}

impl DriverProgress {
    pub(crate) fn new(runtime: Runtime) -> Self {
        let state = State { open_count: 0, stall_start: runtime.now() };
        Self { runtime, state: Arc::new(Mutex::new(state)) }
    }

    /// Returns the time for which operations have been open while none has ended.
    pub(crate) fn get_stall_time(&self) -> Duration {
        let state = self.state.lock();
        if state.open_count == 0 { Duration::ZERO } else { self.runtime.now() - state.stall_start }
    }

    pub(crate) async fn track<T>(&self, operation: impl Future<Output = T>) -> T {
        let _open_operation = self.begin_operation();
        let output = operation.await;
        self.state.lock().stall_start = self.runtime.now();
        output
    }

    fn begin_operation(&self) -> OpenOperation<'_> {
        let mut state = self.state.lock();
        if state.open_count == 0 {
            state.stall_start = self.runtime.now();
        }
        state.open_count += 1;
        OpenOperation(&self.state)
    }

    /// Returns `destination`, a [`Vm`] or a [`Pager`], with its operations tracked.
    pub(crate) fn wrap<T: ?Sized>(&self, destination: Arc<T>) -> Arc<TrackedDestination<T>> {
        Arc::new(TrackedDestination { progress: self.clone(), destination })
    }
}

pub(crate) struct TrackedDestination<T: ?Sized> {
    progress: DriverProgress,
    destination: Arc<T>,
}

#[async_trait]
impl PageWriter for TrackedDestination<dyn Vm> {
    async fn write_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        self.progress.track(self.destination.write_pages(device, pages, data)).await
    }
}

#[async_trait]
impl Pager for TrackedDestination<dyn Pager> {
    async fn mark_missing(&self, missing: MissingPages) -> Result<(), VmError> {
        self.progress.track(self.destination.mark_missing(missing)).await
    }

    async fn install_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        self.progress.track(self.destination.install_pages(device, pages, data)).await
    }

    async fn get_missing_pages(&self) -> Result<MissingPages, VmError> {
        self.progress.track(self.destination.get_missing_pages()).await
    }

    /// Not tracked, because a VM need not fault.
    async fn wait_for_fault(&self, previous: Option<PageFault>) -> Result<PageFault, VmError> {
        self.destination.wait_for_fault(previous).await
    }
}
