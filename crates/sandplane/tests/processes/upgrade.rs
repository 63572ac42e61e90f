//! Files that a release wrote open with the same state and the same contents.
//!
//! `tests/upgrade/generate_fixture.py` wrote the archives and describes their stages. A failure here
//! means that a change breaks existing clusters, so an archive is never regenerated to fix one.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process;
use std::sync::Arc;
use std::time::Duration;

use sandplane_archive::Archive;
use sandplane_client::Device;
use sandplane_consensus::StateMachine;
use sandplane_encoding::DecodeError;
use sandplane_lifecycle::{
    ClusterState, Command, LogIndex, RulesVersion, SessionId, SessionState, Term,
};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::ResumeSession;
use sandplane_runtime_tokio::{S3Store, create_runtime};
use sandplane_throttle::Latency;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::support::{REPLICA_IDS, SECOND, TestCluster, assert_refused, run_command, wait_until};

const HOST_COUNT: u16 = 3;
/// The lease duration at the end of each stage.
const DAY: Duration = Duration::from_hours(24);

/// What the release reported at the end of a stage.
#[derive(Deserialize)]
struct Expected {
    tables: BTreeMap<String, Vec<Value>>,
    histories: BTreeMap<SessionId, Vec<Value>>,
    /// Has each session whose saved snapshot is intact in the store.
    contents: BTreeMap<SessionId, Contents>,
}

#[derive(Debug, PartialEq, Deserialize)]
struct Contents {
    /// Of all of the memory, and then all of the disk.
    sha256: String,
    write_sequence: u64,
}

/// Makes each VM's process record name an ended process of this machine. An agent cannot verify the
/// exit of a process that ran on another one.
fn relocate_process_records(directory: &Path) {
    let read_id = |path| fs::read_to_string(path).unwrap_or_default().trim().to_owned();
    let entries = WalkDir::new(directory).into_iter().map(Result::unwrap);
    for entry in entries.filter(|entry| entry.file_name() == "process.json") {
        let mut record: Value = serde_json::from_slice(&fs::read(entry.path()).unwrap()).unwrap();
        record["scope"]["machine_id"] = json!(read_id("/etc/machine-id"));
        record["scope"]["boot_id"] = json!(read_id("/proc/sys/kernel/random/boot_id"));
        record["scope"]["pid_namespace"] = json!(fs::read_link("/proc/self/ns/pid").unwrap());
        record["start_time"] = json!(u64::MAX);
        fs::write(entry.path(), record.to_string()).unwrap();
    }
}

