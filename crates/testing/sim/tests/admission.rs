//! A replica's limits on open requests.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use sandplane_client::{Client, ClientConfig, Device};
use sandplane_lifecycle::{PriorityClass, SessionId, SessionState};
use sandplane_protocol::api::{CreateSession, ResumeSession};
use sandplane_runtime::Body;
use sandplane_sim::{Cluster, ClusterConfig, ClusterSimulation, Node, RunOptions};

const SECOND: Duration = Duration::from_secs(1);
const MAX_REQUESTS: usize = 8;

/// Creates a session with an unsaved write on host `host_number`.
async fn create_session(cluster: &Cluster, name: &str, host_number: usize) -> SessionId {
    let client = cluster.create_client(cluster.client_runtime());
    let id: SessionId = name.parse().unwrap();
    let size = Some(1 << 20);
    let request =
        CreateSession { memory_bytes: size, disk_bytes: size, ..CreateSession::new(id.clone()) };
    client.create_session(&request).await.unwrap();
    evict_session(cluster, &id).await;
    let host = Some(cluster.get_host_id(host_number));
    let request = ResumeSession { host, ..ResumeSession::default() };
    let binding = client.resume_session(&id, &request).await.unwrap().binding.unwrap();
    client.open_bound_guest(&binding).write(Device::Disk, 0, "unsaved".into()).await.unwrap();
    id
}

async fn evict_session(cluster: &Cluster, id: &SessionId) {
    let client = cluster.create_client(cluster.client_runtime());
    client.evict_session(id, client.get_session(id).await.unwrap().epoch).await.unwrap();
    client.wait_for_session_state(id, SessionState::Idle).await.unwrap();
}

/// Returns the longest of two resumes at a replica at which `waiter_count` resumes wait for a drain,
/// up to 10 s.
fn measure_unrelated_resume(waiter_count: usize, planted_bug: Option<&str>) -> Duration {
    let config =
        ClusterConfig { host_count: 2, max_requests: MAX_REQUESTS, ..ClusterConfig::default() };
    let options = RunOptions { planted_bug: planted_bug.map(Into::into), ..RunOptions::default() };
    let mut latency = Duration::MAX;
    let report = ClusterSimulation::new(0, config, &options).unwrap().run(async |cluster| {
        cluster.wait_until_ready(60 * SECOND).await;
        let (world, runtime) = (cluster.world(), cluster.client_runtime());
        let config = cluster.create_client_config();
        let coordinator_urls = config.coordinator_urls[..1].to_vec();
        let client =
            Client::new(runtime.clone(), ClientConfig { coordinator_urls, ..config }).unwrap();
        let mut unrelated_ids = Vec::new();
        for name in ["unrelated", "later"] {
            let id = create_session(cluster, name, 2).await;
            evict_session(cluster, &id).await;
            unrelated_ids.push(id);
        }
        let mut drained_ids = Vec::new();
        for index in 0..waiter_count {
            drained_ids.push(create_session(cluster, &format!("drained-{index}"), 1).await);
        }
        let machine = cluster.get_machine(Node::Host(1));
        cluster.store().set_blocked(machine, true);
        let host = client.list_hosts().await.unwrap().remove(0);
        client.drain_host(&host.id, host.generation).await.unwrap();

        // No resume can return to a VM that has exited during its upload.
        let vms = cluster.get_vms(1);
        world.sleep(SECOND).await;
        vms.get_vms().iter().for_each(|vm| vms.crash_vm(vm.key()));
        let mut waiters = Vec::new();
        for id in drained_ids {
            let client = client.clone();
            let resume = async move { client.resume_session(&id, &Default::default()).await };
            waiters.push(runtime.spawn(resume));
            world.sleep(SECOND / 20).await;
        }
        // At the first resume some clients are between two attempts. At the second all are waiting.
        latency = Duration::ZERO;
        for (id, delay) in unrelated_ids.iter().zip([2 * SECOND, 8 * SECOND]) {
            world.sleep(delay).await;
            let (start_time, request) = (world.now(), ResumeSession::default());
            let resume = runtime.timeout(10 * SECOND, client.resume_session(id, &request));
            drop(resume.await.map(Result::unwrap));
            latency = latency.max(world.now() - start_time);
        }

        // A refused request is repeated by its client, so none fails.
        cluster.store().set_blocked(machine, false);
        for session in try_join_all(waiters).await.unwrap() {
            assert_eq!(session.host, Some(cluster.get_host_id(2)));
        }
    });
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    latency
}

