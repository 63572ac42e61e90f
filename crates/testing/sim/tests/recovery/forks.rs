//! Forks and named snapshots across the loss of the coordinators' state.

use std::time::Duration;

use sandplane_lifecycle::{SessionId, SnapshotName};
use sandplane_protocol::api::{CreateSession, CreateSnapshot, ForkSession, ResumeSession};
use sandplane_protocol::guest::Device;
use sandplane_runtime_sim::{MessageAction, ObjectDamage};
use sandplane_sim::host_messages::decode_reports;
use sandplane_sim::{ClusterConfig, ClusterSimulation, Node, RunOptions};

use crate::support::{RETENTION, Script, assert_result, run_script_with_config};

/// Forks the idle session `s`, whose first byte is 7, and deletes it. The child then saves a snapshot of
/// its own, which takes that byte from its parent's pack.
async fn replace_by_fork(script: &Script) -> SessionId {
    let (client, child): (_, SessionId) = (&script.client, "child".parse().unwrap());
    let request = ForkSession { ids: vec![child.clone()], ..ForkSession::default() };
    let epoch = client.fork_session(&script.id, &request).await.unwrap().sessions[0].epoch;
    client.delete_session(&script.id, None).await.unwrap();
    client.evict_session(&child, epoch).await.unwrap();
    client.wait_for_eviction(&child, epoch).await.unwrap();
    child
}

/// Waits for the recovery and for several sweeps.
async fn wait_for_sweeps(script: &Script) {
    script.cluster.world().sleep(15 * RETENTION + Duration::from_secs(300)).await;
}

async fn read_first_bytes(script: &Script, id: &SessionId) -> Option<u8> {
    let guest = script.client.open_guest(id);
    let memory = guest.read(Device::Memory, 0, 1).await.ok()?.data[0];
    Some(memory.max(guest.read(Device::Disk, 0, 1).await.ok()?.data[0]))
}

async fn read_after_rollback(script: &Script, id: &SessionId) -> Option<u8> {
    let epoch = Some(script.client.get_session(id).await.unwrap().epoch);
    let request = ResumeSession { allow_rollback: true, epoch, ..Default::default() };
    script.client.resume_session(id, &request).await.ok()?;
    read_first_bytes(script, id).await
}

#[test]
fn replay_keeps_a_fork_and_a_snapshot_that_the_backup_lacks() {
    let steps = async |script: &Script| {
        let (client, name): (_, SnapshotName) = (&script.client, "named".parse().unwrap());
        let backup = client.export_backup().await.unwrap();
        script.create_idle_session(7).await;
        client.create_snapshot(&script.id, CreateSnapshot::new(name.clone())).await.unwrap();
        let child = replace_by_fork(script).await;
        script.cluster.restore_backup(backup);
        wait_for_sweeps(script).await;
        let request =
            CreateSession { snapshot: Some(name), ..CreateSession::new("new".parse().unwrap()) };
        client.create_session(&request).await.unwrap();
        [read_first_bytes(script, &child).await, read_first_bytes(script, &request.id).await]
    };
    assert_result(None, steps, [Some(7); 2]);
}

#[test]
fn import_has_the_names_and_forks_that_were_confirmed_after_its_backup() {
    let steps = async |script: &Script| {
        let client = &script.client;
        let create_snapshot = async |name: &str| {
            let request =
                CreateSnapshot { replace: true, ..CreateSnapshot::new(name.parse().unwrap()) };
            client.create_snapshot(&script.id, request).await.unwrap();
        };
        script.create_idle_session(7).await;
        for name in ["kept", "replaced", "deleted"] {
            create_snapshot(name).await;
        }
        let backup = client.export_backup().await.unwrap();
        client.open_guest(&script.id).write(Device::Disk, 0, vec![8].into()).await.unwrap();
        for name in ["replaced", "added", "temporary"] {
            create_snapshot(name).await;
        }
        for name in ["deleted", "temporary"] {
            client.delete_snapshot(&name.parse().unwrap()).await.unwrap();
        }
        let ids = ["child", "removed"].map(|id| id.parse::<SessionId>().unwrap());
        let request = ForkSession { ids: ids.to_vec(), idle: true, ..ForkSession::default() };
        client.fork_session(&script.id, &request).await.unwrap();
        for id in [&ids[1], &script.id] {
            client.delete_session(id, None).await.unwrap();
        }
        // The second import finds the records of the first one's cluster too.
        for _ in 0..2 {
            script.cluster.import_backup(backup.clone());
            wait_for_sweeps(script).await;
        }
        let mut values = Vec::new();
        for name in ["kept", "replaced", "deleted", "added", "temporary"] {
            let id = format!("from-{name}").parse().unwrap();
            let request = CreateSession { snapshot: name.parse().ok(), ..CreateSession::new(id) };
            client.create_session(&request).await.ok();
            values.push(read_first_bytes(script, &request.id).await);
        }
        for id in &ids {
            let exists = client.get_session(id).await.is_ok();
            values.push(if exists { read_after_rollback(script, id).await } else { None });
        }
        values
    };
    assert_result(None, steps, vec![Some(7), Some(8), None, Some(8), None, Some(8), None]);
    let expected = vec![Some(7), Some(7), Some(7), None, None, None, None];
    assert_result(Some("r36_catalog_is_only_in_log"), steps, expected);
}

