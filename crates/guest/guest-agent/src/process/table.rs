//! The commands that this agent started or adopted, and the latest ones that have ended.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use sandplane_guest_init::{CommandStore, RESTORE_SIGNAL, StoredCommand};
use serde_json::{Value, json};
use tokio::net::unix::pipe::Receiver;
use tokio::signal::unix::{SignalKind, signal};

use super::backlog::BacklogBudget;
use super::descriptors::{
    COUNT_AFTER_END, COUNT_WITHOUT_INPUT, Files, MAX_COUNT_PER_COMMAND, Record, RecordFile,
    Streams, read_clock,
};
use super::log_file::{LogFile, Source};
use super::messages::{Outcome, Selector};
use super::output::{Output, OutputStream, StreamOptions};
use super::running::{Process, StatusSource};
use super::spawn::{create_command, spawn_command};
use crate::account::Account;
use crate::environment::Variables;
use crate::error::{AgentError, Code, IoContext};

/// The number of ended commands whose output and exit code are kept.
const MAX_ENDED_COUNT: usize = 256;
/// Bounds the retained output and tags of all ended commands together.
const MAX_ENDED_BYTES: u64 = 16 << 20;

struct Entry {
    pid: u32,
    tag: Option<String>,
    output: Output,
    /// `None` once the command has ended.
    process: Option<Arc<Process>>,
    /// On the monotonic clock, or zero for a command that ended under an earlier agent.
    end_time: Duration,
}

impl Entry {
    /// The tag is both in this entry and in the record.
    fn count_retained_bytes(&self) -> u64 {
        self.output.count_retained_bytes() + 2 * self.tag.as_ref().map_or(0, String::len) as u64
    }

    fn is_selected(&self, selector: &Selector) -> bool {
        match selector {
            Selector::Pid(pid) => self.pid == *pid,
            Selector::Tag(tag) => self.tag.as_ref() == Some(tag),
        }
    }
}

pub(crate) struct ProcessTable {
    /// Indexed by the key in `store`, which rises with each command.
    entries: Mutex<BTreeMap<u64, Entry>>,
    next_key: AtomicU64,
    /// Starts at the clock's nanoseconds, so that it repeats no id of an earlier agent.
    next_stream_id: AtomicU64,
    store: Option<Arc<CommandStore>>,
    backlog_budget: BacklogBudget,
}

impl ProcessTable {
    /// Adopts the commands in `store`.
    pub(crate) fn new(store: Option<CommandStore>) -> io::Result<Arc<Self>> {
        let commands = store.as_ref().map_or(Ok(Vec::new()), CommandStore::receive_commands)?;
        let table = Arc::new(Self {
            entries: Mutex::default(),
            next_key: commands.iter().map(|command| command.key + 1).max().unwrap_or(0).into(),
            next_stream_id: (read_clock().as_nanos() as u64).into(),
            store: store.map(Arc::new),
            backlog_budget: BacklogBudget::from_memory_size(),
        });
        for command in commands {
            let (key, pid) = (command.key, command.pid);
            if let Err(error) = table.adopt_process(command) {
                eprintln!("cannot adopt process {pid}: {error}");
                table.update_store(|store| store.remove_command(key));
            }
        }
        table.watch_restores()?;
        Ok(table)
    }

