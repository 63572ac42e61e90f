//! Whether the injected faults explain a change of a host's lease.
//!
//! The leader counts a host's silence only while it has a quorum (rule R21). So a fault of the
//! coordinators explains no expiry, and can only postpone one that a fault of the host explains.

use std::ops::Range;
use std::time::Duration;

use sandplane_lifecycle::LeaseState;
use tokio::time::Instant;

use crate::settings::TIMEOUTS;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// Of three coordinators.
const MAJORITY_COUNT: usize = 2;

/// What a fault does to heartbeats.
#[derive(PartialEq, Eq)]
pub(crate) enum Disruption {
    /// This host may not reach the leader.
    HostSilent(String),
    /// The leader's timers may be paused.
    QuorumUncertain,
    /// The same, and one coordinator is certainly not part of a quorum.
    CoordinatorDown,
}

/// The disruptions of one round.
#[derive(Default)]
pub(crate) struct Silences(Vec<Record>);

struct Record {
    disruption: Disruption,
    start_time: Instant,
    end_time: Option<Instant>,
}

impl Silences {
    /// Returns the index for [`Self::end_disruption`].
    pub(crate) fn start_disruption(
        &mut self,
        disruption: Disruption,
        start_time: Instant,
    ) -> usize {
        self.0.push(Record { disruption, start_time, end_time: None });
        self.0.len() - 1
    }

    pub(crate) fn end_disruption(&mut self, index: usize, end_time: Instant) {
        self.0[index].end_time = Some(end_time);
    }

    /// Returns whether faults can have moved the lease of `host`, or of any one host, to `state`
    /// during `period`. They must cover half of that silence; restarts and retries can take the rest.
    pub(crate) fn explains_state(
        &self,
        host: Option<&str>,
        state: LeaseState,
        period: &Range<Instant>,
    ) -> bool {
        let required_time = TIMEOUTS.silence_before(state);
        // The timer can have started `required_time` of undisturbed quorum before `period`.
        let earlier_times = (1..).map(|index| period.start - SAMPLE_INTERVAL * index);
        let start_time = earlier_times
            .filter(|&time| self.list_at(time).all(|it| matches!(it, Disruption::HostSilent(_))))
            .nth(required_time.div_duration_f64(SAMPLE_INTERVAL) as usize)
            .expect("the iterator is endless");
        let counted_times = (0..)
            .map(|index| start_time + SAMPLE_INTERVAL * index)
            .take_while(|&time| time < period.end)
            .filter(|&time| {
                self.list_at(time).filter(|it| **it == Disruption::CoordinatorDown).count()
                    < MAJORITY_COUNT
            });
        self.0.iter().any(|Record { disruption: silence, .. }| {
            let Disruption::HostSilent(id) = silence else { return false };
            let silent_times =
                counted_times.clone().filter(|&time| self.list_at(time).any(|it| it == silence));
            host.is_none_or(|host| host == id)
                && SAMPLE_INTERVAL * silent_times.count() as u32 >= required_time / 2
        })
    }

    fn list_at(&self, time: Instant) -> impl Iterator<Item = &Disruption> {
        let is_active =
            move |it: &&Record| it.start_time <= time && it.end_time.is_none_or(|end| time < end);
        self.0.iter().filter(is_active).map(|it| &it.disruption)
    }
}

#[cfg(test)]
mod tests {
    use super::Disruption::{CoordinatorDown, QuorumUncertain};
    use super::*;

    fn silence_host(id: &str) -> Disruption {
        Disruption::HostSilent(id.to_owned())
    }

    /// Returns whether `faults`, timed in seconds, explain an expiry between seconds 20 and 21.
    fn explains_expiry<const N: usize>(
        host: Option<&str>,
        faults: [(Disruption, Range<u64>); N],
    ) -> bool {
        let (origin, mut silences) = (Instant::now(), Silences::default());
        let at_second = |second| origin + Duration::from_secs(second);
        for (disruption, seconds) in faults {
            let index = silences.start_disruption(disruption, at_second(seconds.start));
            silences.end_disruption(index, at_second(seconds.end));
        }
        silences.explains_state(host, LeaseState::Expired, &(at_second(20)..at_second(21)))
    }

    #[test]
    fn only_a_recent_silence_of_the_same_host_explains_an_expiry() {
        assert!(explains_expiry(Some("a"), [(silence_host("a"), 17..20)]));
        assert!(explains_expiry(None, [(silence_host("a"), 17..20)]));
        assert!(!explains_expiry(Some("b"), [(silence_host("a"), 17..20)]));
        assert!(!explains_expiry(Some("a"), [(silence_host("a"), 7..10)]));
        assert!(!explains_expiry(None, [(silence_host("a"), 18..19), (silence_host("b"), 19..20)]));
    }

    #[test]
    fn quorum_loss_explains_no_expiry() {
        assert!(!explains_expiry(None, [(CoordinatorDown, 0..20), (QuorumUncertain, 0..20)]));
        let faults =
            [(CoordinatorDown, 10..20), (CoordinatorDown, 10..20), (silence_host("a"), 10..20)];
        assert!(!explains_expiry(Some("a"), faults));
    }

    #[test]
    fn quorum_loss_can_postpone_an_expiry() {
        let faults = [(silence_host("a"), 7..10), (QuorumUncertain, 10..20)];
        assert!(explains_expiry(Some("a"), faults));
    }
}
