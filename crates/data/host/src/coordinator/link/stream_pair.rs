//! The streams that carry a host's requests to one replica.
//!
//! A host cannot tell a stalled stream from a slow link, on which a new stream needs several round
//! trips for its first reply. So a replaced stream keeps carrying every request until a newer one
//! has answered.

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::Instant;
use sandplane_testpoint::is_bug_planted;

use super::stream::ReplicaStream;

/// While the replaced stream answers, its replacement gets this many stall timeouts to connect.
const CONNECT_TIME_FACTOR: u32 = 4;

#[derive(Clone, Default)]
pub(super) struct StreamPair {
    newest: Option<Arc<ReplicaStream>>,
    /// The newest stream that has delivered a message.
    established: Option<Arc<ReplicaStream>>,
}

impl StreamPair {
    pub(super) fn get_newest(&self) -> Option<Arc<ReplicaStream>> {
        self.newest.clone()
    }

    /// Returns the established stream if it is open and has been replaced.
    fn get_replaced(&self) -> Option<&Arc<ReplicaStream>> {
        let newest_number = self.newest.as_ref()?.number;
        let established = self.established.as_ref()?;
        let is_kept = !established.has_ended() && !is_bug_planted("r21_abandons_slow_stream");
        (established.number < newest_number && is_kept).then_some(established)
    }

    /// Returns the streams on which a message is sent.
    pub(super) fn list_streams(&self) -> impl Iterator<Item = &Arc<ReplicaStream>> {
        self.newest.iter().chain(self.get_replaced())
    }

    /// Returns `false` if a request needs a new stream.
    pub(super) fn is_usable(&self, now: Instant, stall_timeout: Duration) -> bool {
        let is_answering = self.get_replaced().is_some_and(|it| it.is_usable(now, stall_timeout));
        let timeout = stall_timeout * if is_answering { CONNECT_TIME_FACTOR } else { 1 };
        self.newest.as_ref().is_some_and(|stream| stream.is_usable(now, timeout))
    }

    pub(super) fn add_stream(&mut self, stream: Arc<ReplicaStream>) {
        self.newest = Some(stream);
    }

    /// Records that `stream` has delivered a message.
    pub(super) fn record_message(&mut self, stream: Arc<ReplicaStream>) {
        if self.established.as_ref().is_none_or(|it| it.number < stream.number || it.has_ended()) {
            self.established = Some(stream);
        }
    }
}
