//! Stops QEMU at the lease's deadline if the supervisor cannot.
//!
//! A stalled disk blocks the supervisor's runtime, and a signal can stop all of its threads. The
//! watchdog is therefore a process. It reads stop times from its standard input, and exits at their
//! end. Its standard error is QEMU's pidfd.

use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, read, retry_on_intr};
use rustix::net::{SendFlags, send};
use rustix::process::{Signal, pidfd_send_signal, set_parent_process_death_signal};
use sandplane_lifecycle::Instant;
use sandplane_runtime_tokio::read_boot_clock;

use super::helper::create_helper_command;

const WATCHDOG_ARGUMENT: &str = "watch-lease";
/// How long after an update the supervisor counts as blocked. It exceeds the update interval.
const UPDATE_TIMEOUT: Duration = Duration::from_millis(100);

struct State {
    /// QEMU's pidfd.
    process: Arc<OwnedFd>,
    /// `None` while no watchdog runs for `process`.
    socket: Option<UnixStream>,
    sent_stop_time: Option<Instant>,
}

/// Its process exits when it is dropped.
pub(super) struct Watchdog(Mutex<State>);

impl Watchdog {
    pub(super) fn start(process: Arc<OwnedFd>) -> io::Result<Self> {
        let socket = Some(spawn_watchdog(&process)?);
        Ok(Self(Mutex::new(State { process, socket, sent_stop_time: None })))
    }

    /// Replaces a process that has exited. The next update starts its watchdog.
    pub(super) fn set_process(&self, process: Arc<OwnedFd>) {
        *self.0.lock() = State { process, socket: None, sent_stop_time: None };
    }

    /// Lets the process run until `lease_deadline`. Beyond that it runs only while updates keep
    /// coming, because the caller then stops its guest by a command, which QEMU has to answer.
    pub(super) fn update_deadline(&self, lease_deadline: Option<Instant>) {
        let state = &mut *self.0.lock();
        let stop_time = lease_deadline.unwrap_or_default().max(read_boot_clock() + UPDATE_TIMEOUT);
        if state.sent_stop_time == Some(stop_time) {
            return;
        }
        // The next update repeats whatever fails here.
        state.socket = state.socket.take().or_else(|| spawn_watchdog(&state.process).ok());
        let Some(socket) = &state.socket else { return };
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        match send(socket, &stop_time.as_nanos().to_ne_bytes(), flags) {
            Ok(_) => state.sent_stop_time = Some(stop_time),
            Err(Errno::AGAIN | Errno::INTR | Errno::NOMEM | Errno::NOBUFS) => {}
            Err(_) => {
                // The watchdog was killed, perhaps while QEMU was stopped.
                (state.socket, state.sent_stop_time) = (None, None);
                pidfd_send_signal(&state.process, Signal::CONT).ok();
            }
        }
    }
}

fn spawn_watchdog(process: &OwnedFd) -> io::Result<UnixStream> {
    let (socket, watchdog_end) = UnixStream::pair()?;
    let mut command = create_helper_command([WATCHDOG_ARGUMENT.as_ref(); 3]);
    command.stdin(OwnedFd::from(watchdog_end)).stdout(Stdio::null()).stderr(process.try_clone()?);
    // The runtime reaps a child that is dropped.
    command.spawn().map(|_| socket)
}

/// Runs the watchdog and exits, if `arguments` are the last ones of one.
pub(super) fn run_watchdog_if_requested(arguments: &[OsString; 3]) -> io::Result<()> {
    if arguments[0] != WATCHDOG_ARGUMENT {
        return Ok(());
    }
    // A stopped watchdog does not read the end of its input.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let (socket, process) = (io::stdin(), io::stderr());
    let (mut stop_time, mut is_stopped) = (read_boot_clock() + UPDATE_TIMEOUT, false);
    loop {
        // The timeout does not count the time for which the host is suspended.
        let remaining_time = (stop_time - read_boot_clock()).min(UPDATE_TIMEOUT);
        let timeout = Timespec::try_from(remaining_time).map_err(io::Error::other)?;
        let mut descriptors = [PollFd::new(&socket, PollFlags::IN)];
        if retry_on_intr(|| poll(&mut descriptors, (!is_stopped).then_some(&timeout)))? > 0 {
            let mut bytes = [0; size_of::<u64>()];
            if retry_on_intr(|| read(&socket, &mut bytes))? < bytes.len() {
                std::process::exit(0);
            }
            stop_time = Instant::from_nanos(u64::from_ne_bytes(bytes));
        }
        let is_due = read_boot_clock() >= stop_time;
        if std::mem::replace(&mut is_stopped, is_due) != is_due {
            // This fails only if QEMU has exited.
            pidfd_send_signal(process.as_fd(), if is_due { Signal::STOP } else { Signal::CONT })
                .ok();
        }
    }
}
