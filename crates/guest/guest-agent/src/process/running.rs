//! A running command. It does not depend on any connection: clients read its [`Output`].

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::FutureExt;
use futures::future::{self, Either, FusedFuture};
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, test_kill_process, waitid,
};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::unix::pipe;
use tokio::process::Child;
use tokio_util::sync::CancellationToken;

use super::descriptors::Record;
use super::log_file::Source;
use super::messages::{Input, Outcome, TerminalSize};
use super::output::Output;
use super::signals::signal_session;
use super::spawn::resize_terminal;
use crate::error::{AgentError, Code, reject_argument};

/// The most that a pipe or a terminal buffers.
const MAX_PIPE_BYTES: usize = 1 << 20;
/// How long a command that exceeded its timeout may take to exit before that is reported.
const KILL_TIMEOUT: Duration = Duration::from_secs(1);

/// Where a command's exit status comes from.
pub(super) enum StatusSource {
    Child(Child),
    /// The command was adopted, and its parent is process 1.
    Pipe(pipe::Receiver),
}

impl StatusSource {
    pub(super) fn from_pipe(descriptor: OwnedFd) -> io::Result<Self> {
        pipe::Receiver::from_owned_fd(descriptor).map(Self::Pipe)
    }

    /// Reaps a child only after `store_status`, so that process 1 gets the status even if this process
    /// is killed.
    async fn read_wait_status(&mut self, store_status: impl Fn(i32)) -> io::Result<i32> {
        match self {
            Self::Child(child) => {
                // This fails at the limit on open files, which must not fail the command.
                let is_stored = peek_wait_status(child).await.map(&store_status).is_ok();
                let status = child.wait().await?.into_raw();
                if !is_stored {
                    store_status(status);
                }
                Ok(status)
            }
            Self::Pipe(pipe) => {
                let mut bytes = [0; size_of::<i32>()];
                pipe.read_exact(&mut bytes).await.map(|_| i32::from_ne_bytes(bytes))
            }
        }
    }
}

