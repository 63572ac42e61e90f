//! Which faults happen when: a pure function of the seed.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_lifecycle::LeaseState;

use crate::settings::TIMEOUTS;

/// The longest time between two faults, in successive rounds. Frequent faults overlap; between
/// rare ones the sessions make progress, so that each fault meets more operations in flight.
const MAX_FAULT_INTERVALS: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(8)];
const MAX_SHORT_DURATION: Duration = Duration::from_millis(1500);

macro_rules! define_fault_kinds {
    ($($kind:ident = $name:literal,)*) => {
        /// A kind of fault. `docs/testing.md#faults-on-real-processes` describes each under its name.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum FaultKind {
            $(#[doc = $name] $kind,)*
        }

        impl FaultKind {
            /// Every kind.
            pub const ALL: &[Self] = &[$(Self::$kind),*];

            /// Returns the kind's name in reports and on the command line.
            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$kind => $name,)*
                }
            }
        }
    };
}

define_fault_kinds! {
    KillCoordinator = "kill_coordinator",
    KillLeader = "kill_leader",
    KillAllCoordinators = "kill_all_coordinators",
    KillAgent = "kill_agent",
    KillStore = "kill_store",
    KillVm = "kill_vm",
    KillHost = "kill_host",
    LoseHost = "lose_host",
    PauseCoordinator = "pause_coordinator",
    PauseLeader = "pause_leader",
    PauseAgent = "pause_agent",
    PauseStore = "pause_store",
    PauseVm = "pause_vm",
    RestartNode = "restart_node",
    EraseCoordinator = "erase_coordinator",
    RollBackCoordinator = "roll_back_coordinator",
    EraseAgent = "erase_agent",
    RollBackAgent = "roll_back_agent",
    EraseHost = "erase_host",
    RollBackHost = "roll_back_host",
    SlowStore = "slow_store",
    FailingStore = "failing_store",
    PartitionLeader = "partition_leader",
    PartitionHost = "partition_host",
    PartitionTwoWay = "partition_two_way",
    PartitionOneWay = "partition_one_way",
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl FromStr for FaultKind {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        Self::ALL.iter().copied().find(|kind| kind.as_str() == name).ok_or_else(|| {
            let names: Vec<_> = Self::ALL.iter().map(|kind| kind.as_str()).collect();
            format!("expected one of {}", names.join(", "))
        })
    }
}

impl FaultKind {
    /// Returns the probability that the fault outlasts a lease. It is lower for faults that can
    /// stop the whole cluster, so that most of a run has requests that succeed.
    fn get_long_probability(self) -> f64 {
        match self {
            Self::KillCoordinator | Self::KillLeader | Self::KillAllCoordinators => 0.2,
            Self::EraseCoordinator | Self::RollBackCoordinator | Self::RestartNode => 0.1,
            Self::KillStore | Self::PauseStore => 0.3,
            _ => 0.6,
        }
    }
}

/// One fault of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fault {
    pub(crate) kind: FaultKind,
    /// From the start of the round.
    pub(crate) start_delay: Duration,
    pub(crate) duration: Duration,
    /// Chooses the targets and the other parameters.
    pub(crate) seed: u64,
}

/// The input of one round.
pub(crate) struct Round {
    pub(crate) load_seed: u64,
    /// Whether clients leave sessions unused until they are idle, or keep them all busy.
    pub(crate) has_idle_sessions: bool,
    pub(crate) faults: Vec<Fault>,
    /// No fault starts or lasts after this time from the start of the round.
    pub(crate) duration: Duration,
}

/// Draws kinds without replacement, so that each occurs before any is repeated.
pub(crate) struct Schedule {
    rng: ChaCha8Rng,
    kinds: Vec<FaultKind>,
    remaining_kinds: Vec<FaultKind>,
    round_count: usize,
}

impl Schedule {
    pub(crate) fn new(seed: u64, kinds: Vec<FaultKind>) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            kinds,
            remaining_kinds: Vec::new(),
            round_count: 0,
        }
    }

    pub(crate) fn generate_round(&mut self, duration: Duration) -> Round {
        let max_interval = MAX_FAULT_INTERVALS[self.round_count % MAX_FAULT_INTERVALS.len()];
        self.round_count += 1;
        let mut faults = Vec::new();
        // The first fault waits until some sessions exist.
        let mut start_delay = MAX_SHORT_DURATION.min(duration / 4);
        while start_delay < duration
            && let Some(kind) = self.draw_kind()
        {
            let duration = self.draw_duration(kind);
            faults.push(Fault { kind, start_delay, duration, seed: self.rng.random() });
            // Bursts make faults overlap, and the gaps between them let the cluster serve.
            let divisor = if self.rng.random_bool(0.4) { 20 } else { 1 };
            start_delay += self.rng.random_range(Duration::ZERO..max_interval) / divisor;
        }
        Round {
            load_seed: self.rng.random(),
            has_idle_sessions: self.rng.random(),
            faults,
            duration,
        }
    }

    fn draw_kind(&mut self) -> Option<FaultKind> {
        if self.remaining_kinds.is_empty() {
            self.remaining_kinds.clone_from(&self.kinds);
            self.remaining_kinds.shuffle(&mut self.rng);
        }
        self.remaining_kinds.pop()
    }

    /// A long fault ends around the expiry of a lease, or around the loss of a host.
    fn draw_duration(&mut self, kind: FaultKind) -> Duration {
        if !self.rng.random_bool(kind.get_long_probability()) {
            return self.rng.random_range(Duration::ZERO..MAX_SHORT_DURATION);
        }
        let states = [LeaseState::Expired, LeaseState::Lost];
        let state = *states.choose(&mut self.rng).expect("there are two states");
        TIMEOUTS.silence_before(state).mul_f64(self.rng.random_range(0.9..1.5))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn generate_faults(seed: u64) -> Vec<Fault> {
        Schedule::new(seed, FaultKind::ALL.to_vec()).generate_round(Duration::from_secs(120)).faults
    }

    #[test]
    fn the_seed_determines_the_faults() {
        assert_eq!(generate_faults(1), generate_faults(1));
        assert_ne!(generate_faults(1), generate_faults(2));
    }

    #[test]
    fn faults_cover_every_kind_overlap_and_outlast_the_timeouts() {
        let faults = generate_faults(1);
        let kinds: BTreeSet<_> = faults[..FaultKind::ALL.len()].iter().map(|it| it.kind).collect();
        assert_eq!(kinds.len(), FaultKind::ALL.len());
        assert!(faults.windows(2).any(|it| it[0].start_delay + it[0].duration > it[1].start_delay));
        assert!(faults.iter().any(|fault| fault.duration > TIMEOUTS.host_lost_timeout));
    }
}
