//! The running commands: those that this agent started, and those that it adopted.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::Stream;
use parking_lot::Mutex;
use sandplane_guest_init::{CommandStore, StoredCommand};
use serde_json::{Value, json};

use super::descriptors::{Record, Streams};
use super::messages::Selector;
use super::running::{Event, Process, StatusSource};
use super::spawn::{create_command, spawn_command};
use crate::account::Account;
use crate::environment::Variables;
use crate::error::{AgentError, Code, IoContext};

pub(crate) struct ProcessTable {
    /// Indexed by the key in `store`, which rises with each command.
    processes: Mutex<BTreeMap<u64, Arc<Process>>>,
    next_key: AtomicU64,
    store: Option<Arc<CommandStore>>,
}

impl ProcessTable {
    /// Adopts the commands in `store`.
    pub(crate) fn new(store: Option<CommandStore>) -> io::Result<Arc<Self>> {
        let commands = store.as_ref().map_or(Ok(Vec::new()), CommandStore::receive_commands)?;
        let next_key = commands.iter().map(|command| command.key + 1).max().unwrap_or(0).into();
        let table =
            Arc::new(Self { processes: Mutex::default(), next_key, store: store.map(Arc::new) });
        for command in commands {
            let (key, pid) = (command.key, command.pid);
            if let Err(error) = table.adopt_process(command) {
                eprintln!("cannot adopt process {pid}: {error}");
                table.remove_process(key);
            }
        }
        Ok(table)
    }

    /// Starts a command, and returns all of its events.
    pub(super) fn start_process(
        self: &Arc<Self>,
        record: Record,
        account: Account,
        environment: &Variables,
    ) -> Result<impl Stream<Item = Event> + use<>, AgentError> {
        let command = create_command(&record.request.process, &account, environment)?;
        let key = self.next_key.fetch_add(1, Ordering::Relaxed);
        let (child, streams) = spawn_command(command, &record, account, self.store.clone(), key)
            .inspect_err(|_| self.remove_process(key))
            .with_path("start", Path::new(&record.request.process.cmd))?;
        let pid = child.id().expect("the child has not been awaited");
        Ok(self.add_process(key, pid, record, streams, StatusSource::Child(child)))
    }

    fn adopt_process(self: &Arc<Self>, command: StoredCommand) -> io::Result<()> {
        let record = Record::from_descriptors(&command.descriptors)?;
        let streams = Streams::from_descriptors(&record, command.descriptors)?;
        let status_source = StatusSource::from_pipe(command.status_pipe)?;
        drop(self.add_process(command.key, command.pid, record, streams, status_source));
        Ok(())
    }

    /// Tracks a command until it ends. Returns its events.
    fn add_process(
        self: &Arc<Self>,
        key: u64,
        pid: u32,
        record: Record,
        streams: Streams,
        status_source: StatusSource,
    ) -> impl Stream<Item = Event> + use<> {
        let process = Arc::new(Process::new(key, pid, record, streams.input, streams.terminal));
        self.processes.lock().insert(key, process.clone());
        let events = process.clone().subscribe();
        let table = self.clone();
        tokio::spawn(async move {
            let last_event = process.wait_for_end(status_source, streams.outputs).await;
            table.remove_process(key);
            process.publish_last_event(last_event);
        });
        events
    }

    fn remove_process(&self, key: u64) {
        self.processes.lock().remove(&key);
        if let Some(Err(error)) = self.store.as_ref().map(|store| store.remove_command(key)) {
            eprintln!("cannot remove command {key} from process 1: {error}");
        }
    }

    pub(super) async fn close_input(&self, selector: &Selector) -> Result<(), AgentError> {
        let process = self.find_process(selector)?;
        if let (Some(_input), Some(store)) = (process.take_input().await?, &self.store) {
            store
                .close_last_descriptor(process.key)
                .map_err(|error| process.describe_failure("close stdin of", error))?;
        }
        Ok(())
    }

    /// Returns the newest command that matches.
    pub(super) fn find_process(&self, selector: &Selector) -> Result<Arc<Process>, AgentError> {
        let is_match = |process: &&Arc<Process>| match selector {
            Selector::Pid(pid) => process.pid == *pid,
            Selector::Tag(tag) => process.record.request.tag.as_ref() == Some(tag),
        };
        self.processes.lock().values().rfind(is_match).cloned().ok_or_else(|| {
            Code::NotFound.with_message(format_args!("no running command has {selector:?}"))
        })
    }

    pub(super) fn list_processes(&self) -> Vec<Value> {
        let describe = |process: &Arc<Process>| {
            let request = &process.record.request;
            json!({ "pid": process.pid, "tag": request.tag, "config": request.process })
        };
        self.processes.lock().values().map(describe).collect()
    }
}
