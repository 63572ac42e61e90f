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

/// Returns the index of the first replica that responds shortly before the end of the grant of
/// `granted_at`. Never completes if none does.
pub(super) async fn wait_for_reachable_replica(
    link: &CoordinatorLink,
    granted_at: Instant,
    timeouts: Timeouts,
) -> usize {
    let (runtime, interval) = (&link.runtime, timeouts.heartbeat_interval());
    let delay = timeouts.lease_duration.saturating_sub(interval * PROBED_INTERVAL_COUNT);
    runtime.sleep_until(granted_at + delay).await;
    let mut probes = FuturesUnordered::new();
    for (index, url) in link.urls.iter().enumerate().cycle() {
        if runtime.now() >= granted_at + timeouts.lease_duration
            || is_bug_planted("r21_waits_for_next_heartbeat")
        {
            break;
        }
        if let Ok(request) = http::Request::get(format!("{url}/healthz")).body(Body::empty()) {
            let probe = runtime.timeout(interval / 4, runtime.send(request));
            probes.push(probe.map(move |result| matches!(result, Ok(Ok(_))).then_some(index)));
        }
        let mut timer = runtime.sleep(interval / PROBES_PER_INTERVAL).fuse();
        loop {
            select_biased! {
                index = probes.select_next_some() => if let Some(index) = index { return index },
                () = timer => break,
            }
        }
    }
    drop(probes);
    pending().await
}
