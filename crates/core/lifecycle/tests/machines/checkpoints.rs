//! Background checkpoints and pre-copy, driven by the coordinator's real assignments.

use std::time::Duration;

use sandplane_lifecycle::*;

use crate::fixture::*;
use crate::vm::{Agent, MANIFEST};

const SECOND: Duration = Duration::from_secs(1);
const POLICY: CheckpointPolicy = CheckpointPolicy {
    idle_delay: SECOND,
    interval: Duration::from_secs(20),
    max_unsaved_age: Duration::ZERO,
    precopy_rounds: 2,
    precopy_min_bytes: 10,
};

fn start_agent() -> Agent {
    let mut agent = Agent::with_running_vm();
    agent.view.checkpoints = POLICY;
    agent.view.idle_timeout = 1000 * SECOND;
    agent
}

fn start_draining_agent() -> Agent {
    let mut agent = start_agent();
    let generation = agent.cluster.get_host("a").generation();
    agent.commit(HostCommand::SetDraining { host: parse_name("a"), generation, is_draining: true });
    agent
}

impl Agent {
    fn serve_request(&mut self) {
        let ticket = self.admit_request(1).expect("the VM serves");
        self.machine.finish_request(&ticket, self.view.now);
    }

    /// Answers the expected measurement, and returns the action that follows it.
    fn measure_sizes(&mut self, unsaved_bytes: u64, total_bytes: u64) -> Action {
        assert!(matches!(self.next_action(), Action::MeasureDirtySizes { .. }));
        let sizes =
            DirtySizes { unsaved_bytes: Some(unsaved_bytes), total_bytes: Some(total_bytes) };
        self.observe(Observation::DirtySizes(sizes));
        self.next_action()
    }

    fn finish_upload(&mut self, action: &Action) {
        assert!(matches!(action, Action::Upload(_)), "{action:?}");
        self.observe(Observation::Uploaded(MANIFEST));
        while let Some(plan) = self.machine.get_read_back_plan() {
            self.observe(Observation::ReadBackEnded(plan));
        }
        self.send_report();
    }

    /// Performs every action for `duration` without a request, and returns the seconds at which
    /// measurements and uploads started. `get_sizes` receives the current second.
    fn run_without_requests(
        &mut self,
        duration: Duration,
        get_sizes: fn(u64) -> DirtySizes,
    ) -> (Vec<u64>, Vec<u64>) {
        let (mut measurement_times, mut upload_times) = (Vec::new(), Vec::new());
        let end = self.view.now + duration;
        loop {
            let second = (self.view.now - Instant::default()).as_secs();
            match self.next_action() {
                Action::Wait(Some(time)) if time > end => return (measurement_times, upload_times),
                Action::Wait(Some(time)) if time > self.view.now => self.view.now = time,
                Action::MeasureDirtySizes { .. } => {
                    measurement_times.push(second);
                    self.observe(Observation::DirtySizes(get_sizes(second)));
                }
                action => {
                    upload_times.push(second);
                    self.finish_upload(&action);
                }
            }
        }
    }

    fn assert_waits(&mut self, duration: Duration) {
        assert_eq!(self.next_action(), Action::Wait(Some(self.view.now + duration)));
    }
}

#[test]
fn idle_vm_is_checkpointed_once_and_keeps_serving() {
    let mut agent = start_agent();
    agent.serve_request();
    agent.assert_waits(SECOND);
    agent.advance_time(SECOND);
    let action = agent.measure_sizes(100, 100);
    assert_eq!(agent.machine.get_upload_priority(), UploadPriority::Background);
    agent.finish_upload(&action);
    assert_eq!(agent.cluster.get_session().state(), SessionState::Active);
    assert_eq!(agent.machine.get_unsaved_since(), None);
    agent.advance_time(100 * SECOND);
    assert!(matches!(agent.measure_sizes(0, 100), Action::Wait(_)));
    agent.assert_waits(SECOND);
}

