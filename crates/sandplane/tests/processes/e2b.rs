//! The E2B adapter's lifecycle routes, on stand-in VMs. `examples/e2b` covers real guests.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::extract::Path;
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use futures::{FutureExt, StreamExt, stream};
use http::{HeaderMap, Request, StatusCode};
use rustix::process::{Pid, Signal, kill_process};
use sandplane_client::ClientConfig;
use sandplane_guest_agent::encode_response_frame;
use sandplane_lifecycle::{SessionId, SessionState};
use sandplane_protocol::api::{Binding, CreateSession};
use sandplane_protocol::json::read_body;
use sandplane_runtime::{Body, ConnectionFailure};
use sandplane_runtime_tokio::{ServerOptions, create_runtime, serve, serve_with_options};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore, mpsc};
use tower::ServiceExt;

use crate::support::{MIB, TestCluster, WAIT_TIMEOUT, create_command, generate_bytes, wait_until};

struct Adapter {
    cluster: TestCluster,
    router: Router,
    api_key: String,
}

#[derive(Debug)]
struct Reply {
    status: u16,
    headers: HeaderMap,
    body: Value,
}

impl Reply {
    #[track_caller]
    fn expect_status(self, expected: u16) -> Value {
        assert_eq!(self.status, expected, "{}", self.body);
        self.body
    }

    #[track_caller]
    fn expect_error(self, expected_status: u16, expected_text: &str) {
        let body = self.expect_status(expected_status).to_string();
        assert!(body.contains(expected_text), "{expected_text:?} is not in {body}");
    }
}

fn create_adapter_config(cluster: &TestCluster) -> ClientConfig {
    let description = cluster.get_description();
    ClientConfig {
        api_token: description.client_token.clone(),
        timeout: WAIT_TIMEOUT,
        attempt_timeout: WAIT_TIMEOUT,
        ..description.create_client_config()
    }
}

impl Adapter {
    async fn start() -> Self {
        Self::start_on(TestCluster::start().await)
    }

    fn start_on(cluster: TestCluster) -> Self {
        std::fs::write(cluster.get_directory().join("image"), generate_bytes(1, MIB)).unwrap();
        cluster
            .run_cli("template build base --disk-image image --memory 1MiB --disk 2MiB")
            .expect_text();
        let description = cluster.get_description();
        let config = create_adapter_config(&cluster);
        let router = sandplane_e2b::create_router(
            create_runtime(),
            config,
            "test".into(),
            Default::default(),
        )
        .unwrap();
        Self { cluster, router, api_key: description.client_token.expose_secret().to_owned() }
    }

    async fn send_request(
        &self,
        request_line: &str,
        headers: &[(&str, &str)],
        body: Value,
    ) -> Reply {
        let (method, uri) = request_line.split_once(' ').unwrap();
        let request = Request::builder().method(method).uri(uri);
        let request =
            headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let request = request.body(Body::from(body.to_string())).unwrap();
        let (parts, body) = self.router.clone().oneshot(request).await.unwrap().into_parts();
        let bytes = read_body(body, MIB).await.unwrap();
        let body = serde_json::from_slice(&bytes)
            .unwrap_or_else(|_| String::from_utf8_lossy(&bytes).into());
        Reply { status: parts.status.as_u16(), headers: parts.headers, body }
    }

    async fn call_api(&self, request_line: &str, body: Value) -> Reply {
        self.send_request(request_line, &[("x-api-key", &self.api_key)], body).await
    }

    async fn call_sandbox(&self, method: &str, sandbox: &Value, suffix: &str) -> Reply {
        self.call_api(&format!("{method} /sandboxes/{}{suffix}", get_id(sandbox)), json!({})).await
    }

    async fn call_agent(&self, request_line: &str, sandbox: &Value) -> Reply {
        let (id, token) = (get_id(sandbox), sandbox["envdAccessToken"].as_str().unwrap());
        let headers = [("e2b-sandbox-id", id.as_str()), ("x-access-token", token)];
        self.send_request(request_line, &headers, json!({})).await
    }

    /// Replaces the coordinators and the host with `routes`, and with a copy of `sandbox`'s session
    /// that has the fields of `changes`.
    async fn mock_cluster(
        &mut self,
        sandbox: &Value,
        changes: Value,
        routes: impl FnOnce(Value) -> Router,
    ) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let mut session = json!(self.cluster.client.get_session(&get_id(sandbox)).await.unwrap());
        session["binding"]["url"] = json!(url);
        session.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        let routes = routes(session.clone()).route("/v1/sessions/{id}", get(Json(session)));
        tokio::spawn(axum::serve(listener, routes).into_future());
        let config =
            ClientConfig { coordinator_urls: vec![url], ..create_adapter_config(&self.cluster) };
        self.router = sandplane_e2b::create_router(
            create_runtime(),
            config,
            "test".into(),
            Default::default(),
        )
        .unwrap();
    }

    /// Returns a listener, and a copy of `sandbox`'s binding that names it.
    async fn bind_mock_host(&self, sandbox: &Value) -> (TcpListener, Binding) {
        let host = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let session = self.cluster.client.get_session(&get_id(sandbox)).await.unwrap();
        let url = format!("http://{}", host.local_addr().unwrap());
        (host, Binding { url, ..session.binding.unwrap() })
    }

    async fn create_sandbox(&self, mut options: Value) -> Value {
        options["templateID"] = json!("base");
        options["timeout"] = json!(86_400);
        self.call_api("POST /v2/sandboxes", options).await.expect_status(201)
    }
}

fn get_id(sandbox: &Value) -> SessionId {
    sandbox["sandboxID"].as_str().unwrap().parse().unwrap()
}

#[tokio::test]
async fn metadata_sets_max_unsaved_age() {
    let adapter = Adapter::start().await;
    let create_options = |value| json!({"templateID": "base", "metadata": {"sandplane.max_unsaved_age_seconds": value}});
    let sandbox = adapter.create_sandbox(create_options("120")).await;
    let session = adapter.cluster.client.get_session(&get_id(&sandbox)).await.unwrap();
    assert_eq!(session.max_unsaved_age_seconds, Some(120));
    let reply = adapter.call_api("POST /sandboxes", create_options("2m")).await;
    reply.expect_error(400, "whole number of seconds");
}

#[tokio::test]
async fn connect_rolls_back_a_sandbox_with_the_automatic_policy() {
    let adapter = Adapter::start().await;
    let client = &adapter.cluster.client;
    let create_options =
        |value| json!({"templateID": "base", "metadata": {"sandplane.rollback_policy": value}});
    let reply = adapter.call_api("POST /sandboxes", create_options("always")).await;
    reply.expect_error(400, "manual or automatic");
    let sandbox = adapter.create_sandbox(create_options("automatic")).await;
    let id = get_id(&sandbox);
    for (rollback_count, is_saved) in [("1", false), ("2", true)] {
        let session = client.get_session(&id).await.unwrap();
        if is_saved {
            client.checkpoint_session(&id, session.epoch).await.unwrap();
            client
                .open_guest(&id)
                .write(sandplane_client::Device::Disk, 0, "a".into())
                .await
                .unwrap();
        }
        adapter.cluster.kill_vms(session.host.unwrap().as_str()).await.unwrap();
        let session =
            client.wait_for_session(&id, |session| session.resume_rolls_back).await.unwrap();
        let info = adapter.call_sandbox("GET", &sandbox, "").await.expect_status(200);
        assert_eq!(info["state"], "paused");
        let info = adapter.call_sandbox("POST", &sandbox, "/connect").await.expect_status(201);
        assert_eq!(info["metadata"]["sandplane.rollback_count"], rollback_count);
        let saved_at = session.saved_snapshot.map(|saved| saved.saved_at);
        assert_eq!(info["metadata"]["sandplane.rolled_back_to"], json!(saved_at));
    }
}

#[tokio::test]
async fn timeout_pauses_a_sandbox_and_only_kill_ends_it() {
    let adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({ "metadata": { "a": "b" } })).await;
    let id = get_id(&sandbox);
    adapter.call_sandbox("POST", &sandbox, "/pause").await.expect_status(204);
    adapter.call_sandbox("POST", &sandbox, "/pause").await.expect_status(409);
    adapter.call_agent("GET /health", &sandbox).await.expect_error(502, "was not found");
    adapter.call_sandbox("POST", &sandbox, "/connect").await.expect_status(201);
    adapter.call_sandbox("POST", &sandbox, "/connect").await.expect_status(200);
    adapter.call_agent("GET /health", &sandbox).await.expect_status(204);

    adapter
        .call_api(&format!("POST /sandboxes/{id}/timeout"), json!({ "timeout": 1 }))
        .await
        .expect_status(204);
    adapter.cluster.client.wait_for_session_state(&id, SessionState::Idle).await.unwrap();
    let info = adapter.call_sandbox("GET", &sandbox, "").await.expect_status(200);
    assert_eq!((&info["state"], &info["metadata"]), (&json!("paused"), &json!({ "a": "b" })));

    adapter.call_sandbox("DELETE", &sandbox, "").await.expect_status(204);
    for (method, suffix) in [("DELETE", ""), ("GET", ""), ("POST", "/connect"), ("POST", "/pause")]
    {
        adapter.call_sandbox(method, &sandbox, suffix).await.expect_status(404);
    }
    adapter.call_agent("GET /files?path=a", &sandbox).await.expect_error(502, "was not found");
}

