//! Clean restarts without the floor (rule R39), five replicas, and the growth from three.

use sandplane_consensus::{StartError, Tuning};
use sandplane_runtime_sim::MachineConfig;

use crate::cluster::{Cluster, MILLISECOND, SECOND, create_small_tuning};
use crate::recovery::assert_unavailable;

#[test]
fn clean_restarts_keep_the_quorum_while_a_peer_is_down() {
    let mut cluster = Cluster::start_three(1, &create_small_tuning());
    let [leader, follower, dead] = cluster.get_roles();
    cluster.lose_power(dead);
    for ids in [&[follower][..], &[leader], &[leader, follower]] {
        cluster.append(leader, 30);
        ids.iter().for_each(|&id| cluster.shut_down(id));
        // A start that has no quorum keeps the proof for the next one.
        cluster.start(ids[0]);
        cluster.shut_down(ids[0]);
        ids.iter().for_each(|&id| cluster.start(id));
        cluster.check_convergence();
    }
    cluster.start(follower);
    assert_unavailable(&cluster, follower);
    cluster.shut_down(follower);
    assert_eq!(*cluster.restart_proofs[follower].lock(), None, "the floor was not reached");
    cluster.start(follower);
    cluster.start(dead);
    cluster.check_convergence();
}

#[test]
fn proof_does_not_cover_a_rolled_back_disk() {
    let mut cluster = Cluster::start_three(2, &Tuning::default());
    let [leader, forgetful, lagging] = cluster.get_roles();
    let image = cluster.machines[forgetful].disk().take_image();
    cluster.shut_down(lagging);
    cluster.append(leader, 5);
    cluster.shut_down(forgetful);
    cluster.machines[forgetful].disk().restore_image(image);
    cluster.kill(leader);
    cluster.start(forgetful);
    cluster.start(lagging);
    assert_unavailable(&cluster, forgetful);
    cluster.start(leader);
    cluster.check_convergence();
}

#[test]
fn five_replicas_keep_the_quorum_after_a_crash_and_restarts_while_one_is_down() {
    let mut cluster = Cluster::new(3, 5, &Tuning::default(), &MachineConfig::default());
    cluster.start_all();
    cluster.check_convergence();
    let leader = cluster.find_leader().unwrap();
    let others: Vec<_> = (0..5).filter(|&id| id != leader).collect();
    cluster.lose_power(others[0]);
    let crash_time = cluster.simulation.now();
    cluster.kill(leader);
    cluster.append(others[1], 1);
    assert!(cluster.simulation.now() - crash_time < SECOND);
    cluster.start(leader);
    for &id in &others[1..] {
        cluster.shut_down(id);
        cluster.start(id);
        cluster.append(id, 3);
    }
    cluster.start(others[0]);
    cluster.check_convergence();
}

#[test]
fn five_replicas_replace_an_exited_leader_at_once_while_a_follower_is_down() {
    let mut cluster = Cluster::new(4, 5, &Tuning::default(), &MachineConfig::default());
    cluster.start_all();
    cluster.check_convergence();
    let leader = cluster.find_leader().unwrap();
    let others: Vec<_> = (0..5).filter(|&id| id != leader).collect();
    cluster.kill(others[0]);
    let crash_time = cluster.simulation.now();
    cluster.kill(leader);
    cluster.append(others[1], 1);
    assert!(cluster.simulation.now() - crash_time < 100 * MILLISECOND);
}

#[test]
fn three_replicas_grow_to_five_in_any_order_and_cannot_return() {
    for (seed, order) in (5..).zip([[3, 4, 0, 1, 2], [0, 1, 2, 3, 4], [2, 3, 1, 4, 0]]) {
        let mut cluster = Cluster::new(seed, 5, &create_small_tuning(), &MachineConfig::default());
        let all_peers = cluster.configs[0].peers.clone();
        for id in 0..3 {
            cluster.configs[id].peers.retain(|&peer_id, _| peer_id < 3);
            cluster.start(id);
        }
        cluster.wait_until_ready();
        let former_config = cluster.configs[0].clone();
        let mut former_ids = vec![0, 1, 2];
        for id in order {
            if former_ids.len() >= 2 {
                cluster.append(former_ids[0], 20);
            } else {
                assert_unavailable(&cluster, order[0]);
            }
            if id < 3 {
                cluster.shut_down(id);
            }
            former_ids.retain(|&former_id| former_id != id);
            cluster.configs[id].peers = all_peers.clone();
            cluster.start(id);
        }
        cluster.check_convergence();

        cluster.kill(0);
        cluster.kill(1);
        cluster.append(3, 5);
        cluster.configs[0] = former_config;
        assert!(matches!(cluster.try_start(0), Err(StartError::Config(_))));
    }
}

#[test]
fn neither_of_two_remaining_replicas_of_five_is_ready() {
    let mut cluster = Cluster::new(1, 5, &Tuning::default(), &MachineConfig::default());
    cluster.start_all();
    cluster.wait_until_ready();
    let leader = cluster.find_leader().unwrap();
    for (offset, is_ready) in [(2, true), (3, true), (4, false)] {
        cluster.kill((leader + offset) % 5);
        cluster.simulation.run_for(4 * SECOND);
        let readiness = [leader, (leader + 1) % 5].map(|id| cluster.get_replica(id).is_ready());
        assert_eq!(readiness, [is_ready; 2]);
    }
}
