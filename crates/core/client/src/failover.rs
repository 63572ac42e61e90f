//! Sends an idempotent request to the coordinators until one gives a final answer.
//!
//! A [`HedgedCall`] schedules the attempts, starting with the coordinator that answered last. This
//! file decides which answer is final, and what the caller can know about the outcome.
//!
//! A refusal covers only its own attempt. So after one, no attempt starts, and the call waits up to
//! `attempt_timeout` for the open ones: they can be refused as well, or have been applied.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use http::Method;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::CLUSTER_HEADER;
use sandplane_runtime::{HedgeConfig, HedgePolicy, HedgedCall, TransportError};
use sandplane_testpoint::record_coverage;

use crate::exchange::{AttemptError, Request, Response, require_success};
use crate::{Cause, Client, ClientConfig, ClientError, Outcome};

/// Multiplies `attempt_timeout` for requests that wait for a snapshot transfer.
const TRANSFER_ATTEMPT_FACTOR: u32 = 6;
/// The number of repeats of a [`Latency::Store`] call within the default timeout.
const MAX_OPEN_STORE_REPEATS: usize = 5;

/// How long the server may legitimately take to answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Latency {
    /// About one consensus round.
    Consensus,
    /// A few sequential requests to the object store, which each repeat starts again.
    Store,
    /// The start of a VM, or first the upload of its predecessor. Repeats wait for the same start.
    Restore,
    /// A transfer of a whole snapshot, which each repeat can start again.
    Transfer,
    /// Up to a thousand requests, which each repeat commits again.
    Batch,
}

/// The hedging state of each [`Latency`].
pub(crate) struct HedgePolicies([HedgePolicy; 5]);

impl HedgePolicies {
    pub(crate) fn new(config: &ClientConfig) -> Self {
        let coordinator_count = config.coordinator_urls.len();
        let latencies = [
            Latency::Consensus,
            Latency::Store,
            Latency::Restore,
            Latency::Transfer,
            Latency::Batch,
        ];
        Self(latencies.map(|latency| {
            let defaults = HedgeConfig::default();
            let replaces_attempts = latency != Latency::Transfer;
            let mut hedge_config = HedgeConfig {
                min_delay: config.max_hedge_delay / 4,
                max_delay: config.max_hedge_delay,
                max_open_attempts: coordinator_count.max(if replaces_attempts { 2 } else { 1 }),
                replaces_attempts,
                repeat_delay: defaults.repeat_delay.max(config.max_hedge_delay),
                ..defaults
            };
            if latency == Latency::Store {
                // Its attempts do not time out, so a lost one must not make the repeats cancel each other.
                hedge_config.repeat_delay = hedge_config.repeat_delay.max(config.attempt_timeout);
                hedge_config.max_open_attempts += MAX_OPEN_STORE_REPEATS;
                // With one URL, every hedge is such a repeat.
                if coordinator_count == 1 {
                    let interval = config.timeout / (MAX_OPEN_STORE_REPEATS as u32 + 1);
                    hedge_config.min_delay = hedge_config.repeat_delay.min(interval);
                    hedge_config.max_delay = hedge_config.min_delay;
                }
            }
            if latency == Latency::Batch {
                hedge_config.min_delay = config.attempt_timeout;
                hedge_config.max_delay = config.attempt_timeout;
                hedge_config.replaces_attempts = false;
            }
            HedgePolicy::new(hedge_config)
        }))
    }
}

/// What one call knows about one coordinator.
#[derive(Clone)]
struct Replica {
    attempt_timeout: Duration,
    /// Its last attempt could not connect, reached no cell or found no capacity, so no transfer is in progress.
    has_refused: bool,
    /// Its last ended attempt could not connect.
    is_unreachable: bool,
}

struct Call<'a, T> {
    client: &'a Client,
    method: &'a Method,
    /// Index of the coordinator that is target 0 of `attempts`.
    first_index: usize,
    attempts: HedgedCall<'a, T, AttemptError>,
    /// Indexed by target.
    replicas: Vec<Replica>,
    /// Outcome of the attempts that have ended.
    outcome: Outcome,
    last_error: Option<ClientError>,
}

impl Client {
    /// Returns the first 2xx response, the first error that a retry cannot change, or the last
    /// error once the timeout has passed.
    pub(crate) async fn send_with_failover(
        &self,
        request: &Request,
        latency: Latency,
    ) -> Result<Response, ClientError> {
        let mut request = request.clone();
        request.headers.extend(self.expected_cluster.clone().map(|id| (CLUSTER_HEADER, id)));
        self.add_delegation_header(&mut request);
        let send_attempt = |url, timeout| {
            let attempt = request.send(&self.runtime, url, &self.config.api_token, timeout);
            attempt.map(|result| Ok(require_success(result?)?))
        };
        self.run_attempts(&request.method, latency, send_attempt).await
    }

