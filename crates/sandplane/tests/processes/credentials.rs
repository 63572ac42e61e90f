//! The roles of tokens, and their rotation on a running cluster.

use std::fs;

use sandplane_lifecycle::{Capacity, HostHealth, HostId, Incarnation, LogIndex};
use sandplane_local_cluster::read_secret_file;
use sandplane_protocol::host_stream::{
    HostMessage, HostReply, HostRequest, HostStream, ReplicaMessage, RequestId,
};
use sandplane_protocol::node::{HostIdentity, ListVms, Register};
use sandplane_protocol::rpc::{RpcClient, RpcError};
use sandplane_protocol::stream::{MessageReceiver, MessageSender, StreamError};
use sandplane_protocol::{ErrorCode, Token};
use sandplane_runtime_tokio::create_runtime;

use crate::support::{
    REPLICA_IDS, Sandbox, TestCluster, WAIT_TIMEOUT, assert_refused, send_request, wait_until,
};

const HOST_IDS: [&str; 2] = ["host-1", "host-2"];

type OpenStream = (MessageSender<HostMessage>, MessageReceiver<ReplicaMessage>);

async fn open_host_stream(client: &RpcClient, url: &str, sender: &HostIdentity) -> OpenStream {
    let stream = client.open_stream::<HostStream>(url).await.unwrap();
    let (sender, applied_index) = (sender.clone(), LogIndex::default());
    stream.0.try_send(&HostMessage::Open { sender, stream_number: 0, applied_index }).unwrap();
    stream
}

async fn ping_replica((sender, receiver): &mut OpenStream) -> Result<(), StreamError> {
    let (id, applied_index) = (RequestId(0), LogIndex::default());
    sender.try_send(&HostMessage::Request { id, applied_index, request: HostRequest::Ping })?;
    while !matches!(receiver.receive().await?, ReplicaMessage::Reply(_, Ok(HostReply::Role { .. })))
    {
    }
    Ok(())
}

fn read_token(cluster: &TestCluster, name: &str) -> String {
    read_secret_file(&cluster.get_directory().join("secrets").join(name)).unwrap()
}

fn write_tokens(cluster: &TestCluster, name: &str, text: &str) {
    fs::write(cluster.get_directory().join("secrets").join(name), text).unwrap();
}

async fn get_status(url: &str, request_line: &str, token: &str) -> u16 {
    send_request(url, request_line, Some(token), "{}").await.status().as_u16()
}

#[track_caller]
fn assert_rpc_refused<T: std::fmt::Debug>(result: Result<T, RpcError>, expected: ErrorCode) {
    assert!(matches!(&result, Err(RpcError::Remote(it)) if it.code == expected), "{result:?}");
}

#[tokio::test]
async fn client_and_metrics_tokens_open_only_their_routes() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    Sandbox::create(&cluster.client, "s").await;
    let url = cluster.get_node("1").unwrap().url;
    let (client_token, metrics_token) =
        (read_token(&cluster, "client-token"), read_token(&cluster, "metrics-token"));
    let client_routes = [
        "GET /v1/sessions",
        "POST /v1/sessions/s/resume",
        "GET /v1/sessions/s/guest/status",
        "GET /v1/templates",
        "GET /v1/cluster",
        "GET /openapi.json",
    ];
    for route in client_routes {
        assert_eq!(get_status(&url, route, &client_token).await, 200, "{route}");
        assert_eq!(get_status(&url, route, &metrics_token).await, 403, "{route}");
    }
    let operator_routes = [
        "GET /v1/hosts",
        "POST /v1/hosts/host-1/drain",
        "POST /v1/hosts/host-1/undrain",
        "POST /v1/hosts/host-1/confirm-lost",
        "POST /v1/hosts/host-1/remove",
        "POST /v1/hosts/host-1/verify",
        "GET /v1/hosts/host-1/vms",
        "GET /v1/backup",
        "POST /v1/templates",
    ];
    for route in operator_routes {
        for token in [&client_token, &metrics_token] {
            assert_eq!(get_status(&url, route, token).await, 403, "{route}");
        }
    }
    let host_url = cluster.get_node("host-1").unwrap().url;
    assert_eq!(get_status(&url, "GET /metrics", &metrics_token).await, 200);
    assert_eq!(get_status(&url, "GET /metrics", &client_token).await, 403);
    assert_eq!(get_status(&host_url, "GET /metrics", &metrics_token).await, 200);
    assert_eq!(get_status(&host_url, "POST /node/v5/vms", &metrics_token).await, 401);
    cluster
        .run_cli(&format!("fleet hosts --coordinators {url} --api-token-file secrets/client-token"))
        .expect_failure(1, &["operator role", "is a client token"]);
}

