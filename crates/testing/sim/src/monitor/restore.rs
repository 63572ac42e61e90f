//! Restores a snapshot on an empty host outside the simulated world, without taking time.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use sandplane_lifecycle::{ClusterId, SnapshotRef, StoreId, VmId, VmKey};
use sandplane_runtime::{
    CpuWork, Instant, ObjectBody, ObjectPage, ObjectStore, Request, Response, Runtime, Scheduler,
    StoreError, Transport, TransportError,
};
use sandplane_runtime_sim::{ObjectDamage, SimStore};
use sandplane_snapshot::{EngineConfig, RestoreError, SnapshotEngine};
use sandplane_vm::{Device, Geometry, MissingPages, PageFault, Vm};
use sandplane_vm_sim::{MachineConfig, SimVm, VmMachine};

use super::truth::Contents;
use crate::testpoints::suspend_testpoints;

/// Returns the contents of `snapshot`, and the keys of the objects that its restore reads.
pub(super) fn restore_snapshot(
    store: &SimStore,
    cluster: &ClusterId,
    snapshot: &SnapshotRef,
    geometry: Geometry,
) -> Result<(Contents, BTreeSet<String>), Box<dyn Error>> {
    let (vm, keys) = restore_reference_vm(store, cluster, snapshot, geometry)?;
    Ok((Contents::read(&vm), keys))
}

/// Returns a VM that has every page of `snapshot`, and the keys of the objects that it needed.
pub(super) fn restore_reference_vm(
    store: &SimStore,
    cluster: &ClusterId,
    snapshot: &SnapshotRef,
    geometry: Geometry,
) -> Result<(Arc<SimVm>, BTreeSet<String>), Box<dyn Error>> {
    StoreView { store, cluster, damage: &BTreeMap::new() }.restore_vm(snapshot, geometry)
}

/// A cluster's objects, of which only those in `damage` are damaged.
#[derive(Clone, Copy)]
pub(super) struct StoreView<'a> {
    pub(super) store: &'a SimStore,
    pub(super) cluster: &'a ClusterId,
    pub(super) damage: &'a BTreeMap<String, ObjectDamage>,
}

impl StoreView<'_> {
    /// Like [`restore_reference_vm`], but from this view.
    pub(super) fn restore_vm(
        self,
        snapshot: &SnapshotRef,
        geometry: Geometry,
    ) -> Result<(Arc<SimVm>, BTreeSet<String>), Box<dyn Error>> {
        self.run_on_empty_host(geometry, async |engine, vm| {
            let device_state = engine.restore(snapshot, geometry, vm.clone()).await?;
            Ok(vm.finish_restore(device_state, None).await?)
        })
    }

    /// Runs `body` with a new VM, and returns that VM and the keys of the objects that were read.
    fn run_on_empty_host(
        self,
        geometry: Geometry,
        body: impl AsyncFnOnce(SnapshotEngine, Arc<dyn Vm>) -> Result<(), Box<dyn Error>>,
    ) -> Result<(Arc<SimVm>, BTreeSet<String>), Box<dyn Error>> {
        let (runtime, cluster) = (create_inline_runtime(), self.cluster);
        let (store, damage) = (self.store.clone(), self.damage.clone());
        let store = Arc::new(RecordingStore { store, damage, keys: Mutex::default() });
        let config = MachineConfig { page_bytes: geometry.page_bytes, ..MachineConfig::default() };
        let machine = VmMachine::new(runtime.clone(), config, Arc::new(|_, _| {}));
        let key = VmKey { cluster: cluster.clone(), session: "check".parse()?, vm: VmId(1) };
        let driver = machine.create_driver(runtime.clone());
        let engine =
            SnapshotEngine::new(runtime, store.clone(), cluster.clone(), EngineConfig::default());
        engine.set_store_id(StoreId::FIRST);
        let mut run = Box::pin(async {
            body(engine, driver.create_vm(&key, geometry.size.into()).await?).await?;
            Ok::<_, Box<dyn Error>>(machine.get_vm(&key).ok_or("the restored VM has exited")?)
        });
        // Nothing waits for time or I/O, but stream combinators yield after a number of items.
        let vm = suspend_testpoints(|| futures::executor::block_on(&mut run))?;
        let keys = std::mem::take(&mut *store.keys.lock());
        Ok((vm, keys))
    }
}

