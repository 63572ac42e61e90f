//! A resume whose host has failed before the coordinators could know.

use std::time::Duration;

use sandplane_host::RestoreMode;
use sandplane_lifecycle::{BASE_SETTLING_TIME, HostHealth, HostState, SessionState};
use sandplane_protocol::api::ResumeSession;
use sandplane_protocol::host_stream::HostStream;
use sandplane_protocol::stream::StreamProtocol;
use sandplane_runtime_sim::{Bottleneck, MessageAction, TransferCost};
use sandplane_sim::{ClusterConfig, Node};
use sandplane_throttle::Latency;
use sandplane_vm_sim::Faults;

use crate::script::{FIRST_HOST, Script, create_config, run_script};

const MAX_MOVED_RESUME_TIME: Duration = Duration::from_millis(500);

/// Without a cache, a session that returns to its last host needs the store.
fn create_uncached_config(host_count: usize) -> ClusterConfig {
    ClusterConfig { host_count, cache_bytes: 0, ..create_config() }
}

async fn evict_session(script: &Script) {
    script.start_eviction().await;
    script.wait_for_state(SessionState::Idle).await;
    script.wait_until("the destruction of the VM", || script.count_vms() == 0).await;
}

fn get_first_host_status(script: &Script) -> (HostState, HostHealth) {
    script.cluster.read_committed_state(|state| {
        let host = state.get_host(&script.cluster.get_host_id(1)).unwrap();
        (host.state(), host.health())
    })
}

fn set_partitioned(script: &Script, host: Node, is_partitioned: bool) {
    let machine = script.cluster.get_machine(host);
    script.cluster.world().network().set_isolated(machine, is_partitioned);
}

/// Checks that a resume ends promptly on host `expected_number`, with the session's data.
async fn check_prompt_resume(script: &Script, expected_number: usize) {
    let started_at = script.cluster.world().now();
    let session = script.resume_session(None).await;
    let elapsed = script.cluster.world().now() - started_at;
    assert!(elapsed <= MAX_MOVED_RESUME_TIME, "the resume took {elapsed:?}");
    assert_eq!(session.host, Some(script.cluster.get_host_id(expected_number)));
    script.check_contents(1).await;
}

#[test]
fn a_restore_leaves_a_failed_host_which_returns_to_placement_afterwards() {
    let faults: [fn(&Script, bool); 5] = [
        |script, is_on| set_partitioned(script, FIRST_HOST, is_on),
        |script, is_on| script.cluster.set_paused(FIRST_HOST, is_on, false),
        |script, is_on| script.set_store_blocked(FIRST_HOST, is_on),
        |script, is_on| match is_on {
            true => script.cluster.kill_node(FIRST_HOST),
            false => script.cluster.start_node(FIRST_HOST),
        },
        |script, is_on| {
            let latency = if is_on { Duration::from_millis(400) } else { Duration::ZERO };
            let machine = script.cluster.get_machine(FIRST_HOST);
            script.cluster.world().network().set_extra_latency(machine, latency);
        },
    ];
    for set_fault in faults {
        run_script(&create_uncached_config(2), &["MoveRestore"], async |script| {
            evict_session(script).await;
            set_fault(script, true);
            check_prompt_resume(script, 2).await;
            script.sleep(Duration::from_secs(1)).await;
            let (state, health) = get_first_host_status(script);
            assert!(state == HostState::Ready && health != HostHealth::Healthy, "{state} {health}");
            set_fault(script, false);
            let is_healthy = || get_first_host_status(script).1 == HostHealth::Healthy;
            script.wait_until("a healthy first host", is_healthy).await;
        });
    }
}

#[test]
fn a_restore_moves_to_the_only_host_that_answers() {
    run_script(&create_uncached_config(8), &["MoveRestore"], async |script| {
        evict_session(script).await;
        (1..=4).for_each(|number| set_partitioned(script, Node::Host(number), true));
        (5..=7).for_each(|number| script.set_store_blocked(Node::Host(number), true));
        check_prompt_resume(script, 8).await;
        script.cluster.world().network().heal();
        (5..=7).for_each(|number| script.set_store_blocked(Node::Host(number), false));
    });
}

