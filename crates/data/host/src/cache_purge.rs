//! Removing deleted sessions from the cache.
//!
//! The host asks about what it has cached, so no coordinator tracks caches, and a host that missed
//! a delete needs no other recovery.

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::SessionId;
use sandplane_protocol::node::FindDeletedSessions;
use sandplane_protocol::rpc::{RpcClient, RpcError};
use sandplane_runtime::Backoff;
use sandplane_snapshot::ObjectCache;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::coordinator::client::Coordinators;
use crate::host::Host;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Purges the cache at once, and then at least every `cache_purge_interval`.
pub(crate) async fn run_cache_purges(host: Arc<Host>, cache: Arc<ObjectCache>) {
    let (runtime, config) = (&host.runtime, &host.config);
    // Separate from the host's, so that a failure here does not move heartbeats to another replica.
    let rpc = RpcClient::new(runtime.clone(), config.host_tokens.clone());
    let coordinators = Coordinators::new(runtime, rpc, config.coordinator_urls.clone())
        .expect("a registered host has a coordinator URL");
    cache.remove_other_clusters(&host.identity.cluster).await;
    let ignored_sessions = match is_bug_planted("r16_cache_forgets_sessions_at_restart") {
        true => cache.list_sessions(),
        false => Vec::new(),
    };
    // Its jitter spreads the calls of hosts that started together.
    let mut interval = Backoff::new(config.cache_purge_interval, config.cache_purge_interval);
    let mut retry_backoff = None;
    loop {
        let mut sessions = cache.list_sessions();
        sessions.retain(|session| !ignored_sessions.contains(session));
        if let Err(error) = purge_sessions(&host, &coordinators, &cache, &sessions).await {
            let backoff = retry_backoff.get_or_insert_with(|| {
                tracing::warn!(%error, "cannot ask which cached sessions are deleted; retrying");
                Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY)
            });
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
    coordinators: &Coordinators,
    cache: &ObjectCache,
    sessions: &[SessionId],
) -> Result<(), RpcError> {
    for batch in sessions.chunks(FindDeletedSessions::MAX_SESSIONS) {
        let request =
            FindDeletedSessions { host: host.config.id.clone(), sessions: batch.to_vec() };
        let deleted_sessions = coordinators.call(&request, CALL_TIMEOUT).await?;
        if !deleted_sessions.is_empty() {
            record_coverage("deleted_session_purged");
            cache.remove_sessions(&deleted_sessions).await;
        }
    }
    Ok(())
}
