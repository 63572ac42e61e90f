//! Both sides of a lease.

use std::time::Duration;

use sandplane_lifecycle::*;

use crate::fixture::*;

fn at_second(second: u64) -> Instant {
    Instant::default() + Duration::from_secs(second)
}

/// Returns the commands that are due for host `a`.
fn collect_commands(timers: &mut LeaseTimers, fixture: &Fixture, second: u64) -> Vec<Command> {
    let mut commands =
        timers.collect_due_commands(&fixture.state, &Timeouts::default(), at_second(second));
    commands.retain(|command| matches!(command, Command::DegradeLease { lease, .. } if lease.host.as_str() == "a"));
    commands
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
    let (mut fixture, mut timers) = (Fixture::with_saved_session(), LeaseTimers::new(TERM));
    assert_eq!(timers.request_grant(fixture.get_host("a"), at_second(0)), GrantDecision::Granted);
    for (second, expected) in [
        (9, HostState::Ready),
        (10, HostState::Suspect),
        (122, HostState::Suspect),
        (123, HostState::Expired),
        (600, HostState::Lost),
    ] {
        for command in collect_commands(&mut timers, &fixture, second) {
            fixture.commit(command);
        }
        assert_eq!(fixture.get_host("a").state(), expected, "at second {second}");
    }
}

#[test]
fn no_grant_is_given_while_an_expiry_can_still_commit() {
    let (mut fixture, mut timers) = (Fixture::with_active_session(), LeaseTimers::new(TERM));
    timers.request_grant(fixture.get_host("a"), at_second(0));
    let expiry = collect_commands(&mut timers, &fixture, 200).pop().unwrap();
    let GrantDecision::RenewFirst(renewal) =
        timers.request_grant(fixture.get_host("a"), at_second(201))
    else {
        panic!("the lease was granted while its expiry was in flight");
    };
    fixture.commit(renewal);
    assert_eq!(timers.request_grant(fixture.get_host("a"), at_second(202)), GrantDecision::Granted);
    fixture.assert_no_effect(expiry).unwrap_err();
}

#[test]
fn new_leader_restarts_timers_and_voids_earlier_expiries() {
    let mut fixture = Fixture::with_active_session();
    let mut old_timers = LeaseTimers::new(Term(0));
    assert_eq!(collect_commands(&mut old_timers, &fixture, 0), []);
    let expiry = collect_commands(&mut old_timers, &fixture, 200).pop().unwrap();
    assert_eq!(fixture.assert_no_effect(expiry), Err(Refusal::StaleObservation));
    assert_eq!(collect_commands(&mut LeaseTimers::new(TERM), &fixture, 200), []);
}

#[test]
fn out_of_range_timeout_is_named() {
    let timeouts = Timeouts { lease_duration: Duration::ZERO, ..Timeouts::default() };
    assert!(timeouts.validate().unwrap_err().to_string().starts_with("lease_duration is 0ns"));
    assert_eq!(Timeouts::default().validate(), Ok(()));
}

#[test]
fn lease_that_begins_without_a_grant_is_timed() {
    let (mut fixture, mut timers) = (Fixture::new(), LeaseTimers::new(TERM));
    collect_commands(&mut timers, &fixture, 0);
    let loss = collect_commands(&mut timers, &fixture, 600).pop().unwrap();
    fixture.commit(loss);
    assert_eq!(collect_commands(&mut timers, &fixture, 601), []);
    fixture.commit(Command::RenewLease(fixture.get_lease_id("a")));
    assert_eq!(collect_commands(&mut timers, &fixture, 700), []);
    assert_eq!(collect_commands(&mut timers, &fixture, 710).len(), 1);
    fixture.register_host("a");
    assert_eq!(collect_commands(&mut timers, &fixture, 800), []);
    // A command that has not taken effect is due again.
    for second in [810, 811] {
        assert_eq!(collect_commands(&mut timers, &fixture, second).len(), 1);
    }
}