/// Returns a page of `snapshot` that satisfies `is_selected` and cannot be loaded from `view`.
pub(super) fn find_unreadable_page(
    view: StoreView<'_>,
    snapshot: &SnapshotRef,
    geometry: Geometry,
    is_selected: impl Fn(PageFault) -> bool,
) -> Option<PageFault> {
    let is_unreadable = |&fault: &PageFault| {
        let result = view.run_on_empty_host(geometry, async |engine, vm| {
            let pager = vm.get_pager().expect("a simulated VM has a pager");
            let mut missing = MissingPages::default();
            missing.pages[fault.device as usize].insert(fault.page);
            pager.mark_missing(missing).await?;
            match engine.create_loader(snapshot, pager, geometry).await {
                // A snapshot does not contain a page of zeros.
                Err(RestoreError::Incompatible(_)) => Ok(()),
                loader => Ok(loader?.serve_fault(fault).await.map(drop)?),
            }
        });
        result.is_err()
    };
    let sizes = [geometry.size.memory_bytes, geometry.size.disk_bytes];
    let list_pages = |(device, byte_count): (Device, u64)| {
        let pages = 0..byte_count.div_ceil(geometry.page_bytes.into()) as u32;
        pages.map(move |page| PageFault { device, page })
    };
    let pages = Device::ALL.into_iter().zip(sizes).flat_map(list_pages);
    pages.filter(|&page| is_selected(page)).find(is_unreadable)
}

/// Returns a runtime outside the simulated world, whose futures `block_on` completes at once.
pub(crate) fn create_inline_runtime() -> Runtime {
    let scheduler = Arc::new(InlineScheduler::default());
    Runtime::new(scheduler.clone(), scheduler)
}

/// Runs tasks and jobs when they are spawned, and ends each sleep by advancing its own clock.
#[derive(Default)]
struct InlineScheduler {
    now_nanos: Arc<AtomicU64>,
}

impl Scheduler for InlineScheduler {
    fn now(&self) -> Instant {
        Instant::from_nanos(self.now_nanos.load(Relaxed))
    }

    fn wall_time(&self) -> jiff::Timestamp {
        jiff::Timestamp::UNIX_EPOCH
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let now_nanos = self.now_nanos.clone();
        future::lazy(move |_| _ = now_nanos.fetch_max(deadline.as_nanos(), Relaxed)).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        task.now_or_never().expect("the tasks of a restore only sleep");
    }

    fn spawn_compute(&self, _: CpuWork, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn random_u64(&self) -> u64 {
        0
    }
}

#[async_trait]
impl Transport for InlineScheduler {
    async fn send(&self, _: Request) -> Result<Response, TransportError> {
        Err(TransportError::NotSent("a restore needs only the object store".to_owned()))
    }
}

/// A read-only store that records which objects were read.
struct RecordingStore {
    store: SimStore,
    damage: BTreeMap<String, ObjectDamage>,
    keys: Mutex<BTreeSet<String>>,
}

#[async_trait]
impl ObjectStore for RecordingStore {
    async fn put(&self, key: &str, _: Bytes) -> Result<(), StoreError> {
        panic!("a restore wrote {key}")
    }

    async fn start_get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<ObjectBody, StoreError> {
        // The view is of the cluster's store, whatever its id is.
        if key.ends_with("/cluster-marker") {
            let data = Bytes::copy_from_slice(key.as_bytes());
            return Ok(Box::pin(async { Ok(data) }));
        }
        self.keys.lock().insert(key.to_owned());
        let data = self.store.read_with_damage(key, range, self.damage.get(key).copied())?;
        Ok(Box::pin(async { Ok(data) }))
    }

    async fn list(&self, prefix: &str, token: Option<String>) -> Result<ObjectPage, StoreError> {
        self.store.list(prefix, token).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        panic!("a restore deleted {keys:?}")
    }
}
