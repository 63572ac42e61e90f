//! How much of the log this replica knows to be archived (R29).

use std::time::Duration;

use parking_lot::Mutex;
use sandplane_archive::ArchiveEnd;
use sandplane_consensus::Watched;
use sandplane_lifecycle::{ArchivePosition, Instant, LogIndex};

/// The result of this replica's latest comparison of its log with the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ArchiveCondition {
    /// Neither the store nor a peer has answered since the replica's start.
    #[default]
    Unknown,
    /// The archive is a prefix of the log.
    Matching,
    /// The archive has commands of this timeline that the log has lost.
    Diverged,
    /// Another cluster has opened a later timeline. The replica stops.
    Fenced,
}

#[derive(Default)]
pub(crate) struct ArchiveProgress {
    /// The latest segment that matched the log.
    end: Watched<Option<ArchiveEnd>>,
    condition: Watched<ArchiveCondition>,
    /// Since when a command has waited for a segment after `end`.
    wait_start_time: Mutex<Option<Instant>>,
}

#[allow(dead_code, reason = "the waits and the replay follow in their own commits")]
impl ArchiveProgress {
    pub(crate) fn get_end(&self) -> Option<ArchiveEnd> {
        self.end.get()
    }

    pub(crate) fn get_position(&self) -> Option<ArchivePosition> {
        self.get_end().map(|end| end.position)
    }

    /// Returns the archived index, which never falls, or 0 until it is known.
    pub(crate) fn get_index(&self) -> LogIndex {
        self.get_position().map(|position| position.index).unwrap_or_default()
    }

    /// Waits, without a timeout, until the command at `index` is archived.
    pub(crate) async fn wait_until_archived(&self, index: LogIndex) {
        if index > self.get_index() {
            self.wait_for_end(|end| end.position.index >= index).await;
        }
    }

    pub(crate) async fn wait_for_position_after(
        &self,
        position: Option<ArchivePosition>,
    ) -> ArchivePosition {
        self.wait_for_end(|end| Some(end.position) > position).await.position
    }

    pub(crate) async fn wait_for_end(&self, condition: impl Fn(&ArchiveEnd) -> bool) -> ArchiveEnd {
        self.end.wait_for(|end| end.as_ref().filter(|end| condition(end)).copied()).await
    }

    pub(crate) fn get_condition(&self) -> ArchiveCondition {
        self.condition.get()
    }

    /// Returns for how long the archive has not advanced although a command waits for it.
    pub(crate) fn get_lag(&self, now: Instant) -> Duration {
        self.wait_start_time.lock().map(|time| now - time).unwrap_or_default()
    }

    /// Records that the archive up to `end` is a prefix of the log.
    pub(crate) fn record_end(&self, end: ArchiveEnd) {
        let is_later = self.end.modify(|current| {
            let is_later = current.is_none_or(|current| current.position < end.position);
            if is_later {
                *current = Some(end);
            }
            is_later
        });
        if is_later {
            *self.wait_start_time.lock() = None;
            self.set_condition(ArchiveCondition::Matching);
        }
    }

    pub(crate) fn record_waiting_command(&self, now: Instant) {
        self.wait_start_time.lock().get_or_insert(now);
    }

    pub(crate) fn set_condition(&self, condition: ArchiveCondition) {
        self.condition.modify(|current| std::mem::replace(current, condition) != condition);
    }
}