    /// Starts a command, and returns a stream with all of its output.
    pub(super) fn start_process(
        self: &Arc<Self>,
        record: Record,
        account: Account,
        environment: &Variables,
        reader_id: Option<u64>,
    ) -> Result<OutputStream, AgentError> {
        // The next agent must be able to receive the descriptors of all commands at once.
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / MAX_COUNT_PER_COMMAND;
        if self.entries.lock().len() as u64 >= limit {
            return Err(Code::FailedPrecondition.with_message(format_args!(
                "the guest agent's limit on open files allows only {limit} commands"
            )));
        }
        let command = create_command(&record.request.process, &account, environment)?;
        let key = self.next_key.fetch_add(1, Ordering::Relaxed);
        let (child, files, streams) =
            spawn_command(command, &record, account, self.store.clone(), key)
                .inspect_err(|_| self.update_store(|store| store.remove_command(key)))
                .with_path("start", Path::new(&record.request.process.cmd))?;
        let pid = child.id().expect("the child has not been awaited");
        let output = self.add_entry(key, pid, &record, files.log);
        let stream =
            self.open_stream(&output, pid, StreamOptions { reader_id, ..StreamOptions::default() });
        let process = Process::new(key, pid, record, output, streams.input, streams.terminal);
        self.track_process(process, files.record, streams.outputs, StatusSource::Child(child));
        Ok(stream)
    }

    fn adopt_process(self: &Arc<Self>, command: StoredCommand) -> io::Result<()> {
        let StoredCommand { key, pid, descriptors, status_pipe } = command;
        let mut descriptors = descriptors.into_iter();
        let files = Files::from_descriptors(&mut descriptors)?;
        let (record, outcome) = files.record.read_contents()?;
        if let Some(outcome) = outcome {
            self.add_entry(key, pid, &record, files.log).set_outcome(outcome);
            self.update_store(|store| store.truncate_descriptors(key, COUNT_AFTER_END));
            return Ok(());
        }
        let streams = Streams::from_descriptors(&record, descriptors)?;
        let status_source = StatusSource::from_pipe(status_pipe)?;
        let output = self.add_entry(key, pid, &record, files.log);
        let process = Process::new(key, pid, record, output, streams.input, streams.terminal);
        self.track_process(process, files.record, streams.outputs, status_source);
        Ok(())
    }

    fn add_entry(&self, key: u64, pid: u32, record: &Record, log: LogFile) -> Output {
        let output = Output::new(log, &record.request, self.backlog_budget.clone());
        let tag = record.request.tag.clone();
        let entry =
            Entry { pid, tag, output: output.clone(), process: None, end_time: Duration::ZERO };
        self.entries.lock().insert(key, entry);
        output
    }

    /// Lists `process` as running until it ends.
    fn track_process(
        self: &Arc<Self>,
        process: Process,
        record_file: RecordFile,
        pipes: Vec<(Source, Receiver)>,
        status_source: StatusSource,
    ) {
        let (table, key, process) = (self.clone(), process.key, Arc::new(process));
        self.entries.lock().entry(key).and_modify(|entry| entry.process = Some(process.clone()));
        tokio::spawn(async move {
            let store_status = |status| table.update_store(|it| it.set_wait_status(key, status));
            let outcome = process.wait_for_end(status_source, &pipes, store_status).await;
            table.update_store(|store| {
                record_file.write_outcome(&process.record, &outcome)?;
                store.truncate_descriptors(key, COUNT_AFTER_END)
            });
            table.end_process(key, outcome);
        });
    }

    fn end_process(&self, key: u64, outcome: Outcome) {
        self.entries.lock().entry(key).and_modify(|entry| {
            (entry.process, entry.end_time) = (None, read_clock());
            entry.output.set_outcome(outcome);
        });
        self.remove_excess_entries();
    }

    /// Removes the ended commands that exceed the bounds: first those whose exit code was sent to a
    /// client, and among them the oldest. One with a hold is kept and not counted, like a running one.
    fn remove_excess_entries(&self) {
        let mut entries = self.entries.lock();
        let ended = entries.iter().filter(|(_, it)| it.process.is_none() && !it.output.has_hold());
        let mut ended = Vec::from_iter(ended.map(|(&key, entry)| {
            (!entry.output.is_outcome_sent(), entry.end_time, key, entry.count_retained_bytes())
        }));
        ended.sort_unstable();
        let mut total_bytes = 0;
        for (index, (_, _, key, byte_count)) in ended.into_iter().rev().enumerate() {
            total_bytes += byte_count;
            let is_too_large = index > 0 && total_bytes > MAX_ENDED_BYTES && byte_count > 0;
            if index >= MAX_ENDED_COUNT || is_too_large {
                total_bytes -= byte_count;
                entries.remove(&key);
                self.update_store(|store| store.remove_command(key));
            }
        }
    }

