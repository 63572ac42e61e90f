//! Stored objects that are damaged and then put back.

use std::fs;
use std::path::PathBuf;

use sandplane_client::Device;
use sandplane_lifecycle::{Integrity, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CreateSession, ResumeSession};

use crate::support::{MIB, Sandbox, TestCluster, generate_bytes};

/// The files and the contents of objects that are missing from the store.
struct RemovedObjects(Vec<(PathBuf, Vec<u8>)>);

impl RemovedObjects {
    async fn remove_matching(cluster: &TestCluster, pattern: &str) -> Self {
        let mut objects = Vec::new();
        for (path, _) in cluster.list_objects(pattern).await {
            objects.push((path.clone(), fs::read(&path).unwrap()));
            fs::remove_file(path).unwrap();
        }
        assert!(!objects.is_empty(), "no object matches {pattern}");
        Self(objects)
    }

    fn restore_objects(self) {
        self.0.into_iter().for_each(|(path, data)| fs::write(path, data).unwrap());
    }
}

async fn damage_all_packs(cluster: &TestCluster) {
    for (path, length) in cluster.list_objects(".pack").await {
        let mut data = fs::read(&path).unwrap();
        data[length as usize / 2] ^= 1;
        fs::write(path, data).unwrap();
    }
}

async fn start_cluster_without_cache() -> TestCluster {
    TestCluster::start_with(|options| {
        options.host_settings.insert("cache_size".to_owned(), "0".into());
    })
    .await
}

async fn assert_resume_names_object(cluster: &TestCluster, sandbox: &Sandbox, key_part: &str) {
    let result = cluster.client.resume_session(&sandbox.id, &ResumeSession::default()).await;
    let error = result.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::SessionDead), "{error}");
    assert!(error.to_string().contains(key_part), "{error}");
}

#[tokio::test]
async fn resume_and_fleet_verify_revive_a_session_once_the_bucket_has_its_objects() {
    let cluster = start_cluster_without_cache().await;
    for (id, is_revived_by_verify) in [("resumed", false), ("verified", true)] {
        let sandbox = Sandbox::create(&cluster.client, id).await;
        sandbox.evict().await;
        let removed = RemovedObjects::remove_matching(&cluster, id).await;
        assert_resume_names_object(&cluster, &sandbox, id).await;
        removed.restore_objects();
        assert_eq!(sandbox.fetch_session().await.state, SessionState::Dead);
        if is_revived_by_verify {
            cluster.run_cli("fleet verify").expect_text();
            assert_eq!(sandbox.fetch_session().await.state, SessionState::Idle);
        }
        sandbox.verify().await;
    }
}

async fn create_sandbox_from_template(cluster: &TestCluster) -> Sandbox {
    let image = generate_bytes(1, MIB);
    fs::write(cluster.get_directory().join("image"), &image).unwrap();
    cluster
        .run_cli("template build base --disk-image image --memory 1MiB --disk 1MiB")
        .expect_text();
    let request = CreateSession {
        template: Some("base".parse().unwrap()),
        ..CreateSession::new("derived".parse().unwrap())
    };
    let mut sandbox = Sandbox::create_empty(&cluster.client, &request).await;
    sandbox.contents[Device::Disk as usize] = image;
    sandbox.write(Device::Disk, 5000, 100).await;
    sandbox
}

#[tokio::test]
async fn first_snapshot_does_not_depend_on_a_template_that_fleet_verify_reports() {
    // A checkpoint would make this the case of a saved session.
    let cluster = TestCluster::start_without_checkpoints(|options| {
        options.host_settings.insert("cache_size".to_owned(), "0".into());
    })
    .await;
    let sandbox = create_sandbox_from_template(&cluster).await;
    sandbox.verify().await;
    damage_all_packs(&cluster).await;
    cluster.run_cli("fleet verify").expect_failure(1, &["findings: 1"]);
    sandbox.evict().await;
    let session = cluster.client.verify_session(&sandbox.id).await.unwrap();
    assert_eq!(session.saved_snapshot.unwrap().integrity, Integrity::Intact);
    sandbox.verify().await;
}

#[tokio::test]
async fn repaired_template_revives_its_sessions() {
    let cluster = start_cluster_without_cache().await;
    let sandbox = create_sandbox_from_template(&cluster).await;
    sandbox.evict().await;

    let removed = RemovedObjects::remove_matching(&cluster, "/templates/").await;
    // An agent keeps the manifests of templates in memory.
    for host in cluster.get_description().hosts {
        cluster.kill_node(&host.id).await.unwrap();
        cluster.restart_and_wait(&host.id).await;
    }
    assert_resume_names_object(&cluster, &sandbox, "/templates/base/").await;
    removed.restore_objects();
    sandbox.verify().await;
}

#[tokio::test]
async fn running_vm_rewrites_the_pack_that_fleet_verify_reports() {
    let cluster = start_cluster_without_cache().await;
    let mut sandbox = Sandbox::create(&cluster.client, "running").await;
    sandbox.checkpoint().await;
    damage_all_packs(&cluster).await;
    cluster.run_cli("fleet verify").expect_failure(1, &["findings: 1"]);
    let session = cluster.run_cli("session evict running --wait --json").expect_json();
    assert_eq!(session["saved_snapshot"]["integrity"], "intact");
    let session = cluster.client.verify_session(&sandbox.id).await.unwrap();
    assert_eq!(session.saved_snapshot.unwrap().integrity, Integrity::Intact);
    sandbox.resume(Some(&cluster.get_other_host(&sandbox.get_host()))).await;
    sandbox.verify().await;
}
