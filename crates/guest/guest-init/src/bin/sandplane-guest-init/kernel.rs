//! Kernel interfaces that have no safe wrapper.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

const RNDADDENTROPY: libc::Ioctl = 0x4008_5203;
const RNDRESEEDCRNG: libc::Ioctl = 0x5207;

/// `struct rand_pool_info` with its buffer.
#[repr(C)]
struct EntropyInput {
    bit_count: i32,
    byte_count: i32,
    bytes: [u8; 32],
}

/// # Safety
///
/// `request` must read at most `argument`, and write nothing.
pub(crate) unsafe fn call_ioctl<T>(
    file: BorrowedFd<'_>,
    request: libc::Ioctl,
    argument: &T,
) -> io::Result<()> {
    // SAFETY: the descriptor is open, and the caller guarantees the rest.
    match unsafe { libc::ioctl(file.as_raw_fd(), request, std::ptr::from_ref(argument)) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Makes all later output of the kernel's random generator depend on `bytes`.
pub(crate) fn reseed_random_generator(device: &File, bytes: [u8; 32]) -> io::Result<()> {
    let input = EntropyInput { bit_count: 256, byte_count: 32, bytes };
    // SAFETY: the first request reads the two counts and `byte_count` bytes, the second nothing.
    unsafe {
        call_ioctl(device.as_fd(), RNDADDENTROPY, &input)?;
        call_ioctl(device.as_fd(), RNDRESEEDCRNG, &())
    }
}
