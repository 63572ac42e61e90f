//! Tenants, their keys and their quotas.

use sandplane_client::{Client, ClientConfig, Device};
use sandplane_lifecycle::{PriorityClass, RollbackPolicy, SessionId};
use sandplane_protocol::api::{CreateSession, CreateSnapshot, ForkSession, ListSessions};
use sandplane_protocol::{ErrorCode, Token};
use sandplane_runtime_tokio::create_runtime;
use serde_json::{Value, json};

use crate::support::{MIB, Sandbox, TestCluster, assert_refused, generate_bytes, send_request};

/// Creates a tenant with the command line, and returns a key of it.
pub(crate) fn create_tenant(cluster: &TestCluster, name: &str, quota_flags: &str) -> Token {
    cluster.run_cli(&format!("tenant create {name} {quota_flags}")).expect_text();
    cluster.run_cli(&format!("tenant create-key {name}")).expect_text().trim().parse().unwrap()
}

fn create_client(cluster: &TestCluster, token: &Token) -> Client {
    let config = ClientConfig { api_token: token.clone(), ..cluster.create_client_config() };
    Client::new(create_runtime(), config).unwrap()
}

fn create_request(id: &str) -> CreateSession {
    let size = Some(MIB as u64);
    CreateSession {
        memory_bytes: size,
        disk_bytes: size,
        ..CreateSession::new(id.parse().unwrap())
    }
}

async fn list_ids(client: &Client) -> Vec<String> {
    let query = ListSessions { limit: Some(1), ..ListSessions::default() };
    client.list_all_sessions(&query).await.unwrap().iter().map(|own| own.id.to_string()).collect()
}

async fn call_api(cluster: &TestCluster, token: &Token, line: &str, body: Value) -> (u16, String) {
    let url = &cluster.get_description().coordinators[0].url;
    let response = send_request(url, line, Some(token.expose_secret()), body.to_string()).await;
    (response.status().as_u16(), String::from_utf8_lossy(response.body()).into_owned())
}

#[tokio::test]
async fn tenants_have_their_own_names_and_reach_no_other_on_any_route() {
    let cluster = TestCluster::start().await;
    let keys = ["north", "south"].map(|name| create_tenant(&cluster, name, ""));
    let default_token = cluster.get_description().client_token;
    let [north, south, default] =
        [&keys[0], &keys[1], &default_token].map(|token| create_client(&cluster, token));
    let mut sandboxes = Vec::new();
    for (index, client) in [&north, &south, &default].into_iter().enumerate() {
        let mut sandbox = Sandbox::create(client, "same").await;
        sandbox.write(Device::Disk, index * MIB, MIB / 8).await;
        let request = CreateSnapshot::new("same".parse().unwrap());
        assert_eq!(client.create_snapshot(&sandbox.id, request).await.unwrap().session, sandbox.id);
        sandbox.evict().await;
        sandboxes.push(sandbox);
    }
    let private_id: SessionId = "private".parse().unwrap();
    let request = ForkSession { ids: vec![private_id.clone()], ..ForkSession::default() };
    let forks = north.fork_session(&sandboxes[0].id, &request).await.unwrap();
    assert_eq!(forks.sessions[0].parent.as_ref(), Some(&sandboxes[0].id));
    north
        .create_snapshot(&private_id, CreateSnapshot::new("private".parse().unwrap()))
        .await
        .unwrap();
    default.create_session(&create_request("zeta")).await.unwrap();

    assert_eq!(list_ids(&north).await, ["private", "same"]);
    assert_eq!(list_ids(&south).await, ["same"]);
    assert_eq!(list_ids(&default).await, ["same", "zeta"]);
    let all_ids = ["north~private", "north~same", "same", "south~same", "zeta"];
    assert_eq!(list_ids(&cluster.client).await, all_ids);
    assert_eq!(south.list_all_snapshots(None).await.unwrap().len(), 1);
    assert_eq!(default.list_all_snapshots(None).await.unwrap().len(), 1);

    let document: Value =
        serde_json::from_slice(cluster.call_api("GET /openapi.json", "").await.body()).unwrap();
    let mut lines = vec!["GET /v1/sessions/{id}/guest/status".to_owned()];
    for (path, methods) in document["paths"].as_object().unwrap() {
        if path.starts_with("/v1/sessions/") || path.starts_with("/v1/snapshots/") {
            let methods = methods.as_object().unwrap().keys();
            lines.extend(methods.map(|method| format!("{} {path}", method.to_uppercase())));
        }
    }
    assert!(lines.len() > 12, "{lines:?}");
    for line in &lines {
        let call = |token, name: &'static str| {
            let (line, cluster) = (line.replace("{id}", name).replace("{name}", name), &cluster);
            async move { call_api(cluster, token, &line, json!({})).await }
        };
        for token in [&keys[1], &default_token] {
            assert_eq!(call(token, "north~private").await.0, 404, "{line}");
            assert_eq!(call(token, "north%7Eprivate").await.0, 404, "{line}");
            let (status, body) = call(token, "private").await;
            assert!(status >= 400, "{line}");
            assert_eq!((status, body.replace("private", "absent")), call(token, "absent").await);
        }
    }
    for snapshot in ["private", "north~private"] {
        let request = CreateSession { snapshot: snapshot.parse().ok(), ..create_request("copy") };
        assert_refused(south.create_session(&request).await, ErrorCode::NotFound);
    }
    assert_refused(default.create_session(&create_request("north~new")).await, ErrorCode::NotFound);
    let impersonation = keys[1].with_tenant(&"north".parse().unwrap());
    assert_eq!(call_api(&cluster, &impersonation, "GET /v1/sessions", json!({})).await.0, 403);
    assert_refused(north.list_tenants().await, ErrorCode::PermissionDenied);
    let line = "GET /v1/sessions/private/guest/status";
    assert_eq!(call_api(&cluster, &keys[0], line, json!({})).await.0, 200);

    south.delete_session(&sandboxes.remove(1).id, None).await.unwrap();
    for sandbox in &mut sandboxes {
        sandbox.resume(None).await;
        sandbox.verify().await;
    }
    cluster.run_cli("fleet verify").expect_text();
}

