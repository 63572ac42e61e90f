//! Commands that are well-formed but absurd. A panic in `apply` would stop every replica, again at
//! each replay of the log.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_fuzzing::{fuzz_decoder, mutate_bytes, scale_count};
use sandplane_lifecycle::*;

use crate::fixture::*;

const SMALL_SIZE: VmSize = VmSize { memory_bytes: 4096, disk_bytes: 4096 };

fn create_unassigned_report(vm: u64, epoch: u64, contents: VmContents) -> VmReport {
    let event = VmEvent::Unassigned(contents);
    VmReport { session: get_session_id(), vm: VmId(vm), epoch: Epoch(epoch), event }
}

fn create_small_request() -> NewSession {
    NewSession { memory_bytes: Some(4096), disk_bytes: Some(4096), ..create_request("s") }
}

fn begin_restore(fixture: &mut Fixture) {
    fixture.state.mark_restored();
    let step = RecoveryStep::Begin { unix_micros: 0, lease_duration: Duration::ZERO };
    fixture.commit(RecoveryCommand::Recover(step));
}

#[test]
fn failed_create_is_repeated_with_a_larger_size() {
    let mut fixture = Fixture::new();
    fixture.commit(SessionCommand::Create(create_small_request(), None));
    fixture.report("a", create_restore_failure(RestoreFailureKind::Other));
    fixture.report("b", create_restore_failure(RestoreFailureKind::Other));
    let destruction = fixture.create_report("b", VmEvent::Destroyed { was_found: true });
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    fixture.commit(destruction);
    assert_eq!(fixture.get_host("b").vm_count(), 0);
}

#[test]
fn commands_beyond_the_limits_are_refused() {
    let mut fixture = Fixture::new();
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    let Command::Host(HostCommand::Register(registration)) = fixture.create_registration("c")
    else {
        panic!()
    };
    let failure = RestoreFailure { kind: RestoreFailureKind::Other, message: "x".repeat(100_000) };
    let huge_size = VmSize { memory_bytes: u64::MAX, disk_bytes: u64::MAX };
    let unassigned_report = |vm, contents| create_unassigned_report(vm, 1, contents);
    let reports = vec![unassigned_report(0, VmContents::Disposable); 10_000];
    let (host, incarnation) = (parse_name("a"), Incarnation(1));
    for (command, field) in [
        (
            Command::Host(HostCommand::Register(Registration {
                url: "x".repeat(100_000),
                ..registration
            })),
            "url",
        ),
        (
            Command::Host(HostCommand::Report {
                host,
                incarnation,
                unix_millis: 0,
                reports,
                candidates: Default::default(),
            }),
            "reports",
        ),
        (fixture.create_report("a", VmEvent::RestoreFailed(failure)), "message"),
        (fixture.wrap_report("a", unassigned_report(1, VmContents::Written(huge_size))), "memory"),
        (fixture.wrap_report("a", unassigned_report(2, VmContents::Disposable)), "vm"),
    ] {
        let refusal = fixture.assert_no_effect(command).unwrap_err();
        assert!(refusal.to_string().contains(field), "{refusal}");
    }
    fixture.report(
        "a",
        VmEvent::RestoreFailed(RestoreFailure::new(RestoreFailureKind::Other, "€".repeat(100_000))),
    );
}

#[test]
fn absurd_epoch_does_not_prevent_a_delete_or_a_restore() {
    let mut fixture = Fixture::with_saved_session();
    let report = create_unassigned_report(1, u64::MAX, VmContents::Unknown);
    fixture.commit(fixture.wrap_report("a", report));
    assert_eq!(fixture.state.epoch_alarm_count(), 1);
    fixture.commit(SessionCommand::Delete(get_session_id(), None));
    begin_restore(&mut fixture);
    assert!(fixture.get_session().epoch() < Epoch(1 << 53));
}

fn choose_item<T: Clone, const N: usize>(rng: &mut ChaCha8Rng, items: [T; N]) -> T {
    items[rng.random_range(0..N)].clone()
}

