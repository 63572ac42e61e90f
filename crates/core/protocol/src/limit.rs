//! Refusing requests instead of queueing them.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{ApiError, ErrorCode};

/// A limit on open requests of one kind. Clones share it.
#[derive(Clone, Debug)]
pub struct RequestLimit {
    permits: Arc<Semaphore>,
    max_count: usize,
    description: &'static str,
}

impl RequestLimit {
    /// Creates a limit of `max_count`. `description` names the requests in the error message.
    pub fn new(max_count: usize, description: &'static str) -> Self {
        let permits = Semaphore::new(max_count.min(Semaphore::MAX_PERMITS));
        Self { permits: Arc::new(permits), max_count, description }
    }

    /// Returns a permit that counts as an open request until it is dropped, or `overloaded`.
    pub fn admit_request(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        let Self { permits, max_count, description } = self;
        permits.clone().try_acquire_owned().map_err(|_| {
            ErrorCode::Overloaded.with_message(format_args!(
                "the limit of {max_count} open {description} is reached"
            ))
        })
    }
}
