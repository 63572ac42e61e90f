//! The choice of a host for a new VM.

use std::collections::BTreeSet;

use sandplane_lifecycle::*;
use sandplane_scheduler::{list_move_targets, should_move_to};
use sandplane_testpoint::run_with_planted_bug;

use crate::fixture::*;

fn resume_on(fixture: &mut Fixture, host: &str) {
    let options = ResumeOptions { host: Some(parse_name(host)), ..ResumeOptions::default() };
    fixture.commit(SessionCommand::Resume(get_session_id(), options, None));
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
fn last_host_is_avoided_only_if_it_is_full_or_silent() {
    for (other_count, expected) in [(1, "a"), (2, "b")] {
        let mut fixture = Fixture::with_active_session();
        fixture.evict_completely("a");
        for index in 0..other_count {
            let candidates = vec![Candidate { host: Some(parse_name("a")), bias: 0 }];
            let request = NewSession { candidates, ..create_request(&format!("t{index}")) };
            fixture.index = fixture.index.next();
            let command = SessionCommand::Create(request, None).into();
            fixture.state.apply(TERM, fixture.index, command).0.unwrap();
        }
        assert_eq!(fixture.get_host("a").vm_count(), other_count);
        fixture.resume().unwrap();
        assert_eq!(get_host_name(&fixture, "s"), expected);
    }

    let mut fixture = create_idle_session_of_host_b();
    fixture.degrade_lease("b", LeaseState::Suspect);
    fixture.resume().unwrap();
    assert_eq!(get_host_name(&fixture, "s"), "a");
}

/// Returns a cluster in which session `s` is idle and last ran on host `a`, which shares its zone with `c`.
fn create_idle_session_in_zones() -> Fixture {
    let mut fixture = Fixture::with_active_session();
    fixture.evict_completely("a");
    for (host, zone) in [("a", "east"), ("b", "west"), ("c", "east"), ("d", "west")] {
        let Command::Host(HostCommand::Register(registration)) = fixture.create_registration(host)
        else {
            unreachable!()
        };
        let zone = Some(parse_name(zone));
        fixture.commit(HostCommand::Register(Registration { zone, ..registration }));
    }
    fixture
}

#[test]
fn retry_leaves_the_zone_in_which_the_restore_has_failed() {
    let mut fixture = create_idle_session_in_zones();
    set_health(&mut fixture, "b", HostHealth::Unresponsive);
    fixture.resume().unwrap();
    assert_eq!(get_host_name(&fixture, "s"), "a");
    fixture.report("a", create_restore_failure(RestoreFailureKind::Other));
    assert_eq!(get_host_name(&fixture, "s"), "d");
}

#[test]
fn session_stays_in_the_zone_of_its_last_host_only_while_that_is_live() {
    for (state, expected) in [(LeaseState::Live, "c"), (LeaseState::Suspect, "b")] {
        let mut fixture = create_idle_session_in_zones();
        set_health(&mut fixture, "a", HostHealth::DiskFull);
        fixture.degrade_lease("a", state);
        fixture.resume().unwrap();
        assert_eq!(get_host_name(&fixture, "s"), expected);
    }
}

#[test]
fn only_host_with_enough_memory_is_found_among_many() {
    let mut fixture = Fixture::new();
    (0..100).for_each(|number| fixture.register_host(&format!("small-{number}")));
    let Command::Host(HostCommand::Register(mut registration)) = fixture.create_registration("z")
    else {
        unreachable!()
    };
    registration.capacity.memory_bytes = 9 << 30;
    fixture.commit(HostCommand::Register(registration));
    let create_large_session = |id| {
        Command::Session(SessionCommand::Create(
            NewSession { memory_bytes: Some(9 << 30), ..create_request(id) },
            None,
        ))
    };
    fixture.commit(create_large_session("s"));
    assert_eq!(get_host_name(&fixture, "s"), "z");
    assert_eq!(fixture.assert_no_effect(create_large_session("t")), Err(Refusal::NoCapacity));
}

#[test]
fn update_has_only_the_assignments_that_changed() {
    let mut fixture = Fixture::with_active_session();
    for id in ["t", "u"] {
        fixture.commit(SessionCommand::Create(create_request(id), None));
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

fn set_health(fixture: &mut Fixture, host: &str, health: HostHealth) {
    let incarnation = fixture.get_host(host).incarnation();
    fixture.commit(PlacementCommand::SetHostHealth {
        host: parse_name(host),
        incarnation,
        faults: health.into(),
    });
}

fn create_move(fixture: &Fixture, target: &str) -> Command {
    let vm = VmId(fixture.get_session().epoch().0);
    Command::Placement(PlacementCommand::MoveRestore {
        session: get_session_id(),
        vm,
        targets: vec![parse_name(target)],
    })
}

#[test]
fn unhealthy_last_host_is_avoided_until_it_recovers_or_restarts() {
    let recoveries: [(fn(&mut Fixture), _); 3] = [
        (|_| {}, "a"),
        (|fixture| set_health(fixture, "b", HostHealth::Healthy), "b"),
        (|fixture| fixture.register_host("b"), "b"),
    ];
    for (recover, expected_host) in recoveries {
        let mut fixture = create_idle_session_of_host_b();
        set_health(&mut fixture, "b", HostHealth::DriverStalled);
        recover(&mut fixture);
        fixture.resume().unwrap();
        assert_eq!(get_host_name(&fixture, "s"), expected_host);
    }
}

#[test]
fn registration_keeps_a_store_or_disk_fault_until_the_host_is_healthy() {
    use HostHealth::{DiskStalled, Healthy, StoreUnreachable, Unresponsive, WriteDenied};
    for fault in [WriteDenied, StoreUnreachable, DiskStalled] {
        for (version, observations, expected) in [
            (RulesVersion::Version3, &[fault][..], Healthy),
            (RulesVersion::LATEST, &[fault], fault),
            (RulesVersion::Version4, &[fault], fault),
            (RulesVersion::Version4, &[fault, Unresponsive], fault),
            (RulesVersion::Version4, &[fault, Healthy, Unresponsive], Healthy),
        ] {
            let mut fixture = Fixture::with_rules(version);
            observations.iter().for_each(|&health| set_health(&mut fixture, "a", health));
            for _ in 0..2 {
                fixture.register_host("a");
                assert_eq!(fixture.get_host("a").health(), expected, "{observations:?}");
            }
        }
    }
}

#[test]
fn retries_of_a_resume_cycle_through_the_hosts_that_can_save() {
    use HostHealth::{DiskFull, Healthy, WriteDenied};
    for (other_health, health, is_tried) in [
        (Healthy, Healthy, true),
        (Healthy, DiskFull, true),
        (Healthy, WriteDenied, false),
        (DiskFull, DiskFull, true),
        (DiskFull, WriteDenied, false),
    ] {
        let mut fixture = create_idle_session_of_host_b();
        ["c", "d", "e"].into_iter().for_each(|host| fixture.register_host(host));
        let mut tried_hosts = Vec::new();
        for _ in 0..4 {
            for host in ["a", "b", "c", "d"] {
                set_health(&mut fixture, host, other_health);
            }
            set_health(&mut fixture, "e", health);
            fixture.resume().unwrap();
            for _ in 0..4 {
                tried_hosts.push(fail_current_restore(&mut fixture));
            }
        }
        for hosts in tried_hosts.chunks(8) {
            let host_count = hosts.iter().collect::<BTreeSet<_>>().len();
            assert_eq!(host_count, 4 + usize::from(is_tried), "{health}: {tried_hosts:?}");
        }
    }
}

/// Fails the restore of the session `s`, and returns the host of that restore.
fn fail_current_restore(fixture: &mut Fixture) -> String {
    let host = get_host_name(fixture, "s");
    let destruction = fixture.create_report(&host, VmEvent::Destroyed { was_found: true });
    fixture.report(&host, create_restore_failure(RestoreFailureKind::Other));
    fixture.commit(destruction);
    host
}

#[test]
fn each_retry_starts_on_healthy_hosts_and_retries_keep_reaching_every_usable_host() {
    use HostHealth::{DiskFull, Healthy, WriteDenied};
    let usable_hosts = ["b", "c", "d", "e", "f", "g", "h"];
    for healthy_count in 0..=usable_hosts.len() {
        let (healthy_hosts, full_hosts) = usable_hosts.split_at(healthy_count);
        let mut fixture = create_idle_session_of_host_b();
        usable_hosts[1..].iter().for_each(|host| fixture.register_host(host));
        for _ in 0..3 {
            let mut tried_hosts = BTreeSet::new();
            for _ in usable_hosts {
                set_health(&mut fixture, "a", WriteDenied);
                healthy_hosts.iter().for_each(|host| set_health(&mut fixture, host, Healthy));
                full_hosts.iter().for_each(|host| set_health(&mut fixture, host, DiskFull));
                fixture.resume().unwrap();
                for index in 0..4 {
                    let host = fail_current_restore(&mut fixture);
                    let is_healthy = healthy_hosts.contains(&host.as_str());
                    assert!(is_healthy || index >= healthy_count.min(3), "{healthy_count}: {host}");
                    tried_hosts.insert(host);
                }
            }
            assert_eq!(Vec::from_iter(tried_hosts), usable_hosts, "{healthy_count}");
        }
    }
}

#[test]
fn hung_host_does_not_take_the_last_placement_of_every_retry() {
    let mut fixture = create_idle_session_of_host_b();
    ["c", "d", "e", "f"].into_iter().for_each(|host| fixture.register_host(host));
    set_health(&mut fixture, "e", HostHealth::Unresponsive);
    set_health(&mut fixture, "f", HostHealth::DiskFull);
    for expected_host in ["d", "e", "f"] {
        for host in ["a", "b", "c", "d"] {
            set_health(&mut fixture, host, HostHealth::Healthy);
        }
        fixture.resume().unwrap();
        for _ in 0..3 {
            assert!(should_move_to(
                &fixture.get_session(),
                HostHealth::DiskFull.into(),
                &parse_name("d")
            ));
            fail_current_restore(&mut fixture);
        }
        assert_eq!(get_host_name(&fixture, "s"), expected_host);
        if expected_host == "e" {
            assert!(!should_move_to(
                &fixture.get_session(),
                HostHealth::DiskFull.into(),
                &parse_name("d")
            ));
            fixture.commit(create_move(&fixture, "d"));
        }
        fail_current_restore(&mut fixture);
    }
}

#[test]
fn health_is_ignored_when_no_host_is_healthy() {
    let resume_session = || {
        let mut fixture = create_idle_session_of_host_b();
        set_health(&mut fixture, "a", HostHealth::DiskFull);
        set_health(&mut fixture, "b", HostHealth::Unresponsive);
        fixture.resume().map(|_| get_host_name(&fixture, "s"))
    };
    assert_eq!(resume_session().as_deref(), Ok("b"));
    let outcome = run_with_planted_bug("r26_unhealthy_host_is_ineligible", resume_session);
    assert_eq!(outcome, Err(Refusal::NoCapacity));
}

#[test]
fn health_and_moves_leave_an_activated_vm_and_its_lease_alone() {
    let mut fixture = Fixture::with_active_session();
    let (session, lease) = (fixture.get_session(), *fixture.get_host("a").lease());
    set_health(&mut fixture, "a", HostHealth::Unresponsive);
    assert_eq!((fixture.get_session(), fixture.get_host("a").lease()), (session, &lease));
    let outcome = fixture.assert_no_effect(create_move(&fixture, "b"));
    assert_eq!(outcome, Err(Refusal::StaleObservation));
}

#[test]
fn one_failed_restore_marks_its_host_only_in_version_3() {
    for (version, expected) in [
        (RulesVersion::Version2, HostHealth::Healthy),
        (RulesVersion::Version3, HostHealth::RestoreFailed),
        (RulesVersion::Version4, HostHealth::Healthy),
    ] {
        let mut fixture = Fixture::with_rules(version);
        fixture.commit(SessionCommand::Create(create_request("s"), None));
        fixture.report("a", create_restore_failure(RestoreFailureKind::Other));
        assert_eq!(fixture.get_host("a").health(), expected);
    }
}

#[test]
fn failed_restore_marks_its_host_only_once_another_host_has_completed_it() {
    for (second_event, expected) in [
        (create_restore_failure(RestoreFailureKind::DamagedRead), HostHealth::Healthy),
        (VmEvent::Restored, HostHealth::RestoreFailed),
    ] {
        let mut fixture = Fixture::new();
        fixture.commit(SessionCommand::Create(create_request("s"), None));
        fixture.report("a", create_restore_failure(RestoreFailureKind::DamagedRead));
        fixture.report("b", second_event);
        let health = ["a", "b"].map(|host| fixture.get_host(host).health());
        assert_eq!(health, [expected, HostHealth::Healthy]);
    }
}

/// Creates a session from template `t0`, and fails its restore on every host that it tries.
fn fail_create(fixture: &mut Fixture, kind: RestoreFailureKind) -> BTreeSet<String> {
    let template = Some(parse_name("t0"));
    fixture.commit(SessionCommand::Create(NewSession { template, ..create_request("s") }, None));
    let fail_restore = |_| {
        let host = get_host_name(fixture, "s");
        // Until its VM is destroyed, a host is avoided for its load.
        let destruction = fixture.create_report(&host, VmEvent::Destroyed { was_found: true });
        fixture.report(&host, create_restore_failure(kind));
        fixture.commit(destruction);
        host
    };
    (0..4).map(fail_restore).collect()
}

#[test]
fn create_avoids_the_hosts_on_which_an_earlier_one_ran_out_of_placements() {
    for version in [RulesVersion::Version3, RulesVersion::Version4, RulesVersion::LATEST] {
        for kind in [RestoreFailureKind::Other, RestoreFailureKind::DamagedRead] {
            let mut fleet = Fleet::new(version, 1);
            fleet.add_hosts("h", 9);
            let mut failed_hosts = fail_create(&mut fleet.fixture, kind);
            failed_hosts.extend(fail_create(&mut fleet.fixture, kind));
            assert_eq!(failed_hosts.len(), 8);
            assert!(!failed_hosts.contains(&fleet.start_session(true)));
        }
    }
}

#[test]
fn failed_create_marks_no_host_if_none_is_untried_or_its_template_is_damaged() {
    for (host_count, is_damage_confirmed) in [(4, false), (9, true)] {
        let mut fleet = Fleet::new(RulesVersion::LATEST, 1);
        fleet.add_hosts("h", host_count);
        if is_damage_confirmed {
            fleet.fixture.commit(CatalogCommand::ReportTemplateDamage(parse_name("t0")));
        }
        fail_create(&mut fleet.fixture, RestoreFailureKind::DamagedRead);
        assert!(fleet.fixture.state.hosts().all(|host| host.health() == HostHealth::Healthy));
    }
}

#[test]
fn hosts_that_a_restore_has_left_are_its_last_targets() {
    let mut fleet = Fleet::new(RulesVersion::LATEST, 0);
    fleet.add_hosts("h", 3);
    let fixture = &mut fleet.fixture;
    let list_targets = |fixture: &Fixture, may_return| {
        let hosts = list_move_targets(&fixture.state, &fixture.get_session(), 0, may_return);
        hosts
            .iter()
            .map(|host| host.id().to_string())
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect::<Vec<_>>()
    };
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    fixture.commit(create_move(fixture, "h1"));
    assert_eq!(list_targets(fixture, false), ["h2"]);
    assert_eq!(list_targets(fixture, true), ["h0", "h2"]);
    fixture.commit(create_move(fixture, "h2"));
    assert_eq!(list_targets(fixture, false), ["h0", "h1"]);
}

#[test]
fn retired_vms_keep_a_restore_from_moving_only_before_version_4() {
    for (version, expected_count) in [(RulesVersion::Version3, 16), (RulesVersion::Version4, 20)] {
        let mut fleet = Fleet::new(version, 0);
        fleet.add_hosts("h", 21);
        let fixture = &mut fleet.fixture;
        fixture.commit(SessionCommand::Create(create_request("s"), None));
        let moves = (1..=20).map(|it| fixture.apply(create_move(fixture, &format!("h{it}"))));
        assert_eq!(moves.filter(Result::is_ok).count(), expected_count);
    }
}

#[test]
fn resume_without_a_host_unpins_a_restore_unless_it_may_be_a_late_duplicate() {
    let mut fixture = create_idle_session_of_host_b();
    resume_on(&mut fixture, "b");
    let eviction_count = fixture.get_session().eviction_count();
    let create_resume = |eviction_count| {
        let fence = ResumeFence { eviction_count, request_id: None };
        Command::Session(SessionCommand::Resume(
            get_session_id(),
            ResumeOptions::default(),
            Some(fence),
        ))
    };
    let outcome = fixture.assert_no_effect(create_resume(Attempt::default()));
    assert_eq!(outcome, Err(Refusal::LaterEviction(eviction_count)));
    fixture.commit(create_resume(eviction_count));
    fixture.commit(create_move(&fixture, "a"));
    assert_eq!(fixture.get_session().count_attempts(AttemptOutcome::Moved), 1);
}

#[test]
fn vms_of_a_lost_host_take_capacity_until_its_next_agent_reports_them_absent() {
    let mut fixture = Fixture::with_saved_session();
    fixture.degrade_lease("b", LeaseState::Lost);
    fixture.degrade_lease("a", LeaseState::Lost);
    fixture.register_host("a");
    let absence = fixture.create_report("a", VmEvent::Absent);
    fixture.commit(SessionCommand::Create(create_request("t"), None));
    let create = Command::Session(SessionCommand::Create(create_request("u"), None));
    assert_eq!(fixture.assert_no_effect(create.clone()), Err(Refusal::NoCapacity));
    fixture.commit(absence);
    fixture.commit(create);
}

#[test]
fn moves_never_fail_a_resume_and_apply_once() {
    let mut fixture = create_idle_session_of_host_b();
    fixture.resume().unwrap();
    for (source, target) in [("b", "a"), ("a", "b")].into_iter().cycle().take(10) {
        let outcome = fixture.assert_no_effect(create_move(&fixture, source));
        assert_eq!(outcome, Err(Refusal::NoCapacity));
        let (command, epoch) = (create_move(&fixture, target), fixture.get_session().epoch());
        fixture.commit(command.clone());
        fixture.assert_state(SessionState::Resuming, epoch.0 + 1);
        assert_eq!(fixture.get_assignment(source).intent, Intent::Retire);
        fixture.report(source, VmEvent::Destroyed { was_found: true });
        assert_eq!(fixture.assert_no_effect(command), Err(Refusal::StaleObservation));
    }
    fixture.report("b", create_restore_failure(RestoreFailureKind::Other));
    assert_eq!(get_host_name(&fixture, "s"), "a");
}

#[test]
fn pinned_restore_does_not_move() {
    let mut fixture = create_idle_session_of_host_b();
    resume_on(&mut fixture, "b");
    let outcome = fixture.assert_no_effect(create_move(&fixture, "a"));
    assert_eq!(outcome, Err(Refusal::StaleObservation));
}

/// A cluster of hosts with 64 slots each, whose sessions use `template_count` templates in rotation.
struct Fleet {
    fixture: Fixture,
    template_count: usize,
    session_count: usize,
}

impl Fleet {
    fn new(version: RulesVersion, template_count: usize) -> Self {
        let mut fixture = Fixture {
            state: ClusterState::default(),
            index: LogIndex(0),
            scheduler: Default::default(),
        };
        fixture.commit(Command::UpgradeRules(version));
        for number in 0..template_count {
            let name: TemplateName = parse_name(&format!("t{number}"));
            let origin =
                SnapshotOrigin::Template { name: name.clone(), upload_id: 1, platform: None };
            let snapshot = SnapshotRef { origin, manifest: ManifestDigest::new(1, [0; 32]) };
            fixture.commit(CatalogCommand::AddTemplate(Template {
                name,
                size: VmSize::DEFAULT,
                snapshot,
            }));
        }
        Self { fixture, template_count, session_count: 0 }
    }

    fn add_hosts(&mut self, prefix: &str, host_count: usize) {
        for number in 0..host_count {
            let command = self.fixture.create_registration(&format!("{prefix}{number}"));
            let Command::Host(HostCommand::Register(registration)) = command else {
                unreachable!()
            };
            let capacity = Capacity { max_vms: 64, memory_bytes: 1 << 50, disk_bytes: 1 << 50 };
            self.fixture.commit(HostCommand::Register(Registration { capacity, ..registration }));
        }
    }

    /// Creates a session, and returns its host.
    fn start_session(&mut self, is_restored: bool) -> String {
        self.session_count += 1;
        let id = format!("s{}", self.session_count);
        let template = Some(parse_name(&format!("t{}", self.session_count % self.template_count)));
        self.fixture
            .commit(SessionCommand::Create(NewSession { template, ..create_request(&id) }, None));
        let host = get_host_name(&self.fixture, &id);
        if is_restored {
            self.fixture.report(&host, VmEvent::Restored);
        }
        host
    }

    /// Returns the number of distinct pairs of a host and a template that it runs.
    fn count_template_copies(&self) -> usize {
        let sessions = self.fixture.state.list_sessions(None, None, None);
        let pairs = sessions
            .map(|it| (it.host().cloned(), it.spec().template.as_ref().map(|it| it.name.clone())));
        pairs.collect::<BTreeSet<_>>().len()
    }
}

#[test]
fn templates_concentrate_on_few_hosts_while_the_load_stays_balanced() {
    let [before, after] = [RulesVersion::Version2, RulesVersion::LATEST].map(|version| {
        let mut fleet = Fleet::new(version, 41);
        fleet.add_hosts("h", 40);
        (0..40 * 48).for_each(|_| drop(fleet.start_session(true)));
        fleet
    });
    let (old_count, new_count) = (before.count_template_copies(), after.count_template_copies());
    assert!(new_count * 4 < old_count, "{new_count} copies, against {old_count}");
    let vm_counts: Vec<_> = after.fixture.state.hosts().map(Host::vm_count).collect();
    assert!(vm_counts.iter().all(|count| (36..=60).contains(count)), "{vm_counts:?}");
}

#[test]
fn small_cluster_spreads_one_template_over_all_hosts() {
    let mut fleet = Fleet::new(RulesVersion::LATEST, 1);
    fleet.add_hosts("h", 4);
    let hosts: BTreeSet<_> = (0..4).map(|_| fleet.start_session(true)).collect();
    assert_eq!(hosts.len(), 4);
}

#[test]
fn empty_hosts_do_not_attract_every_placement() {
    let [before, after] = [RulesVersion::Version2, RulesVersion::LATEST].map(|version| {
        let mut fleet = Fleet::new(version, 7);
        fleet.add_hosts("old", 50);
        (0..50 * 40).for_each(|_| drop(fleet.start_session(true)));
        let copy_count = fleet.count_template_copies();
        fleet.add_hosts("new", 30);
        (0..200).for_each(|_| drop(fleet.start_session(true)));
        fleet.count_template_copies() - copy_count
    });
    assert!((30..=60).contains(&after) && before > 150, "{after} copies, against {before}");
}

#[test]
fn restores_in_flight_count_as_load() {
    let mut fleet = Fleet::new(RulesVersion::LATEST, 1);
    fleet.add_hosts("old", 1);
    (0..12).for_each(|_| drop(fleet.start_session(true)));
    fleet.add_hosts("new", 1);
    let hosts: Vec<_> = (0..8).map(|_| fleet.start_session(false)).collect();
    assert_eq!(hosts.iter().filter(|host| *host == "old0").count(), 2, "{hosts:?}");
}

#[test]
fn restores_do_not_queue_on_an_empty_host_of_a_busy_fleet() {
    let mut fleet = Fleet::new(RulesVersion::LATEST, 2);
    fleet.add_hosts("old", 15);
    (0..15 * 50).for_each(|_| drop(fleet.start_session(true)));
    fleet.add_hosts("new", 1);
    let hosts: Vec<_> = (0..45).map(|_| fleet.start_session(false)).collect();
    let count = hosts.iter().filter(|host| *host == "new0").count();
    assert!((5..=8).contains(&count), "{count} restores on the empty host");
}

#[test]
fn restores_do_not_queue_on_a_cache_when_the_rebalancing_budget_is_spent() {
    let mut fleet = Fleet::new(RulesVersion::LATEST, 1);
    fleet.add_hosts("h", 300);
    (0..600).for_each(|_| drop(fleet.start_session(false)));
    let max_count = fleet.fixture.state.hosts().map(Host::vm_count).max();
    assert_eq!(max_count, Some(4));
}

#[test]
fn last_placement_on_a_host_without_space_returns_to_a_healthy_host() {
    let mut fixture = create_idle_session_of_host_b();
    ["c", "d"].into_iter().for_each(|host| fixture.register_host(host));
    set_health(&mut fixture, "d", HostHealth::DiskFull);
    fixture.resume().unwrap();
    let failed_hosts = [(); 3].map(|()| fail_current_restore(&mut fixture));
    assert_eq!(get_host_name(&fixture, "s"), "d");
    fixture.report("d", create_restore_failure(RestoreFailureKind::NoSpace));
    assert_eq!(fail_current_restore(&mut fixture), failed_hosts[0]);
    assert_eq!(fixture.get_session().state(), SessionState::Idle);
}

#[test]
fn commands_that_were_ranked_in_one_state_spread_over_all_hosts() {
    let mut fleet = Fleet::new(RulesVersion::LATEST, 0);
    fleet.add_hosts("h", 100);
    let Fixture { mut state, index, mut scheduler } = fleet.fixture;
    let stale_state = state.clone();
    for number in 1..=300 {
        let mut command =
            SessionCommand::Create(create_request(&format!("s{number}")), None).into();
        scheduler.add_candidates(&stale_state, index, &mut command);
        state.apply(TERM, LogIndex(index.0 + number), command).0.unwrap();
    }
    assert!(state.hosts().all(|host| host.vm_count() == 3));
}

#[test]
fn host_with_an_unarchived_lease_ranks_below_a_busier_one() {
    let mut fleet = Fleet::new(RulesVersion::LATEST, 0);
    fleet.add_hosts("old", 1);
    fleet.fixture.apply(SessionCommand::Create(create_request("first"), None)).unwrap();
    let index_before_lease = fleet.fixture.index;
    fleet.add_hosts("new", 1);
    let Fixture { state, index, mut scheduler } = fleet.fixture;
    for (archived_index, expected_prefix) in [(index_before_lease, "old"), (index, "new")] {
        let mut state = state.clone();
        let request = create_request("s");
        let id = request.id.clone();
        let mut command = SessionCommand::Create(request, None).into();
        scheduler.add_candidates(&state, archived_index, &mut command);
        state.apply(TERM, index.next(), command).0.unwrap();
        let host = state.get_session(&id).unwrap().host().unwrap().to_string();
        assert!(host.starts_with(expected_prefix), "{host} at archived index {archived_index}");
    }
}

#[test]
fn session_of_a_draining_host_moves_to_the_cache_with_the_least_turnover() {
    let mut fixture = Fixture::with_active_session();
    fixture.register_host("c");
    for _ in 0..8 {
        fixture.evict_completely("a");
        fixture.resume().unwrap();
        fixture.report("a", VmEvent::Restored);
    }
    fixture.evict_completely("a");
    resume_on(&mut fixture, "b");
    fixture.report("b", VmEvent::Restored);
    fixture.evict_completely("b");
    let generation = fixture.get_host("b").generation();
    fixture.commit(HostCommand::SetDraining {
        host: parse_name("b"),
        generation,
        is_draining: true,
    });
    fixture.resume().unwrap();
    assert_eq!(get_host_name(&fixture, "s"), "c");
}
