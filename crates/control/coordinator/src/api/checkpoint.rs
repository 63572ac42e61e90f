//! Waiting for the outcome of a checkpoint.

use std::pin::pin;
use std::time::Duration;

use futures::future::try_join;
use sandplane_lifecycle::{
    Accepted, ClusterState, Epoch, Integrity, LogIndex, Refusal, SavePoint, SavedSnapshot, Session,
    SessionCommand, SessionId, SessionState,
};
use sandplane_protocol::{ApiError, ErrorCode, api};
use sandplane_testpoint::is_bug_planted;

use super::admission::reserve_wait;
use super::conversions::{describe_session, to_api_error};
use super::wait::{TRANSFER_TIMEOUT, wait_for_archived_save, wait_for_session};
use super::waiters::Priority;
use crate::controllers::expiry::postpone_expiry_during;
use crate::node::Node;
use crate::tombstones::mark_lender;

/// Limit on waiting for the verification of an incomplete snapshot. One whose reads keep failing has no
/// verdict.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(20);
const UPLOAD_LIMIT: (Duration, &str) = (TRANSFER_TIMEOUT, "the upload");
/// Number of checkpoints that one request for a catalog entry tries.
const MAX_CHECKPOINT_COUNT: usize = 8;

/// Saves session `id` for a named snapshot or a fork, and returns once an intact snapshot is recorded.
/// The entry follows that record in the log, so one wait for the archive covers both.
pub(super) async fn save_for_entry(
    node: &Node,
    id: &SessionId,
    expected_epoch: Option<Epoch>,
) -> Result<SavePoint, ApiError> {
    let mut refusal = Refusal::StaleObservation;
    for _ in 0..MAX_CHECKPOINT_COUNT {
        node.read(|state| state.require_session(id)).map_err(to_api_error)?;
        reserve_wait(node, id, Priority::Upload)?;
        let epoch = wait_for_session(node, id, (TRANSFER_TIMEOUT, "the restore"), |_, session| {
            (session.state() != SessionState::Resuming).then_some(Ok(session.epoch()))
        });
        let epoch = expected_epoch.unwrap_or(epoch.await?);
        match node.propose(SessionCommand::Checkpoint(id.clone(), epoch)).await? {
            Ok(mut accepted) => {
                if is_bug_planted("r36_entry_takes_earlier_snapshot") {
                    accepted.index = LogIndex::default();
                }
                let save = async {
                    if !wait_for_recording(node, id, accepted).await? {
                        wait_for_checkpoint(node, id, accepted).await?;
                    }
                    Ok(SavePoint::new(id.clone(), accepted))
                };
                let save = pin!(try_join(save, mark_lender(node, id)));
                return Ok(postpone_expiry_during(node, id, save).await?.0);
            }
            Err(
                cause
                @ (Refusal::StaleEpoch { .. } | Refusal::InvalidState(SessionState::Resuming)),
            ) if expected_epoch.is_none() => {
                refusal = cause;
            }
            Err(refusal) => return Err(to_api_error(refusal)),
        }
    }
    Err(ErrorCode::Unavailable.with_message(format_args!("session {id} keeps changing: {refusal}")))
}

/// Returns the error of a refused command that creates an entry.
pub(super) fn to_entry_error(refusal: Refusal) -> ApiError {
    match refusal {
        Refusal::StaleObservation => ErrorCode::Unavailable.with_message(
            "the session was rolled back, its snapshot was reported as damaged, or records were \
             removed during the request",
        ),
        refusal => to_api_error(refusal),
    }
}

/// Waits for the outcome of the upload. Returns whether an intact snapshot covers the request `accepted`.
async fn wait_for_recording(
    node: &Node,
    id: &SessionId,
    accepted: Accepted,
) -> Result<bool, ApiError> {
    let check = |state: &ClusterState, session: &Session| {
        let integrity = get_covering_snapshot(session, accepted).map(|saved| saved.integrity);
        (integrity.is_some() || get_outcome(node, state, session, accepted).is_some())
            .then_some(Ok(integrity == Some(Integrity::Intact)))
    };
    wait_for_session(node, id, UPLOAD_LIMIT, check).await
}

/// Returns the session once a snapshot that covers the checkpoint request `accepted` is intact.
pub(super) async fn wait_for_checkpoint(
    node: &Node,
    id: &SessionId,
    accepted: Accepted,
) -> Result<api::Session, ApiError> {
    let limit = UPLOAD_LIMIT;
    wait_for_recording(node, id, accepted).await?;
    wait_for_archived_save(node, id).await?;
    let check =
        |state: &ClusterState, session: &Session| get_outcome(node, state, session, accepted);
    let upload = wait_for_session(node, id, limit, |state, session| {
        let integrity = get_covering_snapshot(session, accepted).map(|saved| saved.integrity);
        match integrity {
            Some(Integrity::Incomplete) => Some(Ok(None)),
            _ => Some(check(state, session)?.map(Some)),
        }
    });
    if let Some(session) = upload.await? {
        return Ok(session);
    }
    let verdict = node.runtime.timeout(VERDICT_TIMEOUT, wait_for_session(node, id, limit, check));
    verdict.await.unwrap_or_else(|_| {
        Err(ErrorCode::InvalidState.with_message(format_args!(
            "the snapshot is stored, but inherits pages that its host could not read, and no \
             coordinator has read them within {VERDICT_TIMEOUT:?}; run `sandplane fleet verify`"
        )))
    })
}

fn get_covering_snapshot(session: &Session, accepted: Accepted) -> Option<&SavedSnapshot> {
    SavePoint::new(session.id().clone(), accepted).find_snapshot(session)
}

/// Returns `None` while the upload or its verification is pending.
fn get_outcome(
    node: &Node,
    state: &ClusterState,
    session: &Session,
    accepted: Accepted,
) -> Option<Result<api::Session, ApiError>> {
    if let Some(saved) = get_covering_snapshot(session, accepted) {
        return match saved.integrity {
            _ if session.is_save_unarchived() => None,
            Integrity::Intact => Some(describe_session(node, state, session)),
            Integrity::Suspect | Integrity::Incomplete => None,
            // A retry would upload the VM again with the same result. The request has changed
            // nothing that a background checkpoint could not have.
            Integrity::Corrupt => Some(Err(ErrorCode::InvalidState.with_message(format_args!(
                "the snapshot is stored, but cannot be restored until an object is put back: {}",
                session.damage().unwrap_or("run `sandplane fleet verify`")
            )))),
        };
    }
    let can_upload = session.rollback_count() == accepted.rollback_count
        && matches!(session.state(), SessionState::Active | SessionState::Evicting);
    (!can_upload).then(|| {
        Err(ErrorCode::Unavailable
            .with_message("the VM became unavailable before its snapshot was saved"))
    })
}
