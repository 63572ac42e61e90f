//! Uploads that fail, and uploads over a snapshot that may be damaged.

use super::*;

impl Agent {
    /// Returns an agent that has saved a checkpoint, and has started an incremental final upload.
    fn with_second_upload() -> Self {
        let mut agent = Self::with_running_vm();
        agent.commit(SessionCommand::Checkpoint(get_session_id(), Epoch(1)));
        assert!(!agent.start_upload().is_rewrite);
        agent.record_upload(true);
        agent.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
        agent.perform(Action::Freeze, Observation::Frozen);
        assert!(!agent.start_upload().is_rewrite);
        agent
    }

    fn start_upload(&mut self) -> UploadPlan {
        match self.next_action() {
            Action::Upload(plan) => plan,
            action => panic!("expected an upload, got {action:?}"),
        }
    }

    fn record_upload(&mut self, is_incremental: bool) -> SnapshotBasis {
        self.observe(Observation::Captured { is_incremental });
        self.observe(Observation::Uploaded(MANIFEST));
        let event = self.get_pending_event();
        let Some(VmEvent::SnapshotStored(stored)) = event else { panic!("{event:?}") };
        self.send_report();
        stored.basis
    }

    fn restart_as_rewrite(&mut self) {
        self.perform(Action::StopWork, Observation::WorkStopped);
        assert!(self.start_upload().is_rewrite);
    }
}

#[test]
fn required_rewrite_replaces_the_upload_in_flight_and_the_eviction_ends() {
    for (lacks_pages, expected) in [(false, SnapshotBasis::Full), (true, SnapshotBasis::Partial)] {
        let mut agent = Agent::with_second_upload();
        agent.commit(IntegrityCommand::RequestVerification(get_session_id()));
        agent.restart_as_rewrite();
        assert_eq!(agent.record_upload(lacks_pages), expected);
        assert!(matches!(agent.next_action(), Action::Destroy(_)));
    }
}

#[test]
fn damage_is_reported_once_and_withholds_a_stored_incremental_snapshot() {
    let mut agent = Agent::with_second_upload();
    agent.observe(Observation::Uploaded(MANIFEST));
    agent.observe(Observation::DamageFound);
    assert_eq!(agent.get_pending_event(), Some(VmEvent::DamageFound));
    agent.send_report();
    assert_eq!(agent.get_pending_event(), None);
    agent.restart_as_rewrite();
}

#[test]
fn known_damage_requires_a_rewrite_until_a_full_snapshot_is_recorded() {
    let mut agent = Agent::with_running_vm();
    agent.observe(Observation::DamageFound);
    assert_eq!(
        agent.get_pending_event(),
        None,
        "the session has no snapshot or template to verify"
    );
    for expected in [SnapshotBasis::Full, SnapshotBasis::Incremental] {
        agent.commit(SessionCommand::Checkpoint(get_session_id(), Epoch(1)));
        let is_incremental = !agent.start_upload().is_rewrite;
        assert_eq!(agent.record_upload(is_incremental), expected);
    }
}

#[test]
fn upload_is_replaced_if_the_delayed_report_of_a_stopped_one_is_recorded() {
    let mut agent = Agent::with_running_vm();
    agent.commit(SessionCommand::Checkpoint(get_session_id(), Epoch(1)));
    agent.start_upload();
    agent.observe(Observation::Uploaded(MANIFEST));
    let delayed_report = agent.machine.get_pending_report(&agent.view).unwrap();
    agent.observe(Observation::DamageFound);
    agent.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    agent.perform(Action::Freeze, Observation::Frozen);
    agent.restart_as_rewrite();
    agent.commit(agent.cluster.wrap_report("a", delayed_report));
    agent.restart_as_rewrite();
    assert_eq!(agent.get_pending_event(), Some(VmEvent::DamageFound));
    agent.send_report();
    agent.record_upload(false);
    agent.cluster.assert_state(SessionState::Idle, 1);
}

