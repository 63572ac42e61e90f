//! Removing deleted sessions from the cache, and finding those that have moved to another host.
//!
//! The host asks about what it has cached, so no coordinator tracks caches, and a host that missed
//! a delete needs no other recovery. Of a deleted session whose packs forks still use, the cache keeps
//! what collection has kept in the store, and what a root refers to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use sandplane_lifecycle::SessionId;
use sandplane_protocol::host_stream::{MAX_QUERIED_SESSIONS, RequestFailure};
use sandplane_runtime::{Backoff, Instant};
use sandplane_snapshot::ObjectCache;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::host::Host;
use crate::scrub::find_roots;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A deleted lender is listed again after half of the time since its first listing, or after this.
const MAX_LISTING_INTERVAL: Duration = Duration::from_secs(600);
const MAX_CONCURRENT_LISTINGS: usize = 4;

/// When the objects of a deleted lender were first listed, and when they are listed next.
#[derive(Clone, Copy)]
struct ListingTimes {
    first: Instant,
    next: Instant,
}

/// Purges the cache at once, and then at least every `cache_purge_interval`.
pub(crate) async fn run_cache_purges(host: Arc<Host>, cache: Arc<ObjectCache>) {
    let (runtime, config) = (&host.runtime, &host.config);
    let foreign_pin_count = cache.supersede_other_clusters(&host.identity.cluster);
    if foreign_pin_count > 0 {
        tracing::warn!(
            foreign_pin_count,
            "keeping the pins of another cluster, which block a drain; recover that cluster, or delete \
             the cache while the agent is stopped to give them up"
        );
    }
    let ignored_sessions = match is_bug_planted("r16_cache_forgets_sessions_at_restart") {
        true => host.engine.list_cached_sessions(),
        false => Vec::new(),
    };
    // Its jitter spreads the calls of hosts that started together.
    let mut interval = Backoff::new(config.cache_purge_interval, config.cache_purge_interval);
    let mut retry_backoff = None;
    let mut listing_times = BTreeMap::new();
    // Hosts start at random replicas, and each keeps its own until that fails.
    let mut replica_index = usize::from(runtime.random_u64() as u16);
    loop {
        if let Err(error) = cache.scan_files().await {
            tracing::warn!(%error, "cannot read the cache, whose pins block a drain; retrying");
        }
        let mut sessions = host.engine.list_cached_sessions();
        sessions.retain(|session| !ignored_sessions.contains(session));
        let lenders = match purge_sessions(&host, replica_index, &cache, &sessions).await {
            Ok(lenders) => lenders,
            Err(error) => {
                let backoff = retry_backoff.get_or_insert_with(|| {
                tracing::warn!(%error, "cannot ask which cached sessions are deleted; retrying");
                Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY)
            });
                replica_index += 1;
                backoff.wait(runtime).await;
                continue;
            }
        };
        if is_bug_planted("r16_cache_keeps_deleted_session") {
            return;
        }
        retry_backoff = None;
        // A slow store must not delay the removal of the sessions that need no listing.
        let listings = purge_lenders(&host, lenders, &mut listing_times);
        let listings = runtime.timeout(config.cache_purge_interval, listings);
        _ = futures::join!(interval.wait(runtime), listings);
        cache.remove_orphaned_files().await;
    }
}

/// Removes the files of those of `sessions` that are deleted, except for lenders, which it returns.
async fn purge_sessions(
    host: &Host,
    replica_index: usize,
    cache: &ObjectCache,
    sessions: &[SessionId],
) -> Result<Vec<SessionId>, RequestFailure> {
    let mut lenders = Vec::new();
    for batch in sessions.chunks(MAX_QUERIED_SESSIONS) {
        let deleted_sessions =
            host.link.find_deleted_sessions(replica_index, batch.to_vec(), CALL_TIMEOUT).await?;
        lenders.extend(deleted_sessions.lenders);
        cache.mark_superseded(&deleted_sessions.superseded);
        if !deleted_sessions.is_archived {
            lenders.extend(deleted_sessions.unneeded);
        } else if !deleted_sessions.unneeded.is_empty() {
            record_coverage("deleted_session_purged");
            host.engine.erase_cached_sessions(&deleted_sessions.unneeded).await;
        }
    }
    Ok(lenders)
}

/// Removes the collected objects of those of `lenders` whose listing is due.
async fn purge_lenders(
    host: &Host,
    lenders: Vec<SessionId>,
    listing_times: &mut BTreeMap<SessionId, ListingTimes>,
) {
    let now = host.runtime.now();
    let get_times = |id: SessionId| {
        let times = listing_times.get(&id).copied();
        (id, times.unwrap_or(ListingTimes { first: now, next: now }))
    };
    *listing_times = lenders.into_iter().map(get_times).collect();
    let mut purges = Vec::new();
    for (id, times) in listing_times.iter_mut().filter(|(_, times)| times.next <= now) {
        purges.push(async move {
            // After a failure it is still due in the next round.
            let find_roots = |writer| find_roots(host, writer).boxed();
            if host.engine.remove_collected_cache_files(id, find_roots).await.is_ok() {
                times.next = now + ((now - times.first) / 2).min(MAX_LISTING_INTERVAL);
            }
        });
    }
    stream::iter(purges).buffer_unordered(MAX_CONCURRENT_LISTINGS).count().boxed().await;
}
