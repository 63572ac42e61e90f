//! Forking a session (R36).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use futures::future::{join, try_join};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use http::StatusCode;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{
    CatalogCommand, Epoch, ForkRequest, LogIndex, PriorityClass, SavePoint, SessionId,
};
use sandplane_protocol::json::{Checked, JsonBody};
use sandplane_protocol::{ApiError, ErrorCode, api};
use sandplane_snapshot::check_listable_name;

use super::checkpoint::{save_for_entry, to_entry_error};
use super::conversions::{is_idle_before_archive, to_api_error};
use super::replies::SessionJson;
use super::resume::{ResumeError, ResumeRequest, resume};
use super::scope::{qualify_name, to_visible_name};
use super::sessions::{check_metadata_size, read_after_commit};
use super::wait::wait_for_archived_save;
use crate::catalog_records::store_fork_record;
use crate::controllers::recovery::read_recovered_state;
use crate::handle::ARCHIVE_TIMEOUT;
use crate::node::Node;
use crate::tombstones::{has_tombstone, record_lookup};

const MAX_CONCURRENT_LOOKUPS: usize = 128;
const MAX_CONCURRENT_STARTS: usize = 128;

/// Every field of [`api::ForkSession`]. A later field does not change the encoding while it has its default,
/// so a repeat has the same hash after an upgrade.
#[derive(Numbered)]
struct ForkBody {
    #[tag(1)]
    ids: BTreeSet<SessionId>,
    #[tag(2)]
    metadata: Option<BTreeMap<String, String>>,
    #[tag(3)]
    idle_timeout_seconds: Option<u64>,
    #[tag(4)]
    priority: Option<PriorityClass>,
    #[tag(5)]
    idle: bool,
    #[tag(6)]
    epoch: Option<Epoch>,
}

impl ForkBody {
    fn compute_hash(&self) -> u64 {
        let hash = blake3::hash(&postcard::to_vec(self).expect("the fields are encodable"));
        u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

/// Create sessions that begin with this one's memory and disk. They have every write that was
/// acknowledged before this call, and are saved when it returns.
#[utoipa::path(
    post, path = "/v1/sessions/{id}/fork", params(("id" = String, Path)), request_body = api::ForkSession,
    responses(
        (status = 201, description = "The new sessions", body = api::Forks),
        (status = 200, description = "An earlier fork of this session has created them", body = api::Forks),
        (status = "default", description = "Error", body = ApiError),
    )
)]
pub(super) async fn fork_session(
    State(node): State<Arc<Node>>,
    Checked(Path(parent)): Checked<Path<SessionId>>,
    JsonBody(mut request): JsonBody<api::ForkSession>,
) -> Result<(StatusCode, SessionJson<api::Forks>), ApiError> {
    request.ids = request.ids.iter().map(qualify_name).collect::<Result<_, _>>()?;
    request.metadata.iter().try_for_each(check_metadata_size)?;
    for id in &request.ids {
        check_listable_name(id.as_str())
            .map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
    }
    let is_new = create_children(&node, &parent, &request).await?;
    let started_ids = if request.idle { Vec::new() } else { request.ids.clone() };
    let start = async |id: SessionId| {
        start_child(&node, &id).await.err().map(|error| (to_visible_name(&id), error))
    };
    let results = stream::iter(started_ids).map(start).buffer_unordered(MAX_CONCURRENT_STARTS);
    let (results, record_result) =
        join(results.collect::<Vec<_>>().boxed(), store_fork_record(&node, &request.ids).boxed())
            .await;
    record_result?;
    let start_errors = results.into_iter().flatten().collect();
    let mut sessions = Vec::new();
    for id in &request.ids {
        sessions.push(read_archived_child(&node, id).await?);
    }
    let status = if is_new { StatusCode::CREATED } else { StatusCode::OK };
    Ok((status, SessionJson(api::Forks { sessions, start_errors })))
}

