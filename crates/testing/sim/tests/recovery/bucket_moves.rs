//! Two stores that have both been the cluster's. The simulator's wrong store is the new one.

use std::time::Duration;

use bytes::Bytes;
use sandplane_lifecycle::{ClusterState, HostHealth, SessionState, StoreId};
use sandplane_protocol::api::CreateSession;
use sandplane_protocol::host_stream::HostStream;
use sandplane_protocol::node::{FindStoreMarker, GetTrustedStoreId};
use sandplane_protocol::rpc::Rpc;
use sandplane_protocol::stream::StreamProtocol;
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::{Cluster, ClusterConfig, ClusterSimulation, Node, RunOptions};

use crate::backups::{copy_store, store_snapshot_after_copy};
use crate::support::{Script, assert_result, run_script_with_config};

const SETTLE_TIME: Duration = Duration::from_secs(200);

/// Stops all nodes, copies all objects, and starts the nodes with the new store.
async fn move_bucket(script: &Script) {
    let cluster = &script.cluster;
    cluster.seal_timeline().await;
    cluster.list_servers().for_each(|node| cluster.kill_node(node));
    copy_store(cluster);
    for node in cluster.list_servers() {
        cluster.set_wrong_store(node, true);
        cluster.start_node(node);
    }
    cluster.open_timeline().await;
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
    cluster.import_backup(backup.clone());
    get_settled_store_id(script).await;
    backup
}

#[test]
fn session_resumes_before_the_opening_if_all_replicas_restart_with_the_new_bucket() {
    for is_new_store in [true, false] {
        let is_resumed = async |script: &Script| {
            let cluster = &script.cluster;
            script.create_idle_session(1).await;
            cluster.seal_timeline().await;
            cluster.list_servers().for_each(|node| cluster.kill_node(node));
            copy_store(cluster);
            for node in cluster.list_servers() {
                cluster.set_wrong_store(node, is_new_store);
                cluster.start_node(node);
            }
            let runtime = cluster.client_runtime();
            let value = runtime.timeout(Duration::from_secs(30), script.resume_on_host(1)).await;
            value.is_ok_and(|it| it.is_ok())
        };
        // The former bucket cannot show that the replicas have lost no opening.
        assert_result(None, is_resumed, is_new_store);
    }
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
        script.import_backup(backup).await;
        script.accept_rollback().await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_recovered_value, 2);
}

#[test]
fn restore_with_the_new_bucket_exceeds_the_counters_of_repeated_refused_restores() {
    let read_recovered_value = async |script: &Script| {
        let cluster = &script.cluster;
        let backup = restore_with_former_bucket(script, false).await;
        let mut floors = Vec::new();
        for is_new_store in [false, false, false, true] {
            cluster.list_replicas().for_each(|node| cluster.kill_node(node));
            set_replica_stores(script, is_new_store);
            cluster.import_backup(backup.clone());
            get_settled_store_id(script).await;
            if is_new_store {
                script.wait_for_state(|state| state.recovery_phase().is_none()).await;
            }
            floors.push(cluster.read_committed_state(ClusterState::get_counter_floor));
        }
        script.accept_rollback().await.unwrap();
        (floors.is_sorted(), script.read_value().await)
    };
    assert_result(None, read_recovered_value, (true, 2));
}

#[test]
fn surviving_vm_outlives_a_restore_with_the_former_bucket() {
    let read_recovered_value = async |script: &Script| {
        let (cluster, hosts) = (&script.cluster, [Node::Host(1), Node::Host(2)]);
        script.create_idle_session(1).await;
        let backup = script.client.export_backup().await.unwrap();
        move_bucket(script).await;
        script.write_value(2).await;
        for is_new_store in [false, true] {
            cluster.list_servers().for_each(|node| cluster.kill_node(node));
            cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, is_new_store));
            cluster.import_backup(backup.clone());
            get_settled_store_id(script).await;
            hosts.iter().for_each(|&host| cluster.start_node(host));
            get_settled_store_id(script).await;
        }
        script.accept_rollback().await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_recovered_value, 2);
}

#[test]
fn expired_host_delays_the_save_of_a_surviving_vm_by_the_suspect_timeout() {
    check_surviving_vm_states(&[Node::Host(1)], [SessionState::Evicting, SessionState::Idle]);
}

#[test]
fn surviving_vm_is_saved_without_a_client_once_no_host_is_expired() {
    check_surviving_vm_states(&[Node::Host(1), Node::Host(2)], [SessionState::Idle; 2]);
}

/// Starts `hosts` after a recovery, and reads the session before and after the suspect timeout.
fn check_surviving_vm_states(hosts: &[Node], expected_states: [SessionState; 2]) {
    let list_session_states = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        let backup = script.client.export_backup().await.unwrap();
        script.resume_on_host(1).await.unwrap();
        script.write_value(2).await;
        cluster.list_servers().for_each(|node| cluster.kill_node(node));
        cluster.import_backup(backup);
        script.wait_for_state(|state| state.recovery_phase().is_none()).await;
        hosts.iter().for_each(|&host| cluster.start_node(host));
        script.wait_for_state(|state| state.hosts().any(|host| host.vm_count() > 0)).await;
        let timeout = cluster.config().timeouts.suspect_timeout.max(Duration::from_secs(2));
        let get_later_state = async || {
            cluster.world().sleep(timeout * 3 / 4).await;
            script.get_session().await.state
        };
        [get_later_state().await, get_later_state().await]
    };
    assert_result(None, list_session_states, expected_states);
}

