//! QEMU's mapping of the guest's memory under a userfaultfd, and the log of its writes.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use linux_raw_sys::general as uffd;
use parking_lot::Mutex;
use sandplane_page_store::iterate_page_runs;
use sandplane_vm::{PAGE_BYTES, RoaringBitmap};
use sandplane_vm_process::Userfaultfd;

use crate::machine::{Machine, get_descriptor_path};
use crate::pagemap::Pagemap;

const PAGE: u64 = PAGE_BYTES as u64;
const DEVICE_PATH: &str = "/dev/userfaultfd";

/// Opens the device that creates a userfaultfd for faults of the kernel too. QEMU passes guest memory to
/// system calls.
pub(crate) fn open_userfaultfd_device() -> io::Result<File> {
    let device = File::options().read(true).write(true).open(DEVICE_PATH);
    device.map_err(|error| io::Error::new(error.kind(), format!("{DEVICE_PATH}: {error}")))
}

/// Makes QEMU create a userfaultfd, and close its copy of `device`. QEMU keeps the userfaultfd open:
/// after the last close, a fault on a missing page would read zeros.
#[cfg(target_arch = "x86_64")]
fn create_userfaultfd(
    machine: &Machine,
    device: &File,
    address: u64,
    length: u64,
) -> io::Result<Userfaultfd> {
    use std::os::fd::AsRawFd;

    use rustix::process::{PidfdGetfdFlags, pidfd_getfd};

    const USERFAULTFD_IOC_NEW: u64 = 0xaa00;
    let (mut tracee, device) =
        (crate::injection::Tracee::attach(machine.pid)?, device.as_raw_fd() as u64);
    let flags = (libc::O_CLOEXEC | libc::O_NONBLOCK) as u64;
    let descriptor =
        tracee.run_system_call(libc::SYS_ioctl, [device, USERFAULTFD_IOC_NEW, flags])?;
    tracee.run_system_call(libc::SYS_close, [device, 0, 0])?;
    // A collapse into a huge page would fill holes with zeros. This fails in a kernel without huge pages.
    tracee.run_system_call(libc::SYS_madvise, [address, length, libc::MADV_NOHUGEPAGE as u64]).ok();
    Ok(pidfd_getfd(&machine.pidfd, descriptor as i32, PidfdGetfdFlags::empty())?.into())
}

#[cfg(not(target_arch = "x86_64"))]
fn create_userfaultfd(_: &Machine, _: &File, _: u64, _: u64) -> io::Result<Userfaultfd> {
    Err(io::Error::other("the host is not x86-64"))
}

/// The memory of one QEMU process.
pub(crate) struct GuestMemory {
    pub(crate) userfaultfd: Userfaultfd,
    pub(crate) pagemap: Pagemap,
    pub(crate) pidfd: Arc<OwnedFd>,
    /// The unprotected pages, if each first write is a fault. The lock covers their protection too.
    synchronous_log: Option<Mutex<RoaringBitmap>>,
}

impl GuestMemory {
    /// Registers the mapping of `memory` in `machine`, which has inherited `device` and is initialized.
    /// Write protection is asynchronous from Linux 6.7, unless `is_synchronous` is set.
    pub(crate) fn register(
        machine: &Machine,
        memory: &File,
        device: &File,
        is_synchronous: bool,
    ) -> io::Result<Self> {
        let path = std::fs::read_link(get_descriptor_path(memory))?;
        let pagemap = Pagemap::open(machine.pid, &path.to_string_lossy())?;
        let (address, length) = (pagemap.addresses.start, memory.metadata()?.len());
        if pagemap.addresses.end - address != length {
            return Err(io::Error::other("QEMU has mapped the memory in several parts"));
        }
        let userfaultfd = create_userfaultfd(machine, device, address, length)?;
        let features = uffd::UFFD_FEATURE_MISSING_SHMEM | uffd::UFFD_FEATURE_WP_HUGETLBFS_SHMEM;
        let is_synchronous = is_synchronous
            || userfaultfd.enable_features(features | uffd::UFFD_FEATURE_WP_ASYNC).is_err();
        if is_synchronous {
            userfaultfd.enable_features(features)?;
        }
        let mode = uffd::UFFDIO_REGISTER_MODE_MISSING | uffd::UFFDIO_REGISTER_MODE_WP;
        userfaultfd.register_range(address, length, mode)?;
        userfaultfd.set_write_protection(address, length, true)?;
        let mut all_pages = RoaringBitmap::new();
        all_pages.insert_range(0..(length / PAGE) as u32);
        // That access may have written a page, or filled a missing one with zeros.
        if let Some(page) = pagemap.select_mapped_pages(&all_pages)?.min() {
            return Err(io::Error::other(format!(
                "QEMU has accessed memory page {page} while it started"
            )));
        }
        let synchronous_log = is_synchronous.then(Mutex::default);
        Ok(Self { userfaultfd, pagemap, pidfd: machine.pidfd.clone(), synchronous_log })
    }

    pub(crate) fn is_synchronous(&self) -> bool {
        self.synchronous_log.is_some()
    }

    pub(crate) fn get_address(&self, page: u32) -> u64 {
        self.pagemap.addresses.start + u64::from(page) * PAGE
    }

    /// Answers the fault of a first write to `page`.
    pub(crate) fn allow_write(&self, page: u32) -> io::Result<()> {
        let mut log = self.synchronous_log.as_ref().map(Mutex::lock);
        if let Some(written) = &mut log {
            written.insert(page);
        }
        self.userfaultfd.set_write_protection(self.get_address(page), PAGE, false)
    }

    /// Returns those of `pages` that were written since they were last returned. After a failure, such as
    /// QEMU's exit, any of them may have been.
    pub(crate) fn take_written_pages(&self, pages: &RoaringBitmap) -> io::Result<RoaringBitmap> {
        let Some(mut log) = self.synchronous_log.as_ref().map(Mutex::lock) else {
            return self.pagemap.take_written_pages(pages);
        };
        let written = &*log & pages;
        for (offset, span) in iterate_page_runs(&written, PAGE_BYTES) {
            self.userfaultfd.set_write_protection(
                self.get_address(0) + offset,
                span.len() as u64,
                true,
            )?;
        }
        *log -= &written;
        Ok(written)
    }
}
