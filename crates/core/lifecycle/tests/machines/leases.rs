//! Both sides of a lease.

use std::time::Duration;

use sandplane_lifecycle::HostState::{Expired, Lost, Ready, Suspect};
use sandplane_lifecycle::*;
use sandplane_testpoint::run_with_planted_bug;

use crate::fixture::*;

fn at_second(second: u64) -> Instant {
    Instant::default() + Duration::from_secs(second)
}

/// The timers of a leader with the default timeouts, and its clock.
struct Leader {
    timers: LeaseTimers,
    second: u64,
}

impl Leader {
    fn new(term: Term) -> Self {
        let mut leader = Self { timers: LeaseTimers::new(term), second: 0 };
        leader.confirm_quorum_at(0);
        leader
    }

    fn confirm_quorum_at(&mut self, second: u64) {
        self.second = second;
        self.timers.record_quorum(&Timeouts::default(), at_second(second));
    }

    /// Confirms the quorum every second until `second`, and returns the due commands of host `a`.
    fn collect_commands(&mut self, fixture: &Fixture, second: u64) -> Vec<Command> {
        (self.second..=second).for_each(|second| self.confirm_quorum_at(second));
        let mut commands = self.timers.collect_due_commands(&fixture.state, &Timeouts::default());
        commands.retain(|command| matches!(command, Command::Host(HostCommand::DegradeLease { lease, .. }) if lease.host.as_str() == "a"));
        commands
    }

    /// Answers a heartbeat of host `a` at `second`, without any confirmation before its own.
    fn request_grant(&mut self, fixture: &Fixture, second: u64) -> GrantDecision {
        self.second = second;
        self.timers.request_grant(fixture.get_host("a"), &Timeouts::default(), at_second(second))
    }

    /// Commits the commands that are due by each second, and compares the state of host `a`.
    fn assert_states(&mut self, fixture: &mut Fixture, expected_states: &[(u64, HostState)]) {
        for &(second, expected) in expected_states {
            for command in self.collect_commands(fixture, second) {
                fixture.commit(command);
            }
            assert_eq!(fixture.get_host("a").state(), expected, "at second {second}");
        }
    }
}

#[test]
fn host_counts_from_sending_and_starts_a_new_period_after_a_lapse() {
    let (mut lease, duration) = (HostLease::default(), Duration::from_secs(10));
    assert_eq!(lease.valid_period(at_second(0)), None);
    lease.extend(at_second(5), at_second(1), duration);
    lease.extend(at_second(6), at_second(0), duration);
    assert_eq!(lease.deadline(), at_second(11));
    lease.extend(at_second(10), at_second(9), duration);
    assert_eq!(lease.valid_period(at_second(18)), Some(LeasePeriod(1)));
    lease.extend(at_second(40), at_second(20), duration);
    assert_eq!(lease.valid_period(at_second(40)), None);
    lease.extend(at_second(41), at_second(40), duration);
    assert_eq!(lease.valid_period(at_second(41)), Some(LeasePeriod(2)));
}

#[test]
fn leader_expires_a_lease_only_after_the_drift_allowance() {
    let (mut fixture, mut leader) = (Fixture::with_saved_session(), Leader::new(TERM));
    assert_eq!(leader.request_grant(&fixture, 0), GrantDecision::Granted);
    let expected = [(9, Ready), (10, Suspect), (122, Suspect), (123, Expired), (600, Lost)];
    leader.assert_states(&mut fixture, &expected);
}

#[test]
fn silence_without_a_quorum_does_not_count() {
    let collect_commands_after_outage = || {
        let (fixture, mut leader) = (Fixture::with_active_session(), Leader::new(TERM));
        leader.request_grant(&fixture, 0);
        leader.confirm_quorum_at(1000);
        leader.collect_commands(&fixture, 1009)
    };
    assert_eq!(collect_commands_after_outage(), []);
    let bug = "r21_counts_silence_without_quorum";
    assert_eq!(run_with_planted_bug(bug, collect_commands_after_outage).len(), 1);
}

#[test]
fn heartbeats_that_wait_for_a_renewal_postpone_the_expiry() {
    let (mut fixture, mut leader) = (Fixture::with_saved_session(), Leader::new(TERM));
    leader.assert_states(&mut fixture, &[(0, Ready), (100, Suspect)]);
    let lease = fixture.get_lease_id("a");
    let silence = Duration::from_secs(120);
    fixture.commit(HostCommand::RecordSilence { lease, term: TERM, silence });
    // No renewal commits.
    for second in (100..=700).step_by(5) {
        assert!(matches!(leader.request_grant(&fixture, second), GrantDecision::RenewFirst(_)));
        leader.assert_states(&mut fixture, &[(second + 4, Suspect)]);
    }
    leader.assert_states(&mut fixture, &[(822, Suspect), (823, Expired)]);
}