fn extract_stage(release: &str, stage: &str) -> (TempDir, Expected) {
    let archive = format!("{}/tests/upgrade/{release}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["--extract", "--strip-components=1", "--file", &archive, stage];
    run_command(process::Command::new("tar").args(arguments).current_dir(&directory))
        .expect_bytes();
    relocate_process_records(directory.path());
    let expected = fs::read(directory.path().join("expected.json")).unwrap();
    (directory, serde_json::from_slice(&expected).unwrap())
}

/// Removes the files of the stopped store in `directory` whose paths contain one of `patterns`.
fn remove_objects(directory: &Path, patterns: &[&str]) {
    let entries = WalkDir::new(directory.join("nodes/store")).into_iter().map(Result::unwrap);
    for entry in entries.filter(|entry| entry.file_type().is_file()) {
        let path = entry.path().to_str().unwrap();
        if patterns.iter().any(|pattern| path.contains(pattern)) {
            fs::remove_file(path).unwrap();
        }
    }
}

/// Makes the coordinators adopt the store only for its contents.
fn require_recorded_objects(options: &mut sandplane_local_cluster::ClusterOptions) {
    options.accepts_empty_store = Some(false);
}

#[tokio::test]
async fn store_that_has_only_the_marker_of_a_release_is_not_adopted() {
    // The first host has a starting VM, and cannot register before the store is checked.
    assert_store_refused("image", 0).await;
}

#[tokio::test]
async fn upgraded_hosts_without_a_starting_vm_register_while_the_store_is_refused() {
    assert_store_refused("recovered", HOST_COUNT).await;
}

/// Starts `stage` without its sessions' objects, and waits until `host_count` hosts hold a lease.
async fn assert_store_refused(stage: &str, host_count: u16) {
    let (directory, _) = extract_stage("9804ebf", stage);
    remove_objects(directory.path(), &["sessions", "templates", "tombstones"]);
    let cluster = TestCluster::start_in(directory, |options| {
        require_recorded_objects(options);
        options.host_count = host_count;
    });
    let cluster = cluster.await;
    assert_eq!(cluster.list_objects("cluster-marker").await.len(), 1);
    for id in REPLICA_IDS {
        let is_refused = async || cluster.read_log(id).contains("cluster's recorded snapshots");
        wait_until("the replica refuses the store", is_refused).await;
    }
    assert_eq!(cluster.client.get_cluster().await.unwrap().store_id, None);
}

/// The stage has a starting VM, and the check for its lost activation needs a bound store.
#[tokio::test]
async fn upgraded_host_with_a_starting_vm_waits_for_a_slow_store() {
    let (directory, _) = extract_stage("9804ebf", "image");
    let cluster = TestCluster::start_in(directory, |options| {
        require_recorded_objects(options);
        options.store_profile.get_latency = Latency::Constant(SECOND / 2);
    });
    assert_ne!(cluster.await.client.get_cluster().await.unwrap().store_id, None);
}

/// Starts the present build on the files of `stage`. No lease expires, and without hosts no timer fires.
async fn open_stage(release: &str, stage: &str, host_count: u16) -> (TestCluster, Expected) {
    let (directory, expected) = extract_stage(release, stage);
    if host_count == 0 {
        // The launcher then commits no timeline for the store's new port, which would wait for the hosts.
        fs::create_dir_all(directory.path().join("secrets")).unwrap();
        fs::write(directory.path().join("secrets/external-s3-secret-key"), "").unwrap();
    }
    let cluster = TestCluster::start_in(directory, |options| {
        require_recorded_objects(options);
        options.host_count = host_count;
        // The replicas ask the hosts at their former ports for this long, and commit nothing meanwhile.
        options.timeouts.suspect_timeout = if host_count == 0 { DAY } else { 4 * SECOND };
        options.timeouts.lease_duration = DAY;
        options.timeouts.host_lost_timeout = DAY;
    });
    (cluster.await, expected)
}

async fn fetch_json(cluster: &TestCluster, path: &str) -> Value {
    let response = cluster.call_api(&format!("GET /v1/{path}"), "").await;
    assert_eq!(response.status(), 200, "{path}: {response:?}");
    serde_json::from_slice(response.body()).unwrap()
}

/// Compares two values, except for fields that only `actual` has.
fn assert_includes(path: &str, actual: &Value, expected: &Value) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) if !fields.is_empty() => {
            for (name, field) in fields {
                assert_includes(&format!("{path}.{name}"), &actual[name], field);
            }
        }
        _ => assert_eq!(actual, expected, "{path} differs from what the release reported"),
    }
}

/// Compares each transition that the log tail causes. Refusals change nothing, and may differ.
async fn compare_histories(cluster: &TestCluster, expected: &Expected) {
    let is_transition = |event: &&Value| event["rejection"].is_null();
    let get_index = |event: &Value| event["log_index"].as_u64().unwrap();
    let last_index = expected.histories.values().flatten().map(get_index).max().unwrap();
    for (id, expected_events) in &expected.histories {
        let history = fetch_json(cluster, &format!("sessions/{id}/history")).await;
        let events = history["events"].as_array().unwrap().iter().filter(is_transition);
        let mut events = events.filter(|event| get_index(event) <= last_index);
        for event in expected_events.iter().filter(is_transition) {
            let path = format!("history[{id}][{}]", get_index(event));
            assert_includes(&path, events.next().unwrap_or(&Value::Null), event);
        }
        assert_eq!(events.next(), None, "session {id} has an additional transition");
    }
}

/// Waits until a backup has the metadata of exactly those sessions that are not deleted.
async fn wait_for_metadata_erasure(cluster: &TestCluster, expected: &Expected) {
    wait_until("the metadata of deleted sessions is erased", async || {
        let response = cluster.call_api("GET /v1/backup", "").await;
        let backup = String::from_utf8_lossy(response.body());
        expected.tables["sessions"].iter().all(|session| {
            let owner = session["metadata"]["owner"].as_str();
            owner.is_none_or(|it| backup.contains(it) == (session["dead_reason"] != "deleted"))
        })
    })
    .await;
}