#[tokio::test]
async fn quotas_keys_and_private_templates_change_while_the_cluster_runs() {
    let cluster = TestCluster::start().await;
    let key = create_tenant(&cluster, "acme", "--max-sessions 3 --max-running-sessions 1");
    let (acme, other) = (create_client(&cluster, &key), create_tenant(&cluster, "other", ""));
    let other = create_client(&cluster, &other);
    for (seed, arguments) in [(1, "base"), (2, "base --tenant acme"), (2, "own --tenant acme")] {
        std::fs::write(cluster.get_directory().join("image"), generate_bytes(seed, MIB)).unwrap();
        let flags = "--disk-image image --memory 1MiB --disk 1MiB";
        cluster.run_cli(&format!("template build {arguments} {flags}")).expect_text();
    }
    let from_template =
        |id, name: &str| CreateSession { template: name.parse().ok(), ..create_request(id) };
    for (client, seed, template_count) in [(&acme, 2, 2), (&other, 1, 1)] {
        let session = client.create_session(&from_template("first", "base")).await.unwrap();
        let read = client.open_guest(&session.id).read(Device::Disk, 0, MIB as u64).await;
        assert!(read.unwrap().data == generate_bytes(seed, MIB));
        assert_eq!(client.list_templates().await.unwrap().len(), template_count);
    }
    for name in ["own", "acme~own"] {
        assert_refused(
            other.create_session(&from_template("new", name)).await,
            ErrorCode::NotFound,
        );
    }
    let deletion = other.delete_template(&"base".parse().unwrap(), None).await;
    assert_refused(deletion, ErrorCode::PermissionDenied);
    assert_eq!(other.list_templates().await.unwrap().len(), 1);
    acme.delete_template(&"own".parse().unwrap(), None).await.unwrap();

    let (status, body) =
        call_api(&cluster, &key, "POST /v1/sessions", json!({ "id": "second" })).await;
    assert!(status == 429 && body.contains("quota of 1 running_sessions"), "{status} {body}");
    cluster.run_cli("tenant set-quotas acme --max-running-sessions unlimited").expect_text();
    let batch_key = cluster
        .run_cli("tenant create-key acme --priority batch --rollback-policy automatic --json")
        .expect_json();
    let batch = create_client(&cluster, &batch_key["secret"].as_str().unwrap().parse().unwrap());
    let second = batch.create_session(&create_request("second")).await.unwrap();
    assert_eq!(
        (second.priority, second.rollback_policy),
        (PriorityClass::Batch, RollbackPolicy::Automatic)
    );
    let ids = ["third", "fourth"].map(|id| id.parse().unwrap()).into();
    let forks = acme.fork_session(&second.id, &ForkSession { ids, ..ForkSession::default() }).await;
    assert_refused(forks, ErrorCode::QuotaExceeded);
    let usage = cluster.run_cli("tenant usage --tenant acme --json").expect_json();
    let expected =
        json!({ "sessions": 2, "running_sessions": 2, "memory_bytes": 2 * MIB, "snapshots": 0 });
    assert_eq!((&usage["usage"], &usage["quotas"]["sessions"]), (&expected, &json!(3)));

    let hash = batch_key["key"]["hash"].as_str().unwrap();
    cluster.run_cli(&format!("tenant revoke-key acme {hash:.12}")).expect_text();
    assert_refused(batch.get_session(&second.id).await, ErrorCode::Unauthenticated);
    acme.get_session(&second.id).await.unwrap();
    cluster.run_cli("tenant delete acme").expect_failure(1, &["has sessions"]);
    cluster.run_cli("session delete first --tenant other").expect_text();
    cluster.run_cli("tenant delete other").expect_text();
    assert_refused(other.get_own_tenant().await, ErrorCode::Unauthenticated);
}

