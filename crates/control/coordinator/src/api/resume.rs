//! Making a session active.

use std::pin::pin;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::response::IntoResponse;
use futures::future;
use http::{HeaderMap, HeaderValue};
use sandplane_lifecycle::{
    Accepted, Attempt, CallId, ClusterState, DeadReason, Epoch, LogIndex, Refusal, ResumeFence,
    ResumeOptions, SessionCommand, SessionId, SessionState,
};
use sandplane_protocol::json::{Checked, JsonBody};
use sandplane_protocol::resume_fence::{
    EVICTION_COUNT_HEADER, LOSS_EPOCH_HEADER, parse_eviction_count, parse_loss_epoch,
    parse_request_id,
};
use sandplane_protocol::{ApiError, ErrorCode, api};
use sandplane_runtime::Response;
use sandplane_testpoint::{is_bug_planted, publish_event, record_coverage};

use super::admission::reserve_wait;
use super::binding_probe::probe_bindings;
use super::capacity::propose_vm_start;
use super::conversions::{describe_death, describe_session, to_api_error};
use super::verification::{
    join_verification, verify_rollback_target, verify_saved_snapshot, wait_for_verification,
};
use super::wait::{HOST_TIMEOUT, TRANSFER_TIMEOUT, wait_for_session};
use super::waiters::Priority;
use crate::controllers::expiry::{postpone_expiry, postpone_expiry_during};
use crate::controllers::recovery::{
    prepare_recovered_session, read_recovered_state, store_rollback_hint,
};
use crate::handle::ARCHIVE_TIMEOUT;
use crate::hosts::bindings::BindingWatch;
use crate::node::{Node, ReturnedBinding};
use crate::unreported::prepare_resume_options;

/// Number of times that one request resumes a session that others keep evicting.
const MAX_RESUME_ROUNDS: usize = 8;

#[derive(Default)]
pub(super) struct ResumeRequest {
    options: ResumeOptions,
    /// Without it, the request may undo every eviction that begins before it is answered.
    eviction_count: Option<Attempt>,
    request_id: Option<CallId>,
}

impl ResumeRequest {
    /// Returns a request that undoes no eviction after the first `eviction_count`.
    pub(super) fn with_eviction_count(eviction_count: Attempt) -> Self {
        Self { eviction_count: Some(eviction_count), ..Self::default() }
    }
}

pub(super) enum ResumeError {
    /// The session has this eviction count, which exceeds the request's.
    LaterEviction(Attempt),
    /// The session's policy accepts the loss at this epoch, which the request has not read.
    UnreadLoss(Epoch),
    Other(ApiError),
}

impl From<ApiError> for ResumeError {
    fn from(error: ApiError) -> Self {
        Self::Other(error)
    }
}

impl From<ResumeError> for ApiError {
    fn from(error: ResumeError) -> Self {
        match error {
            ResumeError::LaterEviction(count) => to_api_error(Refusal::LaterEviction(count)),
            ResumeError::UnreadLoss(epoch) => ErrorCode::RollbackRequired.with_message(format_args!(
"the session has lost its VM, which its rollback_policy accepts; repeat the resume with the header {LOSS_EPOCH_HEADER}: {epoch}"
)),
            ResumeError::Other(error) => error,
        }
    }
}

