//! A running command. It does not depend on any connection: clients subscribe to its
//! output, and output without a subscriber is discarded.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{Stream, StreamExt, future, stream};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process_group, test_kill_process};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe;
use tokio::process::Child;
use tokio::sync::mpsc;

use super::descriptors::Record;
use super::messages::{self, Input, TerminalSize};
use super::spawn::resize_terminal;
use crate::error::{AgentError, Code, reject_argument};

const OUTPUT_CHUNK_BYTES: usize = 32 << 10;
/// A subscriber that is this many chunks behind blocks the command's output, so it misses none.
const SUBSCRIBER_QUEUE_LENGTH: usize = 16;
/// Keeps proxies and clients from closing the stream of a silent command.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);

pub(super) type Event = Result<Value, AgentError>;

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
}

pub(super) struct Process {
    pub(super) key: u64,
    pub(super) pid: u32,
    pub(super) record: Record,
    /// Set once process 1 has reaped the command, whose descendants may still hold its pipes.
    is_reaped: AtomicBool,
    input: tokio::sync::Mutex<Option<pipe::Sender>>,
    terminal: Option<OwnedFd>,
    /// `None` once `last_event` is set.
    subscribers: Mutex<Option<Vec<mpsc::Sender<Value>>>>,
    last_event: OnceLock<Event>,
}

impl Process {
    pub(super) fn new(
        key: u64,
        pid: u32,
        record: Record,
        input: Option<pipe::Sender>,
        terminal: Option<OwnedFd>,
    ) -> Self {
        Self {
            key,
            pid,
            record,
            is_reaped: AtomicBool::new(false),
            input: tokio::sync::Mutex::new(input),
            terminal,
            subscribers: Mutex::new(Some(Vec::new())),
            last_event: OnceLock::new(),
        }
    }

    /// Returns the start event, the output from now on, and the last event.
    pub(super) fn subscribe(self: Arc<Self>) -> impl Stream<Item = Event> {
        let (sender, receiver) = mpsc::channel(SUBSCRIBER_QUEUE_LENGTH);
        if let Some(subscribers) = self.subscribers.lock().as_mut() {
            subscribers.retain(|subscriber| !subscriber.is_closed());
            subscribers.push(sender);
        }
        let output = stream::unfold(receiver, async |mut receiver| {
            let event = tokio::time::timeout(KEEPALIVE_INTERVAL, receiver.recv()).await;
            Some((event.unwrap_or_else(|_| Some(messages::create_keepalive_event()))?, receiver))
        });
        let start = stream::iter([messages::create_start_event(self.pid)]);
        let end =
            async move { self.last_event.get().expect("it is set before the output ends").clone() };
        start.chain(output).map(Ok).chain(stream::once(end))
    }

    pub(super) fn publish_last_event(&self, event: Event) {
        self.last_event.get_or_init(|| event);
        self.subscribers.lock().take();
    }

    /// Publishes the output until the command ends, and kills it after its timeout.
    pub(super) async fn wait_for_end(
        &self,
        status_source: StatusSource,
        outputs: Vec<(&str, pipe::Receiver)>,
    ) -> Event {
        let outputs = future::join_all(
            outputs.into_iter().map(|(name, pipe)| self.publish_output(name, pipe)),
        );
        let run = async {
            match status_source {
                // Reaping the child last reserves its id while signals are sent to its group.
                StatusSource::Child(mut child) => {
                    outputs.await;
                    child.wait().await
                }
                StatusSource::Pipe(pipe) => future::join(self.read_status(pipe), outputs).await.0,
            }
        };
        let timeout = self.record.timeout;
        let Ok(status) = tokio::time::timeout(self.record.get_remaining_time(), run).await else {
            self.send_signal(Signal::KILL)?;
            return Err(Code::DeadlineExceeded.with_message(format_args!(
                "the command was killed after its timeout of {timeout:?}"
            )));
        };
        status.map(messages::create_end_event).map_err(|error| Code::Internal.with_message(error))
    }

    async fn read_status(&self, mut pipe: pipe::Receiver) -> io::Result<ExitStatus> {
        let mut bytes = [0; size_of::<i32>()];
        pipe.read_exact(&mut bytes).await?;
        self.is_reaped.store(true, Ordering::Relaxed);
        Ok(ExitStatus::from_raw(i32::from_ne_bytes(bytes)))
    }

    async fn publish_output(&self, source: &str, mut pipe: pipe::Receiver) {
        let mut buffer = vec![0; OUTPUT_CHUNK_BYTES];
        // A terminal reports its end as an error.
        while let Ok(length @ 1..) = pipe.read(&mut buffer).await {
            let subscribers = self.subscribers.lock().clone().unwrap_or_default();
            for subscriber in subscribers {
                if let Ok(permit) = subscriber.reserve().await {
                    permit.send(messages::create_data_event(source, &buffer[..length]));
                }
            }
        }
    }

    /// Signals the whole process group, because the command itself is usually just a shell.
    pub(super) fn send_signal(&self, signal: Signal) -> Result<(), AgentError> {
        let group = Pid::from_raw(self.pid.cast_signed()).expect("a child's id is positive");
        if self.is_reaped.load(Ordering::Relaxed) && test_kill_process(group).is_ok() {
            // The id belongs to another process now, so the command's group is empty.
            return Ok(());
        }
        kill_process_group(group, signal).map_err(|error| self.describe_failure("signal", error))
    }

    pub(super) async fn write_input(&self, input: &Input) -> Result<(), AgentError> {
        let data = BASE64_STANDARD.decode(&input.data).map_err(reject_argument)?;
        match self.input.lock().await.as_mut() {
            Some(pipe) => pipe
                .write_all(&data)
                .await
                .map_err(|error| self.describe_failure("write to", error)),
            None => {
                Err(self.describe_failure("write to", "its stdin is closed or was not requested"))
            }
        }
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