#[test]
fn rollback_uses_the_upload_of_a_host_that_was_lost_before_the_store_confirmation() {
    let read_recovered_value = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        let backup = script.client.export_backup().await.unwrap();
        script.resume_on_host(1).await.unwrap();
        script.write_value(2).await;
        cluster.list_servers().for_each(|node| cluster.kill_node(node));
        kill_host_before_store_confirmation(script, backup).await;
        script.accept_rollback().await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_recovered_value, 2);
}

#[test]
fn rollback_does_not_record_an_upload_to_an_unconfirmed_former_bucket() {
    let is_saved_id_unchanged = async |script: &Script| {
        let cluster = &script.cluster;
        let get_saved_id =
            || cluster.read_committed_state(|it| it.get_session(&script.id).unwrap().saved_id());
        script.create_idle_session(1).await;
        let (backup, saved_id) = (script.client.export_backup().await.unwrap(), get_saved_id());
        move_bucket(script).await;
        script.resume_on_host(1).await.unwrap();
        script.write_value(2).await;
        cluster.list_servers().for_each(|node| cluster.kill_node(node));
        cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, false));
        kill_host_before_store_confirmation(script, backup).await;
        script.accept_rollback().await.unwrap_err();
        get_saved_id() == saved_id
    };
    assert_result(None, is_saved_id_unchanged, true);
}

/// Restores `backup`, runs host 1 for less than the suspect timeout, and then starts host 2.
async fn kill_host_before_store_confirmation(script: &Script, backup: Bytes) {
    let cluster = &script.cluster;
    cluster.import_backup(backup);
    get_settled_store_id(script).await;
    cluster.start_node(Node::Host(1));
    script.wait_for_state(|state| state.hosts().any(|host| host.vm_count() > 0)).await;
    let timeout = cluster.config().timeouts.suspect_timeout.max(Duration::from_secs(2));
    cluster.world().sleep(timeout * 3 / 4).await;
    cluster.kill_node(Node::Host(1));
    assert!(cluster.read_committed_state(ClusterState::get_unconfirmed_store_id).is_some());
    cluster.start_node(Node::Host(2));
    get_settled_store_id(script).await;
}

#[test]
fn recovery_from_the_former_bucket_allows_no_rollback_unless_most_hosts_confirm_it() {
    for is_tie in [false, true] {
        let is_rollback_required = async |script: &Script| {
            let cluster = &script.cluster;
            restore_with_former_bucket(script, true).await;
            cluster.set_wrong_store(Node::Host(1), !is_tie);
            for host in [Node::Host(1), Node::Host(2)] {
                cluster.get_wrong_store().set_blocked(cluster.get_machine(host), !is_tie);
                cluster.start_node(host);
            }
            get_settled_store_id(script).await;
            script.accept_rollback().await.ok();
            cluster.read_committed_state(|it| it.get_session(&script.id).unwrap().is_unverified())
        };
        assert_result(None, is_rollback_required, true);
    }
}

/// Saves 1 before a backup and a move that overlooks hosts 2 and 3, saves 2 through host 1, and restores
/// with the former store while `stopped_host` is off.
async fn restore_after_partial_move(script: &Script, stopped_host: Option<Node>) {
    let cluster = &script.cluster;
    script.create_idle_session(1).await;
    let backup = script.client.export_backup().await.unwrap();
    cluster.seal_timeline().await;
    cluster.list_servers().for_each(|node| cluster.kill_node(node));
    copy_store(cluster);
    for node in cluster.list_servers() {
        cluster.set_wrong_store(node, !matches!(node, Node::Host(2 | 3)));
        cluster.start_node(node);
    }
    cluster.open_timeline().await;
    get_settled_store_id(script).await;
    script.write_value(2).await;
    script.evict_session().await;
    cluster.list_replicas().chain(stopped_host).for_each(|node| cluster.kill_node(node));
    set_replica_stores(script, false);
    cluster.restore_backup(backup);
    get_settled_store_id(script).await;
}

#[test]
fn hosts_that_a_move_has_overlooked_do_not_confirm_the_former_bucket() {
    for stopped_host in [None, Some(Node::Host(1))] {
        let read_recovered_value = async |script: &Script| {
            let cluster = &script.cluster;
            restore_after_partial_move(script, stopped_host).await;
            cluster.read_committed_state(ClusterState::recovery_phase)?;
            // Host 3 keeps the former bucket.
            cluster.set_wrong_store(Node::Host(2), true);
            stopped_host.into_iter().for_each(|host| cluster.start_node(host));
            set_replica_stores(script, true);
            script.wait_for_state(|state| state.recovery_phase().is_none()).await;
            script.accept_rollback().await.unwrap();
            Some(script.read_value().await)
        };
        let config = ClusterConfig { host_count: 3, ..ClusterConfig::default() };
        let results = run_script_with_config(None, config, read_recovered_value);
        assert!(results.iter().all(|&it| it == Some(2)), "{stopped_host:?}: {results:?}");
    }
}

