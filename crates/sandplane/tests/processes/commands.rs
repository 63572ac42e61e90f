//! `demo`, `session`, `fleet` and `template`.

use std::fs;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use sandplane_client::Device;
use sandplane_local_cluster::ClusterDescription;
use sandplane_protocol::api::CreateSession;
use serde_json::json;

use crate::dev::assert_no_processes;
use crate::support::{
    MIB, Sandbox, TestCluster, create_command, generate_bytes, run_command, wait_until,
};

#[test]
fn demo_verifies_its_writes_and_cleans_up() {
    let directory = tempfile::tempdir().unwrap();
    let output = run_command(create_command("demo").env("TMPDIR", directory.path())).expect_text();
    assert!(
        output.contains("demo-3") && output.contains("All 72.0 MiB written matched"),
        "{output}"
    );
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[tokio::test]
async fn interrupted_demo_fails_and_cleans_up() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command("demo --sessions 8");
    let mut demo = command.env("TMPDIR", directory.path()).stderr(Stdio::null()).spawn().unwrap();
    let (mut description, pid) = (None, Pid::from_child(&demo));
    wait_until("the demo has a VM", async || {
        // The demo is stopped during each search for VMs, which could otherwise outlast it.
        kill_process(pid, Signal::CONT).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(20));
        kill_process(pid, Signal::STOP).unwrap();
        let entry = fs::read_dir(&directory).unwrap().next();
        description = entry.and_then(|entry| ClusterDescription::read(&entry.unwrap().path()).ok());
        let mut hosts = description.iter().flat_map(|it| &it.hosts);
        hosts.any(|host| !sandplane_local_cluster::find_vm_pids(&host.data_dir).unwrap().is_empty())
    })
    .await;
    kill_process(pid, Signal::INT).unwrap();
    kill_process(pid, Signal::CONT).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(1));
    assert_no_processes(&description.unwrap());
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[tokio::test]
async fn session_and_fleet_commands_drive_the_api() {
    let cluster = TestCluster::start().await;
    let run = |arguments: &str| cluster.run_cli(arguments);
    let created = run("session create --memory 8MiB --metadata user=ada --json").expect_json();
    assert_eq!(
        (&created["memory_bytes"], &created["metadata"]),
        (&json!(8 * MIB), &json!({"user": "ada"}))
    );
    let (id, host) = (created["id"].as_str().unwrap(), created["host"].as_str().unwrap());

    // Longer than one guest request.
    let data = [vec![0; 64 * MIB - 100], generate_bytes(1, 5000)].concat();
    fs::write(cluster.get_directory().join("input"), &data).unwrap();
    let written = run(&format!("session write {id} --offset 7 --file input --json")).expect_json();
    assert_eq!(written, json!({"written_bytes": data.len(), "write_sequence": 2}));
    assert!(
        run(&format!("session checkpoint {id} --json")).expect_json()["saved_snapshot"].is_object()
    );
    assert_eq!(run(&format!("session evict {id} --wait --json")).expect_json()["state"], "idle");
    assert!(run("session list --state idle").expect_text().contains(id));
    assert_eq!(run("session list --state active --json").expect_json()["sessions"], json!([]));
    assert_eq!(
        run(&format!("session resume {id} --host {host} --json")).expect_json()["host"],
        host
    );
    run(&format!("session evict {id} --epoch 1")).expect_failure(1, &["epoch 1"]);

    assert_eq!(run(&format!("fleet drain {host} --wait --json")).expect_json()["state"], "drained");
    assert!(
        run(&format!("session read {id} --offset 7 --length {}", data.len())).expect_bytes()
            == data
    );
    assert_eq!(run(&format!("fleet undrain {host} --json")).expect_json()["state"], "ready");
    assert_eq!(run("fleet hosts").expect_text().matches("ready").count(), 2);
    run("fleet throttle --upload-bandwidth 3MB --latency 1ms").expect_text();
    let profile = run("fleet throttle --json").expect_json();
    assert_eq!(
        (&profile["upload_bandwidth"], &profile["put_latency"]),
        (&json!(3_000_000), &json!("1ms"))
    );

    run(&format!("session read {id} --device memory --offset 8MiB --length 1"))
        .expect_failure(1, &["out of range"]);
    assert!(run(&format!("session delete {id}")).expect_text().contains("dead (deleted)"));
    run("session get missing").expect_failure(1, &["missing"]);
    run("session get ../x").expect_failure(2, &["../x"]);
    run("fleet drain host-9").expect_failure(1, &["host-9"]);
}