#[test]
fn exited_vm_keeps_only_a_final_upload_when_a_rewrite_is_required() {
    for has_run in [false, true] {
        let mut agent = Agent::with_second_upload();
        if has_run {
            agent.commit(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None));
            agent.perform(Action::Run(LeasePeriod(1)), Observation::Running(LeasePeriod(1)));
        }
        agent.observe(Observation::Exited);
        agent.commit(IntegrityCommand::RequestVerification(get_session_id()));
        if has_run {
            agent.perform(Action::StopWork, Observation::WorkStopped);
            assert_eq!(agent.get_pending_event(), Some(VmEvent::Exited));
        } else {
            assert_eq!(agent.next_action(), Action::Wait(None));
            agent.record_upload(true);
            assert!(matches!(agent.next_action(), Action::Destroy(_)));
        }
    }
}

#[test]
fn failed_uploads_back_off_and_only_missing_pages_cause_a_rewrite() {
    let mut agent = Agent::with_second_upload();
    let retry_upload = |agent: &mut Agent| {
        agent.observe(Observation::UploadFailed);
        agent.start_upload()
    };
    let plans: Vec<_> = (0..100).map(|_| retry_upload(&mut agent)).collect();
    assert!(plans.iter().all(|plan| !plan.is_rewrite));
    assert_eq!([0, 1, 2, 99].map(|index| plans[index].delay.as_millis()), [100, 200, 400, 5000]);
    agent.observe(Observation::CaptureLacksPages);
    assert!(retry_upload(&mut agent).is_rewrite);
}

#[test]
fn expired_lease_freezes_a_vm_during_its_capture() {
    let mut agent = Agent::with_running_vm();
    agent.commit(SessionCommand::Checkpoint(get_session_id(), Epoch(1)));
    agent.start_upload();
    agent.advance_time(LEASE_DURATION);
    assert_eq!(agent.admit_request(1), Err(AdmissionError::NotServing));
    assert_eq!(agent.next_action(), Action::Freeze);
}

impl Agent {
    pub(crate) fn end_read_back(&mut self, is_final: bool) {
        let plan = self.machine.get_read_back_plan().expect("a read-back is needed");
        assert_eq!(plan.is_final, is_final);
        self.observe(Observation::ReadBackEnded(plan));
    }

    fn get_stored_purpose(&self) -> Option<SnapshotPurpose> {
        match self.machine.get_pending_report(&self.view)?.event {
            VmEvent::SnapshotStored(stored) => Some(stored.purpose),
            event => panic!("{event:?}"),
        }
    }
}

#[test]
fn final_snapshot_is_reported_only_after_its_read_back() {
    let mut agent = Agent::with_second_upload();
    agent.observe(Observation::Uploaded(MANIFEST));
    for is_final in [false, true] {
        agent.advance_time(LEASE_DURATION / 3);
        assert_eq!(agent.get_stored_purpose(), Some(SnapshotPurpose::Checkpoint));
        agent.end_read_back(is_final);
    }
    agent.send_report();
    assert!(matches!(agent.next_action(), Action::Destroy(_)));
}

/// Returns an agent whose final upload is recorded as a checkpoint, and is not read back yet.
fn save_before_read_back() -> Agent {
    let mut agent = Agent::with_second_upload();
    let parent_id = agent.cluster.get_session().saved_id();
    agent.record_upload(true);
    assert!(agent.cluster.get_session().saved_id() > parent_id);
    agent.cluster.assert_state(SessionState::Evicting, 1);
    agent
}

#[test]
fn stored_snapshot_is_saved_during_its_read_back_and_then_ends_the_eviction() {
    let mut agent = save_before_read_back();
    let saved_id = agent.cluster.get_session().saved_id();
    assert_eq!(agent.machine.get_unsaved_since(), None);
    assert_eq!(agent.get_stored_purpose(), None);
    assert_eq!(agent.next_action(), Action::Wait(None));
    agent.end_read_back(true);
    agent.send_report();
    agent.cluster.assert_state(SessionState::Idle, 1);
    assert_eq!(agent.cluster.get_session().saved_id(), saved_id);
    assert!(matches!(agent.next_action(), Action::Destroy(_)));
}

