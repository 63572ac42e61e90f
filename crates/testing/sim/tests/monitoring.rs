//! What the overview, the history and the metrics tell an operator during faults.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use futures::future::join_all;
use http::{Method, StatusCode};
use rand::Rng;
use sandplane_client::{Client, ClientConfig, Device};
use sandplane_lifecycle::{EventCause, HostHealth, HostState, SessionId, SessionState};
use sandplane_protocol::api::{CreateSession, MigrateSession, ResumeSession};
use sandplane_protocol::json::read_body;
use sandplane_protocol::{ErrorCode, Token};
use sandplane_runtime::Body;
use sandplane_runtime_sim::{MessageAction, TransferCost};
use sandplane_sim::{Cluster, ClusterConfig, ClusterSimulation, Node, RunOptions, create_token};

const SECOND: Duration = Duration::from_secs(1);
const HOST: Node = Node::Host(1);

/// Runs `steps` on a cluster of one host, with an active session that has an unsaved write.
fn run_cluster(steps: impl AsyncFnOnce(&Cluster, &Client, &SessionId)) {
    run_cluster_of(1, steps);
}

fn run_cluster_of(host_count: usize, steps: impl AsyncFnOnce(&Cluster, &Client, &SessionId)) {
    run_cluster_with(ClusterConfig { host_count, ..ClusterConfig::default() }, steps);
}

fn run_cluster_with(
    mut config: ClusterConfig,
    steps: impl AsyncFnOnce(&Cluster, &Client, &SessionId),
) {
    config.max_requests = 8;
    config.deleted_retention = 10 * SECOND;
    config.timeouts.idle_timeout = 3600 * SECOND;
    config.timeouts.lease_duration = 30 * SECOND;
    config.timeouts.host_lost_timeout = 60 * SECOND;
    let simulation = ClusterSimulation::new(0, config, &RunOptions::default()).unwrap();
    let report = simulation.run(async |cluster| {
        cluster.wait_until_ready(60 * SECOND).await;
        let client = cluster.create_client(cluster.client_runtime());
        let (id, size): (SessionId, _) = ("s".parse().unwrap(), Some(1 << 20));
        let request = CreateSession {
            memory_bytes: size,
            disk_bytes: size,
            ..CreateSession::new(id.clone())
        };
        client.create_session(&request).await.unwrap();
        client.open_guest(&id).write(Device::Disk, 0, "unsaved".into()).await.unwrap();
        steps(cluster, &client, &id).await;
    });
    assert!(report.violations.is_empty(), "{:?}", report.violations);
}

async fn send_request(
    cluster: &Cluster,
    node: Node,
    (method, path): (Method, &str),
    token: &Token,
) -> (StatusCode, String) {
    let request = (http::Request::builder().method(method).uri(node.to_url() + path))
        .header(http::header::AUTHORIZATION, token.to_header_value())
        .header(http::header::CONTENT_TYPE, "application/json");
    let response = cluster.operator_runtime().send(request.body(Body::from("{}")).unwrap()).await;
    let (parts, body) = response.unwrap().into_parts();
    let body = read_body(body, usize::MAX).await.unwrap();
    (parts.status, String::from_utf8_lossy(&body).into())
}

fn derive_host_token(cluster: &Cluster) -> Token {
    create_token("node").derive_host_token(&cluster.get_host_id(1))
}