#[tokio::test]
async fn client_commands_accept_urls_and_report_an_unknown_outcome() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    let description = cluster.get_description();
    let token = description.api_token.expose_secret();
    fs::write(cluster.get_directory().join("token"), format!("\u{feff}{token}\r\n")).unwrap();
    let url = format!("--coordinators {}/", description.coordinators[0].url);
    cluster.run_cli(&format!("fleet hosts {url} --api-token-file token")).expect_text();
    run_command(create_command(&format!("fleet hosts {url}")).env("SANDPLANE_API_TOKEN", token))
        .expect_text();
    cluster.run_cli(&format!("fleet hosts {url}")).expect_failure(1, &["--api-token-file"]);
    cluster
        .run_cli(&format!("fleet hosts {url} --api-token-file secrets/node-token"))
        .expect_failure(1, &["is a node token"]);
    fs::write(cluster.get_directory().join("unknown-token"), "a-token-that-no-node-has").unwrap();
    cluster
        .run_cli(&format!("fleet hosts {url} --api-token-file unknown-token"))
        .expect_failure(1, &["token is not valid"]);

    let create = format!("session create late {url} --api-token-file token --timeout 500ms");
    cluster.pause_node("1").unwrap();
    cluster.run_cli(&create).expect_failure(3, &["late", "outcome is unknown"]);
}

#[tokio::test]
async fn sessions_start_from_a_template_and_store_only_their_changes() {
    let cluster = TestCluster::start().await;
    let images = [generate_bytes(1, 5000), generate_bytes(2, 4 * MIB + 1)];
    fs::write(cluster.get_directory().join("memory.img"), &images[0]).unwrap();
    fs::write(cluster.get_directory().join("disk.img"), &images[1]).unwrap();
    let build = "template build base --memory-image memory.img --disk-image disk.img --memory 8MiB";
    cluster.run_cli(&format!("{build} --disk 4MiB")).expect_failure(1, &["disk.img", "4194305"]);
    let template = cluster.run_cli(&format!("{build} --disk 16MiB --json")).expect_json();
    assert_eq!(
        cluster.run_cli("template list --json").expect_json(),
        json!({"templates": [template], "generation": 1})
    );

    let create_sandbox = async |id: &str| {
        let request = CreateSession {
            template: Some("base".parse().unwrap()),
            ..CreateSession::new(id.parse().unwrap())
        };
        let mut sandbox = Sandbox::create_empty(&cluster.client, &request).await;
        for (contents, image) in sandbox.contents.iter_mut().zip(&images) {
            contents[..image.len()].copy_from_slice(image);
        }
        sandbox
    };
    let mut sandbox = create_sandbox("changed").await;
    sandbox.write(Device::Disk, 100, 10_000).await;
    sandbox.evict().await;
    let stored_bytes: u64 =
        cluster.list_objects("/changed/").await.iter().map(|(_, length)| length).sum();
    assert!((10_000..100_000).contains(&stored_bytes), "{stored_bytes}");
    sandbox.resume(Some(&cluster.get_other_host(&sandbox.get_host()))).await;
    sandbox.verify().await;
    create_sandbox("unchanged").await.verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wait_that_times_out_does_not_exit_as_a_refusal() {
    let cluster = TestCluster::start_without_checkpoints(|options| {
        options.timeouts.suspect_timeout = std::time::Duration::from_secs(60)
    })
    .await;
    let sandbox = Sandbox::create(&cluster.client, "s").await;
    cluster.pause_node(sandbox.get_host().as_str()).unwrap();
    let drain = format!("fleet drain {}", sandbox.get_host());
    for (command, cause) in
        [("session evict s", "the eviction continues"), (&drain, "the drain continues")]
    {
        cluster.run_cli(&format!("{command} --wait --timeout 5s")).expect_failure(3, &[cause]);
    }
}

#[tokio::test]
async fn empty_transfers_and_closed_output_hide_no_failure() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    cluster.run_cli("session read missing --length 0").expect_failure(1, &["missing"]);
    cluster.run_cli("session write missing --file /dev/null").expect_failure(1, &["missing"]);
    cluster.run_cli("session write missing --offset 1.5").expect_failure(2, &["whole number"]);

    let run_without_reader = |arguments| {
        let mut command = create_command(arguments);
        command.env("SANDPLANE_CLUSTER", cluster.get_directory());
        run_command(command.stdout(std::io::pipe().unwrap().1))
    };
    cluster.run_cli("session create s --memory 1MiB --disk 1MiB").expect_text();
    cluster.run_cli("session evict s --wait").expect_text();
    for (path, _) in cluster.list_objects(".manifest").await {
        fs::remove_file(path).unwrap();
    }
    run_without_reader("fleet verify").expect_failure(1, &["verification failed"]);
}

#[tokio::test]
async fn applied_change_whose_result_cannot_be_printed_does_not_exit_as_refused() {
    let cluster = TestCluster::start_without_checkpoints(|_| {}).await;
    fs::write(cluster.get_directory().join("input"), "data").unwrap();
    for (arguments, expected_code) in [
        ("session create full --memory 1MiB --disk 1MiB", 3),
        ("session write full --file input", 3),
        ("session get full", 1),
        ("session delete full", 3),
        ("fleet drain host-1", 3),
        ("fleet throttle --latency 1ms", 3),
    ] {
        let mut command = create_command(arguments);
        command
            .current_dir(cluster.get_directory())
            .env("SANDPLANE_CLUSTER", cluster.get_directory())
            .stdout(fs::File::options().write(true).open("/dev/full").unwrap());
        run_command(&mut command).expect_failure(expected_code, &["standard output"]);
    }
}
