//! More requests and connections than a node admits.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use futures::future::join_all;
use sandplane_client::Device;
use sandplane_lifecycle::SessionState;
use sandplane_protocol::api::CreateSession;
use sandplane_protocol::json::read_body;
use sandplane_runtime::Body;
use sandplane_runtime_tokio::create_runtime;

use crate::support::{
    MIB, REPLICA_IDS, SECOND, Sandbox, TestCluster, WAIT_TIMEOUT, send_request, wait_until,
};

/// Sends the head of a request whose body never arrives. Returns once the node waits for the body,
/// and so has admitted the request.
fn open_request(url: &str, method: &str, path: &str, token: &str) -> TcpStream {
    let uri: http::Uri = format!("{url}{path}").parse().unwrap();
    let (address, target) = (uri.authority().unwrap(), uri.path_and_query().unwrap());
    let mut stream = TcpStream::connect(address.as_str()).unwrap();
    stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    let headers = "content-type: application/json\r\ncontent-length: 10\r\nexpect: 100-continue";
    let head = format!("{method} {target} HTTP/1.1\r\nauthorization: Bearer {token}\r\n{headers}");
    write!(stream, "{head}\r\n\r\n").unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 100");
    stream
}

async fn assert_overloaded(url: &str, request_line: &str, token: &str, expected_cause: &str) {
    let response = send_request(url, request_line, Some(token), "").await;
    let body = String::from_utf8_lossy(response.body());
    assert_eq!(response.status(), 429, "{body}");
    assert!(response.headers().contains_key("retry-after") && body.contains(expected_cause));
}

fn get_binding(sandbox: &Sandbox) -> (&str, &str) {
    let binding = sandbox.session.binding.as_ref().unwrap();
    (&binding.url, binding.token.expose_secret())
}

#[tokio::test]
async fn nodes_at_their_request_limits_answer_429_and_keep_leases_and_evictions_going() {
    let cluster = TestCluster::start_with(|options| {
        (options.host_count, options.timeouts.lease_duration) = (1, 4 * SECOND);
        options.coordinator_settings.insert("max_requests".into(), 4.into());
        options.host_settings.insert("max_requests".into(), 4.into());
    })
    .await;
    let mut sandboxes = Vec::new();
    for index in 0..5 {
        sandboxes.push(Sandbox::create(&cluster.client, &format!("busy-{index}")).await);
    }
    let mut open_requests = Vec::new();
    for (url, token) in sandboxes[..4].iter().map(get_binding) {
        // The previous response can reach the client before its permit is released.
        cluster.client.list_hosts().await.unwrap();
        open_requests.push(open_request(url, "PUT", "/memory?offset=0", token));
        assert_overloaded(url, "GET /status", token, "to this VM").await;
    }
    let (url, token) = get_binding(&sandboxes[4]);
    assert_overloaded(url, "GET /status", token, "on this host").await;

    cluster.pause_node("store").unwrap();
    sandboxes[4].start_eviction().await;
    let description = cluster.get_description();
    let token = description.api_token.expose_secret();
    for node in &description.coordinators {
        // Each class refuses at its own limit, and not before, while the earlier ones are full.
        for (path, limit, cause) in [
            ("/v1/templates", 1, "operator requests"),
            ("/v1/sessions", 1, "session requests"),
            ("/v1/sessions/busy-0/resume", 2, "resumes"),
        ] {
            open_requests.extend((0..limit).map(|_| open_request(&node.url, "POST", path, token)));
            assert_overloaded(&node.url, &format!("POST {path}"), token, cause).await;
        }
        assert_overloaded(&node.url, "GET /v1/hosts", token, "operator requests").await;
    }
    cluster.continue_node("store").unwrap();
    wait_until("the eviction is recorded and its VM destroyed", async || {
        cluster.list_vm_pids(&sandboxes[4].get_host()).len() == 4
    })
    .await;
    tokio::time::sleep(5 * SECOND).await;

    drop(open_requests);
    assert!(!cluster.read_log("host-1").contains("lease expired"));
    assert_eq!(sandboxes[4].fetch_session().await.state, SessionState::Idle);
    for sandbox in &sandboxes {
        sandbox.verify().await;
    }
}

