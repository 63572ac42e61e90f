//! Waiting for hosts to carry out a committed command.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use sandplane_lifecycle::{ClusterState, Session, SessionId};
use sandplane_protocol::{ApiError, ErrorCode};

use super::admission::{begin_store_wait, begin_wait};
use super::waiters::Priority;
use crate::handle::ARCHIVE_TIMEOUT;
use crate::node::Node;

/// Limit on waiting for a host to answer a message.
pub(super) const HOST_TIMEOUT: Duration = Duration::from_secs(5);
/// Limit on waiting for a restore or an upload. The transfer itself continues, and a repeated
/// request waits for it again.
pub(super) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(600);
const QUORUM_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Wakes the waiting requests while the replica has no contact with a quorum. A congested wave has
/// thousands of them for many minutes, so they have no timers of their own.
pub(crate) async fn watch_quorum(node: Arc<Node>) {
    loop {
        node.runtime.sleep(QUORUM_CHECK_INTERVAL).await;
        if !node.replica.is_ready() {
            node.changes.notify_all_sessions();
        }
    }
}

/// Returns the error for a record that was removed after the request's commit. A 404 would claim
/// that nothing was applied.
pub(super) fn describe_removal(id: &SessionId) -> ApiError {
    ErrorCode::Unavailable
        .with_message(format_args!("session {id} was deleted and removed during the request"))
}

/// Waits until the snapshot that `id` has recorded now is archived (R29).
pub(super) async fn wait_for_archived_save(node: &Node, id: &SessionId) -> Result<(), ApiError> {
    let recorded_id = node.read(|state| state.get_record(id)?.saved_id());
    let limit = (ARCHIVE_TIMEOUT, "the object store to archive the record of the snapshot");
    let is_archived = |_: &ClusterState, session: &Session| {
        let archived_id = session.get_archived_snapshot().map(|saved| saved.id);
        (!session.is_save_unarchived() || archived_id >= recorded_id).then_some(Ok(()))
    };
    wait_for_change(node, id, limit, |_| true, is_archived).await
}

/// Calls `check` after each change of the session until it returns `Some`.
///
/// The local state includes the caller's command and only committed entries, so whatever `check`
/// sees held at some instant during the request. A timeout or a lost quorum
/// gives `unavailable`. The request's permit is released once it has to wait.
pub(super) async fn wait_for_session<T>(
    node: &Node,
    id: &SessionId,
    limit: (Duration, &str),
    check: impl Fn(&ClusterState, &Session) -> Option<Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let awaits_archive = |session: &Session| session.get_run_index() > node.archive.get_index();
    wait_for_change(node, id, limit, awaits_archive, check).await
}

/// Like [`wait_for_session`]. It counts as a wait for the store while the session `awaits_archive`.
async fn wait_for_change<T>(
    node: &Node,
    id: &SessionId,
    (timeout, awaited): (Duration, &str),
    awaits_archive: impl Fn(&Session) -> bool,
    check: impl Fn(&ClusterState, &Session) -> Option<Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let unavailable = |cause: &dyn std::fmt::Display| {
        ErrorCode::Unavailable.with_message(format_args!("while waiting for {awaited}: {cause}"))
    };
    let watch = node.changes.watch_session(id);
    let wait = async {
        let priority = if timeout > HOST_TIMEOUT { Priority::Upload } else { Priority::Restore };
        loop {
            let change = watch.wait_for_change();
            let result = node.read(|state| match state.get_record(id) {
                Some(session) => check(state, &session),
                None => Some(Err(describe_removal(id))),
            });
            if let Some(result) = result {
                return result;
            }
            let session = node.read(|state| state.get_record(id));
            let is_store_wait = session.is_some_and(|session| awaits_archive(&session));
            if is_store_wait {
                begin_store_wait()?;
            } else {
                begin_wait(node, id, priority);
            }
            if !node.replica.is_ready() {
                node.replica.read_barrier().await.map_err(|error| unavailable(&error))?;
            }
            if is_store_wait {
                let progress = node.archive.wait_for_position_after(node.archive.get_position());
                select(pin!(change), pin!(progress)).await;
            } else {
                change.await;
            }
        }
    };
    node.runtime.timeout(timeout, wait).await.map_err(|elapsed| unavailable(&elapsed))?
}
