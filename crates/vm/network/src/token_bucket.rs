//! The bandwidth limit of one direction.

use std::time::Duration;

use sandplane_lifecycle::Instant;

use crate::Transport;

/// After an idle period, the bytes of this long pass at once.
const BURST_DURATION: Duration = Duration::from_millis(20);
/// Datagrams pass up to this debt. It exceeds a stream's largest transfer, so streams cannot starve them.
const DATAGRAM_RESERVE_BYTES: usize = 256 << 10;

/// A transfer of any size starts while the bucket has tokens, and can leave it in debt.
pub(crate) struct TokenBucket {
    bytes_per_second: u64,
    /// When the bucket is full again.
    full_time: Instant,
    /// Whether a transfer was refused since the last [`Self::take_retry_time`].
    has_waiter: bool,
}

impl TokenBucket {
    pub(crate) fn new(bytes_per_second: u64) -> Self {
        let bytes_per_second = bytes_per_second.max(1);
        Self { bytes_per_second, full_time: Instant::default(), has_waiter: false }
    }

    pub(crate) fn admit_transfer(&mut self, now: Instant, transport: Transport) -> bool {
        let reserve_bytes = if transport == Transport::Udp { DATAGRAM_RESERVE_BYTES } else { 0 };
        let has_tokens = self.full_time <= now + BURST_DURATION + self.to_duration(reserve_bytes);
        self.has_waiter |= !has_tokens;
        has_tokens
    }

    pub(crate) fn charge_bytes(&mut self, now: Instant, byte_count: usize) {
        self.full_time = self.full_time.max(now) + self.to_duration(byte_count);
    }

    fn to_duration(&self, byte_count: usize) -> Duration {
        Duration::from_nanos(byte_count as u64 * 1_000_000_000 / self.bytes_per_second)
    }

    /// Returns when to repeat the transfers that were refused since the previous call.
    pub(crate) fn take_retry_time(&mut self, now: Instant) -> Option<Instant> {
        let delay = (self.full_time - now).saturating_sub(BURST_DURATION / 2);
        std::mem::take(&mut self.has_waiter).then_some(now + delay)
    }
}