#[test]
fn timers_continue_after_an_outage() {
    let (mut fixture, mut leader) = (Fixture::with_saved_session(), Leader::new(TERM));
    leader.assert_states(&mut fixture, &[(0, Ready), (100, Suspect)]);
    leader.confirm_quorum_at(1000);
    leader.assert_states(&mut fixture, &[(1022, Suspect), (1023, Expired)]);
}

#[test]
fn host_gets_one_suspect_timeout_after_an_outage() {
    let (mut fixture, mut leader) = (Fixture::with_saved_session(), Leader::new(TERM));
    leader.assert_states(&mut fixture, &[(0, Ready), (122, Suspect)]);
    leader.confirm_quorum_at(1000);
    leader.assert_states(&mut fixture, &[(1009, Suspect), (1010, Expired)]);
}

#[test]
fn time_before_a_grant_does_not_count_after_it() {
    let (mut fixture, mut leader) = (Fixture::with_saved_session(), Leader::new(TERM));
    leader.request_grant(&fixture, 2);
    leader.assert_states(&mut fixture, &[(124, Suspect), (125, Expired)]);
}

#[test]
fn slow_confirmations_delay_the_timers_but_do_not_stop_them() {
    let timeouts = Timeouts { suspect_timeout: Duration::from_secs(1), ..Timeouts::default() };
    for factor in [1, 20] {
        let (fixture, mut timers) = (Fixture::new(), LeaseTimers::new(TERM));
        timers.set_slowdown_factor(factor);
        let confirmation_count = (0..100).find(|&index| {
            timers.record_quorum(&timeouts, at_second(index * u64::from(factor)));
            let commands = timers.collect_due_commands(&fixture.state, &timeouts);
            commands
                .iter()
                .any(|command| matches!(command, Command::Host(HostCommand::DegradeLease { .. })))
        });
        assert_eq!(confirmation_count, Some(4));
    }
}

#[test]
fn only_the_first_reply_without_a_grant_postpones_the_expiry() {
    let (mut fixture, mut leader) = (Fixture::with_saved_session(), Leader::new(TERM));
    leader.request_grant(&fixture, 0);
    for second in [122, 131] {
        leader.assert_states(&mut fixture, &[(second, Suspect)]);
        leader.timers.deny_grant(fixture.get_host("a"), &Timeouts::default(), at_second(second));
    }
    leader.assert_states(&mut fixture, &[(132, Expired)]);
}

#[test]
fn no_grant_is_given_while_an_expiry_can_still_commit() {
    let (mut fixture, mut leader) = (Fixture::with_active_session(), Leader::new(TERM));
    leader.request_grant(&fixture, 0);
    let expiry = leader.collect_commands(&fixture, 200).pop().unwrap();
    let GrantDecision::RenewFirst(renewal) = leader.request_grant(&fixture, 201) else {
        panic!("the lease was granted while its expiry was in flight");
    };
    fixture.commit(renewal);
    assert_eq!(leader.request_grant(&fixture, 202), GrantDecision::Granted);
    fixture.assert_no_effect(expiry).unwrap_err();
}

#[test]
fn proposed_expiry_outlasts_an_outage() {
    let request_grant_after_outage = || {
        let (fixture, mut leader) = (Fixture::with_active_session(), Leader::new(TERM));
        leader.request_grant(&fixture, 0);
        assert_eq!(leader.collect_commands(&fixture, 200).len(), 1);
        leader.request_grant(&fixture, 1000)
    };
    assert!(matches!(request_grant_after_outage(), GrantDecision::RenewFirst(_)));
    for bug in ["r21_forgets_proposed_expiry", "r10_grant_during_expiry"] {
        assert_eq!(run_with_planted_bug(bug, request_grant_after_outage), GrantDecision::Granted);
    }
}

#[test]
fn new_leader_restarts_timers_and_voids_earlier_expiries() {
    let (mut fixture, mut old_leader) = (Fixture::with_active_session(), Leader::new(Term(0)));
    assert_eq!(old_leader.collect_commands(&fixture, 0), []);
    let expiry = old_leader.collect_commands(&fixture, 200).pop().unwrap();
    assert_eq!(fixture.assert_no_effect(expiry), Err(Refusal::StaleObservation));
    assert_eq!(Leader::new(TERM).collect_commands(&fixture, 200), []);
}