#[test]
fn a_host_that_stops_receiving_during_a_restore_is_not_activated() {
    let mut config = create_uncached_config(2);
    config.store.profile.get_latency = Latency::Constant(Duration::from_millis(30));
    run_script(&config, &["MoveRestore"], async |script| {
        evict_session(script).await;
        let (cluster, network) = (&script.cluster, script.cluster.world().network());
        let cut_inbound = async {
            script.sleep(Duration::from_millis(20)).await;
            assert_eq!(script.count_vms(), 1);
            for replica in cluster.list_replicas().map(|node| cluster.get_machine(node)) {
                network.set_blocked(replica, cluster.get_machine(FIRST_HOST), true);
            }
        };
        futures::join!(check_prompt_resume(script, 2), cut_inbound);
        network.heal();
    });
}

#[test]
fn a_host_reports_a_full_disk_and_a_lost_store_without_a_restore() {
    run_script(&create_config(), &[], async |script| {
        let wait_for_health = async |expected: HostHealth| {
            script
                .wait_until(expected.as_str(), || get_first_host_status(script).1 == expected)
                .await;
        };
        let disk = script.cluster.get_machine(FIRST_HOST).disk();
        disk.set_full(true);
        wait_for_health(HostHealth::DiskFull).await;
        script.check_contents(1).await;
        disk.set_full(false);
        wait_for_health(HostHealth::Healthy).await;
        script.set_store_blocked(FIRST_HOST, true);
        script.start_eviction().await;
        wait_for_health(HostHealth::StoreUnreachable).await;
        script.set_store_blocked(FIRST_HOST, false);
        wait_for_health(HostHealth::Healthy).await;
        script.check_saved_contents().await;
    });
}

#[test]
fn a_full_disk_does_not_hide_a_store_fault() {
    run_script(&create_config(), &[], async |script| {
        let wait_for_health = async |expected: HostHealth| {
            script
                .wait_until(expected.as_str(), || get_first_host_status(script).1 == expected)
                .await;
        };
        let disk = script.cluster.get_machine(FIRST_HOST).disk();
        disk.set_full(true);
        wait_for_health(HostHealth::DiskFull).await;
        script.set_store_blocked(FIRST_HOST, true);
        wait_for_health(HostHealth::StoreUnreachable).await;
        script.set_store_blocked(FIRST_HOST, false);
        wait_for_health(HostHealth::DiskFull).await;
        disk.set_full(false);
        wait_for_health(HostHealth::Healthy).await;
    });
}

