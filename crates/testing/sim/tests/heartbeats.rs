//! Heartbeats that get no reply, or a late one.

#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_lifecycle::{HostState, LeaseState, Timeouts};
use sandplane_protocol::host_stream::{HostMessage, HostStream};
use sandplane_protocol::stream::StreamProtocol;
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::host_messages::{
    HEARTBEAT_PATH, REPORT_PATH, classify_message, decode_host_message, decode_reports,
};
use sandplane_sim::{Cluster, ClusterConfig, ClusterSimulation, Node, RunOptions};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn reports_do_not_lead_heartbeats_back_to_a_silent_replica() {
    let config = ClusterConfig { host_count: 1, ..ClusterConfig::default() };
    let destinations = Arc::new(Mutex::new(Vec::<usize>::new()));
    let simulation = ClusterSimulation::new(0, config, &RunOptions::default()).unwrap();
    let report = simulation.run(async |cluster| {
        cluster.wait_until_ready(Duration::from_secs(10)).await;
        let client = cluster.create_client(cluster.client_runtime());
        let session = client.create_default_session().await.unwrap();
        let (recorded, mut last_heartbeat) = (destinations.clone(), None);
        // Heartbeats are lost, and reports reach only the replica before that of the last heartbeat.
        cluster.world().network().set_filter(move |message| {
            let number: usize =
                message.destination.name().strip_prefix("replica-")?.parse().ok()?;
            match classify_message(message).0 {
                HEARTBEAT_PATH => {
                    let Some(HostMessage::Request { request, .. }) = decode_host_message(message)
                    else {
                        return Some(MessageAction::Drop);
                    };
                    // One heartbeat can use two streams to its replica. The next has a longer `silence`.
                    let heartbeat = Some((number, request));
                    if std::mem::replace(&mut last_heartbeat, heartbeat.clone()) != heartbeat {
                        recorded.lock().push(number);
                    }
                }
                REPORT_PATH if number % 3 + 1 != *recorded.lock().last()? => {}
                _ => return None,
            }
            Some(MessageAction::Drop)
        });
        while destinations.lock().len() < 20 {
            client.checkpoint_session(&session.id, session.epoch).await.unwrap();
            cluster.world().sleep(Duration::from_millis(200)).await;
        }
    });
    assert_eq!(report.violations, []);
    let destinations = destinations.lock();
    assert!(destinations.windows(2).all(|pair| pair[1] == pair[0] % 3 + 1), "{destinations:?}");
}

/// Runs `test` on a ready cluster with one host and the default timeouts, and returns its result.
fn run_test(
    seed: u64,
    planted_bug: Option<&'static str>,
    test: impl AsyncFnOnce(&Cluster) -> bool,
) -> bool {
    let config =
        ClusterConfig { host_count: 1, timeouts: Timeouts::default(), ..ClusterConfig::default() };
    let options = RunOptions { planted_bug: planted_bug.map(Into::into), ..RunOptions::default() };
    let mut has_passed = false;
    let report = ClusterSimulation::new(seed, config, &options).unwrap().run(async |cluster| {
        cluster.wait_until_ready(10 * SECOND).await;
        has_passed = test(cluster).await;
    });
    has_passed && report.violations.is_empty()
}

/// Returns whether a guest answers throughout two leases in which the host's streams are slow.
fn is_lease_kept(seed: u64, round_trip: Duration, planted_bug: Option<&'static str>) -> bool {
    run_test(seed, planted_bug, async |cluster| {
        let client = cluster.create_client(cluster.client_runtime());
        let session = client.create_default_session().await.unwrap();
        let guest = client.open_bound_guest(session.binding.as_ref().unwrap());
        cluster.world().network().set_filter(move |message| {
            // The request that opens a stream follows the TCP and TLS handshakes.
            let is_opening = message.body.is_empty() && !message.is_response;
            let delay = round_trip / 2 + round_trip * if is_opening { 2 } else { 0 };
            (message.path == HostStream::PATH).then_some(MessageAction::Delay(delay))
        });
        for _ in 0..2 * Timeouts::default().lease_duration.as_secs() {
            cluster.world().sleep(SECOND).await;
            if guest.get_status().await.is_err() {
                return false;
            }
        }
        true
    })
}

#[test]
fn host_keeps_its_lease_at_round_trips_up_to_half_of_it() {
    for (seed, seconds) in (0..).zip([2, 3, 5, 20, 40, 59].repeat(2)) {
        assert!(is_lease_kept(seed, seconds * SECOND, None), "round trip of {seconds} s");
    }
    assert!(!is_lease_kept(0, 40 * SECOND, Some("r21_abandons_slow_stream")));
}

