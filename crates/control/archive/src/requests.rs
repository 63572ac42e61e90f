//! Retries and hedges of the archive's requests.

use std::time::Duration;

use futures::TryFutureExt;
use sandplane_runtime::{Backoff, HedgeConfig, HedgePolicy, HedgedCall, StoreError};

use crate::{Archive, ArchiveError};

pub(crate) const MAX_FAILED_ATTEMPTS: u32 = 8;
const INITIAL_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// Every effect waits for the archive, and it sends few requests, so it can afford to hedge early.
pub(crate) fn create_hedge_policy() -> HedgePolicy {
    HedgePolicy::new(HedgeConfig {
        latency_percentile: 50,
        latency_factor: 3,
        min_delay: Duration::from_millis(100),
        max_delay: Duration::from_secs(1),
        budget_percent: 25,
        max_open_attempts: 3,
        replaces_attempts: true,
        repeat_delay: Duration::from_secs(1),
        max_repeat_delay: Duration::from_secs(2),
        max_backoff: MAX_BACKOFF,
    })
}

/// Returns whether another attempt can have another result. A read can be corrupt although its object is not.
pub(crate) fn is_transient<T>(result: &Result<T, ArchiveError>) -> bool {
    matches!(
        result,
        Err(ArchiveError::Store(StoreError::Failed(_) | StoreError::Throttled)
            | ArchiveError::Damaged { .. })
    )
}

impl Archive {
    /// Sends a small idempotent request, and again if it is slow or fails.
    pub(crate) async fn send_hedged<'a, T: 'a, F>(
        &self,
        policy: &HedgePolicy,
        start_attempt: impl Fn() -> F,
    ) -> Result<T, ArchiveError>
    where
        F: Future<Output = Result<T, ArchiveError>> + Send + 'a,
    {
        // Each target stands for one connection.
        let mut call = HedgedCall::new(&self.runtime, policy, 2);
        let mut failure_count = 0;
        loop {
            let (_, result) = call.wait_for_result(|_| start_attempt()).await;
            failure_count += 1;
            if !is_transient(&result) || failure_count == MAX_FAILED_ATTEMPTS {
                return result;
            }
        }
    }

    /// Sends an idempotent request, and again if it fails.
    pub(crate) async fn send_with_retries<T, F>(
        &self,
        start_attempt: impl Fn() -> F,
    ) -> Result<T, ArchiveError>
    where
        F: Future<Output = Result<T, ArchiveError>>,
    {
        let mut backoff = Backoff::new(INITIAL_BACKOFF, MAX_BACKOFF);
        for _ in 1..MAX_FAILED_ATTEMPTS {
            let result = start_attempt().await;
            if !is_transient(&result) {
                return result;
            }
            backoff.wait(&self.runtime).await;
        }
        start_attempt().await
    }

    /// Returns the keys that start with `prefix`.
    pub(crate) async fn list_keys(&self, prefix: &str) -> Result<Vec<String>, ArchiveError> {
        let (mut keys, mut token) = (Vec::new(), None);
        loop {
            let list_page = || self.store.list(prefix, token.clone()).err_into();
            let page = self.send_hedged(&self.read_policy, list_page).await?;
            keys.extend(page.objects.into_iter().map(|object| object.key));
            token = page.next_token;
            if token.is_none() {
                return Ok(keys);
            }
        }
    }
}
