//! Creating, reading, evicting, checkpointing and deleting sessions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use http::StatusCode;
use sandplane_lifecycle::{
    DeadReason, Generation, NewSession, Outcome, Refusal, Session, SessionCommand, SessionId,
    SessionSpec, SessionState, SnapshotId,
};
use sandplane_protocol::json::{Checked, DeleteQuery, JsonBody};
use sandplane_protocol::{ApiError, ErrorCode, api};
use sandplane_snapshot::check_listable_name;
use sandplane_testpoint::is_bug_planted;

use super::admission::{check_priority_class, reserve_store_wait, reserve_wait};
use super::capacity::propose_vm_start;
use super::checkpoint::wait_for_checkpoint;
use super::commit;
use super::conversions::{describe_session, is_idle_before_archive, read_session, to_api_error};
use super::resume::wait_for_binding;
use super::scope::{get_key, qualify_name};
use super::settings::commit_setting;
use super::wait::{HOST_TIMEOUT, describe_removal, wait_for_archived_save, wait_for_session};
use super::waiters::Priority;
use crate::controllers::expiry::outlast_legacy_timeout;
use crate::controllers::recovery::read_recovered_state;
use crate::controllers::recovery::store_witnesses::check_restored_store;
use crate::controllers::verification::named_snapshots::check_named_snapshot;
use crate::handle::ARCHIVE_TIMEOUT;
use crate::node::Node;
use crate::tombstones::{has_tombstone, write_tombstone_for_reply};

const MAX_METADATA_BYTES: usize = SessionSpec::MAX_METADATA_BYTES;
const MAX_LOOKUP_COUNT: usize = 3;

/// Create a session and start its VM.
#[utoipa::path(
    post, path = "/v1/sessions", request_body = api::CreateSession,
    responses(
        (status = 201, description = "The new session", body = api::Session),
        (status = 200, description = "The same session exists", body = api::Session),
        (status = "default", description = "Error", body = ApiError),
    )
)]
pub(super) async fn create_session(
    State(node): State<Arc<Node>>,
    JsonBody(request): JsonBody<api::CreateSession>,
) -> Result<(StatusCode, Json<api::Session>), ApiError> {
    let api::CreateSession {
        id,
        template,
        tag,
        snapshot,
        memory_bytes,
        disk_bytes,
        metadata,
        max_unsaved_age_seconds,
        rollback_policy,
        network,
        priority,
    } = request;
    // The state machine resolves `template` for the owner of `id`.
    let (id, snapshot) = (qualify_name(&id)?, snapshot.as_ref().map(qualify_name).transpose()?);
    let priority = priority.or(get_key().map(|key| key.priority)).unwrap_or_default();
    let rollback_policy = rollback_policy.or(get_key().and_then(|key| key.rollback_policy));
    let metadata = metadata.unwrap_or_default();
    check_metadata_size(&metadata)?;
    if let Err(error) = check_listable_name(id.as_str())
        && read_recovered_state(&node).await?.get_session(&id).is_none()
    {
        return Err(ErrorCode::InvalidRequest.with_message(error));
    }
    let max_unsaved_age = max_unsaved_age_seconds.map(Duration::from_secs);
    let request = NewSession {
        id: id.clone(),
        template,
        tag,
        snapshot,
        memory_bytes,
        disk_bytes,
        metadata,
        max_unsaved_age,
        rollback_policy,
        candidates: Vec::new(),
        network: network.unwrap_or_default(),
        priority,
    };
    if node.read(|state| state.get_session(&id).is_none_or(|it| it.is_being_created())) {
        check_priority_class(&node, || Some(priority))?;
        reserve_store_wait(&node, priority)?;
    }
    let accepted = propose_creation(&node, &request).await?.map_err(to_api_error)?;
    // A repeat joins a create that is still in progress, and otherwise changes and awaits nothing.
    let existing = node.read(|state| {
        let is_settled = |session: &Arc<Session>| {
            !session.is_being_created()
                && (session.state() != SessionState::Active || session.is_binding_confirmed())
        };
        state
            .get_session(&id)
            .filter(is_settled)
            .map(|session| describe_session(&node, state, &session))
            .transpose()
    })?;
    let is_creating = accepted.is_new
        || (existing.is_none()
            && node.read(|state| {
                state
                    .get_session(&id)
                    .is_some_and(|it| it.saved_id() <= Some(SnapshotId::INHERITED))
            }));
    let session = match existing {
        Some(session) => {
            // Only a VM that has served shows that the create is archived.
            if session.state != SessionState::Active {
                let run_index = node.read(|state| Some(state.get_session(&id)?.get_run_index()));
                node.wait_for_archive(run_index.unwrap_or_default(), ARCHIVE_TIMEOUT).await?;
            }
            session
        }
        None => wait_for_binding(&node, &id, accepted).await?.0,
    };
    if session.dead_reason != Some(DeadReason::Deleted) {
        check_created_session(&node, &request, accepted.is_new)?;
    }
    if is_creating && session.state != SessionState::Active {
        // A resume from here could undo an eviction that followed the answer to a hedge.
        return Err(ErrorCode::CreateInterrupted.with_message(format_args!(
            "session {id} was created, but became {} before its binding was returned",
            session.state
        )));
    }
    Ok((if accepted.is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(session)))
}

