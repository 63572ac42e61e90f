//! Repeats and late duplicates of the commands that name a generation.

use std::time::Duration;

use sandplane_lifecycle::*;
use sandplane_testpoint::run_with_planted_bug;

use crate::fixture::*;

#[test]
fn only_a_repeat_of_the_last_drain_or_undrain_is_accepted() {
    let create_command = |generation, is_draining| {
        Command::Host(HostCommand::SetDraining {
            host: parse_name("a"),
            generation: Generation(generation),
            is_draining,
        })
    };
    let mut fixture = Fixture::with_active_session();
    for (generation, is_draining) in [(0, true), (1, false), (2, true)] {
        fixture.commit(create_command(generation, is_draining));
        fixture.assert_no_effect(create_command(generation, is_draining)).unwrap();
        fixture.assert_no_effect(create_command(generation, !is_draining)).unwrap_err();
    }
    for generation in [0, 1, u64::MAX] {
        fixture.assert_no_effect(create_command(generation, true)).unwrap_err();
    }
}

#[test]
fn duplicate_idle_timeout_is_not_activity_and_reverts_nothing() {
    let create_command = |generation, seconds| {
        Command::Session(SessionCommand::UpdateIdleTimeout {
            session: get_session_id(),
            generation: Generation(generation),
            timeout: Some(Duration::from_secs(seconds)),
        })
    };
    let mut fixture = Fixture::with_active_session();
    fixture.commit(create_command(0, 60));
    fixture.assert_no_effect(create_command(0, 60)).unwrap();
    fixture.commit(create_command(1, 3600));
    fixture.assert_no_effect(create_command(0, 60)).unwrap_err();
    assert_eq!(fixture.get_assignment("a").idle_timeout, Some(Duration::from_secs(3600)));
}

#[test]
fn claimed_drain_belongs_to_one_request() {
    let claim = |generation, id| {
        Command::Host(HostCommand::ClaimDrain(parse_name("a"), Generation(generation), CallId(id)))
    };
    let mut fixture = Fixture::with_active_session();
    fixture.commit(claim(0, 1));
    fixture.assert_no_effect(claim(0, 1)).unwrap();
    fixture.register_host("a");
    fixture.assert_no_effect(claim(0, 1)).unwrap();
    fixture.assert_no_effect(claim(0, 2)).unwrap_err();
    fixture.commit(claim(1, 2));
    fixture.assert_no_effect(claim(0, 1)).unwrap_err();
    fixture.assert_no_effect(claim(1, 1)).unwrap_err();
}

#[test]
fn session_does_not_inherit_the_idle_timeout_of_a_failed_create() {
    let mut fixture = Fixture::new();
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    let update = Command::Session(SessionCommand::UpdateIdleTimeout {
        session: get_session_id(),
        generation: Generation(0),
        timeout: Some(Duration::from_secs(2)),
    });
    fixture.commit(update.clone());
    for host in ["a", "b"] {
        fixture.report(host, create_restore_failure(RestoreFailureKind::Other));
    }
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    assert_eq!(fixture.get_session().idle_timeout(), None);
    fixture.assert_no_effect(update).unwrap_err();
}

#[test]
fn duplicate_or_excessive_max_unsaved_age_changes_nothing() {
    let create_command = |generation, seconds| {
        Command::Session(SessionCommand::UpdateMaxUnsavedAge {
            session: get_session_id(),
            generation: Generation(generation),
            age: Some(Duration::from_secs(seconds)),
        })
    };
    let mut fixture = Fixture::with_active_session();
    fixture.commit(create_command(0, 0));
    fixture.assert_no_effect(create_command(0, 0)).unwrap();
    fixture.commit(create_command(1, 10));
    fixture.assert_no_effect(create_command(0, 0)).unwrap_err();
    fixture.assert_no_effect(create_command(2, u64::MAX)).unwrap_err();
    assert_eq!(fixture.get_assignment("a").max_unsaved_age, Some(Duration::from_secs(10)));
}

/// Returns how many creates with another setting count as repeats, before and after updates of the settings.
fn count_accepted_variants(version: RulesVersion) -> usize {
    let mut fixture = Fixture::with_rules(version);
    let original = create_request("s");
    fixture.commit(SessionCommand::Create(original.clone(), None));
    let (age, policy) = (Some(Duration::from_secs(5)), RollbackPolicy::Automatic);
    let variants = [
        NewSession { max_unsaved_age: age, ..original.clone() },
        NewSession { rollback_policy: Some(policy), ..original.clone() },
        NewSession { network: NetworkPolicy::CLOSED, ..original.clone() },
        NewSession { priority: PriorityClass::Batch, ..original.clone() },
    ];
    let count_repeats = |fixture: &mut Fixture| {
        assert!(fixture.state.is_repeated_create(&original));
        assert!(
            !fixture
                .assert_no_effect(SessionCommand::Create(original.clone(), None))
                .expect("the repeat is accepted")
                .is_new
        );
        let is_repeat = |variant: &&NewSession| {
            let is_accepted =
                fixture.assert_no_effect(SessionCommand::Create((*variant).clone(), None)).is_ok();
            // A coordinator checks this too, which also covers the time before the switch.
            let is_repeat = fixture.state.is_repeated_create(variant);
            assert!(is_accepted == is_repeat || (is_accepted && version < RulesVersion::Version6));
            is_repeat
        };
        variants.iter().filter(is_repeat).count()
    };
    let count = count_repeats(&mut fixture);
    let (session, generation) = (get_session_id, Generation(0));
    fixture.commit(SessionCommand::UpdateMaxUnsavedAge { session: session(), generation, age });
    fixture.commit(SessionCommand::UpdateRollbackPolicy { session: session(), generation, policy });
    let policy = NetworkPolicy::CLOSED;
    fixture.commit(SessionCommand::UpdateNetworkPolicy { session: session(), generation, policy });
    count + count_repeats(&mut fixture)
}

#[test]
fn repeated_create_equals_its_original_in_every_setting() {
    let count_latest = || count_accepted_variants(RulesVersion::LATEST);
    assert_eq!(count_latest(), 0);
    assert_eq!(run_with_planted_bug("repeated_create_ignores_settings", count_latest), 8);
    // These rules keep no initial value of the three updated settings.
    assert_eq!(count_accepted_variants(RulesVersion::Version5), 3);
}
