//! When a host gets a fault, and when it returns to placement.
//!
//! A host is judged against other hosts that answer the same probe at the same time. So when the
//! network, the store or the leader is slow for all, no host is marked.

use std::time::Duration;

use sandplane_lifecycle::{HostFaults, HostHealth};

/// Limit on a probe that is not compared with others.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A host always has this long to answer, which covers the scheduling delays of a busy machine.
pub const MIN_VERDICT_DELAY: Duration = Duration::from_millis(100);
/// A host is unresponsive if its probe takes this many times as long as the fastest of other hosts.
pub const SLOWNESS_FACTOR: u32 = 4;
/// Number of consecutive probes that an unhealthy host must pass, so that a flapping one stays out.
pub const REQUIRED_PASS_COUNT: u32 = 3;
/// The observation of a host that has not answered.
pub const NO_ANSWER: HostFaults = HostFaults::new(&[HostHealth::Unresponsive]);

const MIN_RECHECK_TIMEOUT: Duration = Duration::from_millis(250);

/// Returns a host's faults after the observation `observed`. Silence does not show that a fault has ended.
pub fn merge_faults(recorded: HostFaults, observed: HostFaults) -> HostFaults {
    if observed.contains(HostHealth::Unresponsive) { recorded | observed } else { observed }
}

/// Returns the time in which a host with `faults` must pass a probe. `reference_latency` is that of the
/// fastest healthy host.
pub fn compute_recheck_timeout(
    faults: HostFaults,
    reference_latency: Option<Duration>,
) -> Duration {
    let timeout = reference_latency
        .map_or(PROBE_TIMEOUT, |latency| MIN_RECHECK_TIMEOUT.max(latency * SLOWNESS_FACTOR));
    // Its probe includes a write to the disk, or waits for one to the store.
    let awaits_write = faults.contains(HostHealth::DiskStalled)
        || (!faults.contains(HostHealth::Unresponsive)
            && faults.iter().any(HostHealth::is_store_fault));
    if awaits_write { timeout.max(PROBE_TIMEOUT) } else { timeout }
}

#[cfg(test)]
mod tests {
    use sandplane_lifecycle::HostHealth::{DiskFull, Unresponsive, WriteDenied};

    use super::*;

    #[test]
    fn only_an_answer_ends_a_fault() {
        let faults = merge_faults(WriteDenied.into(), NO_ANSWER);
        assert_eq!(faults, HostFaults::new(&[Unresponsive, WriteDenied]));
        assert_eq!(merge_faults(faults, DiskFull.into()), DiskFull.into());
    }
}
