//! The objects and records of deleted sessions go away under faults.

use std::time::Duration;

use futures::StreamExt;
use sandplane_coordinator::create_empty_backup;
use sandplane_lifecycle::{HostState, SessionState};
use sandplane_protocol::api::CreateSession;
use sandplane_runtime::Body;
use sandplane_sim::Node;

use crate::support::{RETENTION, Script, assert_result, run_script_with_sweep_interval};

const SECOND: Duration = Duration::from_secs(1);

fn has_objects(script: &Script) -> bool {
    script.cluster.store().list_keys().iter().any(|key| key.contains("/sessions/"))
}

fn has_record(script: &Script) -> bool {
    script.cluster.read_committed_state(|state| state.get_record(&script.id).is_some())
}

async fn create_and_delete_session(script: &Script) {
    script.create_idle_session(1).await;
    script.client.delete_session(&script.id, None).await.unwrap();
}

#[test]
fn deleted_data_is_collected_whichever_replica_is_down() {
    for number in 1..=3 {
        let is_data_kept = async |script: &Script| {
            script.create_idle_session(1).await;
            script.cluster.kill_node(Node::Replica(number));
            script.client.delete_session(&script.id, None).await.unwrap();
            script.cluster.world().sleep(15 * SECOND).await;
            has_objects(script)
        };
        assert_result(None, is_data_kept, false);
    }
}

#[test]
fn object_that_arrives_after_the_removal_is_collected() {
    let is_data_kept = async |script: &Script| {
        let (store, world) = (script.cluster.store(), script.cluster.world());
        script.create_idle_session(1).await;
        let key = script.find_key(|key| key.ends_with(".pack"));
        let data = store.get_object(&key).unwrap();
        script.client.delete_session(&script.id, None).await.unwrap();
        world.sleep(2 * RETENTION).await;
        assert!(!has_record(script) && !has_objects(script));
        store.insert_object(&key, data);
        world.sleep(script.cluster.config().sweep_interval + 15 * SECOND).await;
        has_objects(script)
    };
    assert_result(None, is_data_kept, false);
}

#[test]
fn record_is_removed_although_the_replicas_keep_restarting() {
    let is_record_kept = async |script: &Script| {
        create_and_delete_session(script).await;
        for node in script.cluster.list_replicas().collect::<Vec<_>>().repeat(4) {
            script.cluster.kill_node(node);
            script.cluster.start_node(node);
            script.cluster.world().sleep(RETENTION / 4).await;
        }
        has_record(script)
    };
    assert_result(None, is_record_kept, false);
}

#[test]
fn record_of_a_failed_create_is_removed_and_frees_its_id() {
    let is_record_kept = async |script: &Script| {
        let (cluster, hosts) = (&script.cluster, [Node::Host(1), Node::Host(2)]);
        hosts.iter().for_each(|&host| cluster.set_paused(host, true, false));
        let request = CreateSession::new(script.id.clone());
        script.client.create_session(&request).await.unwrap_err();
        hosts.iter().for_each(|&host| cluster.set_paused(host, false, false));
        let epoch =
            cluster.read_committed_state(|state| state.get_record(&script.id).unwrap().epoch());
        cluster.world().sleep(3 * RETENTION).await;
        let is_record_kept = has_record(script);
        assert!(script.client.create_session(&request).await.unwrap().epoch > epoch);
        is_record_kept
    };
    assert_result(None, is_record_kept, false);
}

#[test]
fn host_that_missed_a_removal_destroys_the_vm_when_it_returns() {
    let count_vms = async |script: &Script| {
        let (cluster, id) = (&script.cluster, script.cluster.get_host_id(1));
        script.create_idle_session(1).await;
        script.resume_on_host(1).await.unwrap();
        let (network, machine) = (cluster.world().network(), cluster.get_machine(Node::Host(1)));
        network.set_isolated(machine, true);
        cluster.world().sleep(cluster.config().timeouts.host_lost_timeout).await;
        script
            .wait_for_state(|state| state.get_host(&id).unwrap().state() == HostState::Lost)
            .await;
        script.client.delete_session(&script.id, None).await.unwrap();
        cluster.world().sleep(2 * RETENTION).await;
        assert!(!has_record(script));
        network.set_isolated(machine, false);
        cluster.world().sleep(RETENTION).await;
        cluster.get_vms(1).get_vms().len()
    };
    assert_result(None, count_vms, 0);
    assert_result(Some("r7_removal_skips_fence"), count_vms, 1);
}

#[test]
fn failing_collection_is_counted() {
    let is_counted = async |script: &Script| {
        let cluster = &script.cluster;
        create_and_delete_session(script).await;
        cluster.store().set_available(false);
        cluster.world().sleep(RETENTION + RETENTION / 4).await;
        let mut is_counted = false;
        for node in cluster.list_replicas() {
            let request = http::Request::get(format!("{}/metrics", node.to_url())).header(
                http::header::AUTHORIZATION,
                cluster.create_client_config().api_token.to_header_value(),
            );
            let response =
                cluster.client_runtime().send(request.body(Body::empty()).unwrap()).await;
            let body =
                response.unwrap().into_body().into_data_stream().next().await.unwrap().unwrap();
            let text = String::from_utf8_lossy(&body);
            let count =
                text.lines().find_map(|it| it.strip_prefix("sandplane_collection_failures_total "));
            is_counted |= count.unwrap() != "0";
        }
        is_counted
    };
    assert_result(None, is_counted, true);
}