#[tokio::test]
async fn connect_and_automatic_resume_revive_a_sandbox_whose_object_was_put_back() {
    let adapter = Adapter::start_on(TestCluster::start_without_repairs().await);
    let sandbox = adapter.create_sandbox(json!({})).await;
    let (id, cluster) = (get_id(&sandbox), &adapter.cluster);
    let request_line = format!("POST /sandboxes/{id}/connect");
    for is_connect in [true, false] {
        let resume_sandbox = async || match is_connect {
            true => adapter.call_api(&request_line, json!({ "timeout": 3600 })).await,
            false => adapter.call_agent("GET /files?path=a", &sandbox).await,
        };
        adapter.call_sandbox("POST", &sandbox, "/pause").await.expect_status(204);
        let saved = cluster.client.get_session(&id).await.unwrap().saved_snapshot.unwrap();
        let (object_path, _) = cluster.list_objects(&saved.id).await.into_iter().next().unwrap();
        let object_data = std::fs::read(&object_path).unwrap();
        std::fs::remove_file(&object_path).unwrap();
        assert_eq!(cluster.client.verify_session(&id).await.unwrap().state, SessionState::Dead);
        resume_sandbox().await.expect_error(410, "snapshot_corrupt");

        std::fs::write(object_path, object_data).unwrap();
        let reply = resume_sandbox().await;
        let session = cluster.client.get_session(&id).await.unwrap();
        let expected = (SessionState::Active, Some(3600));
        assert_eq!((session.state, session.idle_timeout_seconds), expected, "{reply:?}");
    }
}

#[tokio::test]
async fn required_rollback_is_an_error_of_every_call_that_needs_the_latest_state() {
    let adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let (id, client) = (get_id(&sandbox), &adapter.cluster.client);
    let session = client.get_session(&id).await.unwrap();
    client.checkpoint_session(&id, session.epoch).await.unwrap();
    adapter.cluster.kill_vms(session.host.unwrap().as_str()).await.unwrap();
    client.wait_for_session(&id, |session| session.rollback_required).await.unwrap();

    for suffix in ["/connect", "/pause"] {
        adapter.call_sandbox("POST", &sandbox, suffix).await.expect_error(412, "rollback_required");
    }
    adapter.call_agent("GET /files?path=a", &sandbox).await.expect_error(412, "rollback_required");
    let headers = [
        ("e2b-sandbox-id", id.as_str()),
        ("x-access-token", sandbox["envdAccessToken"].as_str().unwrap()),
        ("content-type", "application/connect+json"),
    ];
    let stream = adapter.send_request("POST /process.Process/Start", &headers, json!({})).await;
    stream.expect_error(200, "rollback");
    assert_eq!(client.get_session(&id).await.unwrap().rollback_count, 0);
}

#[tokio::test]
async fn list_filters_and_pages_and_an_idempotency_key_creates_one_sandbox() {
    let adapter = Adapter::start().await;
    let headers = [("x-api-key", adapter.api_key.as_str()), ("idempotency-key", "first")];
    let create = async |value| {
        let options =
            json!({ "templateID": "base", "timeout": 86_400, "metadata": { "k y": value } });
        adapter.send_request("POST /v2/sandboxes", &headers, options).await
    };
    let first = create("a&b").await.expect_status(201);
    assert_eq!(get_id(&create("a&b").await.expect_status(201)), get_id(&first));
    create("c").await.expect_error(412, "other options");
    let second = adapter.create_sandbox(json!({})).await;
    adapter.call_sandbox("POST", &second, "/pause").await.expect_status(204);

    let list_page = async |query: &str| {
        let reply = adapter.call_api(&format!("GET /v2/sandboxes?{query}"), json!({})).await;
        let next_token =
            reply.headers.get("x-next-token").map(|it| it.to_str().unwrap().to_owned());
        (
            reply.expect_status(200).as_array().unwrap().iter().map(get_id).collect::<Vec<_>>(),
            next_token,
        )
    };
    assert_eq!(list_page("metadata=k%252520y%3Da%252526b").await, (vec![get_id(&first)], None));
    assert_eq!(list_page("state=paused").await, (vec![get_id(&second)], None));
    assert_eq!(list_page("template=other").await, (vec![], None));
    for (query, expected) in
        [("state=running,paused", [&second, &first]), ("order=asc", [&first, &second])]
    {
        let (first_page, token) = list_page(&format!("{query}&limit=1")).await;
        let (last_page, token) =
            list_page(&format!("{query}&limit=1&nextToken={}", token.unwrap())).await;
        assert_eq!(([first_page, last_page].concat(), token), (expected.map(get_id).into(), None));
    }
}

#[tokio::test]
#[should_panic(expected = "template has the tag")]
async fn list_filters_by_the_tag_of_a_template() {
    let adapter = Adapter::start().await;
    adapter.create_sandbox(json!({})).await;
    let reply = adapter.call_api("GET /v2/sandboxes?template=base:default", json!({})).await;
    assert_eq!(reply.body.as_array().map(Vec::len), Some(1), "{}", reply.body);
}

#[tokio::test]
async fn logs_are_the_filtered_history() {
    let adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    adapter.call_sandbox("POST", &sandbox, "/pause").await.expect_status(204);
    for (query, expected) in [
        ("limit=1", vec!["resuming"]),
        ("limit=1&direction=backward", vec!["idle"]),
        ("search=evicting&level=info", vec!["evicting"]),
        ("level=warn", vec![]),
        ("cursor=1&direction=backward", vec![]),
    ] {
        let request_line = format!("GET /v2/sandboxes/{}/logs?{query}", get_id(&sandbox));
        let reply = adapter.call_api(&request_line, json!({})).await.expect_status(200);
        let messages =
            reply["logs"].as_array().unwrap().iter().flat_map(|entry| entry["message"].as_str());
        let mut states = Vec::from_iter(messages.flat_map(|message| message.rsplit(' ').next()));
        states.dedup();
        assert_eq!(states, expected, "{query}");
    }
}

#[tokio::test]
async fn invalid_credentials_and_unsupported_calls_change_nothing() {
    let adapter = Adapter::start().await;
    let (sandbox, other) =
        (adapter.create_sandbox(json!({})).await, adapter.create_sandbox(json!({})).await);
    adapter.call_sandbox("POST", &sandbox, "/pause").await.expect_status(204);
    let id = get_id(&sandbox);
    let (port_host, agent_host) = (format!("8000-{id}.test"), format!("49983-{id}.test"));
    for (request_line, headers) in [
        ("GET /v2/sandboxes", [("host", "test"), ("x-api-key", "e2b_0123456789abcdef")]),
        ("GET /", [("host", &port_host), ("x-api-key", &adapter.api_key)]),
        (
            "GET /files",
            [("host", &agent_host), ("x-access-token", other["envdAccessToken"].as_str().unwrap())],
        ),
        (
            "GET /files",
            [
                ("host", &agent_host),
                ("x-access-token", sandbox["trafficAccessToken"].as_str().unwrap()),
            ],
        ),
    ] {
        adapter.send_request(request_line, &headers, json!({})).await.expect_status(401);
    }
    adapter.call_sandbox("POST", &sandbox, "/refreshes").await.expect_error(501, "/refreshes");
    let reboot = json!({ "memory": false });
    adapter
        .call_api(&format!("POST /v2/sandboxes/{id}/connect"), reboot)
        .await
        .expect_error(501, "memory=false");
    for (name, value, status, text) in [
        ("allow_internet_access", json!("no"), 400, "allow_internet_access"),
        ("network", json!({ "allowOut": ["https://example.test"] }), 400, "allowOut"),
        ("network", json!({ "egressProxy": { "address": "a" } }), 501, "egressProxy"),
        ("autoPause", json!("no"), 501, "autoPause"),
        ("pausedRetentionSeconds", json!(0), 400, "retention"),
        ("autoResume", json!({ "policy": "off" }), 501, "autoResume"),
        ("cpuCount", json!(2), 501, "fixes it at 1"),
        ("memoryMB", json!(2), 400, "template"),
        ("unknownOption", json!(true), 501, "unknownOption"),
        ("timeout", json!(0), 400, "timeout is 0 s, but must be from 1 s"),
        ("templateID", json!("missing"), 404, "missing"),
        ("metadata", json!({ "e2b.public_ports": "true" }), 400, "reserved"),
        // A stand-in VM has no guest agent, so this create fails after it has started the VM.
        ("envVars", json!({ "A": "b" }), 502, "guest agent"),
    ] {
        let mut options = json!({ "templateID": "base" });
        options[name] = value;
        adapter.call_api("POST /v2/sandboxes", options).await.expect_error(status, text);
    }
    let running =
        adapter.call_api("GET /v2/sandboxes?state=running", json!({})).await.expect_status(200);
    assert_eq!(
        running.as_array().unwrap().iter().map(get_id).collect::<Vec<_>>(),
        [get_id(&other)]
    );
}

#[tokio::test]
async fn pause_does_not_evict_again_after_a_later_connect() {
    let adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let (id, cluster) = (get_id(&sandbox), &adapter.cluster);
    cluster.pause_node("store").unwrap();
    let connect = async {
        cluster.client.wait_for_session_state(&id, SessionState::Evicting).await.unwrap();
        adapter.call_sandbox("POST", &sandbox, "/connect").await.expect_status(200);
        cluster.continue_node("store").unwrap();
    };
    let (pause, ()) = futures::join!(adapter.call_sandbox("POST", &sandbox, "/pause"), connect);
    pause.expect_error(412, "another request resumed it");
    assert_eq!(cluster.client.get_session(&id).await.unwrap().state, SessionState::Active);
}

