//! The cluster's timeouts, and the intervals that follow from them.

use std::time::Duration;

use sandplane_encoding::Numbered;
use sandplane_testpoint::is_bug_planted;

use crate::LeaseState;

/// Largest rate error of any node's clock under which leases are safe, in parts per million.
pub const MAX_CLOCK_DRIFT_PPM: u32 = 10_000;

/// The part of the settling bound that covers elections, retries and reports.
pub const BASE_SETTLING_TIME: Duration = Duration::from_secs(30);

/// Time that a VM may take to freeze after its deadline.
const FREEZE_ALLOWANCE: Duration = Duration::from_millis(250);
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(2500);
const MIN_TIMEOUT: Duration = Duration::from_millis(100);

/// Limit of every configured duration. Sums and multiples of it are far from any overflow.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// A text is not a supported duration.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum InvalidDuration {
    /// The text cannot be parsed.
    #[error("{0}; expected a duration such as 26ms, 10s or 5m")]
    Malformed(humantime::DurationError),
    /// The duration exceeds [`MAX_TIMEOUT`].
    #[error("expected at most 365 days")]
    TooLong,
    /// The text has the unit `M`, which `humantime` reads as months.
    #[error("the unit M is ambiguous; write m for minutes, or months")]
    AmbiguousUnit,
}

/// Parses a duration such as `26ms` or `6m 24s`, of at most [`MAX_TIMEOUT`].
pub fn parse_duration(text: &str) -> Result<Duration, InvalidDuration> {
    // `humantime` panics if nanoseconds carry into a sum of `u64::MAX` seconds. No sum of terms
    // that are each within the limit comes near that.
    let parse = |text| match humantime::parse_duration(text) {
        Ok(duration) if duration <= MAX_TIMEOUT => Ok(duration),
        Ok(_) | Err(humantime::DurationError::NumberOverflow) => Err(InvalidDuration::TooLong),
        Err(error) => Err(InvalidDuration::Malformed(error)),
    };
    let mut remainder = text;
    while let Some(unit_index) = remainder.find(char::is_alphabetic) {
        let later_terms = remainder[unit_index..].trim_start_matches(char::is_alphabetic);
        let term = &remainder[..remainder.len() - later_terms.len()];
        if &term[unit_index..] == "M" {
            return Err(InvalidDuration::AmbiguousUnit);
        }
        if parse(term) == Err(InvalidDuration::TooLong) {
            return Err(InvalidDuration::TooLong);
        }
        remainder = later_terms;
    }
    parse(text)
}

/// A timeout is outside the supported range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{name} is {value:?}, but must be between {MIN_TIMEOUT:?} and 365 days")]
pub struct InvalidTimeout {
    name: &'static str,
    value: Duration,
}

/// The cluster's timeouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub struct Timeouts {
    /// A VM without activity for this long is evicted.
    #[tag(1)]
    pub idle_timeout: Duration,
    /// A host that is silent for this long gets no new VMs.
    #[tag(2)]
    pub suspect_timeout: Duration,
    /// A host freezes its VMs this long after it sent its last answered heartbeat. A host agent
    /// keeps the value that was in force when it started.
    #[tag(3)]
    pub lease_duration: Duration,
    /// The sessions of a host that is silent for this long settle without it.
    #[tag(4)]
    pub host_lost_timeout: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            idle_timeout: Duration::from_secs(300),
            suspect_timeout: Duration::from_secs(10),
            lease_duration: Duration::from_secs(120),
            host_lost_timeout: Duration::from_secs(600),
        }
    }
}

impl Timeouts {
    /// Checks that every timeout is within the supported range.
    pub fn validate(&self) -> Result<(), InvalidTimeout> {
        [
            ("idle_timeout", self.idle_timeout),
            ("suspect_timeout", self.suspect_timeout),
            ("lease_duration", self.lease_duration),
            ("host_lost_timeout", self.host_lost_timeout),
        ]
        .into_iter()
        .find(|(_, value)| !(MIN_TIMEOUT..=MAX_TIMEOUT).contains(value))
        .map_or(Ok(()), |(name, value)| Err(InvalidTimeout { name, value }))
    }

    /// Returns these timeouts with the `lease_duration` of one lease.
    #[must_use]
    pub fn with_lease_duration(self, lease_duration: Duration) -> Self {
        Self { lease_duration, ..self }
    }

    /// Returns the interval between a host's heartbeats.
    pub fn heartbeat_interval(&self) -> Duration {
        (self.silence_before(LeaseState::Suspect) / 4).min(MAX_HEARTBEAT_INTERVAL)
    }

    /// Returns the time after the end of all faults within which every session settles.
    ///
    /// Pending uploads and restores take `transfer_time`. `has_lost_host` says that a host, or the
    /// disk through which it finds its VMs, never returns.
    pub fn compute_settling_bound(&self, transfer_time: Duration, has_lost_host: bool) -> Duration {
        let lost_time = has_lost_host.then(|| self.silence_before(LeaseState::Lost));
        BASE_SETTLING_TIME + transfer_time + lost_time.unwrap_or_default()
    }

    /// Returns how long after its last grant the leader moves a lease to `state`.
    ///
    /// Expiry waits until the host has certainly frozen its VMs: with clock rate error `r` the
    /// host's `lease_duration` lasts up to `(1 + r) / (1 - r)` times as long on the leader's clock.
    pub fn silence_before(&self, state: LeaseState) -> Duration {
        match state {
            LeaseState::Live => Duration::ZERO,
            LeaseState::Suspect => self.suspect_timeout.min(self.lease_duration),
            LeaseState::Expired if is_bug_planted("r10_expiry_ignores_drift") => {
                self.lease_duration
            }
            LeaseState::Expired => {
                self.lease_duration * (1_000_000 + MAX_CLOCK_DRIFT_PPM)
                    / (1_000_000 - MAX_CLOCK_DRIFT_PPM)
                    + FREEZE_ALLOWANCE
            }
            LeaseState::Lost => {
                self.host_lost_timeout.max(self.silence_before(LeaseState::Expired))
            }
        }
    }
}
