//! Making an evict call or an update of the timeout win before the switch to rules version 6 (R42).
//!
//! Those rules mark a session whose timeout has ended, and neither command clears the mark. A leader of release
//! 0cb8704b deletes a marked session at once, and the switch starts its timeout again.

use std::sync::Arc;

use futures::channel::oneshot;
use sandplane_lifecycle::{ClusterState, ExpiryPolicy, SessionCommand, SessionId};
use sandplane_protocol::{ApiError, ErrorCode};

use crate::node::Node;

/// Runs `request`, and then keeps session `id` until its next resume if its timeout has ended under the former rules.
pub(crate) async fn outlast_legacy_timeout<T>(
    node: &Arc<Node>,
    id: &SessionId,
    request: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let had_version6_rules = node.read(ClusterState::has_version6_rules);
    let output = request.await?;
    let session = node.read(|state| state.get_session(id));
    if had_version6_rules || session.is_none_or(|it| !it.expiry_policy().deletes_on_timeout) {
        return Ok(output);
    }
    // The policy must be restored even if the client stops waiting.
    let ((sender, receiver), node_copy, id) = (oneshot::channel(), node.clone(), id.clone());
    node.runtime.spawn_detached(async move {
        sender.send(clear_mark(&node_copy, id).await).ok();
    });
    receiver.await.map_err(|error| ErrorCode::Unavailable.with_message(error))??;
    Ok(output)
}

/// Turns the policy off and on. A failure between the two leaves it off, which keeps the session.
async fn clear_mark(node: &Node, id: SessionId) -> Result<(), ApiError> {
    let read_session = || node.read(|state| state.get_session(&id));
    let commit = async |command| {
        let outcome = node.propose(command).await?;
        outcome.map(drop).map_err(|refusal| ErrorCode::Unavailable.with_message(refusal))
    };
    // The end of an idle eviction writes the mark, and that of a forced one does not.
    if let Some(session) = read_session().filter(|it| it.has_idle_eviction()) {
        commit(SessionCommand::Evict(id.clone(), session.epoch())).await?;
    }
    let Some(session) = read_session().filter(|it| it.has_pending_timeout()) else { return Ok(()) };
    let create_update = |generation, policy| SessionCommand::UpdateExpiryPolicy {
        session: id.clone(),
        generation,
        policy,
    };
    let (generation, policy) = (session.expiry_generation(), session.expiry_policy());
    // It waits for no archive, so that a store outage cannot separate the two.
    let removal = create_update(generation, ExpiryPolicy { deletes_on_timeout: false, ..policy });
    let outcome = node.replica.propose(removal.into()).await?;
    outcome.map_err(|refusal| ErrorCode::Unavailable.with_message(refusal))?;
    commit(create_update(generation.next(), policy)).await
}
