//! Behavior of a cluster whose disks are intact. Durations are simulated.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use sandplane_consensus::{MAX_COMMAND_BYTES, ReplicaConfig, ReplicaError, StartError, Tuning};
use sandplane_lifecycle::LogIndex;
use sandplane_runtime_sim::{MachineConfig, MessageAction};

use crate::cluster::{COSTLY_VALUES, Cluster, MILLISECOND, SECOND, create_small_tuning};

fn measure(cluster: &Cluster, operation: impl FnOnce()) -> Duration {
    let start = cluster.simulation.now();
    operation();
    cluster.simulation.now() - start
}

fn count_requests(cluster: &Cluster) -> Arc<AtomicUsize> {
    let count = Arc::new(AtomicUsize::new(0));
    let filter_count = count.clone();
    cluster.simulation.network().set_filter(move |message| {
        filter_count.fetch_add(usize::from(!message.is_response), Ordering::SeqCst);
        None
    });
    count
}

#[test]
fn a_single_member_commits_and_restarts() {
    let mut cluster = Cluster::new(1, 1, &create_small_tuning(), &MachineConfig::default());
    for _ in 0..3 {
        cluster.start(0);
        cluster.append(0, 40);
        cluster.simulation.block_on(cluster.get_member(0).confirm()).unwrap();
        cluster.check_convergence();
        cluster.lose_power(0);
    }
}

#[test]
fn a_follower_learns_a_commit_before_the_next_heartbeat() {
    let cluster = Cluster::start_three(2, &Tuning::default());
    let [_, follower, _] = cluster.get_roles();
    let latency = (0..50).map(|_| measure(&cluster, || cluster.append(follower, 1))).max().unwrap();
    assert!(latency < Tuning::default().heartbeat_interval / 4, "{latency:?}");
}

#[test]
fn a_proposal_survives_the_loss_of_the_leader() {
    let mut stalls: Vec<_> = (0..100)
        .map(|seed| {
            let mut cluster = Cluster::start_three(seed, &Tuning::default());
            let [leader, follower, _] = cluster.get_roles();
            cluster.lose_power(leader);
            measure(&cluster, || cluster.append(follower, 1))
        })
        .collect();
    stalls.sort();
    println!("stalls: min {:?}, median {:?}, max {:?}", stalls[0], stalls[50], stalls[99]);
    assert!(stalls[99] < SECOND, "{stalls:?}");
}

#[test]
fn a_leader_whose_process_has_ended_is_replaced_without_a_timeout() {
    for seed in 0..50 {
        let mut cluster = Cluster::start_three(seed, &Tuning::default());
        let [leader, follower, _] = cluster.get_roles();
        cluster.kill(leader);
        let stall = measure(&cluster, || cluster.append(follower, 1));
        assert!(stall < Tuning::default().heartbeat_interval, "seed {seed}: {stall:?}");
    }
}

#[test]
fn a_proposal_does_not_wait_for_the_append_before_it() {
    let cluster = Cluster::start_three(7, &Tuning::default());
    let round_trip = 60 * MILLISECOND;
    set_round_trip(&cluster, round_trip);
    let (leader, simulation) = (cluster.get_member(cluster.get_roles()[0]), &cluster.simulation);
    let runtime = leader.process.runtime();
    let append_after = async |delay| {
        runtime.sleep(delay).await;
        let start = runtime.now();
        leader.append().await.unwrap();
        runtime.now() - start
    };
    let delays = [0, 10, 20, 30].map(|millis| millis * MILLISECOND);
    let latencies = simulation.block_on(join_all(delays.map(append_after)));
    assert!(latencies.iter().all(|&it| it < round_trip * 5 / 4), "{latencies:?}");
}

#[test]
fn shutdown_hands_over_to_a_reachable_peer() {
    for seed in 0..10 {
        let mut cluster = Cluster::start_three(seed, &Tuning::default());
        let [leader, first, second] = cluster.get_roles();
        let (blocked, reachable) = if seed % 2 == 0 { (first, second) } else { (second, first) };
        cluster.simulation.run_for(SECOND);
        cluster
            .simulation
            .network()
            .partition(&cluster.machines[leader], &cluster.machines[blocked]);
        let stall = measure(&cluster, || {
            cluster.simulation.block_on(cluster.get_replica(leader).shut_down());
            cluster.append(reachable, 1);
        });
        assert!(stall < Tuning::default().election_timeout, "{stall:?}");
        let result = cluster.simulation.block_on(cluster.get_member(leader).append());
        assert!(matches!(result, Err(ReplicaError::Stopped(_))));
        cluster.simulation.network().heal();
        cluster.start(leader);
        cluster.check_convergence();
    }
}