#[test]
fn import_revives_no_name_whose_delete_has_failed_in_a_store_outage() {
    // Without the restart the replica repeats its PUT. With it, the sweep does.
    for has_restart in [false, true] {
        let steps = async |script: &Script| {
            let (cluster, client, name) =
                (&script.cluster, &script.client, "named".parse::<SnapshotName>().unwrap());
            let set_store_blocked = |is_blocked| {
                for node in cluster.list_replicas() {
                    cluster.store().set_blocked(cluster.get_machine(node), is_blocked);
                }
            };
            script.create_idle_session(7).await;
            let backup = client.export_backup().await.unwrap();
            client.create_snapshot(&script.id, CreateSnapshot::new(name.clone())).await.unwrap();
            set_store_blocked(true);
            let delete = client.delete_snapshot(&name);
            cluster.client_runtime().timeout(Duration::from_secs(2), delete).await.unwrap_err();
            // Each attempt has failed by then.
            cluster.world().sleep(RETENTION).await;
            for node in cluster.list_replicas().filter(|_| has_restart) {
                cluster.kill_node(node);
                cluster.start_node(node);
            }
            set_store_blocked(false);
            cluster.world().sleep(if has_restart { 11 * RETENTION } else { RETENTION }).await;
            script.import_backup(backup).await;
            cluster.read_committed_state(|state| state.require_snapshot(&name).is_ok())
        };
        assert_result(None, steps, false);
    }
}

#[test]
fn sweep_leaves_one_record_of_a_name_and_none_of_a_deleted_fork() {
    let steps = async |script: &Script| {
        let (client, name): (_, SnapshotName) = (&script.client, "named".parse().unwrap());
        script.create_idle_session(7).await;
        client.create_snapshot(&script.id, CreateSnapshot::new(name.clone())).await.unwrap();
        client.delete_snapshot(&name).await.unwrap();
        let child = replace_by_fork(script).await;
        let count_records = async || {
            wait_for_sweeps(script).await;
            script
                .cluster
                .store()
                .list_keys()
                .iter()
                .filter(|key| key.contains("/catalog/"))
                .count()
        };
        let count_with_fork = count_records().await;
        client.delete_session(&child, None).await.unwrap();
        (count_with_fork, count_records().await)
    };
    assert_result(None, steps, (2, 1));
}

#[test]
fn import_keeps_the_packs_of_a_deleted_parent_whose_fork_it_does_not_know() {
    let steps = async |script: &Script| {
        script.create_idle_session(7).await;
        let backup = script.client.export_backup().await.unwrap();
        let child = replace_by_fork(script).await;
        script.cluster.remove_catalog_records();
        script.cluster.import_backup(backup);
        wait_for_sweeps(script).await;
        read_after_rollback(script, &child).await
    };
    assert_result(None, steps, Some(7));
    assert_result(Some("r35_import_forgets_lenders"), steps, None);
}

