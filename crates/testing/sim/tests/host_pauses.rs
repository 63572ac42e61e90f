//! A host that its hypervisor pauses, and steps of a host's wall clock.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use futures::future::join;
use jiff::SignedDuration;
use sandplane_lifecycle::{SessionState, Timeouts};
use sandplane_protocol::api::ResumeSession;
use sandplane_sim::{
    Cluster, ClusterConfig, ClusterSimulation, Fault, FaultKind, Node, RunOptions, inject_faults,
};

const SECOND: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_secs(150);

#[derive(Clone, Copy, PartialEq)]
enum Clock {
    Wall,
    Hardware,
    /// The wall clock, which is set back between the last grant and the pause.
    WallAfterStep,
    /// The wall clock, which is set back once the host has continued and refused a request.
    WallBeforeStep,
}

fn create_simulation(planted_bug: Option<&'static str>) -> ClusterSimulation {
    let config =
        ClusterConfig { host_count: 2, timeouts: Timeouts::default(), ..ClusterConfig::default() };
    let options = RunOptions { planted_bug: planted_bug.map(Into::into), ..RunOptions::default() };
    ClusterSimulation::new(0, config, &options).unwrap()
}

/// Pauses host 1 for [`PAUSE`], and cuts it off from the replicas for twice as long.
async fn pause_and_isolate_host(cluster: &Cluster) {
    let (sources, destinations) = (vec![Node::Host(1)], cluster.list_replicas().collect());
    let partition = FaultKind::Partition { sources, destinations, is_one_way: false };
    let faults = [(FaultKind::Suspend(1), PAUSE), (partition, 2 * PAUSE)]
        .map(|(kind, duration)| Fault { start: Duration::ZERO, trigger: None, duration, kind });
    inject_faults(cluster, &faults, 2 * PAUSE).await;
}

/// Pauses a host and its boot clock until a rollback has replaced its VM. Returns whether that VM
/// then answers, before the host has reached a coordinator.
fn does_replaced_vm_answer(
    counting_clock: Option<Clock>,
    planted_bug: Option<&'static str>,
) -> bool {
    let mut has_answered = None;
    // The monitor finds that the VM can run. Only an answer would show that to a client.
    let report = create_simulation(planted_bug).run_past_violations(async |cluster| {
        let (world, machine) = (cluster.world(), cluster.get_machine(Node::Host(1)));
        if counting_clock == Some(Clock::Hardware) {
            machine.add_hardware_clock();
        }
        cluster.wait_until_ready(10 * SECOND).await;
        let client = cluster.create_client(cluster.client_runtime());
        let session = client.create_default_session().await.unwrap();
        assert_eq!(session.host, Some(cluster.get_host_id(1)));
        let guest = client.open_bound_guest(session.binding.as_ref().unwrap());
        client.checkpoint_session(&session.id, session.epoch).await.unwrap();
        let set_clock_back = || machine.step_wall_clock(SignedDuration::from_mins(-10));
        if counting_clock == Some(Clock::WallAfterStep) {
            set_clock_back();
            guest.get_status().await.unwrap();
        }
        let replace_vm = async {
            let omitted_time = PAUSE - SECOND;
            let omit_time = async {
                world.sleep(omitted_time).await;
                machine.omit_boot_time(omitted_time);
                if matches!(counting_clock, None | Some(Clock::Hardware)) {
                    machine.step_wall_clock(-SignedDuration::try_from(omitted_time).unwrap());
                }
            };
            let roll_back = async {
                world.sleep(PAUSE - 20 * SECOND).await;
                let session = client.get_session(&session.id).await.unwrap();
                assert_eq!(session.state, SessionState::Unreachable);
                let request =
                    ResumeSession { allow_rollback: true, epoch: Some(session.epoch), host: None };
                client.resume_session(&session.id, &request).await.unwrap();
            };
            join(omit_time, roll_back).await;
        };
        let send_request = async {
            join(replace_vm, world.sleep(PAUSE + SECOND)).await;
            if counting_clock == Some(Clock::WallBeforeStep) {
                guest.get_status().await.unwrap_err();
                set_clock_back();
            }
            has_answered = Some(guest.get_status().await.is_ok());
        };
        join(pause_and_isolate_host(cluster), send_request).await;
    });
    has_answered.unwrap_or_else(|| panic!("{:?}", report.violations))
}

#[test]
fn replaced_vm_does_not_answer_after_a_pause_that_the_wall_clock_counts() {
    assert!(!does_replaced_vm_answer(Some(Clock::Wall), None));
    assert!(does_replaced_vm_answer(Some(Clock::Wall), Some("r10_lease_ignores_wall_clock")));
}

#[test]
fn replaced_vm_does_not_answer_after_a_pause_that_only_the_hardware_clock_counts() {
    assert!(!does_replaced_vm_answer(Some(Clock::Hardware), None));
    assert!(does_replaced_vm_answer(Some(Clock::Hardware), Some("r10_lease_ignores_wall_clock")));
}

#[test]
fn replaced_vm_does_not_answer_after_a_backward_step_and_a_pause() {
    assert!(!does_replaced_vm_answer(Some(Clock::WallAfterStep), None));
}

#[test]
fn replaced_vm_does_not_answer_after_a_pause_and_a_backward_step() {
    assert!(!does_replaced_vm_answer(Some(Clock::WallBeforeStep), None));
}

/// An expected failure: journal/bugs/paused-host-outlives-lease.md shows why no host can avoid it.
#[test]
#[should_panic(expected = "the replaced VM answered")]
fn replaced_vm_does_not_answer_after_a_pause_that_no_clock_counts() {
    assert!(!does_replaced_vm_answer(None, None), "the replaced VM answered");
}

#[test]
fn wall_clock_steps_fail_no_guest_request() {
    let report = create_simulation(None).run(async |cluster| {
        cluster.get_machine(Node::Host(1)).add_hardware_clock();
        cluster.wait_until_ready(10 * SECOND).await;
        let client = cluster.create_client(cluster.client_runtime());
        let session = client.create_default_session().await.unwrap();
        let guest = client.open_bound_guest(session.binding.as_ref().unwrap());
        for hours in [1, -48, 24, 1000, -1] {
            cluster.get_machine(Node::Host(1)).step_wall_clock(SignedDuration::from_hours(hours));
            guest.get_status().await.unwrap();
        }
        assert_eq!(client.get_session(&session.id).await.unwrap().epoch, session.epoch);
    });
    assert_eq!(report.violations, []);
}
