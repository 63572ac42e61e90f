//! Background checkpoints and pre-copy, driven by the coordinator's real assignments.

use std::time::Duration;

use sandplane_lifecycle::*;

use crate::fixture::*;
use crate::vm::{Agent, MANIFEST};

const SECOND: Duration = Duration::from_secs(1);
const POLICY: CheckpointPolicy = CheckpointPolicy {
    idle_delay: SECOND,
    interval: Duration::from_secs(20),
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
    agent.commit(Command::SetDraining { host: parse_name("a"), generation, is_draining: true });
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
        self.send_report();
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
    agent.perform(Action::Freeze, Observation::Frozen);
    let (action, freeze_time) = (agent.next_action(), agent.view.now);
    assert_eq!(agent.machine.get_upload_priority(), UploadPriority::High);
    assert_eq!(agent.machine.take_pause_start(), None);
    agent.finish_upload(&action);
    assert_eq!(agent.cluster.get_session().state(), SessionState::Idle);
    assert_eq!(agent.machine.take_pause_start(), Some(freeze_time));
}

#[test]
fn precopy_ends_when_the_remainder_is_small_or_does_not_halve() {
    for remainder in [POLICY.precopy_min_bytes - 1, 501] {
        let mut agent = start_draining_agent();
        let action = agent.measure_sizes(1000, 1000);
        agent.finish_upload(&action);
        assert_eq!(agent.measure_sizes(remainder, 1000), Action::Freeze);
    }
}

#[test]
fn evict_call_ends_the_precopy_and_makes_its_upload_urgent() {
    let mut agent = start_draining_agent();
    let precopy = agent.measure_sizes(1000, 1000);
    agent.commit(Command::Evict(get_session_id(), Epoch(1)));
    agent.perform(Action::Freeze, Observation::Frozen);
    assert_eq!(agent.machine.get_upload_priority(), UploadPriority::Urgent);
    agent.finish_upload(&precopy);
    assert_eq!(agent.cluster.get_session().state(), SessionState::Evicting);
    assert!(matches!(agent.next_action(), Action::Upload(_)));
}
