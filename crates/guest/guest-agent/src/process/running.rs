//! A running command. It does not depend on any connection: clients read its [`Output`].

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::FutureExt;
use futures::future::{self, Either, FusedFuture};
use rustix::process::{Pid, Signal, test_kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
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

const OUTPUT_CHUNK_BYTES: usize = 32 << 10;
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

    async fn read_wait_status(&mut self) -> io::Result<i32> {
        match self {
            Self::Child(child) => Ok(child.wait().await?.into_raw()),
            Self::Pipe(pipe) => {
                let mut bytes = [0; size_of::<i32>()];
                pipe.read_exact(&mut bytes).await.map(|_| i32::from_ne_bytes(bytes))
            }
        }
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
    input: tokio::sync::Mutex<Option<pipe::Sender>>,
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
            input: tokio::sync::Mutex::new(input),
            terminal,
        }
    }

    /// Copies the output until the command ends, and kills it after its timeout. Calls
    /// `store_status` with the wait status as soon as the command has been reaped.
    pub(super) async fn wait_for_end(
        &self,
        mut status_source: StatusSource,
        pipes: &[(Source, pipe::Receiver)],
        store_status: impl FnOnce(i32),
    ) -> Outcome {
        let _guard = self.end_token.drop_guard_ref();
        let mut reap = pin!(
            async {
                let status = status_source.read_wait_status().await?;
                self.is_reaped.store(true, Ordering::Relaxed);
                store_status(status);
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
        let mut buffer = vec![0; OUTPUT_CHUNK_BYTES];
        loop {
            pipe.readable().await?;
            self.output.wait_for_capacity().await;
            match pipe.try_read(&mut buffer) {
                Ok(length @ 1..) => self.output.append_data(source, &buffer[..length])?,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                // A terminal reports its end as an error.
                _ => return Ok(()),
            }
            // A pipe that is always readable must not starve the other tasks.
            tokio::task::consume_budget().await;
        }
    }

    /// Copies what the command wrote before it ended.
    fn copy_buffered_output(&self, source: Source, pipe: &pipe::Receiver) -> io::Result<()> {
        let (mut buffer, mut total_bytes) = (vec![0; OUTPUT_CHUNK_BYTES], 0);
        while total_bytes < MAX_PIPE_BYTES
            && let Ok(length @ 1..) = rustix::io::read(pipe, &mut buffer)
        {
            self.output.append_data(source, &buffer[..length])?;
            total_bytes += length;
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

    pub(super) async fn write_input(&self, input: &Input) -> Result<(), AgentError> {
        let data = BASE64_STANDARD.decode(&input.data).map_err(reject_argument)?;
        let write = async {
            match self.input.lock().await.as_mut() {
                Some(pipe) => pipe.write_all(&data).await,
                None => Err(io::Error::other("its stdin is closed or was not requested")),
            }
        };
        let result = self.end_token.run_until_cancelled(write).await;
        result
            .unwrap_or_else(|| Err(io::Error::other("it has ended")))
            .map_err(|error| self.describe_failure("write to", error))
    }

    pub(super) async fn take_input(&self) -> Result<Option<pipe::Sender>, AgentError> {
        if self.terminal.is_some() {
            return Err(self.describe_failure("close stdin of", "it has a terminal; send Ctrl-D"));
        }
        Ok(self.input.lock().await.take())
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
