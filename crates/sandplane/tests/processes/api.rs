//! Status codes, authentication, capacity and the coordinator's guest route.

use sandplane_client::Device;
use sandplane_local_cluster::read_secret_file;
use sandplane_protocol::api::{CreateSession, ListSessions};
use sandplane_protocol::guest::{ByteRange, DigestRequest};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::support::{MIB, Sandbox, TestCluster, generate_bytes, send_request, wait_until};

async fn call_json(cluster: &TestCluster, request_line: &str, body: Value) -> (u16, Value) {
    let response = cluster.call_api(request_line, body.to_string()).await;
    (response.status().as_u16(), serde_json::from_slice(response.body()).unwrap_or_default())
}

#[tokio::test]
async fn session_routes_have_the_documented_statuses_and_are_idempotent() {
    let cluster = TestCluster::start().await;
    let request = json!({"id": "s1", "metadata": {"user": "ada"}});
    let (status, created) = call_json(&cluster, "POST /v1/sessions", request.clone()).await;
    assert_eq!((status, &created["state"]), (201, &json!("active")));
    assert_eq!(
        (&created["memory_bytes"], &created["disk_bytes"]),
        (&json!(2_u64 << 30), &json!(10_u64 << 30))
    );
    assert_eq!(
        call_json(&cluster, "POST /v1/sessions", request.clone()).await,
        (200, created.clone())
    );
    let (status, conflict) = call_json(&cluster, "POST /v1/sessions", json!({"id": "s1"})).await;
    assert_eq!((status, &conflict["code"]), (409, &json!("already_exists")));

    let epoch = json!({"epoch": created["epoch"]});
    assert_eq!(call_json(&cluster, "POST /v1/sessions/s1/evict", epoch.clone()).await.0, 202);
    let is_idle =
        async || call_json(&cluster, "GET /v1/sessions/s1", json!({})).await.1["state"] == "idle";
    wait_until("the session is idle", is_idle).await;
    assert_eq!(call_json(&cluster, "POST /v1/sessions/s1/evict", epoch.clone()).await.0, 202);
    assert_eq!(call_json(&cluster, "POST /v1/sessions/s1/checkpoint", epoch).await.0, 200);
    let (status, repeated) = call_json(&cluster, "POST /v1/sessions", request.clone()).await;
    assert_eq!((status, &repeated["state"]), (200, &json!("idle")));

    for id in ["s2", "s3"] {
        cluster.client.create_session(&Sandbox::create_request(id)).await.unwrap();
    }
    let (_, page) =
        call_json(&cluster, "GET /v1/sessions?state=active&host=&limit=1&cursor=", json!({})).await;
    assert_eq!((&page["sessions"][0]["id"], &page["next_cursor"]), (&json!("s2"), &json!("s2")));
    let query = ListSessions { limit: Some(2), ..ListSessions::default() };
    assert_eq!(cluster.client.list_all_sessions(&query).await.unwrap().len(), 3);

    assert_eq!(cluster.call_api("DELETE /v1/sessions/s1", "").await.status(), 204);
    assert_eq!(call_json(&cluster, "POST /v1/sessions", request).await.0, 410);
    let (status, document) = call_json(&cluster, "GET /openapi.json", json!({})).await;
    assert_eq!((status, document["paths"]["/v1/sessions/{id}/resume"].is_object()), (200, true));
}

#[tokio::test]
async fn coordinator_route_resumes_the_session_and_carries_64_mib() {
    let cluster = TestCluster::start().await;
    let session = cluster.client.create_default_session().await.unwrap();
    cluster.client.evict_session(&session.id, session.epoch).await.unwrap();
    cluster.client.wait_for_eviction(&session.id, session.epoch).await.unwrap();

    let guest = cluster.client.open_proxied_guest(&session.id);
    let data = bytes::Bytes::from(generate_bytes(1, 64 * MIB));
    let range = ByteRange {
        device: Device::Disk,
        offset: session.disk_bytes - data.len() as u64,
        length: data.len() as u64,
    };
    assert_eq!(
        guest.write(range.device, range.offset, data.clone()).await.unwrap().write_sequence,
        1
    );
    assert!(guest.read(range.device, range.offset, range.length).await.unwrap().data == data);
    let digest = guest
        .compute_digest(&DigestRequest { nonce: "n".into(), ranges: vec![range] })
        .await
        .unwrap();
    assert_eq!(
        digest.sha256,
        hex::encode(Sha256::new().chain_update("n").chain_update(&data).finalize())
    );
}

