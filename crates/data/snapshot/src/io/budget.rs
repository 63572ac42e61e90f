//! An engine-wide limit on buffer memory and concurrent requests.

use std::pin::pin;
use std::time::Duration;

use sandplane_runtime::Runtime;
use sandplane_testpoint::is_bug_planted;

use super::{DownloadGuard, IoClass, Permit, PrioritySemaphore};
use crate::EngineConfig;

/// Number of bulk reads from peers, and of bulk replies to peers, that share a host's link with urgent ones.
const MAX_BULK_PEER_READS: u32 = 4;

/// A VM that accepts no pages for this long is treated as stopped, and loses its reservations.
pub(crate) const INSTALL_TIMEOUT: Duration = Duration::from_millis(500);

/// Bytes that operations reserve before they allocate buffers.
pub(crate) struct Budget {
    semaphore: PrioritySemaphore,
    /// The least that a reservation is charged, which limits the number of reservations.
    min_charge: u64,
}

/// A part of a [`Budget`], returned when dropped.
pub(crate) struct Reservation {
    permit: Permit,
    min_charge: u64,
    /// A share of one VM's limit on decoded pages, for the same buffer.
    pub(crate) decode_permit: Option<Permit>,
    /// The download from which the buffer was decoded.
    pub(crate) download: Option<DownloadGuard>,
}

impl Budget {
    pub(crate) fn new(capacity: u32, max_reservations: u32) -> Self {
        let min_charge = (capacity / max_reservations.max(1)).max(1).into();
        Self { semaphore: PrioritySemaphore::new(capacity.into()), min_charge }
    }

    /// Waits for `bytes`. A request above the capacity waits for the whole budget.
    pub(crate) async fn reserve(&self, class: IoClass, bytes: u64) -> Reservation {
        let permit = self.semaphore.acquire(class, bytes.max(self.min_charge)).await;
        Reservation { permit, min_charge: self.min_charge, decode_permit: None, download: None }
    }
}

/// Limits the bytes in transit between hosts. Bulk transfers cannot use the share of urgent ones.
pub(crate) struct PeerBudget {
    urgent: Budget,
    bulk: Budget,
}

impl PeerBudget {
    pub(crate) fn new(config: &EngineConfig) -> Self {
        Self {
            urgent: Budget::new(config.restore_buffer_bytes, config.max_requests),
            bulk: Budget::new(config.prefetch_read_bytes.saturating_mul(2), MAX_BULK_PEER_READS),
        }
    }

    pub(crate) async fn reserve(&self, class: IoClass, bytes: u64) -> Reservation {
        if class.is_urgent() { &self.urgent } else { &self.bulk }.reserve(class, bytes).await
    }
}

impl Reservation {
    /// Returns everything above `bytes` to the budget.
    pub(crate) fn shrink_to(&mut self, bytes: usize) {
        self.permit.shrink_to(self.min_charge.max(bytes as u64));
    }
}

/// Awaits `install`, a call to a VM, and holds `reservation` for at most [`INSTALL_TIMEOUT`].
pub(crate) async fn hold_during_install<T>(
    runtime: &Runtime,
    reservation: impl Sized,
    install: impl Future<Output = T>,
) -> T {
    let mut install = pin!(install);
    if let Ok(output) = runtime.timeout(INSTALL_TIMEOUT, &mut install).await {
        return output;
    }
    let _reservation = is_bug_planted("io_stopped_vm_keeps_budget").then_some(reservation);
    install.await
}
