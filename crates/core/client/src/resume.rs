//! A resume whose attempts cannot take effect after the call has succeeded (rule R7).
//!
//! Each request names the latest eviction that it may undo. A coordinator refuses it if the session
//! has a later one, and answers with that number. Only a call that is still open can send it back.
//! The epoch of a loss that the session's `rollback_policy` accepts is exchanged in the same way.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use http::Method;
use sandplane_lifecycle::{CallId, SessionId};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{ResumeSession, Session};
use sandplane_protocol::resume_fence::{
    EVICTION_COUNT_HEADER, LOSS_EPOCH_HEADER, REQUEST_ID_HEADER, parse_eviction_count,
    parse_loss_epoch,
};
use sandplane_testpoint::{is_bug_planted, publish_event, record_coverage};

use crate::exchange::{
    AttemptError, Request, Response, check_api_error, decode_json, require_success,
};
use crate::failover::Latency;
use crate::{Cause, Client, ClientError};

/// Number of requests that one attempt sends while evictions keep overtaking them.
const MAX_EXCHANGE_COUNT: usize = 8;

/// A test event: the call with this id has returned an active session.
pub struct CompletedResume(pub CallId);

/// The highest values that any attempt of one call has received.
#[derive(Default)]
struct CallFence {
    eviction_count: AtomicU64,
    loss_epoch: AtomicU64,
}

impl Client {
    /// Makes a session active and returns it with its binding. Once the call has succeeded, none of
    /// its attempts can undo a later eviction.
    pub async fn resume_session(
        &self,
        id: &SessionId,
        request: &ResumeSession,
    ) -> Result<Session, ClientError> {
        let request_id = CallId(self.runtime.random_u64());
        let mut request =
            Request::new(Method::POST, format!("/v1/sessions/{id}/resume")).with_json(request);
        request.headers.insert(REQUEST_ID_HEADER, request_id.0.into());
        self.add_delegation_header(&mut request);
        let fence = CallFence::default();
        let send_attempt = |url, timeout| self.send_resume(&request, &fence, url, timeout);
        let response = self.run_attempts(&request.method, Latency::Restore, send_attempt).await?;
        publish_event(|| CompletedResume(request_id));
        decode_json(response).inspect(|session| self.watched_sessions.record_session(session))
    }

    /// Sends one attempt.
    async fn send_resume(
        &self,
        request: &Request,
        CallFence { eviction_count, loss_epoch }: &CallFence,
        url: &str,
        timeout: Duration,
    ) -> Result<Response, AttemptError> {
        let mut request = request.clone();
        for _ in 0..MAX_EXCHANGE_COUNT {
            let sent_count = eviction_count.load(Ordering::Relaxed);
            request.headers.insert(EVICTION_COUNT_HEADER, sent_count.into());
            let (runtime, token) = (&self.runtime, &self.config.api_token);
            let response =
                request.exchange(runtime, url, token, timeout, std::future::pending()).await?;
            if let Ok(Some(epoch)) = parse_loss_epoch(response.headers()) {
                loss_epoch.fetch_max(epoch.0, Ordering::Relaxed);
                request.headers.insert(LOSS_EPOCH_HEADER, epoch.0.into());
                continue;
            }
            let Ok(Some(count)) = parse_eviction_count(response.headers()) else {
                return Ok(require_success(check_api_error(response)?)?);
            };
            let highest_count = eviction_count.fetch_max(count.0, Ordering::Relaxed);
            if !response.status().is_success() {
                record_coverage("resume_repeated_with_eviction_count");
            } else if count.0 >= highest_count
                && !precedes_loss(&response, loss_epoch.load(Ordering::Relaxed))
            {
                return Ok(response);
            } else {
                // The binding is outdated, and another attempt may still undo its eviction or accept its loss.
                break;
            }
        }
        let message = "the session was evicted again, or lost another VM, during the resume";
        Err(Cause::Api(ErrorCode::Unavailable.with_message(message)).into())
    }
}

/// Returns whether the session in `response` has an epoch below `loss_epoch`, which is 0 if no loss is known.
fn precedes_loss(response: &Response, loss_epoch: u64) -> bool {
    loss_epoch > 0
        && serde_json::from_slice::<Session>(response.body())
            .is_ok_and(|session| session.epoch.0 < loss_epoch)
        && !is_bug_planted("r7_client_returns_lost_binding")
}