#[test]
fn requests_that_write_nothing_cause_no_upload() {
    let mut agent = start_agent();
    agent.serve_request();
    agent.advance_time(SECOND);
    assert!(matches!(agent.measure_sizes(0, 0), Action::Wait(_)));
    assert_eq!(agent.machine.get_unsaved_since(), None);
}

#[test]
fn busy_vm_is_checkpointed_after_the_interval_and_stays_unsaved_from_the_capture() {
    let mut agent = start_agent();
    agent.admit_request(1).unwrap();
    agent.advance_time(POLICY.interval - SECOND);
    assert!(matches!(agent.measure_sizes(100, 100), Action::Wait(_)));
    agent.assert_waits(SECOND);
    agent.advance_time(SECOND);
    let (action, capture_time) = (agent.measure_sizes(100, 100), agent.view.now);
    agent.advance_time(SECOND);
    agent.finish_upload(&action);
    assert_eq!(agent.machine.get_unsaved_since(), Some(capture_time));
}

#[test]
fn rewritten_pages_are_checkpointed_only_when_overdue() {
    let mut agent = start_agent();
    let mut upload_times = Vec::new();
    for second in 1..=100 {
        agent.serve_request();
        agent.advance_time(SECOND);
        if let action @ Action::Upload(_) = agent.measure_sizes(100, 100) {
            agent.finish_upload(&action);
            upload_times.push(second);
        }
    }
    assert_eq!(upload_times, [1, 81]);
}

#[test]
fn checkpoint_that_was_not_recorded_is_repeated_and_not_counted() {
    for ending in [Observation::UploadFailed, Observation::WorkStopped] {
        let mut agent = start_agent();
        agent.serve_request();
        agent.advance_time(SECOND);
        assert!(matches!(agent.measure_sizes(100, 100), Action::Upload(_)));
        agent.observe(ending);
        let repeat = agent.measure_sizes(100, 100);
        agent.finish_upload(&repeat);
        agent.serve_request();
        agent.advance_time(SECOND);
        assert!(matches!(agent.measure_sizes(10, 110), Action::Upload(_)));
    }
}

#[test]
fn checkpoint_of_a_vm_with_an_unknown_total_is_not_deferred() {
    let get_sizes = |_| DirtySizes { unsaved_bytes: Some(100), total_bytes: None };
    let (_, upload_times) = start_agent().run_without_requests(70 * SECOND, get_sizes);
    assert_eq!(upload_times, [20, 40, 60]);
}

#[test]
fn drain_freezes_the_vm_only_for_the_remainder() {
    let mut agent = start_draining_agent();
    for unsaved_bytes in [1000, 400] {
        let action = agent.measure_sizes(unsaved_bytes, 1000);
        assert_eq!(agent.machine.get_upload_priority(), UploadPriority::Normal);
        agent.advance_time(10 * SECOND);
        agent.serve_request();
        agent.finish_upload(&action);
        assert_eq!(agent.cluster.get_session().state(), SessionState::Evicting);
    }
    agent.end_read_back(false);
    agent.perform(Action::Freeze, Observation::Frozen);
    let action = agent.next_action();
    assert_eq!(agent.machine.get_upload_priority(), UploadPriority::High);
    agent.advance_time(Duration::from_secs(3));
    agent.finish_upload(&action);
    assert_eq!(agent.cluster.get_session().state(), SessionState::Idle);
    assert!(matches!(agent.next_action(), Action::Destroy(_)));
    agent.background_actions.retain(|action| matches!(action, Action::RecordPause(_)));
    assert_eq!(agent.background_actions, [Action::RecordPause(Duration::from_secs(3))]);
}

#[test]
fn precopy_ends_when_the_remainder_is_small_or_does_not_halve() {
    for remainder in [POLICY.precopy_min_bytes - 1, 501] {
        let mut agent = start_draining_agent();
        let action = agent.measure_sizes(1000, 1000);
        agent.finish_upload(&action);
        agent.end_read_back(false);
        assert_eq!(agent.measure_sizes(remainder, 1000), Action::Freeze);
    }
}

