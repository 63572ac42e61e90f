//! Keeping a session from expiring while its client's requests wait or fail (R42).

use std::collections::BTreeSet;
use std::pin::pin;

use futures::{StreamExt, future, stream};
use parking_lot::Mutex;
use sandplane_lifecycle::{Session, SessionCommand, SessionId};

use super::POLL_INTERVAL;
use crate::node::Node;

/// Failed requests are often a sign of overload, so few of their commands are open at a time.
const MAX_OPEN_POSTPONEMENTS: usize = 16;

/// The expiring sessions for which a request has failed through no fault of its client.
#[derive(Default)]
pub(crate) struct FailedRequests(Mutex<BTreeSet<SessionId>>);

fn is_postponable(node: &Node, id: &SessionId, condition: fn(&Session) -> bool) -> bool {
    node.read(|state| {
        state.allows_expiry() && state.get_session(id).is_some_and(|it| condition(&it))
    })
}

/// Restarts the timeout and the retention of session `id` soon. It does not wait, so a refusal stays cheap.
pub(crate) fn record_failed_request(node: &Node, id: SessionId) {
    if is_postponable(node, &id, Session::is_expiry_postponable) {
        node.failed_requests.0.lock().insert(id);
    }
}

/// Commits the results of [`record_failed_request`]. It never returns.
pub(super) async fn postpone_failed_requests(node: &Node) {
    loop {
        node.runtime.sleep(POLL_INTERVAL / 2).await;
        let ids = std::mem::take(&mut *node.failed_requests.0.lock());
        let postpone = async |id: SessionId| {
            if node.propose(SessionCommand::PostponeExpiry(id.clone())).await.is_err() {
                record_failed_request(node, id);
            }
        };
        stream::iter(ids).for_each_concurrent(MAX_OPEN_POSTPONEMENTS, postpone).await;
    }
}

/// Restarts the retention or timeout of an idle session that a client is trying to resume.
pub(crate) async fn postpone_expiry(node: &Node, id: &SessionId) {
    if is_postponable(node, id, |session| session.get_expiry_time().is_some()) {
        // It fails only in an outage, which delays the expiry too.
        node.propose(SessionCommand::PostponeExpiry(id.clone())).await.ok();
    }
}

/// Keeps session `id` from expiring until `request` ends.
pub(crate) async fn postpone_expiry_during<T>(
    node: &Node,
    id: &SessionId,
    request: impl Future<Output = T>,
) -> T {
    let session = node.read(|state| state.get_session(id));
    let has_expiry = session.is_some_and(|it| it.expiry_policy() != Default::default());
    let postponements = async {
        if !has_expiry {
            return future::pending().await;
        }
        loop {
            node.runtime.sleep(POLL_INTERVAL / 2).await;
            Box::pin(postpone_expiry(node, id)).await;
        }
    };
    future::select(pin!(request), pin!(postponements)).await.factor_first().0
}
