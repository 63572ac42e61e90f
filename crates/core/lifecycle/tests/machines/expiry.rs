use std::time::Duration;

use sandplane_lifecycle::{ExpiryPolicy, LeaseState, SessionCommand, SessionState};

use crate::fixture::{Fixture, get_session_id};

const RETENTION: ExpiryPolicy =
    ExpiryPolicy { deletes_on_timeout: false, retention: Some(Duration::from_secs(10)) };
const DELETE_ON_TIMEOUT: ExpiryPolicy = ExpiryPolicy { deletes_on_timeout: true, retention: None };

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
        self.state.list_expiry_commands(unix_millis).next()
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