#[test]
fn unregistered_uploads_of_a_registered_template_are_swept_unless_the_cluster_was_imported() {
    for (is_restored, is_imported) in [(false, false), (true, false), (false, true)] {
        let count_objects = async |script: &Script| {
            let count_after_sweeps = async || {
                script.cluster.world().sleep(3 * script.cluster.config().sweep_interval).await;
                let keys = script.cluster.store().list_keys();
                [1, 2]
                    .map(|id| keys.iter().filter(|it| it.contains(&format!("/{id:016x}/"))).count())
            };
            let backup = script.client.export_backup().await.unwrap();
            let template = script.upload_template(1).await;
            if is_restored {
                script.restore_backup(backup).await;
            } else if is_imported {
                script.import_backup(backup).await;
            }
            script.upload_template(2).await;
            let unregistered_counts = count_after_sweeps().await;
            script.client.register_template(&template).await.unwrap();
            // The other upload could still become a later build, so it must first stay idle.
            script.cluster.world().sleep(24 * script.cluster.config().sweep_interval).await;
            (unregistered_counts, count_after_sweeps().await)
        };
        for counts in run_script_with_sweep_interval(None, 10 * SECOND, count_objects) {
            assert_eq!(counts, ([2, 2], [2, if is_imported { 2 } else { 0 }]));
        }
    }
}

/// Returns the number of objects of upload `upload_id` after `sweep_count` sweep intervals.
async fn count_upload_objects(script: &Script, upload_id: u64, sweep_count: u32) -> usize {
    script.cluster.world().sleep(sweep_count * script.cluster.config().sweep_interval).await;
    let keys = script.cluster.store().list_keys();
    keys.iter().filter(|it| it.contains(&format!("/{upload_id:016x}/"))).count()
}

#[test]
fn idle_upload_of_an_unregistered_name_is_deleted_and_can_never_be_registered() {
    for is_restored in [false, true] {
        let register_late = async |script: &Script| {
            let backup = script.client.export_backup().await.unwrap();
            let template = script.upload_template(1).await;
            let early_count = count_upload_objects(script, 1, 22).await;
            let late_count = count_upload_objects(script, 1, 3).await;
            if is_restored {
                script.restore_backup(backup).await;
            }
            let error = script.client.register_template(&template).await.unwrap_err();
            assert!(error.to_string().contains("build the template again"), "{error}");
            script.client.register_template(&script.upload_template(2).await).await.unwrap();
            [early_count, late_count, count_upload_objects(script, 2, 25).await]
        };
        for counts in run_script_with_sweep_interval(None, 10 * SECOND, register_late) {
            assert_eq!(counts, [2, 0, 2]);
        }
    }
}

/// The upload is in two listings, but has a new object in the second.
#[test]
fn upload_that_grows_is_kept() {
    let register_late = async |script: &Script| {
        script.upload_template(1).await;
        let key = script.find_key(|it| it.ends_with(".pack"));
        count_upload_objects(script, 1, 13).await;
        let store = script.cluster.store().connect(script.cluster.get_machine(Node::Clients));
        let (directory, _) = key.rsplit_once('/').unwrap();
        store.put(&format!("{directory}/{:032x}.pack", 1), "pack".into()).await.unwrap();
        count_upload_objects(script, 1, 12).await;
        script.register_template().await;
        count_upload_objects(script, 1, 25).await
    };
    for count in run_script_with_sweep_interval(None, 10 * SECOND, register_late) {
        assert_eq!(count, 3);
    }
}

#[test]
fn resume_with_an_epoch_in_its_query_is_refused() {
    let send_resume = async |script: &Script| {
        script.create_idle_session(1).await;
        let config = script.cluster.create_client_config();
        let url = format!("{}/v1/sessions/s/resume?epoch=0", config.coordinator_urls[0]);
        let request = http::Request::post(url)
            .header("authorization", config.api_token.to_header_value())
            .body(sandplane_runtime::Body::empty());
        let response = script.cluster.client_runtime().send(request.unwrap()).await.unwrap();
        (response.status().as_u16(), script.get_session().await.state)
    };
    assert_result(None, send_resume, (400, SessionState::Idle));
}

#[test]
fn delete_with_an_epoch_in_its_body_is_refused() {
    let send_delete = async |script: &Script| {
        script.create_idle_session(1).await;
        let config = script.cluster.create_client_config();
        let request =
            http::Request::delete(format!("{}/v1/sessions/s", config.coordinator_urls[0]))
                .header("authorization", config.api_token.to_header_value())
                .body(sandplane_runtime::Body::from(r#"{"epoch": 0}"#));
        let response = script.cluster.client_runtime().send(request.unwrap()).await.unwrap();
        (response.status().as_u16(), script.get_session().await.dead_reason)
    };
    assert_result(None, send_delete, (400, None));
}

#[test]
fn waiting_recovery_commits_no_collection() {
    let count_commands = async |script: &Script| {
        let cluster = &script.cluster;
        for replica in cluster.list_replicas() {
            cluster.store().set_deletes_denied(cluster.get_machine(replica), true);
        }
        script.create_idle_session(1).await;
        script.client.delete_session(&script.id, None).await.unwrap();
        cluster.set_paused(Node::Host(1), true, false);
        cluster.restore_backup(create_empty_backup(
            cluster.read_committed_state(|state| state.id().cloned()).unwrap(),
        ));
        let wait_and_get_index = async || {
            script.get_recovery_message().await;
            let replicas = script.client.get_overview().await.unwrap().replicas;
            replicas[0].status.unwrap().applied_index
        };
        let first_index = wait_and_get_index().await;
        wait_and_get_index().await - first_index
    };
    let counts = run_script_with_sweep_interval(None, 2 * SECOND, count_commands);
    assert!(counts.iter().all(|&count| count < 10), "{counts:?} commands in 20 s");
}
