//! Moving a running session to another host.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use sandplane_lifecycle::{PlacementCommand, SessionId};
use sandplane_protocol::json::{Checked, JsonBody};
use sandplane_protocol::{ApiError, ErrorCode, api};
use sandplane_testpoint::is_bug_planted;

use super::admission::reserve_wait;
use super::commit;
use super::resume::wait_for_applied_binding;
use super::wait::{TRANSFER_TIMEOUT, wait_for_session};
use super::waiters::Priority;
use crate::node::Node;

/// Move an active session to another host while it runs. Returns once that host serves the new binding.
#[utoipa::path(
    post, path = "/v1/sessions/{id}/migrate", params(("id" = String, Path)), request_body = api::MigrateSession,
    responses((status = 200, description = "The session", body = api::Session), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn migrate_session(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
    JsonBody(api::MigrateSession { epoch, host }): JsonBody<api::MigrateSession>,
) -> Result<Json<api::Session>, ApiError> {
    reserve_wait(&node, &id, Priority::Upload)?;
    let (session, candidates) = (id.clone(), Vec::new());
    let command = PlacementCommand::Migrate { session, epoch, host: host.clone(), candidates };
    commit(&node, command).await?;
    wait_for_session(&node, &id, (TRANSFER_TIMEOUT, "the migration"), |_, session| {
        // After an abort, another migration from `epoch` can have had another destination.
        let has_arrived = match &host {
            Some(host) if !is_bug_planted("r33_migrate_accepts_other_host") => {
                session.host() == Some(host)
            }
            _ => session.has_migrated_from(epoch),
        };
        if has_arrived {
            return Some(Ok(()));
        }
        if session.epoch() == epoch && session.get_migration_vms().is_some() {
            return None;
        }
        // An aborted migration has changed nothing that a client can see.
        Some(Err(match session.get_migration_failure().filter(|_| session.epoch() == epoch) {
            Some(failure) => ErrorCode::InvalidState.with_message(failure),
            None => {
                ErrorCode::Unavailable.with_message("the session's epoch rose during the migration")
            }
        }))
    })
    .await?;
    Ok(Json(wait_for_applied_binding(&node, &id).await?.0))
}