#[test]
fn out_of_range_timeout_is_named() {
    let timeouts = Timeouts { lease_duration: Duration::ZERO, ..Timeouts::default() };
    assert!(timeouts.validate().unwrap_err().to_string().starts_with("lease_duration is 0ns"));
    assert_eq!(Timeouts::default().validate(), Ok(()));
}

#[test]
fn lease_that_begins_without_a_grant_is_timed() {
    let (mut fixture, mut leader) = (Fixture::new(), Leader::new(TERM));
    leader.collect_commands(&fixture, 0);
    let loss = leader.collect_commands(&fixture, 600).pop().unwrap();
    fixture.commit(loss);
    assert_eq!(leader.collect_commands(&fixture, 601), []);
    fixture.commit(HostCommand::RenewLease(fixture.get_lease_id("a")));
    assert_eq!(leader.collect_commands(&fixture, 700), []);
    assert_eq!(leader.collect_commands(&fixture, 710).len(), 1);
    fixture.register_host("a");
    assert_eq!(leader.collect_commands(&fixture, 800), []);
    // A command that has not taken effect is due again.
    for second in [810, 811] {
        assert_eq!(leader.collect_commands(&fixture, second).len(), 1);
    }
}

#[test]
fn lease_of_an_earlier_release_does_not_expire_before_the_host_is_lost() {
    let create_upgraded_cluster = || {
        let mut fixture = Fixture {
            state: ClusterState::default(),
            index: LogIndex(0),
            scheduler: Default::default(),
        };
        fixture.commit(Command::UpgradeRules(RulesVersion::Version3));
        fixture.commit(fixture.create_registration("a"));
        fixture.commit(SessionCommand::Create(create_request("s"), None));
        fixture.report("a", VmEvent::Restored);
        fixture.commit(Command::UpgradeRules(RulesVersion::Version4));
        (fixture, Leader::new(TERM))
    };
    let (mut fixture, mut leader) = create_upgraded_cluster();
    leader.assert_states(&mut fixture, &[(0, Ready), (10, Suspect), (599, Suspect), (600, Lost)]);

    // The agent starts late, and has not reported its VM yet. Its own lease is an ordinary one.
    let (mut fixture, mut leader) = create_upgraded_cluster();
    leader.assert_states(&mut fixture, &[(0, Ready), (300, Suspect)]);
    fixture.register_host("a");
    leader.assert_states(&mut fixture, &[(300, Ready), (423, Expired)]);
    fixture.assert_state(SessionState::Active, 1);
}

#[test]
fn lease_of_an_agent_that_cannot_connect_does_not_expire_under_any_rules() {
    for version in [RulesVersion::Version2, RulesVersion::Version3, RulesVersion::Version4] {
        let mut fixture = Fixture::with_rules(version);
        let Command::Host(HostCommand::Register(registration)) = fixture.create_registration("a")
        else {
            panic!("create_registration returns a registration");
        };
        fixture.commit(HostCommand::Register(Registration { supported_rules: 0, ..registration }));
        fixture.commit(Command::UpgradeRules(RulesVersion::BASELINE));
        let expected_states = [(0, Ready), (10, Suspect), (599, Suspect), (600, Lost)];
        Leader::new(TERM).assert_states(&mut fixture, &expected_states);
    }
}

#[test]
fn first_later_agent_gets_one_suspect_timeout_to_adopt_the_vms() {
    let (mut fixture, mut leader) = (Fixture::with_saved_session(), Leader::new(TERM));
    leader.assert_states(&mut fixture, &[(0, Ready), (122, Suspect)]);
    let epoch = fixture.get_session().epoch().0;
    for second in [122, 127] {
        fixture.register_host("a");
        leader.assert_states(&mut fixture, &[(second, Ready), (second + 4, Ready)]);
        fixture.assert_state(SessionState::Active, epoch);
    }
    leader.assert_states(&mut fixture, &[(132, Ready)]);
    fixture.assert_state(SessionState::Unreachable, epoch + 1);
}