#[test]
fn parts_of_a_rewrite_are_one_precopy_round_until_one_fails() {
    let mut agent = start_draining_agent();
    agent.view.checkpoints.max_unsaved_age = 30 * SECOND;
    agent.observe(Observation::DamageFound);
    let mut action = agent.measure_sizes(1000, 1000);
    for _ in 0..=POLICY.precopy_rounds {
        let Action::Upload(plan) = &action else { panic!("{action:?}") };
        assert_eq!(plan.rewrite_part.map(|part| part.first_id.sequence), Some(1));
        agent.observe(Observation::RewritePartCaptured { is_last: false });
        agent.finish_upload(&action);
        assert_eq!(agent.cluster.get_session().saved().unwrap().integrity, Integrity::Incomplete);
        action = agent.next_action();
    }
    agent.observe(Observation::UploadFailed);
    assert_eq!(agent.measure_sizes(1000, 1000), Action::Freeze);
    agent.observe(Observation::Frozen);
    let Action::Upload(plan) = agent.next_action() else { panic!("expected an upload") };
    assert!(plan.is_rewrite && plan.rewrite_part.is_none());
}

#[test]
fn evict_call_ends_the_precopy_and_makes_its_upload_urgent() {
    let mut agent = start_draining_agent();
    let precopy = agent.measure_sizes(1000, 1000);
    agent.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    agent.perform(Action::Freeze, Observation::Frozen);
    assert_eq!(agent.machine.get_upload_priority(), UploadPriority::Urgent);
    agent.finish_upload(&precopy);
    assert_eq!(agent.cluster.get_session().state(), SessionState::Evicting);
    assert!(matches!(agent.next_action(), Action::Upload(_)));
}

fn count_growing_writes(second: u64) -> DirtySizes {
    DirtySizes { unsaved_bytes: Some(1), total_bytes: Some(second) }
}

#[test]
fn work_without_requests_is_checkpointed_once_in_each_interval() {
    for get_sizes in [count_growing_writes, |_| DirtySizes::default()] {
        let mut agent = start_agent();
        let (_, upload_times) = agent.run_without_requests(70 * SECOND, get_sizes);
        assert_eq!(upload_times, [20, 40, 60]);
        assert_eq!(agent.machine.get_unsaved_since(), Some(Instant::default() + 60 * SECOND));
    }
}

#[test]
fn rewritten_pages_without_requests_are_checkpointed_within_the_bound() {
    let get_sizes = |_| DirtySizes { unsaved_bytes: Some(100), total_bytes: Some(100) };
    let (_, upload_times) = start_agent().run_without_requests(110 * SECOND, get_sizes);
    assert_eq!(upload_times, [20, 100]);
    assert!(Some(80 * SECOND) <= POLICY.compute_max_checkpoint_delay());
}

#[test]
fn clean_vm_is_only_measured_and_still_gets_a_final_capture() {
    let mut agent = start_agent();
    let get_sizes = |_| DirtySizes { unsaved_bytes: Some(0), total_bytes: None };
    assert_eq!(
        agent.run_without_requests(25 * SECOND, get_sizes),
        (vec![5, 10, 15, 20, 25], vec![])
    );
    assert_eq!(agent.machine.get_unsaved_since(), None);
    agent.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    agent.perform(Action::Freeze, Observation::Frozen);
    assert!(matches!(agent.next_action(), Action::Upload(_)));
}

#[test]
fn dirty_pages_are_unsaved_work_without_checkpoints_and_are_not_activity() {
    let mut agent = Agent::with_running_vm();
    assert_eq!(agent.run_without_requests(60 * SECOND, count_growing_writes), (vec![60], vec![]));
    assert_eq!(agent.machine.get_unsaved_since(), Some(Instant::default()));
    assert!(matches!(agent.get_pending_event(), Some(VmEvent::Idle { .. })));
}