#[test]
fn import_keeps_the_cached_packs_of_a_deleted_parent_whose_fork_it_does_not_know() {
    let steps = async |script: &Script| {
        script.create_idle_session(7).await;
        let backup = script.client.export_backup().await.unwrap();
        let child = replace_by_fork(script).await;
        let key = script.find_key(|key| key.contains("/sessions/s/") && key.ends_with(".pack"));
        script.cluster.damage_object(&key, ObjectDamage::InvertedByte(10));
        script.cluster.remove_catalog_records();
        script.cluster.import_backup(backup);
        wait_for_sweeps(script).await;
        // This asks the host for a repair.
        script.client.verify_session(&child).await.ok();
        read_after_rollback(script, &child).await
    };
    let mut config = ClusterConfig { host_count: 1, ..ClusterConfig::default() };
    config.engine.pins_packs = true;
    // The fork's snapshot would otherwise copy the page into a working-set pack.
    (config.engine.working_set_bytes, config.engine.working_set_slack_bytes) = (0, 0);
    for (planted_bug, expected) in [(None, Some(7)), (Some("r30_purge_ignores_lender_mark"), None)]
    {
        assert_eq!(run_script_with_config(planted_bug, config.clone(), steps), [expected; 3]);
    }
}

#[test]
fn import_recovers_a_running_fork_without_a_snapshot_of_its_own() {
    for (is_vm_lost, planted_bug, expected) in [
        (false, None, Some(9)),
        (true, None, Some(7)),
        (true, Some("r35_adoption_forgets_inherited_snapshot"), None),
    ] {
        let steps = async |script: &Script| {
            let (client, cluster) = (&script.client, &script.cluster);
            let child: SessionId = "child".parse().unwrap();
            script.create_idle_session(7).await;
            let backup = client.export_backup().await.unwrap();
            let request = ForkSession { ids: vec![child.clone()], ..ForkSession::default() };
            client.fork_session(&script.id, &request).await.unwrap();
            client.delete_session(&script.id, None).await.unwrap();
            client.open_guest(&child).write(Device::Disk, 0, vec![9].into()).await.unwrap();
            let set_uploads_denied = |is_denied| {
                for host in [1, 2].map(Node::Host) {
                    cluster.store().set_writes_denied(cluster.get_machine(host), is_denied);
                }
            };
            set_uploads_denied(true);
            cluster.remove_catalog_records();
            script.import_backup(backup).await;
            script.wait_for_state(|state| state.get_session(&child).is_some()).await;
            for host in [1, 2].map(Node::Host).into_iter().filter(|_| is_vm_lost) {
                cluster.cut_power(host);
                cluster.start_node(host);
            }
            set_uploads_denied(false);
            wait_for_sweeps(script).await;
            read_after_rollback(script, &child).await
        };
        assert_result(planted_bug, steps, expected);
    }
}

#[test]
fn replay_may_drop_a_create_from_a_snapshot_whose_vm_never_ran() {
    let config = ClusterConfig { host_count: 1, ..ClusterConfig::default() };
    let simulation = ClusterSimulation::new(0, config, &RunOptions::default()).unwrap();
    let report = simulation.run(async |cluster| {
        cluster.wait_until_ready(RETENTION).await;
        cluster.create_client_engine().await;
        let (runtime, name): (_, SnapshotName) =
            (cluster.client_runtime(), "named".parse().unwrap());
        let client = &cluster.create_client(runtime.clone());
        let script =
            Script { cluster: cluster.clone(), client: client.clone(), id: "s".parse().unwrap() };
        let backup = client.export_backup().await.unwrap();
        script.create_idle_session(7).await;
        client.create_snapshot(&script.id, CreateSnapshot::new(name.clone())).await.unwrap();
        let request =
            CreateSession { snapshot: Some(name), ..CreateSession::new("new".parse().unwrap()) };
        cluster.world().network().set_filter(|message| {
            let reports = decode_reports(message)?;
            reports
                .iter()
                .any(|report| report.session.as_str() == "new")
                .then_some(MessageAction::Drop)
        });
        runtime.timeout(Duration::from_secs(1), client.create_session(&request)).await.unwrap_err();
        assert!(cluster.read_committed_state(|state| state.get_session(&request.id).is_some()));
        script.restore_backup(backup).await;
        cluster.world().network().set_filter(|_| None);
        client.create_session(&request).await.unwrap();
        assert_eq!(read_first_bytes(&script, &request.id).await, Some(7));
    });
    assert_eq!(report.violations, []);
}
