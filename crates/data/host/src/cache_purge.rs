//! Removing deleted sessions from the cache.
//!
//! The host asks about what it has cached, so no coordinator tracks caches, and a host that missed
//! a delete needs no other recovery.

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::SessionId;
use sandplane_protocol::host_stream::{MAX_QUERIED_SESSIONS, RequestFailure};
use sandplane_runtime::Backoff;
use sandplane_snapshot::ObjectCache;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::host::Host;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Purges the cache at once, and then at least every `cache_purge_interval`.
pub(crate) async fn run_cache_purges(host: Arc<Host>, cache: Arc<ObjectCache>) {
    let (runtime, config) = (&host.runtime, &host.config);
    cache.remove_other_clusters(&host.identity.cluster).await;
    let ignored_sessions = match is_bug_planted("r16_cache_forgets_sessions_at_restart") {
        true => cache.list_sessions(),
        false => Vec::new(),
    };
    // Its jitter spreads the calls of hosts that started together.
    let mut interval = Backoff::new(config.cache_purge_interval, config.cache_purge_interval);
    let mut retry_backoff = None;
    // Hosts start at random replicas, and each keeps its own until that fails.
    let mut replica_index = usize::from(runtime.random_u64() as u16);
    loop {
        let mut sessions = cache.list_sessions();
        sessions.retain(|session| !ignored_sessions.contains(session));
        if let Err(error) = purge_sessions(&host, replica_index, &cache, &sessions).await {
            let backoff = retry_backoff.get_or_insert_with(|| {
                tracing::warn!(%error, "cannot ask which cached sessions are deleted; retrying");
                Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY)
            });
            replica_index += 1;
            backoff.wait(runtime).await;
            continue;
        }
        if is_bug_planted("r16_cache_keeps_deleted_session") {
            return;
        }
        retry_backoff = None;
        interval.wait(runtime).await;
        cache.remove_orphaned_files().await;
    }
}

/// Removes the files of those of `sessions` that are deleted.
async fn purge_sessions(
    host: &Host,
    replica_index: usize,
    cache: &ObjectCache,
    sessions: &[SessionId],
) -> Result<(), RequestFailure> {
    for batch in sessions.chunks(MAX_QUERIED_SESSIONS) {
        let deleted_sessions =
            host.link.find_deleted_sessions(replica_index, batch.to_vec(), CALL_TIMEOUT).await?;
        if !deleted_sessions.is_empty() {
            record_coverage("deleted_session_purged");
            cache.remove_sessions(&deleted_sessions).await;
        }
    }
    Ok(())
}
