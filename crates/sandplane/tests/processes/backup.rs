//! Recovering from the loss or the rollback of all replicas.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use sandplane_client::Device;
use sandplane_lifecycle::{DeadReason, HostState, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::CreateSession;

use crate::support::{
    MIB, REPLICA_IDS, SECOND, Sandbox, TestCluster, assert_refused, copy_directory, generate_bytes,
    wait_until,
};

async fn start_cluster() -> TestCluster {
    // The recovery must find writes that are only in a VM.
    TestCluster::start_without_checkpoints(|options| options.timeouts.lease_duration = 4 * SECOND)
        .await
}

/// Replaces the state of all replicas with `backup.bin`, and waits for the end of the recovery.
async fn restore_backup(cluster: &TestCluster, running_hosts: &[&str]) {
    let file = cluster.get_directory().join("backup.bin");
    replace_replicas(cluster, "restore", file.to_str().unwrap()).await;
    finish_recovery(cluster, running_hosts).await;
}

async fn replace_replicas(cluster: &TestCluster, setting: &str, value: &str) {
    for id in REPLICA_IDS {
        cluster.kill_node(id).await.unwrap();
        fs::remove_dir_all(cluster.get_node(id).unwrap().data_dir).unwrap();
        cluster.set_node_setting(id, setting, value);
    }
    REPLICA_IDS.into_iter().for_each(|id| cluster.restart_node(id).unwrap());
}

async fn finish_recovery(cluster: &TestCluster, running_hosts: &[&str]) {
    restart_fenced_hosts(cluster, running_hosts).await;
    for id in REPLICA_IDS {
        cluster.wait_for_node(id).await.unwrap();
    }
}

/// Acts as the hosts' supervisor.
async fn restart_fenced_hosts(cluster: &TestCluster, hosts: &[&str]) {
    for id in hosts {
        wait_until("the fenced agent has exited", async || cluster.restart_node(id).is_ok()).await;
        assert!(cluster.read_log(id).contains("restored from a backup or lost data"));
    }
}

/// Checks that a session is refused until its rollback is accepted, and that nothing was lost.
async fn verify_recovered_session(sandbox: &mut Sandbox) {
    let previous = sandbox.session.clone();
    assert!(sandbox.wait_for_state(SessionState::Idle).await.rollback_required);
    let error = sandbox.open_bound_guest().get_status().await.unwrap_err();
    assert_eq!(error.code().map(|code| code.status().as_u16()), Some(409), "{error}");
    assert_refused(sandbox.guest.get_status().await, ErrorCode::RollbackRequired);
    sandbox.accept_rollback().await;
    assert!(sandbox.session.epoch.0 > previous.epoch.0 + 1000 && sandbox.session.epoch.0 < 1 << 53);
    assert!(sandbox.session.rollback_count > previous.rollback_count);
    sandbox.verify().await;
}

/// Checks that a session continues without consent and without loss, and that its former binding is refused.
async fn verify_current_session(sandbox: &mut Sandbox) {
    let previous = sandbox.session.clone();
    assert!(sandbox.open_bound_guest().get_status().await.is_err());
    sandbox.resume(None).await;
    assert!(sandbox.session.epoch.0 > previous.epoch.0 + 1000 && sandbox.session.epoch.0 < 1 << 53);
    assert_eq!(sandbox.session.rollback_count, previous.rollback_count);
    sandbox.verify().await;
}

#[tokio::test]
async fn stale_backup_recovers_every_write_that_reached_the_store_or_a_vm() {
    let cluster = start_cluster().await;
    let client = &cluster.client;
    let unchanged = Sandbox::create(client, "unchanged").await;
    let mut resaved = Sandbox::create(client, "resaved").await;
    let mut resumed = Sandbox::create(client, "resumed").await;
    let deleted = Sandbox::create(client, "deleted").await;
    for sandbox in [&unchanged, &resaved, &resumed, &deleted] {
        sandbox.evict().await;
    }
    let mut running = Sandbox::create(client, "running").await;
    assert_eq!(cluster.run_cli("fleet backup backup.bin --json").expect_json()["session_count"], 5);

    resaved.write(Device::Disk, 0, 8 * MIB).await;
    resaved.evict().await;
    resumed.write(Device::Memory, 100, MIB).await;
    running.checkpoint().await;
    running.write(Device::Disk, 5, 100).await;
    client.delete_session(&deleted.id, None).await.unwrap();
    let image = generate_bytes(1, MIB);
    fs::write(cluster.get_directory().join("image"), &image).unwrap();
    cluster
        .run_cli("template build base --disk-image image --memory 1MiB --disk 2MiB")
        .expect_text();
    let mut sandboxes = vec![unchanged, resaved, resumed, running];
    for id in ["new-saved", "new-unsaved"] {
        let template = Some("base".parse().unwrap());
        let request = CreateSession { template, ..CreateSession::new(id.parse().unwrap()) };
        let mut sandbox = Sandbox::create_empty(client, &request).await;
        sandbox.contents[Device::Disk as usize][..MIB].copy_from_slice(&image);
        sandbox.write(Device::Disk, 1000, 10_000).await;
        sandboxes.push(sandbox);
    }
    sandboxes[4].evict().await;
    wait_until("objects that the backup names are collected", async || {
        let has_no_manifest = |objects: Vec<(std::path::PathBuf, u64)>| {
            objects.iter().all(|(path, _)| path.extension().unwrap() != "manifest")
        };
        has_no_manifest(cluster.list_objects("/resaved/1-").await)
            && cluster.list_objects("/deleted/").await.is_empty()
    })
    .await;

    // The second restore of the same file must not issue the epochs of the first again.
    for round in 0..2 {
        restore_backup(&cluster, &["host-1", "host-2"]).await;
        assert_eq!(deleted.fetch_session().await.dead_reason, Some(DeadReason::Deleted));
        for sandbox in &mut sandboxes {
            verify_current_session(sandbox).await;
            sandbox.checkpoint().await;
            sandbox.write(Device::Memory, round, 5000).await;
        }
        assert_eq!(cluster.run_cli("fleet verify --json").expect_json()["snapshot_count"], 7);
    }
}

#[tokio::test]
async fn vm_of_a_silent_host_stops_before_its_session_restarts_and_is_kept_until_then() {
    let cluster = start_cluster().await;
    let cluster_id = cluster.client.get_cluster().await.unwrap().id;
    let mut rolled_back = Sandbox::create(&cluster.client, "rolled-back").await;
    let silent_host = rolled_back.get_host();
    let mut waiting = Sandbox::create(&cluster.client, "waiting").await;
    waiting.evict().await;
    waiting.resume(Some(&silent_host)).await;
    waiting.write(Device::Disk, 0, 100).await;
    rolled_back.checkpoint().await;
    let mut saved = rolled_back.clone();
    rolled_back.write(Device::Disk, 0, 100).await;

    cluster.pause_node(silent_host.as_str()).unwrap();
    replace_replicas(&cluster, "restore_cluster", cluster_id.as_str()).await;
    wait_until("`fleet status` names the silent host", async || {
        let output = cluster.run_cli("fleet status --json").stdout;
        String::from_utf8_lossy(&output).contains(&format!("{silent_host} (incarnation 1)"))
    })
    .await;
    cluster.run_cli(&format!("fleet confirm-lost {silent_host} --incarnation 1")).expect_text();
    finish_recovery(&cluster, &[cluster.get_other_host(&silent_host).as_str()]).await;
    saved.set_client(&cluster.client);
    saved.accept_rollback().await;
    saved.verify().await;
    assert_eq!(cluster.list_vm_pids(&silent_host).len(), 2);

    let saved_before = waiting.fetch_session().await.saved_snapshot;
    cluster.continue_node(silent_host.as_str()).unwrap();
    assert!(rolled_back.open_bound_guest().get_status().await.is_err());
    restart_fenced_hosts(&cluster, &[silent_host.as_str()]).await;
    wait_until("both VMs are destroyed", async || cluster.list_vm_pids(&silent_host).is_empty())
        .await;
    assert_ne!(waiting.fetch_session().await.saved_snapshot, saved_before);
    verify_recovered_session(&mut waiting).await;
    saved.verify().await;
}

#[tokio::test]
async fn recovery_with_a_mistyped_cluster_id_costs_the_next_one_no_witness() {
    let cluster = start_cluster().await;
    let cluster_id = cluster.client.get_cluster().await.unwrap().id;
    let mut sandbox = Sandbox::create(&cluster.client, "running").await;
    replace_replicas(&cluster, "restore_cluster", "0123456789abcdef").await;
    wait_until("the agents have outlived their leases", async || {
        ["host-1", "host-2"].iter().all(|id| cluster.read_log(id).contains("lease expired"))
    })
    .await;
    replace_replicas(&cluster, "restore_cluster", cluster_id.as_str()).await;
    finish_recovery(&cluster, &["host-1", "host-2"]).await;
    verify_current_session(&mut sandbox).await;
}

#[tokio::test]
async fn rollback_of_all_replicas_is_recovered_without_an_operator() {
    let cluster =
        TestCluster::start_with(|it| (it.host_count, it.timeouts.lease_duration) = (1, 4 * SECOND))
            .await;
    let mut resumed = Sandbox::create(&cluster.client, "resumed").await;
    resumed.evict().await;
    let get_paths = |id| {
        let data_dir = cluster.get_node(id).unwrap().data_dir;
        (data_dir.with_file_name("copy"), data_dir)
    };
    for id in REPLICA_IDS {
        cluster.kill_node(id).await.unwrap();
        copy_directory(&get_paths(id).1, &get_paths(id).0);
    }
    REPLICA_IDS.into_iter().for_each(|id| cluster.restart_node(id).unwrap());
    resumed.resume(None).await;
    resumed.write(Device::Disk, 0, 100).await;
    let mut created = Sandbox::create(&cluster.client, "created").await;

    for id in REPLICA_IDS {
        cluster.kill_node(id).await.unwrap();
        fs::remove_dir_all(get_paths(id).1).unwrap();
        fs::rename(get_paths(id).0, get_paths(id).1).unwrap();
    }
    REPLICA_IDS.into_iter().for_each(|id| cluster.restart_node(id).unwrap());
    finish_recovery(&cluster, &["host-1"]).await;
    assert!(REPLICA_IDS.iter().any(|id| cluster.read_log(id).contains("lost committed commands")));
    assert_eq!(cluster.list_vm_pids(&resumed.get_host()).len(), 2);
    assert_eq!(cluster.read_metric("1", "log_is_lost").await, 0);
    assert_eq!(cluster.read_metric("1", "epoch_alarms").await, 0);
    verify_current_session(&mut resumed).await;
    verify_current_session(&mut created).await;
}

#[tokio::test]
async fn damaged_backup_is_refused_and_a_backup_never_replaces_data() {
    // A checkpoint would change `saved_snapshot` of a session that must be unchanged.
    let cluster = TestCluster::start_without_checkpoints(|_| {}).await;
    cluster.run_cli("fleet backup missing/backup.bin").expect_failure(1, &["missing/backup.bin"]);
    cluster.run_cli("fleet backup backup.bin").expect_text();
    let sandbox = Sandbox::create(&cluster.client, "later").await;
    let file = cluster.get_directory().join("backup.bin");
    let bytes = fs::read(&file).unwrap();
    cluster.kill_node("1").await.unwrap();
    fs::remove_dir_all(cluster.get_node("1").unwrap().data_dir).unwrap();
    cluster.set_node_setting("1", "restore", file.to_str().unwrap());

    fs::write(&file, &bytes[..bytes.len() - 1]).unwrap();
    cluster.restart_node("1").unwrap();
    let error = cluster.wait_for_node("1").await.unwrap_err().to_string();
    assert!(error.contains("backup") && error.contains("checksum"), "{error}");

    fs::write(&file, &bytes).unwrap();
    cluster.restart_and_wait("1").await;
    assert_eq!(cluster.call_api("GET /v1/sessions/later", "").await.status(), 200);
    assert_eq!(sandbox.fetch_session().await, sandbox.session);

    // A replica that holds data does not read the file.
    fs::remove_file(&file).unwrap();
    cluster.kill_node("2").await.unwrap();
    cluster.set_node_setting("2", "restore", file.to_str().unwrap());
    cluster.restart_and_wait("2").await;
}

#[tokio::test]
async fn name_that_some_stores_omit_from_listings_is_refused() {
    let cluster = start_cluster().await;
    fs::write(cluster.get_directory().join("image"), [1; 4096]).unwrap();
    for name in ["a__XLDIR__", "a.versions"] {
        let request = CreateSession::new(name.parse().unwrap());
        assert_refused(cluster.client.create_session(&request).await, ErrorCode::InvalidRequest);
        let command = format!("template build {name} --disk-image image --memory 1MiB --disk 1MiB");
        cluster.run_cli(&command).expect_failure(1, &[name, "listings"]);
    }
}

#[tokio::test]
async fn shutdown_continues_after_a_restore_has_fenced_the_agent() {
    let cluster = start_cluster().await;
    let mut sandbox = Sandbox::create(&cluster.client, "unsaved").await;
    cluster.run_cli("fleet backup backup.bin --json").expect_json();
    sandbox.write(Device::Disk, 0, 100).await;
    let host = sandbox.get_host();
    let other_host = cluster.get_other_host(&host);
    for id in REPLICA_IDS {
        cluster.pause_node(id).unwrap();
    }
    let pid = cluster.get_node(host.as_str()).unwrap().pid;
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::USR1).unwrap();
    let has_logged = async |message| cluster.read_log(host.as_str()).contains(message);
    wait_until("the shutdown has begun", async || has_logged("saving all VMs").await).await;

    restore_backup(&cluster, &[other_host.as_str()]).await;
    let restart_agent = async || cluster.restart_node(host.as_str()).is_ok();
    wait_until("the agent has exited", restart_agent).await;
    assert!(has_logged("all VMs are saved").await);
    // The VM migrates if the other host has registered again before the shutdown is announced.
    let has_left = async || {
        let session = sandbox.fetch_session().await;
        session.state == SessionState::Idle
            || (session.state, session.host.as_ref()) == (SessionState::Active, Some(&other_host))
    };
    wait_until("the VM has left its host", has_left).await;
    sandbox.resume(None).await;
    sandbox.verify().await;
}