/// Commits the fork, and returns `false` if an earlier request has.
async fn create_children(
    node: &Node,
    parent: &SessionId,
    request: &api::ForkSession,
) -> Result<bool, ApiError> {
    let api::ForkSession { ids, metadata, idle_timeout_seconds, priority, idle, epoch } =
        request.clone();
    let state = read_recovered_state(node).await?;
    let body = ForkBody {
        ids: ids.iter().cloned().collect(),
        metadata: metadata.clone(),
        idle_timeout_seconds,
        priority,
        idle,
        epoch,
    };
    let request = ForkRequest {
        // These two are set before the commit.
        point: SavePoint { session: parent.clone(), index: LogIndex::default(), rollback_count: 0 },
        lookup_index: None,
        ids: ids.clone(),
        metadata,
        idle_timeout: idle_timeout_seconds.map(Duration::from_secs),
        priority,
        body_hash: state.has_version6_rules().then(|| body.compute_hash()),
    };
    let is_repeat = || node.read(|state| state.is_repeated_fork(&request)).map_err(to_api_error);
    if ids.len() <= ForkRequest::MAX_CHILD_COUNT
        && ids.iter().any(|id| state.get_session(id).is_some())
    {
        // The records of the other children may have been removed.
        look_up_ids(node, &ids).await?;
    }
    drop(state);
    if is_repeat()? {
        return Ok(false);
    }
    let lookups = async {
        let index = look_up_ids(node, &ids).await?;
        is_repeat().map(|_| index)
    };
    let (lookup_index, point) = try_join(lookups, save_for_entry(node, parent, epoch)).await?;
    let command = CatalogCommand::Fork(ForkRequest { point, lookup_index, ..request.clone() });
    let is_new = node.propose(command).await?.map_err(to_entry_error)?.is_new;
    if !is_new {
        // Before rules version 6, the command compares only the ids.
        is_repeat()?;
    }
    Ok(is_new)
}

/// Gives each of `ids` that has a tombstone its deleted record back. Returns the index of the latest
/// removal of records before that.
async fn look_up_ids(node: &Node, ids: &[SessionId]) -> Result<Option<LogIndex>, ApiError> {
    let (removal_index, unknown_ids) = node.read(|state| {
        let unknown_ids = ids.iter().filter(|id| state.may_have_tombstone(id)).cloned().map(Ok);
        (state.get_removal_index(), unknown_ids.collect::<Vec<_>>())
    });
    let look_up = async |id: SessionId| {
        if has_tombstone(node, &id).await? {
            record_lookup(node, &id).await?;
            if node.read(|state| state.get_session(&id).is_none()) {
                return Err(
                    ErrorCode::SessionDead.with_message(format_args!("session {id} was deleted"))
                );
            }
        }
        Ok(())
    };
    stream::iter(unknown_ids)
        .try_for_each_concurrent(MAX_CONCURRENT_LOOKUPS, look_up)
        .boxed()
        .await?;
    Ok(removal_index)
}

/// Resumes a child, unless it is deleted or was evicted since the fork.
async fn start_child(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let child = node.read(|state| state.get_session(id)).filter(|child| child.is_new_fork());
    let Some(child) = child else { return Ok(()) };
    match resume(node, id, ResumeRequest::with_eviction_count(child.eviction_count())).await {
        Err(ResumeError::Other(error)) => Err(error),
        Ok(_) | Err(ResumeError::LaterEviction(_) | ResumeError::UnreadLoss(_)) => Ok(()),
    }
}

/// Describes a child once its creation is archived (R29).
async fn read_archived_child(node: &Node, id: &SessionId) -> Result<api::Session, ApiError> {
    if let Some(child) = node.read(|state| state.get_session(id)) {
        node.wait_for_archive(child.get_run_index(), ARCHIVE_TIMEOUT).await?;
        if child.get_archived_snapshot().is_none() || is_idle_before_archive(&child) {
            wait_for_archived_save(node, id).await?;
        }
    }
    read_after_commit(node, id)
}