#[tokio::test]
async fn guest_request_resumes_a_sandbox_only_with_auto_resume() {
    let adapter = Adapter::start().await;
    // The adapter quotes the answer of a stand-in VM, which is not that of a guest agent.
    let guest_answer = "write_sequence";
    for (is_enabled, expected_text, expected_state) in
        [(false, "auto_resume is off", "paused"), (true, guest_answer, "running")]
    {
        let options = json!({ "autoPause": true, "autoResume": { "enabled": is_enabled } });
        let sandbox = adapter.create_sandbox(options).await;
        adapter.call_sandbox("POST", &sandbox, "/pause").await.expect_status(204);
        adapter.call_agent("GET /status", &sandbox).await.expect_error(502, expected_text);
        let info = adapter.call_sandbox("GET", &sandbox, "").await.expect_status(200);
        assert_eq!(info["state"], expected_state);
        assert_eq!(info["lifecycle"], json!({ "onTimeout": "pause", "autoResume": is_enabled }));
        adapter.call_sandbox("POST", &sandbox, "/connect").await;
        adapter.call_agent("GET /status", &sandbox).await.expect_error(502, guest_answer);
    }
}

#[tokio::test]
async fn drained_sandbox_with_an_expiry_counts_as_running_until_a_pause() {
    let cluster = TestCluster::start_with(|options| {
        options.host_settings.extend(toml::toml! { evict_on_drain = true });
    });
    let adapter = Adapter::start_on(cluster.await);
    let client = &adapter.cluster.client;
    let mut sandboxes = Vec::new();
    for _ in 0..4 {
        let options = json!({
            "autoPause": false, "autoResume": { "enabled": false }, "pausedRetentionSeconds": 86_400,
        });
        sandboxes.push(adapter.create_sandbox(options).await);
    }
    for host in client.list_hosts().await.unwrap() {
        client.drain_host(&host.id, host.generation).await.unwrap();
    }
    for sandbox in &sandboxes {
        client.wait_for_session_state(&get_id(sandbox), SessionState::Idle).await.unwrap();
    }
    for host in client.list_hosts().await.unwrap() {
        client.undrain_host(&host.id, host.generation).await.unwrap();
    }
    let [requested, connected, killed, paused] = &sandboxes[..] else { unreachable!() };
    let post = async |sandbox, call: &str, body| {
        adapter.call_api(&format!("POST /sandboxes/{}/{call}", get_id(sandbox)), body).await
    };
    // A stand-in VM answers, but not as a guest agent.
    adapter.call_agent("GET /status", requested).await.expect_error(502, "write_sequence");
    post(connected, "connect", json!({ "timeout": 5000 })).await.expect_status(200);
    let session = client.get_session(&get_id(connected)).await.unwrap();
    assert_eq!(session.idle_timeout_seconds, Some(86_400));
    post(paused, "pause", json!({})).await.expect_status(409);
    adapter.call_agent("GET /status", paused).await.expect_error(502, "auto_resume is off");
    for (sandbox, expected_status) in [(killed, 404), (paused, 200)] {
        post(sandbox, "timeout", json!({ "timeout": 0 })).await.expect_status(204);
        adapter.call_sandbox("GET", sandbox, "").await.expect_status(expected_status);
    }
}

#[tokio::test]
async fn timeout_of_a_running_sandbox_is_shortened_neither_by_connect_nor_by_a_repeated_create() {
    let adapter = Adapter::start().await;
    let headers = [("x-api-key", adapter.api_key.as_str()), ("idempotency-key", "key")];
    let options = json!({ "templateID": "base", "timeout": 5000 });
    let create = || adapter.send_request("POST /v2/sandboxes", &headers, options.clone());
    let sandbox = create().await.expect_status(201);
    let (id, client) = (get_id(&sandbox), &adapter.cluster.client);
    let get_timeout = async || client.get_session(&id).await.unwrap().idle_timeout_seconds;
    for (call, body, expected_status, expected_seconds) in [
        ("connect", json!({ "timeout": 4000, "cpuCount": 1, "memoryMB": 1 }), 200, 5000),
        ("connect", json!({ "timeout": 9000, "memoryMB": 2 }), 501, 5000),
        ("connect", json!({ "timeout": 8000 }), 200, 8000),
        ("timeout", json!({ "timeout": 7000, "action": "kill" }), 400, 8000),
        ("timeout", json!({ "timeout": 7000 }), 204, 7000),
        ("pause", json!({ "timeout": 9000 }), 501, 7000),
        ("pause", json!({ "memory": true }), 204, 7000),
        ("connect", json!({ "timeout": 6000 }), 201, 6000),
    ] {
        let request_line = format!("POST /sandboxes/{id}/{call}");
        adapter.call_api(&request_line, body.clone()).await.expect_status(expected_status);
        assert_eq!(get_timeout().await, Some(expected_seconds), "{call} {body}");
    }
    create().await.expect_status(201);
    assert_eq!(get_timeout().await, Some(6000));
}

#[tokio::test]
async fn late_create_does_not_resume_a_sandbox_that_was_completed_and_paused() {
    for observed_state in ["active", "resuming", "idle"] {
        let mut adapter = Adapter::start().await;
        let sandbox = adapter.create_sandbox(json!({})).await;
        let cluster = json!(adapter.cluster.client.get_cluster().await.unwrap());
        let resume_count = Arc::new(AtomicUsize::new(0));
        let counter = resume_count.clone();
        let resume = async move |body: String| {
            let epoch = serde_json::from_str::<Value>(&body).unwrap()["epoch"].as_u64();
            counter.fetch_add(usize::from(epoch.is_none_or(|epoch| epoch == 2)), Ordering::SeqCst);
            (StatusCode::CONFLICT, Json(json!({ "code": "stale_epoch", "message": "" })))
        };
        let create_routes = |mut session: Value| {
            (session["state"], session["epoch"]) = (json!(observed_state), json!(1));
            session["idle_timeout_seconds"] = Value::Null;
            Router::new()
                .route("/v1/cluster", get(Json(cluster)))
                .route("/v1/sessions", post(Json(session)))
                .route("/v1/sessions/{id}/resume", post(resume))
                .route("/init", post(StatusCode::CONFLICT))
        };
        adapter.mock_cluster(&sandbox, json!({ "state": "idle", "epoch": 2 }), create_routes).await;
        let options = json!({ "templateID": "base", "envVars": { "NAME": "value" } });
        let reply = adapter.call_api("POST /v2/sandboxes", options).await;
        assert_eq!(resume_count.load(Ordering::SeqCst), 0, "observed_state = {observed_state}");
        reply.expect_status(201);
    }
}

#[tokio::test]
async fn guest_request_is_sent_again_only_after_a_refusal_of_its_binding() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let [request_count, resume_count] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let counts = [request_count.clone(), resume_count.clone()];
    let serve_request = async move |body: String| match request_count.fetch_add(1, Ordering::SeqCst)
    {
        0 => (StatusCode::CONFLICT, "not_serving".to_owned()),
        _ => (StatusCode::SERVICE_UNAVAILABLE, format!("unknown outcome of {body}")),
    };
    let create_routes = |session| {
        let resume = async move || {
            resume_count.fetch_add(1, Ordering::SeqCst);
            Json(session)
        };
        Router::new()
            .route("/init", post(serve_request))
            .route("/v1/sessions/{id}/resume", post(resume))
    };
    adapter.mock_cluster(&sandbox, json!({}), create_routes).await;
    adapter.call_agent("POST /init", &sandbox).await.expect_error(502, "unknown outcome of {}");
    assert_eq!(counts.map(|count| count.load(Ordering::SeqCst)), [2, 1]);
}

#[tokio::test]
async fn request_that_its_host_does_not_answer_restarts_a_timeout_that_kills() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({ "autoPause": false })).await;
    let (sender, mut updates) = mpsc::unbounded_channel();
    let create_routes = |session| {
        let update = async move |body: String| {
            sender.send(serde_json::from_str::<Value>(&body).unwrap()).unwrap();
            Json(session)
        };
        Router::new()
            .route("/refused", get(StatusCode::BAD_GATEWAY))
            .route("/unanswered", get(std::future::pending::<()>))
            .route("/v1/sessions/{id}/idle-timeout", post(update))
    };
    adapter.mock_cluster(&sandbox, json!({}), create_routes).await;
    let mut check_update = async || {
        let update = tokio::time::timeout(WAIT_TIMEOUT, updates.recv()).await.unwrap().unwrap();
        assert_eq!(update["seconds"], 86_400);
    };
    adapter.call_agent("GET /refused", &sandbox).await.expect_status(502);
    check_update().await;
    tokio::select! {
        reply = adapter.call_agent("GET /unanswered", &sandbox) => panic!("{reply:?}"),
        () = check_update() => {}
    }
}

#[tokio::test]
async fn request_to_a_silent_host_fails_after_a_rollback() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let (host, binding) = adapter.bind_mock_host(&sandbox).await;
    let mut session = adapter.cluster.client.get_session(&get_id(&sandbox)).await.unwrap();
    session.binding = Some(binding);
    let (session, listener) = (
        Arc::new(parking_lot::Mutex::new(session)),
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
    );
    let (shared_session, url) =
        (session.clone(), format!("http://{}", listener.local_addr().unwrap()));
    let routes = Router::new().fallback(async move || Json(shared_session.lock().clone()));
    tokio::spawn(axum::serve(listener, routes).into_future());
    let config =
        ClientConfig { coordinator_urls: vec![url], ..create_adapter_config(&adapter.cluster) };
    adapter.router =
        sandplane_e2b::create_router(create_runtime(), config, "test".into(), Default::default())
            .unwrap();
    let roll_back = async {
        let connection = host.accept().await.unwrap();
        let mut session = session.lock();
        (session.epoch.0, session.rollback_count) = (session.epoch.0 + 1, 1);
        connection
    };
    let request = tokio::time::timeout(WAIT_TIMEOUT, adapter.call_agent("GET /files", &sandbox));
    let (reply, _connection) = futures::join!(request, roll_back);
    reply.unwrap().expect_error(502, "the VM stopped serving");
}

