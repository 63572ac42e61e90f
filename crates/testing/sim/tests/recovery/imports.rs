//! What an import takes from the store, and what later recoveries make of its archive.

use std::time::Duration;

use bytes::Bytes;
use sandplane_lifecycle::{ClusterState, SessionState, TemplateName};
use sandplane_protocol::api::CreateSession;
use sandplane_sim::Node;

use crate::support::{Script, assert_result};

async fn wait_for_clients(script: &Script) {
    script.wait_for_state(|state| state.recovery_phase().is_none()).await;
}

/// Imports `backup`, and starts the agent of host `number` only after the loss of the replicas.
pub(crate) async fn import_with_host(script: &Script, backup: &Bytes, number: usize) {
    script.cluster.list_replicas().for_each(|node| script.cluster.kill_node(node));
    script.cluster.start_node(Node::Host(number));
    script.import_backup(backup.clone()).await;
}

/// Leaves the value 2 in a VM on host 1, whose agent is stopped, and writes the value 3 in the VM of a rollback
/// on host 2. Returns a backup from before both.
pub(crate) async fn write_in_two_vms(script: &Script) -> Bytes {
    script.create_idle_session(1).await;
    let backup = script.client.export_backup().await.unwrap();
    script.resume_on_host(1).await.unwrap();
    script.write_value(2).await;
    script.cluster.kill_node(Node::Host(1));
    script.import_backup(backup.clone()).await;
    script.accept_rollback().await.unwrap();
    script.write_value(3).await;
    backup
}

#[test]
fn import_registers_each_used_build_without_a_tag() {
    for has_earlier_build in [false, true] {
        let list_builds = async |script: &Script| {
            let (client, name): (_, TemplateName) = (&script.client, "base".parse().unwrap());
            if has_earlier_build {
                script.register_template().await;
            }
            let backup = client.export_backup().await.unwrap();
            client.register_template(&script.upload_template(2).await).await.unwrap();
            let request =
                CreateSession { template: Some(name), ..CreateSession::new(script.id.clone()) };
            client.create_session(&request).await.unwrap();
            script.evict_session().await;
            script.import_backup(backup).await;
            wait_for_clients(script).await;
            let builds = client.list_templates().await.unwrap().into_iter();
            Vec::from_iter(builds.map(|build| (build.upload_id, build.tags.len())))
        };
        let earlier_builds = Vec::from_iter(has_earlier_build.then_some((1, 1)));
        assert_result(None, list_builds, [earlier_builds, vec![(2, 0)]].concat());
        let wrong_build = if has_earlier_build { (1, 1) } else { (2, 1) };
        assert_result(Some("r14_import_names_build_by_template"), list_builds, vec![wrong_build]);
    }
}

#[test]
fn import_unregisters_a_build_without_a_manifest_unless_it_is_used() {
    for (is_used, expected_upload_ids) in [(false, vec![]), (true, vec![1])] {
        let list_upload_ids = async |script: &Script| {
            let (client, store) = (&script.client, script.cluster.store());
            let template = Some(script.register_template().await.name);
            if is_used {
                let request = CreateSession { template, ..CreateSession::new(script.id.clone()) };
                client.create_session(&request).await.unwrap();
                script.evict_session().await;
            }
            let backup = client.export_backup().await.unwrap();
            let is_manifest =
                |key: &String| key.contains("/templates/") && key.ends_with(".manifest");
            store.remove_object(&script.find_key(is_manifest));
            script.import_backup(backup).await;
            wait_for_clients(script).await;
            let builds = client.list_templates().await.unwrap().into_iter();
            let upload_ids = Vec::from_iter(builds.map(|build| build.upload_id));
            let build = client.register_template(&script.upload_template(2).await).await.unwrap();
            assert_eq!(build.tags.len(), 1);
            upload_ids
        };
        assert_result(None, list_upload_ids, expected_upload_ids);
    }
}

#[test]
fn position_from_before_an_import_does_not_outdate_the_bucket() {
    let is_recovered = async |script: &Script| {
        let (cluster, client) = (&script.cluster, &script.client);
        let first_backup = client.export_backup().await.unwrap();
        // Each replay raises the log's index, and the import returns to that of its backup.
        for _ in 0..2 {
            script.restore_backup(first_backup.clone()).await;
        }
        script.create_idle_session(1).await;
        cluster.world().sleep(Duration::from_secs(10)).await;
        let second_backup = client.export_backup().await.unwrap();
        cluster.kill_node(Node::Host(2));
        script.import_backup(first_backup).await;
        wait_for_clients(script).await;
        cluster.world().sleep(Duration::from_secs(10)).await;
        cluster.list_replicas().for_each(|node| cluster.cut_power(node));
        cluster.start_node(Node::Host(2));
        cluster.restore_backup(second_backup);
        cluster.world().sleep(Duration::from_secs(300)).await;
        cluster.read_committed_state(|state| state.recovery_phase().is_none())
    };
    assert_result(None, is_recovered, true);
    assert_result(Some("r29_position_ignores_import"), is_recovered, false);
}

#[test]
fn rollback_to_an_older_vm_is_confirmed_only_with_its_hint() {
    let read_value = async |script: &Script| {
        let (cluster, store) = (&script.cluster, script.cluster.store());
        let backup = write_in_two_vms(script).await;
        cluster.kill_node(Node::Host(2));

        // The older VM is never saved, so no manifest has the rollback.
        store.set_writes_denied(cluster.get_machine(Node::Host(1)), true);
        import_with_host(script, &backup, 1).await;
        script.wait_for_session_state(SessionState::Evicting).await;
        wait_for_clients(script).await;
        let interrupt_store = async {
            let is_unverified =
                |state: &ClusterState| state.get_session(&script.id).unwrap().is_unverified();
            while cluster.read_committed_state(is_unverified) {
                cluster.world().sleep(Duration::from_micros(100)).await;
            }
            store.set_unblocked_prefix("archive/");
            let set_blocked = |is_blocked| {
                cluster
                    .list_replicas()
                    .for_each(|node| store.set_blocked(cluster.get_machine(node), is_blocked));
            };
            set_blocked(true);
            cluster.world().sleep(Duration::from_secs(15)).await;
            set_blocked(false);
        };
        let write = async {
            script.accept_rollback().await.unwrap();
            script.write_value(4).await;
        };
        futures::future::join(interrupt_store, write).await;

        import_with_host(script, &backup, 2).await;
        cluster.world().sleep(Duration::from_secs(300)).await;
        store.set_writes_denied(cluster.get_machine(Node::Host(1)), false);
        script.accept_rollback().await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_value, 4);
    assert_result(Some("r14_rollback_precedes_hint"), read_value, 3);
}
