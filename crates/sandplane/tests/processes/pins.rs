//! Evictions that leave damaged inherited packs to the pins of their host.

use std::fs;
use std::io::Write;
use std::path::PathBuf;

use sandplane_client::Device;
use sandplane_lifecycle::HostState;

use crate::roll::{start_roll, wait_for_exit_code};
use crate::support::{Sandbox, TestCluster, wait_until};

/// Saves a sandbox, damages its largest pack, and evicts it. Returns that pack's path and intact bytes.
async fn evict_with_damaged_pack(cluster: &TestCluster) -> (Sandbox, PathBuf, Vec<u8>) {
    let mut sandbox = Sandbox::create(&cluster.client, "pinned").await;
    sandbox.checkpoint().await;
    let packs = cluster.list_objects(".pack").await;
    let (path, length) = packs.into_iter().max_by_key(|(_, length)| *length).unwrap();
    let cache_directory =
        cluster.get_node(sandbox.get_host().as_str()).unwrap().data_dir.join("cache");
    let original = fs::read(&path).unwrap();
    wait_until("the pack is cached", async || {
        let mut files = fs::read_dir(&cache_directory).unwrap().flatten();
        files.any(|file| {
            fs::read(file.path()).is_ok_and(|data| {
                !data.is_empty() && original.ends_with(&data) && data.len() > original.len() / 2
            })
        })
    })
    .await;
    let mut damaged = original.clone();
    damaged[length as usize / 2] ^= 1;
    // A hedged checkpoint can still list the pack, and would rewrite it if the file were truncated meanwhile.
    fs::File::options().write(true).open(&path).unwrap().write_all(&damaged).unwrap();
    sandbox.write(Device::Disk, 0, 100).await;
    sandbox.evict().await;
    assert!(fs::read(&path).unwrap() == damaged, "the eviction has replaced the pack");
    (sandbox, path, original)
}

#[tokio::test]
async fn resume_on_another_host_gets_a_damaged_pack_repaired_from_its_pin() {
    let cluster = TestCluster::start().await;
    let (mut sandbox, path, original) = evict_with_damaged_pack(&cluster).await;
    sandbox.resume(Some(&cluster.get_other_host(&sandbox.get_host()))).await;
    sandbox.verify().await;
    cluster.client.verify_session(&sandbox.id).await.unwrap();
    assert!(fs::read(path).unwrap() == original);
}

#[tokio::test]
async fn restarted_host_repairs_its_pinned_pack_before_it_is_drained() {
    let cluster = TestCluster::start().await;
    let (mut sandbox, path, original) = evict_with_damaged_pack(&cluster).await;
    let (client, host) = (&cluster.client, sandbox.get_host());
    cluster.kill_node(host.as_str()).await.unwrap();
    cluster.restart_and_wait(host.as_str()).await;
    client.drain_host(&host, client.get_host(&host).await.unwrap().generation).await.unwrap();
    client.wait_for_host_state(&host, HostState::Drained).await.unwrap();
    assert!(fs::read(path).unwrap() == original);

    cluster.destroy_host(&host).await;
    sandbox.resume(Some(&cluster.get_other_host(&host))).await;
    sandbox.verify().await;
}

#[tokio::test]
async fn roll_that_keeps_the_disks_runs_its_command_before_the_scrub() {
    let cluster = TestCluster::start().await;
    let (mut sandbox, path, original) = evict_with_damaged_pack(&cluster).await;
    // The scrub can neither read nor replace this object.
    fs::remove_file(&path).unwrap();
    fs::create_dir_all(path.join("child")).unwrap();
    let (client, host) = (&cluster.client, sandbox.get_host());
    let mut roll = start_roll(&cluster, &format!("--keep-disks --no-restart --only {host}"));
    assert_eq!(wait_for_exit_code(&mut roll).await, Some(0));

    client.drain_host(&host, client.get_host(&host).await.unwrap().generation).await.unwrap();
    let draining_host = client.get_host(&host).await.unwrap();
    assert_eq!((draining_host.state, draining_host.is_safe_to_reboot), (HostState::Draining, true));
    fs::remove_dir_all(&path).unwrap();
    client.wait_for_host_state(&host, HostState::Drained).await.unwrap();
    assert!(fs::read(path).unwrap() == original);
    sandbox.resume(Some(&cluster.get_other_host(&host))).await;
    sandbox.verify().await;
}
