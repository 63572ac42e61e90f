use std::time::Duration;

use sandplane_lifecycle::*;
use sandplane_testpoint::run_with_planted_bug;

use crate::fixture::{Fixture, create_request, get_session_id, parse_name};
use crate::vm::Agent;

const RETENTION: ExpiryPolicy =
    ExpiryPolicy { deletes_on_timeout: false, retention: Some(Duration::from_secs(10)) };
const DELETE_ON_TIMEOUT: ExpiryPolicy = ExpiryPolicy { deletes_on_timeout: true, retention: None };
const TIMEOUT: Duration = Duration::from_secs(300);
const TIMEOUT_MILLIS: i64 = TIMEOUT.as_millis() as i64;

fn create_clock(unix_millis: i64, available_duration: Duration) -> ExpiryClock {
    ExpiryClock {
        earliest_unix_millis: unix_millis,
        latest_unix_millis: unix_millis,
        available_duration,
        steady_duration: Duration::MAX,
        default_idle_timeout: TIMEOUT,
    }
}

impl Fixture {
    fn set_expiry(&mut self, policy: ExpiryPolicy) {
        let generation = self.get_session().expiry_generation();
        self.commit(SessionCommand::UpdateExpiryPolicy {
            session: get_session_id(),
            generation,
            policy,
        });
    }

    fn find_expiry_command(&self, unix_millis: i64) -> Option<SessionCommand> {
        self.state.list_expiry_commands(create_clock(unix_millis, Duration::MAX)).next()
    }

    fn with_deleting_timeout(version: RulesVersion) -> Self {
        let mut fixture = Self::with_rules(version);
        fixture.commit(SessionCommand::Create(create_request("s"), None));
        fixture.report("a", VmEvent::Restored);
        fixture.set_expiry(DELETE_ON_TIMEOUT);
        fixture
    }

    fn start_early_eviction(&mut self) {
        let (session, epoch) = (get_session_id(), self.get_session().epoch());
        self.commit(PlacementCommand::EvictEarly { session, epoch, min_idle_time: Duration::ZERO });
    }

    fn update_timeout(&mut self) {
        let generation = self.get_session().idle_timeout_generation();
        let (session, timeout) = (get_session_id(), Some(TIMEOUT));
        self.commit(SessionCommand::UpdateIdleTimeout { session, generation, timeout });
    }

    fn request_checkpoint(&mut self) {
        self.commit(SessionCommand::Checkpoint(get_session_id(), self.get_session().epoch()));
    }

    fn set_host_faults(&mut self, faults: HostFaults) {
        let incarnation = self.get_host("a").incarnation();
        self.commit(PlacementCommand::SetHostHealth { host: parse_name("a"), incarnation, faults });
    }

    /// Asserts that the idle session is deleted exactly one timeout after `start_millis`.
    #[track_caller]
    fn assert_whole_timeout(&mut self, start_millis: i64) {
        let start = self.find_expiry_command(start_millis).expect("a command is due");
        assert!(matches!(start, SessionCommand::StartRetention(_)), "{start:?}");
        self.commit(start);
        let end_millis = start_millis + TIMEOUT_MILLIS;
        assert_eq!(self.get_session().get_expiry_time(), Some(end_millis));
        assert_eq!(self.find_expiry_command(end_millis - 1), None);
        self.commit(self.find_expiry_command(end_millis).expect("the expiry is due"));
        assert_eq!(self.get_session().dead_reason(), Some(DeadReason::Deleted));
    }
}

#[test]
fn only_an_eviction_by_the_idle_timeout_alone_ends_in_a_delete() {
    for (policy, is_forced, is_deleted) in [
        (DELETE_ON_TIMEOUT, false, true),
        (DELETE_ON_TIMEOUT, true, false),
        (ExpiryPolicy::default(), false, false),
    ] {
        let mut fixture = Fixture::with_active_session();
        fixture.set_expiry(policy);
        fixture.report_idle("a");
        if is_forced {
            fixture.commit(SessionCommand::Evict(get_session_id(), fixture.get_session().epoch()));
        }
        assert_eq!(fixture.find_expiry_command(i64::MAX), None);
        fixture.commit(fixture.create_completion("a"));
        if let Some(command) = fixture.find_expiry_command(0) {
            fixture.commit(command);
        }
        assert_eq!(fixture.get_session().state() == SessionState::Dead, is_deleted);
        assert_eq!(fixture.state.get_next_expiry_time(), None);
    }
}

