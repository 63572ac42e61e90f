//! The example files in `deploy/` and the manual match the binary.

use std::fs;
use std::path::{Path, PathBuf};

use sandplane_lifecycle::VmSize;
use sandplane_local_cluster::read_secret_file;
use sandplane_protocol::api::CreateSession;

use crate::support::{
    REPLICA_IDS, Sandbox, TestCluster, create_command, run_command, send_request, wait_until,
};

fn get_example_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(name)
}

#[test]
fn example_configurations_hold_only_valid_settings() {
    let directory = tempfile::tempdir().unwrap();
    for node in ["coordinator", "host"] {
        let example = fs::read_to_string(get_example_path(&format!("{node}.toml"))).unwrap();
        let settings = example.replace("/etc/sandplane", "missing");
        fs::write(directory.path().join("node.toml"), settings).unwrap();
        // An invalid setting gives exit code 2. The missing secrets end the node before it binds.
        run_command(create_command(&format!("{node} --config node.toml")).current_dir(&directory))
            .expect_failure(1, &["missing/"]);
    }
}

#[tokio::test]
async fn alert_rules_use_only_metrics_that_nodes_serve() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    let token = read_secret_file(&cluster.get_directory().join("secrets/metrics-token")).unwrap();
    let mut metrics = String::new();
    for id in ["1", "host-1"] {
        let url = cluster.get_node(id).unwrap().url;
        let response = send_request(&url, "GET /metrics", Some(&token), "").await;
        metrics += std::str::from_utf8(response.body()).unwrap();
    }
    let served_names: Vec<_> =
        metrics.lines().filter_map(|it| it.split([' ', '{']).next()).collect();
    let rules = fs::read_to_string(get_example_path("alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    let used_names: Vec<_> = words.filter(|word| word.starts_with("sandplane_")).collect();
    assert!(!used_names.is_empty());
    for name in used_names {
        assert!(served_names.contains(&name), "no node serves {name}");
    }
}

/// Runs the unit's `ExecStop` for `host`'s agent, while `systemctl` reports `system_state`.
async fn run_stop_command(cluster: &TestCluster, host: &str, system_state: &str) {
    let unit = fs::read_to_string(get_example_path("sandplane-host.service")).unwrap();
    let line = unit.lines().find_map(|line| line.strip_prefix("ExecStop=+/bin/sh -c ")).unwrap();
    let script = line.trim_matches('\'').replace("$$", "$");
    let mut shell = std::process::Command::new("sh")
        .args(["-c", &format!("systemctl() {{ echo {system_state}; }}; {script}")])
        .env("MAINPID", cluster.get_node(host).unwrap().pid.to_string())
        .spawn()
        .unwrap();
    wait_until("ExecStop ends", async || {
        for (id, status) in cluster.reap_exited_nodes().unwrap() {
            assert!(id == host && system_state == "stopping" && status.success(), "{id}: {status}");
        }
        shell.try_wait().unwrap().is_some()
    })
    .await;
}

#[tokio::test]
async fn unit_saves_the_vms_at_a_shutdown_and_keeps_them_at_a_restart() {
    // Only the shutdown may save the session.
    let cluster = TestCluster::start_without_checkpoints(|_| {}).await;
    let mut sandbox = Sandbox::create(&cluster.client, "saved").await;
    let host = sandbox.get_host();
    let vm_pids = cluster.list_vm_pids(&host);
    run_stop_command(&cluster, host.as_str(), "running").await;
    cluster.terminate_node(host.as_str()).await.unwrap();
    assert_eq!(cluster.list_vm_pids(&host), vm_pids);

    // The shutdown also waits for an agent that cannot register yet.
    REPLICA_IDS.into_iter().for_each(|id| cluster.pause_node(id).unwrap());
    let count_starts = || cluster.read_log(host.as_str()).matches("listening").count();
    let start_count = count_starts();
    cluster.restart_node(host.as_str()).unwrap();
    wait_until("the agent listens", async || count_starts() > start_count).await;
    let continue_replicas = async {
        wait_until("the save begins", async || {
            cluster.read_log(host.as_str()).contains("saving all")
        })
        .await;
        REPLICA_IDS.into_iter().for_each(|id| cluster.continue_node(id).unwrap());
    };
    tokio::join!(run_stop_command(&cluster, host.as_str(), "stopping"), continue_replicas);
    assert_eq!(cluster.list_vm_pids(&host), [0; 0]);
    sandbox.resume(None).await;
    assert_ne!(sandbox.get_host(), host);
    sandbox.verify().await;

    // The drain ends with the incarnation, and a serving host saves its VMs too.
    cluster.restart_and_wait(host.as_str()).await;
    run_stop_command(&cluster, sandbox.get_host().as_str(), "stopping").await;
    sandbox.resume(Some(&host)).await;
    sandbox.verify().await;
}

#[tokio::test]
async fn host_without_limits_admits_no_vm_that_exceeds_the_machine() {
    let cluster = TestCluster::start_with(|options| {
        options.host_count = 1;
        options.host_settings = toml::toml! { max_vms = 1_000_000 };
    })
    .await;
    let mut system = sysinfo::System::new().unwrap();
    system.refresh_memory();
    let memory_bytes = (system.total_memory() / 4).next_multiple_of(1 << 20).min(VmSize::MAX_BYTES);
    let mut admitted_bytes = 0;
    let error = loop {
        let request = Sandbox::create_request(&format!("s{admitted_bytes}"));
        let request = CreateSession { memory_bytes: Some(memory_bytes), ..request };
        let response =
            cluster.call_api("POST /v1/sessions", serde_json::to_vec(&request).unwrap()).await;
        if !response.status().is_success() {
            break String::from_utf8_lossy(response.body()).into_owned();
        }
        admitted_bytes += memory_bytes;
        assert!(admitted_bytes < system.total_memory(), "the VMs exceed the machine's memory");
    };
    assert!(error.contains("no_capacity"), "{error}");
}

fn read_manual_page(name: &str) -> String {
    fs::read_to_string(get_example_path("../docs").join(name)).unwrap()
}

#[tokio::test]
async fn manual_names_every_route() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    let response = cluster.call_api("GET /openapi.json", "").await;
    let document: serde_json::Value = serde_json::from_slice(response.body()).unwrap();
    let manual = ["api.md", "deploy.md"].map(read_manual_page).concat();
    let mut paths = Vec::from_iter(document["paths"].as_object().unwrap().keys());
    assert!(!paths.is_empty());
    paths.retain(|path| !['`', '?'].iter().any(|end| manual.contains(&format!("{path}{end}"))));
    assert!(paths.is_empty(), "docs/api.md lacks the routes {paths:?}");
}

#[test]
fn runbook_has_a_section_for_exactly_the_shipped_alerts() {
    let rules = fs::read_to_string(get_example_path("alerts.yml")).unwrap();
    let runbook = read_manual_page("runbook.md");
    let alerts = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: Sandplane"));
    let sections = runbook.lines().filter_map(|line| line.strip_prefix("### Sandplane"));
    assert_eq!(Vec::from_iter(alerts), Vec::from_iter(sections));
}