/// Compares those of `tables` that the release had.
async fn compare_tables(cluster: &TestCluster, expected: &Expected, tables: &[&str]) {
    for &table in tables {
        let Some(expected_rows) = expected.tables.get(table) else { continue };
        let query = if table == "sessions" { "?limit=1000" } else { "" };
        let response = fetch_json(cluster, &format!("{table}{query}")).await;
        let rows = response[table].as_array().unwrap();
        assert_eq!(rows.len(), expected_rows.len(), "number of {table}");
        for (row, mut expected_row) in rows.iter().zip(expected_rows.clone()) {
            if expected_row["dead_reason"] == "deleted" {
                expected_row["metadata"] = json!({});
            }
            let path = format!("{table}[{}]", row.get("id").unwrap_or(&row["name"]));
            assert_includes(&path, row, &expected_row);
        }
    }
}

async fn read_contents(cluster: &TestCluster, id: &SessionId) -> Contents {
    let session = cluster.client.get_session(id).await.unwrap();
    let (guest, mut hasher) = (cluster.client.open_guest(id), Sha256::new());
    for (device, size) in Device::ALL.into_iter().zip([session.memory_bytes, session.disk_bytes]) {
        hasher.update(guest.read(device, 0, size).await.unwrap().data);
    }
    let write_sequence = guest.get_status().await.unwrap().write_sequence;
    Contents { sha256: hex::encode(hasher.finalize()), write_sequence }
}

/// Compares every byte of a session, and again after a new snapshot on top of the release's.
async fn verify_session(
    cluster: &TestCluster,
    id: &SessionId,
    expected: &Contents,
    allow_rollback: bool,
) {
    let client = &cluster.client;
    let is_settled = |state| matches!(state, SessionState::Idle | SessionState::Dead);
    let mut request = ResumeSession::default();
    if allow_rollback {
        let session = client.wait_for_session(id, |it| is_settled(it.state)).await.unwrap();
        request =
            ResumeSession { allow_rollback, epoch: Some(session.epoch), ..Default::default() };
    }
    client.resume_session(id, &request).await.unwrap_or_else(|error| panic!("{id}: {error}"));
    client.set_idle_timeout(id, None).await.unwrap();
    assert_eq!(read_contents(cluster, id).await, *expected, "session {id}");

    client.open_guest(id).write(Device::Disk, 4090, "after the upgrade".into()).await.unwrap();
    let changed = read_contents(cluster, id).await;
    client.evict_session(id, client.get_session(id).await.unwrap().epoch).await.unwrap();
    client.wait_for_session_state(id, SessionState::Idle).await.unwrap();
    assert_eq!(read_contents(cluster, id).await, changed, "session {id} after an eviction");
}

/// Resumes every session. Unless the state `is_recovered` from a backup, only a session that had a VM
/// or required a rollback may require one now.
async fn verify_sessions(cluster: &TestCluster, expected: &Expected, is_recovered: bool) {
    for session in &expected.tables["sessions"] {
        let id = SessionId::deserialize(&session["id"]).unwrap();
        if let Some(contents) = expected.contents.get(&id) {
            let had_vm =
                matches!(session["state"].as_str(), Some("active" | "evicting" | "unreachable"));
            let allow_rollback = is_recovered || had_vm || session["rollback_required"] == true;
            verify_session(cluster, &id, contents, allow_rollback).await;
        } else {
            let result = cluster.client.resume_session(&id, &ResumeSession::default()).await;
            assert_refused(result, ErrorCode::SessionDead);
            let dead_reason = cluster.client.get_session(&id).await.unwrap().dead_reason;
            assert_eq!(json!(dead_reason), session["dead_reason"], "session {id}");
        }
    }
}

async fn check_stage(release: &str, stage: &str) {
    // Without hosts, nothing is reported that would change the replayed state.
    let (cluster, expected) = open_stage(release, stage, 0).await;
    compare_histories(&cluster, &expected).await;
    wait_for_metadata_erasure(&cluster, &expected).await;
    compare_tables(&cluster, &expected, &["sessions", "hosts", "templates", "tenants"]).await;
    drop(cluster);
    let (cluster, expected) = open_stage(release, stage, HOST_COUNT).await;
    // This list waits for the archive, which needs the hosts.
    compare_tables(&cluster, &expected, &["snapshots"]).await;
    verify_sessions(&cluster, &expected, stage == "recovered").await;
}

