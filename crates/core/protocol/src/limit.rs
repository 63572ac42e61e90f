//! Refusing requests instead of queueing them.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{ApiError, ErrorCode};

/// A limit on open requests of one kind. Clones share it.
#[derive(Clone, Debug)]
pub struct RequestLimit {
    permits: Arc<Semaphore>,
    max_count: usize,
    description: &'static str,
    /// The callers of [`Self::wait_for_reclaim`], oldest first.
    reclaimable: Arc<Mutex<VecDeque<oneshot::Sender<()>>>>,
}

impl RequestLimit {
    /// Creates a limit of `max_count`. `description` names the requests in the error message.
    pub fn new(max_count: usize, description: &'static str) -> Self {
        let permits = Semaphore::new(max_count.min(Semaphore::MAX_PERMITS));
        Self { permits: Arc::new(permits), max_count, description, reclaimable: Arc::default() }
    }

    /// Returns a permit that counts as an open request until it is dropped, or `overloaded`.
    pub fn admit_request(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        let Self { permits, max_count, description, .. } = self;
        // A reclaimed permit returns with a delay.
        self.reclaim_permit(max_count - max_count.div_ceil(8));
        permits.clone().try_acquire_owned().map_err(|_| {
            ErrorCode::Overloaded.with_message(format_args!(
                "the limit of {max_count} open {description} is reached"
            ))
        })
    }

    /// Returns whether more than half of the permits are taken.
    pub fn is_half_exceeded(&self) -> bool {
        2 * self.permits.available_permits() < self.max_count.min(Semaphore::MAX_PERMITS)
    }

    /// Ends the oldest wait for a reclaim, if at least `threshold` requests are open.
    pub fn reclaim_permit(&self, threshold: usize) {
        let open_count =
            self.max_count.min(Semaphore::MAX_PERMITS) - self.permits.available_permits();
        if open_count >= threshold {
            let mut senders = self.reclaimable.lock();
            while senders.pop_front().is_some_and(|sender| sender.send(()).is_err()) {}
        }
    }

    /// Completes when the caller should drop its permit in favor of a new request.
    pub(crate) async fn wait_for_reclaim(&self) {
        let (sender, receiver) = oneshot::channel();
        {
            let mut senders = self.reclaimable.lock();
            senders.retain(|it| !it.is_canceled());
            senders.push_back(sender);
        }
        receiver.await.ok();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn request_near_the_limit_ends_the_oldest_wait_for_a_reclaim() {
        let limit = RequestLimit::new(8, "requests");
        let mut waits = Vec::from_iter((0..3).map(|_| limit.wait_for_reclaim().fuse().boxed()));
        let poll_waits = |waits: &mut [_]| {
            Vec::from_iter(waits.iter_mut().map(|it| FutureExt::now_or_never(it).is_some()))
        };
        assert_eq!(poll_waits(&mut waits), [false; 3]);
        let _permits = [(); 7].map(|()| limit.admit_request().unwrap());
        assert_eq!(poll_waits(&mut waits), [false; 3]);
        drop(waits.remove(0));
        limit.admit_request().map(drop).unwrap();
        assert_eq!(poll_waits(&mut waits), [true, false]);
    }
}
