//! Sends an idempotent request to the coordinators until one gives a final answer.
//!
//! Each coordinator has its own retry loop with at most one open attempt. The loops start one
//! after another: the next starts when the previous has failed once or has been silent for
//! `hedge_delay`. A paused replica therefore costs `hedge_delay`, and a slow operation keeps its
//! first attempt open.
//!
//! A refusal covers only its own attempt. So after one, no attempt starts, and the call waits up to
//! `attempt_timeout` for the open ones: they can be refused as well, or have been applied.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use sandplane_protocol::ErrorCode;
use sandplane_runtime::{Instant, TransportError};
use sandplane_testpoint::record_coverage;
use tokio::sync::Notify;

use crate::exchange::{AttemptError, Request, Response, create_backoff, require_success};
use crate::{Cause, Client, ClientError, Outcome};

/// Multiplies `attempt_timeout` for requests that wait for a snapshot transfer.
const TRANSFER_ATTEMPT_FACTOR: u32 = 6;

/// How long the server may legitimately take to answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Latency {
    /// About one consensus round.
    Consensus,
    /// An upload or download of a snapshot.
    Transfer,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum LoopState {
    NotStarted,
    AttemptOpen,
    /// The last attempt could not connect or found no capacity, so no transfer is in progress.
    Refused,
    Failed,
}

struct Progress {
    /// Indexed by rank, the position of a coordinator in this call's order.
    loops: Vec<LoopState>,
    /// The coordinators to which the last ended attempt could not connect.
    unreachable_ranks: BTreeSet<usize>,
    /// Outcome of the attempts that have ended.
    outcome: Outcome,
    last_error: Option<ClientError>,
    /// A loop has ended with a final error, so no attempt starts.
    is_ending: bool,
}

struct Call<'a> {
    client: &'a Client,
    request: &'a Request,
    latency: Latency,
    start_time: Instant,
    first_index: usize,
    /// Indexed by rank.
    start_signals: Vec<Notify>,
    progress: Mutex<Progress>,
}

impl Client {
    /// Returns the first 2xx response, the first error that a retry cannot change, or the last
    /// error once the timeout has passed.
    pub(crate) async fn send_with_failover(
        &self,
        request: &Request,
        latency: Latency,
    ) -> Result<Response, ClientError> {
        let coordinator_count = self.config.coordinator_urls.len();
        let call = Call {
            client: self,
            request,
            latency,
            start_time: self.runtime.now(),
            first_index: self.preferred_index.load(Ordering::Relaxed),
            start_signals: (0..coordinator_count).map(|_| Notify::new()).collect(),
            progress: Mutex::new(Progress {
                loops: vec![LoopState::NotStarted; coordinator_count],
                unreachable_ranks: BTreeSet::new(),
                outcome: Outcome::NotApplied,
                last_error: None,
                is_ending: false,
            }),
        };
        let timeout = match latency {
            Latency::Consensus => self.config.timeout,
            Latency::Transfer => self.config.transfer_timeout,
        };
        let mut loops: FuturesUnordered<_> =
            (0..coordinator_count).map(|rank| call.run_loop(rank).boxed()).collect();
        let error = match self.runtime.timeout(timeout, loops.select_next_some()).await {
            Ok(Ok(response)) => return Ok(response),
            Ok(Err(error)) => {
                let remaining_time = (call.start_time + timeout) - self.runtime.now();
                let limit = remaining_time.min(self.config.attempt_timeout);
                match self.runtime.timeout(limit, call.finish_open_attempts(loops)).await {
                    Ok(Some(response)) => return Ok(response),
                    _ => error,
                }
            }
            Err(_) => call.get_timeout_error(timeout),
        };
        Err(call.explain_missing_quorum(error).with_outcome(call.get_outcome()))
    }
}

