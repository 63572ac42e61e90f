//! The state of a TCP socket that no read or write reports.

use std::io;
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// The TCP socket of an upgraded connection.
pub trait UpgradeSocket: Send + Sync {
    /// Makes any close without a preceding shutdown reset the connection.
    fn require_shutdown(&self) -> io::Result<()>;

    /// Returns the error of a connection that was reset or has timed out.
    fn take_error(&self) -> Option<io::Error>;

    /// Returns whether a reset would discard data that was written.
    fn has_unacknowledged_data(&self) -> bool;
}

/// For a duplicate of a stream's descriptor. That stream must clear `SO_LINGER` at its shutdown.
impl UpgradeSocket for TcpStream {
    fn require_shutdown(&self) -> io::Result<()> {
        Ok(rustix::net::sockopt::set_socket_linger(self, Some(Duration::ZERO))?)
    }

    fn take_error(&self) -> Option<io::Error> {
        TcpStream::take_error(self).ok()?
    }

    fn has_unacknowledged_data(&self) -> bool {
        count_unacknowledged_bytes(self) > 0
    }
}

/// Includes the bytes that `socket` has not sent yet.
pub fn count_unacknowledged_bytes(socket: impl AsFd) -> libc::c_int {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: `socket` keeps the descriptor open, and TIOCOUTQ writes one `c_int`. A failure leaves
    // the value at zero.
    unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
    byte_count
}