#[tokio::test]
async fn batches_reach_only_their_tenant_and_report_each_item() {
    let cluster = TestCluster::start().await;
    let key = create_tenant(&cluster, "north", "--max-sessions 2");
    create_tenant(&cluster, "south", "");
    let created = cluster.run_cli("batch create a b --tenant south --memory 1MiB --disk 1MiB");
    assert_eq!(created.expect_text().matches("active").count(), 2);
    let send_batch = async |verb: &str, items: Value| {
        let line = format!("POST /v1/batch/{verb}-sessions");
        let (status, body) = call_api(&cluster, &key, &line, json!({ "items": items })).await;
        let body: Value = serde_json::from_str(&body).unwrap();
        let results = body["results"].as_array().into_iter().flatten();
        (status, Vec::from_iter(results.map(|result| result["status"].as_u64().unwrap())))
    };
    let items = json!([create_request("a"), create_request("south~c")]);
    assert_eq!(send_batch("create", items.clone()).await, (200, vec![201, 404]));
    assert_eq!(send_batch("create", items).await, (200, vec![200, 404]));
    let (_, mut statuses) =
        send_batch("create", json!([create_request("c"), create_request("d")])).await;
    statuses.sort_unstable();
    assert_eq!(statuses, [201, 429]);
    let items = json!(["a", "b", "south~b"].map(|id| json!({ "id": id, "epoch": 1 })));
    assert_eq!(send_batch("evict", items.clone()).await, (200, vec![202, 404, 404]));
    assert_eq!(send_batch("delete", items).await, (200, vec![204, 404, 404]));
    let long_items = Vec::from_iter((0..1001).map(|index| json!({ "id": format!("s{index}") })));
    for items in [json!([]), json!([{ "id": "c" }, { "id": "c" }]), json!(long_items)] {
        assert_eq!(send_batch("delete", items).await, (400, Vec::new()));
    }

    let listed = cluster.run_cli("session list --tenant south").expect_text();
    assert_eq!(listed.matches("active").count(), 2, "{listed}");
    assert!(!cluster.run_cli("batch evict a b --tenant south").expect_text().contains("active"));
    let deleted = cluster.run_cli("batch delete a b --tenant south").expect_text();
    assert_eq!(deleted.matches("deleted").count(), 2, "{deleted}");
    cluster.run_cli("batch evict absent").expect_failure(1, &["1 of 1 sessions failed"]);
}
