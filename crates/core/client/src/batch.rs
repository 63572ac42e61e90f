//! Creating, evicting and deleting many sessions with few requests.
//!
//! A call takes any number of items, and returns a result for each, in the same order. It splits them into
//! requests, and repeats only the items whose errors are transient, for `timeout`. Creates, and items that wait
//! for their turn after `overloaded`, get that time again whenever another item has ended.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use http::Method;
use parking_lot::Mutex;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{
    Batch, BatchItem, BatchResults, CreateSession, DeleteItem, EvictItem, ItemResult,
    MAX_BATCH_LENGTH, Session,
};
use sandplane_protocol::json::MAX_JSON_BYTES;
use sandplane_runtime::Backoff;

use crate::exchange::{AttemptError, Request, Response, decode_json, require_success};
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

    fn is_overloaded(&self) -> bool {
        matches!(&self.result, Some(Err(error)) if error.code() == Some(ErrorCode::Overloaded))
    }

    fn record_result(&mut self, result: Result<Option<Session>, ClientError>) {
        self.result = Some(result.map_err(|error| {
            self.outcome = self.outcome.max(error.outcome);
            self.was_interrupted |= error.code() == Some(ErrorCode::CreateInterrupted);
            error.with_outcome(self.outcome)
        }));
    }

    /// Keeps the latest error, after a repeat that has not ended.
    fn record_cancellation(&mut self) {
        if let Some(Err(error)) = &mut self.result {
            error.outcome = Outcome::Unknown;
        }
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
            let request = self.send_batch(&batch);
            let is_repeat = pending.iter().all(|(_, state)| state.result.is_some());
            let result = if is_repeat && !may_wait(&pending) {
                match self.runtime.timeout(deadline - self.runtime.now(), request).await {
                    Ok(result) => result,
                    Err(_) => {
                        return pending
                            .into_iter()
                            .for_each(|(_, state)| state.record_cancellation());
                    }
                }
            } else {
                request.await
            };
            let results = match result {
                Ok(results) => results,
                Err(error) => {
                    return pending
                        .into_iter()
                        .for_each(|(_, state)| state.record_result(Err(error.clone())));
                }
            };
            for ((_, state), (ItemResult { session, error, .. }, outcome)) in
                pending.iter_mut().zip(results)
            {
                state.outcome = state.outcome.max(outcome);
                state.record_result(
                    error.map_or(Ok(session), |error| Err(Cause::Api(error).into())),
                );
            }
            pending.retain(|(_, state)| state.is_pending());
            if pending.len() < batch.items.len() && may_wait(&pending) {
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
            if self.runtime.now() >= deadline && !may_wait(&pending) {
                return;
            }
        }
    }

    /// Returns each item's result in one attempt, and its outcome in all attempts.
    async fn send_batch<T: BatchItem>(
        &self,
        batch: &Batch<T>,
    ) -> Result<Vec<(ItemResult, Outcome)>, ClientError> {
        let request = &Request::new(Method::POST, T::PATH).with_json(batch);
        let attempts = Mutex::new(Vec::new());
        let send_attempt = |url, timeout| {
            let attempt = async move {
                let result =
                    request.send(&self.runtime, url, &self.config.api_token, timeout).await;
                Ok::<_, AttemptError>(decode_results(require_success(result?)?, batch))
            };
            let attempt = attempt.boxed().shared();
            attempts.lock().push(attempt.clone());
            attempt
        };
        let results = self.run_attempts(&request.method, Latency::Batch, send_attempt).await??;
        let attempts = attempts.into_inner();
        let is_refused = |result: &ItemResult| {
            result.error.as_ref().is_some_and(|error| error.code.status().is_client_error())
        };
        if results.iter().any(is_refused) {
            // A refusal covers only its own attempt. A hedge began `attempt_timeout` after the first.
            self.runtime
                .timeout(2 * self.config.attempt_timeout, join_all(attempts.clone()))
                .await
                .ok();
        }
        let get_outcome = |index: usize| {
            let is_refused_by_all = attempts.iter().all(|attempt| match attempt.peek() {
                Some(Ok(results)) => results.as_ref().is_ok_and(|it| is_refused(&it[index])),
                Some(Err(failure)) => failure.error.outcome == Outcome::NotApplied,
                None => false,
            });
            if is_refused_by_all { Outcome::NotApplied } else { Outcome::Unknown }
        };
        Ok(results
            .into_iter()
            .enumerate()
            .map(|(index, result)| (result, get_outcome(index)))
            .collect())
    }
}

fn decode_results<T: BatchItem>(
    response: Response,
    batch: &Batch<T>,
) -> Result<Vec<ItemResult>, ClientError> {
    let BatchResults { results } = decode_json(response)?;
    if !results.iter().map(|result| &result.id).eq(batch.items.iter().map(T::get_session_id)) {
        return Err(Cause::InvalidResponse("the results do not match the items".into()).into());
    }
    Ok(results)
}

/// Returns whether one of `pending` can wait for longer than `timeout`: for a restore, or behind other items.
fn may_wait<T: BatchItem>(pending: &[(&T, &mut ItemState)]) -> bool {
    T::PATH == CreateSession::PATH || pending.iter().any(|(_, state)| state.is_overloaded())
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