async fn read_metric(cluster: &Cluster, node: Node, name: &str) -> f64 {
    let api_token = cluster.create_client_config().api_token;
    let token = if node == HOST { derive_host_token(cluster) } else { api_token };
    let (_, text) = send_request(cluster, node, (Method::GET, "/metrics"), &token).await;
    let prefix = format!("sandplane_{name} ");
    text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

async fn list_readiness(cluster: &Cluster) -> Vec<bool> {
    let token = &create_token("unused");
    let requests = (cluster.list_replicas())
        .map(|node| send_request(cluster, node, (Method::GET, "/readyz"), token));
    join_all(requests).await.into_iter().map(|(status, _)| status.is_success()).collect()
}

async fn evict_session(client: &Client, id: &SessionId) {
    client.evict_session(id, client.get_session(id).await.unwrap().epoch).await.unwrap();
    client.wait_for_session_state(id, SessionState::Idle).await.unwrap();
}

async fn list_causes(client: &Client, id: &SessionId) -> Vec<EventCause> {
    client.get_session_history(id).await.unwrap().events.iter().map(|it| it.cause).collect()
}

async fn drain_host(client: &Client) {
    let host = client.list_hosts().await.unwrap().remove(0);
    client.drain_host(&host.id, host.generation).await.unwrap();
}

async fn undrain_host(client: &Client) {
    let host = client.list_hosts().await.unwrap().remove(0);
    client.undrain_host(&host.id, host.generation).await.unwrap();
}

async fn list_problem_codes(client: &Client) -> Vec<String> {
    client.get_overview().await.unwrap().problems.into_iter().map(|problem| problem.code).collect()
}

fn delay_store_transfers(cluster: &Cluster, delay: Duration) {
    cluster.store().set_cost_model(move |transfer| TransferCost {
        delay: if transfer.key.contains("/sessions/") { delay } else { Duration::ZERO },
        ..TransferCost::from_bytes(0)
    });
}

#[test]
fn replicas_are_not_ready_while_stalled_disks_prevent_commits() {
    let (leader, first, second) = (Node::Leader, Node::Follower(1), Node::Follower(2));
    for nodes in [vec![first], vec![first, second], vec![leader, first]] {
        run_cluster(async |cluster, client, id| {
            let nodes: Vec<_> = nodes.iter().map(|&node| cluster.resolve_node(node)).collect();
            nodes
                .iter()
                .for_each(|&node| cluster.get_machine(node).disk().stall_syncs(15 * SECOND));
            let check = async {
                cluster.world().sleep(10 * SECOND).await;
                let is_ready = |node| nodes.len() == 1 && !nodes.contains(&node);
                let expected: Vec<_> = cluster.list_replicas().map(is_ready).collect();
                assert_eq!(list_readiness(cluster).await, expected, "{nodes:?}");
                assert_eq!(client.get_overview().await.unwrap().has_quorum(), nodes.len() == 1);
            };
            futures::join!(evict_session(client, id), check);
            cluster.world().sleep(10 * SECOND).await;
            assert_eq!(list_readiness(cluster).await, [true; 3]);
        });
    }
}

#[test]
fn overview_of_a_replica_that_is_cut_off_is_used_only_if_there_is_no_other() {
    run_cluster(async |cluster, client, id| {
        let isolated = cluster.resolve_node(Node::Follower(1));
        let network = cluster.world().network();
        for peer in cluster.list_servers().filter(|&node| node != isolated) {
            network.partition(cluster.get_machine(isolated), cluster.get_machine(peer));
        }
        cluster.world().sleep(5 * SECOND).await;
        evict_session(client, id).await;
        cluster.world().sleep(SECOND).await;
        // Each client starts with a random replica. It sends no hedge while that waits for its peers.
        let config =
            ClientConfig { max_hedge_delay: 20 * SECOND, ..cluster.create_client_config() };
        let get_overview = async |config| {
            Client::new(cluster.client_runtime(), config).unwrap().get_overview().await.unwrap()
        };
        for overview in join_all((0..12).map(|_| get_overview(config.clone()))).await {
            assert!(
                overview.has_quorum() && overview.sessions[&SessionState::Idle] == 1,
                "{overview:?}"
            );
        }
        let coordinator_urls = vec![isolated.to_url()];
        assert!(get_overview(ClientConfig { coordinator_urls, ..config }).await.is_stale);
    });
}

#[test]
fn overview_reports_a_dead_host_until_it_is_drained() {
    run_cluster(async |cluster, client, id| {
        let list_codes = async || {
            let problems = client.get_overview().await.unwrap().problems;
            Vec::from_iter(problems.into_iter().map(|problem| problem.code))
        };
        let epoch = client.get_session(id).await.unwrap().epoch;
        client.checkpoint_session(id, epoch).await.unwrap();
        assert_eq!(list_codes().await, [""; 0]);

        cluster.allow_lease_expiry();
        cluster.kill_node(HOST);
        for (state, expected_codes) in [
            (HostState::Suspect, &["no_live_host", "hosts_silent"][..]),
            (HostState::Lost, &["no_live_host", "hosts_silent", "rollback_required"]),
        ] {
            while client.list_hosts().await.unwrap()[0].state != state {
                cluster.world().sleep(SECOND / 10).await;
            }
            assert_eq!(list_codes().await, expected_codes, "{state}");
        }
        assert_eq!(client.get_overview().await.unwrap().rollback_required_count, 1);

        let host = client.list_hosts().await.unwrap().remove(0);
        client.drain_host(&host.id, host.generation).await.unwrap();
        assert_eq!(list_codes().await, ["no_live_host", "rollback_required"]);
        cluster.start_node(HOST);
        cluster.world().sleep(30 * SECOND).await;
        assert_eq!(list_codes().await, ["no_ready_host"]);
        undrain_host(client).await;
        assert_eq!(list_codes().await, [""; 0]);
    });
}

#[test]
fn overview_names_the_replica_for_whose_floor_the_others_wait() {
    run_cluster(async |cluster, client, _| {
        cluster.allow_lease_expiry();
        cluster.list_replicas().for_each(|node| cluster.kill_node(node));
        cluster.list_replicas().take(2).for_each(|node| cluster.start_node(node));
        cluster.world().sleep(SECOND).await;
        let overview = client.get_overview().await.unwrap();
        let answers: Vec<_> = overview.replicas.iter().map(|it| it.status.is_some()).collect();
        assert_eq!((answers, overview.is_stale), (vec![true, true, false], true));
        assert!(overview.are_counts_unknown);
        assert_eq!(list_problem_codes(client).await, ["no_quorum", "stale"]);
    });
}

#[test]
fn resumes_that_are_refused_at_their_limit_count_as_failures() {
    run_cluster(async |cluster, _, _| {
        let (node, token) =
            (cluster.resolve_node(Node::Leader), cluster.create_client_config().api_token);
        let route = (Method::POST, "/v1/sessions/s/resume");
        let responses =
            join_all((0..64).map(|_| send_request(cluster, node, route.clone(), &token))).await;
        let failure_count = responses.iter().filter(|(status, _)| !status.is_success()).count();
        assert!(failure_count > 0);
        assert_eq!(read_metric(cluster, node, "resume_failures_total").await, failure_count as f64);
    });
}

#[test]
fn store_that_answers_no_read_or_no_write_shows_in_the_metrics() {
    run_cluster(async |cluster, client, id| {
        delay_store_transfers(cluster, 100 * SECOND);
        let check = async {
            cluster.world().sleep(90 * SECOND).await;
            assert!(read_metric(cluster, HOST, "host_oldest_put_age_seconds").await > 60.0);
            assert!(client.list_hosts().await.unwrap()[0].health.is_store_fault());
            delay_store_transfers(cluster, Duration::ZERO);
        };
        futures::join!(evict_session(client, id), check);
        assert_eq!(read_metric(cluster, HOST, "host_oldest_put_age_seconds").await, 0.0);
        // The host checks its health every 2 s.
        cluster.world().sleep(3 * SECOND).await;
        assert_eq!(read_metric(cluster, HOST, "host_store_is_failing").await, 0.0);
        client.open_guest(id).write(Device::Disk, 0, "second".into()).await.unwrap();
        cluster.store().set_available(false);
        let epoch = client.get_session(id).await.unwrap().epoch;
        client.evict_session(id, epoch).await.unwrap();
        cluster.world().sleep(10 * SECOND).await;
        assert_eq!(read_metric(cluster, HOST, "host_store_is_failing").await, 1.0);
    });
}

#[test]
fn unsaved_age_outlasts_restarts_of_the_agent_until_the_vm_is_saved() {
    run_cluster(async |cluster, client, id| {
        let (world, write_time) = (cluster.world(), cluster.world().now());
        let read_age = || read_metric(cluster, HOST, "host_unsaved_age_seconds");
        cluster.allow_lease_expiry();
        cluster.store().set_available(false);
        for step_minutes in [0, 0, 0, -10, 20] {
            world.sleep(100 * SECOND).await;
            cluster.kill_node(HOST);
            cluster
                .get_machine(HOST)
                .step_wall_clock(jiff::SignedDuration::from_mins(step_minutes));
            cluster.start_node(HOST);
            world.sleep(5 * SECOND).await;
            let age = (world.now() - write_time).as_secs_f64();
            assert!((age..age + 5.0).contains(&read_age().await), "the write is {age} s old");
        }
        cluster.store().set_available(true);
        client.checkpoint_session(id, client.get_session(id).await.unwrap().epoch).await.unwrap();
        client.open_guest(id).write(Device::Disk, 0, "second".into()).await.unwrap();
        world.sleep(SECOND).await;
        assert!(read_age().await < 60.0);
    });
}

#[test]
fn lost_host_counts_until_it_is_drained_and_its_session_until_it_is_deleted() {
    run_cluster(async |cluster, client, id| {
        let read_counts = async || {
            let read_count = |name| read_metric(cluster, cluster.resolve_node(Node::Leader), name);
            [read_count("undrained_lost_hosts").await, read_count("lost_sessions").await]
        };
        assert_eq!(read_counts().await, [0.0, 0.0]);
        cluster.allow_lease_expiry();
        cluster.cut_power(HOST);
        cluster.world().sleep(120 * SECOND).await;
        assert_eq!(read_counts().await, [1.0, 1.0]);
        drain_host(client).await;
        assert_eq!(read_counts().await, [0.0, 1.0]);
        let host = client.list_hosts().await.unwrap().remove(0);
        assert_eq!((host.state, host.is_draining), (HostState::Lost, true));
        client.delete_session(id, None).await.unwrap();
        assert_eq!(read_counts().await, [0.0, 0.0]);
    });
}

#[test]
fn resume_that_only_allows_a_rollback_is_no_rollback() {
    run_cluster(async |_, client, id| {
        evict_session(client, id).await;
        let epoch = Some(client.get_session(id).await.unwrap().epoch);
        let request = ResumeSession { allow_rollback: true, epoch, ..Default::default() };
        client.resume_session(id, &request).await.unwrap();
        let causes = list_causes(client, id).await;
        assert!(causes.ends_with(&[EventCause::Resume, EventCause::VmRestored]), "{causes:?}");
    });
}

#[test]
fn event_keeps_its_time_or_has_none_after_restarts() {
    run_cluster(async |cluster, client, id| {
        let read_time = async || client.get_session_history(id).await.unwrap().events[0].time;
        let first_time = read_time().await.unwrap();
        cluster.world().sleep(310 * SECOND).await;
        assert!(!client.get_overview().await.unwrap().are_resumes_partial);
        for (index, node) in cluster.list_replicas().enumerate() {
            cluster.kill_node(node);
            cluster.start_node(node);
            cluster.world().sleep(5 * SECOND).await;
            let error = read_time().await.map(|time| time.duration_since(first_time).as_secs());
            assert_eq!(error, (index < 2).then_some(0));
            assert!(client.get_overview().await.unwrap().are_resumes_partial);
        }
    });
}

#[test]
fn deleted_session_has_a_history_and_is_counted_until_its_record_is_removed() {
    run_cluster(async |cluster, client, id| {
        client.delete_session(id, None).await.unwrap();
        assert!(list_causes(client, id).await.contains(&EventCause::Delete));
        assert_eq!(client.get_overview().await.unwrap().deleted_count, 1);
        cluster.world().sleep(60 * SECOND).await;
        let error = client.get_session_history(id).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::NotFound));
        assert_eq!(client.get_overview().await.unwrap().deleted_count, 0);
    });
}

