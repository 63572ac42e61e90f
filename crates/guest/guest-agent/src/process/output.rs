//! A command's retained output, and the streams that read it.
//!
//! The SDKs acknowledge nothing, and a stream that breaks loses what was in transit. Output
//! therefore counts as received only when its stream is confirmed, which the adapter does after a
//! client's disconnect. A new stream starts at the first output that is not confirmed, because a
//! stream that looks open can have lost its client.
//!
//! A close by a proxy looks like a disconnect too. Only a command with input is confirmed, whose
//! client would take repeated output for the answer to its next input.
//!
//! The adapter and `session exec` are readers: they name themselves, acknowledge output, and continue
//! a cut stream at an offset. Their [`Holds`] keep the output for that.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use serde_json::Value;
use tokio::sync::watch;
use tokio::time::timeout;

use super::backlog::BacklogBudget;
use super::holds::Holds;
use super::log_file::{HEADER_BYTES, Header, LogFile, Source};
use super::messages::{self, Outcome, StartRequest};
use crate::error::{AgentError, Code};

/// A command keeps at least this much of its latest output, counting 5 bytes for each read.
const RETAINED_BYTES: u64 = 1 << 20;
/// How often a delayed command checks for released backlog memory and for expired holds.
const BUDGET_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How many of a stream's latest events a confirmation can refer to.
const MAX_EVENT_OFFSET_COUNT: usize = 1 << 16;
/// Keeps proxies and clients from closing the stream of a silent command.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// How long a new stream waits for the confirmation of an earlier one, which can come through another
/// adapter. After that it repeats the earlier stream's output.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const GAP_MESSAGE: &str =
    "sandplane: output was discarded, because no client read it in time";
pub(crate) const DATA_LOSS_MESSAGE: &str =
    "output was discarded while the command's stream was cut; the command may still run";

type Event = Result<Value, AgentError>;

fn add_offset(mut event: Value, file_offset: u64) -> Value {
    event[crate::OFFSET_FIELD] = (file_offset - HEADER_BYTES).into();
    event
}

fn create_gap_event(source: Source) -> Value {
    messages::create_data_event(source, format!("\r\n[{GAP_MESSAGE}]\r\n").as_bytes())
}

/// Returns whether `message`, without its offset, is the notice of discarded output.
pub(crate) fn is_gap_event(message: &Value) -> bool {
    [Source::Stderr, Source::Terminal].into_iter().any(|it| *message == create_gap_event(it))
}

struct Cursor {
    reader_id: Option<u64>,
    offset: u64,
    has_gap: bool,
    is_gap_fatal: bool,
    /// The number of events sent, including the start event.
    event_count: usize,
    /// The value of `offset` after each of the latest events.
    event_offsets: VecDeque<u64>,
}

impl Cursor {
    fn record_event(&mut self) {
        if self.event_offsets.len() == MAX_EVENT_OFFSET_COUNT {
            self.event_offsets.pop_front();
        }
        self.event_offsets.push_back(self.offset);
        self.event_count += 1;
    }

    /// Returns the offset after the first `event_count` events, if it is known.
    fn find_offset(&self, event_count: usize) -> Option<u64> {
        self.event_offsets.iter().nth_back(self.event_count.checked_sub(event_count)?).copied()
    }
}

struct State {
    file: LogFile,
    /// Indexed by the stream's id.
    cursors: BTreeMap<u64, Cursor>,
    holds: Holds,
    outcome: Option<Outcome>,
    is_outcome_sent: bool,
    has_input: bool,
    /// The output beyond [`RETAINED_BYTES`] that a stream has yet to read.
    backlog_bytes: u64,
    budget: BacklogBudget,
}

impl State {
    fn get_retention_offset(&self) -> u64 {
        self.file.header.end_offset.saturating_sub(RETAINED_BYTES)
    }

    /// Returns the offset from which each hold, and each stream without one, needs the output.
    fn iter_needed_offsets(&self) -> impl Iterator<Item = u64> {
        let has_hold = |it: &Cursor| it.reader_id.is_some_and(|id| self.holds.contains_reader(id));
        let cursors = self.cursors.values().filter(move |it| !has_hold(it));
        cursors.map(|it| it.offset).chain(self.holds.iter_offsets())
    }