/// Returns the latest timeline that an attempt of the first move has marked in the new store.
fn find_moved_timeline(cluster: &Cluster) -> Option<StoreId> {
    let keys = cluster.get_wrong_store().list_keys();
    let key = keys.iter().rfind(|key| key.contains("/stores/1-"))?;
    key.rsplit('/').nth(1)?.parse().ok()
}

#[test]
fn abandonment_gives_up_the_bucket_that_the_hosts_know() {
    let is_marker_required = async |script: &Script| {
        let cluster = &script.cluster;
        restore_after_partial_move(script, None).await;
        let is_waiting = cluster.read_committed_state(ClusterState::recovery_phase).is_some();
        cluster.restart_with_abandoned_timeline(Node::Replica(1), find_moved_timeline(cluster));
        script.wait_for_state(|state| state.recovery_phase().is_none()).await;
        is_waiting
    };
    let config = ClusterConfig { host_count: 3, ..ClusterConfig::default() };
    let results = run_script_with_config(None, config, is_marker_required);
    assert!(results.iter().all(|&it| it), "{results:?}");
}

#[test]
fn restore_into_an_accepted_empty_store_needs_no_marker_that_the_hosts_know() {
    let get_recovery_phase = async |script: &Script| {
        let (cluster, store) = (&script.cluster, script.cluster.store());
        get_settled_store_id(script).await;
        let backup = script.client.export_backup().await.unwrap();
        store.list_keys().iter().for_each(|key| drop(store.remove_object(key)));
        cluster.import_backup(backup);
        get_settled_store_id(script).await;
        cluster.restart_with_abandoned_timeline(Node::Replica(1), cluster.get_timeline());
        get_settled_store_id(script).await;
        cluster.read_committed_state(|it| (it.recovery_phase(), it.get_unconfirmed_store_id()))
    };
    assert_result(None, get_recovery_phase, (None, None));
}

#[test]
fn restore_of_a_backup_without_a_store_id_ends_in_an_accepted_empty_store() {
    let simulation = ClusterSimulation::new(0, ClusterConfig::default(), &RunOptions::default());
    let mut result = None;
    simulation.unwrap().run_past_violations(async |cluster| {
        let (store, client) = (cluster.store(), cluster.create_client(cluster.client_runtime()));
        let set_blocked = |is_blocked| {
            cluster
                .list_replicas()
                .for_each(|it| store.set_blocked(cluster.get_machine(it), is_blocked))
        };
        let has_store_id = async || {
            cluster.world().sleep(SETTLE_TIME).await;
            cluster.read_committed_state(ClusterState::store_id).is_some()
        };
        set_blocked(true);
        assert!(!has_store_id().await);
        let backup = client.export_backup().await.unwrap();
        set_blocked(false);
        assert!(has_store_id().await);
        let lost_timeline = cluster.get_timeline();
        store.list_keys().iter().for_each(|key| drop(store.remove_object(key)));
        cluster.import_backup(backup);
        assert!(!has_store_id().await);
        cluster.restart_with_abandoned_timeline(Node::Replica(1), lost_timeline);
        assert!(has_store_id().await);
        result = Some(
            cluster.read_committed_state(|it| (it.recovery_phase(), it.get_unconfirmed_store_id())),
        );
    });
    assert_eq!(result, Some((None, None)));
}

/// Calls `restore` with a backup from before the first binding. Returns whether the hosts then confirm the store.
fn is_confirmed_without_backup_id(restore: impl AsyncFnOnce(&Cluster, Bytes)) -> bool {
    let simulation = ClusterSimulation::new(0, ClusterConfig::default(), &RunOptions::default());
    let mut result = None;
    simulation.unwrap().run_past_violations(async |cluster| {
        let (store, client) = (cluster.store(), cluster.create_client(cluster.client_runtime()));
        cluster.list_replicas().for_each(|it| store.set_blocked(cluster.get_machine(it), true));
        cluster.world().sleep(SETTLE_TIME).await;
        let backup = client.export_backup().await.unwrap();
        cluster.list_replicas().for_each(|it| store.set_blocked(cluster.get_machine(it), false));
        cluster.world().sleep(SETTLE_TIME).await;
        restore(cluster, backup).await;
        cluster.world().sleep(SETTLE_TIME).await;
        // A delete repeats a confirmation that the recovery has deferred.
        client.delete_session(&"absent".parse().unwrap(), None).await.ok();
        result = cluster.read_committed_state(|state| {
            state.store_id().map(|_| state.get_unconfirmed_store_id().is_none())
        });
    });
    result.expect("the restore binds the store")
}

#[test]
fn acceptance_that_the_binding_did_not_need_skips_no_check() {
    assert!(!is_confirmed_without_backup_id(async |cluster, backup| {
        // Like a former bucket, the store has a marker, but not the one that the hosts know.
        let store = cluster.store();
        for key in store.list_keys().iter().filter(|it| it.contains("/stores/0-")) {
            store.remove_object(key);
            store.insert_object(&key.replace("/stores/0-", "/stores/9-"), "marker".into());
        }
        cluster.restart_with_abandoned_timeline(Node::Replica(1), "none".parse().ok());
        cluster.import_backup(backup);
    }));
}