#[test]
fn resume_that_waits_for_a_drain_is_timed_with_its_wait_and_is_no_evict() {
    run_cluster(async |cluster, client, id| {
        delay_store_transfers(cluster, 10 * SECOND);
        drain_host(client).await;
        let request = ResumeSession::default();
        let session = client.resume_session(id, &request).await.unwrap();
        let epoch = client.wait_for_session_state(id, SessionState::Evicting).await.unwrap().epoch;
        assert_eq!(epoch, session.epoch);

        // This resume cannot interrupt the drain any more, so it makes the eviction urgent.
        let coordinator_urls = vec![cluster.resolve_node(Node::Follower(1)).to_url()];
        let config = ClientConfig { coordinator_urls, ..cluster.create_client_config() };
        let follower_client = Client::new(cluster.client_runtime(), config).unwrap();
        let mut expected = list_causes(client, id).await;
        assert!(!expected.contains(&EventCause::Evict), "{expected:?}");
        let start_time = cluster.world().now();
        let mut resume = std::pin::pin!(follower_client.resume_session(id, &request));
        cluster.client_runtime().timeout(SECOND / 2, &mut resume).await.unwrap_err();
        expected.push(EventCause::Drain);
        assert_eq!(list_causes(client, id).await, expected);

        // The cluster has no other host, so only an undrain lets the resume succeed.
        cluster.world().sleep(SECOND).await;
        let host = client.get_host(&cluster.get_host_id(1)).await.unwrap();
        let timed_resume = async {
            resume.await.unwrap();
            (cluster.world().now() - start_time).as_secs_f64()
        };
        let (seconds, _) =
            futures::join!(timed_resume, client.undrain_host(&host.id, host.generation));
        let max_seconds = client.get_overview().await.unwrap().resumes.unwrap().max_seconds;
        assert!(seconds >= 1.0 && max_seconds > seconds - 0.1, "{max_seconds} of {seconds} s");
        let events = client.get_session_history(id).await.unwrap().events;
        let event = events.iter().rfind(|event| event.resume_millis.is_some()).unwrap();
        assert_eq!(event.state, SessionState::Active);
        assert!(f64::from(event.resume_millis.unwrap()) > 1e3 * (seconds - 0.2), "{event:?}");
    });
}

