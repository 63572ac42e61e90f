//! The host's VM state machine, driven by the coordinator's real assignments.

mod archive;
mod reports;
mod rewrites;

use std::time::Duration;

use sandplane_lifecycle::*;

use crate::fixture::*;

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const GRACE_PERIOD: Duration = Duration::from_secs(5);
const LEASE_DURATION: Duration = Duration::from_secs(120);
pub(crate) const MANIFEST: ManifestDigest = ManifestDigest::new(1, [1; 32]);

/// Host `a`'s machine for VM 1 of session `s`.
pub(crate) struct Agent {
    pub(crate) cluster: Fixture,
    pub(crate) machine: VmMachine,
    pub(crate) view: HostView,
    /// The background actions so far.
    pub(crate) background_actions: Vec<Action>,
}

impl Agent {
    fn start(cluster: Fixture, was_listed: bool) -> Self {
        let now = Instant::default();
        let mut lease = HostLease::default();
        lease.extend(now, now, LEASE_DURATION);
        let incarnation = cluster.get_host("a").incarnation();
        let view = HostView {
            has_version6_rules: true,
            now,
            incarnation,
            lease,
            archived_index: LogIndex(u64::MAX),
            idle_timeout: IDLE_TIMEOUT,
            eviction_grace_period: GRACE_PERIOD,
            checkpoints: CheckpointPolicy::DISABLED,
        };
        let key = VmKey { cluster: parse_name("c"), session: get_session_id(), vm: VmId(1) };
        let mut agent = Self {
            cluster,
            machine: VmMachine::new(key, was_listed, now),
            view,
            background_actions: Vec::new(),
        };
        agent.receive_assignment();
        agent
    }

    pub(crate) fn with_running_vm() -> Self {
        let mut cluster = Fixture::new();
        cluster.commit(SessionCommand::Create(create_request("s"), None));
        let mut agent = Self::start(cluster, false);
        assert!(matches!(agent.next_action(), Action::Restore(_)));
        agent.observe(Observation::Restored);
        assert_eq!(agent.next_action(), Action::Wait(None), "the VM ran before it was activated");
        assert_eq!(agent.admit_request(1), Err(AdmissionError::NotServing));
        agent.send_report();
        agent.perform(Action::Run(LeasePeriod(1)), Observation::Running(LeasePeriod(1)));
        agent.send_report();
        assert!(agent.cluster.get_session().is_binding_confirmed());
        agent
    }

    fn with_upload_in_flight() -> Self {
        let mut agent = Self::with_running_vm();
        agent.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
        agent.perform(Action::Freeze, Observation::Frozen);
        assert!(matches!(agent.next_action(), Action::Upload(_)));
        agent
    }

    fn receive_assignment(&mut self) {
        self.machine.assign(self.cluster.get_assignment("a"), self.view.now);
    }

    pub(crate) fn commit(&mut self, command: impl Into<Command>) {
        self.cluster.commit(command);
        if self
            .cluster
            .state
            .get_first_unarchived_save()
            .is_some_and(|index| index <= self.view.archived_index)
        {
            self.cluster.commit(ArchiveCommand::ConfirmSaves(self.view.archived_index));
        }
        self.receive_assignment();
    }

    fn get_report(&self) -> Option<VmReport> {
        let serving_report = self.machine.get_serving_report(&self.view);
        serving_report.or_else(|| self.machine.get_pending_report(&self.view))
    }

    /// Also sends the final report of a snapshot, if its record has made that pending.
    pub(crate) fn send_report(&mut self) {
        let saved_id = self.cluster.get_session().saved_id();
        self.send_one_report();
        if self.cluster.get_session().saved_id() != saved_id
            && matches!(self.get_pending_event(), Some(VmEvent::SnapshotStored(_)))
        {
            self.send_one_report();
        }
    }

    fn send_one_report(&mut self) {
        let report = self.get_report().expect("a report is pending");
        self.commit(self.cluster.wrap_report("a", report));
    }

    pub(crate) fn get_pending_event(&self) -> Option<VmEvent> {
        self.get_report().map(|report| report.event)
    }

    pub(crate) fn next_action(&mut self) -> Action {
        self.background_actions.extend(self.machine.next_actions(&self.view));
        self.background_actions.pop().expect("the last action is an operation")
    }

