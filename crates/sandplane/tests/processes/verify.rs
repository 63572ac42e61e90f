//! `sandplane fleet verify`.

use std::fs;
use std::path::PathBuf;

use futures::future::join_all;
use sandplane_client::Device;
use serde_json::Value;

use crate::support::{
    CommandResult, MIB, Sandbox, TestCluster, create_command, generate_bytes, run_command,
};

/// Returns the kind and the subject of each finding, sorted.
fn list_findings(result: &CommandResult) -> Vec<String> {
    let report: Value = serde_json::from_slice(&result.stdout).expect(&result.stderr);
    let describe = |it: &Value| {
        format!("{} {}", it["kind"].as_str().unwrap(), it["subject"].as_str().unwrap())
    };
    let mut findings: Vec<_> =
        report["findings"].as_array().unwrap().iter().map(describe).collect();
    assert_eq!(result.code, Some(i32::from(!findings.is_empty())));
    findings.sort();
    findings
}

async fn find_object(cluster: &TestCluster, owner: &str, extension: &str) -> PathBuf {
    let mut paths = cluster.list_objects(owner).await.into_iter().map(|(path, _)| path);
    paths.find(|path| path.extension().unwrap() == extension).unwrap()
}

#[tokio::test]
async fn verify_finds_damaged_and_missing_objects() {
    let cluster = TestCluster::start().await;
    for id in ["intact", "flipped", "no-pack", "no-manifest"] {
        Sandbox::create(&cluster.client, id).await.evict().await;
    }
    fs::write(cluster.get_directory().join("image"), generate_bytes(1, MIB)).unwrap();
    cluster.run_cli("template build base --disk-image image").expect_text();
    let report = cluster.run_cli("fleet verify --json").expect_json();
    let objects = cluster.list_objects("/").await.into_iter();
    let stored_bytes: u64 = objects.filter(|it| it.0.extension().is_some()).map(|it| it.1).sum();
    assert_eq!(
        (&report["snapshot_count"], &report["verified_bytes"]),
        (&5.into(), &stored_bytes.into())
    );

    // Byte 100 is in the pack's index, which a restore does not read.
    for (owner, offset) in [("/flipped/", 100), ("/base/", MIB / 2)] {
        let path = find_object(&cluster, owner, "pack").await;
        let mut data = fs::read(&path).unwrap();
        data[offset] ^= 1;
        fs::write(path, data).unwrap();
    }
    fs::remove_file(find_object(&cluster, "/no-pack/", "pack").await).unwrap();
    fs::remove_file(find_object(&cluster, "/no-manifest/", "manifest").await).unwrap();
    let subjects = ["session flipped", "session no-manifest", "session no-pack", "template base"];
    assert_eq!(
        list_findings(&cluster.run_cli("fleet verify --json")),
        subjects.map(|subject| format!("snapshot_corrupt {subject}"))
    );
}

#[tokio::test]
async fn verify_finds_missing_and_stray_vms_and_silent_hosts() {
    let cluster = TestCluster::start().await;
    let missing = Sandbox::create(&cluster.client, "missing").await;
    let present = Sandbox::create(&cluster.client, "present").await;
    assert_eq!(cluster.run_cli("fleet verify --json").expect_json()["vm_count"], 2);

    let host = missing.get_host();
    cluster.destroy_host(&host).await;
    let findings = list_findings(&cluster.run_cli("fleet verify --json --timeout 3s"));
    assert_eq!(findings, [format!("host_unchecked host {host}")]);

    cluster.restart_and_wait(host.as_str()).await;
    let data_dir = cluster.get_node(present.get_host().as_str()).unwrap().data_dir;
    let cluster_id = cluster.client.get_cluster().await.unwrap().id;
    fs::create_dir(data_dir.join(format!("vms/{cluster_id}/stray@7"))).unwrap();
    assert_eq!(
        list_findings(&cluster.run_cli("fleet verify --json")),
        ["vm_missing session missing", "vm_stray session stray"]
    );
}

#[tokio::test]
async fn verify_has_no_finding_while_snapshots_and_vms_are_replaced() {
    let cluster = TestCluster::start().await;
    let mut sandboxes = Vec::new();
    for index in 0..6 {
        let request = Sandbox::create_request(&format!("busy-{index}"));
        sandboxes.push(Sandbox::create_empty(&cluster.client, &request).await);
        sandboxes[index].checkpoint().await;
    }
    // With this latency, the last snapshots of a run are collected before they are read.
    cluster.run_cli("fleet throttle --latency 100ms").expect_text();
    let mut command = create_command("fleet verify --json --concurrency 1");
    command.env("SANDPLANE_CLUSTER", cluster.get_directory());
    let verify_once = move |_| {
        let result = run_command(&mut command);
        assert_eq!(list_findings(&result), [""; 0]);
        let report = result.expect_json();
        assert_eq!(report["snapshot_count"], 6);
        report["replaced_snapshot_count"] != 0
    };
    let runs = std::thread::spawn(move || (0..20).any(verify_once));
    let evict_repeatedly = async |sandbox: &mut Sandbox| {
        while !runs.is_finished() {
            sandbox.write(Device::Disk, 0, 100_000).await;
            sandbox.evict().await;
        }
    };
    join_all(sandboxes.iter_mut().map(evict_repeatedly)).await;
    assert!(runs.join().unwrap(), "no run met a collected snapshot");
}

#[tokio::test]
async fn verify_prints_its_findings_if_the_store_stalls() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    for id in ["damaged", "stalled"] {
        Sandbox::create(&cluster.client, id).await.evict().await;
    }
    fs::remove_file(find_object(&cluster, "/damaged/", "pack").await).unwrap();
    // The store answers each read of a symbolic link to itself with a server error.
    let path = find_object(&cluster, "/stalled/", "manifest").await;
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert_eq!(
        list_findings(&cluster.run_cli("fleet verify --json --concurrency 1")),
        ["snapshot_corrupt session damaged", "snapshot_unchecked cluster"]
    );
}
