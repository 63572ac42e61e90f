//! Resumes that read from the cache of the session's previous host.

use std::fs;

use sandplane_local_cluster::read_secret_file;
use sandplane_protocol::api::ResumeSession;

use crate::support::{Sandbox, TestCluster, send_request};

/// On a loaded machine a peer can miss the hedge delay, and the store then answers.
const MAX_MOVE_COUNT: usize = 30;

/// Moves `sandbox` to another host and verifies it. Returns whether a peer has supplied its data.
async fn move_sandbox(cluster: &TestCluster, sandbox: &mut Sandbox, skip_peers: bool) -> bool {
    let host = Some(cluster.get_other_host(&sandbox.get_host()));
    sandbox.evict().await;
    sandbox.resume_with(ResumeSession { host, skip_peers, ..ResumeSession::default() }).await;
    sandbox.verify().await;
    let guest = sandbox.open_bound_guest();
    guest.get_status().await.unwrap();
    guest.is_peer_restored()
}

#[tokio::test]
async fn resume_on_another_host_reads_from_the_previous_one_unless_it_skips_peers() {
    let cluster = TestCluster::start().await;
    let mut sandbox = Sandbox::create(&cluster.client, "s").await;
    assert!(!move_sandbox(&cluster, &mut sandbox, true).await);
    for _ in 0..MAX_MOVE_COUNT {
        if move_sandbox(&cluster, &mut sandbox, false).await {
            return;
        }
    }
    panic!("none of {MAX_MOVE_COUNT} resumes was served by a peer");
}

#[derive(Clone, Copy, Debug)]
enum PeerFault {
    WrongBytes,
    Pause,
    Kill,
}

#[tokio::test]
async fn faulty_peer_changes_no_answer_and_is_no_evidence_of_damage() {
    let cluster = TestCluster::start().await;
    let mut sandbox = Sandbox::create(&cluster.client, "s").await;
    let token = read_secret_file(&cluster.get_directory().join("secrets/metrics-token")).unwrap();
    for fault in [PeerFault::WrongBytes, PeerFault::Pause, PeerFault::Kill] {
        let peer = sandbox.get_host();
        let host = cluster.get_other_host(&peer);
        sandbox.evict().await;
        match fault {
            PeerFault::WrongBytes => {
                let directory = cluster.get_node(peer.as_str()).unwrap().data_dir.join("cache");
                let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
                // The peer serves no pack without its intact manifest.
                for path in paths.filter(|path| path.to_string_lossy().ends_with(".pack.cached")) {
                    // The agent may have removed a replaced pack meanwhile.
                    let Ok(data) = fs::read(&path) else { continue };
                    fs::write(path, Vec::from_iter(data.iter().map(|byte| !byte))).unwrap();
                }
            }
            PeerFault::Pause => cluster.pause_node(peer.as_str()).unwrap(),
            PeerFault::Kill => drop(cluster.kill_node(peer.as_str()).await.unwrap()),
        }
        sandbox.resume(Some(&host)).await;
        // The former handle has a binding on the faulty peer.
        sandbox.set_client(&cluster.client);
        sandbox.verify().await;
        let url = cluster.get_node(host.as_str()).unwrap().url;
        let response = send_request(&url, "GET /metrics", Some(&token), "").await;
        let metrics = String::from_utf8_lossy(response.body());
        assert!(metrics.contains("host_invalid_reads_total 0\n"), "{fault:?}: {metrics}");
        match fault {
            PeerFault::WrongBytes => {}
            PeerFault::Pause => cluster.continue_node(peer.as_str()).unwrap(),
            PeerFault::Kill => cluster.restart_and_wait(peer.as_str()).await,
        }
    }
}