/// Waits for the exit of `child`, and leaves it a zombie.
async fn peek_wait_status(child: &Child) -> io::Result<i32> {
    let pid = child.id().and_then(|id| Pid::from_raw(id.cast_signed()));
    let descriptor = pidfd_open(pid.ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
    // SAFETY: the `AsyncFd` owns the descriptor, and nothing closes or replaces it.
    let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let status = descriptor.async_io(Interest::READABLE, |descriptor| {
        waitid(WaitId::PidFd(descriptor.as_fd()), options)?.ok_or(io::ErrorKind::WouldBlock.into())
    });
    let status = status.await?;
    let core_flag = i32::from(status.dumped()) << 7;
    Ok(status.exit_status().unwrap_or(0) << 8
        | core_flag
        | status.terminating_signal().unwrap_or(0))
}

struct InputPipe {
    /// `None` once it is closed.
    sender: Option<pipe::Sender>,
    /// The number of bytes that requests with an offset have written.
    next_offset: u64,
}

impl InputPipe {
    /// Skips the part of `data`, which starts at `offset`, that a cancelled call has written.
    async fn write_data(&mut self, mut data: &[u8], offset: Option<u64>) -> io::Result<()> {
        let closed = || io::Error::other("its stdin is closed or was not requested");
        let sender = self.sender.as_mut().ok_or_else(closed)?;
        let Some(offset) = offset else { return sender.write_all(data).await };
        let written_bytes = self.next_offset.checked_sub(offset).ok_or_else(|| {
            io::Error::other(format!("input offset {offset} is after {}", self.next_offset))
        })?;
        data = data.get(written_bytes as usize..).unwrap_or_default();
        while !data.is_empty() {
            self.next_offset += sender.write_buf(&mut data).await? as u64;
        }
        Ok(())
    }
}

pub(super) struct Process {
    pub(super) key: u64,
    pub(super) pid: u32,
    pub(super) record: Record,
    output: Output,
    /// Set once the command has been reaped. Its descendants may still hold its pipes.
    is_reaped: AtomicBool,
    /// Cancelled by `SIGKILL`.
    kill_token: CancellationToken,
    /// Cancelled when the command ends.
    end_token: CancellationToken,
    input: tokio::sync::Mutex<InputPipe>,
    terminal: Option<OwnedFd>,
}

impl Process {
    pub(super) fn new(
        key: u64,
        pid: u32,
        record: Record,
        output: Output,
        input: Option<pipe::Sender>,
        terminal: Option<OwnedFd>,
    ) -> Self {
        Self {
            key,
            pid,
            record,
            output,
            is_reaped: AtomicBool::new(false),
            kill_token: CancellationToken::new(),
            end_token: CancellationToken::new(),
            input: tokio::sync::Mutex::new(InputPipe { sender: input, next_offset: 0 }),
            terminal,
        }
    }

    /// Copies the output until the command ends, and kills it after its timeout. Calls
    /// `store_status` with the wait status as soon as the command has exited.
    pub(super) async fn wait_for_end(
        &self,
        mut status_source: StatusSource,
        pipes: &[(Source, pipe::Receiver)],
        store_status: impl Fn(i32),
    ) -> Outcome {
        let _guard = self.end_token.drop_guard_ref();
        let mut reap = pin!(
            async {
                let status = status_source.read_wait_status(store_status).await?;
                self.is_reaped.store(true, Ordering::Relaxed);
                io::Result::Ok(status)
            }
            .fuse()
        );
        let run = async {
            let copies = pipes.iter().map(|(source, pipe)| self.copy_output(*source, pipe));
            match future::select(&mut reap, future::try_join_all(copies)).await {
                Either::Left((status, copy)) => {
                    // A job that outlives a terminal's shell, or escapes a kill, is not awaited.
                    if self.terminal.is_none() {
                        self.kill_token.run_until_cancelled(copy).await.transpose()?;
                    }
                    status
                }
                Either::Right((result, reap)) => {
                    result?;
                    reap.await
                }
            }
        };
        let describe_error = |error: io::Error| Code::Internal.with_message(error);
        let outcome = match tokio::time::timeout(self.record.get_remaining_time(), run).await {
            Ok(result) => result.map_err(describe_error),
            Err(_) => {
                self.send_signal(Signal::KILL)?;
                if !reap.is_terminated() {
                    tokio::time::timeout(KILL_TIMEOUT, reap).await.ok();
                }
                Err(Code::DeadlineExceeded.with_message(format_args!(
                    "the command was killed after its timeout of {:?}",
                    self.record.timeout
                )))
            }
        };
        for (source, pipe) in pipes {
            self.copy_buffered_output(*source, pipe).map_err(describe_error)?;
        }
        outcome
    }

    async fn copy_output(&self, source: Source, pipe: &pipe::Receiver) -> io::Result<()> {
        loop {
            pipe.readable().await?;
            self.output.wait_for_capacity().await;
            match pipe.try_io(|| self.output.append_data(source, pipe)) {
                Ok(0) => return Ok(()),
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                _ => {}
            }
            // A pipe that is always readable must not starve the other tasks.
            tokio::task::consume_budget().await;
        }
    }

    /// Copies what the command wrote before it ended.
    fn copy_buffered_output(&self, source: Source, pipe: &pipe::Receiver) -> io::Result<()> {
        let mut total_bytes = 0;
        while total_bytes < MAX_PIPE_BYTES {
            match self.output.append_data(source, pipe) {
                Ok(length @ 1..) => total_bytes += length,
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                _ => break,
            }
        }
        Ok(())
    }

    /// Signals the whole session, because the command itself is usually just a shell. The jobs of
    /// a terminal get `SIGHUP` when it is killed, so those under `nohup` continue.
    pub(super) fn send_signal(&self, signal: Signal) -> Result<(), AgentError> {
        let session = Pid::from_raw(self.pid.cast_signed()).expect("a child's id is positive");
        // If the id belongs to another process now, the command's session is empty.
        if !self.is_reaped.load(Ordering::Relaxed) || test_kill_process(session).is_err() {
            let job_signal = match self.terminal {
                Some(_) => (signal == Signal::KILL).then_some(Signal::HUP),
                None => Some(signal),
            };
            signal_session(session, signal, job_signal)
                .map_err(|error| self.describe_failure("signal", error))?;
        }
        if signal == Signal::KILL {
            self.kill_token.cancel();
        }
        Ok(())
    }

    pub(super) async fn write_input(
        &self,
        input: &Input,
        offset: Option<u64>,
    ) -> Result<(), AgentError> {
        let data = BASE64_STANDARD.decode(&input.data).map_err(reject_argument)?;
        let write = async { self.input.lock().await.write_data(&data, offset).await };
        let result = self.end_token.run_until_cancelled(write).await;
        result
            .unwrap_or_else(|| Err(io::Error::other("it has ended")))
            .map_err(|error| self.describe_failure("write to", error))
    }

    pub(super) async fn take_input(&self) -> Result<Option<pipe::Sender>, AgentError> {
        if self.terminal.is_some() {
            return Err(self.describe_failure("close stdin of", "it has a terminal; send Ctrl-D"));
        }
        Ok(self.input.lock().await.sender.take())
    }

    pub(super) fn resize_terminal(&self, size: TerminalSize) -> Result<(), AgentError> {
        let terminal = self
            .terminal
            .as_ref()
            .ok_or_else(|| self.describe_failure("resize", "it has no terminal"))?;
        resize_terminal(terminal, size).map_err(|error| self.describe_failure("resize", error))
    }

    pub(super) fn describe_failure(
        &self,
        operation: &str,
        cause: impl std::fmt::Display,
    ) -> AgentError {
        Code::FailedPrecondition
            .with_message(format_args!("cannot {operation} process {}: {cause}", self.pid))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn status_is_stored_before_the_command_is_reaped() {
        for (script, expected) in [("exit 7", 7 << 8), ("kill -TERM $$", 15)] {
            let child = tokio::process::Command::new("sh").args(["-c", script]).spawn().unwrap();
            let pid = Pid::from_raw(child.id().unwrap().cast_signed()).unwrap();
            let stored = Cell::new(None);
            let store_status = |status| stored.set(Some((status, test_kill_process(pid).is_ok())));
            let status = StatusSource::Child(child).read_wait_status(store_status).await.unwrap();
            assert_eq!((status, stored.get()), (expected, Some((expected, true))));
        }
    }
}