#[tokio::test]
async fn cpu_count_of_the_template_and_exit_reason_reach_the_caller() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let mut template = json!(adapter.cluster.client.list_templates().await.unwrap()[0]);
    template["platform"] = json!("qemu_tcg_2cpu");
    let refusal = json!({ "code": "rollback_required", "message": "" });
    let routes = Router::new()
        .route("/v1/templates", get(Json(json!({ "templates": [template] }))))
        .route("/v1/sessions/{id}/resume", post((StatusCode::CONFLICT, Json(refusal))));

    let lost = json!({ "state": "idle", "binding": null, "rollback_required": true, "exit_reason": "kernel panic" });
    adapter
        .mock_cluster(&sandbox, json!({ "platform": "qemu_tcg_2cpu" }), |_| routes.clone())
        .await;
    assert_eq!(adapter.call_sandbox("GET", &sandbox, "").await.expect_status(200)["cpuCount"], 2);
    adapter.mock_cluster(&sandbox, lost, |_| routes.clone()).await;
    adapter.call_sandbox("GET", &sandbox, "").await.expect_error(412, "kernel panic");
    let options = json!({ "templateID": "base", "cpuCount": 1 });
    adapter.call_api("POST /v2/sandboxes", options).await.expect_error(501, "fixes it at 2");
    for suffix in ["/connect", "/pause"] {
        adapter.call_sandbox("POST", &sandbox, suffix).await.expect_error(412, "kernel panic");
    }
    adapter.call_agent("GET /files", &sandbox).await.expect_error(412, "kernel panic");

    let dead = json!({ "state": "dead", "binding": null, "dead_reason": "vm_exited", "exit_reason": "kernel panic" });
    adapter.mock_cluster(&sandbox, dead, |_| routes).await;
    adapter.call_sandbox("GET", &sandbox, "").await.expect_error(410, "kernel panic");
    adapter.call_agent("GET /files", &sandbox).await.expect_error(410, "kernel panic");
}

#[tokio::test]
async fn fork_has_its_own_tokens_and_timeout_and_one_that_cannot_start_is_deleted() {
    let adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({ "timeout": 77, "metadata": { "a": "b" } })).await;
    let request_line = format!("POST /sandboxes/{}/fork", get_id(&sandbox));
    adapter
        .call_api(&request_line, json!({ "count": 1001 }))
        .await
        .expect_error(400, "count is 1001");
    let forks = adapter
        .call_api(&request_line, json!({ "count": 2, "timeout": 55 }))
        .await
        .expect_status(201);
    let mut fork = forks[1]["sandbox"].clone();
    assert_eq!(
        adapter.call_sandbox("GET", &fork, "").await.expect_status(200)["metadata"],
        json!({ "a": "b" })
    );
    let client = &adapter.cluster.client;
    assert_eq!(client.get_session(&get_id(&fork)).await.unwrap().idle_timeout_seconds, Some(55));
    // A stand-in VM answers, but has no guest agent.
    adapter.call_agent("GET /status", &fork).await.expect_error(502, "write_sequence");
    fork["envdAccessToken"] = sandbox["envdAccessToken"].clone();
    adapter.call_agent("GET /status", &fork).await.expect_status(401);

    for host in client.list_hosts().await.unwrap() {
        client.drain_host(&host.id, host.generation).await.unwrap();
    }
    let forks = adapter.call_api(&request_line, json!({})).await.expect_status(201);
    assert_eq!(forks[0]["error"]["error_code"], "no_capacity");
    let sandboxes = adapter.call_api("GET /v2/sandboxes", json!({})).await.expect_status(200);
    assert_eq!(sandboxes.as_array().unwrap().len(), 3);
    adapter.call_sandbox("DELETE", &sandbox, "").await.expect_status(204);
    adapter.call_api(&request_line, json!({})).await.expect_error(404, "was not found");
}

#[tokio::test]
async fn snapshot_is_a_template_whose_name_moves_to_the_latest() {
    let adapter = Adapter::start().await;
    let call = async |request_line: &str| adapter.call_api(request_line, json!({})).await;
    let create_snapshot = async |sandbox: &Value, options| {
        adapter.call_api(&format!("POST /sandboxes/{}/snapshots", get_id(sandbox)), options).await
    };
    let (first, second) =
        (adapter.create_sandbox(json!({})).await, adapter.create_sandbox(json!({})).await);
    create_snapshot(&first, json!({ "name": "base" }))
        .await
        .expect_error(412, "name of a template");
    create_snapshot(&first, json!({ "name": "named:v2" })).await.expect_error(501, "with a tag");
    create_snapshot(&first, json!({ "memory": false })).await.expect_error(501, "memory");
    let unnamed = create_snapshot(&first, json!({})).await.expect_status(201);
    create_snapshot(&first, json!({ "name": "named" })).await.expect_status(201);
    let named = create_snapshot(&second, json!({ "name": "named" })).await.expect_status(201);
    let page = call("GET /snapshots?limit=1").await;
    assert_eq!(page.headers["x-next-token"], "named");
    assert_eq!(page.expect_status(200), json!([named]));
    let by_sandbox = format!("GET /snapshots?sandboxID={}", get_id(&first));
    assert_eq!(call(&by_sandbox).await.expect_status(200), json!([unnamed]));
    assert_eq!(call("GET /snapshots?name=named").await.expect_status(200), json!([named]));

    let options = json!({ "templateID": named["snapshotID"] });
    let child = adapter.call_api("POST /v2/sandboxes", options.clone()).await.expect_status(201);
    let parent = adapter.cluster.client.get_session(&get_id(&child)).await.unwrap().parent;
    assert_eq!((parent, &child["templateID"]), (Some(get_id(&second)), &json!("named")));
    for name in ["base", "named"] {
        call(&format!("GET /templates/aliases/{name}")).await.expect_status(200);
        assert_eq!(
            call(&format!("GET /templates/{name}/tags")).await.expect_status(200)[0]["tag"],
            "default"
        );
    }
    call("DELETE /templates/base").await.expect_error(403, "operator");
    call("DELETE /templates/named%3Adefault").await.expect_status(204);
    for request_line in [
        "DELETE /templates/named",
        "GET /templates/aliases/named",
        "GET /templates/aliases/base:v2",
    ] {
        call(request_line).await.expect_error(404, "does not exist");
    }
    adapter
        .call_api("POST /v2/sandboxes", options)
        .await
        .expect_error(404, "template named does not exist");
}

const AGENT_HEADER: (&str, &str) = ("sandplane-guest-agent", "0.5.7");

#[tokio::test]
async fn incomplete_create_is_neither_listed_nor_usable() {
    let adapter = Adapter::start().await;
    let client = &adapter.cluster.client;
    let headers = [("x-api-key", adapter.api_key.as_str()), ("idempotency-key", "key")];
    let create = |name: &str| {
        let options = json!({ "templateID": "base", "envVars": { name: "b" } });
        adapter.send_request("POST /v2/sandboxes", &headers, options)
    };
    create("A=").await.expect_error(400, "`=` in its name");
    assert!(client.list_sessions(&Default::default()).await.unwrap().sessions.is_empty());

    // A stand-in VM has no guest agent, so the environment is never set.
    create("A").await.expect_status(502);
    let id = client.list_sessions(&Default::default()).await.unwrap().sessions.remove(0).id;
    assert_eq!(
        adapter.call_api("GET /v2/sandboxes", json!({})).await.expect_status(200),
        json!([])
    );
    for call in ["connect", "timeout"] {
        let request_line = format!("POST /sandboxes/{id}/{call}");
        let reply = adapter.call_api(&request_line, json!({ "timeout": 60 })).await;
        reply.expect_error(412, "has not finished");
    }
    create("A").await.expect_status(502);
}

#[tokio::test]
async fn repeated_kill_fails_while_the_host_has_not_confirmed() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let deleted = json!({ "state": "dead", "binding": null, "dead_reason": "deleted" });
    let refusal = (
        StatusCode::BAD_REQUEST,
        Json(json!({ "code": "invalid_request", "message": "unconfirmed" })),
    );
    let routes = Router::new().route("/v1/sessions/{id}", delete(refusal));
    adapter.mock_cluster(&sandbox, deleted, |_| routes).await;
    adapter.call_sandbox("DELETE", &sandbox, "").await.expect_error(400, "unconfirmed");
}

#[tokio::test]
async fn javascript_sdk_is_told_not_to_repeat_a_failed_create_kill_or_pause() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    // The adapter cannot parse these responses, and answers 503.
    let routes = |_| Router::new().route("/v1/sessions/{id}", delete("?")).fallback("?");
    adapter.mock_cluster(&sandbox, json!({ "state": "?" }), routes).await;
    let path = format!("/sandboxes/{}", get_id(&sandbox));
    for (request_line, user_agent, is_retry_prevented) in [
        ("POST /v2/sandboxes".to_owned(), "e2b-js-sdk/2.52.0", true),
        (format!("DELETE {path}"), "e2b-js-sdk/2.52.0", true),
        (format!("POST {path}/pause"), "e2b-js-sdk/2.52.0", true),
        (format!("GET {path}"), "e2b-js-sdk/2.52.0", false),
        (format!("DELETE {path}"), "e2b-python-sdk/2.52.0", false),
    ] {
        let headers = [("x-api-key", adapter.api_key.as_str()), ("user-agent", user_agent)];
        let body =
            if request_line.contains(&path) { json!({}) } else { json!({ "templateID": "base" }) };
        let reply = adapter.send_request(&request_line, &headers, body).await;
        let actual = (reply.status, reply.headers.contains_key("retry-after"));
        assert_eq!(actual, (503, is_retry_prevented), "{request_line}: {}", reply.body);
    }
    let headers = [("x-api-key", adapter.api_key.as_str()), ("user-agent", "app"), ("lang", "js")];
    let reply = adapter.send_request(&format!("DELETE {path}"), &headers, json!({})).await;
    assert_eq!(reply.headers["retry-after"], (i32::MAX / 1000).to_string());
}

