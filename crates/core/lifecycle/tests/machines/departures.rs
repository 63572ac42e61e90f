//! How a drain's VMs leave their hosts, and what that costs the replicas.

use std::cell::Cell;
use std::rc::Rc;

use sandplane_lifecycle::*;
use sandplane_testpoint::{Observer, set_observer};

use crate::fixture::*;

const BUSY: VmEvent = VmEvent::Departing { is_busy: true, has_fast_uploads: false, may_wait: true };
const FAST_BUSY: VmEvent =
    VmEvent::Departing { is_busy: true, has_fast_uploads: true, may_wait: false };
const SOURCE: &str = "h0000";
const VM_SIZE: VmSize = VmSize { memory_bytes: 2 << 30, disk_bytes: 1 << 30 };

fn format_host_name(index: usize) -> String {
    format!("h{index:04}")
}

fn create_capacity(max_vms: u32, memory_gib: u64) -> Capacity {
    Capacity { max_vms, memory_bytes: memory_gib << 30, disk_bytes: 1 << 40 }
}

/// Returns `host_count` hosts with `vm_count` active VMs each, of which the first `drained_count` drain.
fn create_fleet(
    rules: RulesVersion,
    (host_count, drained_count): (usize, usize),
    capacity: Capacity,
    vm_count: usize,
) -> Fixture {
    let mut fixture = Fixture::without_hosts(rules);
    for host in (0..host_count).map(format_host_name) {
        let mut command = fixture.create_registration(&host);
        let Command::Host(HostCommand::Register(registration)) = &mut command else {
            unreachable!()
        };
        registration.capacity = capacity;
        fixture.commit(command);
        let inventory = VmInventory { sequence: 1, migrates_vms: true, ..VmInventory::default() };
        fixture.report_inventory(&host, inventory);
    }
    for index in 0..host_count * vm_count {
        let request = NewSession {
            memory_bytes: Some(VM_SIZE.memory_bytes),
            disk_bytes: Some(VM_SIZE.disk_bytes),
            ..create_request(&format!("s{index}"))
        };
        fixture.commit(SessionCommand::Create(request, None));
        let session = fixture
            .state
            .get_record(&parse_name(&format!("s{index}")))
            .expect("the session exists");
        let (id, vm) =
            (session.id().clone(), session.get_movable_vm().expect("the VM is starting"));
        let report = VmReport { session: id, vm, epoch: session.epoch(), event: VmEvent::Restored };
        fixture
            .commit(fixture.wrap_report(session.host().expect("it has a host").as_str(), report));
    }
    for host in (0..drained_count).map(format_host_name) {
        let generation = fixture.get_host(&host).generation();
        fixture.commit(HostCommand::SetDraining {
            host: parse_name(&host),
            generation,
            is_draining: true,
        });
    }
    fixture
}

/// Returns the reports that `host` repeats.
fn list_departures(fixture: &Fixture, host: &str, event: &VmEvent) -> Vec<VmReport> {
    let assignments = fixture.get_host(host).get_assignment_update(LogIndex(0)).assignments;
    let waiting = assignments
        .iter()
        .filter(|it| it.is_departure_requested && it.migration.is_none() && !it.is_drain);
    Vec::from_iter(waiting.map(|it| VmReport {
        session: it.session.clone(),
        vm: it.vm,
        epoch: it.epoch,
        event: event.clone(),
    }))
}

/// Commits the reports of the source's waiting VMs, and returns their number. With `is_filtered`, it first
/// removes those that a replica would.
fn report_departures(fixture: &mut Fixture, event: &VmEvent, is_filtered: bool) -> usize {
    let mut reports = list_departures(fixture, SOURCE, event);
    if is_filtered {
        fixture.state.remove_waiting_departures(&parse_name(SOURCE), &mut reports);
    }
    let report_count = reports.len();
    fixture.commit(HostCommand::Report {
        host: parse_name(SOURCE),
        incarnation: fixture.get_host(SOURCE).incarnation(),
        unix_millis: 0,
        reports,
        candidates: Default::default(),
    });
    report_count
}