#[test]
fn damage_to_a_snapshot_that_is_saved_during_its_read_back_causes_a_rewrite() {
    let mut agent = save_before_read_back();
    agent.observe(Observation::DamageFound);
    agent.send_report();
    agent.restart_as_rewrite();
    assert_eq!(agent.record_upload(false), SnapshotBasis::Full);
    agent.cluster.assert_state(SessionState::Idle, 1);
}

#[test]
fn saved_snapshot_does_not_become_final_once_it_is_suspect() {
    let mut agent = save_before_read_back();
    agent.end_read_back(true);
    let report = agent.machine.get_pending_report(&agent.view).unwrap();
    agent.commit(IntegrityCommand::RequestVerification(get_session_id()));
    agent.commit(agent.cluster.wrap_report("a", report));
    agent.cluster.assert_state(SessionState::Evicting, 1);
}

#[test]
fn exit_during_the_read_back_requires_no_rollback() {
    let mut agent = save_before_read_back();
    agent.observe(Observation::Exited);
    report_final_snapshot(agent);
}

/// Sends the pending report, and asserts that it ends the eviction without a loss.
fn report_final_snapshot(mut agent: Agent) {
    agent.send_report();
    agent.cluster.assert_state(SessionState::Idle, 1);
    assert!(!agent.cluster.get_session().is_rollback_required());
}

#[test]
fn exit_during_a_rewrite_falls_back_on_the_stored_final_snapshot() {
    for is_saved in [false, true] {
        let mut agent = Agent::with_second_upload();
        agent.observe(Observation::Uploaded(MANIFEST));
        if is_saved {
            agent.send_report();
        }
        agent.observe(Observation::DamageFound);
        agent.send_report();
        agent.restart_as_rewrite();
        agent.observe(Observation::Exited);
        agent.observe(Observation::UploadFailed);
        report_final_snapshot(agent);
    }
}

#[test]
fn snapshot_of_an_earlier_agent_is_final_at_an_exit_unless_the_vm_has_run_since() {
    for has_run in [false, true] {
        let mut agent = Agent::with_second_upload();
        agent.observe(Observation::Uploaded(MANIFEST));
        let kept = agent.machine.get_kept_snapshot().unwrap();
        let mut cluster = agent.cluster;
        cluster.register_host("a");
        let mut agent = Agent::start(cluster, true);
        agent.perform(Action::Find, Observation::EarlierUpload(kept.clone()));
        agent.observe(Observation::Found { is_frozen: true, contents: VmContents::Unknown });
        agent.perform(Action::Freeze, Observation::Frozen);
        agent.send_report();
        agent.start_upload();
        if has_run {
            agent.commit(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None));
            agent.perform(Action::Run(LeasePeriod(1)), Observation::Running(LeasePeriod(1)));
        }
        agent.observe(Observation::UploadFailed);
        agent.observe(Observation::Exited);
        assert!(agent.machine.get_unconfirmed_snapshot().is_some());
        agent.observe(Observation::EarlierUploadChecked { is_present: true });
        while agent.cluster.get_session().state() != SessionState::Idle {
            agent.send_report();
        }
        let session = agent.cluster.get_session();
        assert_eq!(
            (session.saved_id(), session.is_rollback_required()),
            (Some(kept.stored.id), has_run)
        );
    }
}

#[test]
fn snapshot_is_looked_up_before_its_report_if_the_store_was_replaced() {
    for (is_saved, is_present) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut agent =
            if is_saved { save_before_read_back() } else { Agent::with_second_upload() };
        if !is_saved {
            agent.observe(Observation::Uploaded(MANIFEST));
            agent.end_read_back(false);
        }
        agent.end_read_back(true);
        let final_report = agent.get_pending_event();
        assert!(matches!(final_report, Some(VmEvent::SnapshotStored(_))));
        agent.observe(Observation::StoreReplaced);
        assert_eq!(agent.get_pending_event(), None);
        agent.observe(Observation::EarlierUploadChecked { is_present });
        if is_present {
            assert_eq!(agent.get_pending_event(), final_report);
        } else {
            assert!(agent.start_upload().is_rewrite);
        }
    }
}

