//! Device accesses that wait for missing pages, and the page faults that they raise.

use std::pin::pin;

use parking_lot::Mutex;
use sandplane_testpoint::record_coverage;
use sandplane_vm::{Device, PageFault};
use tokio::sync::Notify;

use crate::{PageStore, Storage};

/// Whether an [`Access`] needs the old contents of the pages that it covers whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccessKind {
    /// It does.
    Read,
    /// It does not.
    Write,
}

/// A guest's access to a range inside a device.
#[derive(Clone, Copy, Debug)]
pub struct Access {
    /// Whether it reads or writes.
    pub kind: AccessKind,
    /// The device.
    pub device: Device,
    /// The offset of the first byte.
    pub offset: u64,
    /// The number of bytes.
    pub length: u64,
}

/// The pages on which accesses are blocked.
#[derive(Default)]
pub(crate) struct FaultQueue {
    /// Oldest first.
    entries: Mutex<Vec<Entry>>,
    raised: Notify,
    /// Notified when pages may have stopped being missing.
    resolved: Notify,
}

struct Entry {
    fault: PageFault,
    access_count: usize,
    /// Whether a wait has returned this entry, and therefore all before entry.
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

impl<S: Storage> PageStore<S> {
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
        let pages = self.lock();
        let mut entries = self.faults.entries.lock();
        // A fault that has ended and was raised again can be behind one that was never reported.
        let is_previous = |entry: &Entry| Some(entry.fault) == previous && entry.is_reported;
        let start = entries.iter().position(is_previous).map_or(0, |index| index + 1);
        let entry = entries[start..].iter_mut().find(|entry| pages.is_missing(entry.fault))?;
        entry.is_reported = true;
        Some(entry.fault)
    }

    /// Returns the missing pages on which an access is blocked, oldest first.
    pub fn list_faults(&self) -> Vec<PageFault> {
        let pages = self.lock();
        let entries = self.faults.entries.lock();
        entries.iter().map(|entry| entry.fault).filter(|&fault| pages.is_missing(fault)).collect()
    }

    /// Returns whether a missing page or a stall of the storage blocks `access`.
    pub fn is_blocked(&self, access: Access) -> bool {
        let pages = self.lock();
        pages.find_blocking_page(access).is_some()
            || (access.kind == AccessKind::Write
                && pages.storage.get_stall_end(access.device).is_some())
    }

    /// Waits until the storage of `device` is not stalled.
    pub async fn wait_until_writable(&self, device: Device) {
        while let Some(stall_end) = self.inspect_storage(|storage| storage.get_stall_end(device)) {
            stall_end.await;
        }
    }

    /// Waits until no missing page blocks `access`, and raises a fault for the first that does. It ends
    /// with any error of `check`, which is called at the start, after each install and at the end of a
    /// run. No page becomes missing after the restore. A write then waits for [`Self::wait_until_writable`].
    pub async fn wait_for_pages<E>(
        &self,
        access: Access,
        check: impl Fn() -> Result<(), E>,
    ) -> Result<(), E> {
        let mut guard: Option<FaultGuard<'_>> = None;
        loop {
            let resolved = pin!(self.faults.resolved.notified());
            check()?;
            let Some(fault) = self.lock().find_blocking_page(access) else { break };
            if guard.as_ref().is_none_or(|guard| guard.fault != fault) {
                guard = Some(self.faults.raise_fault(fault));
            }
            resolved.await;
        }
        drop(guard);
        if access.kind == AccessKind::Write {
            self.wait_until_writable(access.device).await;
        }
        Ok(())
    }

    /// Makes each [`Self::wait_for_pages`] check its pages again.
    pub(crate) fn wake_accesses(&self) {
        self.faults.resolved.notify_waiters();
    }
}
