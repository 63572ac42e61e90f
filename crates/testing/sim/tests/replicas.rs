//! A replica's start, and the bound on the records that it keeps.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use futures::StreamExt;
use sandplane_client::Device;
use sandplane_lifecycle::{SessionId, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::CreateSession;
use sandplane_runtime::Body;
use sandplane_sim::{Cluster, ClusterConfig, ClusterSimulation, Node, RunOptions};

const SECOND: Duration = Duration::from_secs(1);
const RETENTION: Duration = Duration::from_secs(10);

fn run_cluster(planted_bug: Option<&str>, steps: impl AsyncFnOnce(&Cluster)) {
    run_cluster_with_retention(RETENTION, planted_bug, steps);
}

fn run_cluster_with_retention(
    deleted_retention: Duration,
    planted_bug: Option<&str>,
    steps: impl AsyncFnOnce(&Cluster),
) {
    let config = ClusterConfig { host_count: 1, deleted_retention, ..ClusterConfig::default() };
    let options = RunOptions { planted_bug: planted_bug.map(Into::into), ..RunOptions::default() };
    let report = ClusterSimulation::new(0, config, &options).unwrap().run(async |cluster| {
        cluster.wait_until_ready(60 * SECOND).await;
        steps(cluster).await;
    });
    assert!(report.violations.is_empty() || planted_bug.is_some(), "{:?}", report.violations);
}

fn create_request(name: &str) -> CreateSession {
    let (id, size): (SessionId, _) = (name.parse().unwrap(), Some(1 << 20));
    CreateSession { memory_bytes: size, disk_bytes: size, ..CreateSession::new(id) }
}

/// Returns whether a late copy of a create request is refused after its session's record is gone.
fn is_late_creation_refused(planted_bug: Option<&str>) -> bool {
    let mut is_refused = false;
    run_cluster(planted_bug, async |cluster| {
        let client = cluster.create_client(cluster.client_runtime());
        let (request, kept_request) = (create_request("deleted"), create_request("kept"));
        let session = client.create_session(&request).await.unwrap();
        client.open_guest(&request.id).write(Device::Disk, 0, "data".into()).await.unwrap();
        client.checkpoint_session(&request.id, session.epoch).await.unwrap();
        client.delete_session(&request.id, None).await.unwrap();
        cluster.world().sleep(RETENTION - SECOND).await;
        assert_eq!(client.get_session(&request.id).await.unwrap().state, SessionState::Dead);
        cluster.world().sleep(RETENTION + 2 * SECOND).await;
        assert_eq!(cluster.read_committed_state(|state| state.get_record(&request.id)), None);
        let error = client.get_session(&request.id).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::NotFound));

        assert!(client.create_session(&kept_request).await.unwrap().epoch > session.epoch);
        let result = client.create_session(&request).await;
        is_refused = result.is_err_and(|error| error.code() == Some(ErrorCode::SessionDead));
    });
    is_refused
}

#[test]
fn steps_of_the_wall_clocks_do_not_shorten_the_retention_of_a_record() {
    run_cluster(None, async |cluster| {
        let (client, request) =
            (cluster.create_client(cluster.client_runtime()), create_request("deleted"));
        client.create_session(&request).await.unwrap();
        client.delete_session(&request.id, None).await.unwrap();
        for minutes in [-10, 10, 10] {
            for node in cluster.list_replicas() {
                cluster.get_machine(node).step_wall_clock(jiff::SignedDuration::from_mins(minutes));
            }
            cluster.world().sleep(RETENTION * 3 / 10).await;
            assert_eq!(client.get_session(&request.id).await.unwrap().state, SessionState::Dead);
        }
        cluster.world().sleep(RETENTION * 6 / 5).await;
        assert_eq!(cluster.read_committed_state(|state| state.get_record(&request.id)), None);
    });
}

#[test]
fn record_of_a_deleted_session_is_removed_and_its_id_stays_taken() {
    assert!(is_late_creation_refused(None));
    assert!(!is_late_creation_refused(Some("r7_ignores_tombstone")));
}

#[test]
fn applied_delete_is_not_refused_when_its_replica_lags_behind_the_removal() {
    run_cluster_with_retention(SECOND / 4, None, async |cluster| {
        let (runtime, config) = (cluster.client_runtime(), cluster.create_client_config());
        let creation = create_request("deleted");
        cluster.create_client(runtime.clone()).create_session(&creation).await.unwrap();
        let (world, follower) = (cluster.world(), cluster.resolve_node(Node::Follower(1)));
        let (network, host) = (world.network(), cluster.get_machine(Node::Host(1)));
        // The delete commits, and then waits for the host.
        network.set_isolated(host, true);
        let request = http::Request::delete(format!("{}/v1/sessions/deleted", follower.to_url()))
            .header(http::header::AUTHORIZATION, config.api_token.to_header_value());
        let delay_follower = async {
            world.sleep(SECOND / 10).await;
            for peer in cluster.list_replicas().filter(|&node| node != follower) {
                network.partition(cluster.get_machine(follower), cluster.get_machine(peer));
            }
            // The append streams time out, so the follower gets all later entries in one append.
            world.sleep(3 * SECOND / 2).await;
            network.set_isolated(host, false);
            while cluster.read_committed_state(|state| state.get_record(&creation.id)).is_some() {
                world.sleep(SECOND / 10).await;
            }
            network.heal();
        };
        let (response, ()) =
            futures::join!(runtime.send(request.body(Body::empty()).unwrap()), delay_follower);
        let response = response.unwrap();
        assert_eq!(response.status(), ErrorCode::Unavailable.status());
        let body = response.into_body().into_data_stream().next().await.unwrap().unwrap();
        assert!(String::from_utf8_lossy(&body).contains("removed during the request"), "{body:?}");
    });
}

#[test]
fn replica_that_has_not_caught_up_refuses_at_once() {
    run_cluster(None, async |cluster| {
        // The first replica needs the floor of the second.
        cluster.list_replicas().take(2).for_each(|node| cluster.kill_node(node));
        cluster.start_node(Node::Replica(1));
        cluster.world().sleep(2 * SECOND).await;
        let (runtime, config) = (cluster.client_runtime(), cluster.create_client_config());
        let request = http::Request::get(format!("{}/v1/sessions", config.coordinator_urls[0]))
            .header(http::header::AUTHORIZATION, config.api_token.to_header_value());
        let response =
            runtime.timeout(SECOND / 20, runtime.send(request.body(Body::empty()).unwrap()));
        assert_eq!(response.await.unwrap().unwrap().status(), ErrorCode::Unavailable.status());
    });
}

#[test]
fn id_with_a_tombstone_stays_taken_after_a_restore_from_an_older_backup() {
    run_cluster(None, async |cluster| {
        let client = cluster.create_client(cluster.client_runtime());
        let (backup, request) = (client.export_backup().await.unwrap(), create_request("deleted"));
        client.create_session(&request).await.unwrap();
        client.delete_session(&request.id, None).await.unwrap();
        cluster.world().sleep(3 * RETENTION).await;
        assert_eq!(cluster.read_committed_state(|state| state.get_record(&request.id)), None);

        cluster.restore_backup(backup);
        cluster.wait_until_ready(600 * SECOND).await;
        let error = client.create_session(&request).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::SessionDead));
        client.create_session(&create_request("new")).await.unwrap();
    });
}
