//! An engine with its store, and sessions that follow the host's and coordinator's contract.

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{
    Incarnation, SessionId, SnapshotId, SnapshotOrigin, SnapshotRef, StoreId, VmId,
};
use sandplane_runtime::Runtime;
use sandplane_runtime_sim::Simulation;
use sandplane_snapshot::{EngineConfig, RestoreError, SnapshotEngine, UploadRequest};
use sandplane_vm::{Capture, Device};

use crate::model::{GEOMETRY, ModelVm, PAGE_BYTES, RecordingWriter};
use crate::store::TestStore;

pub(crate) const PAGES_PER_PACK: u32 = 32;
pub(crate) const PACK_BYTES: u32 = PAGES_PER_PACK * PAGE_BYTES as u32;
/// Simulated time after which an operation that has not completed is taken to be blocked.
pub(crate) const BLOCKED_TIMEOUT: Duration = Duration::from_secs(600);

pub(crate) fn create_config() -> EngineConfig {
    EngineConfig {
        frame_bytes: 4 * PAGE_BYTES as u32,
        pack_bytes: PACK_BYTES,
        upload_buffer_bytes: 8 * PACK_BYTES,
        restore_buffer_bytes: 8 * PACK_BYTES,
        ..EngineConfig::default()
    }
}

/// Runs `test` with a store that has the cluster marker. Returns the simulation's trace hash.
pub(crate) fn run_test(seed: u64, test: impl AsyncFnOnce(Fixture)) -> u64 {
    let simulation = Simulation::new(seed).with_time_limit(Duration::from_secs(1_000_000));
    let runtime = simulation.start_process("host").runtime();
    let store = Arc::new(TestStore::new(runtime.clone()));
    let fixture = Fixture::new(runtime, store, create_config());
    simulation.block_on(async {
        fixture.engine.write_cluster_marker(StoreId::FIRST).await.unwrap();
        test(fixture).await;
    });
    simulation.trace_hash()
}

pub(crate) struct Fixture {
    pub(crate) runtime: Runtime,
    pub(crate) store: Arc<TestStore>,
    pub(crate) engine: SnapshotEngine,
}

#[derive(Clone)]
pub(crate) struct Session {
    pub(crate) name: SessionId,
    pub(crate) vm: ModelVm,
    pub(crate) last_id: SnapshotId,
    pub(crate) template: Option<SnapshotRef>,
    pub(crate) saved: Option<SnapshotRef>,
}

impl Session {
    pub(crate) fn new(name: &str) -> Self {
        let last_id = SnapshotId { vm: VmId(1), incarnation: Incarnation(1), sequence: 0 };
        let vm = ModelVm::default();
        Self { name: name.parse().unwrap(), vm, last_id, template: None, saved: None }
    }

    /// Creates a session that has written `pack_count` packs of memory.
    pub(crate) fn with_packs(name: &str, pack_count: u32) -> Self {
        let mut session = Self::new(name);
        session.vm.write(Device::Memory, 0..pack_count * PAGES_PER_PACK, 1);
        session
    }

    pub(crate) fn create_request(&mut self, is_incremental: bool) -> UploadRequest {
        self.last_id.sequence += 1;
        UploadRequest {
            origin: SnapshotOrigin::Session { session: self.name.clone(), id: self.last_id },
            capture: self.vm.capture(is_incremental),
            parent: self.saved.clone().or(self.template.clone()),
            template: self.template.clone(),
            reuse_stored_packs: false,
        }
    }

    pub(crate) fn record_snapshot(&mut self, snapshot: SnapshotRef) {
        self.saved = Some(snapshot);
        self.vm.dirty_pages.clear();
    }
}

pub(crate) fn create_template_request(capture: Arc<dyn Capture>) -> UploadRequest {
    let origin =
        SnapshotOrigin::Template { name: "base".parse().unwrap(), upload_id: 7, platform: None };
    UploadRequest { origin, capture, parent: None, template: None, reuse_stored_packs: false }
}

impl Fixture {
    pub(crate) fn new(runtime: Runtime, store: Arc<TestStore>, config: EngineConfig) -> Self {
        let cluster = "blue".parse().unwrap();
        let engine = SnapshotEngine::new(runtime.clone(), store.clone(), cluster, config);
        engine.set_store_id(StoreId::FIRST);
        Self { runtime, store, engine }
    }

    /// Creates a new engine on the same store.
    pub(crate) fn restart_engine(&self, config: EngineConfig) -> Self {
        Self::new(self.runtime.clone(), self.store.clone(), config)
    }

    /// Uploads a template whose disk pages 0 to 255 have the value 1, and starts a session from it.
    pub(crate) async fn create_template_session(&self) -> Session {
        let mut session = Session::new("alice");
        session.vm.write(Device::Disk, 0..256, 1);
        let request = create_template_request(session.vm.capture(false));
        session.template = Some(self.engine.upload(request).await.unwrap());
        session.vm.dirty_pages.clear();
        session
    }

    pub(crate) async fn save_session(
        &self,
        session: &mut Session,
        is_incremental: bool,
    ) -> SnapshotRef {
        let snapshot = self.engine.upload(session.create_request(is_incremental)).await.unwrap();
        session.record_snapshot(snapshot.clone());
        snapshot
    }

    /// Restores `snapshot`, and asserts that it equals `expected`. After an error, asserts that the
    /// pages written so far do.
    pub(crate) async fn check_restore(
        &self,
        snapshot: &SnapshotRef,
        expected: &ModelVm,
    ) -> Result<(), RestoreError> {
        let writer = Arc::new(RecordingWriter::default());
        let result = self.engine.restore(snapshot, GEOMETRY, writer.clone()).await;
        let contents = writer.contents.lock();
        for (address, data) in &*contents {
            assert_eq!(Some(data), expected.contents.get(address), "page {address:?}");
        }
        assert_eq!(result?, expected.format_device_state());
        assert_eq!(contents.len(), expected.contents.len());
        Ok(())
    }

    /// Returns the keys that the coordinator may delete.
    pub(crate) async fn find_garbage(&self, session: &Session) -> Vec<String> {
        let Some(saved) = &session.saved else { return Vec::new() };
        let mut objects = self.engine.list_session_objects(&session.name).await.unwrap();
        let references = self.engine.read_references(saved).await.unwrap();
        objects.retain(|object| {
            let is_retired = object.writer.vm != session.last_id.vm;
            (is_retired || Some(object.writer) <= saved.snapshot_id())
                && !references.contains(&object.key)
        });
        objects.into_iter().map(|object| object.key).collect()
    }

    pub(crate) async fn collect_garbage(&self, session: &Session) {
        self.engine.delete_objects(&self.find_garbage(session).await).await.unwrap();
    }
}