#[test]
fn evict_during_a_drain_is_shown_as_an_evict() {
    run_cluster(async |cluster, client, id| {
        delay_store_transfers(cluster, 10 * SECOND);
        drain_host(client).await;
        evict_session(client, id).await;
        let causes = list_causes(client, id).await;
        assert!(
            causes.windows(2).any(|it| it == [EventCause::Drain, EventCause::Evict]),
            "{causes:?}"
        );
    });
}

#[test]
fn node_and_host_tokens_are_forbidden_and_not_unknown() {
    run_cluster(async |cluster, _, _| {
        let forged_token = create_token("other").derive_host_token(&cluster.get_host_id(1));
        let cases =
            [(create_token("node"), 403), (derive_host_token(cluster), 403), (forged_token, 401)];
        for (token, expected) in cases {
            for path in ["/v1/hosts", "/v1/overview", "/v1/sessions", "/metrics"] {
                let node = cluster.resolve_node(Node::Leader);
                let (status, _) = send_request(cluster, node, (Method::GET, path), &token).await;
                assert_eq!(status, expected, "{path}");
            }
        }
    });
}

#[test]
fn replicas_report_a_store_that_they_cannot_read() {
    run_cluster(async |cluster, client, _| {
        for is_available in [false, true] {
            cluster.store().set_available(is_available);
            // Covers the interval between checks, and two checks that stall for up to 15 s each.
            cluster.world().sleep(45 * SECOND).await;
            for replica in client.get_overview().await.unwrap().replicas {
                assert_eq!(replica.status.unwrap().is_store_failing, !is_available);
            }
        }
    });
}