#[test]
fn a_restarted_agent_with_a_full_disk_is_not_healthy_when_it_passes_its_verification() {
    run_script(&create_config(), &[], async |script| {
        let (cluster, id) = (&script.cluster, script.cluster.get_host_id(1));
        let disk = cluster.get_machine(FIRST_HOST).disk();
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        disk.set_full(true);
        cluster.kill_node(FIRST_HOST);
        cluster.start_node(FIRST_HOST);
        while script.client.verify_host(&id).await.unwrap().problem.is_some() {
            script.sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(get_first_host_status(script).1, HostHealth::DiskFull);
        disk.set_full(false);
        let is_healthy = || get_first_host_status(script).1 == HostHealth::Healthy;
        script.wait_until("a healthy first host", is_healthy).await;
    });
}

/// Resumes with a fault that lasts 4 s, and checks that the first restore completes.
async fn check_restore_stays(script: &Script, request: ResumeSession, set_fault: impl Fn(bool)) {
    let idle_epoch = script.get_session().await.epoch;
    set_fault(true);
    let end_fault = async {
        script.sleep(Duration::from_secs(4)).await;
        set_fault(false);
    };
    let (session, ()) = futures::join!(script.session.resume(&request), end_fault);
    assert_eq!(session.unwrap().epoch, idle_epoch.next());
}

#[test]
fn a_restore_waits_while_no_host_reaches_the_store() {
    run_script(&create_uncached_config(2), &[], async |script| {
        evict_session(script).await;
        let set_fault =
            |is_on| (1..=2).for_each(|it| script.set_store_blocked(Node::Host(it), is_on));
        check_restore_stays(script, ResumeSession::default(), set_fault).await;
    });
}

#[test]
fn a_restore_waits_while_every_host_is_slow() {
    run_script(&create_uncached_config(2), &[], async |script| {
        evict_session(script).await;
        let set_fault = |is_on| {
            let latency = if is_on { Duration::from_millis(300) } else { Duration::ZERO };
            for machine in [1, 2].map(|number| script.cluster.get_machine(Node::Host(number))) {
                script.cluster.world().network().set_extra_latency(machine, latency);
            }
        };
        check_restore_stays(script, ResumeSession::default(), set_fault).await;
    });
}

#[test]
fn a_pinned_restore_does_not_move() {
    run_script(&create_uncached_config(2), &[], async |script| {
        evict_session(script).await;
        let host = Some(script.cluster.get_host_id(1));
        let request = ResumeSession { host, ..ResumeSession::default() };
        check_restore_stays(script, request, |is_on| script.set_store_blocked(FIRST_HOST, is_on))
            .await;
    });
}

#[test]
fn a_resume_without_a_host_moves_a_pinned_restore() {
    run_script(&create_uncached_config(2), &["MoveRestore"], async |script| {
        evict_session(script).await;
        script.set_store_blocked(FIRST_HOST, true);
        let later_resume = async {
            script.sleep(Duration::from_secs(2)).await;
            check_prompt_resume(script, 2).await;
        };
        futures::join!(script.resume_session(Some(1)), later_resume);
        script.set_store_blocked(FIRST_HOST, false);
    });
}

/// Resumes the session, and fails after `timeout`.
async fn resume_within(script: &Script, timeout: Duration) -> sandplane_protocol::api::Session {
    let resume = script.resume_session(None);
    script.cluster.client_runtime().timeout(timeout, resume).await.unwrap()
}

#[test]
fn a_restore_that_fills_the_link_of_each_host_ends() {
    const HOST_COUNT: usize = 12;
    for queue_delay in [200, 1200].map(Duration::from_millis) {
        let restore_mode = RestoreMode::Eager;
        let config = ClusterConfig { restore_mode, ..create_uncached_config(HOST_COUNT) };
        run_script(&config, &["MoveRestore"], async |script| {
            evict_session(script).await;
            // The session's one page counts as 64 MiB, which needs over 5 s.
            script.cluster.store().set_cost_model(|transfer| {
                let scale_factor = if transfer.key.ends_with(".pack") { 1 << 14 } else { 1 };
                TransferCost::from_bytes(transfer.range.len() as u64 * scale_factor)
            });
            let bottleneck = Some(Bottleneck { bandwidth: 12_500_000, queue_delay });
            for number in 1..=HOST_COUNT {
                let machine = script.cluster.get_machine(Node::Host(number));
                script.cluster.store().set_bottleneck(machine, bottleneck);
            }
            resume_within(script, BASE_SETTLING_TIME).await;
            script.check_contents(1).await;
        });
    }
}

#[test]
fn a_restore_leaves_a_host_whose_disk_or_driver_is_stalled() {
    // Without a stall of the syncs, only the creation of the VM hangs.
    for (sync_stall, timeout, expected_health) in
        [(20, 10, HostHealth::DiskStalled), (0, 16, HostHealth::DriverStalled)]
    {
        run_script(&create_uncached_config(2), &["MoveRestore"], async |script| {
            evict_session(script).await;
            let (cluster, faults) = (&script.cluster, Faults::default());
            cluster.get_machine(FIRST_HOST).disk().stall_syncs(Duration::from_secs(sync_stall));
            cluster.set_local_faults(FIRST_HOST, Faults { is_disk_stalled: true, ..faults });
            let session = resume_within(script, Duration::from_secs(timeout)).await;
            assert_eq!(session.host, Some(cluster.get_host_id(2)));
            assert_eq!(get_first_host_status(script).1, expected_health);
            cluster.set_local_faults(FIRST_HOST, faults);
            let is_healthy = || get_first_host_status(script).1 == HostHealth::Healthy;
            script.wait_until("a healthy first host", is_healthy).await;
        });
    }
}

#[test]
fn a_restore_leaves_a_vm_that_hangs_while_its_pages_are_installed() {
    for restore_mode in [RestoreMode::Eager, RestoreMode::Lazy] {
        let config = ClusterConfig { restore_mode, ..create_uncached_config(2) };
        run_script(&config, &["MoveRestore"], async |script| {
            evict_session(script).await;
            let (cluster, faults) = (&script.cluster, Faults::default());
            cluster.set_local_faults(FIRST_HOST, Faults { is_install_stalled: true, ..faults });
            let session = resume_within(script, Duration::from_secs(16)).await;
            assert_eq!(session.host, Some(cluster.get_host_id(2)));
            script.check_contents(1).await;
            cluster.set_local_faults(FIRST_HOST, faults);
        });
    }
}

#[test]
fn a_restore_reaches_the_only_host_whose_disk_and_driver_work() {
    // Each stalled driver costs about 11 s, and 1 s for each earlier move. Stalled disks cost 4 s
    // for each sample of hosts.
    for (host_count, sync_stall, timeout) in [(12, 0, 200), (40, 60, 40)] {
        run_script(&create_uncached_config(host_count), &["MoveRestore"], async |script| {
            evict_session(script).await;
            let (cluster, faults) = (&script.cluster, Faults::default());
            let failed_hosts = (1..host_count).map(Node::Host);
            for host in failed_hosts.clone() {
                cluster.get_machine(host).disk().stall_syncs(Duration::from_secs(sync_stall));
                cluster.set_local_faults(host, Faults { is_disk_stalled: true, ..faults });
            }
            // The working host answers last, so no move prefers it.
            let machine = cluster.get_machine(Node::Host(host_count));
            cluster.world().network().set_extra_latency(machine, Duration::from_millis(10));
            let session = resume_within(script, Duration::from_secs(timeout)).await;
            assert_eq!(session.host, Some(cluster.get_host_id(host_count)));
            failed_hosts.for_each(|host| cluster.set_local_faults(host, faults));
        });
    }
}

#[test]
fn a_restore_returns_to_a_host_that_it_left_if_no_other_answers() {
    run_script(&create_uncached_config(3), &["MoveRestore"], async |script| {
        evict_session(script).await;
        let (cluster, faults) = (&script.cluster, Faults::default());
        let stall = Faults { is_disk_stalled: true, ..faults };
        [1, 2].map(Node::Host).into_iter().for_each(|it| cluster.set_local_faults(it, stall));
        // The third host stays `healthy`, but no probe gets its reply in time.
        let (network, machine) = (cluster.world().network(), cluster.get_machine(Node::Host(3)));
        network.set_extra_latency(machine, Duration::from_millis(1600));
        let repair_first_host = async {
            let has_moved = || get_first_host_status(script).1 == HostHealth::DriverStalled;
            script.wait_until("the first move", has_moved).await;
            cluster.set_local_faults(FIRST_HOST, faults);
        };
        let resume = resume_within(script, Duration::from_secs(35));
        let (session, ()) = futures::join!(resume, repair_first_host);
        assert_eq!(session.host, Some(cluster.get_host_id(1)));
        cluster.set_local_faults(Node::Host(2), faults);
        network.set_extra_latency(machine, Duration::ZERO);
    });
}

#[test]
fn a_host_that_may_not_write_is_avoided_until_it_may() {
    run_script(&create_uncached_config(2), &[], async |script| {
        let (cluster, machine) = (&script.cluster, script.cluster.get_machine(FIRST_HOST));
        evict_session(script).await;
        cluster.kill_node(FIRST_HOST);
        cluster.store().set_writes_denied(machine, true);
        cluster.start_node(FIRST_HOST);
        let has_health = |expected| get_first_host_status(script).1 == expected;
        script.wait_until("the denial", || has_health(HostHealth::WriteDenied)).await;
        check_prompt_resume(script, 2).await;
        cluster.store().set_writes_denied(machine, false);
        script.wait_until("a healthy first host", || has_health(HostHealth::Healthy)).await;
    });
}

#[test]
fn a_restarted_agent_is_not_healthy_before_a_put_succeeds() {
    run_script(&create_uncached_config(2), &[], async |script| {
        let (cluster, machine) = (&script.cluster, script.cluster.get_machine(FIRST_HOST));
        let has_health = |expected| get_first_host_status(script).1 == expected;
        evict_session(script).await;
        cluster.kill_node(FIRST_HOST);
        cluster.store().set_writes_denied(machine, true);
        cluster.start_node(FIRST_HOST);
        script.wait_until("the denial", || has_health(HostHealth::WriteDenied)).await;
        cluster.kill_node(FIRST_HOST);
        script.wait_until("the closed stream", || has_health(HostHealth::Unresponsive)).await;
        cluster.store().set_writes_denied(machine, false);
        cluster.store().set_puts_failing(Some(0));
        cluster.start_node(FIRST_HOST);
        for _ in 0..200 {
            script.sleep(Duration::from_millis(100)).await;
            assert!(!has_health(HostHealth::Healthy));
        }
        cluster.store().set_puts_failing(None);
        script.wait_until("a healthy first host", || has_health(HostHealth::Healthy)).await;
    });
}

#[test]
fn an_undrain_returns_a_waiting_guest_request_to_its_vm() {
    run_script(&create_config(), &[], async |script| {
        let (client, host) = (&script.client, script.cluster.get_host_id(1));
        script.set_store_blocked(FIRST_HOST, true);
        let generation = client.list_hosts().await.unwrap()[0].generation;
        let generation = client.drain_host(&host, generation).await.unwrap().generation;
        let undrain = async {
            script.sleep(Duration::from_secs(2)).await;
            client.undrain_host(&host, generation).await.unwrap();
        };
        let (guest, runtime) =
            (client.open_proxied_guest(&script.id), script.cluster.client_runtime());
        let request = runtime.timeout(Duration::from_secs(3), guest.get_status());
        let (status, ()) = futures::join!(request, undrain);
        assert_eq!(status.unwrap().unwrap().write_sequence, 1);
        script.set_store_blocked(FIRST_HOST, false);
    });
}

#[test]
fn a_leader_without_streams_moves_a_restore_and_records_health() {
    run_script(&create_uncached_config(2), &["MoveRestore"], async |script| {
        evict_session(script).await;
        let (cluster, replaced) = (&script.cluster, Node::Replica(1));
        let name = cluster.get_machine(replaced).name().to_owned();
        cluster.world().network().set_filter(move |message| {
            let is_stream = message.path == HostStream::PATH && message.destination.name() == name;
            is_stream.then_some(MessageAction::Drop)
        });
        // The restart ends its streams.
        cluster.kill_node(replaced);
        script.sleep(Duration::from_secs(3)).await;
        cluster.start_node(replaced);
        script.sleep(Duration::from_secs(3)).await;
        // The third replica misses a command, so that it cannot win the election.
        let leader = cluster.resolve_node(Node::Leader);
        let other = cluster.list_replicas().find(|&it| it != replaced && it != leader).unwrap();
        set_partitioned(script, other, true);
        script.client.set_idle_timeout(&script.id, None).await.unwrap();
        set_partitioned(script, leader, true);
        script.sleep(Duration::from_secs(1)).await;
        set_partitioned(script, other, false);
        script.sleep(Duration::from_secs(5)).await;
        set_partitioned(script, leader, false);
        script.sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.resolve_node(Node::Leader), replaced);
        script.set_store_blocked(FIRST_HOST, true);
        let runtime = cluster.client_runtime();
        let session = runtime.timeout(Duration::from_secs(3), script.resume_session(None)).await;
        assert_eq!(session.unwrap().host, Some(cluster.get_host_id(2)));
        script.set_store_blocked(FIRST_HOST, false);
        let get_health = || get_first_host_status(script).1;
        script.wait_until("a healthy first host", || get_health() == HostHealth::Healthy).await;
        cluster.get_machine(FIRST_HOST).disk().set_full(true);
        script.wait_until("a full disk", || get_health() == HostHealth::DiskFull).await;
        cluster.get_machine(FIRST_HOST).disk().set_full(false);
        script.clear_filter();
    });
}