#[test]
fn concurrent_operations_share_messages() {
    let cluster = Cluster::start_three(3, &Tuning::default());
    let [leader, follower, _] = cluster.get_roles().map(|id| cluster.get_member(id));
    let count = count_requests(&cluster);
    let simulation = &cluster.simulation;
    let mut results = simulation.block_on(join_all((0..800).map(|_| leader.confirm())));
    results.extend(simulation.block_on(join_all((0..800).map(|_| follower.read()))));
    results.extend(simulation.block_on(join_all((0..800).map(|_| follower.append()))));
    assert!(results.iter().all(Result::is_ok));
    assert!(count.load(Ordering::SeqCst) < 100, "{count:?}");
    assert_eq!(simulation.block_on(follower.confirm()), Err(ReplicaError::NotLeader));
}

#[test]
fn an_idle_cluster_sends_only_heartbeats() {
    let cluster = Cluster::start_three(4, &Tuning::default());
    cluster.simulation.run_for(SECOND);
    let (count, event_count) = (count_requests(&cluster), cluster.simulation.event_count());
    cluster.simulation.run_for(10 * SECOND);
    println!("{} events per second", (cluster.simulation.event_count() - event_count) / 10);
    assert!(count.load(Ordering::SeqCst) <= 202, "{count:?}");
}

#[test]
fn an_isolated_leader_confirms_nothing_and_does_not_disrupt_on_return() {
    let cluster = Cluster::start_three(5, &Tuning::default());
    let [old_leader, follower, _] = cluster.get_roles();
    cluster.simulation.network().set_isolated(&cluster.machines[old_leader], true);
    let member = cluster.get_member(old_leader);
    assert_eq!(cluster.simulation.block_on(member.confirm()), Err(ReplicaError::NotLeader));
    cluster.append(follower, 1);
    assert!(matches!(cluster.simulation.block_on(member.read()), Err(ReplicaError::Timeout(_))));
    assert!(!member.replica.is_ready());
    let term = cluster.get_replica(follower).get_status().term;
    cluster.simulation.network().heal();
    cluster.check_convergence();
    assert_eq!(member.replica.get_status().term, term);
}

#[test]
pub(crate) fn a_resent_batch_is_applied_once() {
    let cluster = Cluster::start_three(6, &Tuning::default());
    let [_, follower, _] = cluster.get_roles();
    cluster.simulation.network().configure(|config| config.duplicate_probability = 1.0);
    cluster.append(follower, 10);
    cluster.simulation.network().set_filter(|message| {
        (message.is_response && message.path.ends_with("/forward")).then_some(MessageAction::Drop)
    });
    cluster.append(follower, 20);
    cluster.simulation.run_for(60 * SECOND);
    cluster.check_convergence();
}

#[test]
fn limits_are_enforced_before_submission() {
    let cluster =
        Cluster::start_three(7, &Tuning { max_pending_operations: 4, ..Tuning::default() });
    let (simulation, member) = (&cluster.simulation, cluster.get_member(0));
    let expected = [Ok(()), Ok(()), Ok(()), Ok(()), Err(ReplicaError::Overloaded(4))];
    assert_eq!(simulation.block_on(join_all((0..5).map(|_| member.append()))), expected);
    assert_eq!(simulation.block_on(join_all((0..5).map(|_| member.read()))), expected);

    let propose = |value, length| member.replica.propose((value, "x".repeat(length)));
    let result = simulation.block_on(propose(0, MAX_COMMAND_BYTES));
    assert!(matches!(result, Err(ReplicaError::TooLarge(_))));
    let largest = (0..4).map(|ordinal| propose(u64::MAX - ordinal, MAX_COMMAND_BYTES - 16));
    assert!(simulation.block_on(join_all(largest)).iter().all(Result::is_ok));
    cluster.check_convergence();
}

#[test]
fn a_cluster_with_slow_disks_and_links_makes_progress() {
    for seed in 0..10 {
        let mut hardware = MachineConfig::default();
        hardware.disk.sync_latency = 300 * MILLISECOND;
        let mut cluster = Cluster::new(seed, 3, &Tuning::default(), &hardware);
        cluster.simulation.network().configure(|config| config.max_latency = 50 * MILLISECOND);
        cluster.start_all();
        cluster.check_convergence();
    }
}

