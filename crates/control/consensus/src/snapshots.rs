//! The snapshot file.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use sandplane_runtime::{CpuWork, Disk, Runtime};

use crate::image::{Block, Snapshot, encode_blocks};
use crate::log::{read_file, try_open_file};
use crate::types::Position;
use crate::{FormatError, StartError, StateMachine};

pub(crate) const FILE_NAME: &str = "snapshot";
const TEMPORARY_FILE_NAME: &str = "snapshot.tmp";
const OPEN_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct SnapshotStore {
    runtime: Runtime,
    /// Locked while a snapshot is written, and `None` once the store is closed.
    disk: tokio::sync::Mutex<Option<Arc<dyn Disk>>>,
    stored_position: Mutex<Option<Position>>,
    /// The length of the last encoded snapshot, as an estimate of the next.
    encoded_length: AtomicU64,
}

impl SnapshotStore {
    /// Returns the store and the stored snapshot.
    pub(crate) async fn open<M: StateMachine>(
        runtime: Runtime,
        disk: Arc<dyn Disk>,
    ) -> Result<(Self, Option<Snapshot<M>>), StartError> {
        let store = Self {
            runtime,
            disk: Some(disk.clone()).into(),
            stored_position: Mutex::new(None),
            encoded_length: AtomicU64::new(0),
        };
        if !disk.list().await?.iter().any(|name| name == FILE_NAME) {
            return Ok((store, None));
        }
        let bytes = read_file(&*disk.open(FILE_NAME).await?).await?;
        let to_error = |cause| StartError::Corrupt { file: FILE_NAME.into(), cause };
        let snapshot = store.decode(bytes).await.map_err(to_error)?;
        *store.stored_position.lock() = Some(snapshot.position);
        Ok((store, Some(snapshot)))
    }

    /// Returns the index of the last entry that the stored snapshot includes, or 0.
    pub(crate) fn get_stored_index(&self) -> u64 {
        self.stored_position.lock().unwrap_or_default().index
    }

    pub(crate) fn estimate_encoded_length(&self) -> u64 {
        self.encoded_length.load(Ordering::Relaxed)
    }

    /// Encodes `snapshot` off the I/O threads, and yields each block with its offset.
    pub(crate) fn encode<M: StateMachine>(
        &self,
        snapshot: Snapshot<M>,
    ) -> BoxStream<'_, (u64, Bytes)> {
        let length = self.estimate_encoded_length();
        let blocks = encode_blocks(self.runtime.clone(), snapshot.encode_in_parts(), length);
        let record_length = |Block { offset, data, is_last }| {
            if is_last {
                self.encoded_length.store(offset + data.len() as u64, Ordering::Relaxed);
            }
            (offset, data)
        };
        blocks.map(record_length).boxed()
    }

    pub(crate) async fn decode<M: StateMachine>(
        &self,
        bytes: Bytes,
    ) -> Result<Snapshot<M>, FormatError> {
        let length = bytes.len() as u64;
        self.encoded_length.store(length, Ordering::Relaxed);
        self.runtime.compute(CpuWork::Serialize(length), move || Snapshot::decode(&bytes)).await
    }

    /// Atomically and durably replaces the stored snapshot, unless that is as new as `snapshot`.
    pub(crate) async fn save<M: StateMachine>(&self, snapshot: Snapshot<M>) -> io::Result<()> {
        let position = snapshot.position;
        let disk = self.disk.lock().await;
        let disk = disk.as_ref().ok_or_else(|| io::Error::other("the replica has stopped"))?;
        if *self.stored_position.lock() >= Some(position) {
            return Ok(());
        }
        let mut blocks = self.encode(snapshot);
        let file = loop {
            match try_open_file(&**disk, TEMPORARY_FILE_NAME).await? {
                Some(file) => break file,
                None => self.runtime.sleep(OPEN_RETRY_DELAY).await,
            }
        };
        file.set_length(0).await?;
        while let Some((offset, block)) = blocks.next().await {
            file.write_at(offset, block).await?;
            file.sync().await?;
        }
        disk.rename(TEMPORARY_FILE_NAME, FILE_NAME).await?;
        disk.sync_directory().await?;
        *self.stored_position.lock() = Some(position);
        Ok(())
    }

    /// Like [`Self::save`], also if the stored snapshot has the same position.
    pub(crate) async fn replace<M: StateMachine>(&self, snapshot: Snapshot<M>) -> io::Result<()> {
        *self.stored_position.lock() = None;
        self.save(snapshot).await
    }

    /// Waits for a write in progress, and refuses later ones.
    pub(crate) async fn close(&self) {
        *self.disk.lock().await = None;
    }
}

/// Removes the file of an interrupted write, which can hold the space that the log's recovery needs.
pub(crate) async fn remove_partial_snapshot(disk: &dyn Disk) -> io::Result<()> {
    match disk.remove(TEMPORARY_FILE_NAME).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Returns whether `disk` has the state of a cluster, so that no backup can initialize one.
pub async fn has_stored_state(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list().await?.iter().any(|name| name == FILE_NAME))
}