/// Ends a partition of the host just after a report has opened new streams, which never
/// connect. Returns whether the lease is renewed within one heartbeat interval.
fn is_lease_renewed(seed: u64, planted_bug: Option<&'static str>) -> bool {
    run_test(seed, planted_bug, async |cluster| {
        let (world, host) = (cluster.world(), cluster.get_machine(Node::Host(1)));
        let timeouts = Timeouts::default();
        let client = cluster.create_client(cluster.client_runtime());
        let session = client.create_default_session().await.unwrap();
        // The upload must be the only request in the outage, so earlier ones end first. The seeds put the
        // partition's end at each phase of the heartbeat interval.
        world.sleep(SECOND + timeouts.heartbeat_interval() * seed as u32 / 20).await;
        cluster.store().set_available(false);
        client.evict_session(&session.id, session.epoch).await.unwrap();
        world.sleep(3 * SECOND).await;
        let is_report_sent = Arc::new(Mutex::new(false));
        let recorded = is_report_sent.clone();
        world.network().set_filter(move |message| {
            *recorded.lock() |= decode_reports(message).is_some();
            None
        });
        world.network().set_isolated(host, true);
        world.sleep(2 * timeouts.suspect_timeout).await;
        // The report of the snapshot is sent to all three replicas within half a second.
        cluster.store().set_available(true);
        while !*is_report_sent.lock() {
            world.sleep(SECOND / 100).await;
        }
        world.sleep(SECOND * 3 / 5).await;
        world.network().set_isolated(host, false);
        world.sleep(timeouts.heartbeat_interval() + SECOND / 10).await;
        cluster.read_committed_state(|it| it.hosts().all(|it| it.lease().state == LeaseState::Live))
    })
}

#[test]
fn first_heartbeat_after_a_partition_does_not_wait_behind_a_lost_request() {
    let count_late_renewals =
        |planted_bug| (0..20).filter(|&seed| !is_lease_renewed(seed, planted_bug)).count();
    assert_eq!(count_late_renewals(None), 0);
    assert_ne!(count_late_renewals(Some("r21_heartbeat_waits_behind_lost_request")), 0);
}

/// Returns whether a drained host stays `draining` after a restart, until its heartbeats arrive.
fn does_drain_await_grant(planted_bug: Option<&'static str>) -> bool {
    run_test(0, planted_bug, async |cluster| {
        let (world, id) = (cluster.world(), cluster.get_host_id(1));
        let client = cluster.create_client(cluster.client_runtime());
        let before = client.get_host(&id).await.unwrap();
        client.drain_host(&id, before.generation).await.unwrap();
        cluster.allow_lease_expiry();
        world.network().set_filter(|message| {
            (classify_message(message).0 == HEARTBEAT_PATH).then_some(MessageAction::Drop)
        });
        cluster.kill_node(Node::Host(1));
        cluster.start_node(Node::Host(1));
        world.sleep(5 * SECOND).await;
        let restarted = client.get_host(&id).await.unwrap();
        assert!(restarted.incarnation > before.incarnation);
        world.network().set_filter(|_| None);
        client.wait_for_host_state(&id, HostState::Drained).await.unwrap();
        restarted.state == HostState::Draining
    })
}

#[test]
fn restarted_host_is_not_drained_before_its_first_grant() {
    assert!(does_drain_await_grant(None));
    assert!(!does_drain_await_grant(Some("r12_drained_without_grant")));
}

/// Returns whether a guest answers throughout a partition that ends 0.2 s within the stated margin.
/// With `has_silent_replica`, one replica is cut off from every node, also after the partition.
fn does_guest_outlast_partition(
    seed: u64,
    has_silent_replica: bool,
    planted_bug: Option<&'static str>,
) -> bool {
    run_test(seed, planted_bug, async |cluster| {
        let (world, timeouts) = (cluster.world(), Timeouts::default());
        let client = cluster.create_client(cluster.client_runtime());
        let session = client.create_default_session().await.unwrap();
        let guest = client.open_bound_guest(session.binding.as_ref().unwrap());
        world.sleep(5 * SECOND + SECOND / 8 * seed as u32).await;
        let host = cluster.get_machine(Node::Host(1));
        cluster.allow_lease_expiry();
        let replica = cluster.get_machine(Node::Replica(seed as usize % 3 + 1));
        world.network().set_isolated(replica, has_silent_replica);
        world.network().set_isolated(host, true);
        world.sleep(timeouts.lease_duration - timeouts.heartbeat_interval() - SECOND / 5).await;
        world.network().set_isolated(host, false);
        for _ in 0..200 {
            if guest.get_status().await.is_err() {
                return false;
            }
            world.sleep(SECOND / 50).await;
        }
        true
    })
}

#[test]
fn partition_within_the_margin_of_the_lease_freezes_no_vm() {
    let count_freezes =
        |bug| (0..20).filter(|&seed| !does_guest_outlast_partition(seed, false, bug)).count();
    assert_eq!(count_freezes(None), 0);
    assert_ne!(count_freezes(Some("r21_waits_for_next_heartbeat")), 0);
}

#[test]
fn silent_replica_does_not_delay_the_grant_after_a_partition() {
    let failed_seeds: Vec<_> =
        (0..60).filter(|&seed| !does_guest_outlast_partition(seed, true, None)).collect();
    assert_eq!(failed_seeds, [0; 0]);
}
