//! An engine-wide limit on buffer memory and concurrent requests.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Bytes that operations reserve, in first-in, first-out order, before they allocate buffers.
pub(crate) struct Budget {
    semaphore: Arc<Semaphore>,
    capacity: u32,
    /// The least that a reservation is charged, which limits the number of reservations.
    min_charge: u32,
}

/// A part of a [`Budget`], returned when dropped.
pub(crate) struct Reservation {
    permit: OwnedSemaphorePermit,
    min_charge: u32,
}

impl Budget {
    pub(crate) fn new(capacity: u32, max_reservations: u32) -> Self {
        let capacity = capacity.max(1);
        let min_charge = (capacity / max_reservations.max(1)).max(1);
        Self { semaphore: Arc::new(Semaphore::new(capacity as usize)), capacity, min_charge }
    }

    /// Waits for `bytes`. A request above the capacity waits for the whole budget.
    pub(crate) async fn reserve(&self, bytes: u64) -> Reservation {
        let charge = bytes.clamp(self.min_charge.into(), self.capacity.into()) as u32;
        let permit = self.semaphore.clone().acquire_many_owned(charge).await;
        let permit = permit.expect("the semaphore is never closed");
        Reservation { permit, min_charge: self.min_charge }
    }
}

impl Reservation {
    /// Returns everything above `bytes` to the budget.
    pub(crate) fn shrink_to(&mut self, bytes: usize) {
        let excess = self.permit.num_permits().saturating_sub(bytes.max(self.min_charge as usize));
        drop(self.permit.split(excess));
    }
}
