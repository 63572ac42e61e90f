//! `sandplane fleet roll`.

use std::fs;
use std::process::{Child, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use sandplane_lifecycle::{HostId, HostState, SessionState};

use crate::support::{SECOND, Sandbox, TestCluster, create_command, wait_until};

/// Logs the host, and fails while a file `HOST.fail` exists.
const SCRIPT: &str = "echo \"$ROLL_HOST\" >> rolled; test ! -e \"$ROLL_HOST.fail\"";

pub(crate) fn start_roll(cluster: &TestCluster, options: &str) -> Child {
    let directory = cluster.get_directory();
    let mut command = create_command(&format!("fleet roll {options} -- /bin/sh -c"));
    command.arg(SCRIPT).current_dir(directory).env("SANDPLANE_CLUSTER", directory);
    command.stdout(Stdio::null()).spawn().unwrap()
}

fn read_file(cluster: &TestCluster, name: &str) -> String {
    fs::read_to_string(cluster.get_directory().join(name)).unwrap_or_default()
}

async fn list_states(cluster: &TestCluster) -> Vec<HostState> {
    cluster.client.list_hosts().await.unwrap().iter().map(|host| host.state).collect()
}

pub(crate) async fn wait_for_exit_code(roll: &mut Child) -> Option<i32> {
    wait_until("the roll has ended", async || roll.try_wait().unwrap().is_some()).await;
    roll.wait().unwrap().code()
}

#[tokio::test]
async fn interrupted_roll_continues_and_waits_for_each_restart() {
    let cluster = TestCluster::start().await;
    let mut sandboxes = Vec::new();
    for id in ["s1", "s2"] {
        sandboxes.push(Sandbox::create(&cluster.client, id).await);
    }
    for (host, expected_log) in [("host-1", "host-1\n"), ("host-2", "host-1\nhost-2\n")] {
        let mut roll = start_roll(&cluster, "");
        wait_until("the roll waits for the host", async || {
            let text = read_file(&cluster, "sandplane-roll.json");
            serde_json::from_str::<serde_json::Value>(&text)
                .is_ok_and(|state| state["hosts"][host]["step"] == "await_return")
        })
        .await;
        assert_eq!(read_file(&cluster, "rolled"), expected_log);
        assert!(cluster.list_vm_pids(&host.parse().unwrap()).is_empty());
        let states = list_states(&cluster).await;
        assert_eq!(states.iter().filter(|state| **state == HostState::Ready).count(), 1);
        roll.kill().unwrap();
        roll.wait().unwrap();
        cluster.kill_node(host).await.unwrap();
        cluster.restart_and_wait(host).await;
    }
    assert_eq!(wait_for_exit_code(&mut start_roll(&cluster, "")).await, Some(0));
    assert_eq!(read_file(&cluster, "rolled"), "host-1\nhost-2\n");
    assert_eq!(read_file(&cluster, "sandplane-roll.json"), "");
    assert_eq!(list_states(&cluster).await, [HostState::Ready; 2]);
    for sandbox in &mut sandboxes {
        sandbox.resume(None).await;
        sandbox.verify().await;
    }
}

#[tokio::test]
async fn roll_finishes_one_zone_before_it_starts_the_next() {
    let cluster =
        TestCluster::start_with(|options| (options.host_count, options.zone_count) = (3, 2)).await;
    let hosts = cluster.client.list_hosts().await.unwrap();
    let zones: Vec<_> = hosts.iter().map(|host| host.zone.as_ref().unwrap().as_str()).collect();
    assert_eq!(zones, ["zone-1", "zone-2", "zone-1"]);
    assert!(cluster.run_cli("fleet hosts").expect_text().contains("zone-2"));

    fs::write(cluster.get_directory().join("host-3.fail"), "").unwrap();
    let mut roll = start_roll(&cluster, "--no-restart --batch-size 3");
    assert_eq!(wait_for_exit_code(&mut roll).await, Some(1));
    assert!(!read_file(&cluster, "rolled").contains("host-2"));
    fs::remove_file(cluster.get_directory().join("host-3.fail")).unwrap();
    let mut roll = start_roll(&cluster, "--no-restart --batch-size 3");
    assert_eq!(wait_for_exit_code(&mut roll).await, Some(0));
    assert!(read_file(&cluster, "rolled").ends_with("host-3\nhost-2\n"));
}

#[tokio::test]
async fn removed_host_leaves_the_fleet_and_keeps_its_vm_if_it_returns() {
    let cluster =
        TestCluster::start_with(|options| options.timeouts.suspect_timeout = 3 * SECOND).await;
    let sandbox = Sandbox::create(&cluster.client, "kept").await;
    let host = cluster.client.get_host(&sandbox.get_host()).await.unwrap();
    let (id, other_id) = (&host.id, cluster.get_other_host(&host.id));
    cluster.run_cli(&format!("fleet remove {id}")).expect_failure(1, &["is not lost"]);
    cluster.kill_node(id.as_str()).await.unwrap();
    wait_until("the loss is confirmed", async || {
        cluster.client.confirm_host_lost(id, host.incarnation).await.is_ok()
    })
    .await;
    cluster.run_cli(&format!("fleet remove {id}")).expect_text();
    let hosts = cluster.client.list_hosts().await.unwrap();
    assert_eq!(Vec::from_iter(hosts.into_iter().map(|host| host.id)), [other_id]);

    cluster.restart_and_wait(id.as_str()).await;
    assert_eq!(cluster.client.get_host(id).await.unwrap().incarnation, host.incarnation.next());
    wait_until("the VM is found", async || {
        sandbox.fetch_session().await.state == SessionState::Active
    })
    .await;
    sandbox.verify().await;
}

#[tokio::test]
async fn failed_command_stops_the_roll_and_earlier_drains_are_kept() {
    let cluster = TestCluster::start().await;
    cluster.run_cli("fleet roll --only host-9 -- true").expect_failure(1, &["host-9 does not"]);
    let failure_marker = cluster.get_directory().join("host-1.fail");
    fs::write(&failure_marker, "").unwrap();
    assert_eq!(wait_for_exit_code(&mut start_roll(&cluster, "--no-restart")).await, Some(1));
    assert_eq!(list_states(&cluster).await, [HostState::Drained, HostState::Ready]);
    cluster.run_cli("fleet roll -- true").expect_failure(1, &["its command is"]);

    fs::remove_file(failure_marker).unwrap();
    let second_host: HostId = "host-2".parse().unwrap();
    cluster.run_cli(&format!("fleet drain {second_host} --wait")).expect_text();
    assert_eq!(wait_for_exit_code(&mut start_roll(&cluster, "--no-restart")).await, Some(0));
    assert_eq!(read_file(&cluster, "rolled"), "host-1\nhost-1\nhost-2\n");
    assert_eq!(list_states(&cluster).await, [HostState::Ready, HostState::Drained]);
}

#[tokio::test]
async fn host_stays_drained_while_the_command_of_any_roll_runs() {
    let cluster = TestCluster::start().await;
    let directory = cluster.get_directory();
    let start_blocked_roll = async |name: &str| {
        let options = format!("--only host-1 --no-restart --state-file {name}");
        let mut command = create_command(&format!("fleet roll {options} -- /bin/sh -c"));
        let script = format!(
            "echo 1 >> {name}.started; while [ -e {name} -a ! -e {name}.released ]; do /bin/sleep 0.05; done"
        );
        command.arg(script).current_dir(directory).env("SANDPLANE_CLUSTER", directory);
        command.stdout(Stdio::null()).spawn().unwrap()
    };
    let wait_for_command = async |name: &str| {
        let path = directory.join(format!("{name}.started"));
        wait_until("the command runs", async || path.exists()).await;
    };
    let mut first_roll = start_blocked_roll("first").await;
    wait_for_command("first").await;
    assert_eq!(wait_for_exit_code(&mut start_blocked_roll("first").await).await, Some(1));
    let mut second_roll = start_blocked_roll("second").await;
    wait_for_command("second").await;
    fs::write(directory.join("first.released"), "").unwrap();
    assert_eq!(wait_for_exit_code(&mut first_roll).await, Some(1));
    assert_eq!(list_states(&cluster).await[0], HostState::Drained);

    // The command outlives its roll, and keeps the lock.
    second_roll.kill().unwrap();
    second_roll.wait().unwrap();
    assert_eq!(wait_for_exit_code(&mut start_blocked_roll("second").await).await, Some(1));
    assert_eq!(
        read_file(&cluster, "first.started") + &read_file(&cluster, "second.started"),
        "1\n1\n"
    );
    fs::write(directory.join("second.released"), "").unwrap();
    wait_until("the roll can be continued", async || {
        wait_for_exit_code(&mut start_blocked_roll("second").await).await == Some(0)
    })
    .await;
}

#[tokio::test]
async fn left_state_file_refuses_other_hosts_and_lets_the_last_be_skipped() {
    let cluster = TestCluster::start().await;
    let directory = cluster.get_directory();
    fs::write(directory.join("host-2.fail"), "").unwrap();
    assert_eq!(wait_for_exit_code(&mut start_roll(&cluster, "--no-restart")).await, Some(1));
    fs::remove_file(directory.join("host-2.fail")).unwrap();
    let mut roll = start_roll(&cluster, "--no-restart --only host-1");
    assert_eq!(wait_for_exit_code(&mut roll).await, Some(1));
    assert_eq!(read_file(&cluster, "rolled"), "host-1\nhost-2\n");

    let finished_state = read_file(&cluster, "sandplane-roll.json").replace("run_command", "done");
    fs::write(directory.join("sandplane-roll.json"), finished_state).unwrap();
    assert_eq!(wait_for_exit_code(&mut start_roll(&cluster, "--no-restart")).await, Some(0));
    assert_eq!(read_file(&cluster, "rolled"), "host-1\nhost-2\n");
}

#[tokio::test]
async fn daemon_of_a_finished_command_does_not_block_the_interrupted_roll() {
    let cluster = TestCluster::start().await;
    let directory = cluster.get_directory();
    let start_roll = |options: &str| {
        let mut command =
            create_command(&format!("fleet roll --only host-1 {options} -- /bin/sh -c"));
        command.arg("while [ -e sandplane-roll.json ]; do /bin/sleep 0.05; done >/dev/null 2>&1 &");
        command.current_dir(directory).env("SANDPLANE_CLUSTER", directory).spawn().unwrap()
    };
    let mut roll = start_roll("");
    wait_until("the command has ended", async || {
        read_file(&cluster, "sandplane-roll.json").contains("await_return")
    })
    .await;
    roll.kill().unwrap();
    roll.wait().unwrap();
    assert_eq!(wait_for_exit_code(&mut start_roll("--no-restart")).await, Some(0));
}

#[tokio::test]
async fn roll_that_fails_at_its_first_step_writes_the_state_file() {
    let cluster = TestCluster::start().await;
    cluster.kill_node("host-1").await.unwrap();
    wait_until("the host is silent", async || list_states(&cluster).await[0] != HostState::Ready)
        .await;
    assert_eq!(wait_for_exit_code(&mut start_roll(&cluster, "")).await, Some(1));
    let state: serde_json::Value =
        serde_json::from_str(&read_file(&cluster, "sandplane-roll.json")).unwrap();
    assert_eq!(state["hosts"]["host-1"]["step"], "start");
}

#[tokio::test]
async fn roll_stops_at_a_host_that_cannot_reach_the_store() {
    let cluster = TestCluster::start().await;
    cluster.kill_node("host-1").await.unwrap();
    // The replicas keep the store, because a drain waits for the archived log.
    let silent_store = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", silent_store.local_addr().unwrap());
    let config_file = cluster.get_node("host-1").unwrap().data_dir.with_file_name("config.toml");
    let config = std::fs::read_to_string(&config_file).unwrap();
    std::fs::write(config_file, config.replace(&cluster.get_node("store").unwrap().url, &endpoint))
        .unwrap();
    cluster.restart_node("host-1").unwrap();
    wait_until("host-1 reports the fault", async || {
        let host = cluster.client.list_hosts().await.unwrap().remove(0);
        host.state == HostState::Ready && host.health.is_store_fault()
    })
    .await;
    let mut roll = start_roll(&cluster, "--no-restart --step-timeout 10s");
    assert_eq!(wait_for_exit_code(&mut roll).await, Some(1));
    assert_eq!(read_file(&cluster, "rolled"), "host-1\n");
    assert_eq!(list_states(&cluster).await, [HostState::Drained, HostState::Ready]);
}

#[tokio::test]
async fn applied_drain_of_a_lost_host_does_not_exit_as_a_refusal() {
    let cluster = TestCluster::start_with(|options| {
        options.host_count = 1;
        options.timeouts.suspect_timeout = Duration::from_secs(3);
        options.timeouts.lease_duration = Duration::from_secs(6);
        options.timeouts.host_lost_timeout = Duration::from_secs(6);
    })
    .await;
    cluster.kill_node("host-1").await.unwrap();
    wait_until("the host is lost", async || list_states(&cluster).await == [HostState::Lost]).await;
    cluster.run_cli("fleet drain host-1 --wait").expect_failure(3, &["host-1 is lost"]);
}

async fn wait_for_step(cluster: &TestCluster, step: &str) {
    let has_step = async || read_file(cluster, "sandplane-roll.json").contains(step);
    wait_until(step, has_step).await;
}

/// Rolls the fleet, restarts host-1, and expects the roll to stop there with `cause`.
async fn check_roll_stops_at_first_host(cluster: &TestCluster, cause: &str) {
    let directory = cluster.get_directory();
    let mut command = create_command("fleet roll --step-timeout 15s -- /bin/sh -c");
    command.arg(SCRIPT).current_dir(directory).env("SANDPLANE_CLUSTER", directory);
    let log_file = fs::File::create(directory.join("roll.log")).unwrap();
    let mut roll = command.stderr(log_file).spawn().unwrap();
    wait_for_step(cluster, "await_return").await;
    cluster.kill_node("host-1").await.unwrap();
    cluster.restart_and_wait("host-1").await;
    assert_eq!(wait_for_exit_code(&mut roll).await, Some(1));
    assert_eq!(read_file(cluster, "rolled"), "host-1\n");
    assert_eq!(list_states(cluster).await, [HostState::Drained, HostState::Ready]);
    let log = read_file(cluster, "roll.log");
    assert!(log.contains(cause), "{log}");
}

#[tokio::test]
async fn roll_stops_at_a_host_that_returns_with_the_url_of_another() {
    let cluster = TestCluster::start().await;
    cluster.set_node_setting("host-1", "advertise_url", cluster.get_node("host-2").unwrap().url);
    check_roll_stops_at_first_host(&cluster, "--advertise-url").await;
}

#[tokio::test]
async fn roll_stops_at_a_host_whose_puts_fail() {
    let cluster = TestCluster::start().await;
    let list_probes = async || cluster.list_objects("write-probe").await;
    wait_until("the probe object exists", async || !list_probes().await.is_empty()).await;
    // The store cannot replace a directory.
    let (path, _) = list_probes().await.remove(0);
    wait_until("a directory has the probe object's path", async || {
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).is_ok()
    })
    .await;
    check_roll_stops_at_first_host(&cluster, "cannot write to the object store").await;
}

#[tokio::test]
async fn roll_undrains_a_host_that_it_found_shutting_down() {
    let cluster = TestCluster::start().await;
    let pid = cluster.get_node("host-1").unwrap().pid;
    let mut sandbox = Sandbox::create(&cluster.client, "s").await;
    sandbox.evict().await;
    sandbox.resume(Some(&"host-1".parse().unwrap())).await;
    sandbox.write(sandplane_client::Device::Disk, 0, 100).await;
    cluster.pause_node("store").unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::USR1).unwrap();
    let is_draining = async || list_states(&cluster).await[0] == HostState::Draining;
    wait_until("the shutdown has begun", is_draining).await;
    let mut roll = start_roll(&cluster, "--only host-1 --no-restart");
    wait_for_step(&cluster, "is_owned").await;
    cluster.continue_node("store").unwrap();
    wait_until("the agent has exited", async || cluster.restart_node("host-1").is_ok()).await;
    assert_eq!(wait_for_exit_code(&mut roll).await, Some(0));
    assert_eq!(list_states(&cluster).await, [HostState::Ready; 2]);
}