#[test]
fn resumes_that_wait_for_a_drain_delay_no_other_resume() {
    for waiter_count in [MAX_REQUESTS - 1, 3 * MAX_REQUESTS] {
        let latency = measure_unrelated_resume(waiter_count, None);
        assert!(latency < SECOND / 5, "{latency:?} with {waiter_count} waiting resumes");
    }
    let latency = measure_unrelated_resume(MAX_REQUESTS, Some("waiting_request_keeps_permit"));
    assert!(latency > SECOND, "{latency:?} with the planted bug");
}

/// Resumes each of `ids` in turn through one replica while the store is down. Returns each status, and
/// the session's state at that time.
fn send_resumes_during_outage(ids: &[String]) -> Vec<(u16, SessionState)> {
    let config = ClusterConfig {
        host_count: 2,
        max_requests: MAX_REQUESTS,
        cache_bytes: 0,
        ..ClusterConfig::default()
    };
    let simulation = ClusterSimulation::new(0, config, &RunOptions::default()).unwrap();
    let mut results = Vec::new();
    let report = simulation.run(async |cluster| {
        cluster.wait_until_ready(60 * SECOND).await;
        create_session(cluster, "active", 1).await;
        for index in 0..2 * MAX_REQUESTS {
            evict_session(cluster, &create_session(cluster, &format!("s{index}"), 1).await).await;
        }
        let ids: Vec<SessionId> = ids.iter().map(|id| id.parse().unwrap()).collect();
        let (world, runtime) = (cluster.world(), cluster.client_runtime());
        let config = cluster.create_client_config();
        let send_resume = async |(index, id): (usize, &SessionId)| {
            world.sleep(SECOND / 50 * index as u32).await;
            let url = format!("{}/v1/sessions/{id}/resume", config.coordinator_urls[0]);
            let request = http::Request::post(url)
                .header("authorization", config.api_token.to_header_value())
                .body(Body::from("{}"));
            let status = runtime.send(request.unwrap()).await.unwrap().status().as_u16();
            (status, cluster.read_committed_state(|it| it.get_session(id).unwrap().state()))
        };
        cluster.store().set_available(false);
        let end_outage = async {
            world.sleep(SECOND).await;
            cluster.store().set_available(true);
        };
        (results, ()) =
            futures::join!(join_all(ids.iter().enumerate().map(send_resume)), end_outage);
    });
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    results
}

#[test]
fn resumes_beyond_the_limit_get_429_and_apply_nothing() {
    let mut ids: Vec<_> = (0..2 * MAX_REQUESTS).map(|index| format!("s{index}")).collect();
    ids.push("active".to_owned());
    let mut expected = vec![(200, SessionState::Active); MAX_REQUESTS];
    expected.extend([(429, SessionState::Idle); MAX_REQUESTS]);
    expected.push((200, SessionState::Active));
    assert_eq!(send_resumes_during_outage(&ids), expected);
}

#[test]
fn admitted_duplicates_are_answered_and_exclude_no_other_resume() {
    let mut ids = vec!["s0".to_owned(); MAX_REQUESTS];
    ids.extend((1..MAX_REQUESTS).map(|index| format!("s{index}")));
    assert_eq!(send_resumes_during_outage(&ids), vec![(200, SessionState::Active); ids.len()]);
}

