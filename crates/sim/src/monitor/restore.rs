//! Restores a snapshot on an empty host outside the simulated world, without taking time.

use std::collections::BTreeSet;
use std::error::Error;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use sandplane_lifecycle::{ClusterId, SnapshotRef, VmId, VmKey};
use sandplane_runtime::{
    CpuWork, Instant, ObjectPage, ObjectStore, Request, Response, Runtime, Scheduler, StoreError,
    Transport, TransportError,
};
use sandplane_runtime_sim::SimStore;
use sandplane_snapshot::{EngineConfig, SnapshotEngine};
use sandplane_vm::Geometry;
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
    let runtime = create_inline_runtime();
    let store = Arc::new(RecordingStore { store: store.clone(), keys: Mutex::default() });
    let config = MachineConfig { page_bytes: geometry.page_bytes, ..MachineConfig::default() };
    let machine = VmMachine::new(runtime.clone(), config, Arc::new(|_, _| {}));
    let key = VmKey { cluster: cluster.clone(), session: "check".parse()?, vm: VmId(1) };
    let driver = machine.create_driver(runtime.clone());
    let engine =
        SnapshotEngine::new(runtime, store.clone(), cluster.clone(), EngineConfig::default());
    let mut restore = Box::pin(async {
        let vm = driver.create_vm(&key, geometry.size).await?;
        let device_state = engine.restore(snapshot, geometry, vm.clone()).await?;
        vm.finish_restore(device_state, None).await?;
        Ok::<_, Box<dyn Error>>(machine.get_vm(&key).ok_or("the restored VM has exited")?)
    });
    // Nothing waits for time or I/O, but stream combinators yield after a number of items.
    let vm = suspend_testpoints(|| futures::executor::block_on(&mut restore))?;
    let keys = std::mem::take(&mut *store.keys.lock());
    Ok((vm, keys))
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
    keys: Mutex<BTreeSet<String>>,
}

#[async_trait]
impl ObjectStore for RecordingStore {
    async fn put(&self, key: &str, _: Bytes) -> Result<(), StoreError> {
        panic!("a restore wrote {key}")
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, StoreError> {
        self.keys.lock().insert(key.to_owned());
        self.store.get(key, range).await
    }

    async fn list(&self, prefix: &str, token: Option<String>) -> Result<ObjectPage, StoreError> {
        self.store.list(prefix, token).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        panic!("a restore deleted {keys:?}")
    }
}