/// Fails unless a request like `request` has created its session. After a failed create, another request
/// can take the id before this replica has applied either.
fn check_created_session(
    node: &Node,
    request: &NewSession,
    was_applied: bool,
) -> Result<(), ApiError> {
    let id = &request.id;
    let (is_same, is_deleted) = node.read(|state| {
        let is_deleted =
            state.get_session(id).is_none_or(|it| it.dead_reason() == Some(DeadReason::Deleted));
        (state.is_repeated_create(request), is_deleted)
    });
    if is_same || is_bug_planted("failed_create_returns_other_session") {
        Ok(())
    } else if was_applied || is_deleted {
        // A 4xx would claim that nothing was applied.
        Err(ErrorCode::Unavailable.with_message(format_args!(
            "the create of session {id} has failed, or the session was deleted during the request"
        )))
    } else {
        Err(to_api_error(Refusal::SessionExists(id.clone())))
    }
}

pub(super) fn check_metadata_size(metadata: &BTreeMap<String, String>) -> Result<(), ApiError> {
    let metadata_bytes = SessionSpec::count_metadata_bytes(metadata);
    if metadata_bytes > MAX_METADATA_BYTES {
        return Err(ErrorCode::TooLarge.with_message(format_args!(
            "metadata has {metadata_bytes} bytes, and the limit is {MAX_METADATA_BYTES}"
        )));
    }
    Ok(())
}

/// Commits the creation of a session, unless its id belonged to one whose record was removed.
async fn propose_creation(node: &Node, request: &NewSession) -> Result<Outcome, ApiError> {
    check_restored_store(node, &request.id).await?;
    if let Some(name) = &request.snapshot {
        Box::pin(check_named_snapshot(node, name, &request.id)).await?;
    }
    for _ in 0..MAX_LOOKUP_COUNT {
        let id = &request.id;
        let (is_lookup_needed, removal_index) =
            node.read(|state| (state.may_have_tombstone(id), state.get_required_lookup(id)));
        if is_lookup_needed && has_tombstone(node, id).await? {
            return Ok(Err(Refusal::Dead(DeadReason::Deleted)));
        }
        if node.read(|state| state.get_session(id).is_none_or(|it| it.is_being_created())) {
            reserve_wait(node, id, Priority::Restore)?;
        }
        match propose_vm_start(node, SessionCommand::Create(request.clone(), removal_index)).await?
        {
            Err(Refusal::StaleObservation) => {}
            outcome => return Ok(outcome),
        }
    }
    Err(ErrorCode::Unavailable.with_message("records were removed during each check of the id"))
}

/// Get a session. The read is linearizable, and is not activity.
#[utoipa::path(
    get, path = "/v1/sessions/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "The session", body = api::Session), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_session(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
) -> Result<Json<api::Session>, ApiError> {
    let mut state = read_recovered_state(&node).await?;
    if state.get_session(&id).is_some_and(|session| is_idle_before_archive(&session)) {
        wait_for_archived_save(&node, &id).await?;
        state = node.read(Clone::clone);
    }
    read_session(&node, &state, &id).map(Json)
}

