//! The contract of `sandplane dev`.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use sandplane_client::{Client, Device};
use sandplane_lifecycle::{HostState, SessionState};
use sandplane_local_cluster::{ClusterDescription, NodeDescription, find_vm_pids};
use sandplane_runtime_tokio::{create_runtime, lock_directory};

use crate::support::{Sandbox, create_command, run_command, send_request, wait_until};

/// A process that is asked to stop, twice if needed, when the test ends.
struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        while self.0.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
    }
}

struct Dev {
    process: ChildGuard,
    log_file: PathBuf,
    description: ClusterDescription,
    client: Client,
}

impl Dev {
    /// Starts `dev` in `directory`, with the relative data directory `a b`.
    async fn start(directory: &Path, arguments: &str) -> Self {
        let log_file = directory.join("dev.log");
        let mut command = create_command(&format!("dev --port 0 --hosts 2 {arguments}"));
        command
            .args(["--data-dir", "a b"])
            .current_dir(directory)
            .stderr(File::create(&log_file).unwrap());
        let mut process = ChildGuard(command.spawn().unwrap());
        let cluster_file = directory.join("a b/cluster.json");
        wait_until("cluster.json exists", async || {
            assert_eq!(
                process.0.try_wait().unwrap(),
                None,
                "{}",
                fs::read_to_string(&log_file).unwrap()
            );
            cluster_file.exists()
        })
        .await;
        assert_eq!(cluster_file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let description = ClusterDescription::read(&cluster_file).unwrap();
        let client = Client::new(create_runtime(), description.create_client_config()).unwrap();
        Self { process, log_file, description, client }
    }

    fn read_log(&self) -> String {
        fs::read_to_string(&self.log_file).unwrap()
    }

    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process.0), signal).unwrap();
    }

    /// Returns the log once `dev` has exited successfully and left nothing running.
    async fn wait_for_exit(mut self) -> String {
        self.wait_for_success().await;
        assert_no_processes(&self.description);
        self.read_log()
    }

    async fn wait_for_success(&mut self) {
        wait_until("dev exits", async || self.process.0.try_wait().unwrap().is_some()).await;
        assert!(self.process.0.wait().unwrap().success(), "{}", self.read_log());
    }
}

fn signal_node(node: &NodeDescription, signal: Signal) {
    kill_process(Pid::from_raw(node.pid as i32).unwrap(), signal).unwrap();
}

/// Returns whether the node's process exists, even as a zombie. Another may have reused its id.
/// The command line ends early if the process releases its memory between two reads.
fn has_process(node: &NodeDescription) -> bool {
    fs::read_to_string(format!("/proc/{}/cmdline", node.pid))
        .is_ok_and(|text| (node.argv.join("\0") + "\0").starts_with(&text))
}

pub(crate) fn assert_no_processes(description: &ClusterDescription) {
    for node in description.list_nodes() {
        assert!(!has_process(node), "node {} is running", node.id);
        assert_eq!(find_vm_pids(&node.data_dir).unwrap(), [0_u32; 0]);
    }
}

#[tokio::test]
async fn nodes_restart_from_their_argv_on_an_erased_directory() {
    let directory = tempfile::tempdir().unwrap();
    let dev = Dev::start(directory.path(), "--suspect-timeout 60s --shutdown-timeout 60s").await;
    let description = dev.description.clone();
    let ids: Vec<_> = description.list_nodes().map(|node| node.id.as_str()).collect();
    assert_eq!(ids, ["store", "1", "2", "3", "host-1", "host-2"]);
    assert!(
        dev.client.list_hosts().await.unwrap().iter().all(|host| host.state == HostState::Ready)
    );
    let data_dir = directory.path().canonicalize().unwrap().join("a b");
    for node in description.list_nodes() {
        assert!(node.url.starts_with("http://127.0.0.1:") && node.data_dir.starts_with(&data_dir));
        assert!(!node.argv.concat().contains(description.api_token.expose_secret()));
    }
    let mut second_dev = create_command("dev --port 0 --data-dir");
    run_command(second_dev.arg(&data_dir)).expect_failure(1, &["in use"]);
    assert!(data_dir.join("cluster.json").exists());

    let mut restarted = Vec::new();
    for node in [&description.coordinators[0], &description.hosts[0]] {
        let mut command = Command::new(&node.argv[0]);
        command
            .args(&node.argv[1..])
            .current_dir("/")
            .env_clear()
            .env("SANDPLANE_LISTEN", "invalid");
        run_command(&mut command).expect_failure(1, &["in use"]);
        signal_node(node, Signal::KILL);
        wait_until("the node is reaped", async || !has_process(node)).await;
        fs::remove_dir_all(&node.data_dir).unwrap();
        restarted.push(ChildGuard(command.stderr(Stdio::null()).spawn().unwrap()));
        let address = node.url.trim_start_matches("http://");
        wait_until("the node is ready", async || {
            std::net::TcpStream::connect(address).is_ok()
                && send_request(&node.url, "GET /readyz", None, "").await.status() == 200
        })
        .await;
    }
    Sandbox::create(&dev.client, "s").await.verify().await;

    dev.send_signal(Signal::INT);
    assert!(dev.wait_for_exit().await.contains("node host-1 exited"));
    for process in &mut restarted {
        wait_until("the restarted node has exited", async || {
            process.0.try_wait().unwrap().is_some()
        })
        .await;
    }
    assert!(!data_dir.join("cluster.json").exists());
}

