//! Waiting for the outcome of a checkpoint.

use std::time::Duration;

use sandplane_lifecycle::{
    Accepted, ClusterState, Integrity, SavedSnapshot, Session, SessionId, SessionState,
};
use sandplane_protocol::{ApiError, ErrorCode, api};

use super::conversions::to_api_session;
use super::wait::{TRANSFER_TIMEOUT, wait_for_archived_save, wait_for_session};
use crate::node::Node;

/// Limit on waiting for the verification of an incomplete snapshot. One whose reads keep failing has no
/// verdict.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns the session once a snapshot that covers the checkpoint request `accepted` is intact.
pub(super) async fn wait_for_checkpoint(
    node: &Node,
    id: &SessionId,
    accepted: Accepted,
) -> Result<api::Session, ApiError> {
    let limit = (TRANSFER_TIMEOUT, "the upload");
    let recording = wait_for_session(node, id, limit, |state, session| {
        let is_recorded = get_covering_snapshot(session, accepted).is_some();
        (is_recorded || get_outcome(node, state, session, accepted).is_some()).then_some(Ok(()))
    });
    recording.await?;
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
    // After a rollback, a later snapshot says nothing about the writes before the call.
    let has_same_history = session.rollback_count() == accepted.rollback_count;
    session.saved().filter(|saved| has_same_history && saved.covered_index >= accepted.index)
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
            Integrity::Intact => Some(Ok(to_api_session(node, state, session))),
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