#[test]
fn checkpoints_of_a_frozen_vm_do_not_restart_its_read_back() {
    let mut agent = save_before_read_back();
    let plan = agent.machine.get_read_back_plan();
    for _ in 0..3 {
        agent.commit(SessionCommand::Checkpoint(get_session_id(), Epoch(1)));
        assert_eq!(agent.next_action(), Action::Wait(None));
        agent.send_report();
        assert_eq!(agent.machine.assignment().unwrap().pending_checkpoint, None);
        assert_eq!(agent.machine.get_read_back_plan(), plan);
    }
}

#[test]
fn checkpoints_of_a_drained_vm_neither_restart_a_read_back_nor_prevent_the_freeze() {
    let mut agent = Agent::with_running_vm();
    let save_checkpoint = |agent: &mut Agent| {
        agent.commit(SessionCommand::Checkpoint(get_session_id(), Epoch(1)));
        agent.start_upload();
        agent.record_upload(true);
    };
    save_checkpoint(&mut agent);
    let generation = agent.cluster.get_host("a").generation();
    agent.commit(HostCommand::SetDraining { host: parse_name("a"), generation, is_draining: true });
    for _ in 0..3 {
        let plan = agent.get_running_read_back();
        save_checkpoint(&mut agent);
        assert_eq!(agent.get_running_read_back(), plan);
        agent.observe(Observation::ReadBackEnded(plan.clone().unwrap()));
    }
    assert_eq!(agent.next_action(), Action::Freeze);
}

#[test]
fn return_does_not_wait_for_the_read_back_and_the_next_eviction_repeats_it() {
    let mut agent = Agent::with_second_upload();
    agent.end_read_back(false);
    agent.observe(Observation::Uploaded(MANIFEST));
    agent.commit(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None));
    assert_eq!(agent.machine.get_read_back_plan(), None);
    agent.perform(Action::Run(LeasePeriod(1)), Observation::Running(LeasePeriod(1)));
    assert_eq!(agent.get_stored_purpose(), Some(SnapshotPurpose::Checkpoint));
    agent.commit(SessionCommand::Evict(get_session_id(), Epoch(2)));
    agent.perform(Action::Freeze, Observation::Frozen);
    agent.end_read_back(false);
}

#[test]
fn upload_of_an_earlier_eviction_is_final_only_if_its_vm_has_exited() {
    for (is_rewrite, has_exited) in [(false, false), (true, false), (false, true)] {
        let mut agent = Agent::with_second_upload();
        if is_rewrite {
            agent.commit(IntegrityCommand::RequestVerification(get_session_id()));
            agent.restart_as_rewrite();
        }
        agent.observe(Observation::Captured { is_incremental: !is_rewrite });
        agent.observe(Observation::Uploaded(MANIFEST));
        agent.commit(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None));
        agent.commit(SessionCommand::Evict(get_session_id(), Epoch(2)));
        if has_exited {
            agent.observe(Observation::Exited);
            agent.send_one_report();
            assert_eq!(agent.get_stored_purpose(), Some(SnapshotPurpose::Exit));
            continue;
        }
        assert_eq!(agent.next_action(), Action::Wait(None));
        assert_eq!(agent.get_stored_purpose(), Some(SnapshotPurpose::Checkpoint));
        agent.send_report();
        agent.start_upload();
        agent.observe(Observation::Uploaded(MANIFEST));
        agent.end_read_back(false);
        agent.end_read_back(true);
        agent.send_report();
        agent.cluster.assert_state(SessionState::Idle, 2);
    }
}

#[test]
fn checkpoint_does_not_wait_for_the_read_back_of_an_eviction() {
    let mut agent = Agent::with_second_upload();
    agent.commit(SessionCommand::Checkpoint(get_session_id(), Epoch(1)));
    agent.observe(Observation::Uploaded(MANIFEST));
    assert_eq!(agent.get_stored_purpose(), Some(SnapshotPurpose::Checkpoint));
    agent.send_report();
    agent.cluster.assert_state(SessionState::Evicting, 1);
}