/// Returns the numbers of the source's VMs that migrate, and that are being evicted.
fn count_departures(fixture: &Fixture) -> (usize, usize) {
    let assignments = fixture.get_host(SOURCE).get_assignment_update(LogIndex(0)).assignments;
    let migration_count = assignments.iter().filter(|it| it.migration.is_some()).count();
    (migration_count, assignments.iter().filter(|it| it.is_drain).count())
}

struct ExaminedHosts(Cell<usize>);

impl Observer for ExaminedHosts {
    fn should_take_branch(&self, _name: &'static str) -> bool {
        false
    }

    fn record_coverage(&self, name: &'static str) {
        self.0.set(self.0.get() + usize::from(name == "placement_host_examined"));
    }

    fn is_bug_enabled(&self, _name: &'static str) -> bool {
        false
    }
}

#[test]
fn vm_without_a_destination_examines_as_many_hosts_in_any_fleet() {
    // Seven VMs reach the reserve of the slots, or of a memory that is no multiple of a VM's.
    for (rules, capacity) in [
        (RulesVersion::Version5, create_capacity(8, 64)),
        (RulesVersion::Version6, create_capacity(8, 64)),
        (RulesVersion::Version6, create_capacity(64, 17)),
    ] {
        let [small_count, large_count] = [50, 500].map(|host_count| {
            let mut fixture = create_fleet(rules, (host_count, 1), capacity, 7);
            let observer = Rc::new(ExaminedHosts(Cell::new(0)));
            set_observer(Some(observer.clone()));
            report_departures(&mut fixture, &BUSY, false);
            set_observer(None);
            assert_eq!(count_departures(&fixture), (0, 2));
            observer.0.get()
        });
        assert!(small_count > 0);
        assert_eq!(small_count, large_count, "{rules:?}, {capacity:?}");
    }
}

#[test]
fn replica_commits_only_the_reports_that_change_the_state() {
    // Of 64 slots, the reserve is 8, or 4 for a source with fast uploads.
    for (vm_count, event, expected) in [
        (40, BUSY, (8, 0)),
        (56, BUSY, (0, 2)),
        (56, FAST_BUSY, (8, 0)),
        (59, FAST_BUSY, (3, 2)),
        (60, FAST_BUSY, (0, 2)),
        (60, VmEvent::Departing { is_busy: true, has_fast_uploads: true, may_wait: true }, (0, 0)),
        (
            64,
            VmEvent::Departing { is_busy: false, has_fast_uploads: false, may_wait: true },
            (0, 64),
        ),
    ] {
        for is_filtered in [false, true] {
            let capacity = create_capacity(64, 1024);
            let mut fixture = create_fleet(RulesVersion::LATEST, (4, 1), capacity, vm_count);
            let report_count = report_departures(&mut fixture, &event, is_filtered);
            assert_eq!(count_departures(&fixture), expected, "{vm_count} VMs, {event:?}");
            if is_filtered {
                assert_eq!(report_departures(&mut fixture, &event, true), 0);
                // The replica does not know which of a batch's VMs will find a destination.
                assert!(report_count <= (expected.0 + expected.1).max(8), "{report_count}");
            }
        }
    }
}

#[test]
fn destination_is_found_beyond_the_least_loaded_hosts() {
    for rules in [RulesVersion::Version5, RulesVersion::Version6] {
        let mut fixture = create_fleet(rules, (60, 1), create_capacity(8, 64), 6);
        // An eviction doubles the reserve of each host but the last.
        for host in (1..59).map(format_host_name) {
            let assignment = fixture.get_assignment(&host);
            fixture.commit(SessionCommand::Evict(assignment.session.clone(), assignment.epoch));
        }
        report_departures(&mut fixture, &BUSY, true);
        assert_eq!((count_departures(&fixture), fixture.get_host("h0059").vm_count()), ((1, 2), 7));
    }
}
