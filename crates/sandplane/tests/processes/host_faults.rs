//! A host agent that dies during an upload or stops for longer than its lease, and a full disk.

use std::fs;
use std::path::PathBuf;

use bytesize::ByteSize;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use sandplane_client::Device;
use sandplane_lifecycle::SessionState;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CreateSession, ResumeSession};
use sandplane_protocol::guest::{BackgroundWrites, ByteRange};

use crate::support::{MIB, PROGRAM, SECOND, Sandbox, TestCluster, assert_refused, wait_until};

#[tokio::test]
async fn upload_continues_from_the_packs_that_a_killed_agent_stored() {
    // The eviction's upload must be the session's first.
    let cluster = TestCluster::start_without_checkpoints(|_| {}).await;
    let request =
        CreateSession { disk_bytes: Some(18 * MIB as u64), ..Sandbox::create_request("continued") };
    let mut sandbox = Sandbox::create_empty(&cluster.client, &request).await;
    // Two packs of 8 MiB and one of 2 MiB share the bandwidth, so the small one is stored first.
    sandbox.write(Device::Disk, 0, 18 * MIB).await;
    cluster.set_upload_bandwidth(Some(ByteSize::mb(3))).await;
    sandbox.start_eviction().await;
    wait_until("a pack is stored", async || !cluster.list_objects("/continued/").await.is_empty())
        .await;
    let host = sandbox.get_host();
    cluster.kill_node(host.as_str()).await.unwrap();
    cluster.set_upload_bandwidth(None).await;
    let first_packs = cluster.list_objects("/continued/").await;
    assert_eq!(sandbox.fetch_session().await.saved_snapshot, None);

    cluster.restart_and_wait(host.as_str()).await;
    sandbox.wait_for_state(SessionState::Idle).await;
    // The second incarnation's objects are those of snapshot 1-2-1.
    let sum_lengths = |objects: &[(PathBuf, u64)]| objects.iter().map(|it| it.1).sum::<u64>();
    let second_bytes = sum_lengths(&cluster.list_objects("/continued/1-2-").await);
    assert!(sum_lengths(&first_packs) + second_bytes < 19 * MIB as u64, "{second_bytes}");
    sandbox.resume(Some(&cluster.get_other_host(&host))).await;
    sandbox.verify().await;
}

async fn check_vm_stops_at_its_deadline(is_agent_killed: bool) {
    let cluster = TestCluster::start_with(|it| it.timeouts.lease_duration = 4 * SECOND).await;
    let sandbox = Sandbox::create_empty(&cluster.client, &Sandbox::create_request("busy")).await;
    let range = ByteRange { device: Device::Disk, offset: 0, length: MIB as u64 };
    let writes = BackgroundWrites { range, bytes_per_minute: 60 * MIB as u64 };
    sandbox.guest.set_background_writes(&writes).await.unwrap();
    let host = sandbox.get_host();
    let cluster_id = cluster.client.get_cluster().await.unwrap().id;
    let data_dir = cluster.get_node(host.as_str()).unwrap().data_dir;
    let read_disk = || fs::read(data_dir.join(format!("vms/{cluster_id}/busy@1/disk"))).unwrap();
    let wait_for_change = async || {
        let contents = read_disk();
        wait_until("the guest writes by itself", async || read_disk() != contents).await;
    };
    wait_for_change().await;

    if is_agent_killed {
        cluster.kill_node(host.as_str()).await.unwrap();
    } else {
        cluster.pause_node(host.as_str()).unwrap();
    }
    // From here on the coordinator would accept a rollback, so the VM must already have stopped.
    sandbox.wait_for_state(SessionState::Unreachable).await;
    let contents = read_disk();
    tokio::time::sleep(SECOND).await;
    assert!(read_disk() == contents, "the VM wrote after its lease expired");
    assert_eq!(cluster.list_vm_pids(&host).len(), 1);

    if is_agent_killed {
        cluster.restart_node(host.as_str()).unwrap();
    } else {
        cluster.continue_node(host.as_str()).unwrap();
    }
    assert_eq!(sandbox.wait_for_state(SessionState::Active).await.rollback_count, 0);
    wait_for_change().await;
}

#[tokio::test]
async fn vm_stops_at_its_deadline_with_the_agent_killed() {
    check_vm_stops_at_its_deadline(true).await;
}

#[tokio::test]
async fn vm_stops_at_its_deadline_with_the_agent_stopped() {
    check_vm_stops_at_its_deadline(false).await;
}

/// Makes every write of a child process past `max_bytes` fail, as writes to a full disk do.
fn limit_file_size(pid: u32, max_bytes: u64) {
    let limit = Rlimit { current: Some(max_bytes), ..getrlimit(Resource::Fsize) };
    prlimit(Pid::from_raw(pid.try_into().unwrap()), Resource::Fsize, limit).unwrap();
}

#[tokio::test]
async fn full_disk_refuses_new_work_and_loses_none() {
    let cluster = TestCluster::start().await;
    let client = &cluster.client;
    let mut idle = Sandbox::create(client, "idle").await;
    idle.evict().await;
    let mut running = Sandbox::create(client, "running").await;
    let host = running.get_host();
    wait_until("one VM is left", async || cluster.list_vm_pids(&host).len() == 1).await;
    // New VMs inherit the agent's limit, which leaves room for its log.
    limit_file_size(cluster.get_node(host.as_str()).unwrap().pid, MIB as u64);
    limit_file_size(cluster.list_vm_pids(&host)[0], MIB as u64);

    let write = running.guest.write(Device::Disk, 10 * MIB as u64, vec![1; 4096].into()).await;
    assert_refused(write, ErrorCode::Unavailable);
    running.verify().await;
    let pinned = ResumeSession { host: Some(host.clone()), ..ResumeSession::default() };
    let response = cluster
        .call_api("POST /v1/sessions/idle/resume", serde_json::to_vec(&pinned).unwrap())
        .await;
    assert_eq!(response.status(), 503);

    running.evict().await;
    for sandbox in [&mut idle, &mut running] {
        sandbox.resume(None).await;
        assert_ne!(sandbox.get_host(), host);
        sandbox.verify().await;
    }
}

#[tokio::test]
async fn agent_starts_vms_from_its_own_executable_after_the_file_is_replaced() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = directory.path().join("sandplane");
    fs::hard_link(PROGRAM, &program).unwrap();
    let cluster = TestCluster::start_with(|options| options.program.clone_from(&program)).await;
    fs::remove_file(&program).unwrap();
    std::os::unix::fs::symlink("/bin/false", &program).unwrap();

    let sandbox = Sandbox::create(&cluster.client, "s").await;
    sandbox.verify().await;
    let pid = cluster.list_vm_pids(&sandbox.get_host())[0];
    assert_eq!(fs::read_to_string(format!("/proc/{pid}/comm")).unwrap(), "sandplane\n");
}