#[test]
fn resume_update_or_recovery_voids_a_late_expiry_and_restarts_the_retention() {
    let interruptions: [fn(&mut Fixture); 3] = [
        |fixture| fixture.set_expiry(RETENTION),
        |fixture| {
            fixture.resume().unwrap();
            let host = fixture.get_session().host().unwrap().to_string();
            fixture.report(&host, sandplane_lifecycle::VmEvent::Restored);
            fixture.evict_completely(&host);
        },
        |fixture| fixture.recover(None),
    ];
    for interrupt in interruptions {
        let mut fixture = Fixture::with_active_session();
        fixture.set_expiry(RETENTION);
        fixture.evict_completely("a");
        fixture.commit(fixture.find_expiry_command(5_000).unwrap());
        assert_eq!(fixture.find_expiry_command(14_999), None);
        let expiry = fixture.find_expiry_command(15_000).unwrap();
        interrupt(&mut fixture);
        assert!(fixture.assert_no_effect(expiry).is_err());
        assert_eq!(fixture.get_session().get_retention_end(), None);
    }
}

#[test]
fn session_on_a_lost_host_does_not_expire() {
    let mut fixture = Fixture::with_saved_session();
    fixture.set_expiry(ExpiryPolicy { deletes_on_timeout: true, ..RETENTION });
    fixture.report_idle("a");
    for state in [LeaseState::Suspect, LeaseState::Expired, LeaseState::Lost] {
        fixture.degrade_lease("a", state);
    }
    assert_eq!(fixture.get_session().state(), SessionState::Idle);
    assert_eq!(fixture.find_expiry_command(i64::MAX), None);
}

#[test]
fn eviction_with_another_cause_starts_the_whole_timeout_again() {
    let causes: [fn(&mut Fixture); 4] = [
        Fixture::start_early_eviction,
        |fixture| {
            fixture.start_early_eviction();
            fixture.report_idle("a");
        },
        |fixture| {
            _ = fixture.commit(SessionCommand::ForceDrainEviction(get_session_id(), Epoch(1)))
        },
        |fixture| {
            fixture.set_host_faults(HostHealth::Unresponsive.into());
            fixture.report_idle("a");
        },
    ];
    for start_eviction in causes {
        let mut fixture = Fixture::with_deleting_timeout(RulesVersion::LATEST);
        start_eviction(&mut fixture);
        fixture.commit(fixture.create_completion("a"));
        fixture.assert_whole_timeout(5_000);
    }
}

#[test]
fn any_event_after_the_idle_report_starts_the_whole_timeout_again() {
    let events: [fn(&mut Fixture); 6] = [
        Fixture::update_timeout,
        Fixture::request_checkpoint,
        |fixture| fixture.set_expiry(DELETE_ON_TIMEOUT),
        |fixture| {
            fixture.register_host("a");
            fixture.report("a", VmEvent::Present);
        },
        |fixture| {
            fixture.degrade_lease("a", LeaseState::Expired);
            fixture.return_host("a");
        },
        |fixture| {
            fixture.set_host_faults(HostHealth::Unresponsive.into());
            fixture.set_host_faults(HostFaults::default());
        },
    ];
    for event in events {
        let mut fixture = Fixture::with_deleting_timeout(RulesVersion::LATEST);
        fixture.report_idle("a");
        event(&mut fixture);
        fixture.commit(fixture.create_completion("a"));
        fixture.assert_whole_timeout(5_000);
    }
}

