//! The requests of a userfaultfd. They act on the process that created it, whichever process makes them.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use linux_raw_sys::general as uffd;
use linux_raw_sys::ioctl::{
    UFFDIO_API, UFFDIO_COPY, UFFDIO_REGISTER, UFFDIO_WAKE, UFFDIO_WRITEPROTECT,
};
use sandplane_vm::PAGE_BYTES;

/// An access for which a thread waits.
pub struct MemoryFault {
    /// The address of its page.
    pub address: u64,
    /// `true`: the page is write-protected. `false`: it was a hole.
    pub is_write_protected: bool,
}

/// A userfaultfd, of this process or of another.
pub struct Userfaultfd(OwnedFd);

impl From<OwnedFd> for Userfaultfd {
    fn from(descriptor: OwnedFd) -> Self {
        Self(descriptor)
    }
}

impl AsFd for Userfaultfd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Userfaultfd {
    /// Creates one that handles no fault of the kernel, which needs no privilege.
    pub fn create_for_user_mode() -> io::Result<Self> {
        let flags = libc::O_CLOEXEC | uffd::UFFD_USER_MODE_ONLY as i32;
        // SAFETY: the call takes no pointer.
        match unsafe { libc::syscall(libc::SYS_userfaultfd, flags) } {
            -1 => Err(io::Error::last_os_error()),
            // SAFETY: the call has returned a new descriptor, which nothing else owns.
            descriptor => Ok(Self(unsafe { OwnedFd::from_raw_fd(descriptor as i32) })),
        }
    }

    /// # Safety
    ///
    /// `T` is the argument type of `request`, and each address in it that the kernel reads is valid.
    unsafe fn send_request<T>(&self, request: u32, argument: &mut T) -> io::Result<()> {
        // SAFETY: the caller guarantees that the kernel accesses only valid memory.
        match unsafe { libc::ioctl(self.0.as_raw_fd(), request as _, std::ptr::from_mut(argument)) }
        {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    /// Completes the handshake, which precedes every other request. `features` are `UFFD_FEATURE_*` bits.
    pub fn enable_features(&self, features: u32) -> io::Result<()> {
        let mut api =
            uffd::uffdio_api { api: uffd::UFFD_API.into(), features: features.into(), ioctls: 0 };
        // SAFETY: `api` is the request's argument, and holds no address.
        unsafe { self.send_request(UFFDIO_API, &mut api) }
    }

    /// Registers `length` bytes at `address`. `mode` are `UFFDIO_REGISTER_MODE_*` bits.
    pub fn register_range(&self, address: u64, length: u64, mode: u32) -> io::Result<()> {
        let range = uffd::uffdio_range { start: address, len: length };
        let mut register = uffd::uffdio_register { range, mode: mode.into(), ioctls: 0 };
        // SAFETY: `register` is the request's argument, and the kernel does not access its range.
        unsafe { self.send_request(UFFDIO_REGISTER, &mut register) }
    }

    /// Protects `length` bytes at `address`, or ends their protection and wakes the threads that wait for that.
    pub fn set_write_protection(
        &self,
        address: u64,
        length: u64,
        is_protected: bool,
    ) -> io::Result<()> {
        let range = uffd::uffdio_range { start: address, len: length };
        let mut protect = uffd::uffdio_writeprotect { range, mode: is_protected.into() };
        // SAFETY: `protect` is the request's argument, and the kernel does not access its range.
        unsafe { self.send_request(UFFDIO_WRITEPROTECT, &mut protect) }
    }

    /// Makes the threads that wait for `length` bytes at `address` repeat their accesses.
    pub fn wake_range(&self, address: u64, length: u64) -> io::Result<()> {
        // SAFETY: the range is the request's argument, and the kernel does not access it.
        unsafe {
            self.send_request(UFFDIO_WAKE, &mut uffd::uffdio_range { start: address, len: length })
        }
    }

    /// Reads one message. Returns `None` if it is not a fault.
    pub fn read_fault(&self) -> io::Result<Option<MemoryFault>> {
        let mut words = [[0; size_of::<u64>()]; size_of::<uffd::uffd_msg>() / size_of::<u64>()];
        rustix::io::read(&self.0, words.as_flattened_mut())?;
        let [[event, ..], flags, address, _] = words;
        Ok((u32::from(event) == uffd::UFFD_EVENT_PAGEFAULT).then(|| MemoryFault {
            address: u64::from_ne_bytes(address),
            is_write_protected: u64::from_ne_bytes(flags) & u64::from(uffd::UFFD_PAGEFAULT_FLAG_WP)
                != 0,
        }))
    }

    /// Copies the whole pages `data` to `address` up to the first page that exists, and returns the
    /// number of copied bytes. Each page appears atomically. `mode` are `UFFDIO_COPY_MODE_*` bits.
    pub(crate) fn copy_to_holes(&self, address: u64, data: &[u8], mode: u32) -> io::Result<usize> {
        let mut copied_bytes = 0;
        while copied_bytes < data.len() {
            let source = &data[copied_bytes..];
            let mut copy = uffd::uffdio_copy {
                dst: address + copied_bytes as u64,
                src: source.as_ptr().expose_provenance() as u64,
                len: source.len() as u64,
                mode: mode.into(),
                copy: 0,
            };
            // SAFETY: `copy` is the request's argument. The kernel reads `source`, and writes only to holes
            // of a registered range, to which no reference exists.
            match unsafe { self.send_request(UFFDIO_COPY, &mut copy) } {
                Ok(()) => return Ok(data.len()),
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => break,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    copied_bytes += copy.copy.max(0) as usize;
                }
                Err(_) if copied_bytes > 0 => break,
                Err(error) => return Err(error),
            }
        }
        Ok(copied_bytes)
    }

    /// Copies each of the whole pages `data` to its place after `address`, unless a page exists there.
    pub fn fill_holes(&self, address: u64, data: &[u8], mode: u32) -> io::Result<()> {
        let mut offset = 0;
        while offset < data.len() {
            offset += match self.copy_to_holes(address + offset as u64, &data[offset..], mode)? {
                0 => PAGE_BYTES as usize,
                copied_bytes => copied_bytes,
            };
        }
        Ok(())
    }
}