#[test]
fn host_whose_url_does_not_work_is_unresponsive_and_keeps_its_lease() {
    run_cluster_of(2, async |cluster, client, _| {
        for expected in [HostHealth::Unresponsive, HostHealth::Healthy] {
            let name = cluster.get_machine(Node::Host(2)).name().to_owned();
            cluster.world().network().set_filter(move |message| {
                // Only the host's server sends responses.
                let is_blocked = expected != HostHealth::Healthy && message.is_response;
                (is_blocked && message.source.name() == name).then_some(MessageAction::Drop)
            });
            cluster.world().sleep(30 * SECOND).await;
            let hosts = client.list_hosts().await.unwrap();
            let conditions: Vec<_> = hosts.iter().map(|host| (host.state, host.health)).collect();
            assert_eq!(
                conditions,
                [HostHealth::Healthy, expected].map(|it| (HostState::Ready, it))
            );
            let count = read_metric(cluster, cluster.resolve_node(Node::Leader), "unhealthy_hosts");
            assert_eq!(count.await, f64::from(expected != HostHealth::Healthy));
        }
    });
}

async fn has_store_fault(client: &Client) -> bool {
    client.list_hosts().await.unwrap()[0].health.is_store_fault()
}

#[test]
fn store_that_fails_all_or_all_large_puts_is_reported_and_refuses_no_session() {
    for min_length in [0, 16 << 10] {
        run_cluster(async |cluster, client, id| {
            let mut data = vec![0; 256 << 10];
            cluster.client_runtime().create_rng().fill_bytes(&mut data);
            client.open_guest(id).write(Device::Disk, 0, data.into()).await.unwrap();
            cluster.store().set_puts_failing(Some(min_length));
            client.evict_session(id, client.get_session(id).await.unwrap().epoch).await.unwrap();
            cluster.world().sleep(70 * SECOND).await;
            assert!(has_store_fault(client).await, "min_length is {min_length}");

            let (small_id, size): (SessionId, _) = ("small".parse().unwrap(), Some(1 << 20));
            let request = CreateSession {
                memory_bytes: size,
                disk_bytes: size,
                ..CreateSession::new(small_id.clone())
            };
            // The host takes the session, which serves only once a PUT has archived its create.
            assert_eq!(client.create_session(&request).await.is_ok(), min_length > 0);
            assert!(client.get_session(&small_id).await.unwrap().binding.is_some());
            if min_length > 0 {
                evict_session(client, &small_id).await;
            }
            for _ in 0..30 {
                cluster.world().sleep(SECOND).await;
                assert!(has_store_fault(client).await, "min_length is {min_length}");
            }

            // After the deletions no upload is left that could show the store's recovery.
            // A deletion itself needs a short PUT.
            cluster.store().set_puts_failing(Some(16 << 10));
            for id in [id, &small_id] {
                client.delete_session(id, None).await.unwrap();
            }
            cluster.world().sleep(SECOND).await;
            cluster.store().set_puts_failing(None);
            cluster.world().sleep(25 * SECOND).await;
            assert!(!has_store_fault(client).await, "min_length is {min_length}");
        });
    }
}

