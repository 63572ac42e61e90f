//! Bootstrap, and replicas that return with an empty, old or foreign disk (rules R13 and R14).

use sandplane_consensus::{Backup, FormatError, ReplicaError, StartError, Tuning};
use sandplane_runtime_sim::{MachineConfig, MessageAction};

use crate::cluster::{Cluster, List, MILLISECOND, SECOND, TestObserver, create_small_tuning};

/// Drops all messages to and from replica `id`, except floor queries and their replies.
fn allow_only_floor_queries(cluster: &Cluster, id: usize) {
    let name = cluster.machines[id].name().to_owned();
    cluster.simulation.network().set_filter(move |message| {
        let is_involved = message.source.name() == name || message.destination.name() == name;
        (is_involved && !message.path.ends_with("/floor")).then_some(MessageAction::Drop)
    });
}

fn end_network_faults(cluster: &Cluster) {
    cluster.simulation.network().set_filter(|_| None);
    cluster.simulation.network().heal();
}

pub(crate) fn assert_unavailable(cluster: &Cluster, id: usize) {
    let result = cluster.simulation.block_on(cluster.get_member(id).append());
    assert!(matches!(result, Err(ReplicaError::Timeout(_))), "violation: {result:?}");
    assert!(!cluster.get_replica(id).is_ready());
}

#[test]
fn replicas_below_their_floor_announce_their_joint_recovery_once() {
    let mut cluster = Cluster::new(1, 5, &Tuning::default(), &MachineConfig::default());
    cluster.start_all();
    cluster.wait_until_ready();
    let leader = cluster.find_leader().unwrap();
    let returning = [1, 2].map(|offset| (leader + offset) % 5);
    returning.into_iter().for_each(|id| cluster.kill(id));
    cluster.append(leader, 5);
    let names = returning.map(|id| cluster.machines[id].name().to_owned());
    cluster.simulation.network().set_filter(move |message| {
        let is_involved = names.iter().any(|name| message.destination.name() == name);
        (is_involved && !message.path.ends_with("/floor")).then_some(MessageAction::Drop)
    });
    let initial_count = cluster.get_replica(leader).get_joint_recovery_count();
    returning.into_iter().for_each(|id| cluster.start(id));
    cluster.simulation.run_for(20 * SECOND);
    assert_eq!(cluster.get_replica(leader).get_joint_recovery_count(), initial_count + 2);
    end_network_faults(&cluster);
    cluster.check_convergence();
}

#[test]
fn a_cluster_initializes_only_when_every_member_is_empty() {
    let mut cluster = Cluster::new(1, 3, &Tuning::default(), &MachineConfig::default());
    cluster.configs[0].lost_peers = [2].into();
    cluster.start(0);
    cluster.start(1);
    assert_unavailable(&cluster, 0);
    assert_unavailable(&cluster, 1);
    cluster.start(2);
    cluster.check_convergence();
}

#[test]
pub(crate) fn a_power_loss_of_all_replicas_loses_nothing() {
    let mut cluster = Cluster::start_three(2, &Tuning::default());
    for _ in 0..3 {
        cluster.append(1, 10);
        (0..3).for_each(|id| cluster.lose_power(id));
        cluster.start_all();
        cluster.check_convergence();
    }
}

/// Commits commands that only the leader and one follower hold, makes that follower forget them,
/// and isolates the leader. The two that remain must not elect a leader.
fn check_forgetful_follower(is_erased: bool, is_floor_learned: bool) {
    let mut cluster = Cluster::start_three(3, &Tuning::default());
    let [leader, forgetful, lagging] = cluster.get_roles();
    let disk = cluster.machines[forgetful].disk();
    let image = if is_erased { Default::default() } else { disk.take_image() };
    allow_only_floor_queries(&cluster, lagging);
    cluster.append(leader, 5);
    cluster.kill(forgetful);
    disk.restore_image(image);
    if is_floor_learned {
        allow_only_floor_queries(&cluster, leader);
    } else {
        end_network_faults(&cluster);
        cluster.simulation.network().set_isolated(&cluster.machines[leader], true);
    }
    cluster.start(forgetful);
    assert_unavailable(&cluster, forgetful);
    assert_unavailable(&cluster, lagging);
    end_network_faults(&cluster);
    cluster.check_convergence();
}

#[test]
pub(crate) fn an_empty_replica_votes_for_no_log_below_its_floor() {
    check_forgetful_follower(true, true);
}

#[test]
pub(crate) fn a_rolled_back_replica_does_not_campaign_below_its_floor() {
    check_forgetful_follower(false, true);
}

#[test]
pub(crate) fn a_floor_needs_both_peers() {
    check_forgetful_follower(false, false);
}

#[test]
pub(crate) fn a_rolled_back_replica_follows_no_deposed_leader() {
    let mut cluster = Cluster::start_three(4, &Tuning::default());
    let deposed = cluster.find_leader().unwrap();
    let images: Vec<_> = cluster.machines.iter().map(|it| it.disk().take_image()).collect();
    allow_only_floor_queries(&cluster, deposed);
    cluster.append((deposed + 1) % 3, 5);
    let leader = cluster.find_leader().unwrap();
    let forgetful = 3 - leader - deposed;
    cluster.kill(forgetful);
    cluster.machines[forgetful].disk().restore_image(images[forgetful].clone());
    allow_only_floor_queries(&cluster, leader);
    cluster.start(forgetful);
    for _ in 0..20 {
        assert!(cluster.simulation.block_on(cluster.get_member(deposed).confirm()).is_err());
        cluster.simulation.run_for(100 * MILLISECOND);
    }
    end_network_faults(&cluster);
    cluster.check_convergence();
}