    fn get_running_read_back(&mut self) -> Option<ReadBackPlan> {
        self.background_actions.extend(self.machine.take_background_actions(self.view.now));
        self.background_actions.iter().rev().find_map(|action| match action {
            Action::SetReadBack(work) => Some(work.plan.clone()),
            _ => None,
        })?
    }

    pub(crate) fn observe(&mut self, observation: Observation) {
        self.machine.observe(observation, self.view.now);
    }

    pub(crate) fn perform(&mut self, expected: Action, observation: Observation) {
        assert_eq!(self.next_action(), expected);
        self.observe(observation);
    }

    pub(crate) fn admit_request(&mut self, epoch: u64) -> Result<RequestTicket, AdmissionError> {
        self.machine.admit_request(Epoch(epoch), &self.view)
    }

    pub(crate) fn advance_time(&mut self, duration: Duration) {
        self.view.now = self.view.now + duration;
    }
}

#[test]
fn vm_is_destroyed_only_after_its_final_snapshot_is_recorded() {
    let mut agent = Agent::with_upload_in_flight();
    agent.advance_time(LEASE_DURATION * 100);
    assert_eq!(agent.next_action(), Action::Wait(None));
    agent.observe(Observation::Uploaded(MANIFEST));
    assert_eq!(agent.next_action(), Action::Wait(None));
    agent.send_report();
    assert!(matches!(agent.next_action(), Action::Destroy(_)));
}

#[test]
fn delete_stops_the_upload_before_the_destroy() {
    let mut agent = Agent::with_upload_in_flight();
    agent.commit(SessionCommand::Delete(get_session_id(), None));
    agent.perform(Action::StopWork, Observation::WorkStopped);
    assert!(matches!(agent.next_action(), Action::Destroy(_)));
}

#[test]
fn return_runs_the_vm_at_once_and_records_its_upload_as_a_checkpoint() {
    let mut agent = Agent::with_upload_in_flight();
    agent.commit(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None));
    agent.perform(Action::Run(LeasePeriod(1)), Observation::Running(LeasePeriod(1)));
    assert!(matches!(agent.admit_request(1), Err(AdmissionError::StaleEpoch { .. })));
    let ticket = agent.admit_request(2).unwrap();
    agent.machine.finish_request(&ticket, agent.view.now);

    // The capture lacks that request's writes, so it must not complete a later eviction.
    agent.commit(SessionCommand::Evict(get_session_id(), Epoch(2)));
    agent.perform(Action::Freeze, Observation::Frozen);
    agent.observe(Observation::Uploaded(MANIFEST));
    agent.send_report();
    agent.cluster.assert_state(SessionState::Evicting, 2);
    assert!(matches!(agent.next_action(), Action::Upload(plan) if plan.assignment.saved.is_some()));
}

#[test]
fn idle_eviction_is_refused_if_the_vm_was_used_since() {
    let mut agent = Agent::with_running_vm();
    let ticket = agent.admit_request(1).unwrap();
    agent.advance_time(IDLE_TIMEOUT);
    assert_eq!(agent.get_report(), None, "an open request is activity");
    agent.machine.finish_request(&ticket, agent.view.now);
    agent.advance_time(IDLE_TIMEOUT);
    agent.send_report();
    agent.cluster.assert_state(SessionState::Evicting, 1);

    agent.admit_request(1).unwrap();
    assert!(matches!(agent.next_action(), Action::Wait(_)));
    agent.send_report();
    agent.cluster.assert_state(SessionState::Active, 1);
}

#[test]
fn session_idle_timeout_replaces_the_clusters_and_voids_an_earlier_idle_report() {
    let mut agent = Agent::with_running_vm();
    agent.advance_time(IDLE_TIMEOUT);
    let late_report = agent.get_report().unwrap();
    agent.commit(LegacyCommand::SetIdleTimeout(get_session_id(), Some(IDLE_TIMEOUT * 2)));
    agent.commit(agent.cluster.wrap_report("a", late_report));
    agent.cluster.assert_state(SessionState::Active, 1);

    agent.advance_time(IDLE_TIMEOUT);
    assert_eq!(agent.get_report(), None);
    agent.advance_time(IDLE_TIMEOUT);
    agent.send_report();
    agent.cluster.assert_state(SessionState::Evicting, 1);

    for timeout in [Duration::ZERO, Duration::MAX] {
        let command =
            Command::Legacy(LegacyCommand::SetIdleTimeout(get_session_id(), Some(timeout)));
        assert!(matches!(agent.cluster.assert_no_effect(command), Err(Refusal::OutOfRange(_))));
    }
}

