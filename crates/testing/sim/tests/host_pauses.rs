//! A host that its hypervisor pauses, and steps of a host's wall clock.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use futures::future::{join, join_all};
use jiff::SignedDuration;
use sandplane_client::{Client, ClientConfig, Device, Guest, Outcome};
use sandplane_lifecycle::{SessionId, SessionState, Timeouts};
use sandplane_protocol::api::ResumeSession;
use sandplane_runtime_sim::MessageAction;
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

async fn accept_rollback(client: &Client, id: &SessionId, expected_state: SessionState) {
    let session = client.get_session(id).await.unwrap();
    assert_eq!(session.state, expected_state);
    let request =
        ResumeSession { allow_rollback: true, epoch: Some(session.epoch), ..Default::default() };
    client.resume_session(id, &request).await.unwrap();
}

async fn roll_back_during_pause(cluster: &Cluster, client: &Client, id: &SessionId) {
    cluster.world().sleep(PAUSE - 20 * SECOND).await;
    accept_rollback(client, id, SessionState::Unreachable).await;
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
            join(omit_time, roll_back_during_pause(cluster, &client, &session.id)).await;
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

/// No host can prevent that answer; journal/bugs/paused-host-outlives-lease.md shows why. Only a
/// caller that holds the binding itself receives it.
#[test]
fn replaced_vm_does_not_answer_after_a_pause_that_no_clock_counts() {
    let mut results = None;
    let report = create_simulation(None).run_past_violations(async |cluster| {
        let (world, machine) = (cluster.world(), cluster.get_machine(Node::Host(1)));
        cluster.wait_until_ready(10 * SECOND).await;
        let client = cluster.create_client(cluster.client_runtime());
        let session = client.create_default_session().await.unwrap();
        assert_eq!(session.host, Some(cluster.get_host_id(1)));
        client.checkpoint_session(&session.id, session.epoch).await.unwrap();
        let guest = client.open_guest(&session.id);
        guest.write(Device::Disk, 0, "unsaved".into()).await.unwrap();
        let send_requests = async {
            join(
                roll_back_during_pause(cluster, &client, &session.id),
                world.sleep(PAUSE - SECOND),
            )
            .await;
            machine.omit_boot_time(PAUSE - SECOND);
            machine.step_wall_clock(-SignedDuration::try_from(PAUSE - SECOND).unwrap());
            world.sleep(2 * SECOND).await;
            let bound_guest = client.open_bound_guest(session.binding.as_ref().unwrap());
            let guests = [bound_guest, guest, client.open_proxied_guest(&session.id)];
            let statuses = join_all(guests.iter().map(Guest::get_status)).await;
            results = Some(Vec::from_iter(
                statuses.into_iter().map(|status| status.unwrap().write_sequence),
            ));
        };
        join(pause_and_isolate_host(cluster), send_requests).await;
    });
    assert_eq!(results, Some(vec![1, 0, 0]), "{:?}", report.violations);
}

/// A wrong `confirm-lost` lets a rollback overtake an answer, as a pause that no clock counts does.
#[test]
fn write_is_not_acknowledged_after_the_rollback_that_discards_it() {
    const ANSWER_DELAY: Duration = Duration::from_secs(50);
    let mut outcomes = None;
    let report = create_simulation(None).run_past_violations(async |cluster| {
        cluster.wait_until_ready(10 * SECOND).await;
        let config = ClientConfig { guest_timeout: PAUSE, ..cluster.create_client_config() };
        let client = Client::new(cluster.client_runtime(), config).unwrap();
        let session = client.create_default_session().await.unwrap();
        assert_eq!(session.host, Some(cluster.get_host_id(1)));
        client.checkpoint_session(&session.id, session.epoch).await.unwrap();
        let host_name = cluster.get_machine(Node::Host(1)).name().to_owned();
        cluster.world().network().set_filter(move |message| {
            let is_answer = message.path.contains("/disk");
            let action =
                if is_answer { MessageAction::Delay(ANSWER_DELAY) } else { MessageAction::Drop };
            (message.source.name() == host_name).then_some(action)
        });
        let guests = [client.open_guest(&session.id), client.open_proxied_guest(&session.id)];
        let writes = guests.iter().map(async |guest| {
            guest.write(Device::Disk, 0, "data".into()).await.err().map(|error| error.outcome)
        });
        let replace_vm = async {
            cluster.world().sleep(ANSWER_DELAY - 4 * SECOND).await;
            let host = client.list_hosts().await.unwrap().remove(0);
            client.confirm_host_lost(&host.id, host.incarnation).await.unwrap();
            accept_rollback(&client, &session.id, SessionState::Idle).await;
        };
        outcomes = Some(join(join_all(writes), replace_vm).await.0);
    });
    assert_eq!(outcomes, Some(vec![Some(Outcome::Unknown); 2]), "{:?}", report.violations);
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