#[test]
fn vm_that_cannot_count_dirty_pages_gets_one_precopy_round() {
    let mut agent = start_draining_agent();
    let measure_unknown_sizes = |agent: &mut Agent| {
        assert!(matches!(agent.next_action(), Action::MeasureDirtySizes { .. }));
        agent.observe(Observation::DirtySizes(DirtySizes::default()));
        agent.next_action()
    };
    let precopy = measure_unknown_sizes(&mut agent);
    agent.finish_upload(&precopy);
    agent.end_read_back(false);
    assert_eq!(measure_unknown_sizes(&mut agent), Action::Freeze);
}

/// Returns the seconds at which the uploads of a VM with an open request start, if each takes
/// `upload_duration` under a `max_unsaved_age` of 40 s.
fn list_required_upload_times(upload_duration: Duration) -> Vec<u64> {
    let mut agent = start_agent();
    agent.view.checkpoints =
        CheckpointPolicy { max_unsaved_age: 40 * SECOND, ..CheckpointPolicy::DEFAULT };
    agent.admit_request(1).expect("the VM serves");
    let mut upload_times = Vec::new();
    while upload_times.len() < 3 {
        match agent.next_action() {
            Action::Wait(Some(time)) => agent.view.now = time,
            Action::MeasureDirtySizes { .. } => {
                let sizes = DirtySizes { unsaved_bytes: Some(100), total_bytes: Some(100) };
                agent.observe(Observation::DirtySizes(sizes));
            }
            action => {
                upload_times.push((agent.view.now - Instant::default()).as_secs());
                agent.advance_time(upload_duration);
                agent.finish_upload(&action);
            }
        }
    }
    upload_times
}

#[test]
fn max_unsaved_age_leaves_half_for_the_upload_and_never_pauses_after_a_slow_one() {
    assert_eq!(list_required_upload_times(SECOND), [20, 40, 60]);
    assert_eq!(list_required_upload_times(10 * SECOND), [20, 40, 60]);
    assert_eq!(list_required_upload_times(30 * SECOND), [20, 50, 80]);
}

/// Returns an agent whose drain a return has deferred, and whose VM has served for long enough.
fn start_agent_with_deferred_drain() -> Agent {
    let mut agent = start_draining_agent();
    agent.view.checkpoints = CheckpointPolicy {
        precopy_rounds: 2,
        precopy_min_bytes: 1000,
        ..CheckpointPolicy::DISABLED
    };
    agent.commit(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None));
    agent.perform(Action::Freeze, Observation::Frozen);
    agent.perform(Action::Run(LeasePeriod(1)), Observation::Running(LeasePeriod(1)));
    agent.send_report();
    agent.advance_time(SECOND);
    agent
}

impl Agent {
    /// Expects a round that uploads `unsaved_bytes`, and lets it take a second.
    fn run_drain_round(&mut self, unsaved_bytes: u64) {
        let action = self.measure_sizes(unsaved_bytes, 1000);
        assert_eq!(self.get_pending_event(), None);
        self.advance_time(SECOND);
        self.finish_upload(&action);
        while let Some(plan) = self.machine.get_read_back_plan() {
            self.observe(Observation::ReadBackEnded(plan));
        }
    }
}

#[test]
fn deferred_drain_is_ready_once_its_remainder_would_take_half_a_second() {
    let mut agent = start_agent_with_deferred_drain();
    agent.run_drain_round(100);
    agent.run_drain_round(60);
    assert!(matches!(agent.measure_sizes(30, 1000), Action::Wait(_)));
    assert_eq!(agent.get_pending_event(), Some(VmEvent::DrainReady));
}

#[test]
fn deferred_drain_of_a_steady_writer_is_ready_after_six_rounds() {
    let mut agent = start_agent_with_deferred_drain();
    (0..6).for_each(|_| agent.run_drain_round(100));
    assert!(matches!(agent.measure_sizes(100, 1000), Action::Wait(_)));
    assert_eq!(agent.get_pending_event(), Some(VmEvent::DrainReady));
}

#[test]
fn restored_vm_inherits_no_writes_from_an_earlier_agent() {
    assert!(!start_agent().machine.may_have_inherited_writes());
}
