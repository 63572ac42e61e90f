//! The choice of a host for a new VM.

use sandplane_lifecycle::*;

use crate::fixture::*;

fn resume_on(fixture: &mut Fixture, host: &str) {
    let options = ResumeOptions { host: Some(parse_name(host)), ..ResumeOptions::default() };
    fixture.commit(Command::Resume(get_session_id(), options));
}

/// Returns a cluster of empty hosts, in which session `s` is idle and last ran on host `b`.
fn create_idle_session_of_host_b() -> Fixture {
    let mut fixture = Fixture::with_active_session();
    fixture.evict_completely("a");
    resume_on(&mut fixture, "b");
    fixture.report("b", VmEvent::Restored);
    fixture.evict_completely("b");
    fixture
}

fn get_host_name(fixture: &Fixture, session: &str) -> String {
    let host = fixture.state.get_session(&parse_name(session)).and_then(|it| it.host().cloned());
    host.expect("the session has a host").to_string()
}

#[test]
fn session_returns_to_its_last_host() {
    let mut fixture = create_idle_session_of_host_b();
    fixture.resume().unwrap();
    assert_eq!(get_host_name(&fixture, "s"), "b");
}

#[test]
fn pinned_host_overrides_the_last_host() {
    let mut fixture = create_idle_session_of_host_b();
    resume_on(&mut fixture, "a");
    assert_eq!(get_host_name(&fixture, "s"), "a");
}

#[test]
fn overloaded_or_silent_last_host_is_avoided() {
    let mut fixture = Fixture::with_active_session();
    fixture.evict_completely("a");
    fixture.commit(Command::CreateSession(create_request("t")));
    assert_eq!(get_host_name(&fixture, "t"), "a");
    fixture.resume().unwrap();
    assert_eq!(get_host_name(&fixture, "s"), "b");

    let mut fixture = create_idle_session_of_host_b();
    fixture.degrade_lease("b", LeaseState::Suspect);
    fixture.resume().unwrap();
    assert_eq!(get_host_name(&fixture, "s"), "a");
}

#[test]
fn only_host_with_enough_memory_is_found_among_many() {
    let mut fixture = Fixture::new();
    (0..100).for_each(|number| fixture.register_host(&format!("small-{number}")));
    let Command::RegisterHost(mut registration) = fixture.create_registration("z") else {
        unreachable!()
    };
    registration.capacity.memory_bytes = 9 << 30;
    fixture.commit(Command::RegisterHost(registration));
    let create_large_session = |id| {
        Command::CreateSession(NewSession { memory_bytes: Some(9 << 30), ..create_request(id) })
    };
    fixture.commit(create_large_session("s"));
    assert_eq!(get_host_name(&fixture, "s"), "z");
    assert_eq!(fixture.assert_no_effect(create_large_session("t")), Err(Refusal::NoCapacity));
}

#[test]
fn update_has_only_the_assignments_that_changed() {
    let mut fixture = Fixture::with_active_session();
    for id in ["t", "u"] {
        fixture.commit(Command::CreateSession(create_request(id)));
    }
    let since_index = fixture.index;
    fixture.resume().unwrap();
    let list_sessions = |since_index| {
        let update = fixture.get_host("a").get_assignment_update(since_index);
        update.assignments.iter().map(|it| it.session.to_string()).collect::<Vec<_>>()
    };
    assert_eq!(list_sessions(LogIndex(0)), ["u", "s"]);
    assert_eq!(list_sessions(since_index), ["s"]);
    assert!(list_sessions(fixture.index).is_empty());
}
