//! A command's retained output, and the streams that read it.
//!
//! The SDKs acknowledge nothing, and a stream that breaks loses what was in transit. Output
//! therefore counts as received only when its stream is confirmed, which the adapter does after a
//! client's disconnect. A new stream starts at the first output that is neither confirmed nor sent
//! on a stream that is still open.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use serde_json::Value;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::log_file::{Header, LogFile, Source};
use super::messages::{self, Outcome};
use crate::error::{AgentError, Code};

/// A command keeps at least this much of its latest output, counting 5 bytes for each read.
const RETAINED_BYTES: u64 = 1 << 20;
/// A stream that has not been read for this long no longer delays the command's other streams.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Keeps proxies and clients from closing the stream of a silent command.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
const GAP_MESSAGE: &str = "sandplane: output was discarded, because no client read it in time";

pub(super) type Event = Result<Value, AgentError>;

struct Cursor {
    offset: u64,
    read_time: Instant,
    /// Its unread output may be discarded.
    is_stalled: bool,
    has_gap: bool,
}

struct State {
    file: LogFile,
    /// Indexed by the stream's id.
    cursors: BTreeMap<u64, Cursor>,
    outcome: Option<Outcome>,
    is_outcome_sent: bool,
}

impl State {
    /// Returns whether every stream has space for more output. If only some have, it marks the
    /// others as stalled after [`STALL_TIMEOUT`].
    fn check_capacity(&mut self) -> bool {
        let oldest_offset = self.file.header.end_offset.saturating_sub(RETAINED_BYTES);
        let is_full = |cursor: &Cursor| cursor.offset < oldest_offset;
        if !self.cursors.values().all(is_full) {
            for cursor in self.cursors.values_mut().filter(|cursor| is_full(cursor)) {
                cursor.is_stalled = cursor.read_time.elapsed() >= STALL_TIMEOUT;
            }
        }
        self.cursors.values().all(|cursor| cursor.is_stalled || !is_full(cursor))
    }

    /// Returns the next event of stream `id`, or `None` after its last.
    fn read_event(&mut self, id: u64, gap_source: Source) -> Option<Event> {
        let cursor = self.cursors.get_mut(&id)?;
        (cursor.read_time, cursor.is_stalled) = (Instant::now(), false);
        if cursor.offset < self.file.header.start_offset {
            (cursor.offset, cursor.has_gap) = (self.file.header.start_offset, true);
            let text = format!("\r\n[{GAP_MESSAGE}]\r\n");
            return Some(Ok(messages::create_data_event(gap_source, text.as_bytes())));
        }
        if cursor.offset < self.file.header.end_offset {
            let event = self.file.read_entry(cursor.offset).map(|entry| {
                cursor.offset = entry.end_offset;
                messages::create_data_event(entry.source, &entry.data)
            });
            return Some(event.map_err(|error| Code::Internal.with_message(error)));
        }
        let warning = self.cursors.remove(&id)?.has_gap.then_some(GAP_MESSAGE);
        self.is_outcome_sent = true;
        Some(self.outcome.clone()?.map(|status| messages::create_end_event(status, warning)))
    }

    fn has_event(&self, id: u64) -> bool {
        self.outcome.is_some()
            || self.cursors.get(&id).is_none_or(|it| it.offset < self.file.header.end_offset)
    }
}

#[derive(Clone)]
pub(super) struct Output {
    state: watch::Sender<State>,
    /// Where a stream reports discarded output.
    gap_source: Source,
}

impl Output {
    pub(super) fn new(file: LogFile, has_terminal: bool) -> Self {
        let state = State { file, cursors: BTreeMap::new(), outcome: None, is_outcome_sent: false };
        let gap_source = if has_terminal { Source::Terminal } else { Source::Stderr };
        Self { state: watch::Sender::new(state), gap_source }
    }

    /// Runs `operation`, and wakes all tasks that wait for the state.
    fn update_state<T>(&self, operation: impl FnOnce(&mut State) -> T) -> T {
        let mut result = None;
        self.state.send_modify(|state| result = Some(operation(state)));
        result.expect("send_modify calls its argument")
    }

    /// Delays the command for a slow client, which then misses nothing.
    pub(super) async fn wait_for_capacity(&self) {
        let mut changes = self.state.subscribe();
        loop {
            let mut has_capacity = false;
            self.state.send_if_modified(|state| {
                has_capacity = state.check_capacity();
                false
            });
            if has_capacity {
                return;
            }
            timeout(STALL_TIMEOUT, changes.changed()).await.ok();
        }
    }

    /// Discards no output that a stream still has to read, unless that stream is stalled.
    pub(super) fn append_data(&self, source: Source, data: &[u8]) -> io::Result<()> {
        self.update_state(|state| {
            state.file.append_entry(source, data)?;
            let oldest_offset = state.file.header.end_offset.saturating_sub(RETAINED_BYTES);
            let offsets = state.cursors.values().filter(|it| !it.is_stalled).map(|it| it.offset);
            state.file.discard_entries(offsets.fold(oldest_offset, u64::min))
        })
    }

    pub(super) fn set_outcome(&self, outcome: Outcome) {
        self.update_state(|state| state.outcome = Some(outcome));
    }

    pub(super) fn is_outcome_sent(&self) -> bool {
        self.state.borrow().is_outcome_sent
    }

    pub(super) fn count_retained_bytes(&self) -> u64 {
        let header = self.state.borrow().file.header;
        header.end_offset - header.start_offset
    }

    /// Ends stream `id`, if it is open, and records that its client has all that it was sent.
    pub(super) fn confirm_stream(&self, id: u64) -> io::Result<()> {
        if !self.state.borrow().cursors.contains_key(&id) {
            return Ok(());
        }
        self.update_state(|state| {
            let header = state.file.header;
            let offset = state.cursors.remove(&id).map_or(0, |cursor| cursor.offset);
            let confirmed_offset = header.confirmed_offset.max(offset);
            state.file.write_header(Header { confirmed_offset, ..header })
        })
    }

    /// Returns the start event, the output that no client has, and the last event.
    pub(super) fn open_stream(&self, id: u64, pid: u32) -> impl Stream<Item = Event> + use<> {
        self.update_state(|state| {
            let offsets = state.cursors.values().map(|cursor| cursor.offset);
            let offset = offsets.fold(state.file.header.confirmed_offset, u64::max);
            let cursor =
                Cursor { offset, read_time: Instant::now(), is_stalled: false, has_gap: false };
            state.cursors.insert(id, cursor);
        });
        let reader = Reader { output: self.clone(), id };
        let events = stream::unfold(reader, async |it| Some((it.read_event().await?, it)));
        stream::iter([Ok(messages::create_start_event(pid))]).chain(events)
    }
}

struct Reader {
    output: Output,
    id: u64,
}

impl Reader {
    async fn read_event(&self) -> Option<Event> {
        let Self { output, id } = self;
        let mut changes = output.state.subscribe();
        if timeout(KEEPALIVE_INTERVAL, changes.wait_for(|it| it.has_event(*id))).await.is_err() {
            return Some(Ok(messages::create_keepalive_event()));
        }
        output.update_state(|state| state.read_event(*id, output.gap_source))
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.output.update_state(|state| state.cursors.remove(&self.id));
    }
}
