//! The class of a first answer, which follows from the state in which the return found its session.
//!
//! Nothing is read before the return. The state follows from the resume's response or, if that is
//! ambiguous, from the session's history, which is read after the answer.

use std::time::Duration;

use jiff::Timestamp;
use sandplane_lifecycle::{Epoch, EventCause, SessionState};
use sandplane_protocol::inspection::HistoryEvent;

use super::Generator;
use crate::report::{LatencyKind, Return, Sample};

/// Assumed limit on the difference between the wall clocks of the load and a replica.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(1);

/// The state in which a return found its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FoundState {
    Running,
    Uploading,
    /// Its VM was on a host that a drain evicted it from before the answer.
    Draining,
    Idle,
    /// Unreachable, dead, already resuming, or in need of a rollback.
    Faulted,
}

/// A measured first answer that has no class yet.
pub(super) struct FirstAnswer {
    pub(super) session_index: u32,
    /// Since the measurement began.
    pub(super) start: Duration,
    pub(super) start_time: Timestamp,
    /// `None` for a miss.
    pub(super) latency: Option<Duration>,
    /// The latency up to the response of the first resume.
    pub(super) bind_latency: Option<Duration>,
    /// Of the binding that the load had before.
    pub(super) previous_epoch: Epoch,
    /// Whether it has a new VM on its previous host, for which the store has served no page fault.
    pub(super) is_from_own_cache: bool,
    /// Whether its host reported that a peer had supplied the data.
    pub(super) is_peer_restored: bool,
    /// `None` if only the history can tell.
    pub(super) known_state: Option<FoundState>,
    /// What the schedule implies. It is used if the history cannot be read.
    pub(super) scheduled_state: FoundState,
}

impl Generator {
    /// Classifies `answer`, and adds its samples.
    pub(super) async fn record_first_answer(&self, answer: FirstAnswer) {
        let index = answer.session_index;
        let state = match answer.known_state {
            Some(state) => state,
            None => {
                let id = self.population.get_session_id(index);
                let history = self.context.client.get_session_history(&id).await.ok();
                history
                    .and_then(|it| find_state(&it.events, answer.previous_epoch, answer.start_time))
                    .unwrap_or(answer.scheduled_state)
            }
        };
        let is_first = {
            let mut indexes = self.never_resumed_indexes.lock();
            let has_new_vm = matches!(state, FoundState::Idle | FoundState::Draining)
                && answer.bind_latency.is_some();
            if has_new_vm { indexes.remove(&index) } else { indexes.contains(&index) }
        };
        let class = self.population.get_class(index);
        let is_changing = class.working_set.change_share.0 > 0.0;
        let kind = match (state, answer.is_from_own_cache, is_changing) {
            _ if class.is_background => LatencyKind::BackgroundReturn,
            (FoundState::Running, ..) => LatencyKind::RunningVm,
            (FoundState::Uploading, ..) => LatencyKind::ReturnDuringUpload,
            (FoundState::Draining, ..) => LatencyKind::DrainingHostReturn,
            (FoundState::Faulted, ..) => LatencyKind::OtherResume,
            (FoundState::Idle, ..) if is_first => LatencyKind::FirstResume,
            (FoundState::Idle, true, false) => LatencyKind::SameHostResume,
            (FoundState::Idle, true, true) => LatencyKind::ChangingSameHostResume,
            (FoundState::Idle, false, false) if answer.is_peer_restored => LatencyKind::PeerResume,
            (FoundState::Idle, false, true) if answer.is_peer_restored => {
                LatencyKind::ChangingPeerResume
            }
            (FoundState::Idle, false, false) => LatencyKind::ColdResume,
            (FoundState::Idle, false, true) => LatencyKind::ChangingColdResume,
        };
        let mut measurements = self.context.progress.lock();
        measurements.add_sample(kind, Sample::new(answer.start, answer.latency));
        if LatencyKind::RETURNS.contains(&kind) {
            if kind != LatencyKind::ReturnDuringUpload {
                let sample = Sample::new(answer.start, answer.latency);
                measurements.add_sample(LatencyKind::AllResumes, sample);
            }
            let FirstAnswer { start, bind_latency, latency, .. } = answer;
            let session = self.population.get_session_id(index);
            measurements.returns.push(Return { session, kind, start, bind_latency, latency });
        }
        if let (Some(phases), Some(total), Some(bind)) =
            (kind.get_phases(), answer.latency, answer.bind_latency)
        {
            for (phase, latency) in phases.into_iter().zip([bind, total.saturating_sub(bind)]) {
                measurements.add_sample(phase, Sample::new(answer.start, Some(latency)));
            }
        }
    }
}