fn set_round_trip(cluster: &Cluster, round_trip: Duration) {
    cluster.simulation.network().configure(|config| {
        (config.min_latency, config.max_latency) = (round_trip * 4 / 10, round_trip * 6 / 10);
    });
}

#[test]
fn round_trips_above_the_election_timeout_keep_a_leader() {
    for (seed, round_trip_ms) in (0..).zip([200, 300, 400, 600, 1200, 3000, 7000].repeat(3)) {
        let mut cluster = Cluster::start_three(seed, &Tuning::default());
        let round_trip = round_trip_ms * MILLISECOND;
        set_round_trip(&cluster, round_trip);
        cluster.simulation.run_for(20 * round_trip);
        let [leader, follower, _] = cluster.get_roles();
        let term = cluster.get_replica(leader).leader_term();
        for _ in 0..10 {
            cluster.simulation.block_on(cluster.get_member(leader).confirm()).unwrap();
            cluster.append(follower, 1);
        }
        assert_eq!(cluster.get_replica(leader).leader_term(), term, "{round_trip:?}");

        cluster.start(leader);
        cluster.simulation.run_for(40 * round_trip);
        cluster.check_convergence();

        // Failover is as fast as before once the latency has ended.
        set_round_trip(&cluster, MILLISECOND);
        cluster.simulation.run_for(2 * round_trip + 3 * SECOND);
        let [leader, follower, _] = cluster.get_roles();
        cluster.lose_power(leader);
        let stall = measure(&cluster, || cluster.append(follower, 1));
        assert!(stall < SECOND, "{stall:?} after {round_trip:?}");
    }
}

#[test]
fn latency_that_also_delays_each_connect_keeps_a_leader() {
    for (seed, round_trip_ms) in (0..).zip([3500, 6000, 9500].repeat(3)) {
        let cluster = Cluster::start_three(seed, &Tuning::default());
        let round_trip = round_trip_ms * MILLISECOND;
        for machine in &cluster.machines {
            cluster.simulation.network().set_extra_latency(machine, round_trip / 4);
        }
        cluster.simulation.run_for(30 * round_trip);
        let [leader, follower, _] = cluster.get_roles();
        cluster.simulation.block_on(cluster.get_member(leader).confirm()).unwrap();
        cluster.append(follower, 1);
    }
}

#[test]
fn one_distant_replica_catches_up_and_lets_the_others_restart() {
    for (seed, round_trip_ms) in (0..).zip([200, 600, 1200, 5000].repeat(2)) {
        let mut cluster = Cluster::start_three(seed, &create_small_tuning());
        let [leader, near, distant] = cluster.get_roles();
        let round_trip = round_trip_ms * MILLISECOND;
        cluster.lose_power(distant);
        cluster.append(leader, 100);
        cluster.simulation.network().set_extra_latency(&cluster.machines[distant], round_trip / 2);
        for id in [distant, near, leader] {
            cluster.start(id);
            cluster.simulation.run_for(10 * SECOND + 200 * round_trip);
            let is_ready = (0..3).map(|id| cluster.get_replica(id).is_ready());
            assert_eq!(
                Vec::from_iter(is_ready),
                [true; 3],
                "{round_trip:?}, after the start of {id}"
            );
        }
    }
}

#[test]
fn few_large_or_costly_commands_are_compacted_also_while_a_peer_is_down() {
    // The first allows 2.6 MB since a snapshot, and 1.3 MB below it. A peer that is down triples the former.
    for (retained_entry_count, values, padding_length) in
        [(2000, 1 << 30..1 << 31, 100_000), (5, COSTLY_VALUES, 0)]
    {
        let tuning = Tuning { snapshot_threshold: 4000, retained_entry_count, ..Tuning::default() };
        let mut cluster = Cluster::start_three(1, &tuning);
        let [leader, follower, lagging] = cluster.get_roles();
        cluster.kill(lagging);
        for value in values.take(300) {
            let command = (value, "x".repeat(padding_length));
            cluster.simulation.block_on(cluster.get_replica(leader).propose(command)).unwrap();
            cluster.simulation.run_for(10 * MILLISECOND);
        }
        for (id, max_count) in [(leader, 110), (follower, 50)] {
            let replica = cluster.get_replica(id);
            let last_index = replica.get_status().applied_index.0;
            assert_eq!(replica.read_commands_after(LogIndex(last_index - max_count), 1), None);
            assert!(replica.read_commands_after(LogIndex(last_index - 5), 1).is_some());
        }
        cluster.start(lagging);
        cluster.check_convergence();
    }
}