#[test]
fn silence_of_a_suspect_host_adds_up_over_the_terms_of_a_replica() {
    let (mut fixture, mut leader) = (Fixture::with_saved_session(), Leader::new(TERM));
    leader.assert_states(&mut fixture, &[(0, Ready), (10, Suspect), (11, Suspect)]);
    for (second, expected) in [(100, Suspect), (200, Expired), (595, Expired), (604, Expired)] {
        leader.timers.start_term(TERM);
        leader.assert_states(&mut fixture, &[(second, expected)]);
    }
    // The last election began a grace period.
    leader.assert_states(&mut fixture, &[(605, Lost)]);
}

#[test]
fn new_term_restarts_the_timer_of_a_live_lease_and_credits_an_expiry() {
    let (mut fixture, mut leader) = (Fixture::with_saved_session(), Leader::new(TERM));
    leader.assert_states(&mut fixture, &[(0, Ready), (9, Ready)]);
    leader.timers.start_term(TERM);
    leader.assert_states(&mut fixture, &[(9, Ready), (18, Ready), (131, Suspect), (132, Expired)]);
    Leader::new(TERM).assert_states(&mut fixture, &[(0, Expired), (477, Expired), (478, Lost)]);
}

/// Lets a new leader run for `second_count`, and commits its commands for host `a` each second.
fn run_new_leader(fixture: &mut Fixture, second_count: u64) {
    let mut leader = Leader::new(TERM);
    for second in 0..=second_count {
        leader.confirm_quorum_at(second);
        for command in leader.timers.collect_due_commands(&fixture.state, &Timeouts::default()) {
            fixture.commit(command);
        }
    }
}

#[test]
fn expired_host_is_lost_although_every_leader_restarts() {
    for (term_seconds, expected_states) in [
        (300, [(1, Expired), (3, Lost)].as_slice()),
        (30, &[(4, Suspect), (5, Expired), (19, Expired), (21, Lost)]),
    ] {
        let (mut fixture, mut term_count) = (Fixture::with_saved_session(), 0);
        for &(count, expected) in expected_states {
            (term_count..count).for_each(|_| run_new_leader(&mut fixture, term_seconds));
            term_count = count;
            assert_eq!(fixture.get_host("a").state(), expected, "after {count} terms");
        }
    }
}

#[test]
fn recorded_silence_ends_with_a_renewal() {
    let mut fixture = Fixture::with_saved_session();
    run_new_leader(&mut fixture, 110);
    let (lease, silence) = (fixture.get_lease_id("a"), Duration::from_secs(120));
    let late_record = Command::Host(HostCommand::RecordSilence { lease, term: TERM, silence });
    fixture.return_host("a");
    assert!(fixture.assert_no_effect(late_record).is_err());
    Leader::new(TERM).assert_states(&mut fixture, &[(0, Ready), (122, Suspect), (123, Expired)]);
}

#[test]
fn silent_host_is_lost_although_every_term_is_shorter_than_the_suspect_timeout() {
    let mut fixture = Fixture::with_saved_session();
    // Each term records 4 or 5 of its 5 seconds, and each state is due one grace period late.
    let mut term_count = 0;
    for (count, expected) in [(3, Ready), (6, Suspect), (24, Suspect), (34, Expired), (160, Lost)] {
        (term_count..count).for_each(|_| run_new_leader(&mut fixture, 5));
        term_count = count;
        assert_eq!(fixture.get_host("a").state(), expected, "after {count} terms");
    }
}

#[test]
fn live_lease_is_renewed_before_a_grant_once_its_silence_can_be_recorded() {
    let (mut fixture, mut leader) = (Fixture::with_active_session(), Leader::new(TERM));
    leader.collect_commands(&fixture, 0);
    leader.collect_commands(&fixture, 4);
    let renewal = Command::Host(HostCommand::RenewLease(fixture.get_lease_id("a")));
    assert_eq!(leader.request_grant(&fixture, 4), GrantDecision::RenewFirst(renewal.clone()));

    let (lease, silence) = (fixture.get_lease_id("a"), Duration::from_secs(4));
    let create_record =
        |term| Command::Host(HostCommand::RecordSilence { lease: lease.clone(), term, silence });
    assert_eq!(fixture.assert_no_effect(create_record(Term(0))), Err(Refusal::StaleObservation));
    fixture.commit(create_record(TERM));
    let mut leader = Leader::new(TERM);
    assert_eq!(leader.request_grant(&fixture, 0), GrantDecision::RenewFirst(renewal.clone()));
    fixture.commit(renewal);
    assert_eq!(leader.request_grant(&fixture, 0), GrantDecision::Granted);
}