#[tokio::test]
async fn connect_voids_the_timeout_of_a_concurrent_one_that_found_the_sandbox_paused() {
    let adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let (id, cluster) = (get_id(&sandbox), &adapter.cluster);
    let generation = cluster.client.get_session(&id).await.unwrap().idle_timeout_generation;
    let request_line = format!("POST /sandboxes/{id}/connect");
    adapter.call_api(&request_line, json!({ "timeout": 3600 })).await.expect_status(200);
    assert!(cluster.client.replace_idle_timeout(&id, generation, Some(10)).await.is_err());
    assert_eq!(cluster.client.get_session(&id).await.unwrap().idle_timeout_seconds, Some(86_400));
}

#[tokio::test]
async fn sandbox_whose_host_does_not_answer_is_not_reported_as_running() {
    let adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let host = adapter.cluster.client.get_session(&get_id(&sandbox)).await.unwrap().host.unwrap();
    adapter.cluster.pause_node(host.as_str()).unwrap();
    let replies = futures::join!(
        adapter.call_sandbox("GET", &sandbox, ""),
        adapter.call_agent("GET /health", &sandbox),
    );
    adapter.cluster.continue_node(host.as_str()).unwrap();
    assert!(matches!(replies.0.status, 412 | 502), "{:?}", replies.0);
    // The SDKs' `is_running` reads 502 as `false`.
    assert!(matches!(replies.1.status, 412 | 503), "{:?}", replies.1);
}

#[tokio::test]
async fn javascript_stream_is_unavailable_only_for_a_sandbox_that_is_not_found() {
    let adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let id = get_id(&sandbox);
    let start_command = async |user_agent| {
        let headers = [
            ("e2b-sandbox-id", id.as_str()),
            ("x-access-token", sandbox["envdAccessToken"].as_str().unwrap()),
            ("content-type", "application/connect+json"),
            ("user-agent", user_agent),
        ];
        adapter.send_request("POST /process.Process/Start", &headers, json!({})).await
    };
    // A stand-in VM has no guest agent.
    start_command("e2b-js-sdk/2.52.0").await.expect_error(200, "did not answer");
    start_command("e2b-python-sdk/2.52.0").await.expect_error(502, "did not answer");
    adapter.call_sandbox("DELETE", &sandbox, "").await.expect_status(204);
    start_command("e2b-js-sdk/2.52.0").await.expect_error(502, "was not found");
}

#[tokio::test]
async fn guest_request_uses_the_last_binding_while_the_coordinators_do_not_answer() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let create_routes = |session| {
        let read_count = Arc::new(AtomicUsize::new(0));
        let get_session = async move || match read_count.fetch_add(1, Ordering::SeqCst) {
            0 => Json(session),
            _ => std::future::pending().await,
        };
        // The literal path takes precedence over the mock's own route.
        Router::new()
            .route(&format!("/v1/sessions/{}", get_id(&sandbox)), get(get_session))
            .route("/files", get(([AGENT_HEADER], "contents")))
    };
    adapter.mock_cluster(&sandbox, json!({}), create_routes).await;
    for _ in 0..2 {
        assert_eq!(adapter.call_agent("GET /files", &sandbox).await.expect_status(200), "contents");
    }
}

#[tokio::test]
async fn guest_port_receives_the_application_headers_and_no_credential() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let echo_headers = async |headers: HeaderMap| ([AGENT_HEADER], format!("{headers:?}"));
    let routes = Router::new().route("/ports/8000/", get(echo_headers));
    adapter.mock_cluster(&sandbox, json!({}), |_| routes).await;
    let host = format!("8000-{}.test", get_id(&sandbox));
    let [agent_token, traffic_token] =
        ["envdAccessToken", "trafficAccessToken"].map(|name| sandbox[name].as_str().unwrap());
    for (key, token, is_forwarded) in
        [("own-key", "own-token", true), (adapter.api_key.as_str(), agent_token, false)]
    {
        let headers = [
            ("host", host.as_str()),
            ("x-forwarded-host", "front.test"),
            ("e2b-traffic-access-token", traffic_token),
            ("x-api-key", key),
            ("x-access-token", token),
        ];
        let text =
            adapter.send_request("GET /", &headers, json!({})).await.expect_status(200).to_string();
        let found = [key, token, traffic_token, "front.test"].map(|value| text.contains(value));
        assert_eq!(found, [is_forwarded, is_forwarded, false, true], "{text}");
    }
}

#[tokio::test]
async fn command_stream_is_confirmed_only_after_a_disconnect_of_its_client() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let (sender, mut confirmed_names) = mpsc::unbounded_channel();
    let confirm = async move |Path(name): Path<String>| sender.send(name).unwrap();
    let open_stream = async |Path(name): Path<String>| {
        let chunks = stream::iter([std::io::Result::Ok("output")]).chain(stream::pending());
        let path = [("sandplane-confirmation-path", format!("/confirm/{name}"))];
        ([AGENT_HEADER], path, Body::from_stream(chunks))
    };
    let routes = Router::new()
        .route("/open/{name}", get(open_stream))
        .route("/confirm/{name}", post(confirm));
    adapter.mock_cluster(&sandbox, json!({}), |_| routes).await;
    for name in ["behind", "lost", "disconnected"] {
        let failure = ConnectionFailure::default();
        let request = Request::get(format!("/open/{name}"))
            .header("e2b-sandbox-id", get_id(&sandbox).as_str())
            .header("x-access-token", sandbox["envdAccessToken"].as_str().unwrap())
            .extension(failure.clone());
        let response = adapter.router.clone().oneshot(request.body(Body::empty()).unwrap()).await;
        let mut chunks = response.unwrap().into_body().into_data_stream();
        assert_eq!(chunks.next().await.unwrap().unwrap(), "output");
        if name != "behind" {
            assert!(futures::poll!(chunks.next()).is_pending());
        }
        if name == "lost" {
            failure.record_failure();
        }
    }
    let name = tokio::time::timeout(WAIT_TIMEOUT, confirmed_names.recv()).await.unwrap();
    assert_eq!((name.unwrap().as_str(), confirmed_names.len()), ("disconnected", 0));
}

#[tokio::test]
async fn cut_command_stream_continues_at_its_offset_unless_the_guest_agent_has_restarted() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let create_event = |event: Value| json!({ "event": event });
    let [start, first, second] =
        [json!({ "start": { "pid": 7 } }), json!({ "data": 1 }), json!({ "data": 2 })]
            .map(create_event);
    let encode = |events: &[(&Value, u64)]| {
        let frames = events.iter().flat_map(|&(event, offset)| {
            encode_response_frame(&json!({ "event": event["event"], "replayOffset": offset }))
        });
        Vec::from_iter(frames)
    };
    let expected = [&start, &first, &second, &json!({})].map(encode_response_frame).concat();
    for (start_id, expected) in [("1", Some(expected)), ("2", None)] {
        let mut prefix = encode(&[(&start, 0), (&first, 6), (&second, 12)]);
        prefix.pop();
        let suffix =
            [encode(&[(&start, 6), (&second, 12)]), encode_response_frame(&json!({}))].concat();
        let connect = async move |headers: HeaderMap| {
            assert_eq!(headers["sandplane-replay-offset"], "6");
            ([AGENT_HEADER, ("sandplane-event-offsets", start_id)], suffix)
        };
        let routes = Router::new()
            .route(
                "/process.Process/Start",
                post(([AGENT_HEADER, ("sandplane-event-offsets", "1")], prefix)),
            )
            .route("/process.Process/Connect", post(connect));
        adapter.mock_cluster(&sandbox, json!({}), |_| routes).await;
        let request = Request::post("/process.Process/Start")
            .header("content-type", "application/connect+json")
            .header("e2b-sandbox-id", get_id(&sandbox).as_str())
            .header("x-access-token", sandbox["envdAccessToken"].as_str().unwrap());
        let response = adapter.router.clone().oneshot(request.body(Body::empty()).unwrap()).await;
        assert_eq!(
            read_body(response.unwrap().into_body(), MIB).await.ok().map(Vec::from),
            expected
        );
    }
}

#[tokio::test]
async fn guest_path_that_is_not_utf8_reaches_the_guest() {
    let adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    // The adapter quotes the answer of the stand-in VM, which has no such route.
    adapter.call_agent("GET /caf%E9", &sandbox).await.expect_error(502, "404 Not Found");
}

