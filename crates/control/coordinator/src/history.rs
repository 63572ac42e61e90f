//! The recent events of sessions, in this replica's memory.

use std::collections::{BTreeMap, VecDeque};

use sandplane_encoding::Numbered;
use sandplane_lifecycle::{EventCause, SessionEvent, SessionId};

use crate::resume_times::ResumeTiming;

const MAX_SESSION_EVENTS: usize = 100;
const MAX_TOTAL_EVENTS: usize = 1_000_000;
/// Limits the search for the event that a rejection repeats.
const MAX_REPEAT_DISTANCE: usize = 256;
/// Limits the search for the event that has completed a resume.
const MAX_RESUME_DISTANCE: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub(crate) struct TimedEvent {
    /// When the replica applied it, in milliseconds since 1970. `None` if it was catching up.
    #[tag(1)]
    pub(crate) unix_millis: Option<i64>,
    #[tag(2, required)]
    pub(crate) event: SessionEvent,
    /// Set if the event completed a resume.
    #[tag(3)]
    pub(crate) resume: Option<ResumeTiming>,
}

/// One ring of events. Those whose sessions have the same hash are linked, so that an event needs no
/// allocation and no search.
#[derive(Default)]
pub(crate) struct History {
    /// The newest [`MAX_TOTAL_EVENTS`] events, oldest first.
    entries: VecDeque<Entry>,
    /// The sequence number of the newest entry. The first has 1.
    last_sequence: u64,
    /// The sequence number of the newest entry with each hash.
    last_sequences: BTreeMap<u16, u64>,
}

struct Entry {
    session: SessionId,
    timed_event: TimedEvent,
    /// The sequence number of the previous entry with the same hash, or 0.
    previous_sequence: u64,
}

fn hash_session_id(id: &SessionId) -> u16 {
    crc32fast::hash(id.as_str().as_bytes()) as u16
}

impl History {
    /// Adds `event`, unless it repeats the session's latest one, as a retried rejection does.
    pub(crate) fn record(&mut self, id: SessionId, event: SessionEvent, unix_millis: Option<i64>) {
        let is_repeat = |last: &Entry| {
            SessionEvent { index: event.index, ..last.timed_event.event.clone() } == event
        };
        if event.rejection.is_some() {
            let mut entries = self.list_linked_entries(&id).take(MAX_REPEAT_DISTANCE);
            if entries.find(|entry| entry.session == id).is_some_and(is_repeat) {
                return;
            }
        }
        if self.entries.len() == MAX_TOTAL_EVENTS {
            self.entries.pop_front();
        }
        self.last_sequence += 1;
        let previous_sequence =
            self.last_sequences.insert(hash_session_id(&id), self.last_sequence);
        self.entries.push_back(Entry {
            session: id,
            timed_event: TimedEvent { unix_millis, event, resume: None },
            previous_sequence: previous_sequence.unwrap_or(0),
        });
    }

    /// Adds `timing` to the latest event of the session `id`.
    pub(crate) fn record_resume(&mut self, id: &SessionId, timing: ResumeTiming) {
        // The command that was just applied has added the event, so the search ends at once.
        let mut entries = self.entries.iter_mut().rev().take(MAX_RESUME_DISTANCE);
        if let Some(entry) = entries.find(|entry| entry.session == *id) {
            entry.timed_event.resume = Some(timing);
        }
    }

    /// Returns the entries whose sessions have the hash of `id`, newest first.
    fn list_linked_entries(&self, id: &SessionId) -> impl Iterator<Item = &Entry> + use<'_> {
        let first_sequence = self.last_sequence + 1 - self.entries.len() as u64;
        let get_entry =
            move |sequence: u64| self.entries.get(sequence.checked_sub(first_sequence)? as usize);
        let newest = self.last_sequences.get(&hash_session_id(id)).copied().and_then(get_entry);
        std::iter::successors(newest, move |entry| get_entry(entry.previous_sequence))
    }

    /// Returns the newest [`MAX_SESSION_EVENTS`] events of a session, oldest first.
    pub(crate) fn list_events(&self, id: &SessionId) -> Vec<TimedEvent> {
        let entries = self.list_linked_entries(id).filter(|entry| entry.session == *id);
        let mut events: Vec<_> =
            entries.take(MAX_SESSION_EVENTS).map(|entry| entry.timed_event.clone()).collect();
        events.reverse();
        events
    }
}

/// Returns the newest events that any replica has. A replica that lagged saw an event late, so the
/// earliest time counts.
pub(crate) fn merge_events(replicas: impl IntoIterator<Item = Vec<TimedEvent>>) -> Vec<TimedEvent> {
    let mut merged = BTreeMap::<_, TimedEvent>::new();
    for events in replicas {
        for command_events in events.chunk_by(|left, right| left.event.index == right.event.index) {
            for (position, timed) in command_events.iter().enumerate() {
                let kept = merged.entry((timed.event.index, position)).or_insert(timed.clone());
                kept.unix_millis = kept.unix_millis.into_iter().chain(timed.unix_millis).min();
                kept.resume = kept.resume.or(timed.resume);
            }
        }
    }
    let excess_count = merged.len().saturating_sub(MAX_SESSION_EVENTS);
    merged.into_values().skip(excess_count).collect()
}

/// Returns whether earlier events than `events` are missing, because the first is not the session's create.
pub(crate) fn is_history_truncated(events: &[TimedEvent]) -> bool {
    !events
        .first()
        .is_some_and(|it| it.event.cause == EventCause::Create && it.event.rejection.is_none())
}

#[cfg(test)]
mod tests {
    use sandplane_lifecycle::{Epoch, EventCause, LogIndex, SessionState};

    use super::*;

    fn create_event(index: usize) -> SessionEvent {
        SessionEvent {
            index: LogIndex(index as u64),
            cause: EventCause::Resume,
            state: SessionState::Active,
            epoch: Epoch(1),
            is_rollback_required: false,
            host: None,
            rejection: None,
        }
    }

    #[test]
    fn retention_is_bounded_per_session_and_in_total() {
        let [quiet, busy] = ["quiet", "busy"].map(|id| id.parse::<SessionId>().expect("valid"));
        let mut history = History::default();
        history.record(quiet.clone(), create_event(0), None);
        (1..MAX_TOTAL_EVENTS)
            .for_each(|index| history.record(busy.clone(), create_event(index), None));
        assert_eq!(history.list_events(&quiet).len(), 1);
        for index in MAX_TOTAL_EVENTS..MAX_TOTAL_EVENTS + 5 {
            history.record(busy.clone(), create_event(index), None);
        }
        assert_eq!(history.list_events(&quiet), []);
        assert_eq!(history.list_events(&busy).len(), MAX_SESSION_EVENTS);
        assert_eq!(history.entries.len(), MAX_TOTAL_EVENTS);
    }

    #[test]
    fn merge_keeps_every_event_once_with_its_earliest_time() {
        let at = |index, unix_millis| TimedEvent {
            unix_millis,
            event: create_event(index),
            resume: None,
        };
        let merged = merge_events([
            vec![at(0, None), at(1, None), at(2, Some(90)), at(3, Some(91))],
            vec![at(1, Some(10)), at(2, Some(20))],
        ]);
        assert_eq!(merged, [at(0, None), at(1, Some(10)), at(2, Some(20)), at(3, Some(91))]);
    }
}
