//! Shows a real guest as the small VM that the contract tests expect.
//!
//! The small VM's memory and disk are the windows of `agent.py`. This layer translates page indexes,
//! hides all other pages, and restores the template in place of an empty VM. It decides nothing else.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use sandplane_lifecycle::{
    DestroyPermit, Handover, Instant, KeptSnapshot, LeasePeriod, NetworkPolicy, SnapshotId, VmKey,
};
use sandplane_runtime::{Request, Response};
use sandplane_vm::{
    AgentKey, Capture, CaptureInfo, Device, Geometry, PageWriter, RoaringBitmap, StorageNeeds, Vm,
    VmDriver, VmError, VmLookup, VmSpec,
};
use tokio::sync::OnceCell;

use crate::machines::QemuMachine;
use crate::support::{SMALL, call, create_key};
use crate::template::{GUEST_SIZE, get_template};

/// For each device, the guest's page that holds each page of the window.
static LAYOUT: OnceCell<[Vec<u32>; 2]> = OnceCell::const_new();

fn get_layout(device: Device) -> &'static [u32] {
    &LAYOUT.get().unwrap()[device as usize]
}

fn translate_page(device: Device, page: u32) -> RoaringBitmap {
    [get_layout(device)[page as usize]].into()
}

pub(crate) struct WindowDriver(Arc<dyn VmDriver>);

impl WindowDriver {
    pub(crate) async fn new(driver: Arc<dyn VmDriver>) -> Self {
        let read_layout = async || {
            let machine = QemuMachine::<false>::default();
            let driver = machine.open_qemu_driver().await;
            let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
            serde_json::from_slice(&call(&*vm, "GET", "/layout", ()).await.unwrap()).unwrap()
        };
        LAYOUT.get_or_init(read_layout).await;
        Self(driver)
    }
}

#[async_trait]
impl VmDriver for WindowDriver {
    async fn list_vms(&self) -> Result<Vec<VmKey>, VmError> {
        self.0.list_vms().await
    }

    async fn find_vm(&self, key: &VmKey) -> Result<VmLookup, VmError> {
        Ok(match self.0.find_vm(key).await? {
            VmLookup::Alive(vm) => VmLookup::Alive(Arc::new(WindowVm(vm))),
            other => other,
        })
    }

    async fn create_vm(&self, key: &VmKey, spec: VmSpec) -> Result<Arc<dyn Vm>, VmError> {
        let size = if spec.size == SMALL { GUEST_SIZE } else { spec.size };
        Ok(Arc::new(WindowVm(self.0.create_vm(key, VmSpec { size, ..spec }).await?)))
    }

    async fn destroy_vm(&self, permit: &DestroyPermit) -> Result<bool, VmError> {
        self.0.destroy_vm(permit).await
    }

    async fn record_agent(&self, agent: &AgentKey) -> Result<(), VmError> {
        self.0.record_agent(agent).await
    }

    async fn verify_exit(&self, key: &VmKey, agent: &AgentKey) -> bool {
        self.0.verify_exit(key, agent).await
    }

    async fn write_stored_snapshot(
        &self,
        key: &VmKey,
        snapshot: KeptSnapshot,
    ) -> Result<(), VmError> {
        self.0.write_stored_snapshot(key, snapshot).await
    }

    async fn read_stored_snapshot(&self, key: &VmKey) -> Option<KeptSnapshot> {
        self.0.read_stored_snapshot(key).await
    }

    async fn write_handover(&self, key: &VmKey, handover: Handover) -> Result<(), VmError> {
        self.0.write_handover(key, handover).await
    }

    async fn read_handover(&self, key: &VmKey) -> Result<Option<Handover>, VmError> {
        self.0.read_handover(key).await
    }

    fn set_lease(&self, period: LeasePeriod, deadline: Instant) {
        self.0.set_lease(period, deadline);
    }
}

struct WindowVm(Arc<dyn Vm>);

#[async_trait]
impl PageWriter for WindowVm {
    async fn write_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        mut data: Bytes,
    ) -> Result<(), VmError> {
        for page in pages {
            let page_data = data.split_to(crate::support::PAGE);
            self.0.write_pages(device, &translate_page(device, page), page_data).await?;
        }
        Ok(())
    }
}

#[async_trait]
impl Vm for WindowVm {
    fn geometry(&self) -> Geometry {
        self.0.geometry()
    }

    async fn write_unsaved_pages(
        &self,
        _: Device,
        _: &RoaringBitmap,
        _: Bytes,
    ) -> Result<(), VmError> {
        unimplemented!("the windows alone cannot migrate a guest")
    }

    async fn finish_restore(
        &self,
        device_state: Bytes,
        base: Option<SnapshotId>,
    ) -> Result<(), VmError> {
        assert!(device_state.is_empty(), "the windows alone cannot restore a guest");
        get_template().await.restore(&*self.0, base).await
    }

    async fn run(&self, period: LeasePeriod) -> Result<(), VmError> {
        self.0.run(period).await
    }

    async fn set_network_policy(&self, policy: NetworkPolicy) -> Result<(), VmError> {
        self.0.set_network_policy(policy).await
    }

    async fn freeze(&self) -> Result<(), VmError> {
        self.0.freeze().await
    }

    async fn is_frozen(&self) -> Result<bool, VmError> {
        self.0.is_frozen().await
    }

    async fn has_run(&self) -> Result<bool, VmError> {
        self.0.has_run().await
    }

    async fn capture(
        &self,
        id: SnapshotId,
        parent: Option<SnapshotId>,
        force_full: bool,
    ) -> Result<Arc<dyn Capture>, VmError> {
        let capture = self.0.capture(id, parent, force_full).await?;
        let mut info = capture.info().clone();
        for page_sets in [&mut info.pages, &mut info.clean_pages] {
            *page_sets = Device::ALL.map(|device| {
                (0..)
                    .zip(get_layout(device))
                    .filter(|(_, page)| page_sets[device as usize].contains(**page))
                    .map(|it| it.0)
                    .collect()
            });
        }
        Ok(Arc::new(WindowCapture { capture, info }))
    }

    fn send_request(&self, request: Request) -> BoxFuture<'_, Result<Response, VmError>> {
        self.0.send_request(request)
    }

    async fn wait_for_storage_needs(&self, known: &StorageNeeds) -> StorageNeeds {
        self.0.wait_for_storage_needs(known).await
    }

    async fn repair_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        self.0.repair_pages(device, pages, data).await
    }

    async fn wait_for_exit(&self) {
        self.0.wait_for_exit().await;
    }
}

struct WindowCapture {
    capture: Arc<dyn Capture>,
    info: CaptureInfo,
}

#[async_trait]
impl Capture for WindowCapture {
    fn info(&self) -> &CaptureInfo {
        &self.info
    }

    async fn read_pages(&self, device: Device, pages: &RoaringBitmap) -> Result<Bytes, VmError> {
        let mut data = Vec::new();
        for page in pages {
            data.extend(self.capture.read_pages(device, &translate_page(device, page)).await?);
        }
        Ok(data.into())
    }
}
