//! The page store's interface to a VM's backend.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use sandplane_vm::{
    Device, Geometry, MissingPages, RoaringBitmap, StorageNeeds, VmError, VmFailure,
};

use crate::dirty::DirtyTracker;
use crate::faults::FaultQueue;
use crate::pages::Pages;
use crate::{Access, AccessKind, CaptureNumber, NeedTracker, Storage};

/// The memory and the disk of one VM. Every change is one synchronous step, so a capture is ordered
/// before or after a whole write.
pub struct PageStore<S> {
    geometry: Geometry,
    pages: Mutex<Pages<S>>,
    pub(crate) faults: FaultQueue,
    needs: Arc<NeedTracker>,
}

/// Checks that each device is a whole number of pages, and that page indexes fit in 32 bits.
pub fn validate_geometry(geometry: Geometry) -> Result<(), VmError> {
    for device in Device::ALL {
        let (device_bytes, page_bytes) = (geometry.device_bytes(device), geometry.page_bytes);
        let is_aligned = device_bytes.checked_rem(page_bytes.into()) == Some(0);
        if !is_aligned || geometry.page_count(device) > u32::MAX.into() {
            return Err(VmFailure::InvalidSize { device, device_bytes, page_bytes }.into());
        }
    }
    Ok(())
}

impl<S: Storage> PageStore<S> {
    pub(crate) fn new(storage: S, geometry: Geometry) -> Self {
        let needs = Arc::<NeedTracker>::default();
        let pages = Mutex::new(Pages::new(storage, geometry, needs.clone()));
        Self { geometry, pages, faults: FaultQueue::default(), needs }
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Pages<S>> {
        self.pages.lock()
    }

    /// Returns the VM's geometry.
    pub fn geometry(&self) -> Geometry {
        self.geometry
    }

    /// Returns what the storage needs from the agent.
    pub fn needs(&self) -> &NeedTracker {
        &self.needs
    }

    /// Calls `inspect` with the storage, under the store's lock.
    pub fn inspect_storage<T>(&self, inspect: impl FnOnce(&S) -> T) -> T {
        inspect(&self.lock().storage)
    }

    /// Returns the pages that are still missing.
    pub fn get_missing_pages(&self) -> MissingPages {
        self.lock().missing.clone()
    }

    /// Returns whether a migration's source has sent pages.
    pub fn has_migrated_pages(&self) -> bool {
        self.lock().unsaved.iter().any(|pages| !pages.is_empty())
    }

    /// Returns the pages of `device` that are not missing and may be non-zero.
    pub fn list_resident_pages(&self, device: Device) -> RoaringBitmap {
        let pages = self.lock();
        &pages.resident[device as usize] - &pages.missing.pages[device as usize]
    }

    /// Reads into `buffer`, which must be zeroed, from a range of which no page is missing.
    pub fn read(&self, device: Device, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.lock().read(device, offset, buffer)
    }

    /// Writes all of `data` at `offset`, or nothing. No missing page may block the write.
    pub fn write(&self, device: Device, offset: u64, data: &[u8]) -> io::Result<()> {
        self.lock().write(device, offset, data)?;
        // The write may have replaced a missing page for which an access waits.
        self.wake_accesses();
        Ok(())
    }

    /// Like [`Self::read`] for any `buffer`, but records no access.
    pub fn read_present_range(
        &self,
        device: Device,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        buffer.fill(0);
        self.lock().read_storage(device, offset, buffer)
    }

    /// Reads `buffer.len()` bytes at `offset`, whether or not the VM runs. Waits for missing pages.
    pub async fn read_device(
        &self,
        device: Device,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        let length = buffer.len() as u64;
        self.wait_for_range(Access { kind: AccessKind::Read, device, offset, length }).await?;
        buffer.fill(0);
        self.read(device, offset, buffer)
    }

    /// Writes all of `data` at `offset`, or nothing, whether or not the VM runs. Waits for missing
    /// pages that `data` covers only in part.
    pub async fn write_device(&self, device: Device, offset: u64, data: &[u8]) -> io::Result<()> {
        let length = data.len() as u64;
        self.wait_for_range(Access { kind: AccessKind::Write, device, offset, length }).await?;
        self.write(device, offset, data)
    }

    async fn wait_for_range(&self, access: Access) -> io::Result<()> {
        let Access { device, offset, length, .. } = access;
        let device_bytes = self.geometry.device_bytes(device);
        if offset.checked_add(length).is_none_or(|end| end > device_bytes) {
            let message = format!(
                "offset {offset} and length {length} are out of range: {device:?} has \
                 {device_bytes} bytes"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let Ok(()) = self.wait_for_pages(access, || Ok::<_, Infallible>(())).await;
        Ok(())
    }

    /// Writes the whole pages `data` at `offset` over pages that cannot be read, and ends the open
    /// capture. After a failure the caller must write them again before the next capture.
    pub fn replace_pages(&self, device: Device, offset: u64, data: &[u8]) -> io::Result<()> {
        self.lock().replace(device, offset, data)
    }

    /// Records that a request was answered. The first call that follows a read completes
    /// [`AccessedPages::first_answer`](sandplane_vm::AccessedPages::first_answer).
    pub fn record_answer(&self) {
        self.lock().accesses.record_answer();
    }

    /// Returns the capture that has not ended yet, if there is one.
    pub fn get_open_capture(&self) -> Option<CaptureNumber> {
        self.lock().get_open_capture()
    }

    /// Returns the captured contents of `pages`. Fails if capture `number` has ended.
    pub fn read_capture(
        &self,
        number: CaptureNumber,
        device: Device,
        pages: &RoaringBitmap,
    ) -> Result<Bytes, VmError> {
        self.lock().read_capture(number, device, pages).map(Bytes::from)
    }

    /// Ends capture `number` if it is still open.
    pub fn release_capture(&self, number: CaptureNumber) {
        let mut pages = self.lock();
        if pages.get_open_capture() == Some(number) {
            pages.end_capture();
        }
    }

    /// Returns whether the storage holds a part of a failed write, which reads and captures hide.
    pub fn has_pending_undo(&self) -> bool {
        self.lock().has_pending_undo()
    }

    /// Forgets which pages are dirty, so that no existing snapshot can be the parent of an
    /// incremental capture.
    pub fn discard_dirty_tracking(&self) {
        self.lock().dirty = DirtyTracker::default();
    }

    /// Implements [`Vm::wait_for_storage_needs`](sandplane_vm::Vm::wait_for_storage_needs).
    pub async fn wait_for_storage_needs(&self, known: &StorageNeeds) -> StorageNeeds {
        self.lock().storage.enable_repairs();
        self.needs.wait_for_new_needs(known).await
    }
}
