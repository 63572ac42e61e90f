//! Telling a host which snapshots may need a pinned pack that the store lacks or has damaged.

use sandplane_lifecycle::{ClusterState, Refusal, SnapshotOrigin, SnapshotRef};
use sandplane_protocol::{ApiError, ErrorCode};

use crate::node::Node;

/// Answers [`HostRequest::FindRoots`](sandplane_protocol::host_stream::HostRequest::FindRoots). A stale
/// answer could end the pin of the only intact copy.
pub(super) async fn find_roots(
    node: &Node,
    writer: &SnapshotOrigin,
) -> Result<Option<Vec<SnapshotRef>>, ApiError> {
    node.read_linearizable(|state| {
        if state.recovery_phase().is_some() || state.is_log_lost() {
            return Err(ErrorCode::Unavailable.with_message(Refusal::Recovering));
        }
        Ok(list_roots(state, writer))
    })
    .await?
}

fn list_roots(state: &ClusterState, writer: &SnapshotOrigin) -> Option<Vec<SnapshotRef>> {
    let session = match writer {
        SnapshotOrigin::Session { session, .. } => session,
        // A build needs all of its objects until its collection is approved.
        SnapshotOrigin::Template { name, upload_id, .. } => {
            return state.is_upload_abandoned(name, *upload_id).then(Vec::new);
        }
    };
    let mut roots = match state.get_record(session) {
        Some(record) => record.retention()?.roots().to_vec(),
        None => Vec::new(),
    };
    for loan in state.list_loans(session) {
        roots.extend(loan.roots?);
    }
    Some(roots)
}
