//! Request rate limits per key prefix.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_runtime::Instant;

/// An idle prefix accepts a burst of this long's worth of requests.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// One token bucket per prefix, each stored as the time at which it is full again.
#[derive(Default)]
pub(crate) struct PrefixLimiter {
    full_at: BTreeMap<String, Instant>,
    prune_at: Instant,
}

impl PrefixLimiter {
    /// Takes one token from the bucket of the first path segment of `key`, if it has one.
    pub(crate) fn try_acquire(
        &mut self,
        key: &str,
        requests_per_second: u32,
        now: Instant,
    ) -> bool {
        if now >= self.prune_at {
            self.full_at.retain(|_, full_at| *full_at > now);
            self.prune_at = now + BURST_DURATION;
        }
        let Some(interval) = Duration::from_secs(1).checked_div(requests_per_second) else {
            return false;
        };
        let prefix = key.split_once('/').map_or(key, |(prefix, _)| prefix);
        let full_at = self.full_at.entry(prefix.to_owned()).or_default();
        let next_full_at = now.max(*full_at) + interval;
        let has_token = next_full_at - now <= BURST_DURATION;
        if has_token {
            *full_at = next_full_at;
        }
        has_token
    }
}
