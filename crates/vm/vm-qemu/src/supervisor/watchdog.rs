//! Stops QEMU at the lease's deadline if the runtime's thread cannot.
//!
//! That thread reads and writes the VM's files, and waits for the lock that guards them, so a
//! stalled disk blocks it. The watchdog has its own thread, which does neither.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Signal, pidfd_send_signal};
use sandplane_lifecycle::Instant;
use sandplane_runtime_tokio::read_boot_clock;

/// How long after an update the runtime's thread counts as blocked. It exceeds the update interval.
const UPDATE_TIMEOUT: Duration = Duration::from_millis(100);

struct State {
    /// QEMU's pidfd.
    process: Arc<OwnedFd>,
    stop_time: Instant,
    is_stopped: bool,
}

/// Its thread ends when it is dropped.
pub(super) struct Watchdog(Arc<Mutex<State>>);

impl Watchdog {
    pub(super) fn start(process: Arc<OwnedFd>) -> io::Result<Self> {
        let stop_time = read_boot_clock() + UPDATE_TIMEOUT;
        let state = Arc::new(Mutex::new(State { process, stop_time, is_stopped: false }));
        let weak_state = Arc::downgrade(&state);
        std::thread::Builder::new().spawn(move || {
            while let Some(delay) = stop_if_due(&weak_state) {
                std::thread::sleep(delay);
            }
        })?;
        Ok(Self(state))
    }

    /// Replaces a process that has exited.
    pub(super) fn set_process(&self, process: Arc<OwnedFd>) {
        self.0.lock().process = process;
    }

    /// Lets the process run until `lease_deadline`. Beyond that it runs only while updates keep
    /// coming, because the caller then stops its guest by a command, which QEMU has to answer.
    pub(super) fn update_deadline(&self, lease_deadline: Option<Instant>) {
        let mut state = self.0.lock();
        state.stop_time =
            lease_deadline.unwrap_or_default().max(read_boot_clock() + UPDATE_TIMEOUT);
        if std::mem::take(&mut state.is_stopped) {
            // This fails only if the process has exited.
            pidfd_send_signal(&state.process, Signal::CONT).ok();
        }
    }
}

/// Returns the time until the next check, or `None` if the watchdog has been dropped.
fn stop_if_due(state: &Weak<Mutex<State>>) -> Option<Duration> {
    let state = state.upgrade()?;
    let (mut state, now) = (state.lock(), read_boot_clock());
    if now < state.stop_time {
        // A sleep does not count the time for which the host is suspended.
        return Some((state.stop_time - now).min(UPDATE_TIMEOUT));
    }
    if !std::mem::replace(&mut state.is_stopped, true) {
        pidfd_send_signal(&state.process, Signal::STOP).ok();
    }
    Some(UPDATE_TIMEOUT)
}
