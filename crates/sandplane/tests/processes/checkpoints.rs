//! Saving a session while it runs.

use std::collections::BTreeSet;
use std::time::Duration;

use bytesize::ByteSize;
use sandplane_client::Device;
use sandplane_lifecycle::{CheckpointPolicy, HostState, SessionState};
use sandplane_local_cluster::read_secret_file;
use sandplane_protocol::api::CreateSession;

use crate::support::{MIB, Sandbox, TestCluster, send_request, wait_until};

#[tokio::test]
async fn background_checkpoint_saves_the_writes_of_a_vm_that_crashes() {
    let idle_delay = Duration::from_millis(100);
    let policy = CheckpointPolicy { idle_delay, ..CheckpointPolicy::DISABLED };
    let cluster = TestCluster::start_with(|options| options.set_checkpoint_policy(policy)).await;
    let client = &cluster.client;
    let mut sandbox = Sandbox::create_empty(client, &Sandbox::create_request("idle")).await;
    sandbox.write(Device::Disk, 17, MIB).await;
    let saved = client.wait_for_session(&sandbox.id, |it| it.saved_snapshot.is_some()).await;
    assert_eq!(saved.unwrap().state, SessionState::Active);

    cluster.kill_vms(sandbox.get_host().as_str()).await.unwrap();
    assert!(sandbox.wait_for_state(SessionState::Idle).await.rollback_required);
    sandbox.accept_rollback().await;
    sandbox.verify().await;
}

#[tokio::test]
async fn drained_vm_serves_during_its_precopy_and_keeps_those_writes() {
    let cluster = TestCluster::start_with(|options| {
        options.host_settings.extend(toml::toml! { evict_on_drain = true });
        options.set_checkpoint_policy(CheckpointPolicy {
            precopy_rounds: 2,
            precopy_min_bytes: 1,
            ..CheckpointPolicy::DISABLED
        });
        // At this rate the first round takes longer than any test may run.
        options.store_profile.upload_bandwidth = Some(ByteSize::kb(20));
    })
    .await;
    let client = &cluster.client;
    let mut sandbox = Sandbox::create(client, "drained").await;
    let origin = sandbox.get_host();
    client.drain_host(&origin, client.get_host(&origin).await.unwrap().generation).await.unwrap();
    wait_until("the upload has started", async || cluster.get_uploaded_bytes().await > 10_000)
        .await;

    sandbox.guest = sandbox.open_bound_guest();
    sandbox.write(Device::Memory, 4096, 10_000).await;
    let session = sandbox.fetch_session().await;
    assert_eq!((session.state, session.saved_snapshot), (SessionState::Evicting, None));

    cluster.set_upload_bandwidth(None).await;
    client.wait_for_host_state(&origin, HostState::Drained).await.unwrap();
    let token = read_secret_file(&cluster.get_directory().join("secrets/metrics-token")).unwrap();
    let url = cluster.get_node(origin.as_str()).unwrap().url;
    let response = send_request(&url, "GET /metrics", Some(&token), "").await;
    let metrics = std::str::from_utf8(response.body()).unwrap();
    assert!(
        metrics.contains("sandplane_host_forced_eviction_pause_seconds_count 1\n"),
        "{metrics}"
    );
    sandbox.set_client(client);
    sandbox.resume(Some(&cluster.get_other_host(&origin))).await;
    sandbox.verify().await;
}

#[tokio::test]
async fn max_unsaved_age_saves_a_young_sandbox_and_its_rewritten_pages() {
    // Only the session's own bound can save it.
    let cluster = TestCluster::start_without_checkpoints(|_| {}).await;
    let request =
        CreateSession { max_unsaved_age_seconds: Some(1), ..Sandbox::create_request("busy") };
    let mut sandbox = Sandbox::create_empty(&cluster.client, &request).await;
    let mut snapshot_ids = BTreeSet::new();
    wait_until("four snapshots are saved", async || {
        sandbox.write(Device::Memory, 0, 4096).await;
        snapshot_ids.extend(sandbox.fetch_session().await.saved_snapshot.map(|saved| saved.id));
        snapshot_ids.len() == 4
    })
    .await;
    let host = sandbox.get_host();
    let incarnation = cluster.client.get_host(&host).await.unwrap().incarnation;
    let token = read_secret_file(&cluster.get_directory().join("secrets/metrics-token")).unwrap();
    let url = cluster.get_node(host.as_str()).unwrap().url;
    wait_until("the last write is saved", async || {
        let response = send_request(&url, "GET /metrics", Some(&token), "").await;
        String::from_utf8_lossy(response.body()).contains("host_unsaved_age_seconds 0.0\n")
    })
    .await;

    cluster.destroy_host(&host).await;
    wait_until("the loss is confirmed", async || {
        cluster.client.confirm_host_lost(&host, incarnation).await.is_ok()
    })
    .await;
    assert!(sandbox.wait_for_state(SessionState::Idle).await.rollback_required);
    sandbox.accept_rollback().await;
    sandbox.verify().await;
}

#[tokio::test]
async fn cli_sets_and_resets_max_unsaved_age() {
    let cluster = TestCluster::start().await;
    let read_setting = |arguments: &str| {
        let session = cluster.run_cli(&format!("session {arguments} --json")).expect_json();
        session["max_unsaved_age_seconds"].as_u64()
    };
    assert_eq!(read_setting("create s --memory 1MiB --disk 1MiB --max-unsaved-age 2m"), Some(120));
    assert_eq!(read_setting("set-max-unsaved-age s 0s"), Some(0));
    cluster.run_cli("session set-max-unsaved-age s 1500ms").expect_failure(2, &["whole number"]);
    cluster.run_cli("session set-max-unsaved-age s 9000h").expect_failure(2, &["365 days"]);
    assert_eq!(read_setting("set-max-unsaved-age s"), None);
}
