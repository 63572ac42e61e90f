//! Creating, evicting and deleting many sessions with few requests.
//!
//! A call takes any number of items, and returns a result for each, in the same order. It splits them into
//! requests, and repeats only the items whose errors are transient, until none has ended for `timeout`.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::{StreamExt, stream};
use http::Method;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{
    Batch, BatchItem, BatchResults, CreateSession, DeleteItem, EvictItem, ItemResult,
    MAX_BATCH_LENGTH, Session,
};
use sandplane_protocol::json::MAX_JSON_BYTES;
use sandplane_runtime::Backoff;

use crate::exchange::{AttemptError, Request, decode_json, require_success};
use crate::failover::Latency;
use crate::{Cause, Client, ClientError, Outcome};

const MAX_CONCURRENT_RESUMES: usize = 64;
const INITIAL_REPEAT_DELAY: Duration = Duration::from_millis(500);
const MAX_REPEAT_DELAY: Duration = Duration::from_secs(3);
/// Exceeds the length of an empty batch's JSON.
const ENVELOPE_BYTES: usize = 16;

/// What the requests so far have returned for one item.
struct ItemState {
    /// `None` until the first response.
    result: Option<Result<Option<Session>, ClientError>>,
    outcome: Outcome,
    was_interrupted: bool,
}

impl ItemState {
    fn is_pending(&self) -> bool {
        self.result.as_ref().is_none_or(|result| result.as_ref().is_err_and(|it| it.is_transient()))
    }

    fn record_result(&mut self, result: Result<Option<Session>, ClientError>) {
        self.result = Some(result.map_err(|error| {
            self.outcome = self.outcome.max(error.outcome);
            self.was_interrupted |= error.code() == Some(ErrorCode::CreateInterrupted);
            error.with_outcome(self.outcome)
        }));
    }

    fn into_result(self) -> Result<Option<Session>, ClientError> {
        self.result.expect("every item has been sent")
    }

    fn into_session(self) -> Result<Session, ClientError> {
        let missing = || Cause::InvalidResponse("the item's result has no session".into()).into();
        self.into_result()?.ok_or_else(missing)
    }
}

impl Client {
    /// Like [`Self::create_session`] for each of `items`.
    pub async fn create_sessions(
        &self,
        items: &[CreateSession],
    ) -> Vec<Result<Session, ClientError>> {
        let finish_item = async |state: ItemState| {
            let was_interrupted = state.was_interrupted;
            self.finish_create(state.into_session()?, was_interrupted).await
        };
        let states = stream::iter(self.run_batch(items).await);
        states.map(finish_item).buffered(MAX_CONCURRENT_RESUMES).collect().await
    }

    /// Like [`Self::evict_session`] for each of `items`.
    pub async fn evict_sessions(&self, items: &[EvictItem]) -> Vec<Result<Session, ClientError>> {
        self.run_batch(items).await.into_iter().map(ItemState::into_session).collect()
    }

    /// Like [`Self::delete_session`] for each of `items`.
    pub async fn delete_sessions(&self, items: &[DeleteItem]) -> Vec<Result<(), ClientError>> {
        self.run_batch(items).await.into_iter().map(|state| state.into_result().map(drop)).collect()
    }

    async fn run_batch<T: BatchItem>(&self, items: &[T]) -> Vec<ItemState> {
        let create_state =
            |_| ItemState { result: None, outcome: Outcome::NotApplied, was_interrupted: false };
        let mut states: Vec<_> = items.iter().map(create_state).collect();
        let mut start = 0;
        while start < items.len() {
            let end = start + count_fitting_items(&items[start..]);
            self.repeat_pending_items(&items[start..end], &mut states[start..end]).await;
            start = end;
        }
        states
    }

    /// `items` fit one request.
    async fn repeat_pending_items<T: BatchItem>(&self, items: &[T], states: &mut [ItemState]) {
        let mut backoff = Backoff::new(INITIAL_REPEAT_DELAY, MAX_REPEAT_DELAY);
        let mut pending: Vec<_> = items.iter().zip(states).collect();
        let mut deadline = self.runtime.now() + self.config.timeout;
        loop {
            let batch = Batch { items: pending.iter().map(|(item, _)| T::clone(item)).collect() };
            let (results, outcome) = match self.send_batch(&batch).await {
                Ok(response) => response,
                Err(error) => {
                    return pending
                        .into_iter()
                        .for_each(|(_, state)| state.record_result(Err(error.clone())));
                }
            };
            for ((_, state), ItemResult { session, error, .. }) in pending.iter_mut().zip(results) {
                state.outcome = state.outcome.max(outcome);
                state.record_result(
                    error.map_or(Ok(session), |error| Err(Cause::Api(error).into())),
                );
            }
            pending.retain(|(_, state)| state.is_pending());
            if pending.len() < batch.items.len() {
                deadline = self.runtime.now() + self.config.timeout;
                backoff = Backoff::new(INITIAL_REPEAT_DELAY, MAX_REPEAT_DELAY);
            }
            if pending.is_empty() || self.runtime.now() >= deadline {
                return;
            }
            // The coordinator that has answered may be overloaded, or have lost its quorum.
            let next_index = self.preferred_index.load(Ordering::Relaxed) + 1;
            let coordinator_count = self.config.coordinator_urls.len();
            self.preferred_index.store(next_index % coordinator_count, Ordering::Relaxed);
            backoff.wait(&self.runtime).await;
        }
    }

    /// Returns the results of one attempt, and the outcome of the other attempts.
    async fn send_batch<T: BatchItem>(
        &self,
        batch: &Batch<T>,
    ) -> Result<(Vec<ItemResult>, Outcome), ClientError> {
        let request = Request::new(Method::POST, T::PATH).with_json(batch);
        let unrefused_count = AtomicUsize::new(0);
        let send_attempt = async |url, timeout| {
            unrefused_count.fetch_add(1, Ordering::Relaxed);
            let result = request.send(&self.runtime, url, &self.config.api_token, timeout).await;
            if result.as_ref().is_err_and(|failure| failure.error.outcome == Outcome::NotApplied) {
                unrefused_count.fetch_sub(1, Ordering::Relaxed);
            }
            Ok::<_, AttemptError>(require_success(result?)?)
        };
        let response = self.run_attempts(&request.method, Latency::Batch, send_attempt).await?;
        let BatchResults { results } = decode_json(response)?;
        if !results.iter().map(|result| &result.id).eq(batch.items.iter().map(T::get_session_id)) {
            return Err(Cause::InvalidResponse("the results do not match the items".into()).into());
        }
        let is_only_attempt = unrefused_count.load(Ordering::Relaxed) == 1;
        Ok((results, if is_only_attempt { Outcome::NotApplied } else { Outcome::Unknown }))
    }
}

/// Returns the length of the longest prefix of `items` that a coordinator accepts, and at least 1.
fn count_fitting_items<T: BatchItem>(items: &[T]) -> usize {
    let (mut body_bytes, mut seen_ids) = (ENVELOPE_BYTES, BTreeSet::new());
    let fitting_items = items.iter().take(MAX_BATCH_LENGTH).take_while(|&item| {
        body_bytes += serde_json::to_vec(item).expect("API types serialize to JSON").len() + 1;
        body_bytes <= MAX_JSON_BYTES && seen_ids.insert(item.get_session_id())
    });
    fitting_items.count().max(1)
}
