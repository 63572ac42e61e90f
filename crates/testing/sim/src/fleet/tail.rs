//! Where the slowest returns of a run spent their time.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_lifecycle::SessionId;
use sandplane_workload::report::Return;
use serde::Serialize;

use crate::metrics::Restore;

/// The tail of a class of returns is the slowest one in this many.
const RETURNS_PER_TAIL_RETURN: usize = 100;

/// The parts of a return, in their order. A return without a new VM has only the first and the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReturnPhase {
    /// Until the commit that assigns a new VM or, without one, until the client has its binding.
    Request,
    /// On hosts from which the restore moved away.
    AbandonedHosts,
    /// From the last assignment to the commit of the activation.
    Restore,
    /// Until the client has its binding.
    Reply,
    /// Until the guest's first answer.
    Answer,
}

impl ReturnPhase {
    /// Every phase, in order.
    pub const ALL: [Self; 5] =
        [Self::Request, Self::AbandonedHosts, Self::Restore, Self::Reply, Self::Answer];

    /// Returns the phase's name in reports.
    pub fn as_str(self) -> &'static str {
        ["request", "abandoned_hosts", "restore", "reply", "answer"][self as usize]
    }
}

/// Those of the slowest 1% of a class of returns whose longest phase is the same.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TailCause {
    /// The class of the returns.
    pub class: &'static str,
    /// Their longest phase.
    pub phase: ReturnPhase,
    /// Their number.
    pub count: usize,
    /// The mean length of each of [`ReturnPhase::ALL`].
    pub mean_phase_seconds: [f64; ReturnPhase::ALL.len()],
    /// The latency of the slowest.
    pub max_seconds: f64,
    /// The session of the slowest.
    pub session: SessionId,
    /// The simulated time at which the slowest began.
    pub start_seconds: f64,
}

/// A return on the simulator's clock. A miss lasts for the load's `request_timeout`.
pub(super) struct TimedReturn<'a> {
    pub(super) measured: &'a Return,
    pub(super) start: Duration,
    pub(super) latency: Duration,
}

impl TimedReturn<'_> {
    pub(super) fn get_end(&self) -> Duration {
        self.start + self.latency
    }

    /// Returns the length of each phase, given the `restores` of its session.
    fn split_phases(&self, restores: &[&Restore]) -> [Duration; ReturnPhase::ALL.len()] {
        let end = self.get_end();
        let bound_at = self.measured.bind_latency.map_or(end, |latency| self.start + latency);
        let restore = restores.iter().find(|it| (self.start..bound_at).contains(&it.span.start));
        let [assigned_at, placed_at, activated_at] = restore.map_or([bound_at; 3], |restore| {
            [restore.span.start, restore.placed_at, restore.span.start + restore.span.duration]
        });
        let mut previous = self.start;
        [assigned_at, placed_at, activated_at, bound_at, end].map(|time| {
            let time = time.clamp(previous, end);
            time - std::mem::replace(&mut previous, time)
        })
    }
}

/// Groups the slowest 1% of each class of `returns` by their longest phase.
pub(super) fn find_tail_causes(
    returns: &[TimedReturn<'_>],
    restores: &[Restore],
) -> Vec<TailCause> {
    let mut session_restores = BTreeMap::<_, Vec<_>>::new();
    restores.iter().for_each(|it| session_restores.entry(&it.session).or_default().push(it));
    let mut classes = BTreeMap::<_, Vec<_>>::new();
    returns.iter().for_each(|it| classes.entry(it.measured.kind).or_default().push(it));
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (kind, mut returns) in classes {
        returns.sort_by_key(|it| Reverse(it.latency));
        for &slow in &returns[..returns.len().div_ceil(RETURNS_PER_TAIL_RETURN)] {
            let restores = session_restores.get(&slow.measured.session);
            let lengths = slow.split_phases(restores.map_or(&[], Vec::as_slice));
            let longest = ReturnPhase::ALL.into_iter().max_by_key(|&it| lengths[it as usize]);
            groups
                .entry((kind, longest.expect("there are phases")))
                .or_default()
                .push((slow, lengths));
        }
    }
    let causes = groups.into_iter().map(|((kind, phase), members)| {
        let (slowest, _) = members[0];
        let compute_mean = |index: usize| {
            members.iter().map(|(_, lengths)| lengths[index].as_secs_f64()).sum::<f64>()
                / members.len() as f64
        };
        TailCause {
            class: kind.as_str(),
            phase,
            count: members.len(),
            mean_phase_seconds: std::array::from_fn(compute_mean),
            max_seconds: slowest.latency.as_secs_f64(),
            session: slowest.measured.session.clone(),
            start_seconds: slowest.start.as_secs_f64(),
        }
    });
    causes.collect()
}