#[test]
fn forced_eviction_gives_open_requests_a_grace_period() {
    let mut agent = Agent::with_running_vm();
    let ticket = agent.admit_request(1).unwrap();
    agent.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    assert_eq!(agent.next_action(), Action::Wait(Some(agent.view.now + GRACE_PERIOD)));
    assert_eq!(agent.admit_request(1), Err(AdmissionError::NotServing));
    assert!(agent.machine.may_respond(&ticket, &agent.view));
    agent.advance_time(GRACE_PERIOD);
    assert_eq!(agent.next_action(), Action::Freeze);
    assert!(!agent.machine.may_respond(&ticket, &agent.view));
}

#[test]
fn return_during_the_grace_period_ends_the_old_epochs_requests_first() {
    let mut agent = Agent::with_running_vm();
    let ticket = agent.admit_request(1).unwrap();
    agent.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    agent.commit(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None));
    assert!(!agent.machine.may_respond(&ticket, &agent.view));
    assert_eq!(agent.admit_request(2), Err(AdmissionError::NotServing));
    assert_eq!(agent.get_report(), None);
    agent.perform(Action::Freeze, Observation::Frozen);
    agent.perform(Action::Run(LeasePeriod(1)), Observation::Running(LeasePeriod(1)));
    agent.admit_request(2).unwrap();
}

#[test]
fn expired_lease_blocks_responses_and_a_new_grant_does_not_start_a_held_vm() {
    let mut agent = Agent::with_running_vm();
    let ticket = agent.admit_request(1).unwrap();
    agent.advance_time(LEASE_DURATION);
    assert!(!agent.machine.may_respond(&ticket, &agent.view));

    agent.cluster.degrade_lease("a", LeaseState::Expired);
    agent.commit(HostCommand::RenewLease(agent.cluster.get_lease_id("a")));
    agent.view.lease.extend(agent.view.now, agent.view.now, LEASE_DURATION);
    assert!(matches!(agent.admit_request(1), Err(AdmissionError::StaleEpoch { .. })));
    assert_eq!(agent.admit_request(2), Err(AdmissionError::NotServing));
    agent.perform(Action::Freeze, Observation::Frozen);
    agent.send_report();
    assert_eq!(agent.next_action(), Action::Run(LeasePeriod(2)));
}

#[test]
fn upload_that_outlives_its_vm_is_recorded_as_final() {
    let mut agent = Agent::with_upload_in_flight();
    agent.observe(Observation::Exited);
    assert_eq!(agent.get_report(), None);
    agent.observe(Observation::Uploaded(MANIFEST));
    agent.send_report();
    agent.cluster.assert_state(SessionState::Idle, 1);
    assert!(!agent.cluster.get_session().is_rollback_required());
}

#[test]
fn restarted_agent_neither_restores_nor_gives_up_a_vm_that_it_cannot_find() {
    let mut cluster = Fixture::with_saved_session();
    cluster.register_host("a");
    let mut agent = Agent::start(cluster, false);
    agent.perform(Action::Find, Observation::NotFound);
    assert_eq!(agent.get_pending_event(), Some(VmEvent::Absent));
    agent.send_report();
    assert_ne!(agent.cluster.get_assignment("a").intent, Intent::Retire);
    assert_eq!(agent.next_action(), Action::Wait(None));
    assert_eq!(agent.get_report(), None);
}

#[test]
fn reboot_of_the_machine_is_reported_as_an_exit_only_after_the_lease() {
    let mut cluster = Fixture::with_active_session();
    let lease = cluster.get_lease_id("a");
    cluster.register_host("a");
    let mut agent = Agent::start(cluster, true);
    agent.perform(Action::Find, Observation::MachineRebooted);
    assert_eq!(agent.get_pending_event(), Some(VmEvent::Absent));
    agent.send_report();
    agent.cluster.assert_state(SessionState::Active, 1);
    for state in [LeaseState::Suspect, LeaseState::Expired] {
        assert_eq!(agent.get_report(), None);
        agent.commit(HostCommand::DegradeLease { lease: lease.clone(), term: TERM, state });
    }
    agent.send_report();
    assert_eq!(agent.cluster.get_session().dead_reason(), Some(DeadReason::VmExited));
}

