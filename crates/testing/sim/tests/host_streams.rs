//! The hosts' streams: what a resume costs on them, and how they outlast a replica's failure.

#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_client::{Client, ClientConfig, Device};
use sandplane_lifecycle::{Intent, LeaseState, LogIndex, SessionState};
use sandplane_protocol::Token;
use sandplane_protocol::api::{ResumeSession, Session};
use sandplane_protocol::host_stream::{
    HostMessage, HostReply, HostRequest, HostStream, ReplicaMessage, RequestId,
};
use sandplane_protocol::node::HostIdentity;
use sandplane_protocol::rpc::{RpcClient, decode_message};
use sandplane_protocol::stream::StreamProtocol;
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::host_messages::{decode_host_message, decode_reports};
use sandplane_sim::{Cluster, ClusterConfig, ClusterSimulation, Node, RunOptions};

const SECOND: Duration = Duration::from_secs(1);
const HOST: Node = Node::Host(1);
const HOLDERS: [Node; 3] = [Node::Leader, Node::Follower(1), Node::Follower(2)];

/// Runs `test` on a cluster with one host and one idle session.
fn run_test(seed: u64, test: impl AsyncFnOnce(&Cluster, Session)) {
    let config = ClusterConfig { host_count: 1, ..ClusterConfig::default() };
    let simulation = ClusterSimulation::new(seed, config, &RunOptions::default()).unwrap();
    let report = simulation.run(async |cluster| {
        cluster.wait_until_ready(10 * SECOND).await;
        let client = cluster.create_client(cluster.client_runtime());
        let session = client.create_default_session().await.unwrap();
        client.evict_session(&session.id, session.epoch).await.unwrap();
        client.wait_for_session_state(&session.id, SessionState::Idle).await.unwrap();
        cluster.world().sleep(5 * SECOND).await;
        test(cluster, session).await;
    });
    assert_eq!(report.violations, []);
}

/// Returns a client that uses only the replica `holder`.
fn create_client(cluster: &Cluster, holder: Node) -> Client {
    let coordinator_urls = vec![cluster.resolve_node(holder).to_url()];
    let config = ClientConfig { coordinator_urls, ..cluster.create_client_config() };
    Client::new(cluster.client_runtime(), config).unwrap()
}

/// Resumes the session, writes through its binding without a retry, and returns the resume's
/// result and latency.
async fn resume_and_write(
    client: &Client,
    cluster: &Cluster,
    idle: &Session,
) -> (Session, Duration) {
    let started_at = cluster.world().now();
    let session = client.resume_session(&idle.id, &ResumeSession::default()).await.unwrap();
    let latency = cluster.world().now() - started_at;
    let guest = client.open_bound_guest(session.binding.as_ref().unwrap());
    guest.write(Device::Disk, 0, "data".into()).await.unwrap();
    (session, latency)
}

fn is_binding_logged(cluster: &Cluster, session: &Session) -> bool {
    cluster.read_committed_state(|state| {
        state.get_session(&session.id).unwrap().is_binding_confirmed()
    })
}

#[test]
fn every_replica_answers_a_resume_and_a_return_before_the_binding_is_logged() {
    for holder in HOLDERS {
        run_test(0, async |cluster, idle| {
            let client = create_client(cluster, holder);
            let (session, _) = resume_and_write(&client, cluster, &idle).await;
            assert!(!is_binding_logged(cluster, &session));

            cluster.store().set_available(false);
            client.evict_session(&session.id, session.epoch).await.unwrap();
            cluster.world().sleep(SECOND).await;
            let (returned, _) = resume_and_write(&client, cluster, &idle).await;
            assert!(returned.epoch > session.epoch && !is_binding_logged(cluster, &session));
            cluster.store().set_available(true);
            cluster.world().sleep(2 * SECOND).await;
            assert!(is_binding_logged(cluster, &session));
        });
    }
}

#[test]
fn frequent_checkpoints_do_not_keep_a_binding_out_of_the_log() {
    run_test(0, async |cluster, idle| {
        let client = create_client(cluster, Node::Leader);
        let session = resume_and_write(&client, cluster, &idle).await.0;
        for _ in 0..10 {
            resume_and_write(&client, cluster, &idle).await;
            client.checkpoint_session(&session.id, session.epoch).await.unwrap();
            cluster.world().sleep(SECOND / 5).await;
        }
        assert!(is_binding_logged(cluster, &session));
    });
}