#[tokio::test]
async fn running_sessions_survive_a_restart_of_dev() {
    let directory = tempfile::tempdir().unwrap();
    let dev = Dev::start(directory.path(), "--shutdown-timeout 60s").await;
    let mut sandboxes =
        [Sandbox::create(&dev.client, "idle").await, Sandbox::create(&dev.client, "running").await];
    sandboxes[0].evict().await;
    let mut throttle = create_command("fleet throttle --upload-bandwidth 1 --cluster");
    run_command(throttle.arg(directory.path().join("a b"))).expect_text();
    dev.send_signal(Signal::TERM);
    assert!(dev.wait_for_exit().await.contains("All sessions are saved"));

    let mut dev = Dev::start(directory.path(), "").await;
    sandboxes[1].set_client(&dev.client);
    sandboxes[1].write(Device::Disk, 0, 5000).await;

    // After SIGKILL nothing is saved, and the next start adopts the VM.
    dev.send_signal(Signal::KILL);
    dev.process.0.wait().unwrap();
    for node in dev.description.list_nodes() {
        wait_until("the node has exited", async || lock_directory(&node.data_dir).is_ok()).await;
    }
    fs::remove_file(directory.path().join("a b/cluster.json")).unwrap();
    let dev = Dev::start(directory.path(), "--discard-unsaved").await;
    for sandbox in &mut sandboxes {
        sandbox.set_client(&dev.client);
        sandbox.verify().await;
    }
}

#[tokio::test]
async fn second_signal_stops_paused_nodes_and_names_the_unsaved_sessions() {
    let directory = tempfile::tempdir().unwrap();
    let dev = Dev::start(directory.path(), "--shutdown-timeout 1h --discard-unsaved").await;
    let sandbox = Sandbox::create(&dev.client, "unsaved").await;
    signal_node(dev.description.get_local_store().unwrap(), Signal::STOP);
    dev.send_signal(Signal::TERM);
    sandbox.wait_for_state(SessionState::Evicting).await;
    dev.send_signal(Signal::TERM);
    let log = dev.wait_for_exit().await;
    assert!(log.contains("not saved") && log.ends_with(": unsaved\n"), "{log}");
}

#[tokio::test]
async fn short_lease_alone_works_and_shutdown_needs_no_quorum() {
    let directory = tempfile::tempdir().unwrap();
    let dev =
        Dev::start(directory.path(), "--lease-duration 2s --shutdown-timeout 1h --discard-unsaved")
            .await;
    let session = dev.client.create_default_session().await.unwrap();
    signal_node(dev.description.get_node(session.host.unwrap().as_str()).unwrap(), Signal::STOP);
    dev.client.wait_for_session_state(&session.id, SessionState::Unreachable).await.unwrap();
    for node in &dev.description.coordinators[..2] {
        signal_node(node, Signal::KILL);
        wait_until("the node is reaped", async || !has_process(node)).await;
    }
    dev.send_signal(Signal::TERM);
    assert!(dev.wait_for_exit().await.ends_with(&format!(": {}\n", session.id)));
}