impl Call<'_> {
    /// Waits for as long as only open attempts make the outcome unknown. Returns a 2xx response.
    async fn finish_open_attempts(
        &self,
        mut loops: impl Stream<Item = Result<Response, ClientError>> + Unpin,
    ) -> Option<Response> {
        self.progress.lock().is_ending = true;
        while self.get_outcome() == Outcome::Unknown
            && self.progress.lock().outcome == Outcome::NotApplied
        {
            if let Ok(response) = loops.next().await? {
                return Some(response);
            }
        }
        None
    }

    async fn run_loop(&self, rank: usize) -> Result<Response, ClientError> {
        let Client { runtime, config, preferred_index } = self.client;
        if rank > 0 {
            let delay = config.hedge_delay.saturating_mul(rank as u32);
            if runtime.timeout(delay, self.start_signals[rank].notified()).await.is_err() {
                record_coverage("client_hedged_request");
            }
        }
        let index = (self.first_index + rank) % config.coordinator_urls.len();
        let url = &config.coordinator_urls[index];
        let mut attempt_timeout = match self.latency {
            Latency::Consensus => config.attempt_timeout,
            Latency::Transfer => config.attempt_timeout.saturating_mul(TRANSFER_ATTEMPT_FACTOR),
        };
        let mut backoff = create_backoff();
        loop {
            if self.progress.lock().is_ending {
                return std::future::pending().await;
            }
            self.progress.lock().loops[rank] = LoopState::AttemptOpen;
            let result = self.request.send(runtime, url, &config.api_token, attempt_timeout).await;
            let AttemptError { error, retry_after } =
                match result.and_then(|response| Ok(require_success(response)?)) {
                    Ok(response) => {
                        preferred_index.store(index, Ordering::Relaxed);
                        return Ok(response);
                    }
                    Err(failure) => failure,
                };
            let is_refused_everywhere = self.record_failure(rank, &error);
            if self.progress.lock().is_ending {
                return Err(error);
            }
            if is_refused_everywhere
                && let Some(error) = self.progress.lock().last_error.take_if(|it| it.is_insecure())
            {
                return Err(error);
            }
            // One replica's bad certificate must not fail a call that another replica can answer.
            if !error.is_transient() && !error.is_insecure() {
                preferred_index.store(index, Ordering::Relaxed);
                return Err(error);
            }
            if is_refused_everywhere && runtime.now() - self.start_time >= config.timeout {
                return Err(error);
            }
            if matches!(error.cause, Cause::Timeout(_)) {
                attempt_timeout = attempt_timeout.saturating_mul(2);
            }
            if let Some(signal) = self.start_signals.get(rank + 1) {
                signal.notify_one();
            }
            runtime.sleep(retry_after).await;
            backoff.wait(runtime).await;
        }
    }

    /// Returns whether every loop is now in the state `Refused`.
    fn record_failure(&self, rank: usize, error: &ClientError) -> bool {
        let mut progress = self.progress.lock();
        let is_refused = error.is_not_sent() || error.code() == Some(ErrorCode::NoCapacity);
        progress.loops[rank] = if is_refused { LoopState::Refused } else { LoopState::Failed };
        if error.is_not_sent() {
            progress.unreachable_ranks.insert(rank);
        } else {
            progress.unreachable_ranks.remove(&rank);
        }
        progress.outcome = progress.outcome.max(error.outcome);
        // A server's explanation or a certificate error is more useful than a connection error.
        let get_priority = |error: &ClientError| (error.code().is_some(), error.is_insecure());
        if progress.last_error.as_ref().is_none_or(|it| get_priority(error) >= get_priority(it)) {
            progress.last_error = Some(error.clone());
        }
        progress.loops.iter().all(|&state| state == LoopState::Refused)
    }

    fn get_timeout_error(&self, timeout: Duration) -> ClientError {
        let last_error = self.progress.lock().last_error.take();
        last_error
            .filter(|error| !matches!(error.cause, Cause::Timeout(_)))
            .unwrap_or_else(|| Cause::Timeout(timeout).into())
    }

    /// Prefixes a connection error if it applies to at least half of several coordinators. The
    /// others then wait for a quorum, and may not have answered yet.
    fn explain_missing_quorum(&self, mut error: ClientError) -> ClientError {
        let progress = self.progress.lock();
        let (count, total) = (progress.unreachable_ranks.len(), progress.loops.len());
        if let Cause::Transport(TransportError::NotSent(cause)) = &mut error.cause
            && total > 1
            && 2 * count >= total
        {
            *cause = format!("no quorum: {count} of {total} coordinators are unreachable: {cause}");
        }
        error
    }

    fn get_outcome(&self) -> Outcome {
        let progress = self.progress.lock();
        if self.request.method.is_safe() {
            Outcome::NotApplied
        } else if progress.loops.contains(&LoopState::AttemptOpen) {
            Outcome::Unknown
        } else {
            progress.outcome
        }
    }
}