#[test]
fn separate_short_periods_of_failing_puts_are_no_store_fault() {
    run_cluster(async |cluster, client, id| {
        for _ in 0..3 {
            client.open_guest(id).write(Device::Disk, 0, "next".into()).await.unwrap();
            cluster.store().set_puts_failing(Some(0));
            let check = async {
                for _ in 0..40 {
                    cluster.world().sleep(SECOND).await;
                    assert!(!has_store_fault(client).await);
                }
                cluster.store().set_puts_failing(None);
            };
            futures::join!(evict_session(client, id), check);
        }
    });
}

#[test]
fn history_shows_the_wait_of_a_resume_for_a_drain() {
    run_cluster_of(2, async |cluster, client, id| {
        delay_store_transfers(cluster, 10 * SECOND);
        let session = client.get_session(id).await.unwrap();
        let host = client.get_host(&session.host.unwrap()).await.unwrap();
        client.drain_host(&host.id, host.generation).await.unwrap();
        // The first resume defers the drain, and the second waits for it.
        client.resume_session(id, &ResumeSession::default()).await.unwrap();
        client.wait_for_session_state(id, SessionState::Evicting).await.unwrap();
        client.resume_session(id, &ResumeSession::default()).await.unwrap();
        let events = client.get_session_history(id).await.unwrap().events;
        let event = events.iter().rfind(|event| event.resume_millis.is_some()).unwrap();
        assert!(
            (1000..event.resume_millis.unwrap()).contains(&event.drain_wait_millis),
            "{event:?}"
        );
    });
}

