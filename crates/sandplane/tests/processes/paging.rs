//! A VM that lacks some of its pages keeps working, and never reads wrong bytes.

use std::fs;
use std::path::PathBuf;

use futures::future::{Either, select, select_all};
use sandplane_client::Device;
use sandplane_lifecycle::{DeadReason, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::CreateSession;

use crate::support::{MIB, Sandbox, TestCluster, generate_bytes, wait_until};

const HIDDEN_PACK: &str = "hidden.pack";

/// Creates a session whose template lacks the pack of the disk's first 8 MiB. Returns it and the path
/// to which [`HIDDEN_PACK`] belongs.
async fn create_incomplete_sandbox(cluster: &TestCluster) -> (Sandbox, PathBuf) {
    let image = generate_bytes(1, 9 * MIB);
    fs::write(cluster.get_directory().join("disk.img"), &image).unwrap();
    let build = "template build base --disk-image disk.img --memory 8MiB --disk 16MiB";
    cluster.run_cli(build).expect_text();
    // Without the pack, no host can load the template's pages.
    let objects = cluster.list_objects("/base/").await.into_iter();
    let (pack_path, _) = objects.max_by_key(|(_, length)| *length).unwrap();
    fs::rename(&pack_path, cluster.get_directory().join(HIDDEN_PACK)).unwrap();

    let request = CreateSession {
        template: Some("base".parse().unwrap()),
        ..CreateSession::new("partial".parse().unwrap())
    };
    let mut sandbox = Sandbox::create_empty(&cluster.client, &request).await;
    sandbox.contents[Device::Disk as usize][..image.len()].copy_from_slice(&image);
    (sandbox, pack_path)
}

async fn write_around_checkpoint(cluster: &TestCluster, sandbox: &mut Sandbox) {
    sandbox.write(Device::Memory, 100, MIB).await;
    sandbox.write(Device::Disk, MIB, 8192).await;
    let result = cluster.client.checkpoint_session(&sandbox.id, sandbox.session.epoch).await;
    assert_eq!(result.unwrap_err().code(), Some(ErrorCode::InvalidState), "it cannot be restored");
    sandbox.write(Device::Disk, 2 * MIB, 4096).await;
}

fn count_load_errors(cluster: &TestCluster, sandbox: &Sandbox) -> usize {
    cluster.read_log(sandbox.get_host().as_str()).matches("accesses to them block").count()
}

#[tokio::test]
async fn eviction_with_unreadable_pages_saves_the_writes_and_reports_the_damage() {
    let cluster = TestCluster::start().await;
    let (mut sandbox, pack_path) = create_incomplete_sandbox(&cluster).await;
    write_around_checkpoint(&cluster, &mut sandbox).await;
    // The VM now has the only copy of the checkpointed writes.
    for (path, _) in cluster.list_objects("/partial/").await {
        fs::remove_file(path).unwrap();
    }
    sandbox.start_eviction().await;
    let session = sandbox.wait_for_state(SessionState::Dead).await;
    assert_eq!(session.dead_reason, Some(DeadReason::SnapshotCorrupt));

    fs::rename(cluster.get_directory().join(HIDDEN_PACK), &pack_path).unwrap();
    sandbox.resume(Some(&cluster.get_other_host(&sandbox.get_host()))).await;
    sandbox.verify().await;
}

#[tokio::test]
async fn vm_with_unreadable_pages_is_adopted_and_unblocked_by_a_repair() {
    let cluster = TestCluster::start().await;
    let (mut sandbox, pack_path) = create_incomplete_sandbox(&cluster).await;
    write_around_checkpoint(&cluster, &mut sandbox).await;
    let host = sandbox.get_host();
    cluster.kill_node(host.as_str()).await.unwrap();
    cluster.restart_and_wait(host.as_str()).await;
    let count_errors = || count_load_errors(&cluster, &sandbox);
    let previous_count = count_errors();
    let repair_store = async {
        wait_until("a load fails twice", async || count_errors() >= previous_count + 2).await;
        fs::rename(cluster.get_directory().join(HIDDEN_PACK), &pack_path).unwrap();
    };
    futures::join!(sandbox.verify(), repair_store);
}

#[tokio::test]
async fn many_unreadable_pages_do_not_block_a_fault_on_a_readable_one() {
    const BLOCKED_COUNT: u64 = 40;
    let cluster = TestCluster::start().await;
    let (sandbox, _) = create_incomplete_sandbox(&cluster).await;
    let read_byte = |offset| Box::pin(sandbox.guest.read(Device::Disk, offset, 1));
    let blocked_reads = select_all((0..BLOCKED_COUNT).map(|page| read_byte(page * 4096)));
    let read = async {
        wait_until("faults fail", async || count_load_errors(&cluster, &sandbox) >= 16).await;
        read_byte(8 * MIB as u64).await.unwrap().data
    };
    let Either::Right((data, _)) = select(blocked_reads, Box::pin(read)).await else {
        panic!("a read of an unreadable page ended");
    };
    assert_eq!(data[0], sandbox.contents[Device::Disk as usize][8 * MIB]);
}
