//! Passing verified pages to one VM, the most urgent first.

use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use tokio::sync::Notify;

use crate::format::address::{split_batches, split_devices};
use crate::io::{INSTALL_TIMEOUT, IoClass, PrioritySemaphore};
use crate::{PageLoader, RestoreError};

/// A VM receives this many chunks of its working set at a time, half as many predicted ones, or a quarter
/// as many others, so that those take little from a running guest. The install of a fault waits for neither.
const MAX_CONCURRENT_CHUNKS: u64 = 8;
/// Each stall doubles a VM's install timeout, at most this often, so a slow VM stops stalling.
const MAX_TIMEOUT_DOUBLINGS: u32 = 4;

/// The installs of one VM.
pub(super) struct InstallQueue {
    slots: PrioritySemaphore,
    /// The latest chunk that failed or stalled, and its contents.
    refused_chunk: Mutex<Option<(RoaringBitmap, Bytes)>>,
    stall_count: AtomicU32,
    /// Notified when a bulk install exceeds the VM's install timeout.
    pub(super) stall_signal: Notify,
}

impl Default for InstallQueue {
    fn default() -> Self {
        Self {
            slots: PrioritySemaphore::new(MAX_CONCURRENT_CHUNKS),
            refused_chunk: Mutex::default(),
            stall_count: AtomicU32::new(0),
            stall_signal: Notify::new(),
        }
    }
}

impl PageLoader {
    /// Installs `addresses` from `data`, in chunks of `install_chunk_bytes`.
    pub(super) async fn install_pages(
        &self,
        class: IoClass,
        addresses: &RoaringBitmap,
        mut data: Bytes,
    ) -> Result<(), RestoreError> {
        let (queue, page_bytes) = (&self.install_queue, self.geometry.page_bytes);
        let chunk_size = (self.engine.config.install_chunk_bytes / page_bytes).max(1);
        let units = match class {
            IoClass::Fault | IoClass::WorkingSet => 1,
            IoClass::Predicted => 2,
            _ => 4,
        };
        for chunk in split_batches(addresses.clone(), chunk_size) {
            let chunk_data = data.split_to(chunk.len() as usize * page_bytes as usize);
            let slot = (class != IoClass::Fault).then(|| queue.slots.acquire(class, units));
            let _slot = OptionFuture::from(slot).await;
            let mut install = pin!(self.install_chunk(&chunk, chunk_data.clone()));
            let doublings = queue.stall_count.load(Ordering::Relaxed).min(MAX_TIMEOUT_DOUBLINGS);
            let timeout = INSTALL_TIMEOUT * (1 << doublings);
            if let Ok(result) = self.engine.runtime.timeout(timeout, &mut install).await {
                result?;
                continue;
            }
            if class != IoClass::Fault && !is_bug_planted("io_stopped_vm_keeps_budget") {
                record_coverage("page_install_stalled");
                queue.stall_count.fetch_add(1, Ordering::Relaxed);
                *queue.refused_chunk.lock() = Some((chunk.clone(), chunk_data));
                queue.stall_signal.notify_waiters();
            }
            install.await?;
        }
        Ok(())
    }

    /// Waits until the VM has accepted the chunk that it last refused, if there is one.
    pub(super) async fn install_refused_chunk(&self) -> Result<(), RestoreError> {
        let Some((chunk, data)) = self.install_queue.refused_chunk.lock().take() else {
            return Ok(());
        };
        self.install_chunk(&chunk, data).await
    }

    async fn install_chunk(&self, chunk: &RoaringBitmap, data: Bytes) -> Result<(), RestoreError> {
        let mut remaining_data = data.clone();
        for (device, pages) in split_devices(chunk) {
            let length = pages.len() * u64::from(self.geometry.page_bytes);
            let device_data = remaining_data.split_to(length as usize);
            if let Err(error) = self.pager.install_pages(device, &pages, device_data).await {
                *self.install_queue.refused_chunk.lock() = Some((chunk.clone(), data));
                return Err(RestoreError::Writer(error));
            }
            if self.has_vm {
                self.engine.stats.lock().restored_bytes += length;
            }
        }
        *self.missing_pages.lock() -= chunk;
        Ok(())
    }
}