#[test]
fn call_on_an_idle_session_voids_each_command_in_flight() {
    let calls: [fn(&mut Fixture); 4] = [
        Fixture::update_timeout,
        Fixture::request_checkpoint,
        |fixture| fixture.set_expiry(DELETE_ON_TIMEOUT),
        |fixture| _ = fixture.commit(SessionCommand::PostponeExpiry(get_session_id())),
    ];
    let stages: [fn(&mut Fixture); 3] = [
        |_| {},
        Fixture::update_timeout,
        |fixture| {
            fixture.update_timeout();
            fixture.commit(fixture.find_expiry_command(0).unwrap());
        },
    ];
    for (call, enter_stage) in calls.into_iter().flat_map(|call| stages.map(|it| (call, it))) {
        let mut fixture = Fixture::with_deleting_timeout(RulesVersion::LATEST);
        fixture.report_idle("a");
        fixture.commit(fixture.create_completion("a"));
        enter_stage(&mut fixture);
        let late_command = fixture.find_expiry_command(TIMEOUT_MILLIS).unwrap();
        call(&mut fixture);
        assert_eq!(fixture.assert_no_effect(late_command), Err(Refusal::StaleObservation));
        fixture.assert_whole_timeout(2 * TIMEOUT_MILLIS);
    }
}

#[test]
fn evict_call_cancels_the_timeout_of_an_idle_session_until_its_resume() {
    let mut fixture = Fixture::with_deleting_timeout(RulesVersion::LATEST);
    fixture.report_idle("a");
    fixture.commit(fixture.create_completion("a"));
    fixture.report("a", VmEvent::Destroyed { was_found: true });
    let late_expiry = fixture.find_expiry_command(0).unwrap();
    fixture.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    assert!(fixture.assert_no_effect(late_expiry).is_err());
    fixture.update_timeout();
    fixture.set_expiry(DELETE_ON_TIMEOUT);
    assert_eq!(fixture.state.get_next_expiry_time(), None);
    fixture.resume().unwrap();
    let host = fixture.get_session().host().unwrap().to_string();
    fixture.report(&host, VmEvent::Restored);
    assert!(fixture.get_assignment(&host).deletes_on_timeout);
}

#[test]
fn retention_follows_the_timeout_unless_that_has_ended_or_is_cancelled() {
    let request_eviction: fn(&mut Fixture) =
        |fixture| _ = fixture.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    type Step = fn(&mut Fixture);
    let causes: [(Step, i64); 5] = [
        (|fixture| fixture.report_idle("a"), 0),
        (request_eviction, 0),
        (Fixture::start_early_eviction, TIMEOUT_MILLIS),
        (
            |fixture| {
                _ = fixture.commit(SessionCommand::ForceDrainEviction(get_session_id(), Epoch(1)))
            },
            TIMEOUT_MILLIS,
        ),
        (
            |fixture| {
                fixture.report_idle("a");
                fixture.update_timeout();
            },
            TIMEOUT_MILLIS,
        ),
    ];
    for (start_eviction, delay_millis) in causes {
        let mut fixture = Fixture::with_active_session();
        fixture.set_expiry(RETENTION);
        start_eviction(&mut fixture);
        fixture.commit(fixture.create_completion("a"));
        fixture.commit(fixture.find_expiry_command(0).unwrap());
        assert_eq!(fixture.get_session().get_expiry_time(), Some(delay_millis + 10_000));
        assert_eq!(fixture.find_expiry_command(delay_millis + 9_999), None);
        assert!(fixture.find_expiry_command(delay_millis + 10_000).is_some());
        request_eviction(&mut fixture);
        fixture.find_expiry_command(0).map(|start| fixture.commit(start));
        assert_eq!(fixture.get_session().get_expiry_time(), Some(10_000));
    }
}

#[test]
fn timeout_starts_again_when_it_begins_to_delete() {
    for former_policy in [ExpiryPolicy::default(), RETENTION] {
        let mut fixture = Fixture::with_active_session();
        fixture.set_expiry(former_policy);
        let resume_index = fixture.get_assignment("a").resume_index;
        fixture.set_expiry(DELETE_ON_TIMEOUT);
        fixture.report("a", VmEvent::Idle { resume_index });
        assert_eq!(fixture.get_session().state(), SessionState::Active, "{former_policy:?}");
    }
}

