//! Two stores that have both been the cluster's. The simulator's wrong store is the new one.

use std::time::Duration;

use bytes::Bytes;
use sandplane_lifecycle::{ClusterState, SessionState, StoreId};
use sandplane_sim::Node;

use crate::backups::{copy_store, store_snapshot_after_copy};
use crate::support::{Script, assert_result};

const SETTLE_TIME: Duration = Duration::from_secs(200);

/// Stops all nodes, copies all objects, and starts the nodes with the new store.
async fn move_bucket(script: &Script) {
    let cluster = &script.cluster;
    cluster.list_servers().for_each(|node| cluster.kill_node(node));
    copy_store(cluster);
    for node in cluster.list_servers() {
        cluster.set_wrong_store(node, true);
        cluster.start_node(node);
    }
    get_settled_store_id(script).await;
}

async fn get_settled_store_id(script: &Script) -> StoreId {
    script.cluster.world().sleep(SETTLE_TIME).await;
    script.cluster.read_committed_state(ClusterState::store_id).unwrap()
}

fn set_replica_stores(script: &Script, is_new_store: bool) {
    script.cluster.list_replicas().for_each(|it| script.cluster.set_wrong_store(it, is_new_store));
}

/// Saves 1 before a backup and a move, saves 2 afterwards, and restores with the former store.
/// Returns the backup.
async fn restore_with_former_bucket(script: &Script, are_hosts_off: bool) -> Bytes {
    let cluster = &script.cluster;
    script.create_idle_session(1).await;
    let backup = script.client.export_backup().await.unwrap();
    move_bucket(script).await;
    script.write_value(2).await;
    script.evict_session().await;
    let is_stopped = |node: &Node| are_hosts_off || matches!(node, Node::Replica(_));
    cluster.list_servers().filter(is_stopped).for_each(|node| cluster.kill_node(node));
    set_replica_stores(script, false);
    cluster.restore_backup(backup.clone());
    get_settled_store_id(script).await;
    backup
}

#[test]
fn recovery_from_the_former_bucket_waits_and_continues_with_the_new_one() {
    let read_recovered_value = async |script: &Script| {
        restore_with_former_bucket(script, false).await;
        script.cluster.read_committed_state(ClusterState::recovery_phase)?;
        set_replica_stores(script, true);
        script.wait_for_state(|state| state.recovery_phase().is_none()).await;
        script.accept_rollback().await.unwrap();
        Some(script.read_value().await)
    };
    assert_result(None, read_recovered_value, Some(2));
    assert_result(Some("r14_restore_ignores_hosts_store"), read_recovered_value, None);
}

#[test]
fn recovery_from_the_former_bucket_without_hosts_allows_no_rollback_and_can_be_repeated() {
    let read_recovered_value = async |script: &Script| {
        let cluster = &script.cluster;
        let backup = restore_with_former_bucket(script, true).await;
        (1..=2).for_each(|number| cluster.start_node(Node::Host(number)));
        get_settled_store_id(script).await;
        let error = script.accept_rollback().await.unwrap_err();
        assert!(error.to_string().contains("hosts use another object store"), "{error}");
        set_replica_stores(script, true);
        get_settled_store_id(script).await;
        script.restore_backup(backup).await;
        script.accept_rollback().await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_recovered_value, 2);
}

#[test]
fn kept_snapshot_that_only_the_former_bucket_has_is_not_recorded() {
    let is_first_snapshot_kept = async |script: &Script| {
        let (cluster, host) = (&script.cluster, Node::Host(1));
        script.create_idle_session(1).await;
        let first_id = script.get_session().await.saved_snapshot.unwrap().id;
        crate::backups::store_snapshot_after_copy(script).await;
        cluster.cut_power(host);
        for node in cluster.list_servers() {
            cluster.set_wrong_store(node, true);
        }
        cluster.list_replicas().chain([host]).for_each(|node| cluster.start_node(node));
        script
            .wait_for_state(|it| it.get_session(&script.id).unwrap().state() == SessionState::Idle)
            .await;
        script.get_session().await.saved_snapshot.unwrap().id == first_id
    };
    assert_result(None, is_first_snapshot_kept, true);
    assert_result(Some("r15_kept_snapshot_is_trusted"), is_first_snapshot_kept, false);
}

#[test]
fn move_replaces_the_id_although_each_replica_has_its_own_address() {
    let count_replacements = async |script: &Script| {
        move_bucket(script).await;
        get_settled_store_id(script).await.generation.0
    };
    assert_result(None, count_replacements, 1);
    assert_result(Some("r15_move_keeps_store_id"), count_replacements, 0);
}

#[test]
fn one_replica_cannot_bind_the_former_bucket_again() {
    let is_id_kept = async |script: &Script| {
        move_bucket(script).await;
        let id = get_settled_store_id(script).await;
        script.cluster.set_wrong_store(Node::Replica(3), false);
        script.cluster.restart_with_store_acceptance(Node::Replica(3), Some("true"));
        get_settled_store_id(script).await == id
    };
    assert_result(None, is_id_kept, true);
}

#[test]
fn acceptance_binds_one_empty_store_also_across_restarts() {
    let list_generations = async |script: &Script| {
        let (cluster, mut generations) = (&script.cluster, Vec::new());
        for labels in [&[Some("true")][..], &[], &[Some("true")], &[Some("2")], &[None, Some("2")]]
        {
            cluster
                .store()
                .list_keys()
                .iter()
                .for_each(|key| drop(cluster.store().remove_object(key)));
            for &label in labels {
                cluster.restart_with_store_acceptance(Node::Replica(1), label);
                get_settled_store_id(script).await;
            }
            generations.push(get_settled_store_id(script).await.generation.0);
        }
        generations
    };
    assert_result(None, list_generations, vec![1, 1, 1, 2, 3]);
}

#[test]
fn snapshot_that_an_accepted_empty_store_lacks_is_uploaded_again() {
    let read_resumed_value = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        store_snapshot_after_copy(script).await;
        cluster.store().list_keys().iter().for_each(|key| drop(cluster.store().remove_object(key)));
        let (network, host) = (cluster.world().network(), cluster.get_machine(Node::Host(1)));
        for replica in cluster.list_replicas() {
            network.partition(host, cluster.get_machine(replica));
            cluster.restart_with_store_acceptance(replica, Some("true"));
        }
        script.wait_for_state(|state| state.store_id().is_some_and(|id| id.generation.0 > 0)).await;
        network.heal();
        cluster.world().sleep(SETTLE_TIME).await;
        script.resume_on_host(2).await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_resumed_value, 2);
}
