//! Releasing the cache's durable pins, and telling the coordinators when none is left (R30).

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join;
use futures::{FutureExt, StreamExt, stream};
use sandplane_lifecycle::{Capacity, SnapshotOrigin, VmSize};
use sandplane_snapshot::{DurablePin, ObjectRoots, PinSelection, RepairError};
use sandplane_testpoint::is_bug_planted;

use crate::host::Host;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The least time after a search for pins that has found none, because a search walks an eighth of the cache.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(200);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const BACKGROUND_CONCURRENCY: usize = 4;
const URGENT_CONCURRENCY: usize = 16;
/// The due pins are listed again after this many reads for each concurrent one.
const BATCH_FACTOR: usize = 8;
/// The same for a selection whose priority can rise meanwhile.
const SHORT_BATCH_FACTOR: usize = 3;

/// Scrubs the pins that are due. Never completes.
pub(crate) async fn run_scrub(host: Arc<Host>) {
    join(scrub_for_space(&host), scrub_due_pins(&host)).await;
}

/// Keeps ahead of the cache's evictions. It never waits for the other scrub, which background loads can delay.
async fn scrub_for_space(host: &Host) {
    loop {
        let is_urgent = host.engine.is_scrub_behind() && has_room_for_evictions(host);
        let selection = if is_urgent { PinSelection::UrgentSpace } else { PinSelection::Space };
        if !scrub_batch(host, selection).await {
            host.runtime.sleep(MIN_SEARCH_INTERVAL).await;
            host.runtime.timeout(POLL_INTERVAL, host.engine.wait_for_cache_eviction()).await.ok();
        }
    }
}

/// Returns whether the host could take as many VMs again as it is evicting. Otherwise returns may soon wait for
/// slots, which read-backs free and the scrub does not.
fn has_room_for_evictions(host: &Host) -> bool {
    let (mut vm_count, mut size) = (0, VmSize { memory_bytes: 0, disk_bytes: 0 });
    for slot in host.state.lock().vms.values() {
        let machine = slot.machine.lock();
        let Some(assignment) = machine.assignment() else { continue };
        for _ in 0..=u32::from(machine.get_eviction_epoch().is_some()) {
            (vm_count, size) = (vm_count + 1, size.saturating_add(assignment.size));
        }
    }
    let Capacity { max_vms, memory_bytes, disk_bytes } = host.config.capacity;
    vm_count < max_vms && size.memory_bytes < memory_bytes && size.disk_bytes < disk_bytes
}

async fn scrub_due_pins(host: &Host) {
    loop {
        // While a VM remains, its eviction can pin the same packs again.
        let is_empty_drain = update_pin_status(host) && host.is_draining.load(Ordering::Relaxed);
        let selection = if is_empty_drain { PinSelection::All } else { PinSelection::Due };
        if !scrub_batch(host, selection).await {
            host.runtime.timeout(POLL_INTERVAL, host.scrub_signal.notified()).await.ok();
        }
    }
}

/// Scrubs some pins of `selection`, and returns whether there were any.
async fn scrub_batch(host: &Host, selection: PinSelection) -> bool {
    let (concurrency, batch_factor) = match selection {
        PinSelection::Due => (BACKGROUND_CONCURRENCY, BATCH_FACTOR),
        PinSelection::All => (URGENT_CONCURRENCY, BATCH_FACTOR),
        PinSelection::Space | PinSelection::UrgentSpace => (URGENT_CONCURRENCY, SHORT_BATCH_FACTOR),
    };
    let pins = match host.engine.has_passed_challenge() {
        true => host.engine.list_due_pins(selection, batch_factor * concurrency),
        false => Vec::new(),
    };
    let has_pins = !pins.is_empty();
    let scrubs = pins.into_iter().map(|pin| scrub_pin(host, pin, selection));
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
    has_pins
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

async fn scrub_pin(
    host: &Host,
    pin: DurablePin,
    selection: PinSelection,
) -> Result<(), RepairError> {
    host.engine.scrub_pin(&pin, selection, |writer| find_roots(host, writer).boxed()).await
}

pub(crate) async fn find_roots(
    host: &Host,
    writer: SnapshotOrigin,
) -> Result<ObjectRoots, RepairError> {
    host.link.find_roots(writer, CALL_TIMEOUT).await.map_err(|_| RepairError::RootsUnknown)
}
