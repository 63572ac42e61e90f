//! Noticing the end of a partition at once, when the lease is about to end.
//!
//! The next heartbeat, or TCP's next SYN, can be a second or more away. More heartbeats would load
//! replicas that are reachable and only lack a quorum, so these probes stop at the first response.

use std::future::pending;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, select_biased};
use sandplane_lifecycle::{Instant, Timeouts};
use sandplane_runtime::Body;
use sandplane_testpoint::is_bug_planted;

use super::CoordinatorLink;

/// Probes are sent in this many heartbeat intervals before the lease's end.
const PROBED_INTERVAL_COUNT: u32 = 2;
const PROBES_PER_INTERVAL: u32 = 32;

/// Completes when a replica responds shortly before the end of the grant of `granted_at`, if ever.
pub(super) async fn wait_for_reachable_replica(
    link: &CoordinatorLink,
    granted_at: Instant,
    timeouts: Timeouts,
) {
    let (runtime, interval) = (&link.runtime, timeouts.heartbeat_interval());
    let delay = timeouts.lease_duration.saturating_sub(interval * PROBED_INTERVAL_COUNT);
    runtime.sleep_until(granted_at + delay).await;
    let mut probes = FuturesUnordered::new();
    for url in link.urls.iter().cycle() {
        if runtime.now() >= granted_at + timeouts.lease_duration
            || is_bug_planted("r21_waits_for_next_heartbeat")
        {
            break;
        }
        if let Ok(request) = http::Request::get(format!("{url}/healthz")).body(Body::empty()) {
            probes.push(runtime.timeout(interval / 4, runtime.send(request)));
        }
        let mut timer = runtime.sleep(interval / PROBES_PER_INTERVAL).fuse();
        loop {
            select_biased! {
                result = probes.select_next_some() => if matches!(result, Ok(Ok(_))) { return },
                () = timer => break,
            }
        }
    }
    drop(probes);
    pending().await
}