#[test]
fn each_assignment_of_a_cycle_is_sent_once() {
    run_test(0, async |cluster, idle| {
        let intents = Arc::new(Mutex::new(Vec::new()));
        let recorded = intents.clone();
        cluster.world().network().set_filter(move |message| {
            let is_to_host = message.path == HostStream::PATH && message.is_response;
            let update = match is_to_host.then(|| decode_message(message.body).ok())?? {
                ReplicaMessage::Assignments(update) => update,
                ReplicaMessage::Reply(_, Ok(HostReply::Heartbeat(reply))) => reply.update,
                _ => return None,
            };
            recorded.lock().extend(
                update
                    .assignments
                    .iter()
                    .map(|it| (it.intent, (it.saved_id(), it.is_save_unarchived))),
            );
            None
        });
        let client = create_client(cluster, Node::Follower(1));
        let (session, _) = resume_and_write(&client, cluster, &idle).await;
        client.evict_session(&session.id, session.epoch).await.unwrap();
        cluster.world().sleep(20 * SECOND).await;
        let intents = intents.lock();
        use Intent::{Evict, Restore, Retire, Serve};
        // The snapshot is recorded and archived before it is final, and each changes the assignment.
        assert!(
            matches!(
                intents[..],
                [(Restore, _), (Serve { .. }, _), (Evict { .. }, parent), (Evict { .. }, saved), (Evict { .. }, archived), (Retire, _)]
                    if parent.0 < saved.0 && saved != archived
            ),
            "{intents:?}"
        );
    });
}

#[test]
fn host_that_is_cut_from_one_replica_serves_a_resume_on_any_replica() {
    for (seed, holder) in (0..).zip(HOLDERS) {
        for replica in [Node::Leader, Node::Follower(1)] {
            for (source, destination) in [(HOST, replica), (replica, HOST)] {
                run_test(seed, async |cluster, idle| {
                    let [source, destination] = [source, destination]
                        .map(|node| cluster.get_machine(cluster.resolve_node(node)));
                    cluster.world().network().set_blocked(source, destination, true);
                    let client = create_client(cluster, holder);
                    let (_, latency) = resume_and_write(&client, cluster, &idle).await;
                    assert!(
                        latency < SECOND * 2 / 3,
                        "{holder}, {} to {}: {latency:?}",
                        source.name(),
                        destination.name()
                    );
                });
            }
        }
    }
}

#[test]
fn failed_leader_costs_no_connection_to_the_other_replicas() {
    for seed in 0..4 {
        run_test(seed, async |cluster, idle| {
            let leader = cluster.resolve_node(Node::Leader);
            let client = create_client(cluster, Node::Follower(1));
            cluster.world().network().set_request_listener(move |message| {
                let is_opening =
                    matches!(decode_host_message(message), Some(HostMessage::Open { .. }));
                assert!(!is_opening || message.destination.name() == leader.to_string());
            });
            match seed % 2 {
                0 => cluster.kill_node(leader),
                _ => cluster.set_paused(leader, true, false),
            }
            let (_, latency) = resume_and_write(&client, cluster, &idle).await;
            assert!(latency < SECOND, "seed {seed}: {latency:?}");
            cluster.world().sleep(30 * SECOND).await;
        });
    }
}

#[test]
fn hosts_that_reach_only_slow_followers_keep_their_leases_through_few_requests() {
    const HOST_COUNT: usize = 200;
    let config = ClusterConfig { host_count: HOST_COUNT, ..ClusterConfig::default() };
    let simulation = ClusterSimulation::new(0, config, &RunOptions::default()).unwrap();
    let report = simulation.run(async |cluster| {
        cluster.wait_until_ready(10 * SECOND).await;
        let (network, leader) = (cluster.world().network(), cluster.resolve_node(Node::Leader));
        for host in (1..=HOST_COUNT).map(Node::Host) {
            network.partition(cluster.get_machine(host), cluster.get_machine(leader));
        }
        // The number of open requests, and its maximum.
        let counts = Arc::new(Mutex::new((0, 0)));
        let recorded = counts.clone();
        network.set_filter(move |message| {
            let (open_count, max_count) = &mut *recorded.lock();
            if message.path != "/node/v5/forwarded-heartbeat" {
                return None;
            }
            *open_count += if message.is_response { -1 } else { 1 };
            *max_count = (*open_count).max(*max_count);
            (!message.is_response).then_some(MessageAction::Delay(2 * SECOND))
        });
        for _ in 0..30 {
            cluster.world().sleep(SECOND).await;
            cluster.read_committed_state(|state| {
                assert!(state.hosts().all(|host| host.lease().state == LeaseState::Live));
            });
        }
        // One request for each heartbeat would keep 160 open.
        assert!((1..=50).contains(&counts.lock().1), "{counts:?}");
    });
    assert_eq!(report.violations, []);
}