#[tokio::test]
async fn a_host_token_cannot_act_for_another_host() {
    let cluster = TestCluster::start().await;
    let sandbox = Sandbox::create(&cluster.client, "s").await;
    let (host, other_host) = (sandbox.get_host(), cluster.get_other_host(&sandbox.get_host()));
    let create_client = |host: &HostId| {
        let token: Token = read_token(&cluster, &format!("{host}-token")).parse().unwrap();
        RpcClient::new(create_runtime(), token)
    };
    let hosts = cluster.client.list_hosts().await.unwrap();
    let incarnation: Incarnation = hosts.iter().find(|it| it.id == host).unwrap().incarnation;
    let cluster_id = cluster.client.get_cluster().await.unwrap().id;
    let sender = HostIdentity { cluster: cluster_id, host: host.clone(), incarnation };

    let (other, url) = (create_client(&other_host), cluster.get_node("1").unwrap().url);
    let register = Register {
        host: host.clone(),
        previous_incarnation: incarnation,
        start_nonce: 1,
        url: cluster.get_node(other_host.as_str()).unwrap().url,
        capacity: Capacity { max_vms: 1, memory_bytes: 1 << 30, disk_bytes: 1 << 30 },
        platform: None,
        coordinator_count: 1,
        log_position: None,
        listed_vms: Vec::new(),
        is_disk_full: false,
        supported_rules: sandplane_lifecycle::RulesVersion::LATEST.to_number(),
        zone: None,
    };
    let denied = ErrorCode::PermissionDenied;
    assert_rpc_refused(other.call(&url, &register, WAIT_TIMEOUT).await, denied);
    assert!(ping_replica(&mut open_host_stream(&other, &url, &sender).await).await.is_err());
    let mut own_stream = open_host_stream(&create_client(&host), &url, &sender).await;
    ping_replica(&mut own_stream).await.unwrap();

    let (host_url, list) =
        (cluster.get_node(host.as_str()).unwrap().url, ListVms { recipient: sender });
    assert_rpc_refused(
        other.call(&host_url, &list, WAIT_TIMEOUT).await,
        ErrorCode::Unauthenticated,
    );
    assert_eq!(create_client(&host).call(&host_url, &list, WAIT_TIMEOUT).await.unwrap().len(), 1);

    let other_token = read_token(&cluster, &format!("{other_host}-token"));
    let renamed_token = other_token.replace(other_host.as_str(), host.as_str());
    assert_eq!(get_status(&url, "POST /node/v5/stream", &renamed_token).await, 401);
    assert_eq!(get_status(&url, "POST /raft/v5/appends", &other_token).await, 401);
    sandbox.verify().await;
}