    fn expire_holds(&mut self) {
        let (retention_offset, cursors) = (self.get_retention_offset(), &self.cursors);
        let has_stream = |id| cursors.values().any(|it| it.reader_id == Some(id));
        self.holds.expire_holds(Instant::now(), retention_offset, has_stream);
    }

    /// Returns whether the command may continue: no stream is behind, or another stream waits for
    /// output and the budget allows a backlog.
    fn has_capacity(&self) -> bool {
        let is_behind = |offset| offset < self.get_retention_offset();
        !self.iter_needed_offsets().any(is_behind)
            || (!self.iter_needed_offsets().all(is_behind) && self.budget.has_capacity())
    }

    /// Discards the output beyond [`RETAINED_BYTES`] that no stream has yet to read.
    fn trim_log(&mut self) -> io::Result<()> {
        let retention_offset = self.get_retention_offset();
        let offset = self.iter_needed_offsets().fold(retention_offset, u64::min);
        let offset = offset.max(self.file.header.start_offset);
        let backlog_bytes = retention_offset.saturating_sub(offset);
        self.budget.update_usage(self.backlog_bytes, backlog_bytes);
        self.backlog_bytes = backlog_bytes;
        self.file.discard_entries(offset)
    }

    fn release_backlog(&mut self) {
        if let Err(error) = self.trim_log() {
            eprintln!("cannot discard a command's output: {error}");
        }
    }

    /// Returns the offset up to which the open streams before stream `id` can still be confirmed.
    fn find_confirmable_offset(&self, id: u64) -> Option<u64> {
        let offset = self.cursors.range(..id).map(|(_, cursor)| cursor.offset).max();
        offset.filter(|&it| self.has_input && it > self.file.header.confirmed_offset)
    }

    /// Returns the file offset at which a stream repeats the output from `replay_offset`. One before the
    /// retained output makes the stream report a gap.
    fn find_replay_start(&self, replay_offset: u64) -> u64 {
        let offset = replay_offset.saturating_add(HEADER_BYTES);
        self.file.find_entry_start(offset).map_or(HEADER_BYTES, |start| start.min(offset))
    }