#[test]
fn batch_creates_leave_half_of_the_waiting_slots_to_interactive_ones() {
    let config = ClusterConfig { max_requests: MAX_REQUESTS, ..ClusterConfig::default() };
    let simulation = ClusterSimulation::new(0, config, &RunOptions::default()).unwrap();
    let report = simulation.run(async |cluster| {
        cluster.wait_until_ready(60 * SECOND).await;
        create_session(cluster, "first", 1).await;
        let (runtime, config) = (cluster.client_runtime(), cluster.create_client_config());
        // Every create now waits for the archive.
        let set_blocked = |is_blocked| {
            for replica in cluster.list_replicas() {
                cluster.store().set_blocked(cluster.get_machine(replica), is_blocked);
            }
        };
        set_blocked(true);
        let mut calls = Vec::new();
        for (&priority, index) in PriorityClass::ALL.iter().flat_map(|class| (0..MAX_REQUESTS).map(move |index| (class, index))) {
            let body = format!(
                r#"{{"id": "{priority}-{index}", "priority": "{priority}", "memory_bytes": 4096, "disk_bytes": 4096}}"#
            );
            let request = http::Request::post(format!("{}/v1/sessions", config.coordinator_urls[0]))
                .header("authorization", config.api_token.to_header_value());
            let (request, sender) = (request.body(Body::from(body)).unwrap(), runtime.clone());
            calls.push(runtime.spawn(async move { sender.send(request).await.unwrap().status().as_u16() }));
            cluster.world().sleep(SECOND / 20).await;
        }
        set_blocked(false);
        assert_eq!(join_all(calls).await, [[201; 4], [429; 4], [201; 4], [429; 4]].concat());
    });
    assert!(report.violations.is_empty(), "{:?}", report.violations);
}

/// Sends `method`, `path` and `body` to the first replica, and returns the status.
async fn send_api_request(cluster: Cluster, method: &str, path: String, body: String) -> u16 {
    let config = cluster.create_client_config();
    let request = http::Request::builder()
        .method(method)
        .uri(format!("{}/v1/{path}", config.coordinator_urls[0]))
        .header("authorization", config.api_token.to_header_value());
    let response = cluster.client_runtime().send(request.body(Body::from(body)).unwrap()).await;
    response.unwrap().status().as_u16()
}

