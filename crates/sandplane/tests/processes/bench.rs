//! `sandplane bench` and `sandplane check`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::support::{CommandResult, TestCluster, create_command, run_command};

const SMOKE_WORKLOAD: &str = include_str!("../../../../workloads/smoke.toml");
const RANDOM_WORKLOAD: &str = r#"
version = 1
duration = "2s"

[random_operations]
client_count = 4
session_count = 3
memory_size = "64KiB"
disk_size = "64KiB"
max_transfer_size = "8KiB"
max_think_time = "20ms"
"#;

fn run_in(directory: &Path, arguments: &str) -> CommandResult {
    run_command(create_command(arguments).current_dir(directory).env("TMPDIR", directory))
}

#[test]
fn smoke_workload_passes_and_check_rejects_its_altered_history() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    fs::write(directory.join("smoke.toml"), SMOKE_WORKLOAD).unwrap();

    let report =
        run_in(directory, "bench --workload smoke.toml --history history --json").expect_json();
    assert_eq!(report["latencies"]["create"]["count"], 12);
    assert_eq!(report["check"]["audited_session_count"], 12);
    assert_eq!(report["check"]["unverified_answer_count"], 0);
    assert!(report["store"]["uploaded_bytes"].as_u64() > Some(0));
    assert!(report["cpu_seconds"]["agents"].is_f64());
    assert!(report["host_peak_resident_bytes"]["host-3"].as_u64() > Some(0));
    assert_eq!(fs::read_dir(directory).unwrap().count(), 2, "the cluster's directory remains");
    assert_eq!(run_in(directory, "check history --json").expect_json(), report["check"]);

    let history = fs::read_to_string(directory.join("history")).unwrap();
    fs::write(directory.join("altered"), history.replacen(r#""sha256":""#, r#""sha256":"0"#, 1))
        .unwrap();
    let result = run_in(directory, "check altered");
    assert_eq!(result.code, Some(1));
    assert!(String::from_utf8(result.stdout).unwrap().contains("P5 content_mismatch: session"));

    let (events, end_marker) = history.trim_end().rsplit_once('\n').unwrap();
    fs::write(directory.join("truncated"), events).unwrap();
    run_in(directory, "check truncated").expect_failure(1, &["the history is truncated"]);

    let header = history.lines().next().unwrap();
    fs::write(directory.join("empty"), format!("{header}\n{end_marker}")).unwrap();
    run_in(directory, "check empty").expect_failure(1, &["no answer of a guest was verified"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn random_operations_use_a_running_cluster_and_delete_their_sessions() {
    let cluster = TestCluster::start().await;
    let path = cluster.get_directory().join("random.toml");
    fs::write(&path, RANDOM_WORKLOAD).unwrap();
    let arguments = format!("bench --workload {} --json", path.display());

    let report = cluster.run_cli(&arguments).expect_json();
    let sessions = cluster.client.list_all_sessions(&Default::default()).await.unwrap();
    assert!(report["check"]["request_count"].as_u64() > Some(0));
    assert!(!sessions.is_empty() && sessions.iter().all(|it| it.dead_reason.is_some()));

    let fault = "[[timeline]]\nat = '1s'\naction.fault = { kind = 'kill', target = 'host' }";
    fs::write(&path, format!("{RANDOM_WORKLOAD}{fault}")).unwrap();
    cluster
        .run_cli(&arguments)
        .expect_failure(1, &["timeline[0]", "a cluster that `bench` starts"]);
    cluster.assert_nodes_running();
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_run_reports_its_latencies() {
    let cluster = TestCluster::start().await;
    let path = cluster.get_directory().join("failing.toml");
    let workload = r#"
        version = 1
        duration = "200ms"
        cluster.host_count = 100
        timeline = [
            { at = "0s", action.return_burst = { count = 2, unused_only = true } },
            { at = "100ms", action.drain = { count = 1, first_index = 99 } },
        ]

        [[class]]
        name = "tiny"
        session_count = 2
        sandbox = { memory_size = "64KiB", disk_size = "64KiB" }
    "#;
    fs::write(&path, workload).unwrap();

    let result = cluster.run_cli(&format!("bench --workload {} --json", path.display()));
    let report: serde_json::Value = serde_json::from_slice(&result.stdout).unwrap();
    result.expect_failure(1, &["timeline[1]", "the cluster has only"]);
    assert_eq!(report["is_complete"], false);
    assert_eq!(report["latencies"]["first_resume"]["count"], 2);
}

#[test]
fn other_program_runs_the_nodes_and_builds_the_templates() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    fs::write(directory.join("smoke.toml"), SMOKE_WORKLOAD).unwrap();
    let (program, log) = (env!("CARGO_BIN_EXE_sandplane"), directory.join("commands"));
    let script = format!("#!/bin/sh\necho $1 >> {}\nexec {program} \"$@\"\n", log.display());
    fs::write(directory.join("other"), script).unwrap();
    fs::set_permissions(directory.join("other"), fs::Permissions::from_mode(0o755)).unwrap();

    let arguments = "bench --workload smoke.toml --duration 1500ms --program ./other --json";
    let report = run_in(directory, arguments).expect_json();
    assert_eq!(report["timeline"].as_array().unwrap().len(), 1, "only the burst ends in time");
    assert_eq!(report["check"]["audited_session_count"], 12);
    let commands = fs::read_to_string(log).unwrap();
    let counts =
        ["coordinator", "host", "template", "store"].map(|it| commands.matches(it).count());
    assert_eq!(counts, [3, 3, 2, 0]);
}

#[test]
fn exported_session_omits_the_template_and_changes_by_the_writes_of_one_period() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    fs::write(directory.join("smoke.toml"), SMOKE_WORKLOAD).unwrap();

    assert_eq!(run_in(directory, "bench --workload smoke.toml --export-session out").code, Some(0));
    let [before, after] =
        ["out/before/disk", "out/after/disk"].map(|path| fs::read(directory.join(path)).unwrap());
    assert!(before.chunks(4096).all(|page| page != [0; 4096]));
    let pages = before.chunks(4096).zip(after.chunks(4096));
    assert_eq!(pages.filter(|(before, after)| before != after).count(), 16);
}

#[test]
fn unusable_files_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let fault = "[[timeline]]\nat = '1s'\naction.fault = { kind = 'partition', target = 'host' }";
    fs::write(directory.join("partition.toml"), format!("{RANDOM_WORKLOAD}{fault}")).unwrap();
    fs::write(directory.join("typo.toml"), SMOKE_WORKLOAD.replace("cold_share", "cold")).unwrap();

    for (arguments, expected) in [
        ("bench --workload partition.toml", ["timeline[0]", "injects only"]),
        ("bench --workload typo.toml", ["class[0].activity", "unknown field `cold`"]),
        ("bench --workload missing.toml", ["missing.toml", "No such file"]),
        ("check typo.toml", ["typo.toml", "line 1: expected the header"]),
    ] {
        run_in(directory, arguments).expect_failure(1, &expected);
    }
}
