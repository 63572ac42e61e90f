//! Processor sharing in virtual time, as a pure state machine.
//!
//! All active transfers progress at the same rate, so one counter describes them all: the service
//! that a transfer would have received had it always been active. A transfer ends when the counter
//! reaches its value at the start plus the transfer's length. That end position depends neither on
//! the limits nor on the other transfers, so no operation visits more than the first of them.
//! A transfer on several connections counts as that many, each with an equal part of its length.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_runtime::Instant;

/// Service per transfer in 10^-9 bytes, so that bytes per second times nanoseconds is exact.
pub(crate) type Position = u128;

/// [`Position`] units in one byte.
pub(crate) const UNITS_PER_BYTE: Position = 1_000_000_000;

/// Limits in bytes per second. `None` is unlimited, and zero suspends all transfers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkLimits {
    /// Limit on all transfers together.
    pub bandwidth: Option<u64>,
    /// Limit on each connection of a transfer.
    pub transfer_bandwidth: Option<u64>,
}

/// The active transfers of one link.
#[derive(Default)]
pub(crate) struct Sharing {
    pub(crate) limits: LinkLimits,
    /// The number of connections of each active transfer, by its end position and id.
    active: BTreeMap<(Position, u64), u32>,
    /// Sum of the values of `active`.
    connection_count: u128,
    position: Position,
    /// Service of all transfers together, until `updated_at`.
    pub(crate) total_service: Position,
    updated_at: Instant,
}

impl Sharing {
    pub(crate) fn position(&self) -> Position {
        self.position
    }

    pub(crate) fn count_transfers(&self) -> usize {
        self.active.len()
    }

    pub(crate) fn add_transfer(&mut self, end: Position, id: u64, connection_count: u32) {
        self.active.insert((end, id), connection_count);
        self.connection_count += u128::from(connection_count);
    }

    pub(crate) fn remove_transfer(&mut self, end: Position, id: u64) {
        self.connection_count -= self.active.remove(&(end, id)).map_or(0, u128::from);
    }

    /// Serves the active transfers until `now`. Call it before changing the limits or transfers.
    pub(crate) fn advance_to(&mut self, now: Instant) {
        while let Some(&(end, id)) = self.active.keys().next() {
            let Some(end_time) = self.predict_time(end) else { break };
            if end_time > now {
                let elapsed = (now - self.updated_at).as_nanos();
                let service = self.list_rates().map(|(rate, divisor)| elapsed * rate / divisor);
                self.serve_until(self.position + service.min().unwrap_or(0));
                break;
            }
            self.serve_until(self.position.max(end));
            self.updated_at = end_time;
            self.remove_transfer(end, id);
        }
        self.updated_at = self.updated_at.max(now);
    }

    fn serve_until(&mut self, position: Position) {
        self.total_service += (position - self.position) * self.connection_count;
        self.position = position;
    }

    /// Returns when `target` is reached or the rate changes, whichever is first; `None` if never.
    pub(crate) fn predict_next_event(&self, target: Position) -> Option<Instant> {
        self.predict_time(self.active.keys().next().map_or(target, |&(end, _)| end.min(target)))
    }

    /// Returns when `target` is reached at the current rate.
    fn predict_time(&self, target: Position) -> Option<Instant> {
        let distance = target.saturating_sub(self.position);
        let mut nanos = 0;
        for (rate, divisor) in self.list_rates().filter(|_| distance > 0) {
            if rate == 0 {
                return None;
            }
            nanos = nanos.max(distance.saturating_mul(divisor).div_ceil(rate));
        }
        Some(self.updated_at + Duration::from_nanos(u64::try_from(nanos).ok()?))
    }

    /// Returns each limit on the rate of one transfer as a fraction.
    fn list_rates(&self) -> impl Iterator<Item = (u128, u128)> {
        let shared = self.limits.bandwidth.map(|rate| (rate.into(), self.connection_count));
        shared.into_iter().chain(self.limits.transfer_bandwidth.map(|rate| (rate.into(), 1)))
    }
}