#[test]
fn activity_warns_while_a_write_outlasts_max_unsaved_age() {
    let config = ClusterConfig {
        host_count: 1,
        checkpoints: sandplane_lifecycle::CheckpointPolicy::DEFAULT,
        ..Default::default()
    };
    run_cluster_with(config, async |cluster, client, id| {
        // A busy sandbox on a healthy store is never overdue.
        for _ in 0..100 {
            client.open_guest(id).write(Device::Disk, 0, "busy".into()).await.unwrap();
            cluster.world().sleep(SECOND).await;
            assert_eq!(client.get_activity().await.unwrap().problems, []);
        }
        delay_store_transfers(cluster, 60 * SECOND);
        client.open_guest(id).write(Device::Disk, 0, "late".into()).await.unwrap();
        cluster.world().sleep(40 * SECOND).await;
        let activity = client.get_activity().await.unwrap();
        assert_eq!(activity.problems[0].code, "saves_overdue");
        assert!(activity.unsaved_age_seconds >= 40.0, "{activity:?}");
        assert_eq!(activity.unsaved_age_host, Some(cluster.get_host_id(1)));
        assert_eq!(read_metric(cluster, HOST, "host_overdue_vms").await, 1.0);

        delay_store_transfers(cluster, Duration::ZERO);
        cluster.world().sleep(300 * SECOND).await;
        let activity = client.get_activity().await.unwrap();
        assert_eq!((activity.overdue_count, activity.unsaved_age_host), (0, None));
    });
}

#[test]
fn activity_counts_reads_and_migrations_for_five_minutes() {
    let config = ClusterConfig { host_count: 2, migrates_vms: true, ..Default::default() };
    run_cluster_with(config, async |cluster, client, id| {
        evict_session(client, id).await;
        let session = client.resume_session(id, &ResumeSession::default()).await.unwrap();
        client.open_guest(id).write(Device::Disk, 0, "busy".into()).await.unwrap();
        let recent = client.get_activity().await.unwrap().recent;
        assert!(recent.cache.bytes > 0 && recent.peer.bytes == 0, "{recent:?}");

        let host = client.get_host(&session.host.unwrap()).await.unwrap();
        client.drain_host(&host.id, host.generation).await.unwrap();
        cluster.world().sleep(240 * SECOND).await;
        let recent = client.get_activity().await.unwrap().recent;
        assert!(recent.migration_count == 1 && recent.peer.bytes > 0, "{recent:?}");
        cluster.world().sleep(120 * SECOND).await;
        assert_eq!(client.get_activity().await.unwrap().recent.migration_count, 0);

        cluster.allow_lease_expiry();
        cluster.kill_node(HOST);
        assert_eq!(client.get_activity().await.unwrap().omitted_host_count, 1);
    });
}

#[test]
fn uploads_of_a_fleet_above_the_query_limit_are_those_of_its_evicting_hosts() {
    run_cluster_of(70, async |cluster, client, id| {
        // Other sessions occupy more hosts than one request asks.
        for index in 0..140 {
            let (id, size) = (format!("other-{index}").parse().unwrap(), Some(1 << 20));
            let request =
                CreateSession { memory_bytes: size, disk_bytes: size, ..CreateSession::new(id) };
            client.create_session(&request).await.unwrap();
        }
        delay_store_transfers(cluster, 10 * SECOND);
        client.evict_session(id, client.get_session(id).await.unwrap().epoch).await.unwrap();
        cluster.world().sleep(SECOND).await;
        let list = client.list_uploads(&Default::default()).await.unwrap();
        assert!(list.is_partial && list.silent_hosts.is_empty(), "{list:?}");
        assert!(list.uploads.iter().any(|upload| upload.session == *id), "{list:?}");
        assert_eq!(client.get_activity().await.unwrap().omitted_host_count, 0);
    });
}

