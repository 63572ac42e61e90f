//! Checks that a session's idle timeout never returns to a value that a later update replaced.
//!
//! The times are values of `Knowledge::view_count`.

use super::violation::{Finding, require};

struct Update {
    seconds: Option<u64>,
    invoked_at: u64,
    /// `None` while the update is in flight, and for good if it failed: a copy may still be applied.
    acknowledged_at: Option<u64>,
    /// When an update was acknowledged that was invoked after the acknowledgement of this one.
    superseded_at: Option<u64>,
}

/// The updates of one session's idle timeout. It is empty, and checks nothing, before the first.
#[derive(Default)]
pub(super) struct IdleTimeoutModel {
    updates: Vec<Update>,
}

impl IdleTimeoutModel {
    pub(super) fn invoke_update(&mut self, seconds: Option<u64>, now: u64) {
        let (acknowledged_at, superseded_at) = (None, None);
        self.updates.push(Update { seconds, invoked_at: now, acknowledged_at, superseded_at });
    }

    pub(super) fn acknowledge_update(&mut self, seconds: Option<u64>, invoked_at: u64, now: u64) {
        for earlier in &mut self.updates {
            if earlier.acknowledged_at.is_some_and(|time| time <= invoked_at) {
                earlier.superseded_at.get_or_insert(now);
            }
        }
        let mut open_updates = self.updates.iter_mut().filter(|it| it.acknowledged_at.is_none());
        if let Some(update) =
            open_updates.find(|it| (it.seconds, it.invoked_at) == (seconds, invoked_at))
        {
            update.acknowledged_at = Some(now);
        }
    }

    /// Checks the value `seconds` in the response to a request that was sent at `invoked_at`.
    pub(super) fn check_value(&self, seconds: Option<u64>, invoked_at: u64) -> Result<(), Finding> {
        let precedes_request = |time: Option<u64>| time.is_some_and(|time| time <= invoked_at);
        let was_updated = self.updates.iter().any(|it| precedes_request(it.acknowledged_at));
        let mut candidates = self.updates.iter().filter(|it| !precedes_request(it.superseded_at));
        require!(
            !was_updated || candidates.any(|update| update.seconds == seconds),
            IdleTimeoutReverted,
            "idle_timeout_seconds is {seconds:?} after an update to another value was acknowledged"
        );
        Ok(())
    }
}
