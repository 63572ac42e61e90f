//! Extends the timeouts of large messages to a peer whose link is too narrow for them.
//!
//! Such a link has a short round trip, so [`crate::slowdown`] does not notice it.

use std::time::Duration;

use parking_lot::Mutex;
use sandplane_runtime::Instant;

/// A shorter message has the normal timeout.
const MIN_BULK_BYTES: usize = 16 << 10;
const MAX_FACTOR: u32 = 256;

/// The state for one peer.
#[derive(Default)]
pub(crate) struct BulkTimeout(Mutex<State>);

#[derive(Default)]
struct State {
    doubling_count: u32,
    last_reply_time: Option<Instant>,
}

/// A message that awaits its reply.
#[derive(Clone, Copy)]
pub(crate) struct SentMessage {
    pub(crate) timeout: Duration,
    is_bulk: bool,
}

impl BulkTimeout {
    /// Returns the timeout of a message of `length` bytes, instead of `normal_timeout`.
    pub(crate) fn start_message(&self, length: usize, normal_timeout: Duration) -> SentMessage {
        let is_bulk = length >= MIN_BULK_BYTES;
        let factor = if is_bulk { 1 << self.0.lock().doubling_count } else { 1 };
        SentMessage { timeout: normal_timeout * factor, is_bulk }
    }

    pub(crate) fn record_reply(&self, message: SentMessage, started_at: Instant, now: Instant) {
        let mut state = self.0.lock();
        state.last_reply_time = Some(now);
        if message.is_bulk && now - started_at < message.timeout / 4 {
            state.doubling_count = state.doubling_count.saturating_sub(1);
        }
    }

    /// Doubles the timeout if heartbeats were answered meanwhile, so that a partition does not.
    pub(crate) fn record_timeout(&self, message: SentMessage, started_at: Instant) {
        let mut state = self.0.lock();
        if message.is_bulk && state.last_reply_time > Some(started_at) {
            state.doubling_count = MAX_FACTOR.ilog2().min(state.doubling_count + 1);
        }
    }
}
