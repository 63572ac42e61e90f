//! Counters that two processes share, and that stay readable when either is stopped or dead.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use sandplane_lifecycle::{Instant, LeasePeriod};
use sandplane_page_store::Lease;

type Words = [AtomicU64; 2];

/// A shared mapping of an anonymous file.
pub(crate) struct SharedPage {
    words: NonNull<Words>,
    descriptor: OwnedFd,
}

// SAFETY: the mapping belongs to no thread, and is only accessed through atomics.
unsafe impl Send for SharedPage {}
// SAFETY: as for `Send`.
unsafe impl Sync for SharedPage {}

impl SharedPage {
    /// Creates a page of zeros.
    pub(crate) fn create() -> io::Result<Self> {
        let descriptor = memfd_create("sandplane-shared-page", MemfdFlags::CLOEXEC)?;
        ftruncate(&descriptor, size_of::<Words>() as u64)?;
        Self::map(descriptor)
    }

    /// Maps the page that another process made with [`SharedPage::create`].
    pub(crate) fn map(descriptor: OwnedFd) -> io::Result<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks an unused address, so no existing memory is affected.
        let address = unsafe {
            mmap(ptr::null_mut(), size_of::<Words>(), protection, MapFlags::SHARED, &descriptor, 0)
        }?;
        let words = NonNull::new(address.cast()).expect("a successful mmap is not null");
        Ok(Self { words, descriptor })
    }

    pub(crate) fn words(&self) -> &Words {
        // SAFETY: the mapping is page-aligned and lives as long as `self`, any bit pattern is a
        // valid `Words`, and no process truncates the file.
        unsafe { self.words.as_ref() }
    }
}

impl AsFd for SharedPage {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}

impl Drop for SharedPage {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `map` made, and no reference to it outlives `self`.
        unsafe { munmap(self.words.as_ptr().cast(), size_of::<Words>()) }.ok();
    }
}

/// The lease period and deadline of one driver instance, shared with all VMs that it has run.
pub(crate) struct LeasePage {
    pub(crate) page: SharedPage,
    writer: Mutex<()>,
}

impl LeasePage {
    pub(crate) fn new(page: SharedPage) -> Self {
        Self { page, writer: Mutex::default() }
    }

    /// Publishes a lease. If the agent dies between two stores, no VM can run.
    pub(crate) fn set_lease(&self, period: LeasePeriod, deadline: Instant) {
        let _writer = self.writer.lock();
        let [shared_period, shared_deadline] = self.page.words();
        if shared_period.load(SeqCst) != period.0 {
            shared_deadline.store(0, SeqCst);
            shared_period.store(period.0, SeqCst);
        }
        shared_deadline.store(deadline.as_nanos(), SeqCst);
    }
}

impl Lease for LeasePage {
    fn get_deadline(&self, period: LeasePeriod) -> Option<Instant> {
        let [shared_period, shared_deadline] = self.page.words();
        let is_current = || shared_period.load(SeqCst) == period.0;
        // The deadline belongs to `period` if that was current both before and after it was read.
        is_current()
            .then(|| Instant::from_nanos(shared_deadline.load(SeqCst)))
            .filter(|_| is_current())
    }
}
