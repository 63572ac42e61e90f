//! Looking for lost activations at the upgrade from a release without store ids.
//!
//! Its hosts have no log position and its bucket has no archive, so only a VM's objects show that the
//! replicas' disks were rolled back. The check precedes the first timeline, because an archive that
//! began with such a log would hide the loss from a recovery.

use futures::{StreamExt, TryStreamExt, stream};
use sandplane_lifecycle::{
    ClusterState, RecoveryCommand, Refusal, Session, SessionId, SessionState, VmId,
};
use sandplane_protocol::ErrorCode;
use sandplane_snapshot::SnapshotEngine;

use super::store_binding::BindingError;
use crate::node::Node;

const MAX_CONCURRENT_LISTINGS: usize = 64;

/// Returns the sessions whose starting VMs [`check_unarchived_starts`] has yet to compare.
pub(super) fn list_unarchived_starts(state: &ClusterState) -> Vec<SessionId> {
    if state.store_id().is_some() || state.recovery_phase().is_some() {
        return Vec::new();
    }
    let sessions = state.list_sessions(Some(SessionState::Resuming), None, None);
    sessions.map(|session| session.id().clone()).collect()
}

/// Starts a recovery, and fails, if the store has an object of a VM that the log has not activated.
pub(super) async fn check_unarchived_starts(
    node: &Node,
    engine: &SnapshotEngine,
    state: &ClusterState,
) -> Result<(), BindingError> {
    let listings = stream::iter(list_unarchived_starts(state))
        .map(|id| engine.list_stored_session(id))
        .buffer_unordered(MAX_CONCURRENT_LISTINGS);
    for listed in listings.try_collect::<Vec<_>>().await? {
        if let Some((session, writer)) =
            state.get_session(&listed.id).zip(listed.get_newest_writer())
            && is_activation_lost(&session, writer.vm)
        {
            tracing::error!(session = %listed.id, "the store has objects of a VM that the log lacks; {}", Refusal::LogLost);
            node.propose(RecoveryCommand::RecordLostLog(state.get_counter_floor())).await?.ok();
            return Err(ErrorCode::Unavailable.with_message(Refusal::LogLost).into());
        }
    }
    Ok(())
}

/// `session` is resuming, and a new agent may have replaced its starting VM already.
fn is_activation_lost(session: &Session, writer: VmId) -> bool {
    let first_unsaved_vm = session.saved_id().map_or(session.epoch().0, |id| id.vm.0 + 1);
    !session.is_rollback_required() && writer.0 >= first_unsaved_vm
}