#[test]
fn accepted_store_is_confirmed_after_the_removal_of_the_flag() {
    assert!(is_confirmed_without_backup_id(async |cluster, backup| {
        let (store, hosts) = (cluster.store(), [1, 2, 3].map(Node::Host));
        hosts.into_iter().for_each(|host| cluster.kill_node(host));
        store.list_keys().iter().for_each(|key| drop(store.remove_object(key)));
        let lost_timeline = cluster.get_timeline();
        cluster.import_backup(backup);
        for timeline in [lost_timeline, None] {
            cluster.world().sleep(SETTLE_TIME).await;
            cluster.restart_with_abandoned_timeline(Node::Replica(1), timeline);
        }
        cluster.world().sleep(SETTLE_TIME).await;
        hosts.into_iter().for_each(|host| cluster.start_node(host));
    }));
}

#[test]
fn store_id_that_an_accepted_restore_has_discarded_blocks_no_later_restore() {
    let get_unconfirmed_id = async |script: &Script| {
        let (cluster, store) = (&script.cluster, script.cluster.get_wrong_store());
        get_settled_store_id(script).await;
        let backup = script.client.export_backup().await.unwrap();
        move_bucket(script).await;
        cluster.kill_node(Node::Host(2));
        store.list_keys().iter().for_each(|key| drop(store.remove_object(key)));
        cluster.restart_with_abandoned_timeline(Node::Replica(1), cluster.get_timeline());
        cluster.import_backup(backup);
        get_settled_store_id(script).await;
        cluster.import_backup(script.client.export_backup().await.unwrap());
        cluster.start_node(Node::Host(2));
        get_settled_store_id(script).await;
        cluster.read_committed_state(ClusterState::get_unconfirmed_store_id)
    };
    assert_result(None, get_unconfirmed_id, None);
}

#[test]
fn move_after_an_accepted_restore_refuses_the_former_bucket() {
    let is_refused = async |script: &Script| {
        let (cluster, store) = (&script.cluster, script.cluster.store());
        get_settled_store_id(script).await;
        let backup = script.client.export_backup().await.unwrap();
        store.list_keys().iter().for_each(|key| drop(store.remove_object(key)));
        cluster.restart_with_abandoned_timeline(Node::Replica(1), cluster.get_timeline());
        cluster.import_backup(backup);
        get_settled_store_id(script).await;
        let backup = script.client.export_backup().await.unwrap();
        move_bucket(script).await;
        cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, false));
        cluster.import_backup(backup);
        get_settled_store_id(script).await;
        cluster.read_committed_state(ClusterState::get_unconfirmed_store_id).is_some()
    };
    assert_result(None, is_refused, true);
}

#[test]
fn failed_read_of_the_trusted_store_id_does_not_confirm_the_former_bucket() {
    let list_confirmations = async |script: &Script| {
        let cluster = &script.cluster;
        let set_unreadable_offset = |offset| {
            for host in [Node::Host(1), Node::Host(2)] {
                cluster.get_machine(host).disk().set_unreadable_offset(offset);
            }
        };
        let is_confirmed = async || {
            get_settled_store_id(script).await;
            cluster.read_committed_state(|state| state.get_unconfirmed_store_id().is_none())
        };
        get_settled_store_id(script).await;
        let backup = script.client.export_backup().await.unwrap();
        move_bucket(script).await;
        set_unreadable_offset(Some(0));
        cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, false));
        cluster.import_backup(backup);
        let while_unreadable = is_confirmed().await;
        set_unreadable_offset(None);
        let while_readable = is_confirmed().await;
        cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, true));
        [while_unreadable, while_readable, is_confirmed().await]
    };
    assert_result(None, list_confirmations, [false, false, true]);
}

/// Inverts the bytes at `offsets` in the `log-position` of each host.
fn corrupt_log_positions(cluster: &Cluster, offsets: &[usize]) {
    for host in [Node::Host(1), Node::Host(2)] {
        let disk = cluster.get_machine(host).disk();
        let mut image = disk.take_image();
        let data = image.files.get_mut("log-position").unwrap();
        offsets.iter().for_each(|&offset| data[offset] ^= 0xff);
        disk.restore_image(image);
    }
}

/// Moves the bucket, calls `inject_fault`, and asserts that a restore confirms only the new bucket.
fn assert_only_new_bucket_is_confirmed(inject_fault: impl AsyncFn(&Script)) {
    let list_confirmations = async |script: &Script| {
        let cluster = &script.cluster;
        let is_confirmed = async || {
            get_settled_store_id(script).await;
            cluster.read_committed_state(|state| state.get_unconfirmed_store_id().is_none())
        };
        get_settled_store_id(script).await;
        let backup = script.client.export_backup().await.unwrap();
        move_bucket(script).await;
        inject_fault(script).await;
        cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, false));
        cluster.import_backup(backup);
        let is_former_confirmed = is_confirmed().await;
        cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, true));
        [is_former_confirmed, is_confirmed().await]
    };
    assert_result(None, list_confirmations, [false, true]);
}

#[test]
fn one_damaged_log_position_copy_keeps_the_trusted_store_id() {
    assert_only_new_bucket_is_confirmed(async |script| {
        corrupt_log_positions(&script.cluster, &[0])
    });
}

#[test]
fn agent_starts_with_a_damaged_log_position_and_replaces_it() {
    assert_only_new_bucket_is_confirmed(async |script| {
        corrupt_log_positions(&script.cluster, &[0, 512]);
        for host in [Node::Host(1), Node::Host(2)] {
            script.cluster.kill_node(host);
            script.cluster.start_node(host);
        }
        get_settled_store_id(script).await;
    });
}

