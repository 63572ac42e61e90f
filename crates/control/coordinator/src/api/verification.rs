//! Requesting the verification of a saved snapshot, and waiting for its result.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use http::StatusCode;
use sandplane_lifecycle::{
    CatalogCommand, Integrity, IntegrityCommand, LogIndex, ResumeOptions, SessionId, SnapshotName,
    TemplateName,
};
use sandplane_protocol::json::Checked;
use sandplane_protocol::{ApiError, ErrorCode, api};

use super::commit;
use super::conversions::{describe_session, to_api_error};
use super::wait::{TRANSFER_TIMEOUT, wait_for_session};
use crate::node::Node;
use sandplane_lifecycle::{ClusterState, Refusal};

const AWAITED_EVENT: &str = "the verification of the snapshot";

/// Read the saved snapshot and record its `integrity`. A running VM rewrites a corrupt snapshot.
#[utoipa::path(
    post, path = "/v1/sessions/{id}/verify", params(("id" = String, Path)),
    responses((status = 200, description = "The session", body = api::Session), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn verify_session(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<SessionId>>,
) -> Result<Json<api::Session>, ApiError> {
    let accepted = commit(&node, IntegrityCommand::RequestVerification(id.clone())).await?;
    // A later request, such as a hedge of this one, keeps the snapshot suspect until its own read.
    wait_for_session(&node, &id, (TRANSFER_TIMEOUT, AWAITED_EVENT), |state, session| {
        let is_suspect = session.saved().is_some_and(|it| it.integrity == Integrity::Suspect);
        (session.is_verified_since(accepted.index) && !is_suspect)
            .then(|| describe_session(&node, state, session).map(Json))
    })
    .await
}

/// Report a damaged object of a template. Until a coordinator finds the template intact, each of its
/// VMs stores all of its pages with its next snapshot.
#[utoipa::path(
    post, path = "/v1/templates/{name}/report-damage", params(("name" = String, Path)),
    responses((status = 204, description = "The report is recorded"), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn report_template_damage(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<TemplateName>>,
) -> Result<StatusCode, ApiError> {
    let list_builds = |state: &ClusterState| {
        let builds =
            state.templates().filter(|build| build.name == name || *build.get_upload().0 == name);
        builds.map(|build| build.name.clone()).collect::<Vec<_>>()
    };
    let builds = node.read_linearizable(list_builds).await?;
    if builds.is_empty() {
        return Err(to_api_error(Refusal::UnknownTemplate(name)));
    }
    for build in builds {
        commit(&node, CatalogCommand::ReportTemplateDamage(build)).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Report a damaged object of a named snapshot. Until a coordinator finds the snapshot intact, each create
/// from it reads it first.
#[utoipa::path(
    post, path = "/v1/snapshots/{name}/report-damage", params(("name" = String, Path)),
    responses((status = 204, description = "The report is recorded"), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn report_snapshot_damage(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<SnapshotName>>,
) -> Result<StatusCode, ApiError> {
    let state = node.read_linearizable(Clone::clone).await?;
    if !state.has_version6_rules() {
        return Err(
            ErrorCode::InvalidState.with_message("the cluster has not switched to rules version 6")
        );
    }
    let entry = state.require_snapshot(&name).map_err(to_api_error)?.get_source().entry;
    commit(&node, IntegrityCommand::ReportSnapshotDamage(entry)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Returns once the state holds the result of a read that began after this call, or a snapshot that
/// was rewritten since.
pub(super) async fn verify_saved_snapshot(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let accepted = commit(node, IntegrityCommand::RequestVerification(id.clone())).await?;
    wait_for_verification(node, id, accepted.index, TRANSFER_TIMEOUT).await
}

/// Waits for the pending verification, and requests one only if there is none: each request keeps the
/// snapshot suspect until a later read.
pub(super) async fn join_verification(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    match node.read(|state| state.get_session(id)?.pending_verification()) {
        Some(index) => wait_for_verification(node, id, index, TRANSFER_TIMEOUT).await,
        None => verify_saved_snapshot(node, id).await,
    }
}

/// Verifies the saved snapshot if a resume with `options` would destroy an unsavable VM, which can
/// hold the only intact copy of its pages. The caller has passed a read barrier.
pub(super) async fn verify_rollback_target(
    node: &Node,
    id: &SessionId,
    options: &ResumeOptions,
) -> Result<(), ApiError> {
    let is_required = node.read(|state| {
        state.get_session(id).is_some_and(|session| {
            session.would_discard_unsavable_vm(options) && options.epoch == Some(session.epoch())
        })
    });
    if is_required { verify_saved_snapshot(node, id).await } else { Ok(()) }
}

/// Waits for the end of the verification that was requested at `request_index`.
pub(super) async fn wait_for_verification(
    node: &Node,
    id: &SessionId,
    request_index: LogIndex,
    timeout: Duration,
) -> Result<(), ApiError> {
    wait_for_session(node, id, (timeout, AWAITED_EVENT), |_, session| {
        session.is_verified_since(request_index).then_some(Ok(()))
    })
    .await
}