/// Returns a command whose fields mostly match the state, so that it passes the version checks.
fn create_command(rng: &mut ChaCha8Rng, fixture: &Fixture) -> Command {
    let host = choose_item(rng, ["a", "b"]);
    let epoch = fixture.state.get_record(&get_session_id()).map_or(Epoch(0), |it| it.epoch());
    let size = choose_item(rng, [SMALL_SIZE, VmSize::DEFAULT]);
    let contents = [VmContents::Disposable, VmContents::Written(size)];
    let lease = fixture.get_lease_id(host);
    let state = choose_item(rng, [LeaseState::Suspect, LeaseState::Expired, LeaseState::Lost]);
    let vm = epoch.0.saturating_sub(rng.random_range(0..3));
    let unassigned_report = create_unassigned_report(vm, vm, choose_item(rng, contents));
    let mut commands = vec![
        Command::Session(SessionCommand::Create(create_request("s"), None)),
        Command::Session(SessionCommand::Create(create_small_request(), None)),
        Command::Session(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None)),
        create_rollback(epoch.0),
        Command::Session(SessionCommand::Evict(get_session_id(), epoch)),
        Command::Session(SessionCommand::Checkpoint(get_session_id(), epoch)),
        Command::Recovery(RecoveryCommand::Recover(RecoveryStep::StartAdoption)),
        Command::Recovery(RecoveryCommand::Recover(RecoveryStep::Finish)),
        Command::Host(HostCommand::SetDraining {
            host: parse_name(host),
            generation: fixture.get_host(host).generation(),
            is_draining: rng.random_ratio(1, 4),
        }),
        Command::Host(HostCommand::DegradeLease { lease: lease.clone(), term: TERM, state }),
        Command::Host(HostCommand::RecordSilence {
            lease: lease.clone(),
            term: TERM,
            silence: std::time::Duration::from_secs(epoch.0 % 1000),
        }),
        Command::Host(HostCommand::RenewLease(lease)),
        Command::Placement(PlacementCommand::SetHostHealth {
            host: parse_name(host),
            incarnation: fixture.get_host(host).incarnation(),
            faults: HostFaults::from(choose_item(
                rng,
                [HostHealth::Healthy, HostHealth::Unresponsive],
            )),
        }),
        Command::Placement(PlacementCommand::MoveRestore {
            session: get_session_id(),
            vm: VmId(vm),
            targets: vec![parse_name(host)],
        }),
        fixture.create_registration(host),
        fixture.wrap_report(host, unassigned_report),
    ];
    if rng.random_ratio(1, 8) {
        commands.push(Command::Session(SessionCommand::Delete(get_session_id(), None)));
    }
    if !fixture.get_host(host).get_assignment_update(LogIndex(0)).assignments.is_empty() {
        let events = [
            VmEvent::Restored,
            VmEvent::Serving,
            VmEvent::Present,
            VmEvent::Exited,
            VmEvent::Destroyed { was_found: rng.random() },
            create_restore_failure(RestoreFailureKind::Other),
            create_restore_failure(RestoreFailureKind::Version2Corrupt),
            create_restore_failure(RestoreFailureKind::DamagedRead),
            VmEvent::DamageFound,
            VmEvent::Absent,
            VmEvent::Rebooted { count: rng.random() },
            VmEvent::ExitedWithReason(ExitReason::new(String::new())),
            fixture.create_stored_event(host, SnapshotPurpose::Checkpoint),
            fixture.create_stored_event(host, SnapshotPurpose::Exit),
        ];
        commands.extend(events.map(|event| fixture.create_report(host, event)));
    }
    commands.swap_remove(rng.random_range(0..commands.len()))
}

#[test]
fn mutated_command_sequences_do_not_panic() {
    let mut accepted_count = 0;
    for seed in 0..scale_count(1000) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = Fixture::new();
        for _ in 0..100 {
            if rng.random_ratio(1, 100) {
                begin_restore(&mut fixture);
            }
            let mut command = create_command(rng, &fixture);
            if rng.random() {
                let bytes = mutate_bytes(rng, &postcard::to_vec(&command).unwrap());
                command = postcard::from_bytes_exact(&bytes).unwrap_or(command);
            }
            accepted_count += u64::from(fixture.apply(command).is_ok());
        }
    }
    assert!(accepted_count > 20_000, "only {accepted_count} commands were accepted");
}

#[test]
fn mutated_commands_and_states_are_decoded_in_bounded_memory() {
    let fixture = Fixture::with_saved_session();
    let event = fixture.create_stored_event("a", SnapshotPurpose::Checkpoint);
    for command in [
        fixture.create_report("a", event),
        fixture.create_registration("c"),
        Command::Session(SessionCommand::Create(create_small_request(), None)),
    ] {
        let decode = |bytes: &[u8]| postcard::from_bytes_exact::<Command>(bytes).is_ok();
        fuzz_decoder(&postcard::to_vec(&command).unwrap(), 5000, decode);
    }
    let decode = |bytes: &[u8]| postcard::from_bytes_exact::<ClusterState>(bytes).is_ok();
    fuzz_decoder(&postcard::to_vec(&fixture.state).unwrap(), 20_000, decode);
}