#[tokio::test]
async fn idle_connections_beyond_the_open_file_limit_do_not_lock_out_a_node() {
    let cluster = TestCluster::start().await;
    let sandbox = Sandbox::create(&cluster.client, "reachable").await;
    let node = cluster.get_node("1").unwrap();
    cluster.terminate_node("1").await.unwrap();
    let mut command = std::process::Command::new("sh");
    command.args(["-c", r#"ulimit -n 200 && exec "$@""#, "sh"]).args(&node.argv);
    let mut replica = command.stderr(std::process::Stdio::null()).spawn().unwrap();
    cluster.wait_for_node("1").await.unwrap();

    let address = node.url.strip_prefix("http://").unwrap();
    let _connections = [(); 400].map(|()| TcpStream::connect(address).unwrap());
    // The quorum now needs replica 1, and a restarted replica has no open connection to it.
    cluster.terminate_node("2").await.unwrap();
    cluster.restart_and_wait("2").await;
    cluster.kill_node("3").await.unwrap();
    sandbox.evict().await;
    sandbox.verify().await;
    replica.kill().unwrap();
    replica.wait().unwrap();
}

/// Sends requests on `connection_count` connections for `duration`, ignoring `Retry-After`.
/// Returns the number of responses of each status; 0 stands for a failed connection.
async fn flood_node(
    (url, token): (String, String),
    connection_count: usize,
    duration: Duration,
) -> BTreeMap<u16, u64> {
    let (runtime, start_time) = (create_runtime(), Instant::now());
    let send_requests = |_| {
        let (runtime, url, token) = (runtime.clone(), url.clone(), token.clone());
        tokio::spawn(async move {
            let mut statuses = Vec::new();
            while start_time.elapsed() < duration {
                let request =
                    http::Request::get(&url).header("authorization", format!("Bearer {token}"));
                let response = runtime.send(request.body(Body::empty()).unwrap()).await;
                statuses.push(response.as_ref().map_or(0, |it| it.status().as_u16()));
                if let Ok(response) = response {
                    read_body(response.into_body(), usize::MAX).await.ok();
                }
            }
            statuses
        })
    };
    let mut counts = BTreeMap::new();
    for statuses in join_all((0..connection_count).map(send_requests)).await {
        statuses.unwrap().into_iter().for_each(|status| *counts.entry(status).or_default() += 1);
    }
    counts
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement that saturates the CPUs and needs 12,000 descriptors"]
async fn flood_causes_no_election_and_no_suspect_host() {
    let cluster = TestCluster::start_with(|it| it.timeouts.suspect_timeout = 2 * SECOND).await;
    let client = &cluster.client;
    for index in 0..50 {
        let metadata = Some((0..400).map(|key| (key.to_string(), "value".to_owned())).collect());
        let request =
            CreateSession { metadata, ..Sandbox::create_request(&format!("row-{index}")) };
        client.create_session(&request).await.unwrap();
        client.delete_session(&request.id, None).await.unwrap();
    }
    let target = Sandbox::create(client, "target").await;
    let mut uploader = Sandbox::create(client, "uploader").await;
    uploader.evict().await;
    uploader.resume(Some(&target.get_host())).await;
    let read_terms =
        async || join_all(REPLICA_IDS.map(|id| cluster.read_metric(id, "replica_term"))).await;
    let terms = read_terms().await;

    let description = cluster.get_description();
    let api_token = description.api_token.expose_secret();
    let urls = description.coordinators.iter().map(|it| format!("{}/v1/sessions", it.url));
    let mut targets: Vec<_> = urls.map(|url| (url, api_token.to_owned())).collect();
    let (url, token) = get_binding(&target);
    targets.push((format!("{url}/memory?offset=0&length=65536"), token.to_owned()));
    let floods = join_all(targets.into_iter().map(|target| flood_node(target, 2500, 15 * SECOND)));
    let upload = async {
        uploader.write(Device::Disk, 0, 16 * MIB).await;
        uploader.checkpoint().await;
    };
    let (counts, ()) = tokio::join!(floods, upload);
    let silence_count: usize =
        REPLICA_IDS.map(|id| cluster.read_log(id).matches("host is silent").count()).iter().sum();
    let new_terms = read_terms().await;
    println!("responses {counts:?}, terms {terms:?} to {new_terms:?}, silences {silence_count}");
    assert_eq!((new_terms, silence_count), (terms, 0));
}

#[tokio::test]
async fn unread_guest_response_counts_against_the_limit_and_a_refusal_wakes_no_session() {
    let cluster = TestCluster::start_with(|options| {
        options.coordinator_settings.insert("max_requests".into(), 2.into());
    })
    .await;
    let idle = Sandbox::create(&cluster.client, "idle").await;
    idle.evict().await;
    cluster.client.create_session(&CreateSession::new("large".parse().unwrap())).await.unwrap();
    let description = cluster.get_description();
    let (url, token) = (&description.coordinators[0].url, &description.api_token);
    let uri = format!("{url}/v1/sessions/large/guest/disk?offset=0&length={}", 64 * MIB);
    let mut download = None;
    wait_until("the download is admitted", async || {
        let request = http::Request::get(&uri).header("authorization", token.to_header_value());
        download = create_runtime().send(request.body(Body::empty()).unwrap()).await.ok();
        download.as_ref().is_some_and(|response| response.status() == 200)
    })
    .await;

    let (request_line, token) = ("GET /v1/sessions/idle/guest/status", token.expose_secret());
    assert_overloaded(url, request_line, token, "guest requests").await;
    assert_eq!(idle.fetch_session().await.state, SessionState::Idle);
    drop(download);
    wait_until("the permit is released", async || {
        send_request(url, request_line, Some(token), "").await.status() == 200
    })
    .await;
}