/// Returns the state in which a return at `start_time` found the session whose history is `events`,
/// or `None` if the history does not reach back that far.
fn find_state(
    events: &[HistoryEvent],
    previous_epoch: Epoch,
    start_time: Timestamp,
) -> Option<FoundState> {
    // An earlier return that timed out may have been applied, with an epoch unknown to the load.
    let earlier_events =
        events.iter().filter(|it| it.time.is_some_and(|time| time + MAX_CLOCK_SKEW <= start_time));
    let epoch = earlier_events.map(|event| event.epoch).fold(previous_epoch, Epoch::max);
    let has_later_epoch = events.iter().any(|event| event.epoch > epoch);
    let events: Vec<_> = events.iter().filter(|event| event.epoch == epoch).collect();
    let at_start = events.iter().rfind(|event| event.time <= Some(start_time)).or(events.first())?;
    // The state that the resume changed. Only this one is independent of the clocks.
    let found = if has_later_epoch { events.last()? } else { at_start };
    let was_drained = events.iter().any(|event| event.cause == EventCause::Drain);
    Some(match (at_start.state, found.state) {
        (SessionState::Unreachable | SessionState::Resuming | SessionState::Dead, _) => {
            FoundState::Faulted
        }
        (SessionState::Active | SessionState::Evicting, _) if was_drained => FoundState::Draining,
        _ if found.rollback_required => FoundState::Faulted,
        (_, SessionState::Idle) => FoundState::Idle,
        (_, SessionState::Evicting) => FoundState::Uploading,
        (_, SessionState::Active) => FoundState::Running,
        _ => FoundState::Faulted,
    })
}

#[cfg(test)]
mod tests {
    use EventCause::{Drain, Evict, HostSuspect, Resume, SnapshotSaved, VmRestored};
    use SessionState::{Active, Evicting, Idle, Resuming, Unreachable};

    use super::*;

    /// Returns what a return at 100 s found. The session became active at 0 s, with epoch 1.
    fn find_state_after(rows: &[(i64, EventCause, SessionState, u64)]) -> Option<FoundState> {
        let create_event = |&(second, cause, state, epoch): &(i64, _, _, u64)| HistoryEvent {
            time: Timestamp::from_second(second).ok(),
            log_index: 0,
            cause,
            state,
            epoch: Epoch(epoch),
            rollback_required: false,
            host: None,
            rejection: None,
            resume_millis: None,
            drain_wait_millis: 0,
        };
        let events: Vec<_> =
            [(0, VmRestored, Active, 1)].iter().chain(rows).map(create_event).collect();
        find_state(&events, Epoch(1), Timestamp::from_second(100).unwrap())
    }

    #[test]
    fn eviction_that_ends_before_the_resume_commits_is_a_resume_of_an_idle_session() {
        let evict = (99, Evict, Evicting, 1);
        let restored = [evict, (101, SnapshotSaved, Idle, 1), (101, Resume, Resuming, 2)];
        assert_eq!(find_state_after(&restored), Some(FoundState::Idle));
        let cancelled = [evict, (101, Resume, Active, 2)];
        assert_eq!(find_state_after(&cancelled), Some(FoundState::Uploading));
    }

    #[test]
    fn drain_counts_only_if_the_return_waited_for_it() {
        let find_with_idle_time = |second| {
            let resume = (130, Resume, Resuming, 2);
            find_state_after(&[(90, Drain, Evicting, 1), (second, SnapshotSaved, Idle, 1), resume])
        };
        assert_eq!(find_with_idle_time(99), Some(FoundState::Idle));
        assert_eq!(find_with_idle_time(129), Some(FoundState::Draining));
        assert_eq!(find_state_after(&[(90, Drain, Evicting, 1)]), Some(FoundState::Draining));
    }

    #[test]
    fn miss_has_the_state_at_its_start() {
        let evict = (90, Evict, Evicting, 1);
        let [early, late] = [95, 105].map(|second| (second, SnapshotSaved, Idle, 1));
        assert_eq!(find_state_after(&[evict, early]), Some(FoundState::Idle));
        assert_eq!(find_state_after(&[evict, late]), Some(FoundState::Uploading));
        let suspect = (90, HostSuspect, Unreachable, 1);
        assert_eq!(find_state_after(&[suspect]), Some(FoundState::Faulted));
    }

    #[test]
    fn earlier_resume_of_unknown_outcome_is_not_counted_again() {
        let rows =
            [(10, SnapshotSaved, Idle, 1), (20, Resume, Resuming, 2), (90, VmRestored, Active, 2)];
        assert_eq!(find_state_after(&rows), Some(FoundState::Running));
    }
}