#[tokio::test]
async fn sighup_replaces_the_api_key_and_keeps_the_cached_bindings() {
    let directory = tempfile::tempdir().unwrap();
    let (key_path, log_path) = (directory.path().join("key"), directory.path().join("log"));
    let keys = ["a", "b"].map(|letter| letter.repeat(32));
    std::fs::write(&key_path, &keys[0]).unwrap();
    // The mock is the host, and a coordinator that answers only until the reload.
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let session = json!({
        "id": "s", "state": "active", "epoch": 1, "rollback_required": false, "rollback_count": 0,
        "binding": { "host": "h", "url": url, "token": keys[0] },
        "memory_bytes": 0, "disk_bytes": 0, "metadata": { "e2b.public_ports": "true" },
    });
    let quorum_lock = Arc::new(tokio::sync::Mutex::new(()));
    let route_lock = quorum_lock.clone();
    let get_session = async move || {
        drop(route_lock.lock().await);
        Json(session)
    };
    let routes = Router::new()
        .route("/v1/sessions/s", get(get_session))
        .route("/ports/8000/", get([AGENT_HEADER]));
    tokio::spawn(axum::serve(listener, routes).into_future());
    let mut command = create_command(&format!(
        "e2b --listen 127.0.0.1:0 --api-token-file key --coordinators {url}"
    ));
    command.current_dir(&directory).stderr(std::fs::File::create(&log_path).unwrap());
    let child = tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap();
    let read_log = || std::fs::read_to_string(&log_path).unwrap();
    wait_until("the adapter listens", async || read_log().contains("address=")).await;
    let log = read_log();
    let address = log.split_once("address=").unwrap().1.split_whitespace().next().unwrap();
    let request_port = async || {
        let request = Request::get(format!("http://{address}/"))
            .header("e2b-sandbox-id", "s")
            .header("e2b-sandbox-port", "8000");
        let runtime = create_runtime();
        let response = runtime.send(request.body(Body::empty()).unwrap());
        tokio::time::timeout(WAIT_TIMEOUT, response).await.unwrap().unwrap().status()
    };
    assert_eq!(request_port().await, 200);
    let _quorum_loss = quorum_lock.lock().await;

    std::fs::write(&key_path, &keys[1]).unwrap();
    let pid = Pid::from_raw(child.id().unwrap().cast_signed()).unwrap();
    kill_process(pid, Signal::HUP).unwrap();
    wait_until("the adapter reloads", async || read_log().contains("credentials reloaded")).await;
    for (key, expected_status) in keys.iter().zip([401, 400]) {
        let request = Request::get(format!("http://{address}/v2/sandboxes?limit=invalid"));
        let request = request.header("x-api-key", key).body(Body::empty()).unwrap();
        assert_eq!(create_runtime().send(request).await.unwrap().status(), expected_status);
    }
    assert_eq!(request_port().await, 200);
}

#[tokio::test]
async fn cached_binding_of_a_paused_sandbox_gives_no_answer() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let id = get_id(&sandbox);
    for is_upload in [false, true] {
        let create_routes = |active: Value| {
            let (mut paused, mut resumed) = (active.clone(), active.clone());
            (paused["state"], paused["binding"]) = (json!("idle"), Value::Null);
            let url = active["binding"]["url"].as_str().unwrap();
            resumed["binding"]["url"] = json!(format!("{url}/resumed"));
            let read_count = Arc::new(AtomicUsize::new(0));
            let get_session = async move || {
                if read_count.fetch_add(1, Ordering::SeqCst) == 0 {
                    return Json(active);
                }
                // Exceeds the 2 s after which the adapter reads its cache.
                tokio::time::sleep(std::time::Duration::from_secs(4)).await;
                Json(paused)
            };
            Router::new()
                .route(&format!("/v1/sessions/{id}"), get(get_session))
                .route("/v1/sessions/{id}/resume", post(Json(resumed)))
                .route("/resumed/files", post(async |_: String| ([AGENT_HEADER], "written")))
                .fallback(async |_: String| StatusCode::CONFLICT)
        };
        adapter.mock_cluster(&sandbox, json!({}), create_routes).await;
        adapter.call_agent("GET /health", &sandbox).await.expect_status(204);
        if is_upload {
            let token = sandbox["envdAccessToken"].as_str().unwrap();
            let headers = [("e2b-sandbox-id", id.as_str()), ("x-access-token", token)];
            let reply = adapter.send_request("POST /files", &headers, json!("x".repeat(200_000)));
            assert_eq!(reply.await.expect_status(200), "written");
        } else {
            adapter.call_agent("GET /health", &sandbox).await.expect_error(502, "was not found");
        }
    }
}

#[tokio::test]
async fn confirmation_counts_complete_events_and_precedes_the_next_connect() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let confirmed_uri = Arc::new(std::sync::Mutex::new(String::new()));
    let written_uri = confirmed_uri.clone();
    let confirm = async move |uri: http::Uri| {
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        *written_uri.lock().unwrap() = uri.to_string();
    };
    let connect = async move || ([AGENT_HEADER], confirmed_uri.lock().unwrap().clone());
    // Two frames, and a part of a third.
    const FRAMES: &str = "\0\0\0\0\x02{}\0\0\0\0\x02{}\0\0\0\0\x02{";
    let open_stream = async || {
        let chunks = stream::iter(FRAMES.as_bytes().chunks(3).map(std::io::Result::Ok));
        let path = [("sandplane-confirmation-path", "/confirm")];
        ([AGENT_HEADER], path, Body::from_stream(chunks.chain(stream::pending())))
    };
    let routes = Router::new()
        .route("/open", get(open_stream))
        .route("/confirm", post(confirm))
        .route("/process.Process/Connect", post(connect));
    adapter.mock_cluster(&sandbox, json!({}), |_| routes).await;
    let request = Request::get("/open")
        .header("e2b-sandbox-id", get_id(&sandbox).as_str())
        .header("x-access-token", sandbox["envdAccessToken"].as_str().unwrap());
    let response = adapter.router.clone().oneshot(request.body(Body::empty()).unwrap()).await;
    let (mut chunks, mut byte_count) = (response.unwrap().into_body().into_data_stream(), 0);
    while byte_count < FRAMES.len() {
        byte_count += chunks.next().await.unwrap().unwrap().len();
    }
    assert!(futures::poll!(chunks.next()).is_pending());
    drop(chunks);
    let reply = adapter.call_agent("POST /process.Process/Connect", &sandbox).await;
    assert_eq!(reply.expect_status(200), "/confirm?event_count=2");
}

#[tokio::test]
async fn running_sandbox_of_a_silent_host_is_not_omitted() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let (_host, binding) = adapter.bind_mock_host(&sandbox).await;
    let create_routes =
        |session| Router::new().route("/v1/sessions", get(Json(json!({ "sessions": [session] }))));
    let changes = json!({ "binding": binding, "template": null });
    adapter.mock_cluster(&sandbox, changes, create_routes).await;
    let reply = adapter.call_api("GET /v2/sandboxes?state=running", json!({})).await;
    assert_eq!(get_id(&reply.expect_status(200)[0]), get_id(&sandbox));
}

async fn skip_head(stream: &mut TcpStream) {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap());
    }
}

#[tokio::test]
async fn tunnel_forwards_a_reset_in_either_direction() {
    const UPGRADE: &str = "connection: upgrade\r\nupgrade: tcp\r\n\r\n";
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let (host, binding) = adapter.bind_mock_host(&sandbox).await;
    adapter.mock_cluster(&sandbox, json!({ "binding": binding }), |_| Router::new()).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(listener, adapter.router.clone(), std::future::pending()));
    let token = sandbox["trafficAccessToken"].as_str().unwrap();
    let request = format!(
        "GET / HTTP/1.1\r\nhost: 8000-{}.test\r\ne2b-traffic-access-token: {token}\r\n{UPGRADE}",
        get_id(&sandbox)
    );
    let response = format!("HTTP/1.1 101 OK\r\n{}: 1\r\n{UPGRADE}", AGENT_HEADER.0);

    for sender_index in 0..2 {
        let exchange = async {
            let mut client = TcpStream::connect(address).await.unwrap();
            client.write_all(request.as_bytes()).await.unwrap();
            let mut server = host.accept().await.unwrap().0;
            skip_head(&mut server).await;
            server.write_all(response.as_bytes()).await.unwrap();
            skip_head(&mut client).await;
            let mut ends = vec![client, server];
            let (mut sender, mut receiver) = (ends.remove(sender_index), ends.remove(0));
            sender.write_u8(1).await.unwrap();
            receiver.read_u8().await.unwrap();
            sender.set_zero_linger().unwrap();
            drop(sender);
            receiver.read(&mut [0]).await.map_err(|error| error.kind())
        };
        let result = tokio::time::timeout(WAIT_TIMEOUT, exchange).await.unwrap();
        assert_eq!(result, Err(std::io::ErrorKind::ConnectionReset));
    }
}

#[tokio::test]
async fn idempotency_key_outlives_a_rotation_of_the_api_key() {
    let mut adapter = Adapter::start().await;
    let create = async |adapter: &Adapter, key, timeout: u64| {
        let headers = [("x-api-key", adapter.api_key.as_str()), ("idempotency-key", key)];
        let options = json!({ "templateID": "base", "timeout": timeout });
        adapter.send_request("POST /v2/sandboxes", &headers, options).await
    };
    let id = get_id(&create(&adapter, "key", 600).await.expect_status(201));

    // The release 9804ebf derived the id from the API key.
    let signing_key = blake3::derive_key("sandplane e2b token v1", adapter.api_key.as_bytes());
    let old_id = format!("s-{:.32}", blake3::keyed_hash(&signing_key, b"id/old").to_string());
    adapter
        .cluster
        .client
        .create_session(&CreateSession::new(old_id.parse().unwrap()))
        .await
        .unwrap();
    create(&adapter, "old", 600).await.expect_error(412, &old_id);

    let api_token = adapter.cluster.get_description().api_token;
    adapter.api_key = api_token.expose_secret().to_owned();
    let config = ClientConfig { api_token, ..create_adapter_config(&adapter.cluster) };
    adapter.router =
        sandplane_e2b::create_router(create_runtime(), config, "test".into(), Default::default())
            .unwrap();
    assert_eq!(get_id(&create(&adapter, "key", 600).await.expect_status(201)), id);
    create(&adapter, "key", 601).await.expect_error(412, "other options");
}

