//! Replacing replicas, and starting without one.

use std::fs;

use sandplane_client::Device;
use sandplane_local_cluster::PortReservation;
use sandplane_runtime::Body;
use sandplane_runtime_tokio::create_runtime;
use tokio::net::TcpSocket;

use crate::support::{
    REPLICA_IDS, Sandbox, TestCluster, copy_directory, create_command, send_request, wait_until,
};

/// Returns the status of a GET with the API token, or `None` if the node does not listen.
async fn get_status(cluster: &TestCluster, url: &str, path: &str) -> Option<u16> {
    let request = http::Request::get(format!("{url}{path}"))
        .header("authorization", cluster.get_description().api_token.to_header_value());
    let response = create_runtime().send(request.body(Body::empty()).unwrap()).await;
    response.ok().map(|response| response.status().as_u16())
}

#[tokio::test]
async fn replica_with_an_empty_or_old_directory_never_answers_from_it() {
    let cluster = TestCluster::start().await;
    let node = cluster.get_node("1").unwrap();
    let copy = node.data_dir.with_file_name("copy");
    cluster.kill_node("1").await.unwrap();
    copy_directory(&node.data_dir, &copy);
    cluster.restart_and_wait("1").await;
    for id in ["rolled-back", "erased"] {
        // Only replicas 1 and 2 store this session.
        cluster.kill_node("3").await.unwrap();
        Sandbox::create(&cluster.client, id).await;
        cluster.kill_node("1").await.unwrap();
        cluster.pause_node("2").unwrap();
        fs::remove_dir_all(&node.data_dir).unwrap();
        if id == "rolled-back" {
            fs::rename(&copy, &node.data_dir).unwrap();
        }
        // Replicas 1 and 3 are a majority, and neither has the session.
        ["1", "3"].into_iter().for_each(|id| cluster.restart_node(id).unwrap());
        let path = format!("/v1/sessions/{id}");
        wait_until("replica 1 listens", async || {
            get_status(&cluster, &node.url, "/healthz").await.is_some()
        })
        .await;
        assert_eq!(get_status(&cluster, &node.url, &path).await, Some(503));
        assert_eq!(get_status(&cluster, &node.url, "/readyz").await, Some(503));
        cluster.continue_node("2").unwrap();
        for id in REPLICA_IDS {
            cluster.wait_for_node(id).await.unwrap();
        }
        assert_eq!(get_status(&cluster, &node.url, &path).await, Some(200));
    }
}

#[tokio::test]
async fn restart_with_a_peer_down_loses_the_quorum_until_the_peer_is_declared_lost() {
    let cluster = TestCluster::start().await;
    let mut sandbox = Sandbox::create(&cluster.client, "kept").await;
    cluster.kill_node("3").await.unwrap();
    cluster.kill_node("2").await.unwrap();
    cluster.restart_node("2").unwrap();
    wait_until("replica 2 names the missing peer", async || {
        cluster.read_log("2").contains("waiting for a peer's floor")
    })
    .await;
    assert_eq!(cluster.call_api("GET /v1/sessions/kept", "").await.status(), 503);
    sandbox.write(Device::Disk, 0, 100).await;

    cluster.terminate_node("2").await.unwrap();
    cluster.set_node_setting("2", "lost_peers", vec![3]);
    cluster.restart_and_wait("2").await;
    sandbox.evict().await;
    sandbox.verify().await;
}

#[tokio::test]
async fn clean_restart_with_a_peer_down_keeps_the_quorum_and_its_proof_works_once() {
    let runtime_directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let cluster = TestCluster::start_with(|options| {
        let path = runtime_directory.path().to_str().unwrap();
        options.coordinator_settings.insert("runtime_dir".into(), path.into());
    })
    .await;
    let mut sandbox = Sandbox::create(&cluster.client, "kept").await;
    cluster.kill_node("3").await.unwrap();
    for id in ["1", "2"] {
        assert!(cluster.terminate_node(id).await.unwrap().success());
        cluster.restart_and_wait(id).await;
        sandbox.write(Device::Disk, 0, 100).await;
        sandbox.checkpoint().await;
    }
    assert_eq!(fs::read_dir(&runtime_directory).unwrap().count(), 0);

    let data_dir = cluster.get_node("2").unwrap().data_dir;
    let copy = data_dir.with_file_name("copy");
    cluster.terminate_node("2").await.unwrap();
    copy_directory(&data_dir, &copy);
    cluster.restart_and_wait("2").await;
    sandbox.evict().await;
    cluster.terminate_node("2").await.unwrap();
    fs::remove_dir_all(&data_dir).unwrap();
    fs::rename(&copy, &data_dir).unwrap();
    cluster.restart_node("2").unwrap();
    wait_until("replica 2 waits for its floor", async || {
        cluster.read_log("2").contains("have changed since the shutdown")
    })
    .await;
    cluster.restart_and_wait("3").await;
    cluster.wait_for_node("2").await.unwrap();
    sandbox.verify().await;
}

