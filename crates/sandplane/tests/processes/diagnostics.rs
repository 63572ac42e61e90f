//! What logs, readiness checks and errors tell an operator.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use sandplane_client::Device;
use serde_json::Value;

use crate::support::{REPLICA_IDS, Sandbox, TestCluster, WAIT_TIMEOUT, send_request, wait_until};

#[tokio::test]
async fn json_logs_name_the_session_and_epoch_but_no_token_or_guest_data() {
    const GUEST_DATA: &str = "private-guest-data";
    let cluster = TestCluster::start_with(|options| {
        options.host_count = 1;
        for settings in [&mut options.coordinator_settings, &mut options.host_settings] {
            settings.extend(toml::toml! {
                log_format = "json"
                log = "debug,openraft=info,sandplane=trace"
            });
        }
    })
    .await;
    let mut sandbox = Sandbox::create(&cluster.client, "logged").await;
    let binding = sandbox.session.binding.clone().unwrap();
    let proxied_guest = cluster.client.open_proxied_guest(&sandbox.id);
    proxied_guest.write(Device::Disk, 0, GUEST_DATA.into()).await.unwrap();
    sandbox.evict().await;
    sandbox.resume(None).await;

    let secret_files = fs::read_dir(cluster.get_directory().join("secrets")).unwrap();
    let mut secrets: Vec<_> =
        secret_files.map(|it| fs::read_to_string(it.unwrap().path()).unwrap()).collect();
    secrets.extend([GUEST_DATA, binding.token.expose_secret()].map(str::to_owned));
    let mut events = Vec::new();
    for id in REPLICA_IDS.into_iter().chain(["host-1"]) {
        let log = cluster.read_log(id);
        assert!(secrets.iter().all(|secret| !log.contains(secret.trim())), "log of {id}");
        let complete_lines = log.rsplit_once('\n').unwrap().0.lines();
        events.extend(complete_lines.map(|line| serde_json::from_str::<Value>(line).expect(line)));
    }
    let is_session_event =
        |event: &&Value| event["session"] == "logged" && event["level"] == "INFO";
    let event = events.iter().filter(is_session_event).find(|it| !it["epoch"].is_null()).unwrap();
    assert!(event["timestamp"].is_string() && event["message"].is_string(), "{event}");
}

#[tokio::test]
async fn the_store_logs_no_signature_at_any_level() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    cluster.kill_node("store").await.unwrap();
    cluster.set_node_setting("store", "log", "trace,s3s::service=trace");
    cluster.restart_and_wait("store").await;
    Sandbox::create(&cluster.client, "logged").await.evict().await;
    let log = cluster.read_log("store");
    assert!(!log.contains("Signature="));
}

#[tokio::test]
async fn a_host_that_the_store_rejects_is_not_ready_and_says_why() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    cluster.kill_node("host-1").await.unwrap();
    cluster.kill_node("store").await.unwrap();
    cluster.set_node_setting("host-1", "s3_access_key_id", "wrong");
    // An outage of the store is no rejection.
    cluster.restart_and_wait("host-1").await;

    cluster.restart_and_wait("store").await;
    let url = cluster.get_node("host-1").unwrap().url;
    wait_until("the host reports the rejection", async || {
        let response = send_request(&url, "GET /readyz", None, "").await;
        response.status() == 503 && String::from_utf8_lossy(response.body()).contains("403")
    })
    .await;

    cluster.kill_node("store").await.unwrap();
    cluster.set_node_setting("store", "s3_access_key_id", "wrong");
    cluster.restart_and_wait("store").await;
    cluster.wait_for_node("host-1").await.unwrap();
}

#[tokio::test]
async fn a_node_closes_connections_that_stop_sending() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    cluster.kill_node("1").await.unwrap();
    cluster.set_node_setting("1", "client_timeout", "1s");
    cluster.restart_and_wait("1").await;
    let description = cluster.get_description();
    let incomplete_body = format!(
        "POST /v1/sessions HTTP/1.1\r\nauthorization: Bearer {}\r\ncontent-length: 99\r\n\r\n{{",
        description.api_token.expose_secret()
    );
    for request in ["", "GET /healthz HT", "GET /healthz HTTP/1.1\r\n\r\n", &incomplete_body] {
        let address = description.coordinators[0].url.trim_start_matches("http://");
        let mut stream = TcpStream::connect(address).unwrap();
        // Below the default of --client-timeout.
        stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        let result =
            stream.write_all(request.as_bytes()).and_then(|()| stream.read_to_end(&mut Vec::new()));
        let is_still_open = result.is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock);
        assert!(!is_still_open, "{request:?}");
    }
}
