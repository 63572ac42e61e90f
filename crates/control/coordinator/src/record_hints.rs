//! Copying each idle timeout and rollback to the object store, so that no restore reverts it.

use std::time::Duration;

use futures::{StreamExt, stream};
use sandplane_lifecycle::{DeadReason, SessionId};

use crate::node::Node;
use crate::recovery::wait_for_engine;

/// Limit on a request's wait. It must not fail, or take long, because the store is down.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_RETRIES: usize = 16;

/// Stores the hint about the committed record of `id`, or leaves that to [`retry_record_hints`].
pub(crate) async fn store_record_hint(node: &Node, id: SessionId) {
    write_or_queue_hint(node, id, WRITE_TIMEOUT).await;
}

pub(crate) async fn retry_record_hints(node: &Node) {
    loop {
        stream::iter(node.changes.unstored_hints.take_all().await)
            .for_each_concurrent(MAX_CONCURRENT_RETRIES, |id| {
                write_or_queue_hint(node, id, RETRY_TIMEOUT)
            })
            .await;
        node.runtime.sleep(RETRY_DELAY).await;
    }
}

async fn write_or_queue_hint(node: &Node, id: SessionId, timeout: Duration) {
    let get_hint = || {
        let session = node.read(|state| state.get_session(&id))?;
        (session.dead_reason() != Some(DeadReason::Deleted)).then(|| session.to_record_hint())
    };
    let Some(hint) = get_hint() else { return };
    let write = async { wait_for_engine(node).await.write_record_hint(&hint).await };
    let result = node.runtime.timeout(timeout, write).await;
    // This PUT may have replaced that of a later update.
    if !matches!(result, Ok(Ok(()))) || get_hint() != Some(hint) {
        node.changes.unstored_hints.insert(id);
    }
}