#[test]
fn removing_the_files_of_a_listed_vm_is_no_evidence_that_it_has_stopped() {
    for is_exit_verified in [false, true] {
        let mut cluster = Fixture::with_active_session();
        cluster.commit(SessionCommand::Delete(get_session_id(), None));
        cluster.register_host("a");
        let mut agent = Agent::start(cluster, true);
        assert!(matches!(agent.next_action(), Action::Destroy(_)));
        agent.observe(Observation::Destroyed { is_exit_verified });
        let report = agent.get_report().unwrap();
        agent.cluster.commit(agent.cluster.wrap_report("a", report));
        assert_eq!(agent.cluster.get_session().has_answering_retired_vm(), !is_exit_verified);
    }
}

#[test]
fn restarted_agent_continues_an_interrupted_eviction() {
    let mut cluster = Fixture::with_active_session();
    cluster.report_idle("a");
    cluster.register_host("a");
    let mut agent = Agent::start(cluster, true);
    agent.perform(
        Action::Find,
        Observation::Found { is_frozen: true, contents: VmContents::Written(VmSize::DEFAULT) },
    );
    agent.perform(Action::Freeze, Observation::Frozen);
    agent.send_report();
    assert!(matches!(agent.next_action(), Action::Upload(plan) if plan.reuse_stored_packs));
}

#[test]
fn a_located_vm_is_adopted_at_once_and_frozen_before_it_runs() {
    let mut cluster = Fixture::with_active_session();
    cluster.register_host("a");
    let mut agent = Agent::start(cluster, true);
    agent.perform(Action::Find, Observation::Located);
    agent.send_report();
    assert_eq!(agent.cluster.get_assignment("a").incarnation, agent.view.incarnation);
    assert_eq!(agent.admit_request(1), Err(AdmissionError::NotServing));
    let found = Observation::Found { is_frozen: false, contents: VmContents::Unknown };
    agent.perform(Action::Find, found);
    agent.perform(Action::Freeze, Observation::Frozen);
    assert_eq!(agent.next_action(), Action::Run(LeasePeriod(1)));
}

#[test]
fn a_returning_host_reports_a_vm_that_it_cannot_freeze() {
    let mut agent = Agent::with_running_vm();
    agent.advance_time(2 * LEASE_DURATION);
    assert_eq!(agent.next_action(), Action::Freeze);
    agent.cluster.degrade_lease("a", LeaseState::Lost);
    assert_eq!(agent.cluster.get_session().dead_reason(), Some(DeadReason::HostLost));
    agent.commit(HostCommand::RenewLease(agent.cluster.get_lease_id("a")));
    agent.view.lease.extend(agent.view.now, agent.view.now, LEASE_DURATION);
    agent.send_report();
    assert_eq!(agent.cluster.get_session().state(), SessionState::Active);
}

#[test]
fn an_unassigned_vm_is_reported_as_unresponsive_until_it_is_frozen() {
    let Agent { mut view, machine, .. } = Agent::with_running_vm();
    let mut machine = VmMachine::new(machine.key().clone(), true, view.now);
    let contents = VmContents::Traced(VmSize::DEFAULT, Box::default());
    let found = Observation::Found { is_frozen: false, contents: contents.clone() };
    for (observation, expected) in [
        (Observation::Located, VmContents::Unresponsive),
        (found, VmContents::Unresponsive),
        (Observation::Frozen, contents),
    ] {
        machine.observe(observation, view.now);
        assert_eq!(machine.get_pending_report(&view).unwrap().event, VmEvent::Unassigned(expected));
    }
    view.lease = HostLease::default();
    let event = machine.get_pending_report(&view).unwrap().event;
    assert_eq!(event, VmEvent::Unassigned(VmContents::Unknown), "no VM is adopted without a lease");
}

#[test]
fn shutdown_waits_for_a_vm_without_an_assignment() {
    let now = Instant::default();
    let key = VmKey { cluster: parse_name("c"), session: get_session_id(), vm: VmId(1) };
    assert!(!VmMachine::new(key, true, now).has_nothing_to_save());
}