    /// Returns the next event of stream `id`, or `None` after its last.
    fn read_event(&mut self, id: u64, gap_source: Source) -> Option<Event> {
        let cursor = self.cursors.get_mut(&id)?;
        if cursor.offset < self.file.header.start_offset {
            if cursor.is_gap_fatal {
                self.cursors.remove(&id);
                return Some(Err(Code::DataLoss.with_message(DATA_LOSS_MESSAGE)));
            }
            (cursor.offset, cursor.has_gap) = (self.file.header.start_offset, true);
            return Some(Ok(create_gap_event(gap_source)));
        }
        if cursor.offset < self.file.header.end_offset {
            let event = self.file.read_entries(cursor.offset).map(|entry| {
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

impl Drop for State {
    /// A hold can outlive the last stream.
    fn drop(&mut self) {
        self.budget.update_usage(self.backlog_bytes, 0);
    }
}

/// What a request for a stream selects.
#[derive(Clone, Copy, Default)]
pub(super) struct StreamOptions {
    /// By default the stream starts at the output that is not confirmed.
    pub(super) replay_offset: Option<u64>,
    /// The stream replaces any earlier one of this reader.
    pub(super) reader_id: Option<u64>,
    /// Discarded output ends the stream with an error, instead of a notice.
    pub(super) is_gap_fatal: bool,
}

#[derive(Clone)]
pub(super) struct Output {
    state: watch::Sender<State>,
    /// Where a stream reports discarded output.
    gap_source: Source,
}

impl Output {
    pub(super) fn new(file: LogFile, request: &StartRequest, budget: BacklogBudget) -> Self {
        let mut state = State {
            file,
            cursors: BTreeMap::new(),
            holds: Holds::default(),
            outcome: None,
            is_outcome_sent: false,
            has_input: request.has_input(),
            backlog_bytes: 0,
            budget,
        };
        // An adopted log can have the backlog of a stream that ended with the previous agent.
        state.release_backlog();
        let gap_source = if request.pty.is_some() { Source::Terminal } else { Source::Stderr };
        Self { state: watch::Sender::new(state), gap_source }
    }

    /// Runs `operation`, releases the backlog that it made unnecessary, and wakes all tasks that
    /// wait for the state.
    fn update_state<T>(&self, operation: impl FnOnce(&mut State) -> T) -> T {
        let mut result = None;
        self.state.send_modify(|state| {
            result = Some(operation(state));
            state.expire_holds();
            if state.backlog_bytes > 0 {
                state.release_backlog();
            }
        });
        result.expect("send_modify calls its argument")
    }

    /// Delays the command for a slow client, which then misses nothing.
    pub(super) async fn wait_for_capacity(&self) {
        let mut changes = self.state.subscribe();
        while !changes.borrow_and_update().has_capacity() {
            if timeout(BUDGET_CHECK_INTERVAL, changes.changed()).await.is_err() {
                self.update_state(|_| ());
            }
        }
    }

    /// Calls [`LogFile::append_entry`]. Discards no output that a stream still has to read.
    pub(super) fn append_data(&self, source: Source, pipe: impl AsFd) -> io::Result<usize> {
        self.update_state(|state| {
            let length = state.file.append_entry(source, pipe.as_fd())?;
            state.trim_log().map(|()| length)
        })
    }

    pub(super) fn set_outcome(&self, outcome: Outcome) {
        self.update_state(|state| state.outcome = Some(outcome));
    }

    pub(super) fn is_outcome_sent(&self) -> bool {
        self.state.borrow().is_outcome_sent
    }

    /// Returns whether a reader may still continue a stream of this output.
    pub(super) fn has_hold(&self) -> bool {
        let has_hold = |state: &State| state.holds.iter_offsets().next().is_some();
        if has_hold(&self.state.borrow()) {
            self.update_state(|_| ());
        }
        has_hold(&self.state.borrow())
    }

    pub(super) fn release_all_holds(&self) {
        if self.has_hold() {
            self.update_state(|state| state.holds.release_all_holds());
        }
    }

    /// Excludes the backlog, which has its own bound.
    pub(super) fn count_retained_bytes(&self) -> u64 {
        let state = self.state.borrow();
        state.file.header.end_offset - state.file.header.start_offset - state.backlog_bytes
    }

    /// Ends stream `id`, if it is open, and records that its client has its first `event_count`
    /// events, or by default all that it was sent. A count without a known offset confirms nothing.
    pub(super) fn confirm_stream(&self, id: u64, event_count: Option<usize>) -> io::Result<()> {
        if !self.state.borrow().cursors.contains_key(&id) {
            return Ok(());
        }
        self.update_state(|state| {
            let header = state.file.header;
            let cursor = state.cursors.remove(&id);
            let offset =
                cursor.and_then(|it| it.find_offset(event_count.unwrap_or(it.event_count)));
            let confirmed_offset = header.confirmed_offset.max(offset.unwrap_or(0));
            state.file.write_header(Header { confirmed_offset, ..header })
        })
    }

    /// Records that a reader of this command, if it is one, has the output before `replay_offset`.
    /// Without an offset it needs no more.
    pub(super) fn acknowledge_output(&self, reader_id: u64, replay_offset: Option<u64>) {
        let is_reader = |state: &State| {
            state.holds.contains_reader(reader_id)
                || state.cursors.values().any(|it| it.reader_id == Some(reader_id))
        };
        if !is_reader(&self.state.borrow()) {
            return;
        }
        self.update_state(|state| match replay_offset {
            Some(offset) => state.holds.renew_hold(reader_id, offset.saturating_add(HEADER_BYTES)),
            None => state.holds.release_hold(reader_id),
        });
    }

    /// Opens a stream of the start event, the output, and the last event.
    pub(super) fn open_stream(&self, id: u64, pid: u32, options: StreamOptions) -> OutputStream {
        let StreamOptions { replay_offset, reader_id, is_gap_fatal } = options;
        let (has_input, offset, confirmable_offset) = self.update_state(|state| {
            let (offset, confirmable_offset) = match replay_offset {
                Some(offset) => (state.find_replay_start(offset), None),
                None => (state.file.header.confirmed_offset, state.find_confirmable_offset(id)),
            };
            if let Some(reader_id) = reader_id {
                state.cursors.retain(|_, it| it.reader_id != Some(reader_id));
                state.holds.release_hold(reader_id);
                state.holds.renew_hold(reader_id, offset);
            }
            let event_offsets = [offset].into();
            let cursor = Cursor {
                reader_id,
                offset,
                has_gap: false,
                is_gap_fatal,
                event_count: 1,
                event_offsets,
            };
            state.cursors.insert(id, cursor);
            (state.has_input, offset, confirmable_offset)
        });
        let reader = Reader { output: self.clone(), id };
        let events = stream::once(async move {
            if let Some(offset) = confirmable_offset {
                reader.skip_confirmed_output(offset).await;
            }
            stream::unfold(reader, async |it| Some((it.read_event().await?, it)))
        });
        let events = stream::iter([Ok(add_offset(messages::create_start_event(pid), offset))])
            .chain(events.flatten());
        OutputStream {
            confirmation_id: has_input.then_some(id),
            replay_offset: offset - HEADER_BYTES,
            events: events.boxed(),
        }
    }
}

pub(super) struct OutputStream {
    /// The id for [`Output::confirm_stream`], or `None` if every stream repeats the output.
    pub(super) confirmation_id: Option<u64>,
    /// The argument with which a later stream repeats all output of this one.
    pub(super) replay_offset: u64,
    pub(super) events: BoxStream<'static, Event>,
}

struct Reader {
    output: Output,
    id: u64,
}

impl Reader {
    /// Waits for the earlier streams, and skips the output before `max_offset` that they confirm.
    async fn skip_confirmed_output(&self, max_offset: u64) {
        let mut changes = self.output.state.subscribe();
        let is_settled = |state: &State| state.find_confirmable_offset(self.id).is_none();
        timeout(CONFIRMATION_TIMEOUT, changes.wait_for(is_settled)).await.ok();
        self.output.update_state(|state| {
            if let Some(cursor) = state.cursors.get_mut(&self.id) {
                cursor.offset = state.file.header.confirmed_offset.min(max_offset);
            }
        });
    }

    async fn read_event(&self) -> Option<Event> {
        let Self { output, id } = self;
        let mut changes = output.state.subscribe();
        let is_idle =
            timeout(KEEPALIVE_INTERVAL, changes.wait_for(|it| it.has_event(*id))).await.is_err();
        output.update_state(|state| {
            let mut event = if is_idle {
                Some(Ok(messages::create_keepalive_event()))
            } else {
                state.read_event(*id, output.gap_source)
            };
            if let Some(cursor) = state.cursors.get_mut(id) {
                cursor.record_event();
                event = event.map(|event| event.map(|event| add_offset(event, cursor.offset)));
            }
            event
        })
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.output.update_state(|state| state.cursors.remove(&self.id));
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn backlog_delays_the_command_at_its_budget_and_is_released_with_its_stream() {
        let (budget, chunk) = (BacklogBudget::new(2 << 20), vec![0; 32 << 10]);
        let (reader, mut writer) = io::pipe().unwrap();
        let file = LogFile::from_descriptor(LogFile::create_descriptor().unwrap()).unwrap();
        let request = serde_json::from_str(r#"{ "process": {} }"#).unwrap();
        let output = Output::new(file, &request, budget.clone());
        let unread_events = output.open_stream(1, 1, StreamOptions::default());
        let mut events =
            std::pin::pin!(output.open_stream(2, 1, StreamOptions::default()).events.skip(1));
        let mut chunk_count = 0;
        while chunk_count < 200 && output.wait_for_capacity().now_or_never().is_some() {
            writer.write_all(&chunk).unwrap();
            assert_eq!(output.append_data(Source::Stdout, &reader).unwrap(), chunk.len());
            events.next().await.unwrap().unwrap();
            chunk_count += 1;
        }
        assert_eq!(chunk_count * chunk.len(), 3 << 20);
        drop(unread_events);
        assert!(budget.has_capacity());
        assert!(output.count_retained_bytes() < RETAINED_BYTES + 2 * chunk.len() as u64);
    }
}
