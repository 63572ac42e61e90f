//! Nodes that are killed, paused and restarted.

use std::fs;

use bytesize::ByteSize;
use sandplane_client::Device;
use sandplane_lifecycle::{DeadReason, EventCause, HostState, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::ResumeSession;

use crate::support::{
    MIB, SECOND, Sandbox, TestCluster, assert_fenced, assert_refused, wait_until,
};

#[tokio::test]
async fn restarted_agent_adopts_its_vms_and_finishes_their_uploads() {
    let cluster = TestCluster::start().await;
    let mut sandbox = Sandbox::create(&cluster.client, "adopted").await;
    let host = sandbox.get_host();
    let vm_pids = cluster.list_vm_pids(&host);
    let incarnation = cluster.client.get_host(&host).await.unwrap().incarnation;

    assert!(cluster.terminate_node(host.as_str()).await.unwrap().success());
    assert_eq!(cluster.list_vm_pids(&host), vm_pids);
    cluster.restart_and_wait(host.as_str()).await;
    assert!(cluster.client.get_host(&host).await.unwrap().incarnation > incarnation);
    sandbox.write(Device::Disk, 0, 100).await;
    sandbox.verify().await;

    // The agent saves an adopted VM at once, so the eviction needs new data.
    sandbox.checkpoint().await;
    cluster.set_upload_bandwidth(Some(ByteSize::kb(20))).await;
    let min_bytes = cluster.get_uploaded_bytes().await + 10_000;
    sandbox.write(Device::Memory, 0, MIB).await;
    sandbox.write(Device::Disk, 0, 2 * MIB).await;
    sandbox.start_eviction().await;
    wait_until("the upload has started", async || cluster.get_uploaded_bytes().await > min_bytes)
        .await;
    cluster.kill_node(host.as_str()).await.unwrap();
    assert_eq!(cluster.list_vm_pids(&host), vm_pids);
    cluster.set_upload_bandwidth(None).await;
    cluster.restart_and_wait(host.as_str()).await;
    sandbox.wait_for_state(SessionState::Idle).await;
    sandbox.resume(Some(&cluster.get_other_host(&host))).await;
    sandbox.verify().await;
}

#[tokio::test]
async fn calls_succeed_while_the_leader_is_killed_erased_or_paused() {
    let cluster = TestCluster::start().await;
    let mut sandbox = Sandbox::create(&cluster.client, "replicated").await;
    let leader = cluster.find_leader().await;
    cluster.kill_node(&leader).await.unwrap();
    sandbox.evict().await;
    sandbox.verify().await;

    fs::remove_dir_all(cluster.get_node(&leader).unwrap().data_dir).unwrap();
    cluster.restart_and_wait(&leader).await;
    // The quorum now needs the replica that was erased, and the client has to hedge.
    let paused = ["1", "2", "3"].into_iter().find(|id| *id != leader).unwrap();
    cluster.pause_node(paused).unwrap();
    sandbox.set_client(cluster.client());
    sandbox.write(Device::Memory, 0, 100).await;
    sandbox.checkpoint().await;
    sandbox.verify().await;
    cluster.continue_node(paused).unwrap();
    assert!(cluster.terminate_node(paused).await.unwrap().success());
}

#[tokio::test]
async fn guest_is_served_without_coordinators_and_state_survives_their_restart() {
    // A checkpoint would change `saved_snapshot` of a session that must be unchanged.
    let cluster = TestCluster::start_without_checkpoints(|_| {}).await;
    let mut sandbox = Sandbox::create(&cluster.client, "unattended").await;
    for id in ["1", "2", "3"] {
        cluster.kill_node(id).await.unwrap();
    }
    sandbox.write(Device::Disk, 0, MIB).await;
    sandbox.verify().await;
    for id in ["1", "2", "3"] {
        cluster.restart_node(id).unwrap();
    }
    assert_eq!(sandbox.fetch_session().await, sandbox.session);
    sandbox.evict().await;
    sandbox.verify().await;
}

#[tokio::test]
async fn eviction_outlasts_a_restart_of_the_store() {
    let cluster = TestCluster::start().await;
    let sandbox = Sandbox::create(&cluster.client, "retried").await;
    cluster.kill_node("store").await.unwrap();
    sandbox.start_eviction().await;
    tokio::time::sleep(SECOND / 2).await;
    assert_eq!(sandbox.fetch_session().await.state, SessionState::Evicting);
    cluster.restart_and_wait("store").await;
    sandbox.wait_for_state(SessionState::Idle).await;
    sandbox.verify().await;
}

/// Returns a session whose host is paused past its lease, and its contents at its last checkpoint.
async fn create_unreachable_session() -> (TestCluster, Sandbox, Sandbox) {
    // The last write must be unsaved when the lease expires.
    let cluster =
        TestCluster::start_without_checkpoints(|it| it.timeouts.lease_duration = 4 * SECOND).await;
    let mut sandbox = Sandbox::create(&cluster.client, "silent").await;
    assert_eq!(sandbox.checkpoint().await.state, SessionState::Active);
    let saved = sandbox.clone();
    sandbox.write(Device::Disk, 0, MIB).await;
    cluster.pause_node(sandbox.get_host().as_str()).unwrap();
    let session = sandbox.wait_for_state(SessionState::Unreachable).await;
    assert_eq!(session.binding, None);
    assert_refused(
        cluster.client.open_guest(&sandbox.id).get_status().await,
        ErrorCode::RollbackRequired,
    );
    assert_refused(
        cluster.client.open_proxied_guest(&sandbox.id).get_status().await,
        ErrorCode::RollbackRequired,
    );
    (cluster, sandbox, saved)
}

#[tokio::test]
async fn host_that_returns_after_its_lease_expired_has_lost_nothing() {
    let (cluster, sandbox, _) = create_unreachable_session().await;
    cluster.continue_node(sandbox.get_host().as_str()).unwrap();
    let session = sandbox.wait_for_state(SessionState::Active).await;
    assert_eq!((session.host, session.rollback_count), (Some(sandbox.get_host()), 0));
    sandbox.verify().await;
}

#[tokio::test]
async fn requested_rollback_restores_the_checkpoint_and_fences_the_old_vm() {
    let (cluster, sandbox, mut saved) = create_unreachable_session().await;
    let origin = sandbox.get_host();
    let request = ResumeSession { allow_rollback: true, epoch: None, ..Default::default() };
    assert_refused(
        cluster.client.resume_session(&saved.id, &request).await,
        ErrorCode::RollbackRequired,
    );
    let request = ResumeSession { epoch: Some(saved.fetch_session().await.epoch), ..request };
    // The second call is a late duplicate.
    for _ in 0..2 {
        saved.resume_with(request.clone()).await;
        assert_eq!(saved.session.rollback_count, 1);
    }
    assert_eq!(cluster.list_vm_pids(&origin).len(), 1);

    cluster.continue_node(origin.as_str()).unwrap();
    assert_fenced(sandbox.open_bound_guest().get_status().await);
    wait_until("the old VM is destroyed", async || cluster.list_vm_pids(&origin).is_empty()).await;
    saved.verify().await;
}

#[tokio::test]
async fn confirming_a_lost_host_settles_its_sessions() {
    // Session `unsaved` must have no snapshot.
    let cluster = TestCluster::start_without_checkpoints(|options| {
        options.host_count = 1;
        options.timeouts.suspect_timeout = 3 * SECOND;
    })
    .await;
    let client = &cluster.client;
    let [saved, unsaved] =
        [Sandbox::create(client, "saved").await, Sandbox::create(client, "unsaved").await];
    saved.checkpoint().await;
    let host = client.get_host(&saved.get_host()).await.unwrap();
    assert_refused(
        client.confirm_host_lost(&host.id, host.incarnation).await,
        ErrorCode::InvalidState,
    );

    cluster.destroy_host(&host.id).await;
    client.wait_for_host_state(&host.id, HostState::Suspect).await.unwrap();
    let command =
        format!("fleet confirm-lost {} --incarnation {} --json", host.id, host.incarnation);
    assert_eq!(cluster.run_cli(&command).expect_json()["state"], "lost");
    assert!(saved.wait_for_state(SessionState::Idle).await.rollback_required);
    assert_eq!(
        unsaved.wait_for_state(SessionState::Dead).await.dead_reason,
        Some(DeadReason::HostLost)
    );
    let report = cluster.run_cli("fleet verify --json").expect_json();
    assert_eq!((&report["snapshot_count"], &report["host_count"]), (&1.into(), &0.into()));

    cluster.restart_and_wait(host.id.as_str()).await;
    cluster.run_cli("session resume saved").expect_failure(1, &["--allow-rollback"]);
    let resumed = cluster.run_cli("session resume saved --allow-rollback --json").expect_json();
    assert_eq!(resumed["rollback_count"], 1);
    saved.verify().await;
}

#[tokio::test]
async fn killed_vm_requires_a_rollback_or_is_dead() {
    // Session `unsaved` must have no snapshot.
    let cluster = TestCluster::start_without_checkpoints(|options| options.host_count = 1).await;
    let client = &cluster.client;
    let [saved, unsaved] =
        [Sandbox::create(client, "saved").await, Sandbox::create(client, "unsaved").await];
    saved.checkpoint().await;
    cluster.kill_vms(saved.get_host().as_str()).await.unwrap();
    assert!(saved.wait_for_state(SessionState::Idle).await.rollback_required);
    assert_refused(saved.guest.get_status().await, ErrorCode::RollbackRequired);
    assert_eq!(
        unsaved.wait_for_state(SessionState::Dead).await.dead_reason,
        Some(DeadReason::VmExited)
    );
}

/// A clone of the running host would read the same records.
#[tokio::test]
async fn reboot_ends_a_vm_only_after_its_lease() {
    let cluster = TestCluster::start_without_checkpoints(|options| {
        options.host_count = 1;
        options.timeouts.suspect_timeout = 4 * SECOND;
        options.timeouts.lease_duration = 8 * SECOND;
        options.timeouts.host_lost_timeout = 40 * SECOND;
    })
    .await;
    let mut sandbox = Sandbox::create(&cluster.client, "rebooted").await;
    sandbox.checkpoint().await;
    let host = cluster.get_node(sandbox.get_host().as_str()).unwrap();
    cluster.kill_node(&host.id).await.unwrap();
    cluster.kill_vms(&host.id).await.unwrap();
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    for entry in walkdir::WalkDir::new(&host.data_dir).into_iter().map(Result::unwrap) {
        if ["process.json", "agents.json"].iter().any(|name| entry.file_name() == *name) {
            let record = fs::read_to_string(entry.path()).unwrap();
            fs::write(entry.path(), record.replace(boot_id.trim(), "earlier")).unwrap();
        }
    }
    cluster.restart_node(&host.id).unwrap();

    assert!(sandbox.wait_for_state(SessionState::Idle).await.rollback_required);
    // Without the file, no agent recognizes a reboot.
    let has_machine_id = fs::read("/etc/machine-id").is_ok_and(|id| !id.trim_ascii().is_empty());
    let expected_cause = if has_machine_id { EventCause::VmExited } else { EventCause::HostLost };
    let mut events = Vec::new();
    wait_until("the history has the loss", async || {
        events = cluster.client.get_session_history(&sandbox.id).await.unwrap().events;
        events.iter().any(|event| event.cause == expected_cause)
    })
    .await;
    assert!(events.iter().any(|event| event.state == SessionState::Unreachable), "{events:?}");
    sandbox.accept_rollback().await;
    sandbox.verify().await;
}