#[test]
fn a_floor_is_lowered_when_its_entry_was_never_synced() {
    let observer = TestObserver::install(None);
    let mut cluster = Cluster::start_three(5, &Tuning::default());
    let [leader, first, second] = cluster.get_roles();
    cluster.simulation.run_for(10 * MILLISECOND);
    let synced_image = cluster.machines[leader].disk().take_image();
    allow_only_floor_queries(&cluster, leader);
    let member = cluster.get_member(leader).clone();
    member.process.runtime().spawn_detached(async move { drop(member.append().await) });
    cluster.start(first);
    cluster.start(second);
    cluster.simulation.run_for(100 * MILLISECOND);
    cluster.kill(leader);
    cluster.machines[leader].disk().restore_image(synced_image);
    end_network_faults(&cluster);
    cluster.start(leader);
    cluster.check_convergence();
    assert!(observer.coverage.borrow().contains("raft_floor_lowered"));
}

#[test]
fn each_replica_can_be_replaced_by_an_empty_one_at_a_new_address() {
    let mut cluster = Cluster::start_three(6, &create_small_tuning());
    for id in 0..3 {
        cluster.append(0, 100);
        cluster.kill(id);
        cluster.machines[id] =
            cluster.simulation.add_machine(&format!("new{id}"), Default::default());
        for config in &mut cluster.configs {
            config.peers.insert(id as u64, format!("http://new{id}"));
        }
        // The replacement starts first, and then its peers restart with its address.
        for restarted_id in [id, (id + 1) % 3, (id + 2) % 3] {
            cluster.start(restarted_id);
            cluster.simulation.run_for(3 * SECOND);
            assert!(restarted_id == id || cluster.get_replica(restarted_id).is_ready());
        }
        cluster.check_convergence();
    }
}

#[test]
fn the_override_restores_a_quorum_while_a_peer_is_gone() {
    let mut cluster = Cluster::start_three(7, &Tuning::default());
    cluster.lose_power(2);
    cluster.append(0, 5);
    cluster.start(1);
    assert_unavailable(&cluster, 1);
    cluster.configs[1].lost_peers = [2].into();
    cluster.start(1);
    cluster.check_convergence();
}

#[test]
pub(crate) fn a_replica_of_another_cluster_is_refused() {
    // The foreign log would win an election: it has a higher term.
    let mut foreign = Cluster::start_three(8, &Tuning::default());
    for _ in 0..3 {
        foreign.start_all();
        foreign.check_convergence();
    }
    let mut cluster = Cluster::start_three(9, &Tuning::default());
    let [leader, follower, _] = cluster.get_roles();
    cluster.kill(follower);
    cluster.machines[follower].disk().restore_image(foreign.machines[follower].disk().take_image());
    let term = cluster.get_replica(leader).leader_term();
    cluster.start(follower);
    assert_unavailable(&cluster, follower);
    assert_eq!(cluster.get_replica(leader).leader_term(), term);
    cluster.kill(follower);
    cluster.machines[follower].disk().erase();
    cluster.start(follower);
    cluster.check_convergence();
}

/// The slow syncs let the leader's appends arrive before the replacement has a group id.
#[test]
fn a_replacement_that_lists_only_itself_gets_no_entry_of_the_cluster() {
    for seed in 0..20 {
        let mut hardware = MachineConfig::default();
        hardware.disk.sync_latency = 100 * MILLISECOND;
        let mut cluster = Cluster::new(seed, 3, &Tuning::default(), &hardware);
        cluster.start_all();
        cluster.wait_until_ready();
        // The replacement follows only a leader with a higher term than its own.
        cluster.start_all();
        cluster.check_convergence();
        let [leader, follower, _] = cluster.get_roles();
        cluster.kill(follower);
        cluster.machines[follower].disk().erase();
        cluster.configs[follower].peers.retain(|&id, _| id == follower as u64);
        cluster.start(follower);
        cluster.append(leader, 5);
        cluster.simulation.run_for(5 * SECOND);
        let replacement = cluster.get_replica(follower);
        assert_eq!(replacement.read(|list| list.0.len()), 0, "violation in seed {seed}");
        assert!(replacement.is_ready(), "seed {seed}");
    }
}

#[test]
fn a_new_cluster_continues_from_a_backup() {
    let original = Cluster::start_three(10, &create_small_tuning());
    original.append(0, 40);
    let blocks = original.simulation.block_on(original.get_replica(1).export_backup()).unwrap();
    let blocks: Vec<_> = original.simulation.block_on(futures::StreamExt::collect(blocks));
    let bytes = bytes::Bytes::from(blocks.concat());
    let backup = Backup::<List>::decode(&bytes).unwrap();
    assert!(backup.state.0.iter().eq(&original.history.lock().items));

    let mut cluster = Cluster::new(11, 3, &create_small_tuning(), &MachineConfig::default());
    cluster.history = original.history.clone();
    cluster.configs[0].backup = Some(bytes.slice(..bytes.len() - 1));
    assert!(matches!(cluster.try_start(0), Err(StartError::Backup(FormatError::ChecksumMismatch))));
    cluster.configs[0].backup = Some(bytes.clone());
    cluster.start_all();
    cluster.simulation.run_for(SECOND);
    assert_unavailable(&cluster, 0);

    cluster.configs.iter_mut().for_each(|config| config.backup = Some(bytes.clone()));
    for _ in 0..2 {
        cluster.start_all();
        cluster.check_convergence();
        cluster.append(2, 40);
    }
    let first_new_item = cluster.history.lock().items[backup.state.0.len()];
    assert!(first_new_item.term > backup.term && first_new_item.index > backup.index);
}