#[tokio::test]
async fn full_cluster_evicts_an_unused_vm_for_a_create_or_resume() {
    let cluster = TestCluster::start_with(|options| {
        options.host_settings.insert("max_vms".into(), 1.into());
        options.coordinator_settings.insert("pressure_idle_time".into(), "200ms".into());
    })
    .await;
    let mut first = Sandbox::create(&cluster.client, "first").await;
    let mut second = Sandbox::create(&cluster.client, "second").await;
    let mut third = Sandbox::create(&cluster.client, "third").await;
    // A host that answers late is left out of the comparison.
    let read_history = |id| cluster.run_cli(&format!("session history {id}")).expect_text();
    assert!(["first", "second"].map(read_history).concat().contains("capacity_pressure"));
    for sandbox in [&mut first, &mut second, &mut third] {
        sandbox.resume(None).await;
        sandbox.verify().await;
    }
}

#[tokio::test]
async fn placement_respects_capacity() {
    let cluster = TestCluster::start_with(|options| {
        options.coordinator_settings.insert("pressure_idle_time".into(), "0s".into());
        options
            .host_settings
            .extend([("max_vms".into(), 1.into()), ("max_memory".into(), "1GiB".into())]);
    })
    .await;
    let expect_no_capacity = async |request: &CreateSession| {
        let response =
            cluster.call_api("POST /v1/sessions", serde_json::to_vec(request).unwrap()).await;
        let error: Value = serde_json::from_slice(response.body()).unwrap();
        assert_eq!((response.status().as_u16(), &error["code"]), (503, &json!("no_capacity")));
        assert!(response.headers().contains_key("retry-after"));
    };
    expect_no_capacity(&CreateSession::new("large".parse().unwrap())).await;
    let first = Sandbox::create(&cluster.client, "first").await;
    let second = Sandbox::create(&cluster.client, "second").await;
    assert_ne!(first.get_host(), second.get_host());
    expect_no_capacity(&Sandbox::create_request("third")).await;

    first.evict().await;
    assert_eq!(Sandbox::create(&cluster.client, "third").await.get_host(), first.get_host());
}

#[tokio::test]
async fn each_kind_of_route_accepts_only_its_own_token() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    let sandbox = Sandbox::create(&cluster.client, "private").await;
    let neighbor = Sandbox::create(&cluster.client, "neighbor").await;
    let description = cluster.get_description();
    let binding = sandbox.session.binding.as_ref().unwrap();
    let node_token = read_secret_file(&cluster.get_directory().join("secrets/node-token")).unwrap();
    let host_token =
        read_secret_file(&cluster.get_directory().join("secrets/host-1-token")).unwrap();
    let (api_token, guest_token) =
        (description.api_token.expose_secret(), binding.token.expose_secret());
    let neighbor_token = neighbor.session.binding.as_ref().unwrap().token.expose_secret();
    let tokens = [
        None,
        Some("not-a-valid-token"),
        Some(api_token),
        Some(&node_token),
        Some(&host_token),
        Some(guest_token),
        Some(neighbor_token),
    ];

    let (coordinator, host) = (&description.coordinators[0].url, &description.hosts[0].url);
    let routes = [
        (coordinator, "GET /v1/sessions", api_token),
        (coordinator, "DELETE /v1/sessions/private", api_token),
        (coordinator, "PUT /v1/sessions/private/guest/disk?offset=0", api_token),
        (coordinator, "GET /v1/hosts", api_token),
        (coordinator, "GET /metrics", api_token),
        (coordinator, "GET /openapi.json", api_token),
        (coordinator, "POST /node/v5/register", &host_token),
        (coordinator, "POST /node/v5/stream", &host_token),
        (coordinator, "POST /node/v5/forwarded-heartbeat", &node_token),
        (coordinator, "POST /node/v5/relay-assignments", &node_token),
        (coordinator, "POST /node/v5/applied-epoch", &node_token),
        (host, "POST /node/v5/vms", &host_token),
        (host, "POST /node/v5/probe", &host_token),
        (host, "GET /metrics", &host_token),
        (&binding.url, "PUT /disk?offset=0", guest_token),
        (&description.store_access.endpoint, "GET /_admin/v1/profile", ""),
    ];
    for (url, request_line, own_token) in routes {
        for token in tokens.into_iter().filter(|token| *token != Some(own_token)) {
            let response = send_request(url, request_line, token, "data").await;
            let is_api_route = own_token == api_token;
            let has_other_role = token == Some(&node_token) || token == Some(&host_token);
            let expected = if is_api_route && has_other_role { 403 } else { 401 };
            assert_eq!(response.status(), expected, "{request_line}: {response:?}");
        }
    }
    assert_eq!(
        send_request(&description.store_access.endpoint, "GET /sandplane?list-type=2", None, "")
            .await
            .status(),
        403
    );
    for (url, token) in [(coordinator, api_token), (host, &host_token)] {
        assert_eq!(send_request(url, "GET /healthz", None, "").await.status(), 200);
        assert_eq!(send_request(url, "GET /readyz", None, "").await.status(), 200);
        assert_eq!(send_request(url, "GET /metrics", Some(token), "").await.status(), 200);
    }
    sandbox.verify().await;
}
