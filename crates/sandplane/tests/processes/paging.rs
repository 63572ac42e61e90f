//! A VM that lacks some of its pages keeps working, and never reads wrong bytes.

use std::fs;
use std::path::PathBuf;

use sandplane_client::Device;
use sandplane_lifecycle::{DeadReason, SessionState};
use sandplane_protocol::api::CreateSession;

use crate::support::{MIB, Sandbox, TestCluster, generate_bytes, wait_until};

const HIDDEN_PACK: &str = "hidden.pack";

/// Creates a session whose template's pack is missing, with saved and unsaved writes. Returns it and
/// the path to which [`HIDDEN_PACK`] belongs.
async fn create_incomplete_sandbox(cluster: &TestCluster) -> (Sandbox, PathBuf) {
    let image = generate_bytes(1, 4 * MIB);
    fs::write(cluster.get_directory().join("disk.img"), &image).unwrap();
    let build = "template build base --disk-image disk.img --memory 8MiB --disk 16MiB";
    cluster.run_cli(build).expect_text();
    // Without the pack, no host can load the template's pages.
    let mut paths = cluster.list_objects("/base/").await.into_iter().map(|(path, _)| path);
    let pack_path = paths.find(|path| path.extension().unwrap() == "pack").unwrap();
    fs::rename(&pack_path, cluster.get_directory().join(HIDDEN_PACK)).unwrap();

    let request = CreateSession {
        template: Some("base".parse().unwrap()),
        ..CreateSession::new("partial".parse().unwrap())
    };
    let mut sandbox = Sandbox::create_empty(&cluster.client, &request).await;
    sandbox.contents[Device::Disk as usize][..image.len()].copy_from_slice(&image);
    sandbox.write(Device::Memory, 100, MIB).await;
    sandbox.write(Device::Disk, MIB, 8192).await;
    sandbox.checkpoint().await;
    sandbox.write(Device::Disk, 2 * MIB, 4096).await;
    (sandbox, pack_path)
}

#[tokio::test]
async fn eviction_with_unreadable_pages_saves_the_writes_and_reports_the_damage() {
    let cluster = TestCluster::start().await;
    let (mut sandbox, pack_path) = create_incomplete_sandbox(&cluster).await;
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
    let (sandbox, pack_path) = create_incomplete_sandbox(&cluster).await;
    let host = sandbox.get_host();
    cluster.kill_node(host.as_str()).await.unwrap();
    cluster.restart_and_wait(host.as_str()).await;
    let count_errors = || cluster.read_log(host.as_str()).matches("accesses to them block").count();
    let previous_count = count_errors();
    let repair_store = async {
        wait_until("a load fails twice", async || count_errors() >= previous_count + 2).await;
        fs::rename(cluster.get_directory().join(HIDDEN_PACK), &pack_path).unwrap();
    };
    futures::join!(sandbox.verify(), repair_store);
}