#[test]
fn two_damaged_log_position_copies_do_not_confirm_the_former_bucket() {
    let is_refused = async |script: &Script| {
        let cluster = &script.cluster;
        get_settled_store_id(script).await;
        let backup = script.client.export_backup().await.unwrap();
        move_bucket(script).await;
        corrupt_log_positions(cluster, &[0, 512]);
        cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, false));
        cluster.import_backup(backup);
        get_settled_store_id(script).await;
        cluster.read_committed_state(ClusterState::get_unconfirmed_store_id).is_some()
    };
    assert_result(None, is_refused, true);
}

#[test]
fn host_that_was_off_since_before_an_accepted_store_confirms_a_restore() {
    let get_unconfirmed_id = async |script: &Script| {
        let (cluster, store, host) = (&script.cluster, script.cluster.store(), Node::Host(1));
        let first_id = get_settled_store_id(script).await;
        cluster.kill_node(host);
        store.list_keys().iter().for_each(|key| drop(store.remove_object(key)));
        cluster.restart_with_abandoned_timeline(Node::Replica(1), cluster.get_timeline());
        assert_ne!(get_settled_store_id(script).await, first_id);
        cluster.import_backup(script.client.export_backup().await.unwrap());
        cluster.kill_node(Node::Host(2));
        cluster.start_node(host);
        get_settled_store_id(script).await;
        // A delete repeats a confirmation that the recovery has deferred.
        script.client.delete_session(&script.id, None).await.ok();
        cluster.read_committed_state(ClusterState::get_unconfirmed_store_id)
    };
    assert_result(None, get_unconfirmed_id, None);
}

#[test]
fn restore_waits_for_the_trusted_store_id_of_each_host_with_a_lease() {
    let list_confirmations = async |script: &Script| {
        let (cluster, network) = (&script.cluster, script.cluster.world().network());
        get_settled_store_id(script).await;
        let name = cluster.get_machine(Node::Host(1)).name().to_owned();
        network.set_filter(move |message| {
            let is_dropped =
                message.path == GetTrustedStoreId::PATH || message.path == FindStoreMarker::PATH;
            (is_dropped && message.destination.name() == name).then_some(MessageAction::Drop)
        });
        cluster.import_backup(script.client.export_backup().await.unwrap());
        let is_confirmed = async || {
            get_settled_store_id(script).await;
            cluster.read_committed_state(|state| state.get_unconfirmed_store_id().is_none())
        };
        let with_lease = is_confirmed().await;
        cluster.kill_node(Node::Host(1));
        [with_lease, is_confirmed().await]
    };
    let config = ClusterConfig { host_count: 3, ..ClusterConfig::default() };
    let results = run_script_with_config(None, config, list_confirmations);
    assert!(results.iter().all(|&it| it == [false, true]), "{results:?}");
}

#[test]
fn restore_needs_a_majority_of_all_hosts_whatever_their_ids() {
    for is_first_group_blocked in [true, false] {
        let is_confirmed = async |script: &Script| {
            let cluster = &script.cluster;
            script.create_idle_session(1).await;
            let backup = script.client.export_backup().await.unwrap();
            let mut numbers: Vec<_> = (1..=17).collect();
            numbers.sort_by_key(|&number| cluster.get_host_id(number));
            let (first_group, second_group) = numbers.split_at(8);
            for &number in if is_first_group_blocked { first_group } else { second_group } {
                cluster.store().set_blocked(cluster.get_machine(Node::Host(number)), true);
            }
            cluster.import_backup(backup);
            get_settled_store_id(script).await;
            cluster.read_committed_state(|state| state.get_unconfirmed_store_id().is_none())
        };
        let config = ClusterConfig { host_count: 17, ..ClusterConfig::default() };
        let results = run_script_with_config(None, config, is_confirmed);
        assert!(results.iter().all(|&it| it == is_first_group_blocked), "{results:?}");
    }
}

#[test]
fn recovery_from_the_former_bucket_allows_no_create_or_delete() {
    let list_refusals = async |script: &Script| {
        restore_with_former_bucket(script, true).await;
        (1..=2).for_each(|number| script.cluster.start_node(Node::Host(number)));
        get_settled_store_id(script).await;
        let (memory_bytes, disk_bytes) = (Some(4096), Some(4096));
        let request = CreateSession {
            memory_bytes,
            disk_bytes,
            ..CreateSession::new("late".parse().unwrap())
        };
        let errors = [
            script.client.create_session(&request).await.err(),
            script.client.delete_session(&script.id, None).await.err(),
        ];
        errors.map(|error| error.is_some_and(|it| it.to_string().contains("another object store")))
    };
    assert_result(None, list_refusals, [true; 2]);
}

