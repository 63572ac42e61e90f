//! Copying each idle timeout and rollback to the object store, so that no restore reverts it.
//!
//! A request writes the hint before its answer. But it can end before its command takes effect, so each
//! replica also compares the stored hint after applying such a change.

use std::time::Duration;

use futures::{StreamExt, stream};
use sandplane_lifecycle::{DeadReason, RecordHint, SessionId};

use super::wait_for_engine;
use crate::node::Node;

/// Limit on a request's wait. It must not fail, or take long, because the store is down.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_RETRIES: usize = 16;

/// Stores the hint about the committed record of `id`, or leaves that to [`retry_record_hints`].
pub(crate) async fn store_record_hint(node: &Node, id: SessionId) {
    let Some(hint) = get_record_hint(node, &id) else { return };
    let write = async { wait_for_engine(node).await.write_record_hint(&hint).await };
    let result = node.runtime.timeout(WRITE_TIMEOUT, write).await;
    queue_unless_stored(node, hint, matches!(result, Ok(Ok(()))));
}

pub(crate) async fn retry_record_hints(node: &Node) {
    loop {
        let ids = node.changes.unstored_hints.take_all().await;
        // A replica that replays its log has records of sessions whose hints are deleted.
        while node.replica.read_barrier().await.is_err() {
            node.runtime.sleep(RETRY_DELAY).await;
        }
        stream::iter(ids)
            .for_each_concurrent(MAX_CONCURRENT_RETRIES, |id| repair_record_hint(node, id))
            .await;
        node.runtime.sleep(RETRY_DELAY).await;
    }
}

async fn repair_record_hint(node: &Node, id: SessionId) {
    let Some(hint) = get_record_hint(node, &id) else { return };
    let merge = async { wait_for_engine(node).await.merge_record_hint(hint.clone()).await };
    let result = node.runtime.timeout(RETRY_TIMEOUT, merge).await;
    queue_unless_stored(node, hint, matches!(result, Ok(Ok(()))));
}

fn get_record_hint(node: &Node, id: &SessionId) -> Option<RecordHint> {
    let session = node.read(|state| state.get_session(id))?;
    (session.dead_reason() != Some(DeadReason::Deleted)).then(|| session.to_record_hint())
}

fn queue_unless_stored(node: &Node, hint: RecordHint, is_written: bool) {
    // Its PUT may have replaced that of a later update.
    if !is_written || get_record_hint(node, &hint.session).as_ref() != Some(&hint) {
        node.changes.unstored_hints.insert(hint.session);
    }
}