#[test]
fn drained_vm_serves_until_its_parent_is_read_back() {
    let mut agent = Agent::with_running_vm();
    agent.commit(SessionCommand::Checkpoint(get_session_id(), Epoch(1)));
    agent.start_upload();
    agent.record_upload(true);
    let generation = agent.cluster.get_host("a").generation();
    agent.commit(HostCommand::SetDraining { host: parse_name("a"), generation, is_draining: true });
    assert!(matches!(agent.next_action(), Action::Wait(_)));
    let ticket = agent.admit_request(1).unwrap();
    agent.machine.finish_request(&ticket, agent.view.now);
    agent.end_read_back(false);
    assert_eq!(agent.next_action(), Action::Freeze);
}

#[test]
fn returns_to_a_draining_host_neither_await_nor_restart_the_read_back() {
    let mut agent = save_before_read_back();
    let generation = agent.cluster.get_host("a").generation();
    agent.commit(HostCommand::SetDraining { host: parse_name("a"), generation, is_draining: true });
    let mut plan = None;
    for epoch in 2..5 {
        agent.commit(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None));
        agent.perform(Action::Run(LeasePeriod(1)), Observation::Running(LeasePeriod(1)));
        agent.send_report();
        agent.advance_time(Duration::from_secs(1));
        assert!(matches!(agent.next_action(), Action::Wait(_)));
        assert_eq!(agent.get_pending_event(), None);
        let started = plan.take();
        plan = agent.get_running_read_back();
        assert!(started.is_none() || started == plan);
        let saved_id = agent.cluster.get_session().saved_id();
        assert_eq!(agent.machine.get_read_back_plan().unwrap().interrupted_upload, saved_id);
        agent.commit(SessionCommand::Evict(get_session_id(), Epoch(epoch)));
        agent.perform(Action::Freeze, Observation::Frozen);
        assert_eq!(agent.machine.get_eviction_epoch(), Some(Epoch(1)));
    }
    agent.commit(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None));
    agent.perform(Action::Run(LeasePeriod(1)), Observation::Running(LeasePeriod(1)));
    agent.send_report();
    agent.end_read_back(false);
    agent.next_action();
    assert_eq!(agent.get_pending_event(), Some(VmEvent::DrainReady));
    agent.send_report();
    assert_eq!(agent.cluster.resume(), Err(Refusal::AwaitingDrain));
    assert_eq!(agent.next_action(), Action::Freeze);
}

/// Drains the host of `agent`, which has an upload in flight, and reports its VM as unsavable.
fn fail_captures(agent: &mut Agent) {
    let generation = agent.cluster.get_host("a").generation();
    agent.commit(HostCommand::SetDraining { host: parse_name("a"), generation, is_draining: true });
    for count in 1..=3 {
        assert_eq!(agent.get_pending_event(), None);
        agent.observe(Observation::CaptureUnreadable);
        agent.observe(Observation::UploadFailed);
        if count < 3 {
            agent.start_upload();
        }
    }
    agent.send_report();
    if agent.cluster.get_session().pending_verification().is_some() {
        agent.commit(agent.cluster.create_verdict(Integrity::Intact));
        agent.send_report();
    }
}

/// Returns an agent on a draining host that has reported its VM as unsavable.
fn report_unsavable_vm() -> Agent {
    let mut agent = Agent::with_second_upload();
    fail_captures(&mut agent);
    agent.cluster.assert_state(SessionState::Idle, 2);
    assert!(agent.cluster.get_session().is_rollback_required());
    assert_eq!(agent.cluster.get_host("a").state(), HostState::Draining);
    assert_eq!(agent.get_pending_event(), None);
    agent
}

