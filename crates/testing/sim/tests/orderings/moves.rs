//! A resume whose host has failed before the coordinators could know.

use std::time::Duration;

use sandplane_lifecycle::{HostHealth, HostState, SessionState};
use sandplane_protocol::api::ResumeSession;
use sandplane_sim::{ClusterConfig, Node};
use sandplane_throttle::Latency;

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