    /// Releases all holds at each [`RESTORE_SIGNAL`]: no stream outlasts an eviction, and a fork has
    /// none of its parent's readers.
    fn watch_restores(self: &Arc<Self>) -> io::Result<()> {
        let mut signals = signal(SignalKind::from_raw(RESTORE_SIGNAL.as_raw()))?;
        let table = Arc::downgrade(self);
        tokio::spawn(async move {
            while let Some(table) = signals.recv().await.and_then(|()| table.upgrade()) {
                table.entries.lock().values().for_each(|entry| entry.output.release_all_holds());
            }
        });
        Ok(())
    }

    /// A failure matters only to the next agent, so it is logged.
    fn update_store(&self, operation: impl FnOnce(&CommandStore) -> io::Result<()>) {
        if let Some(Err(error)) = self.store.as_deref().map(operation) {
            eprintln!("cannot update a command in process 1: {error}");
        }
    }

    fn open_stream(&self, output: &Output, pid: u32, options: StreamOptions) -> OutputStream {
        let id = self.next_stream_id.fetch_add(1, Ordering::Relaxed);
        output.open_stream(id, pid, options)
    }

    /// Opens a stream of the newest command that matches, and prefers a running one.
    pub(super) fn connect_process(
        &self,
        selector: &Selector,
        options: StreamOptions,
    ) -> Result<OutputStream, AgentError> {
        let entries = self.entries.lock();
        let matches = entries.values().filter(|entry| entry.is_selected(selector));
        let entry = matches.max_by_key(|entry| entry.process.is_some()).ok_or_else(|| {
            Code::NotFound
                .with_message(format_args!("no running or recently ended command has {selector:?}"))
        })?;
        Ok(self.open_stream(&entry.output, entry.pid, options))
    }

    pub(super) fn confirm_stream(&self, id: u64, event_count: Option<usize>) -> io::Result<()> {
        self.entries
            .lock()
            .values()
            .try_for_each(|entry| entry.output.confirm_stream(id, event_count))
    }

    pub(super) fn acknowledge_output(&self, reader_id: u64, replay_offset: Option<u64>) {
        for entry in self.entries.lock().values() {
            entry.output.acknowledge_output(reader_id, replay_offset);
        }
        if replay_offset.is_none() {
            self.remove_excess_entries();
        }
    }

    pub(super) async fn close_input(&self, selector: &Selector) -> Result<(), AgentError> {
        let process = self.find_process(selector)?;
        if let (Some(_input), Some(store)) = (process.take_input().await?, &self.store) {
            store
                .truncate_descriptors(process.key, COUNT_WITHOUT_INPUT)
                .map_err(|error| process.describe_failure("close stdin of", error))?;
        }
        Ok(())
    }

    /// Returns the newest running command that matches.
    pub(super) fn find_process(&self, selector: &Selector) -> Result<Arc<Process>, AgentError> {
        let entries = self.entries.lock();
        let mut matches = entries.values().rev().filter(|entry| entry.is_selected(selector));
        matches.find_map(|entry| entry.process.clone()).ok_or_else(|| {
            Code::NotFound.with_message(format_args!("no running command has {selector:?}"))
        })
    }

    pub(super) fn list_processes(&self) -> Vec<Value> {
        let describe = |process: &Arc<Process>| {
            let request = &process.record.request;
            json!({ "pid": process.pid, "tag": request.tag, "config": request.process })
        };
        self.entries.lock().values().flat_map(|entry| &entry.process).map(describe).collect()
    }
}