#[test]
fn resume_that_waits_for_capacity_is_a_problem_and_is_timed_with_its_wait() {
    let mut config = ClusterConfig { host_count: 1, ..ClusterConfig::default() };
    config.capacity.max_vms = 1;
    run_cluster_with(config, async |cluster, client, id| {
        evict_session(client, id).await;
        let (other_id, size): (SessionId, _) = ("other".parse().unwrap(), Some(1 << 20));
        let request = CreateSession {
            memory_bytes: size,
            disk_bytes: size,
            ..CreateSession::new(other_id.clone())
        };
        client.create_session(&request).await.unwrap();
        client.open_guest(&other_id).write(Device::Disk, 0, "unsaved".into()).await.unwrap();
        cluster.world().sleep(20 * SECOND).await;
        delay_store_transfers(cluster, 10 * SECOND);
        let start_time = cluster.world().now();
        let resume = async {
            client.resume_session(id, &ResumeSession::default()).await.unwrap();
            (cluster.world().now() - start_time).as_secs_f64()
        };
        let check_problems = async {
            cluster.world().sleep(8 * SECOND).await;
            let codes = list_problem_codes(client).await;
            assert!(codes.contains(&"no_capacity".to_owned()), "{codes:?}");
            delay_store_transfers(cluster, Duration::ZERO);
        };
        let (seconds, ()) = futures::join!(resume, check_problems);
        assert!(!list_problem_codes(client).await.contains(&"no_capacity".to_owned()));
        let max_seconds = client.get_overview().await.unwrap().resumes.unwrap().max_seconds;
        let events = client.get_session_history(id).await.unwrap().events;
        let millis = events.iter().rev().find_map(|event| event.resume_millis).unwrap();
        for reported in [max_seconds, f64::from(millis) / 1e3] {
            assert!(seconds > 8.0 && (reported - seconds).abs() < 1.0, "{reported} of {seconds} s");
        }
    });
}

#[test]
fn history_says_when_it_lacks_earlier_events() {
    run_cluster(async |_, client, id| {
        assert!(!client.get_session_history(id).await.unwrap().is_truncated);
        let epoch = client.get_session(id).await.unwrap().epoch;
        for _ in 0..105 {
            client.open_guest(id).write(Device::Disk, 0, "next".into()).await.unwrap();
            client.checkpoint_session(id, epoch).await.unwrap();
        }
        assert!(client.get_session_history(id).await.unwrap().is_truncated);
    });
}

#[test]
fn migration_keeps_the_age_of_unsaved_work() {
    for has_write in [false, true] {
        run_cluster_of(2, async |cluster, client, id| {
            let epoch = client.get_session(id).await.unwrap().epoch;
            client.checkpoint_session(id, epoch).await.unwrap();
            cluster.world().sleep(25 * SECOND).await;
            if has_write {
                client.open_guest(id).write(Device::Disk, 0, "next".into()).await.unwrap();
            }
            cluster.world().sleep(SECOND).await;
            client.migrate_session(id, &MigrateSession { epoch, host: None }).await.unwrap();
            cluster.world().sleep(SECOND).await;
            let seconds = client.get_activity().await.unwrap().unsaved_age_seconds;
            let expected = if has_write { 2.0..=3.0 } else { 0.0..=0.0 };
            assert!(expected.contains(&seconds), "{seconds} s, and has_write is {has_write}");
        });
    }
}

#[test]
fn refused_resume_on_a_named_host_is_no_problem() {
    run_cluster_of(2, async |cluster, client, id| {
        evict_session(client, id).await;
        drain_host(client).await;
        let request = ResumeSession { host: Some(cluster.get_host_id(1)), ..Default::default() };
        let error = client.resume_session(id, &request).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::NoCapacity));
        cluster.world().sleep(10 * SECOND).await;
        assert_eq!(list_problem_codes(client).await, [""; 0]);
    });
}
