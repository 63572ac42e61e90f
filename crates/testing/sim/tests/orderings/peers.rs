//! Resumes that read from the host that last ran the session (R32).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use sandplane_lifecycle::SessionState;
use sandplane_protocol::api::ResumeSession;
use sandplane_protocol::peer::{PEER_READ_PATH, PeerRead};
use sandplane_protocol::rpc::{decode_message, encode_message};
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::{ClusterConfig, Node};
use sandplane_throttle::Latency;

use crate::script::{FIRST_HOST, Script, create_config, run_script};

const STORE_LATENCY: Duration = Duration::from_millis(100);

fn create_slow_store_config() -> ClusterConfig {
    let mut config = create_config();
    config.store.profile.get_latency = Latency::Constant(STORE_LATENCY);
    config
}

async fn evict_session(script: &Script) {
    script.start_eviction().await;
    script.wait_for_state(SessionState::Idle).await;
    script.sleep(Duration::from_secs(1)).await;
}

/// Resumes the session on host 2 and checks its contents. Returns the simulated time of both, and whether
/// the host reports a peer as their source.
async fn resume_on_second_host(script: &Script, skip_peers: bool) -> (Duration, bool) {
    let (host, start) = (Some(script.cluster.get_host_id(2)), script.cluster.world().now());
    let request = ResumeSession { host, skip_peers, ..ResumeSession::default() };
    let session = script.session.resume(&request).await.unwrap();
    script.check_contents(1).await;
    let elapsed = script.cluster.world().now() - start;
    let guest = script.client.open_bound_guest(&session.binding.unwrap());
    guest.get_status().await.unwrap();
    (elapsed, guest.is_peer_restored())
}

#[test]
fn resume_on_another_host_does_not_wait_for_the_store_unless_it_skips_peers() {
    for skip_peers in [false, true] {
        run_script(&create_slow_store_config(), &[], async |script| {
            evict_session(script).await;
            let (elapsed, is_peer_restored) = resume_on_second_host(script, skip_peers).await;
            assert_eq!((elapsed < STORE_LATENCY, is_peer_restored), (!skip_peers, !skip_peers));
        });
    }
}

#[test]
fn peer_that_falls_silent_at_any_request_costs_one_hedge_delay() {
    let config = create_slow_store_config();
    let hedge_delay = config.engine.peer_hedge_delay.unwrap();
    for answered_count in 0..2 {
        run_script(&config, &[], async |script| {
            evict_session(script).await;
            let request_count = Arc::new(AtomicU64::new(0));
            script.cluster.world().network().set_filter(move |message| {
                let is_request = message.path == PEER_READ_PATH && !message.is_response;
                (is_request && request_count.fetch_add(1, Ordering::Relaxed) >= answered_count)
                    .then_some(MessageAction::Drop)
            });
            let (elapsed, is_peer_restored) = resume_on_second_host(script, false).await;
            assert!(!is_peer_restored);
            // The manifest and the pages take up to two rounds of the store.
            let rounds = 2 - answered_count as u32;
            assert!(elapsed < rounds * STORE_LATENCY + 2 * hedge_delay, "{elapsed:?}");
        });
    }
}

#[test]
fn peer_that_is_late_at_any_request_still_serves_if_it_answers_before_the_store() {
    let config = create_slow_store_config();
    let delay = config.engine.peer_hedge_delay.unwrap() * 3 / 2;
    for late_index in 0..3 {
        run_script(&config, &[], async |script| {
            evict_session(script).await;
            let mut request_indexes = 0..;
            script.cluster.world().network().set_filter(move |message| {
                let is_request = message.path == PEER_READ_PATH && !message.is_response;
                (is_request && request_indexes.next() == Some(late_index))
                    .then_some(MessageAction::Delay(delay))
            });
            let (elapsed, is_peer_restored) = resume_on_second_host(script, false).await;
            assert!(is_peer_restored && elapsed < STORE_LATENCY, "{late_index}: {elapsed:?}");
        });
    }
}

#[test]
fn peer_without_its_cache_costs_no_hedge_delay() {
    run_script(&create_slow_store_config(), &[], async |script| {
        evict_session(script).await;
        script.cluster.kill_node(FIRST_HOST);
        script.cluster.get_machine(FIRST_HOST).disk().erase();
        script.cluster.start_node(FIRST_HOST);
        script.sleep(Duration::from_secs(2)).await;
        let (elapsed, is_peer_restored) = resume_on_second_host(script, false).await;
        assert!(!is_peer_restored);
        assert!(elapsed < 2 * STORE_LATENCY + Duration::from_millis(30), "{elapsed:?}");
    });
}

#[test]
fn read_token_opens_no_object_outside_its_snapshot() {
    run_script(&create_slow_store_config(), &[], async |script| {
        let cluster = &script.cluster;
        let other_id = "other".parse().unwrap();
        let mut request = sandplane_protocol::api::CreateSession::new(other_id);
        (request.memory_bytes, request.disk_bytes) = (Some(4096), Some(4096));
        evict_session(script).await;
        let other = script.client.create_session(&request).await.unwrap();
        assert_eq!(other.host, Some(cluster.get_host_id(1)));
        script.client.checkpoint_session(&other.id, other.epoch).await.unwrap();
        let other_key = cluster.store().list_keys().into_iter().find(|key| key.contains("/other/"));

        let (sender, receiver) = std::sync::mpsc::channel();
        cluster.world().network().set_filter(move |message| {
            if message.path == PEER_READ_PATH && !message.is_response {
                sender.send(decode_message::<PeerRead>(message.body).unwrap()).ok();
            }
            None
        });
        resume_on_second_host(script, false).await;
        let read = PeerRead { range: 0..8, ..receiver.try_recv().unwrap() };
        let send_read = async |read: PeerRead| {
            let url = format!("{}{PEER_READ_PATH}", Node::Host(1).to_url());
            let request = http::Request::post(url).body(encode_message(&read).into()).unwrap();
            let (head, body) = cluster.client_runtime().send(request).await.unwrap().into_parts();
            (head.status.as_u16(), axum::body::to_bytes(body, usize::MAX).await.unwrap().len())
        };
        assert_eq!(send_read(read.clone()).await, (200, 8));
        assert_eq!(send_read(PeerRead { key: other_key.unwrap(), ..read.clone() }).await, (200, 0));
        let mut other_snapshot = read;
        other_snapshot.snapshot.manifest.length += 1;
        assert_eq!(send_read(other_snapshot).await.0, 401);
        script.client.delete_session(&other.id, None).await.unwrap();
    });
}

#[test]
fn response_names_the_store_only_after_a_fault_has_missed_the_cache() {
    let mut config = create_slow_store_config();
    (config.engine.working_set_bytes, config.engine.working_set_slack_bytes) = (0, 0);
    for (host_number, expected) in [(1, false), (2, true)] {
        run_script(&config, &[], async |script| {
            evict_session(script).await;
            let host = Some(script.cluster.get_host_id(host_number));
            let request = ResumeSession { host, skip_peers: true, ..ResumeSession::default() };
            let session = script.session.resume(&request).await.unwrap();
            script.check_contents(1).await;
            script.sleep(STORE_LATENCY).await;
            let guest = script.client.open_bound_guest(&session.binding.unwrap());
            guest.get_status().await.unwrap();
            assert_eq!(guest.has_store_fault(), expected);
        });
    }
}
