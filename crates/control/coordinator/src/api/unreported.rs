//! Looking for a lost VM's unreported snapshot before a rollback gives up its writes (R23).

use sandplane_lifecycle::{ClusterState, IntegrityCommand, ResumeOptions, SessionId};
use sandplane_protocol::{ApiError, ErrorCode};

use super::commit;
use crate::STORE_TIMEOUT;
use crate::controllers::recovery::{read_recovered_state, wait_for_engine};
use crate::node::Node;
use crate::tombstones::check_store_with_timeout;

/// Records that snapshot if a resume with `options` would roll session `id` back, or find it dead.
pub(super) async fn record_unreported_snapshot(
    node: &Node,
    id: &SessionId,
    options: &ResumeOptions,
) -> Result<(), ApiError> {
    let is_required = |state: &ClusterState| {
        state
            .get_session(id)
            .is_some_and(|session| state.requires_unreported_lookup(&session, options))
    };
    // The client may have read a loss that this replica has yet to apply.
    let known_epoch = node.read(|state| Some(state.get_session(id)?.epoch()));
    let is_lookup_required = match options.epoch.or(options.loss_epoch) > known_epoch {
        true => is_required(&Box::pin(read_recovered_state(node)).await?),
        false => node.read(is_required),
    };
    // The box keeps the future of an ordinary resume small.
    if is_lookup_required { Box::pin(look_up_snapshot(node, id)).await } else { Ok(()) }
}

async fn look_up_snapshot(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let to_error = |cause: &dyn std::fmt::Display| {
        ErrorCode::Unavailable.with_message(format_args!(
            "cannot check in the object store whether session {id} has a later snapshot: {cause}"
        ))
    };
    let read = async { wait_for_engine(node).await.read_unreported_hint(id).await };
    let hint = node.runtime.timeout(STORE_TIMEOUT, read).await.map_err(|error| to_error(&error))?;
    let hint = hint.map_err(|error| to_error(&error))?.filter(|hint| {
        node.read(|state| {
            state.get_session(id).is_some_and(|it| state.can_record_unreported_snapshot(&it, hint))
        })
    });
    let Some(hint) = hint else { return Ok(()) };
    // The hint may be in a copy of the bucket, and the snapshot only there.
    check_store_with_timeout(node, wait_for_engine(node).await).await?;
    let command =
        IntegrityCommand::RecordUnreportedSnapshot { session: id.clone(), hint: hint.into() };
    commit(node, command).await.map(drop)
}