async fn check_backup(release: &str) {
    let (directory, expected) = extract_stage(release, "image");
    for id in REPLICA_IDS {
        fs::remove_dir_all(directory.path().join(format!("nodes/coordinator-{id}"))).unwrap();
    }
    // With an archive the backup would give only the cluster's id.
    remove_objects(directory.path(), &["archive%2F"]);
    let backup = directory.path().join("backup.bin");
    let cluster = TestCluster::start_in(directory, |options| {
        options.host_count = HOST_COUNT;
        options.timeouts.suspect_timeout = 4 * SECOND;
        options.timeouts.lease_duration = 8 * SECOND;
        require_recorded_objects(options);
        options.coordinator_settings.insert("restore_without_archive".into(), true.into());
        options.coordinator_settings.insert("restore".into(), backup.to_str().unwrap().into());
    })
    .await;
    wait_for_metadata_erasure(&cluster, &expected).await;
    for session in &expected.tables["sessions"] {
        let id = SessionId::deserialize(&session["id"]).unwrap();
        let restored = fetch_json(&cluster, &format!("sessions/{id}")).await;
        for field in ["template", "memory_bytes", "disk_bytes", "idle_timeout_seconds"] {
            assert_eq!(restored[field], session[field], "{field} of session {id}");
        }
        if let Some(contents) = expected.contents.get(&id) {
            assert_eq!(restored["metadata"], session["metadata"], "session {id}");
            verify_session(&cluster, &id, contents, true).await;
        } else {
            assert_eq!(restored["state"], "dead", "session {id}");
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
struct ReplayedState(ClusterState);

impl StateMachine for ReplayedState {
    type Command = Command;
    type Output = ();
    type Effect = ();

    fn apply(&mut self, term: Term, index: LogIndex, command: Command) -> ((), ()) {
        (drop(self.0.apply(term, index, command)), ())
    }

    fn decode_command(bytes: &[u8]) -> Result<Command, DecodeError> {
        Command::decode(bytes)
    }
}

#[tokio::test]
async fn archived_log_of_0cb8704b_replays_to_the_same_sessions() {
    for stage in ["log", "image", "recovered"] {
        // Replicas without hosts do not extend the archive.
        let (cluster, expected) = open_stage("0cb8704b", stage, 0).await;
        let store = S3Store::new(cluster.get_description().read_s3_config().unwrap()).unwrap();
        let id = cluster.client.get_cluster().await.unwrap().id;
        let archive = Archive::new(create_runtime(), Arc::new(store), &id);
        let state = archive.load::<ReplayedState>().await.unwrap().unwrap().state.0;
        assert_eq!(state.rules_version(), RulesVersion::Version5);
        for row in &expected.tables["sessions"] {
            let session = state.get_session(&SessionId::deserialize(&row["id"]).unwrap()).unwrap();
            let actual = json!([session.state(), session.epoch(), session.is_rollback_required()]);
            let expected = json!([row["state"], row["epoch"], row["rollback_required"]]);
            assert_eq!(actual, expected, "session {} of stage {stage}", row["id"]);
        }
    }
}

macro_rules! define_release_tests {
    ($module:ident, $release:literal) => {
        mod $module {
            #[tokio::test]
            async fn log_replays_to_the_same_state_and_contents() {
                super::check_stage($release, "log").await;
            }

            #[tokio::test]
            async fn state_image_and_log_tail_give_the_same_state_and_contents() {
                super::check_stage($release, "image").await;
            }

            #[tokio::test]
            async fn recovery_log_replays_to_the_same_state_and_contents() {
                super::check_stage($release, "recovered").await;
            }

            #[tokio::test]
            async fn backup_restores_every_saved_session() {
                super::check_backup($release).await;
            }
        }
    };
}

define_release_tests!(release_0dd6cdd, "0dd6cdd");
define_release_tests!(release_9804ebf, "9804ebf");
define_release_tests!(release_e5be025f, "e5be025f");
define_release_tests!(release_0cb8704b, "0cb8704b");
