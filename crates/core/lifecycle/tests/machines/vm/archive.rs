//! The effects that wait for the archived log, and those that do not (R29).

use super::*;

const RUN: Action = Action::Run(LeasePeriod(1));

impl Agent {
    /// Archives every entry so far, and no later one.
    fn archive_log(&mut self) {
        self.view.archived_index = self.cluster.index;
        self.commit(ArchiveCommand::ConfirmSaves(self.cluster.index));
    }

    /// Returns an agent whose final snapshot is recorded, and not archived.
    fn with_unarchived_save() -> Self {
        let mut agent = Self::with_upload_in_flight();
        agent.archive_log();
        agent.observe(Observation::Uploaded(MANIFEST));
        agent.send_report();
        agent
    }
}

/// Returns a cluster with an idle session, and the index up to which it is archived.
fn create_idle_session() -> (Fixture, LogIndex) {
    let mut cluster = Fixture::with_active_session();
    cluster.evict_completely("a");
    let archived_index = cluster.index;
    cluster.commit(ArchiveCommand::ConfirmSaves(archived_index));
    (cluster, archived_index)
}

/// Activates the idle session on `host`, and returns the index for which its VM waits.
fn activate_session(cluster: &mut Fixture, host: &str) -> LogIndex {
    let options = ResumeOptions { host: Some(parse_name(host)), ..ResumeOptions::default() };
    cluster.commit(SessionCommand::Resume(get_session_id(), options, None));
    cluster.report(host, VmEvent::Restored);
    cluster.get_assignment(host).required_index
}

#[test]
fn create_restores_at_once_and_waits_only_for_its_first_entry() {
    let mut cluster = Fixture::new();
    let create_index = cluster.commit(SessionCommand::Create(create_request("s"), None)).index;
    let mut agent = Agent::start(cluster, false);
    agent.view.archived_index = LogIndex(create_index.0 - 1);
    assert!(matches!(agent.next_action(), Action::Restore(_)));
    agent.observe(Observation::Restored);
    agent.send_report();
    assert_eq!(agent.next_action(), Action::Wait(None));
    assert!(!agent.machine.get_evidence(&agent.view).unwrap().may_have_run);

    agent.advance_time(IDLE_TIMEOUT);
    agent.view.archived_index = create_index;
    agent.perform(RUN, Observation::Running(LeasePeriod(1)));
    agent.send_report();
    assert_eq!(agent.get_pending_event(), None, "the wait counted as idle time");
}

#[test]
fn eviction_waits_for_its_snapshot_and_then_for_its_retirement() {
    let mut agent = Agent::with_unarchived_save();
    let session = agent.cluster.get_session();
    assert!(session.saved().is_some() && session.get_archived_snapshot().is_none());
    assert_eq!(agent.get_pending_event(), None);

    agent.archive_log();
    assert_eq!(agent.cluster.get_session().get_archived_snapshot(), session.saved());
    agent.send_report();
    agent.cluster.assert_state(SessionState::Idle, 1);
    assert_eq!(agent.next_action(), Action::Wait(None));
    agent.archive_log();
    assert!(matches!(agent.next_action(), Action::Destroy(_)));
}

#[test]
fn return_after_an_unarchived_save_runs_at_once_and_captures_later() {
    let mut agent = Agent::with_unarchived_save();
    agent.commit(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None));
    agent.perform(RUN, Observation::Running(LeasePeriod(1)));
    agent.commit(SessionCommand::Checkpoint(get_session_id(), Epoch(2)));
    assert!(matches!(agent.next_action(), Action::Wait(_)));
    agent.archive_log();
    assert!(matches!(agent.next_action(), Action::Upload(_)));
}

#[test]
fn unsaved_writes_are_measured_while_a_save_is_unarchived() {
    let mut agent = Agent::with_unarchived_save();
    agent.commit(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None));
    agent.perform(RUN, Observation::Running(LeasePeriod(1)));
    assert_eq!(agent.machine.get_unsaved_since(), None);

    agent.view.checkpoints.interval = Duration::from_secs(4);
    let measurement_time = agent.view.now + agent.view.checkpoints.get_measurement_period();
    assert_eq!(agent.next_action(), Action::Wait(Some(measurement_time)));
    agent.view.now = measurement_time;
    let saved = agent.cluster.get_session().saved_id();
    let sizes = DirtySizes { unsaved_bytes: Some(1), total_bytes: None };
    agent.perform(Action::MeasureDirtySizes { saved }, Observation::DirtySizes(sizes));
    assert!(agent.machine.get_unsaved_since().is_some());
    assert!(matches!(agent.next_action(), Action::Wait(Some(_))));
}

#[test]
fn exited_vm_is_kept_until_its_exit_is_archived() {
    let mut agent = Agent::with_running_vm();
    agent.archive_log();
    agent.observe(Observation::Exited);
    agent.send_report();
    assert_eq!(agent.next_action(), Action::Wait(None));
    let evidence = agent.machine.get_evidence(&agent.view).unwrap();
    assert!(evidence.has_exited && evidence.may_have_run && !evidence.is_current);
    agent.archive_log();
    assert!(matches!(agent.next_action(), Action::Destroy(_)));
}

#[test]
fn unarchived_delete_closes_admission_and_later_freezes_the_vm() {
    let mut agent = Agent::with_running_vm();
    agent.archive_log();
    agent.commit(SessionCommand::Delete(get_session_id(), None));
    assert!(agent.admit_request(1).is_err());
    let Action::Wait(Some(freeze_time)) = agent.next_action() else { panic!("expected a timer") };
    agent.view.now = freeze_time;
    agent.perform(Action::Freeze, Observation::Frozen);
    assert_eq!(agent.next_action(), Action::Wait(None));
}

#[test]
fn cold_resume_waits_only_on_a_host_without_an_archived_lease() {
    let (mut cluster, archived_index) = create_idle_session();
    cluster.register_host("b");
    assert!(activate_session(&mut cluster, "b") <= archived_index);

    let (mut cluster, _) = create_idle_session();
    let registration_index = cluster.index.next();
    cluster.register_host("new");
    assert_eq!(activate_session(&mut cluster, "new"), registration_index);

    let (mut cluster, _) = create_idle_session();
    cluster.degrade_lease("b", LeaseState::Expired);
    let renewal = cluster.commit(HostCommand::RenewLease(cluster.get_lease_id("b")));
    assert_eq!(activate_session(&mut cluster, "b"), renewal.index);
}

#[test]
fn cold_resume_waits_for_an_unarchived_snapshot_or_under_the_option() {
    let mut cluster = Fixture::with_active_session();
    cluster.report("a", cluster.create_stored_event("a", SnapshotPurpose::Exit));
    let save_index = cluster.index;
    assert_eq!(activate_session(&mut cluster, "b"), save_index);

    let (mut cluster, _) = create_idle_session();
    cluster.commit(ArchiveCommand::SetActivationWait(true));
    assert_eq!(activate_session(&mut cluster, "b"), cluster.index);
}

#[test]
fn rollback_waits_for_its_activation() {
    let mut cluster = Fixture::with_saved_session();
    cluster.report("a", VmEvent::Exited);
    cluster.report("a", VmEvent::Destroyed { was_found: true });
    cluster.commit(create_rollback(cluster.get_session().epoch().0));
    let host = cluster.get_session().host().unwrap().to_string();
    cluster.report(&host, VmEvent::Restored);
    assert_eq!(cluster.get_assignment(&host).required_index, cluster.index);
}