#[test]
fn binding_that_is_not_logged_outlasts_a_leader_change_and_a_partition() {
    run_test(0, async |cluster, idle| {
        let (first_client, second_client) =
            (create_client(cluster, Node::Leader), create_client(cluster, Node::Follower(1)));
        let (session, _) = resume_and_write(&first_client, cluster, &idle).await;
        cluster
            .world()
            .network()
            .set_filter(|message| decode_reports(message).map(|_| MessageAction::Drop));
        for replica in cluster.list_replicas() {
            cluster
                .world()
                .network()
                .partition(cluster.get_machine(HOST), cluster.get_machine(replica));
        }
        cluster.kill_node(cluster.resolve_node(Node::Leader));
        cluster.world().sleep(20 * SECOND).await;
        let (repeated, _) = resume_and_write(&second_client, cluster, &idle).await;
        assert!(repeated.epoch == session.epoch && !is_binding_logged(cluster, &session));
    });
}

#[test]
fn heartbeat_overtakes_more_reports_than_a_stream_accepts() {
    run_test(0, async |cluster, _| {
        let sender = cluster.read_committed_state(|state| {
            let host = state.hosts().next().unwrap();
            let (cluster, incarnation) = (state.id().unwrap().clone(), host.incarnation());
            HostIdentity { cluster, host: host.id().clone(), incarnation }
        });
        let token =
            "simulated-node-token".parse::<Token>().unwrap().derive_host_token(&sender.host);
        let url = cluster.resolve_node(Node::Leader).to_url();
        let client = RpcClient::new(cluster.client_runtime(), token);
        let (stream, mut replies) = client.open_stream::<HostStream>(&url).await.unwrap();
        let applied_index = LogIndex::default();
        stream.try_send(&HostMessage::Open { sender, stream_number: 0, applied_index }).unwrap();
        for replica in cluster.list_replicas() {
            cluster.get_machine(replica).disk().stall_syncs(SECOND / 5);
        }
        let heartbeat = HostRequest::Heartbeat { silence: Duration::ZERO };
        let requests =
            vec![HostRequest::Report(Vec::new(), None); 100].into_iter().chain([heartbeat]);
        for (id, request) in (0..).map(RequestId).zip(requests) {
            stream.try_send(&HostMessage::Request { id, applied_index, request }).unwrap();
        }
        let first_success = loop {
            if let ReplicaMessage::Reply(_, Ok(reply)) = replies.receive().await.unwrap() {
                break reply;
            }
        };
        assert!(matches!(first_success, HostReply::Heartbeat(reply) if reply.is_granted));
    });
}

#[test]
fn agent_registers_within_seconds_after_a_long_loss_of_its_requests() {
    for loss_seconds in [70, 85, 100] {
        run_test(0, async |cluster, _| {
            let (world, host) = (cluster.world(), cluster.get_host_id(1));
            let get_incarnation =
                || cluster.read_committed_state(|it| it.get_host(&host).unwrap().incarnation());
            let previous = get_incarnation();
            world.network().set_filter(|message| {
                (message.path == "/node/v5/register").then_some(MessageAction::Drop)
            });
            cluster.kill_node(HOST);
            cluster.start_node(HOST);
            world.sleep(loss_seconds * SECOND).await;
            assert_eq!(get_incarnation(), previous);
            world.network().set_filter(|_| None);
            world.sleep(5 * SECOND).await;
            assert!(get_incarnation() > previous, "after a loss of {loss_seconds} s");
        });
    }
}