/// Start a forced eviction. The session becomes idle once it is saved.
#[utoipa::path(
    post, path = "/v1/sessions/{id}/evict", params(("id" = String, Path)), request_body = api::ExpectedEpoch,
    responses((status = 202, description = "The session", body = api::Session), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn evict_session(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    JsonBody(request): JsonBody<api::ExpectedEpoch>,
) -> Result<(StatusCode, Json<api::Session>), ApiError> {
    let eviction = commit(&node, SessionCommand::Evict(id.clone(), request.epoch));
    outlast_legacy_timeout(&node, &id, eviction).await?;
    Ok((StatusCode::ACCEPTED, Json(read_after_commit(&node, &id)?)))
}

pub(super) fn read_after_commit(node: &Node, id: &SessionId) -> Result<api::Session, ApiError> {
    node.read(|state| read_session(node, state, id)).map_err(|_| describe_removal(id))
}

/// Save every write that was acknowledged before this call.
#[utoipa::path(
    post, path = "/v1/sessions/{id}/checkpoint", params(("id" = String, Path)), request_body = api::ExpectedEpoch,
    responses((status = 200, description = "The saved session", body = api::Session), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn checkpoint_session(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    JsonBody(request): JsonBody<api::ExpectedEpoch>,
) -> Result<Json<api::Session>, ApiError> {
    reserve_wait(&node, &id, Priority::Upload)?;
    let accepted = commit(&node, SessionCommand::Checkpoint(id.clone(), request.epoch)).await?;
    wait_for_checkpoint(&node, &id, accepted).await.map(Json)
}

/// Set the time without activity after which the session is evicted. Does not resume it.
#[utoipa::path(
    post, path = "/v1/sessions/{id}/idle-timeout", params(("id" = String, Path)), request_body = api::SetIdleTimeout,
    responses((status = 200, description = "The session", body = api::Session), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn set_idle_timeout(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    JsonBody(request): JsonBody<api::SetIdleTimeout>,
) -> Result<Json<api::Session>, ApiError> {
    let timeout = request.seconds.map(Duration::from_secs);
    let create_command =
        |generation| SessionCommand::UpdateIdleTimeout { session: id.clone(), generation, timeout };
    let get_generation = Session::idle_timeout_generation;
    let update = commit_setting(&node, &id, request.generation, get_generation, create_command);
    outlast_legacy_timeout(&node, &id, update).await?;
    read_after_commit(&node, &id).map(Json)
}

/// Set the time within which each write of the sandbox is saved while it is in use. Does not resume it.
#[utoipa::path(
    post, path = "/v1/sessions/{id}/max-unsaved-age", params(("id" = String, Path)), request_body = api::SetMaxUnsavedAge,
    responses((status = 200, description = "The session", body = api::Session), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn set_max_unsaved_age(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    JsonBody(request): JsonBody<api::SetMaxUnsavedAge>,
) -> Result<Json<api::Session>, ApiError> {
    let age = request.seconds.map(Duration::from_secs);
    let create_command =
        |generation| SessionCommand::UpdateMaxUnsavedAge { session: id.clone(), generation, age };
    let get_generation = Session::max_unsaved_age_generation;
    update_setting(&node, &id, request.generation, get_generation, create_command).await.map(Json)
}

/// Replace the conditions under which an idle session is deleted. Restarts a retention. Does not resume it.
#[utoipa::path(
    post, path = "/v1/sessions/{id}/expiry", params(("id" = String, Path)), request_body = api::SetExpiry,
    responses((status = 200, description = "The session", body = api::Session), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn set_expiry(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    JsonBody(request): JsonBody<api::SetExpiry>,
) -> Result<Json<api::Session>, ApiError> {
    let policy = request.expiry.into();
    let create_command =
        |generation| SessionCommand::UpdateExpiryPolicy { session: id.clone(), generation, policy };
    let get_generation = Session::expiry_generation;
    update_setting(&node, &id, request.generation, get_generation, create_command).await.map(Json)
}

/// Like [`commit_setting`], and returns the session.
pub(super) async fn update_setting(
    node: &Node,
    id: &SessionId,
    expected_generation: Option<Generation>,
    get_generation: fn(&Session) -> Generation,
    create_command: impl Fn(Generation) -> SessionCommand,
) -> Result<api::Session, ApiError> {
    commit_setting(node, id, expected_generation, get_generation, create_command).await?;
    read_after_commit(node, id)
}

/// Delete a session for good. Returns once its VM can no longer answer.
#[utoipa::path(
    delete, path = "/v1/sessions/{id}", params(("id" = String, Path), api::DeleteSession),
    responses((status = 204, description = "The session is dead"), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn delete_session(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    DeleteQuery(query): DeleteQuery<api::DeleteSession>,
) -> Result<StatusCode, ApiError> {
    check_restored_store(&node, &id).await?;
    let command = SessionCommand::Delete(id.clone(), query.epoch).into();
    let outcome = node.propose_with_timeout(command, ARCHIVE_TIMEOUT).await?;
    outcome.map_err(to_api_error)?;
    let destruction = wait_for_session(
        &node,
        &id,
        (HOST_TIMEOUT, "the host to destroy the deleted session's VM"),
        |_, session| (!session.has_answering_retired_vm()).then_some(Ok(())),
    );
    // Neither cancels the other, so that the tombstone is written while the host is away.
    let (destruction, tombstone) =
        futures::join!(destruction, write_tombstone_for_reply(&node, &id));
    destruction.and(tombstone).map(|()| StatusCode::NO_CONTENT)
}