#[test]
fn recovery_without_hosts_allows_a_delete_only_once_hosts_confirm_the_store() {
    let list_delete_results = async |script: &Script| {
        let (cluster, hosts) = (&script.cluster, [Node::Host(1), Node::Host(2)]);
        script.create_idle_session(1).await;
        let backup = script.client.export_backup().await.unwrap();
        hosts.iter().for_each(|&host| cluster.kill_node(host));
        cluster.list_replicas().for_each(|node| cluster.kill_node(node));
        cluster.import_backup(backup);
        get_settled_store_id(script).await;
        assert_eq!(cluster.read_committed_state(ClusterState::recovery_phase), None);
        let is_deleted = async || script.client.delete_session(&script.id, None).await.is_ok();
        let without_hosts = is_deleted().await;
        hosts.iter().for_each(|&host| cluster.start_node(host));
        get_settled_store_id(script).await;
        let with_hosts = is_deleted().await;
        cluster.list_servers().for_each(|node| cluster.kill_node(node));
        cluster.list_replicas().for_each(|node| cluster.start_node(node));
        // The repeated delete precedes the removal of the record.
        [without_hosts, with_hosts, is_deleted().await]
    };
    assert_result(None, list_delete_results, [false, true, true]);
}

#[test]
fn host_whose_store_lacks_the_marker_restores_no_snapshot_from_its_cache() {
    let is_resumed = async |script: &Script| {
        script.create_idle_session(1).await;
        script.resume_on_host(1).await.unwrap();
        script.read_value().await;
        script.evict_session().await;
        script.cluster.set_wrong_store(Node::Host(1), true);
        get_settled_store_id(script).await;
        script.resume_on_host(1).await.is_ok()
    };
    assert_result(None, is_resumed, false);
}

#[test]
fn replica_with_a_copy_writes_no_tombstone() {
    for number in 1..=3 {
        let has_copy_tombstone = async |script: &Script| {
            let cluster = &script.cluster;
            script.create_idle_session(1).await;
            copy_store(cluster);
            cluster.set_wrong_store(Node::Replica(number), true);
            get_settled_store_id(script).await;
            script.client.delete_session(&script.id, None).await.unwrap();
            let engine = cluster.create_client_engine().await;
            assert_eq!(engine.has_tombstone(&script.id).await, Ok(true));
            cluster.get_wrong_store().list_keys().iter().any(|key| key.contains("/tombstones/"))
        };
        assert_result(None, has_copy_tombstone, false);
    }
}

#[test]
fn template_that_only_a_copy_has_is_not_registered() {
    let is_registered = async |script: &Script| {
        let (template, store) = (script.upload_template(1).await, script.cluster.store());
        copy_store(&script.cluster);
        for key in store.list_keys().iter().filter(|key| key.contains("/templates/")) {
            store.remove_object(key);
        }
        script.client.register_template(&template).await.is_ok()
    };
    assert_result(None, is_registered, false);
}

#[test]
fn template_is_registered_on_a_slow_store() {
    for latency in [4, 6, 20].map(Duration::from_secs) {
        let is_registered = async |script: &Script| {
            let template = script.upload_template(1).await;
            script.set_get_latency(latency);
            script.client.register_template(&template).await.is_ok()
        };
        assert_result(None, is_registered, true);
    }
}

#[test]
fn host_with_a_copy_that_no_replica_uses_ends_no_eviction() {
    let get_evicted_state = async |script: &Script| {
        let (cluster, host) = (&script.cluster, Node::Host(1));
        script.create_idle_session(1).await;
        script.resume_on_host(1).await.unwrap();
        copy_store(cluster);
        cluster.set_wrong_store(host, true);
        cluster.world().sleep(Duration::from_secs(10)).await;
        script.write_value(2).await;
        script.client.evict_session(&script.id, script.get_session().await.epoch).await.unwrap();
        cluster.world().sleep(Duration::from_secs(60)).await;
        let state = script.get_session().await.state;
        if state == SessionState::Evicting {
            let id = cluster.get_host_id(1);
            let health = cluster.read_committed_state(|it| it.get_host(&id).unwrap().health());
            assert_eq!(health, HostHealth::StoreUnreachable);
            cluster.set_wrong_store(host, false);
            script.evict_session().await;
            script.resume_on_host(2).await.unwrap();
            assert_eq!(script.read_value().await, 2);
        }
        state
    };
    assert_result(None, get_evicted_state, SessionState::Evicting);
    let planted_bug = Some("r15_former_store_snapshot_is_recorded");
    assert_result(planted_bug, get_evicted_state, SessionState::Idle);
}

#[test]
fn missed_challenge_ends_with_a_move_to_the_hosts_store() {
    let list_healths = async |script: &Script| {
        let cluster = &script.cluster;
        let id = cluster.get_host_id(1);
        let get_settled_health = async || {
            cluster.world().sleep(Duration::from_secs(60)).await;
            cluster.read_committed_state(|it| it.get_host(&id).unwrap().health())
        };
        script.create_idle_session(1).await;
        script.resume_on_host(1).await.unwrap();
        copy_store(cluster);
        cluster.set_wrong_store(Node::Host(1), true);
        cluster.world().sleep(Duration::from_secs(10)).await;
        script.client.verify_host(&id).await.unwrap();
        let first_health = get_settled_health().await;
        cluster.seal_timeline().await;
        copy_store(cluster);
        set_replica_stores(script, true);
        cluster.open_timeline().await;
        [first_health, get_settled_health().await]
    };
    assert_result(None, list_healths, [HostHealth::StoreUnreachable, HostHealth::Healthy]);
}

