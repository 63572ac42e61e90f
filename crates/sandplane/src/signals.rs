//! SIGINT, SIGTERM and SIGHUP.

use std::io;

use futures::future::OptionFuture;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Receives the signals that ask a process to stop, instead of their default action.
pub(crate) struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
    hangup: Option<Signal>,
}

impl StopSignals {
    pub(crate) fn install() -> io::Result<Self> {
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
            hangup: None,
        })
    }

    /// Also stops on SIGHUP, for a command that must remove its temporary cluster when its terminal
    /// closes. A SIGHUP that is ignored, as under `nohup`, stays ignored.
    pub(crate) fn install_with_hangup() -> io::Result<Self> {
        let hangup = (!is_hangup_ignored()?).then(|| signal(SignalKind::hangup())).transpose()?;
        Ok(Self { hangup, ..Self::install()? })
    }

    /// Completes once for each signal.
    pub(crate) async fn wait_for_signal(&mut self) {
        tokio::select! {
            _ = self.interrupt.recv() => {}
            _ = self.terminate.recv() => {}
            Some(_) = OptionFuture::from(self.hangup.as_mut().map(Signal::recv)) => {}
        }
    }

    /// Awaits `future`, or drops it and returns `None` when a signal arrives first.
    pub(crate) async fn run_until_signal<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            output = future => Some(output),
            () = self.wait_for_signal() => None,
        }
    }
}

fn is_hangup_ignored() -> io::Result<bool> {
    // SAFETY: all zeros are a valid `sigaction`, which has only integers and an optional function.
    let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
    // SAFETY: with a null new action, the call only writes to `action`, which outlives it.
    if unsafe { libc::sigaction(libc::SIGHUP, std::ptr::null(), &raw mut action) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(action.sa_sigaction == libc::SIG_IGN)
}
