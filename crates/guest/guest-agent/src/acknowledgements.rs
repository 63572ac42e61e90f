//! Telling a guest agent how much of a command's output has reached its reader.

use std::time::Duration;

use axum::body::Body;
use http::Request;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// A quarter of what an agent retains, so that a prompt reader does not delay its command.
const STEP_BYTES: u64 = 256 << 10;
/// How often a reader that is not reading renews its hold, and a failed acknowledgement is repeated.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// A renewal is activity, so a reader that has stopped may not renew its hold forever.
const MAX_RENEWAL_COUNT: u32 = 120;
/// Exceeds the time for which a migration holds a request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// A guest refuses the release during an eviction, and keeps its holds if a return cancels that.
const RELEASE_RETRY_DELAYS: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(3), Duration::from_secs(9)];

#[derive(Clone, Copy, Default)]
pub(crate) struct ReadProgress {
    pub(crate) offset: u64,
    /// The reader's buffers are empty, so it would notice a cut at once.
    pub(crate) is_waiting: bool,
}

impl ReadProgress {
    pub(crate) fn is_step_after(self, offset: u64) -> bool {
        self.offset / STEP_BYTES > offset / STEP_BYTES
    }
}

/// Acknowledges what a [`CommandEvents`](crate::CommandEvents) has read.
pub struct Acknowledger {
    pub(crate) reader_id: u64,
    pub(crate) progress: watch::Receiver<ReadProgress>,
}

impl Acknowledger {
    /// Runs until the events are dropped or closed, and then releases their hold. It needs a task that
    /// their reader cannot block.
    ///
    /// `send_request` delivers a request, which may be repeated, and returns whether it has succeeded.
    pub async fn send_acknowledgements<F: Future<Output = bool>>(
        mut self,
        send_request: impl Fn(Request<Body>) -> F,
    ) {
        let reader_id = self.reader_id;
        let send_query = |query: String| {
            let request = Request::post(format!("/readers/{reader_id}/acknowledge{query}"));
            let request = request.body(Body::empty()).expect("the URI is valid");
            timeout(REQUEST_TIMEOUT, send_request(request))
        };
        let (mut acknowledged_offset, mut renewal_count) = (0, 0);
        while !matches!(timeout(RENEWAL_INTERVAL, self.progress.changed()).await, Ok(Err(_))) {
            let progress = *self.progress.borrow_and_update();
            let may_renew =
                progress.offset > acknowledged_offset || renewal_count < MAX_RENEWAL_COUNT;
            let is_due =
                progress.is_step_after(acknowledged_offset) || (may_renew && !progress.is_waiting);
            if is_due && send_query(format!("?offset={}", progress.offset)).await == Ok(true) {
                renewal_count =
                    if progress.offset > acknowledged_offset { 0 } else { renewal_count + 1 };
                acknowledged_offset = progress.offset;
            }
        }
        for delay in RELEASE_RETRY_DELAYS {
            if send_query(String::new()).await == Ok(true) {
                return;
            }
            sleep(delay).await;
        }
        // After a failure the hold expires.
        send_query(String::new()).await.ok();
    }
}