#[test]
fn lookup_after_the_deletion_of_a_challenge_leaves_the_host_healthy() {
    let get_health = async |script: &Script| {
        let (cluster, id) = (&script.cluster, script.cluster.get_host_id(1));
        let get_name = |node| cluster.get_machine(node).name().to_owned();
        let follower = get_name(cluster.resolve_node(Node::Follower(1)));
        let (host, network) = (get_name(Node::Host(1)), cluster.world().network());
        network.set_filter(move |message| {
            let is_delayed = message.path == HostStream::PATH
                && message.source.name() == follower
                && message.destination.name() == host;
            is_delayed.then_some(MessageAction::Delay(Duration::from_secs(11)))
        });
        assert_eq!(script.client.verify_host(&id).await.unwrap().problem, None);
        cluster.world().sleep(Duration::from_secs(60)).await;
        cluster.read_committed_state(|it| it.get_host(&id).unwrap().health())
    };
    assert_result(None, get_health, HostHealth::Healthy);
}

#[test]
fn replica_without_a_stream_confirms_a_missed_challenge() {
    let get_health = async |script: &Script| {
        let (cluster, id) = (&script.cluster, script.cluster.get_host_id(1));
        script.create_idle_session(1).await;
        copy_store(cluster);
        cluster.set_wrong_store(Node::Host(1), true);
        let leader = cluster.get_machine(cluster.resolve_node(Node::Leader));
        let leader_name = leader.name().to_owned();
        cluster.world().network().set_filter(move |message| {
            let names = [message.source.name(), message.destination.name()];
            let is_dropped = message.path == HostStream::PATH && !names.contains(&&*leader_name);
            is_dropped.then_some(MessageAction::Drop)
        });
        cluster.world().sleep(SETTLE_TIME).await;
        // Only the leader has a stream, and it cannot write a challenge.
        cluster.store().set_blocked(leader, true);
        assert!(script.client.verify_host(&id).await.unwrap().problem.unwrap().contains("a copy"));
        cluster.world().sleep(Duration::from_secs(60)).await;
        cluster.read_committed_state(|it| it.get_host(&id).unwrap().health())
    };
    assert_result(None, get_health, HostHealth::StoreUnreachable);
}

/// Simulated hosts have the store address of replica 1, which here keeps the former bucket.
async fn move_to_unrecorded_host_address(script: &Script) {
    let cluster = &script.cluster;
    script.create_idle_session(1).await;
    cluster.seal_timeline().await;
    cluster.list_servers().for_each(|node| cluster.kill_node(node));
    copy_store(cluster);
    for node in cluster.list_servers() {
        cluster.set_wrong_store(node, node != Node::Replica(1));
        cluster.start_node(node);
    }
    cluster.open_timeline().await;
    get_settled_store_id(script).await;
    assert!(cluster.read_committed_state(|state| state.get_store_address(1).is_none()));
}

#[test]
fn host_that_accepts_no_connection_passes_its_challenge() {
    let get_evicted_state = async |script: &Script| {
        let cluster = &script.cluster;
        move_to_unrecorded_host_address(script).await;
        script.resume_on_host(1).await.unwrap();
        script.write_value(2).await;
        let name = cluster.get_machine(Node::Host(1)).name().to_owned();
        cluster.world().network().set_filter(move |message| {
            let is_request = !message.is_response && message.path != HostStream::PATH;
            (is_request && message.destination.name() == name).then_some(MessageAction::Drop)
        });
        for node in cluster.list_replicas() {
            cluster.kill_node(node);
            cluster.start_node(node);
            cluster.world().sleep(Duration::from_secs(3)).await;
        }
        script.client.evict_session(&script.id, script.get_session().await.epoch).await.unwrap();
        cluster.world().sleep(Duration::from_secs(60)).await;
        script.get_session().await.state
    };
    assert_result(None, get_evicted_state, SessionState::Idle);
}

#[test]
fn host_whose_address_no_replica_has_recorded_saves_after_a_challenge() {
    let count_remaining_challenges = async |script: &Script| {
        let cluster = &script.cluster;
        move_to_unrecorded_host_address(script).await;
        let count_challenges = || {
            cluster
                .get_wrong_store()
                .list_keys()
                .iter()
                .filter(|it| it.contains("/replicas/"))
                .count()
        };
        let copied_count = count_challenges();
        script.write_value(2).await;
        script.evict_session().await;
        get_settled_store_id(script).await;
        count_challenges() - copied_count
    };
    assert_result(None, count_remaining_challenges, 0);
}