#[tokio::test]
async fn backup_follows_symbolic_links_and_replaces_only_a_regular_file() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    let directory = cluster.get_directory();
    let target = directory.join("volume/backup.bin");
    fs::create_dir(directory.join("volume")).unwrap();
    std::os::unix::fs::symlink("volume/latest", directory.join("link")).unwrap();
    std::os::unix::fs::symlink("backup.bin", directory.join("volume/latest")).unwrap();
    // The first backup creates the target, and the second replaces it.
    for _ in 0..2 {
        let summary = cluster.run_cli("fleet backup link --json").expect_json();
        assert!(directory.join("link").is_symlink());
        assert_eq!(summary["bytes"], fs::read(&target).unwrap().len());
        fs::write(&target, "stale").unwrap();
    }

    std::os::unix::fs::symlink("loop", directory.join("loop")).unwrap();
    cluster.run_cli("fleet backup loop").expect_failure(1, &["symbolic links"]);
    let _listener = std::os::unix::net::UnixListener::bind(directory.join("socket")).unwrap();
    cluster.run_cli("fleet backup socket").expect_failure(1, &["not a regular file"]);
}

/// Returns a cluster whose replicas have lost their directories and initialized a new cluster. The
/// session's VM has a write that is neither saved nor in `backup.bin`, and its host is draining.
async fn drain_host_of_lost_cluster() -> (TestCluster, Sandbox) {
    let cluster = TestCluster::start_without_checkpoints(|options| {
        (options.host_count, options.timeouts.lease_duration) = (1, 4 * SECOND);
    });
    let cluster = cluster.await;
    let mut sandbox = Sandbox::create(&cluster.client, "unsaved").await;
    cluster.run_cli("fleet backup backup.bin --json").expect_json();
    sandbox.write(Device::Disk, 0, 100).await;
    for id in REPLICA_IDS {
        cluster.kill_node(id).await.unwrap();
        fs::remove_dir_all(cluster.get_node(id).unwrap().data_dir).unwrap();
    }
    REPLICA_IDS.into_iter().for_each(|id| cluster.restart_node(id).unwrap());
    wait_until("the agent has exited", async || cluster.restart_node("host-1").is_ok()).await;
    cluster.wait_for_node("host-1").await.unwrap();
    cluster.run_cli("fleet drain host-1 --json").expect_json();
    wait_until("the agent has sent its inventory", async || {
        get_host_status(&cluster).await != (HostState::Draining, 0)
    })
    .await;
    assert_eq!(get_host_status(&cluster).await, (HostState::Draining, 1));
    (cluster, sandbox)
}