#[tokio::test]
async fn three_replicas_become_five_which_survive_the_loss_of_two() {
    let cluster = TestCluster::start().await;
    let mut sandbox = Sandbox::create(&cluster.client, "kept").await;
    let ports = [(); 2].map(|()| PortReservation::new(0).unwrap());
    let mut urls = REPLICA_IDS.map(|id| cluster.get_node(id).unwrap().url).to_vec();
    urls.extend(ports.iter().map(|port| format!("http://{}", port.address())));
    for id in ["host-1", "host-2"].into_iter().chain(REPLICA_IDS) {
        cluster.set_node_setting(id, "coordinators", urls.clone());
    }
    for id in ["host-1", "host-2"] {
        cluster.terminate_node(id).await.unwrap();
        cluster.restart_and_wait(id).await;
    }
    let config_file = cluster.get_node("1").unwrap().data_dir.with_file_name("config.toml");
    let start_replica = |(id, port): (u32, &PortReservation)| {
        let mut command =
            create_command(&format!("coordinator --id {id} --listen {}", port.address()));
        command.arg("--config").arg(&config_file).stderr(std::process::Stdio::null());
        command.arg("--data-dir").arg(cluster.get_directory().join(format!("replica-{id}")));
        tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap()
    };
    let _new_replicas: Vec<_> = (4..).zip(&ports).map(start_replica).collect();
    for id in REPLICA_IDS {
        sandbox.write(Device::Disk, 0, 100).await;
        cluster.terminate_node(id).await.unwrap();
        cluster.restart_node(id).unwrap();
    }
    for url in &urls {
        wait_until("each replica is ready", async || {
            get_status(&cluster, url, "/readyz").await == Some(200)
        })
        .await;
    }
    assert_eq!(sandbox.fetch_session().await.epoch, sandbox.session.epoch);

    for id in ["1", "2"] {
        cluster.kill_node(id).await.unwrap();
    }
    sandbox.evict().await;
    sandbox.verify().await;
}

#[tokio::test]
async fn replica_is_replaced_online_at_a_new_address() {
    let cluster = TestCluster::start().await;
    let mut sandbox = Sandbox::create(&cluster.client, "moved").await;
    cluster.kill_node("3").await.unwrap();
    // A bound socket keeps the port from other tests, and lets the replica listen on it.
    let reservation = TcpSocket::new_v4().unwrap();
    reservation.set_reuseaddr(true).unwrap();
    reservation.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = reservation.local_addr().unwrap();
    let mut urls = REPLICA_IDS.map(|id| cluster.get_node(id).unwrap().url);
    urls[2] = format!("http://{address}");
    for id in REPLICA_IDS {
        cluster.set_node_setting(id, "coordinators", urls.to_vec());
    }
    cluster.set_node_setting("3", "listen", address.to_string());
    fs::remove_dir_all(cluster.get_node("3").unwrap().data_dir).unwrap();
    cluster.restart_node("3").unwrap();

    // The peers learn the new address one at a time, the leader last.
    let mut ids = ["1", "2"];
    let leader = cluster.find_leader().await;
    ids.sort_by_key(|id| *id == leader);
    for id in ids {
        assert!(cluster.terminate_node(id).await.unwrap().success());
        cluster.restart_and_wait(id).await;
        sandbox.write(Device::Disk, 0, 100).await;
        sandbox.checkpoint().await;
    }
    wait_until("the replacement is ready", async || {
        get_status(&cluster, &urls[2], "/readyz").await == Some(200)
    })
    .await;
    cluster.kill_node("1").await.unwrap();
    sandbox.evict().await;
    sandbox.verify().await;
}

#[tokio::test]
async fn leader_hands_over_before_it_exits_on_sigterm() {
    let cluster = TestCluster::start().await;
    let leader = cluster.find_leader().await;
    assert!(cluster.terminate_node(&leader).await.unwrap().success());
    assert!(!cluster.read_log(&leader).contains("no peer has taken over"));
    let token = cluster.get_description().api_token;
    let mut views = Vec::new();
    for id in REPLICA_IDS.into_iter().filter(|id| *id != leader) {
        let url = cluster.get_node(id).unwrap().url;
        let response = send_request(&url, "GET /v1/cluster", Some(token.expose_secret()), "").await;
        let view: serde_json::Value = serde_json::from_slice(response.body()).unwrap();
        views.push(view["leader"] == view["replica"]);
    }
    assert!(views.contains(&true), "no replica led when replica {leader} exited");
}

#[tokio::test]
async fn replica_that_forms_its_own_cluster_neither_stops_nor_takes_a_host() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    let mut sandbox = Sandbox::create(&cluster.client, "kept").await;
    let replica = cluster.get_node("1").unwrap();
    cluster.kill_node("1").await.unwrap();
    fs::remove_dir_all(&replica.data_dir).unwrap();
    cluster.set_node_setting("1", "coordinators", vec![replica.url]);
    cluster.restart_and_wait("1").await;
    wait_until("the agent has met the replica", async || {
        cluster.assert_nodes_running();
        cluster.read_log("host-1").contains("belongs to another cluster")
    })
    .await;

    // Only the misconfigured replica answers the next agent at first.
    ["2", "3"].into_iter().for_each(|id| cluster.pause_node(id).unwrap());
    cluster.kill_node("host-1").await.unwrap();
    cluster.restart_node("host-1").unwrap();
    tokio::time::sleep(2 * crate::support::SECOND).await;
    ["2", "3"].into_iter().for_each(|id| cluster.continue_node(id).unwrap());
    // The cluster's client may ask the misconfigured replica, so the agent is asked instead.
    let agent_url = cluster.get_node("host-1").unwrap().url;
    wait_until("the agent has a lease", async || {
        std::net::TcpStream::connect(agent_url.trim_start_matches("http://")).is_ok()
            && crate::support::send_request(&agent_url, "GET /readyz", None, "").await.status()
                == 200
    })
    .await;
    let hosts = cluster.call_api("GET /v1/hosts", "").await;
    assert_eq!(hosts.body(), r#"{"hosts":[]}"#);
    cluster.kill_node("1").await.unwrap();
    sandbox.resume(None).await;
    sandbox.verify().await;
}