#[test]
fn follower_behind_a_narrow_link_catches_up_with_entries_or_a_snapshot() {
    // The commands make an append, and the state a chunk, that needs several times `rpc_timeout`.
    for (is_compacted, padding_length, command_count) in [(false, 4000, 100), (true, 0, 12_000)] {
        let mut tuning = Tuning::default();
        if is_compacted {
            (tuning.snapshot_threshold, tuning.retained_entry_count) = (4000, 5);
        }
        let mut cluster = Cluster::start_three(1, &tuning);
        let [leader, near, narrow] = cluster.get_roles();
        cluster.kill(narrow);
        for value in 0..command_count {
            let command = (u64::MAX - value, "x".repeat(padding_length));
            cluster.simulation.block_on(cluster.get_replica(leader).propose(command)).unwrap();
        }
        let name = cluster.machines[narrow].name().to_owned();
        cluster.simulation.network().set_filter(move |message| {
            let transfer_time = message.body.len() as u32 * MILLISECOND / 40;
            (message.destination.name() == name).then_some(MessageAction::Delay(transfer_time))
        });
        cluster.start(narrow);
        cluster.simulation.run_for(60 * SECOND);
        assert!(cluster.get_replica(narrow).is_ready(), "is_compacted: {is_compacted}");
        // The leader must have its acknowledgement too.
        cluster.kill(near);
        cluster.append(leader, 1);
    }
}

#[test]
fn lost_snapshot_request_to_a_distant_replica_times_out_once_the_latency_ends() {
    let mut cluster = Cluster::start_three(1, &create_small_tuning());
    let [leader, _, distant] = cluster.get_roles();
    cluster.lose_power(distant);
    cluster.append(leader, 100);
    cluster.simulation.network().set_extra_latency(&cluster.machines[distant], SECOND);
    let drop_count = Arc::new(AtomicUsize::new(0));
    let counter = drop_count.clone();
    cluster.simulation.network().set_filter(move |message| {
        message.path.ends_with("/install-snapshot").then(|| {
            counter.fetch_add(1, Ordering::Relaxed);
            MessageAction::Drop
        })
    });
    cluster.start(distant);
    while drop_count.load(Ordering::Relaxed) == 0 {
        assert!(cluster.simulation.now() < 600 * SECOND, "no snapshot was sent");
        cluster.simulation.run_for(SECOND);
    }
    cluster.simulation.network().set_filter(|_| None);
    cluster.simulation.network().set_extra_latency(&cluster.machines[distant], Duration::ZERO);
    cluster.simulation.run_for(15 * SECOND);
    assert!(cluster.get_replica(distant).is_ready());
}

/// Makes the leader send appends to a distant follower whose messages get `action`, ends the
/// latency, and checks that the follower catches up. With `is_stream_open`, the appends wait for
/// their replies, and otherwise for a new stream.
fn check_recovery_from_lost_appends(action: MessageAction, is_stream_open: bool) {
    let mut cluster = Cluster::start_three(1, &Tuning::default());
    let [leader, _, distant] = cluster.get_roles();
    cluster.simulation.network().set_extra_latency(&cluster.machines[distant], 4 * SECOND);
    cluster.simulation.run_for(200 * SECOND);
    cluster.append(leader, 1);
    cluster.simulation.run_for(40 * SECOND);
    let name = cluster.machines[distant].name().to_owned();
    cluster.simulation.network().set_filter(move |message| {
        (message.destination.name() == name && message.path.contains("append")).then_some(action)
    });
    if !is_stream_open {
        cluster.start(distant);
    }
    cluster.append(leader, 1);
    cluster.simulation.run_for(15 * SECOND);
    cluster.simulation.network().set_filter(|_| None);
    cluster.simulation.network().set_extra_latency(&cluster.machines[distant], Duration::ZERO);
    cluster.simulation.run_for(15 * SECOND);
    assert!(cluster.get_replica(distant).is_ready());
    let item_count = cluster.get_replica(distant).read(|list| list.0.len());
    assert_eq!(item_count, cluster.history.lock().items.len());
}

