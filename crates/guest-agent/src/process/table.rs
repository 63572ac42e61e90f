//! The running commands. A command does not depend on any connection: clients subscribe to its
//! output, and output without a subscriber is discarded.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{Stream, StreamExt, future, stream};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe;
use tokio::process::Child;
use tokio::sync::mpsc;

use super::messages::{self, Input, Selector, StartRequest, TerminalSize};
use super::spawn::{Streams, resize_terminal};
use crate::error::{AgentError, Code, reject_argument};

const OUTPUT_CHUNK_BYTES: usize = 32 << 10;
/// A subscriber that is this many chunks behind blocks the command's output, so it misses none.
const SUBSCRIBER_QUEUE_LENGTH: usize = 16;
/// Keeps proxies and clients from closing the stream of a silent command.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);

type Event = Result<Value, AgentError>;

#[derive(Clone, Default)]
pub(crate) struct ProcessTable(Arc<Mutex<BTreeMap<u32, Arc<Process>>>>);

impl ProcessTable {
    /// Tracks `child` until it ends, and kills it after `timeout`. Returns all of its events.
    pub(super) fn add_process(
        &self,
        request: StartRequest,
        (child, streams): (Child, Streams),
        timeout: Option<Duration>,
    ) -> impl Stream<Item = Event> + use<> {
        let process = Arc::new(Process {
            pid: child.id().expect("the child has not been awaited"),
            request,
            input: tokio::sync::Mutex::new(streams.input),
            terminal: streams.terminal,
            subscribers: Mutex::new(Some(Vec::new())),
            last_event: OnceLock::new(),
        });
        self.0.lock().insert(process.pid, process.clone());
        let events = process.clone().subscribe();
        let table = self.clone();
        tokio::spawn(async move {
            let last_event = process.wait_for_end(child, streams.outputs, timeout).await;
            table.0.lock().remove(&process.pid);
            process.last_event.get_or_init(|| last_event);
            process.subscribers.lock().take();
        });
        events
    }

    pub(super) fn find_process(&self, selector: &Selector) -> Result<Arc<Process>, AgentError> {
        let processes = self.0.lock();
        let process = match selector {
            Selector::Pid(pid) => processes.get(pid),
            Selector::Tag(tag) => {
                processes.values().find(|it| it.request.tag.as_ref() == Some(tag))
            }
        };
        process.cloned().ok_or_else(|| {
            Code::NotFound.with_message(format_args!("no running command has {selector:?}"))
        })
    }

    pub(super) fn list_processes(&self) -> Vec<Value> {
        let describe = |it: &Arc<Process>| json!({ "pid": it.pid, "tag": it.request.tag, "config": it.request.process });
        self.0.lock().values().map(describe).collect()
    }
}

pub(super) struct Process {
    pid: u32,
    request: StartRequest,
    input: tokio::sync::Mutex<Option<pipe::Sender>>,
    terminal: Option<OwnedFd>,
    /// `None` once `last_event` is set.
    subscribers: Mutex<Option<Vec<mpsc::Sender<Value>>>>,
    last_event: OnceLock<Event>,
}

impl Process {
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

    async fn wait_for_end(
        &self,
        mut child: Child,
        outputs: Vec<(&str, pipe::Receiver)>,
        timeout: Option<Duration>,
    ) -> Event {
        // Reaping the child last reserves its id for as long as signals are sent to its group.
        let run = async {
            future::join_all(
                outputs.into_iter().map(|(name, pipe)| self.publish_output(name, pipe)),
            )
            .await;
            child.wait().await
        };
        let timeout = timeout.unwrap_or(Duration::MAX);
        let Ok(status) = tokio::time::timeout(timeout, run).await else {
            self.send_signal(Signal::KILL)?;
            return Err(Code::DeadlineExceeded.with_message(format_args!(
                "the command was killed after its timeout of {timeout:?}"
            )));
        };
        status.map(messages::create_end_event).map_err(|error| Code::Internal.with_message(error))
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

    pub(super) async fn close_input(&self) -> Result<(), AgentError> {
        if self.terminal.is_some() {
            return Err(self.describe_failure("close stdin of", "it has a terminal; send Ctrl-D"));
        }
        self.input.lock().await.take();
        Ok(())
    }

    pub(super) fn resize_terminal(&self, size: TerminalSize) -> Result<(), AgentError> {
        let terminal = self
            .terminal
            .as_ref()
            .ok_or_else(|| self.describe_failure("resize", "it has no terminal"))?;
        resize_terminal(terminal, size).map_err(|error| self.describe_failure("resize", error))
    }

    fn describe_failure(&self, operation: &str, cause: impl std::fmt::Display) -> AgentError {
        Code::FailedPrecondition
            .with_message(format_args!("cannot {operation} process {}: {cause}", self.pid))
    }
}