#[test]
fn short_retention_does_not_end_a_timeout_that_a_leader_counts() {
    let mut fixture = Fixture::with_active_session();
    fixture.set_expiry(ExpiryPolicy { deletes_on_timeout: true, ..RETENTION });
    fixture.start_early_eviction();
    fixture.commit(fixture.create_completion("a"));
    fixture.assert_whole_timeout(5_000);
}

#[test]
fn request_that_a_limit_refuses_keeps_its_session_or_tells_the_client_to_resume() {
    let mut agent = Agent::with_running_vm();
    let (session, generation, policy) = (get_session_id(), Generation(0), DELETE_ON_TIMEOUT);
    agent.commit(SessionCommand::UpdateExpiryPolicy { session, generation, policy });
    let timeout = agent.view.idle_timeout;
    let advance_time = |agent: &mut Agent, duration| {
        agent.advance_time(duration);
        agent.view.lease.record_contact(agent.view.now, timeout);
    };
    advance_time(&mut agent, Duration::ZERO);
    for _ in 0..2 {
        advance_time(&mut agent, timeout * 2 / 3);
        assert_eq!(agent.get_pending_event(), None);
        agent.machine.record_refused_request(Epoch(1), &agent.view).unwrap();
    }
    advance_time(&mut agent, timeout);
    agent.send_report();
    assert_eq!(agent.next_action(), Action::Freeze);
    let result = agent.machine.record_refused_request(Epoch(1), &agent.view);
    assert_eq!(result, Err(AdmissionError::NotServing));
}

#[test]
fn idle_session_outlasts_an_outage_by_its_timeout_or_retention() {
    for (policy, period) in [(DELETE_ON_TIMEOUT, TIMEOUT), (RETENTION, Duration::from_secs(10))] {
        let mut fixture = Fixture::with_active_session();
        fixture.set_expiry(policy);
        fixture.start_early_eviction();
        fixture.commit(fixture.create_completion("a"));
        fixture.commit(fixture.find_expiry_command(0).unwrap());
        let count_commands =
            |duration| fixture.state.list_expiry_commands(create_clock(i64::MAX, duration)).count();
        assert_eq!([period - Duration::from_millis(1), period].map(count_commands), [0, 1]);
    }
}

#[test]
fn timeout_of_the_former_rules_starts_again_at_the_switch() {
    for is_evicted_before_switch in [true, false] {
        let mut fixture = Fixture::with_deleting_timeout(RulesVersion::Version5);
        assert!(!fixture.get_assignment("a").deletes_on_timeout);
        fixture.report_idle("a");
        let completion = fixture.create_completion("a");
        if is_evicted_before_switch {
            fixture.commit(completion.clone());
        }
        assert_eq!(fixture.find_expiry_command(i64::MAX), None);
        // The log of an earlier leader can have this command.
        let former_expiry = SessionCommand::Expire(ExpiryObservation {
            session: get_session_id(),
            epoch: Epoch(1),
            generation: Generation(1),
            unix_millis: 0,
            restart_index: LogIndex::default(),
            idle_timeout: None,
        });
        let (outcome, _) = fixture.state.clone().apply(
            Term(1),
            fixture.index.next(),
            former_expiry.clone().into(),
        );
        assert_eq!(outcome.is_ok(), is_evicted_before_switch);
        fixture.commit(Command::UpgradeRules(RulesVersion::Version6));
        fixture.commit(completion);
        assert!(fixture.assert_no_effect(former_expiry).is_err());
        fixture.assert_whole_timeout(5_000);
    }
}

