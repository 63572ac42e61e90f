//! The snapshot file.
//!
//! The newest snapshot also stays in memory, as a clone that shares its unchanged parts with the
//! live state. A transfer to a peer serializes that clone, so the file is read only at a start.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_runtime::{CpuWork, Disk, Runtime};

use crate::executor::drop_in_background;
use crate::image::Snapshot;
use crate::log::read_file;
use crate::{FormatError, StartError, StateMachine};

pub(crate) const FILE_NAME: &str = "snapshot";
const TEMPORARY_FILE_NAME: &str = "snapshot.tmp";
/// The file is synced after each part of this length, because a sync of the log can have to wait
/// for all the dirty data of its file system.
const SYNC_INTERVAL_BYTES: usize = 8 << 20;

pub(crate) struct SnapshotStore<M> {
    runtime: Runtime,
    /// Locked while a snapshot is written, and `None` once the store is closed.
    disk: tokio::sync::Mutex<Option<Arc<dyn Disk>>>,
    newest: Mutex<Option<Snapshot<M>>>,
    /// The length of the last encoded snapshot, as an estimate of the next.
    encoded_length: AtomicU64,
}

impl<M: StateMachine> SnapshotStore<M> {
    pub(crate) async fn open(runtime: Runtime, disk: Arc<dyn Disk>) -> Result<Self, StartError> {
        let store = Self {
            runtime,
            disk: Some(disk.clone()).into(),
            newest: Mutex::new(None),
            encoded_length: AtomicU64::new(0),
        };
        if disk.list().await?.iter().any(|name| name == FILE_NAME) {
            let bytes = read_file(&*disk.open(FILE_NAME).await?).await?;
            let to_error = |cause| StartError::Corrupt { file: FILE_NAME.into(), cause };
            let snapshot = store.decode(bytes).await.map_err(to_error)?;
            *store.newest.lock() = Some(snapshot);
        }
        Ok(store)
    }

    pub(crate) fn get_newest(&self) -> Option<Snapshot<M>> {
        self.newest.lock().clone()
    }

    pub(crate) fn estimate_encoded_length(&self) -> u64 {
        self.encoded_length.load(Ordering::Relaxed)
    }

    pub(crate) async fn encode(&self, snapshot: Snapshot<M>) -> Bytes {
        let work = CpuWork::Serialize(self.estimate_encoded_length());
        let bytes = self.runtime.compute(work, move || snapshot.encode()).await;
        self.encoded_length.store(bytes.len() as u64, Ordering::Relaxed);
        bytes
    }

    pub(crate) async fn decode(&self, bytes: Bytes) -> Result<Snapshot<M>, FormatError> {
        let length = bytes.len() as u64;
        self.encoded_length.store(length, Ordering::Relaxed);
        self.runtime.compute(CpuWork::Serialize(length), move || Snapshot::decode(&bytes)).await
    }

    /// Atomically and durably replaces the stored snapshot, unless that is as new as `snapshot`.
    pub(crate) async fn save(&self, snapshot: Snapshot<M>) -> io::Result<()> {
        let disk = self.disk.lock().await;
        let disk = disk.as_ref().ok_or_else(|| io::Error::other("the replica has stopped"))?;
        if self.newest.lock().as_ref().is_some_and(|it| it.position >= snapshot.position) {
            return Ok(());
        }
        let bytes = self.encode(snapshot.clone()).await;
        let file = disk.open(TEMPORARY_FILE_NAME).await?;
        file.set_length(0).await?;
        for (ordinal, part) in bytes.chunks(SYNC_INTERVAL_BYTES).enumerate() {
            file.write_at((ordinal * SYNC_INTERVAL_BYTES) as u64, bytes.slice_ref(part)).await?;
            file.sync().await?;
        }
        disk.rename(TEMPORARY_FILE_NAME, FILE_NAME).await?;
        disk.sync_directory().await?;
        drop_in_background(self.newest.lock().replace(snapshot));
        Ok(())
    }

    /// Waits for a write in progress, and refuses later ones.
    pub(crate) async fn close(&self) {
        *self.disk.lock().await = None;
    }
}
