//! Keeping a session from expiring while its client's requests wait or fail (R42).

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, future, stream};
use parking_lot::Mutex;
use sandplane_lifecycle::{Session, SessionCommand, SessionId};

use super::POLL_INTERVAL;
use crate::node::Node;

/// Failed requests are often a sign of overload, so few of their commands are open at a time.
const MAX_OPEN_POSTPONEMENTS: usize = 16;
/// A quarter of the shortest timeout or retention.
const MIN_POSTPONEMENT_INTERVAL: Duration = Duration::from_millis(250);
/// Another call can shorten the timeout meanwhile.
const MAX_POSTPONEMENT_INTERVAL: Duration = Duration::from_secs(5);

/// The expiring sessions for which a request is slow, or has failed through no fault of its client.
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

/// Restarts the timeout and the retention of session `id` periodically while a slow `call` is open, and at its end.
/// The command of a fast one has restarted them, if it is a use.
pub(crate) async fn postpone_expiry_after<T>(
    node: &Node,
    id: SessionId,
    call: impl Future<Output = T>,
) -> T {
    let mut is_slow = false;
    let postponements = async {
        let mut delay = MIN_POSTPONEMENT_INTERVAL;
        loop {
            node.runtime.sleep(delay).await;
            is_slow = true;
            record_failed_request(node, id.clone());
            delay = compute_postponement_interval(node, &id);
        }
    };
    let output = future::select(pin!(call), pin!(postponements)).await.factor_first().0;
    if is_slow {
        record_failed_request(node, id);
    }
    output
}

fn compute_postponement_interval(node: &Node, id: &SessionId) -> Duration {
    let session = node.read(|state| state.get_session(id));
    let timeout = session.as_ref().and_then(|session| session.idle_timeout());
    let retention = session.and_then(|session| session.expiry_policy().retention);
    let period = timeout
        .unwrap_or(node.config.timeouts.idle_timeout)
        .min(retention.unwrap_or(Duration::MAX));
    (period / 4).clamp(MIN_POSTPONEMENT_INTERVAL, MAX_POSTPONEMENT_INTERVAL)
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
    if is_postponable(node, id, Session::has_scheduled_deletion) {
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
