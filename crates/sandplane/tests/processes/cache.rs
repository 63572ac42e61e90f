//! A delete removes a session's data from every host.

use std::fs;
use std::path::Path;

use sandplane_client::Device;
use sandplane_lifecycle::HostId;

use crate::support::{MIB, Sandbox, TestCluster, copy_directory, wait_until};

/// Returns whether a file under `path` contains some of the incompressible memory or disk of
/// `sandbox`.
fn contains_data(path: &Path, sandbox: &Sandbox) -> bool {
    let markers = [(Device::Memory, MIB / 2), (Device::Disk, 4 * MIB)]
        .map(|(device, offset)| &sandbox.contents[device as usize][offset + 100..][..32]);
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| contains_data(&entry.path(), sandbox)),
        Err(_) => fs::read(path).is_ok_and(|data| data.windows(32).any(|it| markers.contains(&it))),
    }
}

#[tokio::test]
async fn deleted_data_leaves_a_running_host_and_one_that_returns_with_an_old_disk() {
    let cluster = TestCluster::start().await;
    let get_data_directory = |host: &HostId| cluster.get_node(host.as_str()).unwrap().data_dir;
    let mut deleted = Sandbox::create(&cluster.client, "deleted").await;
    let crashed_host = cluster.get_other_host(&deleted.get_host());
    let directories = [&deleted.get_host(), &crashed_host].map(get_data_directory);
    let kept = Sandbox::create(&cluster.client, "kept").await;
    let kept_cache = get_data_directory(&kept.get_host()).join("cache");
    kept.evict().await;
    deleted.evict().await;
    deleted.resume(Some(&crashed_host)).await;
    deleted.verify().await;
    wait_until("both sessions are cached", async || {
        directories.iter().all(|directory| contains_data(&directory.join("cache"), &deleted))
            && contains_data(&kept_cache, &kept)
    })
    .await;
    let vms_directory = directories[1].join("vms");
    let old_vms_directory = cluster.get_directory().join("old-vms");
    copy_directory(&vms_directory, &old_vms_directory);
    assert!(contains_data(&old_vms_directory, &deleted));
    deleted.evict().await;
    wait_until("the VM is destroyed", async || {
        cluster.client.list_hosts().await.unwrap().iter().all(|host| host.vm_count == 0)
    })
    .await;

    cluster.kill_node(crashed_host.as_str()).await.unwrap();
    fs::remove_dir_all(&vms_directory).unwrap();
    fs::rename(old_vms_directory, vms_directory).unwrap();
    cluster.client.delete_session(&deleted.id, None).await.unwrap();
    cluster.restart_and_wait(crashed_host.as_str()).await;
    for directory in &directories {
        wait_until("the deleted data is removed", async || !contains_data(directory, &deleted))
            .await;
    }
    assert!(contains_data(&kept_cache, &kept));
}