#[test]
fn unsavable_vm_is_kept_until_a_rollback_is_active() {
    let mut agent = report_unsavable_vm();
    agent.commit(create_rollback(2));
    assert!(matches!(agent.next_action(), Action::Wait(_)));
    agent.cluster.report("b", VmEvent::Restored);
    agent.receive_assignment();
    assert!(matches!(agent.next_action(), Action::Destroy(_)));
}

#[test]
fn resume_without_a_rollback_returns_to_an_unsavable_vm() {
    let mut agent = report_unsavable_vm();
    agent.commit(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None));
    agent.perform(Action::Run(LeasePeriod(1)), Observation::Running(LeasePeriod(1)));
    agent.admit_request(3).unwrap();
    assert_eq!(agent.cluster.get_session().rollback_count(), 0);
}

#[test]
fn any_resume_returns_to_an_unsavable_vm_whose_session_has_no_snapshot() {
    for command in [
        Command::Session(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None)),
        create_rollback(2),
    ] {
        let mut agent = Agent::with_upload_in_flight();
        fail_captures(&mut agent);
        let dead_reason = agent.cluster.get_session().dead_reason();
        assert_eq!(dead_reason, Some(DeadReason::VmUnsavable));
        assert!(matches!(agent.next_action(), Action::Wait(_)));
        agent.commit(command);
        agent.perform(Action::Run(LeasePeriod(1)), Observation::Running(LeasePeriod(1)));
        agent.admit_request(3).unwrap();
        assert_eq!(agent.cluster.get_session().rollback_count(), 0);
    }
}

#[test]
fn no_rollback_is_offered_to_a_suspect_snapshot() {
    let mut agent = Agent::with_second_upload();
    agent.commit(IntegrityCommand::RequestVerification(get_session_id()));
    agent.restart_as_rewrite();
    let (session, event) = (get_session_id(), VmEvent::Unsavable);
    let report = VmReport { session, vm: VmId(1), epoch: Epoch(1), event };
    agent.commit(agent.cluster.wrap_report("a", report));
    agent.cluster.assert_state(SessionState::Evicting, 1);
}

#[test]
fn further_unreadable_captures_of_one_attempt_do_not_double_the_retry_delay() {
    let mut agent = report_unsavable_vm();
    agent.observe(Observation::CaptureUnreadable);
    assert_eq!(agent.next_action(), Action::Wait(Some(agent.view.now + Duration::from_secs(10))));
}

#[test]
fn unsavable_vm_is_saved_once_its_pages_are_readable_again() {
    let mut agent = report_unsavable_vm();
    let delay = Duration::from_secs(10);
    assert_eq!(agent.next_action(), Action::Wait(Some(agent.view.now + delay)));
    agent.advance_time(delay);
    agent.send_report();
    agent.start_upload();
    agent.observe(Observation::Uploaded(MANIFEST));
    agent.end_read_back(false);
    agent.end_read_back(true);
    agent.send_report();
    agent.cluster.assert_state(SessionState::Idle, 3);
    assert!(!agent.cluster.get_session().is_rollback_required());
}

/// A coordinator's search can find a manifest while its host has yet to confirm the upload.
#[test]
fn upload_that_is_recorded_while_it_runs_is_stopped_before_the_next_action() {
    for intent in [Intent::Retire, Intent::Serve { is_confirmed: true }] {
        let mut agent = Agent::with_running_vm();
        agent.commit(SessionCommand::Checkpoint(get_session_id(), Epoch(1)));
        let UploadPlan { id, assignment, .. } = agent.start_upload();
        let origin = SnapshotOrigin::Session { session: get_session_id(), id };
        let saved = Some(SnapshotRef { origin, manifest: MANIFEST });
        let assignment = Assignment { intent, saved, ..(*assignment).clone() };
        agent.machine.assign(assignment.into(), agent.view.now);
        agent.perform(Action::StopWork, Observation::WorkStopped);
        match intent {
            Intent::Retire => assert!(matches!(agent.next_action(), Action::Destroy(_))),
            _ => assert_eq!(agent.start_upload().assignment.saved_id(), Some(id)),
        }
    }
}