/// Resume a session. Returns once its host serves the binding.
#[utoipa::path(
    post, path = "/v1/sessions/{id}/resume", request_body = api::ResumeSession,
    params(
        ("id" = String, Path),
        ("Sandplane-Eviction-Count" = Option<u64>, Header, description = "The number of the latest eviction that the resume may undo"),
        ("Sandplane-Loss-Epoch" = Option<u64>, Header, description = "The value of this header in the refusal that the request follows"),
        ("Sandplane-Request-Id" = Option<u64>, Header, description = "A random number that all attempts of one call share"),
    ),
    responses((status = 200, description = "The active session", body = api::Session), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn resume_session(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<api::ResumeSession>,
) -> Result<Response, ApiError> {
    let api::ResumeSession { allow_rollback, epoch, host, skip_peers } = request;
    let request = ResumeRequest {
        options: ResumeOptions {
            allow_rollback,
            epoch,
            loss_epoch: parse_loss_epoch(&headers)?,
            host,
            skips_peer: skip_peers,
            ..ResumeOptions::default()
        },
        eviction_count: parse_eviction_count(&headers)?,
        request_id: parse_request_id(&headers)?,
    };
    let (eviction_count, result) = match resume(&node, &id, request).await {
        Ok((session, count)) => (count, Ok(Json(session))),
        Err(error @ ResumeError::LaterEviction(count)) => (count, Err(ApiError::from(error))),
        Err(error @ ResumeError::UnreadLoss(epoch)) => {
            return Ok(([(LOSS_EPOCH_HEADER, HeaderValue::from(epoch.0))], ApiError::from(error))
                .into_response());
        }
        Err(ResumeError::Other(error)) => return Err(error),
    };
    Ok(([(EVICTION_COUNT_HEADER, HeaderValue::from(eviction_count.0))], result).into_response())
}

/// Returns the active session, and its eviction count.
pub(super) async fn resume(
    node: &Node,
    id: &SessionId,
    request: ResumeRequest,
) -> Result<(api::Session, Attempt), ResumeError> {
    use ErrorCode::{NoCapacity, Overloaded, QuotaExceeded, Unavailable};
    let result = postpone_expiry_during(node, id, pin!(make_active(node, id, request))).await;
    if let Err(ResumeError::Other(ApiError { code, .. })) = &result
        && matches!(code, Unavailable | NoCapacity | Overloaded | QuotaExceeded)
    {
        if *code != QuotaExceeded {
            node.resume_times.failure_count.inc();
        }
        Box::pin(postpone_expiry(node, id)).await;
    }
    result
}

async fn make_active(
    node: &Node,
    id: &SessionId,
    mut request: ResumeRequest,
) -> Result<(api::Session, Attempt), ResumeError> {
    prepare_recovered_session(node, id, &request.options).await?;
    verify_rollback_target(node, id, &request.options).await?;
    let mut was_applied = false;
    let mut was_verified = is_bug_planted("r20_resume_skips_verification");
    for _ in 0..MAX_RESUME_ROUNDS {
        if let Some(host) = request.options.host.as_ref().filter(|_| !was_applied)
            && node.read(|state| must_leave_host(state, id))
        {
            read_recovered_state(node).await?.require_host(host).map_err(to_api_error)?;
        }
        let options = prepare_resume_options(node, id, &request.options).await?;
        let archived_index = node.archive.get_index();
        let Prediction { fence, refusal: predicted_refusal, priority } =
            node.read(|state| predict_resume(state, id, &request, archived_index));
        let reservation = priority.map_or(Ok(()), |priority| reserve_wait(node, id, priority));
        let outcome = match (reservation, predicted_refusal) {
            (Err(error), _) => Err(error),
            (Ok(()), Some(refusal)) => Ok(Err(refusal)),
            (Ok(()), None) => {
                propose_vm_start(node, SessionCommand::Resume(id.clone(), options, Some(fence)))
                    .await
            }
        };
        if let Ok(Err(Refusal::RollbackRequired(epoch))) = outcome
            && request.options.epoch.is_none()
            && !was_applied
            && node.read(|state| state.may_policy_accept_loss(id, epoch))
        {
            if request.eviction_count.is_some() {
                return Err(ResumeError::UnreadLoss(epoch));
            }
            // A request without a fence may accept every loss that precedes its answer.
            request.options.loss_epoch = Some(epoch);
            continue;
        }
        let error = match outcome {
            Ok(Ok(accepted)) => match wait_for_binding(node, id, accepted).await {
                Ok((session, eviction_count)) if session.state == SessionState::Active => {
                    if request.options.allow_rollback {
                        Box::pin(store_rollback_hint(node, id)).await?;
                    }
                    publish_event(|| ReturnedBinding(id.clone(), session.epoch));
                    return Ok((session, eviction_count));
                }
                // A repeat has applied nothing, and its epoch is outdated.
                Ok(_) if !accepted.is_new => continue,
                Ok(_) => {
                    // An eviction or delete came first. The epoch and the rollback have been used.
                    was_applied = true;
                    (request.options.allow_rollback, request.options.epoch) = (false, None);
                    continue;
                }
                Err(error) => error,
            },
            Ok(Err(Refusal::LaterEviction(_))) if request.eviction_count.is_none() => continue,
            Ok(Err(Refusal::LaterEviction(count))) if !was_applied => {
                return Err(ResumeError::LaterEviction(count));
            }
            // This replica had not applied the loss, so it has not looked for unreported snapshots.
            Ok(Err(Refusal::StaleObservation)) => continue,
            Ok(Err(Refusal::AwaitingDrain)) => {
                node.resume_times.drain_waits.insert((node.runtime.now(), id.clone()));
                if let Some(count) = hasten_drain_eviction(node, id).await {
                    // The eviction that this request began is not a later one.
                    request.eviction_count = request.eviction_count.map(|it| it.max(count));
                    was_applied = true;
                }
                wait_for_drain_eviction(node, id).await?;
                continue;
            }
            Ok(Err(Refusal::Dead(_) | Refusal::NothingSaved))
                if !was_verified && node.read(|state| has_saved_snapshot(state, id)) =>
            {
                // The snapshot was corrupt, and its objects may have been put back since.
                was_verified = true;
                match verify_saved_snapshot(node, id).await {
                    Ok(()) => continue,
                    Err(error) => error,
                }
            }
            Ok(Err(Refusal::AwaitingVerification)) => match join_verification(node, id).await {
                Ok(()) => continue,
                Err(error) => error,
            },
            Ok(Err(refusal @ Refusal::Dead(_))) => node
                .read(|state| describe_death(state, &*state.get_session(id)?))
                .unwrap_or(to_api_error(refusal)),
            Ok(Err(refusal)) => to_api_error(refusal),
            Err(error) => error,
        };
        // A 4xx would claim that nothing was applied.
        let error = if was_applied { ErrorCode::Unavailable.with_message(error) } else { error };
        return Err(error.into());
    }
    Err(ErrorCode::Unavailable
        .with_message(
            "the session was evicted, or its snapshot was reported as damaged, after each attempt",
        )
        .into())
}

/// What this replica's state says about a request.
struct Prediction {
    /// The fence of the request's command.
    fence: ResumeFence,
    /// Set if the request must be repeated or must wait. Neither needs a commit, unlike a final refusal.
    refusal: Option<Refusal>,
    /// The transfer for which the request will wait.
    priority: Option<Priority>,
}

fn predict_resume(
    state: &ClusterState,
    id: &SessionId,
    request: &ResumeRequest,
    archived_index: LogIndex,
) -> Prediction {
    use SessionState::{Active, Idle, Resuming, Unreachable};
    let session = state.get_session(id);
    let current_count = session.as_ref().map(|session| session.eviction_count());
    let eviction_count = request.eviction_count.or(current_count).unwrap_or_default();
    let fence = ResumeFence { eviction_count, request_id: request.request_id };
    let Some(session) = session else { return Prediction { fence, refusal: None, priority: None } };
    let refusal = match state.plan_resume(&session, &request.options, Some(fence)) {
        Err(refusal @ (Refusal::LaterEviction(_) | Refusal::AwaitingDrain)) => Some(refusal),
        _ => None,
    };
    let priority = match (&refusal, session.state()) {
        (Some(Refusal::AwaitingDrain), _) => Some(Priority::Upload),
        (None, Idle | Resuming | Unreachable) => Some(Priority::Restore),
        (None, Active) if session.get_run_index() > archived_index => Some(Priority::Restore),
        _ => None,
    };
    Prediction { fence, refusal, priority }
}

/// Returns whether a resume would defer, hasten or await an eviction that must end.
fn must_leave_host(state: &ClusterState, id: &SessionId) -> bool {
    state.get_session(id).is_some_and(|session| {
        state.is_being_drained(&session) || state.is_eviction_irrevocable(&session)
    })
}

fn has_saved_snapshot(state: &ClusterState, id: &SessionId) -> bool {
    state.get_session(id).is_some_and(|session| session.saved().is_some())
}

/// Waits for the outcome of an accepted create or resume. Returns the session and its eviction
/// count once its host serves the binding, or once another event has ended the binding.
pub(super) async fn wait_for_binding(
    node: &Node,
    id: &SessionId,
    accepted: Accepted,
) -> Result<(api::Session, Attempt), ApiError> {
    let failure = wait_for_session(node, id, (TRANSFER_TIMEOUT, "the restore"), |_, session| {
        let failure = session.start_failure().filter(|failure| failure.index > accepted.index);
        let is_pending = session.state() == SessionState::Resuming;
        (!is_pending).then(|| Ok(failure.cloned()))
    });
    if let Some(failure) = failure.await? {
        let cause = format!("no host started the VM; {}", failure.message);
        let death = wait_for_confirmed_corruption(node, id, accepted).await;
        return Err(death.unwrap_or_else(|| ErrorCode::Unavailable.with_message(cause)));
    }
    wait_for_applied_binding(node, id).await
}

/// Returns the session and its eviction count once its host serves its binding, or it is not active.
pub(super) async fn wait_for_applied_binding(
    node: &Node,
    id: &SessionId,
) -> Result<(api::Session, Attempt), ApiError> {
    // The host decides, because it can know a later archived index than this replica.
    let run_index = node.read(|state| Some(state.get_session(id)?.get_run_index()));
    let limit = if run_index > Some(node.archive.get_index()) {
        (ARCHIVE_TIMEOUT, "the object store to archive the log, and the host to apply the binding")
    } else {
        (HOST_TIMEOUT, "the host to apply the binding")
    };
    let watch = BindingWatch::new(node, id);
    let wait = wait_for_session(node, id, limit, |state, session| {
        let is_pending =
            session.state() == SessionState::Active && !watch.is_applied(state, session);
        (!is_pending)
            .then(|| Ok((describe_session(node, state, session)?, session.eviction_count())))
    });
    let probes = async { match probe_bindings(node, id, &watch).await {} };
    future::select(pin!(watch.query_peers_during(wait)), pin!(probes)).await.factor_first().0
}

/// Waits briefly for the verification that a failed restore requested, and returns the session's
/// error if that confirms the damage.
async fn wait_for_confirmed_corruption(
    node: &Node,
    id: &SessionId,
    accepted: Accepted,
) -> Option<ApiError> {
    if let Some(index) = node.read(|state| state.get_session(id)?.pending_verification()) {
        wait_for_verification(node, id, index, HOST_TIMEOUT).await.ok()?;
    }
    node.read(|state| {
        let session = state.get_session(id)?;
        // The only 4xx after a commit: no VM was activated and no rollback took place.
        let is_refused = session.dead_reason() == Some(DeadReason::SnapshotCorrupt)
            && session.rollback_count() == accepted.rollback_count;
        describe_death(state, &session).filter(|_| is_refused)
    })
}

/// Makes the session's eviction by a drain urgent, which also ends its pre-copy. If that may have
/// been applied, returns the eviction's new number, or 0 if it is unknown.
async fn hasten_drain_eviction(node: &Node, id: &SessionId) -> Option<Attempt> {
    let epoch = node.read(|state| {
        let session = state.get_session(id)?;
        let mut assignments = session.assignments();
        assignments.find_map(|(_, assignment)| assignment.is_drain.then_some(assignment.epoch))
    })?;
    // The eviction ends without this too, so a failure only delays it.
    if let Ok(Err(_refusal)) =
        node.propose(SessionCommand::ForceDrainEviction(id.clone(), epoch)).await
    {
        return None;
    }
    let session = node.read(|state| state.get_session(id)).filter(|it| it.epoch() == epoch);
    Some(session.map(|it| it.eviction_count()).unwrap_or_default())
}

async fn wait_for_drain_eviction(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    record_coverage("resume_waited_for_drain");
    wait_for_session(
        node,
        id,
        (TRANSFER_TIMEOUT, "the upload from a draining host or of an exited VM"),
        |state, session| (!state.is_eviction_irrevocable(session)).then_some(Ok(())),
    )
    .await
}