async fn get_host_status(cluster: &TestCluster) -> (HostState, u64) {
    let host = cluster.client.get_host(&"host-1".parse().unwrap()).await.unwrap();
    (host.state, host.vm_count)
}

#[tokio::test]
async fn drain_waits_for_the_vm_of_a_lost_cluster_until_it_is_killed() {
    let (cluster, sandbox) = drain_host_of_lost_cluster().await;
    for pid in cluster.list_vm_pids(&sandbox.get_host()) {
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
    }
    let is_drained = async || get_host_status(&cluster).await == (HostState::Drained, 0);
    wait_until("the host is drained", is_drained).await;
}

#[tokio::test]
async fn shutdown_saves_the_vm_of_a_lost_cluster_once_that_is_restored() {
    let (cluster, mut sandbox) = drain_host_of_lost_cluster().await;
    let pid = cluster.get_node("host-1").unwrap().pid;
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::USR1).unwrap();
    let has_logged = async |message| cluster.read_log("host-1").contains(message);
    wait_until("the shutdown has begun", async || has_logged("saving all VMs").await).await;

    restore_backup(&cluster, &[]).await;
    wait_until("the shutdown has ended", async || has_logged("all VMs are saved").await).await;
    assert_eq!(cluster.list_vm_pids(&sandbox.get_host()), [0u32; 0]);
    wait_until("the agent has exited", async || cluster.restart_node("host-1").is_ok()).await;
    sandbox.wait_for_state(SessionState::Idle).await;
    sandbox.accept_rollback().await;
    sandbox.verify().await;
}