#[tokio::test]
async fn input_stream_pauses_for_longer_than_the_client_timeout() {
    const MESSAGE: &[u8] = b"\0\0\0\0\x02{}";
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let (chunk_sender, mut received_chunks) = mpsc::channel(1);
    let read_input = async move |body: Body| {
        let mut chunks = body.into_data_stream();
        while let Some(chunk) = chunks.next().await {
            chunk_sender.send(chunk.unwrap()).await.unwrap();
        }
        [AGENT_HEADER]
    };
    let routes = |session: Value| {
        Router::new()
            .route("/process.Process/StreamInput", post(read_input))
            .route("/v1/sessions/{id}/resume", post(Json(session)))
    };
    adapter.mock_cluster(&sandbox, json!({}), routes).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    // The request is in the socket before the server starts, so only the pause can time out.
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let head = format!(
        "POST /process.Process/StreamInput HTTP/1.1\r\ne2b-sandbox-id: {}\r\nx-access-token: {}\r\n\
         transfer-encoding: chunked\r\n\r\n",
        get_id(&sandbox),
        sandbox["envdAccessToken"].as_str().unwrap()
    );
    let chunk = [b"7\r\n", MESSAGE, b"\r\n"].concat();
    client.write_all(&[head.as_bytes(), &chunk].concat()).await.unwrap();
    let options = ServerOptions { client_timeout: Duration::from_secs(3), ..Default::default() };
    tokio::spawn(serve_with_options(
        listener,
        adapter.router.clone(),
        options,
        std::future::pending(),
    ));

    let mut read_chunk =
        async || tokio::time::timeout(WAIT_TIMEOUT, received_chunks.recv()).await.unwrap().unwrap();
    assert_eq!(read_chunk().await, MESSAGE);
    for _ in 0..2 {
        assert!(read_chunk().await.ends_with(br#"{"keepalive":{}}"#));
    }
    client.write_all(&[&chunk[..], b"0\r\n\r\n"].concat()).await.unwrap();
    while !read_chunk().await.ends_with(MESSAGE) {}
    let mut status_line = [0; 12];
    client.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200");
}

#[tokio::test]
async fn answers_of_a_vm_end_once_the_adapter_has_seen_its_rollback() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let templates = json!({ "templates": adapter.cluster.client.list_templates().await.unwrap() });
    let (arrival, release) = (Arc::new(Notify::new()), Arc::new(Semaphore::new(0)));
    let routes = |mut session: Value| {
        let (arrival, release) = (arrival.clone(), release.clone());
        let read_data =
            async move { release.acquire().await.map(|_| "stale").map_err(|_| "closed") }.shared();
        let late_body = read_data.clone();
        let send_body_late = async || ([AGENT_HEADER], Body::from_stream(stream::once(late_body)));
        let send_head_late = async move || {
            arrival.notify_one();
            ([AGENT_HEADER], read_data.await)
        };
        (session["epoch"], session["rollback_count"]) = (json!(1000), json!(1));
        Router::new()
            .route("/v1/templates", get(Json(templates)))
            .route("/late-body", get(send_body_late))
            .route("/late-head", get(send_head_late))
            .route("/v1/sessions/{id}/resume", post(Json(session)))
    };
    adapter.mock_cluster(&sandbox, json!({}), routes).await;
    let request = Request::get("/late-body")
        .header("e2b-sandbox-id", get_id(&sandbox).as_str())
        .header("x-access-token", sandbox["envdAccessToken"].as_str().unwrap());
    let response = adapter.router.clone().oneshot(request.body(Body::empty()).unwrap()).await;
    let observe_rollback = async {
        arrival.notified().await;
        assert!(adapter.call_sandbox("POST", &sandbox, "/connect").await.status < 300);
        release.add_permits(1);
    };
    let (reply, ()) =
        tokio::join!(adapter.call_agent("GET /late-head", &sandbox), observe_rollback);
    reply.expect_error(502, "a rollback has replaced the VM");
    read_body(response.unwrap().into_body(), MIB).await.unwrap_err();
}

#[tokio::test]
async fn download_declares_its_length_only_to_an_http_1_0_caller() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let send_file = async || {
        let body = Body::from_stream(stream::iter([std::io::Result::Ok("data")]));
        ([AGENT_HEADER, ("sandplane-file-size", "4")], body)
    };
    adapter
        .mock_cluster(&sandbox, json!({}), |_| Router::new().route("/files", get(send_file)))
        .await;
    for (version, expected) in [(http::Version::HTTP_10, Some("4")), (http::Version::HTTP_11, None)]
    {
        let request = Request::get("/files")
            .version(version)
            .header("e2b-sandbox-id", get_id(&sandbox).as_str())
            .header("x-access-token", sandbox["envdAccessToken"].as_str().unwrap());
        let response = adapter.router.clone().oneshot(request.body(Body::empty()).unwrap()).await;
        let headers = response.unwrap().into_parts().0.headers;
        assert_eq!(headers.get("content-length").map(|it| it.to_str().unwrap()), expected);
    }
}

#[tokio::test]
async fn command_stream_for_an_http_1_0_caller_disables_proxy_buffering() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let send_events = async || [AGENT_HEADER, ("content-type", "application/connect+json")];
    let routes = |_| Router::new().route("/process.Process/Start", post(send_events));
    adapter.mock_cluster(&sandbox, json!({}), routes).await;
    let request = Request::post("/process.Process/Start")
        .version(http::Version::HTTP_10)
        .header("e2b-sandbox-id", get_id(&sandbox).as_str())
        .header("x-access-token", sandbox["envdAccessToken"].as_str().unwrap());
    let response = adapter.router.clone().oneshot(request.body(Body::empty()).unwrap()).await;
    assert_eq!(response.unwrap().headers()["x-accel-buffering"], "no");
}

#[tokio::test]
async fn port_response_for_http_1_0_over_tls_has_a_length_or_is_refused() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let send_chunks = async |axum::extract::Path(chunk_count): axum::extract::Path<usize>| {
        let chunks = stream::repeat_with(|| std::io::Result::Ok(vec![0; 1 << 16]));
        ([AGENT_HEADER], Body::from_stream(chunks.take(chunk_count)))
    };
    let routes = |_| Router::new().route("/ports/8000/{chunk_count}", get(send_chunks));
    adapter.mock_cluster(&sandbox, json!({}), routes).await;
    for (version, is_tls, chunk_count, expected) in [
        (http::Version::HTTP_10, true, 16, (200, true)),
        (http::Version::HTTP_10, true, 17, (502, true)),
        (http::Version::HTTP_10, false, 17, (200, false)),
        (http::Version::HTTP_11, true, 17, (200, false)),
    ] {
        let mut request = Request::get(format!("/{chunk_count}"))
            .version(version)
            .header("host", format!("8000-{}.test", get_id(&sandbox)))
            .header("e2b-traffic-access-token", sandbox["trafficAccessToken"].as_str().unwrap());
        if is_tls {
            request = request.extension(sandplane_runtime::TlsConnection);
        }
        let response = adapter.router.clone().oneshot(request.body(Body::empty()).unwrap()).await;
        let response = response.unwrap();
        let has_length = response.headers().contains_key("content-length");
        assert_eq!((response.status().as_u16(), has_length), expected, "{version:?} {is_tls}");
    }
}

#[tokio::test]
async fn small_upload_without_a_length_is_sent_again_after_a_refusal() {
    let mut adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let attempt_count = Arc::new(AtomicUsize::new(0));
    let echo_upload = async move |text: String| match attempt_count.fetch_add(1, Ordering::SeqCst) {
        0 => Err(StatusCode::CONFLICT),
        _ => Ok(([AGENT_HEADER], text)),
    };
    let routes = |session: Value| {
        Router::new()
            .route("/files", post(echo_upload))
            .route("/v1/sessions/{id}/resume", post(Json(session)))
    };
    adapter.mock_cluster(&sandbox, json!({}), routes).await;
    for chunk_count in [2, 20_000] {
        let chunks = stream::repeat("data").take(chunk_count).map(std::io::Result::Ok);
        let request = Request::post("/files")
            .header("e2b-sandbox-id", get_id(&sandbox).as_str())
            .header("x-access-token", sandbox["envdAccessToken"].as_str().unwrap())
            .header("transfer-encoding", "chunked");
        let response =
            adapter.router.clone().oneshot(request.body(Body::from_stream(chunks)).unwrap()).await;
        let body = read_body(response.unwrap().into_body(), MIB).await.unwrap();
        assert!(body == "data".repeat(chunk_count), "{:.200}", String::from_utf8_lossy(&body));
    }
}

#[tokio::test]
async fn interrupted_create_is_listed_after_its_timeout_and_can_be_killed() {
    let adapter = Adapter::start().await;
    let headers = [("x-api-key", adapter.api_key.as_str()), ("idempotency-key", "key")];
    // A stand-in VM has no guest agent, so the environment is never set.
    let options = json!({
        "templateID": "base", "envVars": { "A": "b" }, "timeout": 1, "metadata": { "task": "a" },
    });
    adapter.send_request("POST /v2/sandboxes", &headers, options).await.expect_status(502);
    let list_sandboxes = async |query: &str| {
        adapter.call_api(&format!("GET /v2/sandboxes?{query}"), json!({})).await.expect_status(200)
    };
    wait_until("the sandbox is listed", async || list_sandboxes("").await != json!([])).await;
    let sandbox = list_sandboxes("").await[0].take();
    assert_eq!(sandbox["metadata"], json!({ "e2b.incomplete": "true" }));
    assert_eq!(list_sandboxes("metadata=task%3Da").await, json!([]));
    adapter.call_sandbox("DELETE", &sandbox, "").await.expect_status(204);
    assert_eq!(list_sandboxes("").await, json!([]));
}