#[tokio::test]
async fn unsaved_vm_outlives_a_shutdown_and_a_failed_start() {
    let directory = tempfile::tempdir().unwrap();
    let timeouts = "--suspect-timeout 2s --lease-duration 6s --host-lost-timeout 6s";
    let mut dev = Dev::start(directory.path(), timeouts).await;
    let mut sandbox = Sandbox::create(&dev.client, "unsaved").await;
    for host in &dev.description.hosts {
        signal_node(host, Signal::KILL);
    }
    sandbox.wait_for_state(SessionState::Dead).await;
    dev.send_signal(Signal::INT);
    dev.wait_for_success().await;
    assert!(dev.read_log().ends_with("not saved: unsaved\n"), "{}", dev.read_log());

    // The store's directory is locked, so that node exits at its start.
    let lock = lock_directory(&dev.description.get_local_store().unwrap().data_dir).unwrap();
    let mut failing_dev = create_command("dev --port 0 --hosts 2 --data-dir");
    run_command(failing_dev.arg(directory.path().join("a b"))).expect_failure(1, &["in use"]);
    drop(lock);

    let dev = Dev::start(directory.path(), "--discard-unsaved").await;
    sandbox.set_client(&dev.client);
    sandbox.wait_for_state(SessionState::Active).await;
    sandbox.verify().await;
}

#[tokio::test]
async fn sessions_whose_vms_have_crashed_are_not_reported_as_saved() {
    let directory = tempfile::tempdir().unwrap();
    let dev = Dev::start(directory.path(), "--shutdown-timeout 1h").await;
    let saved = Sandbox::create(&dev.client, "saved").await;
    saved.evict().await;
    let mut resumed = Sandbox::create(&dev.client, "resumed").await;
    resumed.evict().await;
    resumed.write(Device::Disk, 0, 5000).await;
    Sandbox::create(&dev.client, "new").await;
    for pid in dev.description.hosts.iter().flat_map(|it| find_vm_pids(&it.data_dir).unwrap()) {
        // The VM of the evicted session can have been destroyed since the scan.
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).ok();
    }
    dev.send_signal(Signal::TERM);
    let log = dev.wait_for_exit().await;
    assert!(!log.contains("All sessions") && log.ends_with(": new, resumed\n"), "{log}");
}

#[test]
fn port_in_use_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let mut command = create_command(&format!("dev --port {}", address.port()));
    run_command(command.current_dir(&directory))
        .expect_failure(1, &[&address.to_string(), "in use"]);
}

#[tokio::test]
async fn dev_refuses_every_store_but_the_external_one_that_has_its_sessions() {
    let start_store = || crate::support::TestCluster::start_with(|options| options.host_count = 0);
    let stores = [start_store().await, start_store().await];
    let [right_flags, wrong_flags] = stores.each_ref().map(|cluster| {
        let access = cluster.get_description().store_access;
        let (endpoint, key_file) = (access.endpoint, access.secret_key_file.display());
        format!("--s3-endpoint {endpoint} --s3-secret-key-file {key_file}")
    });
    let directory = tempfile::tempdir().unwrap();
    let dev = Dev::start(directory.path(), &right_flags).await;
    let sandbox = Sandbox::create(&dev.client, "saved").await;
    sandbox.evict().await;
    dev.send_signal(Signal::TERM);
    dev.wait_for_exit().await;

    for flags in [wrong_flags.as_str(), ""] {
        let mut command = create_command(&format!("dev --port 0 --hosts 2 {flags}"));
        let log_file = directory.path().join("refused.log");
        command.args(["--data-dir", "a b"]).current_dir(directory.path());
        let mut process =
            ChildGuard(command.stderr(File::create(&log_file).unwrap()).spawn().unwrap());
        wait_until("dev exits", async || process.0.try_wait().unwrap().is_some()).await;
        let log = fs::read_to_string(&log_file).unwrap();
        assert_eq!(process.0.wait().unwrap().code(), Some(1), "{log}");
        assert!(log.contains("does not hold this cluster's marker"), "{log}");
    }
    let dev = Dev::start(directory.path(), &format!("{wrong_flags} --accept-empty-store")).await;
    wait_until("dev is ready", async || dev.read_log().contains("The cluster is ready")).await;
    let is_rebound = async || {
        dev.client.get_cluster().await.unwrap().store_id.is_some_and(|id| id.generation.0 == 1)
    };
    wait_until("the cluster has its second store id", is_rebound).await;
}