fn has_expiry_after_failed_create() -> bool {
    let mut fixture = Fixture::new();
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    let (session, generation) = (get_session_id(), Generation(0));
    let update = SessionCommand::UpdateExpiryPolicy { session, generation, policy: RETENTION };
    fixture.commit(update.clone());
    while let Some(host) = fixture.get_session().host().map(ToString::to_string) {
        fixture.report(&host, crate::fixture::create_restore_failure(RestoreFailureKind::Other));
        fixture.report(&host, VmEvent::Destroyed { was_found: true });
    }
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    fixture.apply(update).ok();
    fixture.get_session().expiry_policy() != ExpiryPolicy::default()
}

#[test]
fn new_session_inherits_no_expiry_from_a_failed_create() {
    assert!(!has_expiry_after_failed_create());
    assert!(run_with_planted_bug("r42_failed_create_keeps_expiry", has_expiry_after_failed_create));
}

/// Returns the policies after an import under `version`, the switch, and late duplicates of lost updates.
fn import_permissive_session(
    version: RulesVersion,
) -> (NetworkPolicy, RollbackPolicy, ExpiryPolicy) {
    let mut fixture = Fixture::with_rules(version);
    let rollback_policy = Some(RollbackPolicy::Automatic);
    fixture.commit(SessionCommand::Create(
        NewSession { rollback_policy, ..create_request("s") },
        None,
    ));
    fixture.report("a", VmEvent::Restored);
    fixture.set_expiry(RETENTION);
    fixture.evict_completely("a");
    fixture.recover(Some(1));
    fixture.commit(Command::UpgradeRules(RulesVersion::LATEST));
    let (session, generation) = (get_session_id, Generation(1));
    let policy = RollbackPolicy::Automatic;
    for lost_update in [
        SessionCommand::UpdateExpiryPolicy { session: session(), generation, policy: RETENTION },
        SessionCommand::UpdateRollbackPolicy {
            session: session(),
            generation: Generation(0),
            policy,
        },
    ] {
        fixture.apply(lost_update).ok();
    }
    let session = fixture.get_session();
    (session.network().get_policy().clone(), session.rollback_policy(), session.expiry_policy())
}

#[test]
fn import_leaves_no_policy_that_a_lost_update_can_have_restricted() {
    for version in [RulesVersion::Version5, RulesVersion::LATEST] {
        let import = || import_permissive_session(version);
        assert_eq!(
            import(),
            (NetworkPolicy::CLOSED, RollbackPolicy::Manual, ExpiryPolicy::default())
        );
        assert_eq!(
            run_with_planted_bug("r37_import_keeps_policies", import),
            (NetworkPolicy::default(), RollbackPolicy::Automatic, RETENTION)
        );
    }
}

#[test]
fn switch_removes_an_expiry_that_an_earlier_import_has_brought_back() {
    let mut fixture = Fixture::with_deleting_timeout(RulesVersion::Version5);
    fixture.evict_completely("a");
    fixture.recover(Some(1));
    fixture.commit(crate::fixture::create_rollback(fixture.get_session().epoch().0));
    let host = fixture.get_session().host().unwrap().to_string();
    fixture.report(&host, VmEvent::Restored);
    assert_eq!(fixture.get_session().expiry_policy(), DELETE_ON_TIMEOUT);
    assert!(!fixture.state.allows_expiry());
    fixture.commit(Command::UpgradeRules(RulesVersion::LATEST));
    assert_eq!(fixture.get_session().expiry_policy(), ExpiryPolicy::default());
    assert!(fixture.state.allows_expiry());
}

#[test]
fn reserve_for_large_vms_is_a_part_of_the_capacity() {
    let mut fixture = Fixture::new();
    for id in ["1", "2", "3", "4"] {
        fixture.commit(SessionCommand::Create(create_request(id), None));
    }
    let count_vms = |memory_bytes, disk_bytes| {
        fixture.state.count_reserve_vms(VmSize { memory_bytes, disk_bytes }, 2)
    };
    let counts = [count_vms(1, 1), count_vms(8 << 30, 1), count_vms(1, 80 << 30)];
    assert_eq!(counts, [2, 1, 0]);
}