#[test]
fn lost_stream_request_to_a_distant_replica_times_out_once_the_latency_ends() {
    check_recovery_from_lost_appends(MessageAction::Drop, false);
}

#[test]
fn stalled_append_to_a_distant_replica_times_out_once_the_latency_ends() {
    check_recovery_from_lost_appends(MessageAction::Delay(600 * SECOND), true);
}

#[test]
fn neither_one_slow_peer_nor_a_partition_extends_the_timeouts() {
    let cluster = Cluster::start_three(1, &Tuning::default());
    let [leader, slow_follower, _] = cluster.get_roles();
    let run_without_slowdown = || {
        for _ in 0..500 {
            cluster.simulation.run_for(10 * MILLISECOND);
            assert_eq!(cluster.get_replica(leader).get_slowdown_factor(), 1);
        }
    };
    let network = cluster.simulation.network();
    let slow_name = format!("r{slow_follower}");
    network.set_filter(move |message| {
        (message.source.name() == slow_name).then_some(MessageAction::Delay(SECOND))
    });
    run_without_slowdown();
    network.configure(|config| config.retransmit_probability = 1.0);
    network.set_isolated(&cluster.machines[leader], true);
    run_without_slowdown();
    network.heal();
    run_without_slowdown();
}

#[test]
fn a_peer_with_the_wrong_token_or_address_does_not_join() {
    let changes: [fn(&mut ReplicaConfig); 2] = [
        |config| config.node_tokens = "another-token-for-tests".parse().unwrap(),
        |config| drop(config.peers.insert(1, "http://r2".to_owned())),
    ];
    for change in changes {
        let mut cluster = Cluster::start_three(8, &Tuning::default());
        change(&mut cluster.configs[0]);
        cluster.start(0);
        cluster.simulation.run_for(5 * SECOND);
        assert!(!cluster.get_replica(0).is_ready());
        cluster.append(1, 1);
    }
}

#[test]
fn an_invalid_configuration_is_named() {
    type Change = fn(&mut ReplicaConfig);
    let cases: [(Change, &str); 5] = [
        (|config| config.lost_peers = [0].into(), "lost_peers"),
        (|config| config.tuning.snapshot_chunk_bytes = 0, "snapshot_chunk_bytes"),
        (|config| config.tuning.heartbeat_interval = SECOND, "heartbeat_interval"),
        (|config| drop(config.peers.remove(&2)), "belongs to a cluster of {0, 1, 2}"),
        (|config| config.id = 1, "replica 0 wrote"),
    ];
    for (change, expected) in cases {
        let mut cluster = Cluster::start_three(9, &Tuning::default());
        change(&mut cluster.configs[0]);
        let Err(StartError::Config(message)) = cluster.try_start(0) else { panic!("{expected}") };
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn late_duplicates_from_a_dead_leader_do_not_postpone_the_election() {
    let mut cluster = Cluster::start_three(3, &Tuning::default());
    let [leader, follower, _] = cluster.get_roles();
    cluster.simulation.network().set_filter(|_| Some(MessageAction::Duplicate(20 * SECOND)));
    cluster.simulation.run_for(20 * SECOND);
    cluster.lose_power(leader);
    let stall = measure(&cluster, || cluster.append(follower, 1));
    assert!(stall < 2 * SECOND, "{stall:?}");
}

#[test]
fn follower_that_receives_heartbeats_but_no_entries_is_stalled() {
    let cluster = Cluster::start_three(1, &Tuning::default());
    let [leader, follower, _] = cluster.get_roles();
    let name = cluster.machines[follower].name().to_owned();
    cluster.simulation.network().set_filter(move |message| {
        let exceeds_mtu = message.destination.name() == name && message.body.len() > 1500;
        exceeds_mtu.then_some(MessageAction::Drop)
    });
    let command = (u64::MAX, "x".repeat(4000));
    cluster.simulation.block_on(cluster.get_replica(leader).propose(command)).unwrap();
    let list_stalled_ids =
        || Vec::from_iter((0..3).filter(|&id| cluster.get_replica(id).is_stalled()));
    cluster.simulation.run_for(10 * SECOND);
    assert!(cluster.get_replica(follower).is_ready(), "the follower receives no heartbeats");
    assert_eq!(list_stalled_ids(), [follower]);
    cluster.simulation.network().set_filter(|_| None);
    cluster.simulation.run_for(30 * SECOND);
    assert!(list_stalled_ids().is_empty());
}