#[test]
fn requests_that_wait_for_the_store_exclude_no_other_request() {
    const CREATE: &str = r#"{"id": "new-ID", "memory_bytes": 4096, "disk_bytes": 4096}"#;
    let batch = format!(r#"{{"items": [{CREATE}]}}"#);
    for (method, path, body, needs_lookup) in [
        ("POST", "sessions", CREATE, false),
        ("POST", "sessions", CREATE, true),
        ("POST", "batch/create-sessions", &batch, false),
        ("POST", "sessions/ID/expiry", r#"{"expiry": {"retention_seconds": 86400}}"#, false),
        ("POST", "sessions/ID/fork", r#"{"ids": ["new-ID"], "idle": true}"#, true),
        ("DELETE", "sessions/ID", "", false),
    ] {
        let config = ClusterConfig {
            max_requests: MAX_REQUESTS,
            deleted_retention: 10 * SECOND,
            ..ClusterConfig::default()
        };
        let simulation = ClusterSimulation::new(0, config, &RunOptions::default()).unwrap();
        let report = simulation.run(async |cluster| {
            cluster.wait_until_ready(60 * SECOND).await;
            let (world, client) =
                (cluster.world(), cluster.create_client(cluster.client_runtime()));
            let ids = Vec::from_iter((0..3 * MAX_REQUESTS).map(|index| format!("s{index}")));
            for id in ids.iter().map(String::as_str).chain(["idle"]) {
                evict_session(cluster, &create_session(cluster, id, 1).await).await;
            }
            if needs_lookup {
                client
                    .delete_session(&create_session(cluster, "deleted", 1).await, None)
                    .await
                    .unwrap();
                while !cluster.read_committed_state(|state| state.has_removed_records()) {
                    world.sleep(SECOND).await;
                }
            }
            let epoch = client
                .get_session(&create_session(cluster, "active", 1).await)
                .await
                .unwrap()
                .epoch;
            let set_blocked = |is_blocked| {
                for replica in cluster.list_replicas() {
                    cluster.store().set_blocked(cluster.get_machine(replica), is_blocked);
                }
            };
            world.sleep(SECOND).await;
            set_blocked(true);
            let send_in_turn = async |(index, id): (usize, &String)| {
                world.sleep(SECOND / 20 * index as u32).await;
                send_api_request(
                    cluster.clone(),
                    method,
                    path.replace("ID", id),
                    body.replace("ID", id),
                )
                .await
            };
            let send_others = async {
                world.sleep(4 * SECOND).await;
                let evictions = format!(r#"{{"items": [{{"id": "active", "epoch": {epoch}}}]}}"#);
                for (other_method, other_path, other_body, expected) in [
                    ("GET", "sessions/active", "", 200),
                    ("POST", "sessions/active/idle-timeout", r#"{"seconds": 3600}"#, 200),
                    ("POST", "sessions/idle/resume", "{}", 200),
                    ("POST", "batch/evict-sessions", &evictions, 200),
                ] {
                    let request = send_api_request(
                        cluster.clone(),
                        other_method,
                        other_path.into(),
                        other_body.into(),
                    );
                    assert_eq!(request.await, expected, "{other_path} beside {method} {path}");
                }
                set_blocked(false);
            };
            futures::join!(join_all(ids.iter().enumerate().map(send_in_turn)), send_others);
        });
        assert!(report.violations.is_empty(), "{:?}", report.violations);
    }
}

/// Sends 2,000 resumes a second for 2 s to a replica whose commits take `commit_time`, while the
/// replicas' disks stall for `stall_time`. Returns the number of 429s.
fn count_refused_resumes(commit_time: Duration, stall_time: Duration) -> usize {
    let simulation = ClusterSimulation::new(0, Default::default(), &RunOptions::default()).unwrap();
    let mut refusal_count = 0;
    let report = simulation.run(async |cluster| {
        cluster.wait_until_ready(60 * SECOND).await;
        let id = create_session(cluster, "active", 1).await;
        let (world, runtime) = (cluster.world(), cluster.client_runtime());
        let config = cluster.create_client_config();
        world.sleep(SECOND).await;
        for replica in cluster.list_replicas() {
            world.network().set_extra_latency(cluster.get_machine(replica), commit_time / 4);
            cluster.get_machine(replica).disk().stall_syncs(stall_time);
        }
        let mut calls = Vec::new();
        for _ in 0..4000 {
            let url = format!("{}/v1/sessions/{id}/resume", config.coordinator_urls[0]);
            let request = http::Request::post(url)
                .header("authorization", config.api_token.to_header_value());
            let (request, sender) = (request.body(Body::from("{}")).unwrap(), runtime.clone());
            calls.push(runtime.spawn(async move { sender.send(request).await.unwrap() }));
            world.sleep(SECOND / 2000).await;
        }
        for response in join_all(calls).await.iter().filter(|response| response.status() != 200) {
            assert!(response.status() == 429 && response.headers().contains_key("retry-after"));
            refusal_count += 1;
        }
    });
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    refusal_count
}

#[test]
fn standing_backlog_refuses_resumes_but_a_stall_does_not() {
    let refusal_count = count_refused_resumes(SECOND / 10, Duration::ZERO);
    assert!((500..3000).contains(&refusal_count), "{refusal_count} resumes were refused");
    assert_eq!(count_refused_resumes(Duration::ZERO, SECOND), 0);
}