#[tokio::test]
async fn node_tokens_rotate_without_a_restart_or_an_epoch_change() {
    let cluster = TestCluster::start().await;
    let mut sandbox = Sandbox::create(&cluster.client, "s").await;
    let (old_guest, epoch) = (sandbox.open_bound_guest(), sandbox.session.epoch);
    let old_host_token = read_token(&cluster, "host-1-token");
    let old_token = read_token(&cluster, "node-token");
    let new_token = cluster.run_cli("token generate").expect_text();

    let url = cluster.get_node("1").unwrap().url;
    let old_client = RpcClient::new(create_runtime(), old_host_token.parse::<Token>().unwrap());
    let (cluster_id, host) =
        (cluster.client.get_cluster().await.unwrap().id, "host-1".parse().unwrap());
    let sender = HostIdentity { cluster: cluster_id, host, incarnation: Incarnation::default() };
    let mut old_stream = open_host_stream(&old_client, &url, &sender).await;
    ping_replica(&mut old_stream).await.unwrap();

    let steps = [format!("{old_token}\n{new_token}"), format!("{new_token}{old_token}"), new_token];
    for node_tokens in steps {
        old_guest.get_status().await.unwrap();
        write_tokens(&cluster, "node-token", &node_tokens);
        for id in HOST_IDS {
            let command = format!("token host {id} --node-token-file secrets/node-token");
            write_tokens(
                &cluster,
                &format!("{id}-token"),
                &cluster.run_cli(&command).expect_text(),
            );
        }
        for id in REPLICA_IDS.into_iter().chain(HOST_IDS) {
            cluster.reload_and_wait(id, "credentials reloaded").await;
            sandbox.verify().await;
        }
    }
    assert_refused(old_guest.get_status().await, ErrorCode::StaleEpoch);
    assert_eq!(sandbox.fetch_session().await.epoch, epoch);
    assert!(ping_replica(&mut old_stream).await.is_err());
    assert_eq!(get_status(&url, "POST /node/v5/stream", &old_host_token).await, 401);
    assert_eq!(get_status(&url, "POST /raft/v5/appends", &old_token).await, 401);
    let other_host = cluster.get_other_host(&sandbox.get_host());
    sandbox.evict().await;
    wait_until("the other host is ready", async || {
        let hosts = cluster.client.list_hosts().await.unwrap();
        hosts.iter().all(|host| host.state == sandplane_lifecycle::HostState::Ready)
    })
    .await;
    sandbox.resume(Some(&other_host)).await;
    sandbox.verify().await;
}

#[tokio::test]
async fn client_tokens_reload_and_an_invalid_file_changes_nothing() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    let url = cluster.get_node("1").unwrap().url;
    let (old_token, new_token) = (read_token(&cluster, "client-token"), "the-new-client-token");
    let operator_token = read_token(&cluster, "api-token");
    let node_token: sandplane_protocol::Token = read_token(&cluster, "node-token").parse().unwrap();
    let host_token = node_token.derive_host_token(&"host-1".parse().unwrap());
    let host_token = host_token.expose_secret();
    let steps = [
        (format!("{old_token}\n{new_token}"), "credentials reloaded", [200, 200]),
        (new_token.to_owned(), "credentials reloaded", [401, 200]),
        (format!("{old_token}\nshort"), "invalid token in", [401, 200]),
        (format!("{old_token}\n{operator_token}"), "client tokens must differ", [401, 200]),
        (format!("{old_token}\n{host_token}"), "host tokens and the client tokens", [401, 200]),
    ];
    for (text, log_message, expected_statuses) in steps {
        write_tokens(&cluster, "client-token", &text);
        cluster.reload_and_wait("1", log_message).await;
        for (token, expected) in [&old_token, new_token].into_iter().zip(expected_statuses) {
            assert_eq!(get_status(&url, "GET /v1/cluster", token).await, expected, "{log_message}");
        }
    }
}

#[tokio::test]
async fn hosts_with_an_outdated_token_or_the_url_of_another_host_get_no_sessions() {
    let cluster = TestCluster::start_with(|options| options.host_count = 3).await;
    let new_token = cluster.run_cli("token generate").expect_text();
    let old_token = read_token(&cluster, "node-token");
    write_tokens(&cluster, "node-token", &format!("{new_token}{old_token}"));
    let reloaded_hosts = ["host-1", "host-3"];
    for id in reloaded_hosts {
        let command = format!("token host {id} --node-token-file secrets/node-token");
        write_tokens(&cluster, &format!("{id}-token"), &cluster.run_cli(&command).expect_text());
    }
    for id in REPLICA_IDS.into_iter().chain(reloaded_hosts) {
        cluster.reload_and_wait(id, "credentials reloaded").await;
    }
    cluster.kill_node("host-3").await.unwrap();
    cluster.set_node_setting("host-3", "advertise_url", cluster.get_node("host-1").unwrap().url);
    cluster.restart_and_wait("host-3").await;

    wait_until("host-2 and host-3 are unresponsive", async || {
        let hosts = cluster.client.list_hosts().await.unwrap();
        let expected = [HostHealth::Healthy, HostHealth::Unresponsive, HostHealth::Unresponsive];
        hosts.iter().map(|host| host.health).eq(expected)
    })
    .await;
    for id in ["s1", "s2", "s3"] {
        assert_eq!(Sandbox::create(&cluster.client, id).await.get_host().as_str(), "host-1");
    }
}
