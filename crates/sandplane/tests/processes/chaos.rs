//! `chaos`.

use std::fs::{self, File};
use std::io::BufReader;
use std::path::Path;
use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use sandplane_client::Client;
use sandplane_local_cluster::{ClusterDescription, find_vm_pids};
use sandplane_runtime_tokio::create_runtime;
use sandplane_workload::check_history;
use tokio::signal::unix::{SignalKind, signal};

use crate::dev::assert_no_processes;
use crate::support::{CommandResult, Sandbox, create_command, run_command, wait_until};

/// Starts a run below `directory`, and waits until one of its VMs satisfies `condition`.
async fn start_run(
    directory: &Path,
    faults: &str,
    condition: impl Fn(u32) -> bool,
) -> (Child, ClusterDescription) {
    let mut command = create_command(&format!("chaos --seed 1 --hosts 3 --faults {faults}"));
    command.env("TMPDIR", directory).stdout(Stdio::piped()).stderr(Stdio::piped());
    let (child, mut description) = (command.spawn().unwrap(), None);
    wait_until("the run has a matching VM", async || {
        let entry = fs::read_dir(directory).unwrap().next();
        description = entry.and_then(|entry| ClusterDescription::read(&entry.unwrap().path()).ok());
        let hosts = description.iter().flat_map(|it| &it.hosts);
        hosts.flat_map(|host| find_vm_pids(&host.data_dir).unwrap()).any(&condition)
    })
    .await;
    (child, description.unwrap())
}

fn wait_for_result(child: Child) -> CommandResult {
    child.wait_with_output().unwrap().into()
}

#[test]
fn a_short_run_keeps_every_promise() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command("chaos --seed 1 --duration 30s --json --history history");
    command.current_dir(&directory).env("TMPDIR", directory.path());
    let report = run_command(&mut command).expect_json();
    let fault_counts = report["fault_counts"].as_object().unwrap();
    assert!(fault_counts.values().filter(|count| **count != 0).count() >= 10, "{report}");
    assert_ne!(report["history"]["audited_session_count"], 0, "{report}");

    let history = BufReader::new(File::open(directory.path().join("history")).unwrap());
    assert_eq!(serde_json::to_value(check_history(history).unwrap()).unwrap(), report["history"]);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[tokio::test]
async fn an_interrupted_run_leaves_no_process_and_no_file() {
    check_interrupted_run(Signal::INT).await;
}

#[tokio::test]
async fn a_run_whose_terminal_closes_leaves_no_process_and_no_file() {
    // A child inherits an ignored SIGHUP, as under `nohup`, but not a handler.
    let _handler = signal(SignalKind::hangup()).unwrap();
    check_interrupted_run(Signal::HUP).await;
}

async fn check_interrupted_run(signal: Signal) {
    let directory = tempfile::tempdir().unwrap();
    let is_stopped = |pid| {
        fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| stat.contains(") T "))
    };
    let (child, description) = start_run(directory.path(), "pause_vm", is_stopped).await;
    kill_process(Pid::from_child(&child), signal).unwrap();
    wait_for_result(child).expect_failure(1, &["interrupted"]);
    assert_no_processes(&description);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[tokio::test]
async fn a_loss_that_no_fault_explains_fails_the_run() {
    let directory = tempfile::tempdir().unwrap();
    let (child, description) = start_run(directory.path(), "slow_store", |_| true).await;
    let client = Client::new(create_runtime(), description.create_client_config()).unwrap();
    // The run also observes a session that its clients do not use or delete.
    client.create_session(&Sandbox::create_request("test")).await.unwrap();
    for host in &description.hosts {
        kill_process(Pid::from_raw(host.pid as i32).unwrap(), Signal::STOP).unwrap();
    }
    wait_for_result(child).expect_failure(1, &["needless_loss", "logs are in"]);
    assert_no_processes(&description);
}

#[test]
fn invalid_arguments_are_refused() {
    for (arguments, expected) in [
        ("--faults kill_vm,flood", "expected one of kill_coordinator"),
        ("--hosts 2", "3..=64"),
        ("--duration 0s", "above 0"),
        ("--round-duration 9999years", "at most 7 days"),
    ] {
        run_command(&mut create_command(&format!("chaos {arguments}")))
            .expect_failure(2, &[expected]);
    }
}
