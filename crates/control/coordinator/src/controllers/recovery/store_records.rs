//! Writing what a restore from an earlier backup needs to know about templates, and about the sessions
//! of earlier releases.

use std::time::Duration;

use futures::{TryStreamExt, stream};
use sandplane_lifecycle::{
    ClusterState, DeadReason, Refusal, SessionId, SessionState, Template, TemplateName,
};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_snapshot::{SnapshotEngine, check_listable_name};

use super::{RecoveryError, check_marker, wait_for_engine};
use crate::api::conversions::to_api_error;
use crate::node::Node;
use crate::tombstones::{has_tombstone, write_tombstone};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_REQUESTS: usize = 16;
/// Limits each store step of a template's registration. A step sends up to five sequential requests, and
/// a retry repeats all of them, so a store that needs longer than this registers no template.
pub(crate) const TEMPLATE_STEP_TIMEOUT: Duration = Duration::from_secs(150);

/// Writes the record of `template`, whose registration is committed.
pub(crate) async fn write_template_record(
    node: &Node,
    template: &Template,
) -> Result<(), ApiError> {
    let floor = node.read(ClusterState::get_counter_floor);
    let write = async {
        let engine = wait_for_engine(node).await;
        engine.write_template_record(template, floor).await.map_err(|error| error.to_string())
    };
    let result = node.runtime.timeout(TEMPLATE_STEP_TIMEOUT, write).await;
    result.unwrap_or_else(|error| Err(error.to_string())).map_err(|error| {
        ErrorCode::Unavailable.with_message(format_args!(
            "template {} is registered, but the object store has not recorded that yet: {error}",
            template.name
        ))
    })
}

/// Writes the records that an earlier release or an interrupted request has omitted, when this replica
/// first leads.
pub(crate) async fn write_missing_records(node: &Node, engine: &SnapshotEngine) {
    loop {
        while node.replica.leader_term().is_none()
            || !node.is_ready()
            || node.read(ClusterState::store_id).is_none()
        {
            node.runtime.sleep(POLL_INTERVAL).await;
        }
        let Err(error) = try_write_missing_records(node, engine).await else { return };
        tracing::warn!(%error, "cannot complete the object store's records; retrying");
        node.runtime.sleep(RETRY_DELAY).await;
    }
}

async fn try_write_missing_records(
    node: &Node,
    engine: &SnapshotEngine,
) -> Result<(), RecoveryError> {
    let state = node.read(Clone::clone);
    let templates: Vec<_> = state.templates().cloned().collect();
    let is_unlisted = |id: &&SessionId| check_listable_name(id.as_str()).is_err();
    let unlisted_ids: Vec<_> = state.list_session_ids().filter(is_unlisted).cloned().collect();
    let deleted_ids: Vec<_> = (state.list_sessions(Some(SessionState::Dead), None, None))
        .filter(|session| session.dead_reason() == Some(DeadReason::Deleted))
        .map(|session| Ok(session.id().clone()))
        .collect();
    drop(state);
    for template in templates {
        write_template_record(node, &template).await?;
    }
    for id in unlisted_ids {
        // Some stores omit its earlier directory from listings. The floor 0 voids no tombstone.
        engine.write_live_note(&id, 0).await?;
    }
    let ensure_tombstone = async |id: SessionId| match has_tombstone(node, &id).await? {
        true => Ok(()),
        false => write_tombstone(node, &id).await,
    };
    Ok(stream::iter(deleted_ids)
        .try_for_each_concurrent(MAX_CONCURRENT_REQUESTS, ensure_tombstone)
        .await?)
}

/// Fails if the cluster from whose backup this one was restored has abandoned the upload since.
pub(crate) async fn check_upload_after_restore(
    node: &Node,
    name: &TemplateName,
    upload_id: u64,
) -> Result<(), ApiError> {
    let state = node.read_linearizable(ClusterState::clone).await?;
    if state.recovery_phase().is_some() {
        return Err(to_api_error(Refusal::Recovering));
    }
    if state.get_counter_floor() == 0 || state.templates().any(|it| it.name == *name) {
        return Ok(());
    }
    let read = async {
        let engine = wait_for_engine(node).await;
        check_marker(engine).await?;
        Ok::<_, RecoveryError>(engine.is_upload_abandoned(name, upload_id).await?)
    };
    let result = node.runtime.timeout(TEMPLATE_STEP_TIMEOUT, read).await;
    match result.map_err(|it| it.to_string()).and_then(|it| it.map_err(|it| it.to_string())) {
        Ok(false) => Ok(()),
        Ok(true) => Err(to_api_error(Refusal::UploadAbandoned(name.clone()))),
        Err(error) => Err(ErrorCode::Unavailable.with_message(format_args!(
            "cannot check in the object store whether the upload of {name} was deleted: {error}"
        ))),
    }
}
