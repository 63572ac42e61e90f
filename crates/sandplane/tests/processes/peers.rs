//! Resumes that read from the cache of the session's previous host.

use sandplane_protocol::api::ResumeSession;

use crate::support::{Sandbox, TestCluster};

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
