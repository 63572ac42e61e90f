//! Repeated imports of a backup without a store id into a store that the first of them has accepted.

use std::time::Duration;

use sandplane_lifecycle::ClusterState;
use sandplane_sim::{ClusterConfig, ClusterSimulation, Node, RunOptions};

use crate::backups::copy_store;

#[test]
fn repeated_acceptance_needs_the_flag_and_ignores_no_later_move() {
    let simulation = ClusterSimulation::new(0, ClusterConfig::default(), &RunOptions::default());
    let mut confirmations = Vec::new();
    simulation.unwrap().run_past_violations(async |cluster| {
        let store = cluster.store();
        let wait_until_settled = || cluster.world().sleep(Duration::from_secs(200));
        let set_store_blocked = async |is_blocked| {
            for replica in cluster.list_replicas() {
                store.set_blocked(cluster.get_machine(replica), is_blocked);
            }
            wait_until_settled().await;
        };
        set_store_blocked(true).await;
        let backup = cluster.create_client(cluster.client_runtime()).export_backup().await.unwrap();
        set_store_blocked(false).await;
        let mut record_confirmation = async || {
            wait_until_settled().await;
            let id = cluster.read_committed_state(ClusterState::get_unconfirmed_store_id);
            confirmations.push(id.is_none());
        };

        // These hosts keep the id of the lost store.
        let lost_timeline = cluster.get_timeline();
        let hosts = [Node::Host(1), Node::Host(2)];
        hosts.into_iter().for_each(|host| cluster.kill_node(host));
        store.list_keys().iter().for_each(|key| drop(store.remove_object(key)));
        cluster.restart_with_abandoned_timeline(Node::Replica(1), lost_timeline);
        cluster.import_backup(backup.clone());
        record_confirmation().await;

        cluster.restart_with_abandoned_timeline(Node::Replica(1), None);
        cluster.import_backup(backup.clone());
        hosts.into_iter().for_each(|host| cluster.start_node(host));
        record_confirmation().await;
        cluster.restart_with_abandoned_timeline(Node::Replica(1), lost_timeline);
        record_confirmation().await;

        cluster.seal_timeline().await;
        cluster.list_servers().for_each(|node| cluster.kill_node(node));
        copy_store(cluster);
        cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, true));
        cluster.list_servers().for_each(|node| cluster.start_node(node));
        cluster.open_timeline().await;
        wait_until_settled().await;
        cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, false));
        cluster.import_backup(backup);
        record_confirmation().await;
    });
    assert_eq!(
        confirmations,
        [true, false, true, false],
        "with only host 3, without the flag, with the flag, and with the former bucket"
    );
}