    /// Like [`Self::send_with_failover`]. `send_attempt` takes a coordinator's URL and a timeout,
    /// and succeeds only with a 2xx response.
    pub(crate) async fn run_attempts<'a, T, F>(
        &'a self,
        method: &'a Method,
        latency: Latency,
        send_attempt: impl Fn(&'a str, Duration) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, AttemptError>> + Send + 'a,
    {
        let Self { runtime, config, hedge_policies, preferred_index, .. } = self;
        let (timeout, attempt_timeout) = match latency {
            Latency::Consensus => (config.timeout, config.attempt_timeout),
            Latency::Store => (config.timeout, config.timeout),
            Latency::Restore | Latency::Transfer | Latency::Batch => (
                config.transfer_timeout,
                config.attempt_timeout.saturating_mul(TRANSFER_ATTEMPT_FACTOR),
            ),
        };
        let deadline = runtime.now() + timeout;
        let count = config.coordinator_urls.len();
        let replica = Replica { attempt_timeout, has_refused: false, is_unreachable: false };
        let mut call = Call {
            client: self,
            method,
            first_index: preferred_index.load(Ordering::Relaxed),
            attempts: HedgedCall::new(runtime, &hedge_policies.0[latency as usize], count),
            replicas: vec![replica; count],
            outcome: Outcome::NotApplied,
            last_error: None,
        };
        let error = match runtime.timeout(timeout, call.wait_for_final_answer(send_attempt)).await {
            Ok(Ok(response)) => return Ok(response),
            Ok(Err(error)) => {
                let limit = (deadline - runtime.now()).min(config.attempt_timeout);
                match runtime.timeout(limit, call.finish_open_attempts()).await {
                    Ok(Some(response)) => return Ok(response),
                    _ => error,
                }
            }
            Err(_) => call.take_timeout_error(timeout),
        };
        Err(call.explain_missing_quorum(error).with_outcome(call.get_outcome()))
    }
}

impl<'a, T> Call<'a, T> {
    async fn wait_for_final_answer<F>(
        &mut self,
        send_attempt: impl Fn(&'a str, Duration) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, AttemptError>> + Send + 'a,
    {
        let Client { runtime, config, .. } = self.client;
        let started_at = runtime.now();
        loop {
            let mut has_open_attempt = self.attempts.count_open_attempts() > 0;
            let start_attempt = |target: usize| {
                if std::mem::replace(&mut has_open_attempt, true) {
                    record_coverage("client_hedged_request");
                }
                let urls = &config.coordinator_urls;
                let url = &urls[(self.first_index + target) % urls.len()];
                send_attempt(url, self.replicas[target].attempt_timeout)
            };
            let (target, result) = self.attempts.wait_for_result(start_attempt).await;
            let AttemptError { error, retry_after } = match result {
                Ok(response) => {
                    self.prefer_replica(target);
                    return Ok(response);
                }
                Err(failure) => failure,
            };
            self.record_failure(target, &error);
            let is_refused_everywhere = self.attempts.count_open_attempts() == 0
                && self.replicas.iter().all(|replica| replica.has_refused);
            if is_refused_everywhere
                && let Some(error) = self.last_error.take_if(|it| it.is_insecure())
            {
                return Err(error);
            }
            // One replica's bad certificate must not fail a call that another replica can answer.
            if !error.is_transient() && !error.is_insecure() {
                self.prefer_replica(target);
                return Err(error);
            }
            if is_refused_everywhere && runtime.now() - started_at >= config.timeout {
                return Err(error);
            }
            if error.code() == Some(ErrorCode::Overloaded) {
                self.attempts.record_overload(target, retry_after);
            } else {
                self.attempts.delay_target(target, retry_after);
            }
        }
    }

    /// Waits for as long as only open attempts make the outcome unknown. Returns a 2xx response.
    async fn finish_open_attempts(&mut self) -> Option<T> {
        while !self.method.is_safe() && self.outcome == Outcome::NotApplied {
            match self.attempts.wait_for_open_attempt().await? {
                (_, Ok(response)) => return Some(response),
                (target, Err(failure)) => self.record_failure(target, &failure.error),
            }
        }
        None
    }

    fn prefer_replica(&self, target: usize) {
        let index = (self.first_index + target) % self.replicas.len();
        self.client.preferred_index.store(index, Ordering::Relaxed);
    }

    fn record_failure(&mut self, target: usize, error: &ClientError) {
        let replica = &mut self.replicas[target];
        replica.is_unreachable = error.is_not_sent();
        replica.has_refused = error.is_not_sent()
            || matches!(error.code(), Some(ErrorCode::NoCapacity | ErrorCode::NotForwarded));
        if matches!(error.cause, Cause::Timeout(_)) {
            replica.attempt_timeout = replica.attempt_timeout.saturating_mul(2);
        }
        self.outcome = self.outcome.max(error.outcome);
        // A server's explanation or a certificate error is more useful than a connection error, and
        // that than a timeout.
        let get_priority = |error: &ClientError| {
            (error.code().is_some(), error.is_insecure(), !matches!(error.cause, Cause::Timeout(_)))
        };
        if self.last_error.as_ref().is_none_or(|it| get_priority(error) >= get_priority(it)) {
            self.last_error = Some(error.clone());
        }
    }

    fn take_timeout_error(&mut self, timeout: Duration) -> ClientError {
        (self.last_error.take())
            .filter(|error| !matches!(error.cause, Cause::Timeout(_)))
            .unwrap_or_else(|| Cause::Timeout(timeout).into())
    }

    /// Prefixes a connection error if it applies to at least half of several coordinators. The
    /// others then wait for a quorum, and may not have answered yet.
    fn explain_missing_quorum(&self, mut error: ClientError) -> ClientError {
        let count = self.replicas.iter().filter(|replica| replica.is_unreachable).count();
        let total = self.replicas.len();
        if let Cause::Transport(TransportError::NotSent(cause)) = &mut error.cause
            && total > 1
            && 2 * count >= total
        {
            *cause = format!("no quorum: {count} of {total} coordinators are unreachable: {cause}");
        }
        error
    }

    fn get_outcome(&self) -> Outcome {
        if self.method.is_safe() {
            Outcome::NotApplied
        } else if self.attempts.count_open_attempts() > 0 || self.attempts.has_cancelled_attempt() {
            Outcome::Unknown
        } else {
            self.outcome
        }
    }
}
