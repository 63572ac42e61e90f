//! Releasing the cache's durable pins, and telling the coordinators when none is left (R30).

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use sandplane_lifecycle::SnapshotOrigin;
use sandplane_snapshot::{DurablePin, ObjectRoots, RepairError};
use sandplane_testpoint::is_bug_planted;

use crate::host::Host;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const BACKGROUND_CONCURRENCY: usize = 4;
const DRAIN_CONCURRENCY: usize = 16;
/// The due pins are listed again after this many reads for each concurrent one.
const BATCH_FACTOR: usize = 8;

/// Scrubs the pins that are due. Never completes.
pub(crate) async fn run_scrub(host: Arc<Host>) {
    loop {
        // While a VM remains, its eviction can pin the same packs again.
        let is_urgent = update_pin_status(&host) && host.is_draining.load(Ordering::Relaxed);
        let concurrency = if is_urgent { DRAIN_CONCURRENCY } else { BACKGROUND_CONCURRENCY };
        let pins = match host.engine.has_passed_challenge() {
            true => host.engine.list_due_pins(is_urgent, BATCH_FACTOR * concurrency),
            false => Vec::new(),
        };
        if pins.is_empty() {
            host.runtime.timeout(POLL_INTERVAL, host.scrub_signal.notified()).await.ok();
        }
        let scrubs = pins.into_iter().map(|pin| scrub_pin(&host, pin));
        let mut results = stream::iter(scrubs).buffer_unordered(concurrency).boxed();
        let mut failure_count = 0;
        // A failing store gets one round of requests in each interval.
        while failure_count < concurrency
            && let Some(result) = results.next().await
        {
            if let Err(error) = result {
                failure_count += 1;
                if failure_count == 1 {
                    tracing::warn!(%error, "cannot scrub a pinned pack; retrying");
                }
            }
        }
        drop(results);
        if failure_count == concurrency {
            host.runtime.sleep(POLL_INTERVAL).await;
        }
    }
}

/// Passes the state of the pins to the link, and returns whether the host has no VM that can add one.
pub(crate) fn update_pin_status(host: &Host) -> bool {
    let state = host.state.lock();
    let is_empty = state.vms.values().all(|slot| slot.machine.lock().has_nothing_to_save());
    let has_pins = host.engine.may_have_pins() && !is_bug_planted("r30_drained_with_pins");
    if is_empty && !has_pins {
        host.link.set_pin_status(Some(state.applied_index));
    }
    is_empty
}

async fn scrub_pin(host: &Host, pin: DurablePin) -> Result<(), RepairError> {
    host.engine.scrub_pin(&pin, |writer| find_roots(host, writer).boxed()).await
}

pub(crate) async fn find_roots(
    host: &Host,
    writer: SnapshotOrigin,
) -> Result<ObjectRoots, RepairError> {
    host.link.find_roots(writer, CALL_TIMEOUT).await.map_err(|_| RepairError::RootsUnknown)
}