#[test]
fn kept_snapshot_that_only_the_former_bucket_has_is_not_recorded() {
    let is_first_snapshot_kept = async |script: &Script| {
        let (cluster, host) = (&script.cluster, Node::Host(1));
        script.create_idle_session(1).await;
        let first_id = script.get_session().await.saved_snapshot.unwrap().id;
        store_snapshot_after_copy(script, true).await;
        cluster.cut_power(host);
        for node in cluster.list_servers() {
            cluster.set_wrong_store(node, true);
        }
        cluster.list_replicas().chain([host]).for_each(|node| cluster.start_node(node));
        cluster.open_timeline().await;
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
}

#[test]
fn move_without_a_seal_ends_no_eviction_until_the_timeline_is_abandoned() {
    for is_host_moved in [false, true] {
        let get_evicted_state = async |script: &Script| {
            let cluster = &script.cluster;
            script.create_idle_session(1).await;
            script.resume_on_host(1).await.unwrap();
            script.write_value(2).await;
            cluster.list_servers().for_each(|node| cluster.kill_node(node));
            cluster.copy_store();
            for node in cluster.list_servers() {
                cluster.set_wrong_store(node, is_host_moved || node != Node::Host(1));
                cluster.start_node(node);
            }
            script.client.evict_session(&script.id, script.get_session().await.epoch).await.ok();
            let timeline = get_settled_store_id(script).await;
            let state = script.get_session().await.state;
            if state == SessionState::Evicting {
                let error = script.client.seal_timeline(timeline).await.unwrap_err();
                assert!(error.to_string().contains("is not sealed"), "{error}");
                cluster.set_wrong_store(Node::Host(1), true);
                script.client.abandon_timeline(timeline).await.unwrap();
                script.wait_for_session_state(SessionState::Idle).await;
                script.resume_on_host(2).await.unwrap();
                assert_eq!(script.read_value().await, 2);
            }
            state
        };
        assert_result(None, get_evicted_state, SessionState::Evicting);
        assert_result(Some("r15_move_keeps_store_id"), get_evicted_state, SessionState::Idle);
    }
}

#[test]
fn only_a_complete_copy_of_the_sealed_bucket_is_opened() {
    let list_refusals = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        cluster.copy_store();
        script.write_value(2).await;
        script.evict_session().await;
        let timeline = get_settled_store_id(script).await;
        cluster.seal_timeline().await;
        cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, true));
        let is_refused = async |cause| {
            let result = script.client.open_timeline_after(timeline).await;
            result.is_err_and(|error| error.to_string().contains(cause))
        };
        let without_seal = is_refused("lacks the seal").await;
        cluster.copy_store();
        cluster.get_wrong_store().remove_object(&script.find_key(|key| key.ends_with(".manifest")));
        let without_manifest = is_refused("lacks the saved snapshot of session s").await;
        cluster.copy_store();
        script.client.open_timeline_after(timeline).await.unwrap();
        assert_eq!(script.read_value().await, 2);
        [without_seal, without_manifest]
    };
    assert_result(None, list_refusals, [true; 2]);
}

#[test]
fn sealed_cluster_serves_guests_and_saves_once_its_own_bucket_is_opened() {
    let read_resumed_value = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        cluster.seal_timeline().await;
        let epoch = script.resume_on_host(1).await.unwrap().epoch;
        script.write_value(2).await;
        script.client.evict_session(&script.id, epoch).await.ok();
        get_settled_store_id(script).await;
        assert_eq!(script.get_session().await.state, SessionState::Evicting);
        cluster.open_timeline().await;
        script.wait_for_session_state(SessionState::Idle).await;
        script.resume_on_host(2).await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_resumed_value, 2);
}

#[test]
fn one_replica_cannot_bind_the_former_bucket_again() {
    let is_id_kept = async |script: &Script| {
        move_bucket(script).await;
        let id = get_settled_store_id(script).await;
        script.cluster.set_wrong_store(Node::Replica(3), false);
        script.cluster.restart_with_abandoned_timeline(Node::Replica(3), Some(id));
        get_settled_store_id(script).await == id
    };
    assert_result(None, is_id_kept, true);
}

#[test]
fn acceptance_binds_one_empty_store_also_across_restarts() {
    let list_generations = async |script: &Script| {
        let (cluster, mut generations) = (&script.cluster, Vec::new());
        let mut flag = None;
        // Each round loses the store, and then restarts a replica with a new flag, not at all, or with the same.
        for is_flag_new in [Some(true), None, Some(false), Some(true)] {
            let store = cluster.store();
            store.list_keys().iter().for_each(|key| drop(store.remove_object(key)));
            if let Some(is_flag_new) = is_flag_new {
                flag = if is_flag_new { cluster.get_timeline() } else { flag };
                cluster.restart_with_abandoned_timeline(Node::Replica(1), flag);
            }
            generations.push(get_settled_store_id(script).await.generation.0);
        }
        generations
    };
    assert_result(None, list_generations, vec![1, 1, 1, 2]);
}

#[test]
fn snapshot_that_an_accepted_empty_store_lacks_is_uploaded_again() {
    let read_resumed_value = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        store_snapshot_after_copy(script, false).await;
        cluster.store().list_keys().iter().for_each(|key| drop(cluster.store().remove_object(key)));
        let (network, host) = (cluster.world().network(), cluster.get_machine(Node::Host(1)));
        for replica in cluster.list_replicas() {
            network.partition(host, cluster.get_machine(replica));
            cluster.restart_with_abandoned_timeline(replica, cluster.get_timeline());
        }
        script.wait_for_state(|state| state.store_id().is_some_and(|id| id.generation.0 > 0)).await;
        network.heal();
        cluster.world().sleep(SETTLE_TIME).await;
        script.resume_on_host(2).await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_resumed_value, 2);
}

#[test]
fn host_with_a_copy_fails_the_verification_of_a_roll() {
    let find_problems = async |script: &Script| {
        let (cluster, id) = (&script.cluster, script.cluster.get_host_id(1));
        script.create_idle_session(1).await;
        copy_store(cluster);
        let mut has_problems = Vec::new();
        for uses_copy in [true, false] {
            cluster.set_wrong_store(Node::Host(1), uses_copy);
            cluster.world().sleep(Duration::from_secs(10)).await;
            has_problems.push(script.client.verify_host(&id).await.unwrap().problem.is_some());
        }
        has_problems
    };
    assert_result(None, find_problems, vec![true, false]);
}