#[tokio::test]
async fn evicting_sandbox_of_a_stopped_host_is_not_reported_as_running() {
    let adapter = Adapter::start().await;
    let sandbox = adapter.create_sandbox(json!({})).await;
    let (id, client) = (get_id(&sandbox), &adapter.cluster.client);
    let session = client.get_session(&id).await.unwrap();
    let host = session.host.unwrap();
    adapter.cluster.pause_node(host.as_str()).unwrap();
    let session = client.evict_session(&id, session.epoch).await.unwrap();
    let replies = futures::join!(
        adapter.call_sandbox("GET", &sandbox, ""),
        adapter.call_agent("GET /health", &sandbox),
    );
    adapter.cluster.continue_node(host.as_str()).unwrap();
    assert_eq!(session.state, SessionState::Evicting);
    assert!(matches!(replies.0.status, 412 | 502), "{:?}", replies.0);
    // The SDKs' `is_running` reads 502 as `false`.
    assert!(matches!(replies.1.status, 412 | 503), "{:?}", replies.1);
    let probe = Request::get(format!("{}/healthz", session.host_url.unwrap()));
    create_runtime().send(probe.body(Body::empty()).unwrap()).await.unwrap();
}

#[tokio::test]
async fn keys_of_tenants_open_only_their_own_sandboxes_and_snapshots() {
    let mut adapter = Adapter::start().await;
    let cluster = &adapter.cluster;
    let [north, south] = [("north", "--max-sessions 1"), ("south", "")].map(|(name, flags)| {
        format!("e2b_{}", crate::tenants::create_tenant(cluster, name, flags).expose_secret())
    });
    let options = json!({ "templateID": "base" });
    let create = async |adapter: &Adapter, key: &str, idempotency_key: &str| {
        let headers = [("x-api-key", key), ("idempotency-key", idempotency_key)];
        adapter.send_request("POST /sandboxes", &headers, options.clone()).await
    };
    create(&adapter, &north, "same").await.expect_error(401, "--gateway-key-file");
    let gateway_key = cluster.run_cli("tenant create-key default --gateway").expect_text();
    let state =
        sandplane_e2b::AdapterState::default().with_gateway_key(gateway_key.trim().parse().ok());
    let config = create_adapter_config(cluster);
    adapter.router =
        sandplane_e2b::create_router(create_runtime(), config, "test".into(), state).unwrap();

    let call = async |key: &str, line: String, body: Value| {
        adapter.send_request(&line, &[("x-api-key", key)], body).await
    };
    let sandbox = create(&adapter, &north, "same").await.expect_status(201);
    let id = get_id(&sandbox);
    assert_eq!(get_id(&create(&adapter, &north, "same").await.expect_status(201)), id);
    create(&adapter, &north, "other").await.expect_error(429, "quota of 1 sessions");
    adapter.call_agent("GET /health", &sandbox).await.expect_status(204);
    call(&north, format!("POST /sandboxes/{id}/snapshots"), json!({ "name": "saved" }))
        .await
        .expect_status(201);
    for key in [&south, &adapter.api_key] {
        let mut own = create(&adapter, key, "same").await.expect_status(201);
        let list = call(key, "GET /v2/sandboxes".into(), json!({})).await.expect_status(200);
        assert_eq!(Vec::from_iter(list.as_array().unwrap().iter().map(get_id)), [get_id(&own)]);
        for (method, suffix) in [
            ("GET", ""),
            ("POST", "/connect"),
            ("POST", "/pause"),
            ("POST", "/fork"),
            ("POST", "/snapshots"),
            ("DELETE", ""),
        ] {
            call(key, format!("{method} /sandboxes/{id}{suffix}"), json!({}))
                .await
                .expect_status(404);
        }
        call(key, "POST /sandboxes".into(), json!({ "templateID": "saved" }))
            .await
            .expect_status(404);
        assert_eq!(
            call(key, "GET /snapshots".into(), json!({})).await.expect_status(200),
            json!([])
        );
        // Both sessions have the same id in their tenants.
        own["sandboxID"] = sandbox["sandboxID"].clone();
        adapter.call_agent("GET /health", &own).await.expect_status(401);
    }
    let line = format!("GET /snapshots?sandboxID={id}");
    assert_eq!(
        call(&north, line, json!({})).await.expect_status(200)[0]["snapshotID"],
        "saved:default"
    );
    call(&north, format!("DELETE /sandboxes/{id}"), json!({})).await.expect_status(204);
    let arguments =
        "template build own --tenant north --disk-image image --memory 1MiB --disk 2MiB";
    adapter.cluster.run_cli(arguments).expect_text();
    for (key, line, body, expected_status) in [
        (&north, "POST /templates/tags", json!({ "target": "own", "tags": ["a", "b"] }), 201),
        (&south, "POST /templates/tags", json!({ "target": "own", "tags": ["c"] }), 404),
        (&north, "POST /templates/tags", json!({ "target": "base", "tags": ["a"] }), 403),
        (&north, "DELETE /templates/tags", json!({ "name": "own", "tags": ["a"] }), 204),
        (&north, "GET /templates/aliases/own:a", json!({}), 404),
        (&south, "DELETE /templates/own", json!({}), 404),
        (&north, "GET /templates/aliases/own:b", json!({}), 200),
        (&north, "DELETE /templates/own", json!({}), 204),
        (&north, "GET /templates/aliases/own:b", json!({}), 404),
    ] {
        let reply = call(key, line.into(), body).await;
        assert_eq!(reply.status, expected_status, "{line}: {}", reply.body);
    }
    let keys = adapter.cluster.run_cli("tenant list-keys north --json").expect_json();
    let hash = keys["keys"][0]["hash"].as_str().unwrap();
    adapter.cluster.run_cli(&format!("tenant revoke-key north {hash}")).expect_text();
    call(&north, "GET /v2/sandboxes".into(), json!({})).await.expect_status(401);
}

#[tokio::test]
async fn revocation_ends_the_tokens_and_signed_urls_of_its_key_and_no_other() {
    use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
    use sha2::{Digest, Sha256};

    let mut adapter = Adapter::start().await;
    let create_key = |cluster: &TestCluster, arguments: &str| {
        cluster.run_cli(&format!("tenant create-key {arguments} --json")).expect_json()
    };
    adapter.cluster.run_cli("tenant create north").expect_text();
    let gateway_key = create_key(&adapter.cluster, "default --gateway");
    let restart_adapter = |adapter: &mut Adapter| {
        let state = sandplane_e2b::AdapterState::default()
            .with_gateway_key(gateway_key["secret"].as_str().unwrap().parse().ok());
        let config = create_adapter_config(&adapter.cluster);
        adapter.router =
            sandplane_e2b::create_router(create_runtime(), config, "test".into(), state).unwrap();
    };
    let format_signed_line = |token: &str| {
        let signature = BASE64_STANDARD_NO_PAD.encode(Sha256::digest(format!("a:read::{token}")));
        format!("GET /files?path=a&signature=v1_{}", signature.replace('+', "%2B"))
    };
    // A stand-in has neither files nor ports, so only the status 401 tells a refusal.
    let list_refusals = async |adapter: &Adapter, sandbox: &Value| {
        let [id, token, traffic_token] = ["sandboxID", "envdAccessToken", "trafficAccessToken"]
            .map(|field| sandbox[field].as_str().unwrap());
        let signed_line = format_signed_line(token);
        let (target, port) = (("e2b-sandbox-id", id), ("e2b-sandbox-port", "80"));
        let mut refusals = Vec::new();
        for (line, headers) in [
            (signed_line.as_str(), &[target][..]),
            (&signed_line, &[]),
            ("GET /health", &[target, ("x-access-token", token)]),
            ("GET /files?path=a", &[target, ("x-access-token", token)]),
            ("GET /", &[target, port, ("e2b-traffic-access-token", traffic_token)]),
        ] {
            refusals.push(adapter.send_request(line, headers, json!({})).await.status == 401);
        }
        refusals
    };
    for tenant in ["north", "default"] {
        restart_adapter(&mut adapter);
        let keys = [(); 2].map(|()| create_key(&adapter.cluster, tenant));
        let call = async |key: &Value, line: &str, body: Value| {
            let key = format!("e2b_{}", key["secret"].as_str().unwrap());
            adapter.send_request(line, &[("x-api-key", &key)], body).await
        };
        let options = json!({ "templateID": "base", "timeout": 86_400 });
        let created = call(&keys[0], "POST /sandboxes", options).await.expect_status(201);
        let line = format!("POST /sandboxes/{}/connect", get_id(&created));
        let connected = call(&keys[1], &line, json!({})).await.expect_status(200);
        assert_eq!(list_refusals(&adapter, &created).await, [false; 5]);
        // This adapter has served the sandbox only for the other key, which has not signed the URL.
        restart_adapter(&mut adapter);
        assert_eq!(list_refusals(&adapter, &connected).await, [false; 5]);
        let token = created["envdAccessToken"].as_str().unwrap();
        let response = adapter.send_request(&format_signed_line(token), &[], json!({})).await;
        assert_ne!(response.status, 401);
        let hashes = keys.each_ref().map(|key| key["key"]["hash"].as_str().unwrap());
        adapter.cluster.run_cli(&format!("tenant revoke-key {tenant} {}", hashes[0])).expect_text();
        for _ in 0..2 {
            assert_eq!(list_refusals(&adapter, &created).await, [true; 5]);
            assert_eq!(list_refusals(&adapter, &connected).await, [false; 5]);
            restart_adapter(&mut adapter);
        }
        // The token cannot be made to name the other key, or none.
        for replacement in [hashes[1], ""] {
            let altered =
                serde_json::from_str(&created.to_string().replace(hashes[0], replacement));
            assert_eq!(list_refusals(&adapter, &altered.unwrap()).await, [true; 5]);
        }
    }
}
