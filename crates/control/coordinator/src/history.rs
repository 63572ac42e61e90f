//! The recent events of sessions, in this replica's memory.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use sandplane_lifecycle::{LogIndex, SessionEvent, SessionId};
use serde::{Deserialize, Serialize};

const MAX_SESSION_EVENTS: usize = 100;
const MAX_TOTAL_EVENTS: usize = 1_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TimedEvent {
    /// When the replica applied it, in milliseconds since 1970.
    pub(crate) unix_millis: i64,
    pub(crate) event: SessionEvent,
}

#[derive(Default)]
pub(crate) struct History {
    sessions: BTreeMap<SessionId, VecDeque<TimedEvent>>,
    /// The newest [`MAX_TOTAL_EVENTS`] events, oldest first.
    order: VecDeque<(SessionId, LogIndex)>,
}

impl History {
    /// Adds `event`, unless it repeats the session's latest one, as a retried rejection does.
    pub(crate) fn record(&mut self, id: SessionId, event: SessionEvent, unix_millis: i64) {
        let index = event.index;
        let events = self.sessions.entry(id.clone()).or_default();
        let is_repeat = |last: &TimedEvent| {
            event.rejection.is_some() && SessionEvent { index, ..last.event.clone() } == event
        };
        if events.back().is_some_and(is_repeat) {
            return;
        }
        if events.len() == MAX_SESSION_EVENTS {
            events.pop_front();
        }
        events.push_back(TimedEvent { unix_millis, event });
        if self.order.len() == MAX_TOTAL_EVENTS {
            self.remove_oldest();
        }
        self.order.push_back((id, index));
    }

    fn remove_oldest(&mut self) {
        let Some((id, index)) = self.order.pop_front() else { return };
        if let Entry::Occupied(mut entry) = self.sessions.entry(id) {
            entry.get_mut().pop_front_if(|oldest| oldest.event.index <= index);
            if entry.get().is_empty() {
                entry.remove();
            }
        }
    }

    pub(crate) fn list_events(&self, id: &SessionId) -> Vec<TimedEvent> {
        self.sessions.get(id).into_iter().flatten().cloned().collect()
    }
}

/// Returns the newest events that any replica has. A replica that replayed an event after a restart
/// saw it late, so the earliest time counts.
pub(crate) fn merge_events(replicas: impl IntoIterator<Item = Vec<TimedEvent>>) -> Vec<TimedEvent> {
    let mut merged = BTreeMap::<_, TimedEvent>::new();
    for events in replicas {
        for command_events in events.chunk_by(|left, right| left.event.index == right.event.index) {
            for (position, timed) in command_events.iter().enumerate() {
                let kept = merged.entry((timed.event.index, position)).or_insert(timed.clone());
                kept.unix_millis = kept.unix_millis.min(timed.unix_millis);
            }
        }
    }
    let excess_count = merged.len().saturating_sub(MAX_SESSION_EVENTS);
    merged.into_values().skip(excess_count).collect()
}

#[cfg(test)]
mod tests {
    use sandplane_lifecycle::{Epoch, EventCause, SessionState};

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
        history.record(quiet.clone(), create_event(0), 0);
        (1..MAX_TOTAL_EVENTS)
            .for_each(|index| history.record(busy.clone(), create_event(index), 0));
        assert_eq!(history.list_events(&quiet).len(), 1);
        for index in MAX_TOTAL_EVENTS..MAX_TOTAL_EVENTS + 5 {
            history.record(busy.clone(), create_event(index), 0);
        }
        assert_eq!(history.sessions.keys().collect::<Vec<_>>(), [&busy]);
        assert_eq!(history.list_events(&busy).len(), MAX_SESSION_EVENTS);
        assert_eq!(history.order.len(), MAX_TOTAL_EVENTS);
    }

    #[test]
    fn merge_keeps_every_event_once_with_its_earliest_time() {
        let at = |index, unix_millis| TimedEvent { unix_millis, event: create_event(index) };
        let merged = merge_events([vec![at(2, 90), at(3, 91)], vec![at(1, 10), at(2, 20)]]);
        assert_eq!(merged, [at(1, 10), at(2, 20), at(3, 91)]);
    }
}
