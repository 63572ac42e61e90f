//! Device accesses that wait for missing pages, and the page faults that they raise.

use std::io;
use std::pin::pin;

use futures::future;
use parking_lot::{Mutex, MutexGuard};
use sandplane_protocol::guest::ByteRange;
use sandplane_testpoint::record_coverage;
use sandplane_vm::{Device, MissingPages, PageFault, RoaringBitmap};
use tokio::sync::Notify;

use crate::guest::State;
use crate::request::validate_range;
use crate::{Guest, Platform};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Write,
}

/// The pages on which accesses are blocked.
#[derive(Default)]
pub(crate) struct FaultQueue {
    /// Oldest first.
    entries: Mutex<Vec<Entry>>,
    raised: Notify,
    /// Notified when pages may have stopped being missing.
    pub(crate) resolved: Notify,
}

struct Entry {
    fault: PageFault,
    access_count: usize,
    /// Whether a wait has returned this entry, and therefore all before it.
    is_reported: bool,
}

/// Keeps a fault in its queue until it is dropped.
struct FaultGuard<'a> {
    queue: &'a FaultQueue,
    fault: PageFault,
}

impl FaultQueue {
    fn raise_fault(&self, fault: PageFault) -> FaultGuard<'_> {
        record_coverage("guest_page_fault");
        let mut entries = self.entries.lock();
        match entries.iter_mut().find(|entry| entry.fault == fault) {
            Some(entry) => entry.access_count += 1,
            None => entries.push(Entry { fault, access_count: 1, is_reported: false }),
        }
        drop(entries);
        self.raised.notify_waiters();
        FaultGuard { queue: self, fault }
    }
}

impl Drop for FaultGuard<'_> {
    fn drop(&mut self) {
        self.queue.entries.lock().retain_mut(|entry| {
            entry.access_count -= usize::from(entry.fault == self.fault);
            entry.access_count > 0
        });
    }
}

impl<P: Platform> Guest<P> {
    /// Implements [`Pager::wait_for_fault`](sandplane_vm::Pager::wait_for_fault).
    pub async fn wait_for_fault(&self, previous: Option<PageFault>) -> PageFault {
        loop {
            let raised = self.faults.raised.notified();
            if let Some(fault) = self.report_fault_after(previous) {
                return fault;
            }
            raised.await;
        }
    }

    fn report_fault_after(&self, previous: Option<PageFault>) -> Option<PageFault> {
        let state = self.state.lock();
        let mut entries = self.faults.entries.lock();
        // A fault that has ended and was raised again can be behind one that was never reported.
        let is_previous = |entry: &Entry| Some(entry.fault) == previous && entry.is_reported;
        let start = entries.iter().position(is_previous).map_or(0, |index| index + 1);
        let entry = entries[start..].iter_mut().find(|it| state.pages.is_missing(it.fault))?;
        entry.is_reported = true;
        Some(entry.fault)
    }

    /// Returns the missing pages on which an access is blocked, oldest first.
    pub fn list_faults(&self) -> Vec<PageFault> {
        let state = self.state.lock();
        let entries = self.faults.entries.lock();
        entries.iter().map(|it| it.fault).filter(|&fault| state.pages.is_missing(fault)).collect()
    }

    /// Returns the pages that are still missing.
    pub fn get_missing_pages(&self) -> MissingPages {
        self.state.lock().pages.missing.clone()
    }

    /// Returns the pages of `device` that are not missing and may be non-zero.
    pub fn list_resident_pages(&self, device: Device) -> RoaringBitmap {
        let pages = &self.state.lock().pages;
        &pages.resident[device as usize] - &pages.missing.pages[device as usize]
    }

    /// Like [`Self::read_device`] for a range without missing pages, but records no access.
    pub fn read_present_range(
        &self,
        device: Device,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        buffer.fill(0);
        self.state.lock().pages.read_storage(device, offset, buffer)
    }

    /// Reads `buffer.len()` bytes at `offset` for a virtual machine monitor, whether or not the VM
    /// runs. Waits for missing pages.
    pub async fn read_device(
        &self,
        device: Device,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        let range = ByteRange { device, offset, length: buffer.len() as u64 };
        buffer.fill(0);
        self.lock_device_range(range, Access::Read).await?.pages.read(device, offset, buffer)
    }

    /// Writes all of `data` at `offset`, or nothing, for a virtual machine monitor, whether or not
    /// the VM runs. Waits for missing pages that `data` covers only in part.
    pub async fn write_device(&self, device: Device, offset: u64, data: &[u8]) -> io::Result<()> {
        let range = ByteRange { device, offset, length: data.len() as u64 };
        self.lock_device_range(range, Access::Write).await?.pages.write(device, offset, data)?;
        self.faults.resolved.notify_waiters();
        Ok(())
    }

    /// Writes the whole pages `data` at `offset` over pages that cannot be read, and ends the open
    /// capture. After a failure the caller must write them again before the next capture.
    pub fn replace_pages(&self, device: Device, offset: u64, data: &[u8]) -> io::Result<()> {
        self.state.lock().pages.replace(device, offset, data)
    }

    /// Records that a request was answered. The first call that follows a read completes
    /// [`AccessedPages::first_answer`](sandplane_vm::AccessedPages::first_answer).
    pub fn record_answer(&self) {
        self.state.lock().pages.accesses.record_answer();
    }

    async fn lock_device_range(
        &self,
        range: ByteRange,
        access: Access,
    ) -> io::Result<MutexGuard<'_, State<P::Storage>>> {
        validate_range(range, self.geometry)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error.to_string()))?;
        self.lock_present_range(range, access, || Ok(self.state.lock())).await
    }

    /// Returns the result of `lock_state` once no missing page blocks `access` to `range`.
    /// `lock_state` is called again after each install and at the end of a run.
    pub(crate) async fn lock_present_range<'a, E>(
        &'a self,
        range: ByteRange,
        access: Access,
        lock_state: impl Fn() -> Result<MutexGuard<'a, State<P::Storage>>, E>,
    ) -> Result<MutexGuard<'a, State<P::Storage>>, E> {
        let mut guard: Option<FaultGuard<'_>> = None;
        loop {
            let resolved = pin!(self.faults.resolved.notified());
            let run_ended = pin!(self.admission.run_ended.notified());
            let fault = {
                let state = lock_state()?;
                match state.pages.find_blocking_page(range, access) {
                    Some(fault) => fault,
                    None => return Ok(state),
                }
            };
            if guard.as_ref().is_none_or(|guard| guard.fault != fault) {
                guard = Some(self.faults.raise_fault(fault));
            }
            future::select(resolved, run_ended).await;
        }
    }
}
