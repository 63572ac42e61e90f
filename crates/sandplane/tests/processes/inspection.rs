//! Session history, the overview and shell completions.

use sandplane_lifecycle::{EventCause, SessionState};
use sandplane_protocol::ErrorCode;

use crate::support::{
    REPLICA_IDS, Sandbox, TestCluster, assert_refused, create_command, run_command, wait_until,
};

#[tokio::test]
async fn history_has_transitions_and_rejections_and_outlasts_a_replica() {
    // A checkpoint would add an event to the expected history.
    let cluster = TestCluster::start_without_checkpoints(|_| {}).await;
    let mut sandbox = Sandbox::create(&cluster.client, "s1").await;
    let (first_host, first_epoch) = (sandbox.get_host(), sandbox.session.epoch);
    let second_host = cluster.get_other_host(&first_host);
    sandbox.evict().await;
    sandbox.resume(Some(&second_host)).await;
    for _ in 0..2 {
        let result = cluster.client.evict_session(&sandbox.id, first_epoch).await;
        assert_refused(result, ErrorCode::StaleEpoch);
    }
    let events = cluster.client.get_session_history(&sandbox.id).await.unwrap().events;
    let transitions = events.iter().filter(|event| event.rejection.is_none());
    let actual: Vec<_> =
        transitions.map(|it| (it.cause, it.state, it.epoch, it.host.as_ref().unwrap())).collect();
    let second_epoch = first_epoch.next();
    let expected = [
        (EventCause::Create, SessionState::Resuming, first_epoch, &first_host),
        (EventCause::VmRestored, SessionState::Active, first_epoch, &first_host),
        (EventCause::Evict, SessionState::Evicting, first_epoch, &first_host),
        (EventCause::SnapshotSaved, SessionState::Evicting, first_epoch, &first_host),
        (EventCause::SnapshotSaved, SessionState::Idle, first_epoch, &first_host),
        (EventCause::Resume, SessionState::Resuming, second_epoch, &second_host),
        (EventCause::VmRestored, SessionState::Active, second_epoch, &second_host),
    ];
    assert_eq!(actual, expected);
    let text = cluster.run_cli("session history s1").expect_text();
    assert!(text.contains("rejected: epoch 1 is not the session's current epoch 2"), "{text}");

    cluster.kill_node("1").await.unwrap();
    std::fs::remove_dir_all(cluster.get_node("1").unwrap().data_dir).unwrap();
    cluster.restart_and_wait("1").await;
    let response = cluster.call_api("GET /v1/sessions/s1/history", "").await;
    let history: serde_json::Value = serde_json::from_slice(response.body()).unwrap();
    assert_eq!(history["events"][3]["cause"], "snapshot_saved");
    cluster.run_cli("session history s2").expect_failure(1, &["session s2 does not exist"]);
}

#[tokio::test]
async fn status_counts_resumes_and_fails_without_a_quorum() {
    let cluster = TestCluster::start().await;
    let mut sandbox = Sandbox::create(&cluster.client, "s1").await;
    sandbox.evict().await;
    sandbox.resume(None).await;
    wait_until("the status has the resume", async || {
        let overview = cluster.client.get_overview().await.unwrap();
        overview.has_quorum()
            && overview.sessions[&SessionState::Active] == 1
            && overview.resumes.is_some_and(|resumes| resumes.count == 1)
    })
    .await;
    for id in &REPLICA_IDS[1..] {
        cluster.kill_node(id).await.unwrap();
    }
    let result = cluster.run_cli("fleet status");
    let text = String::from_utf8_lossy(&result.stdout);
    assert_eq!(text.matches("unreachable: ").count(), 2, "{text}");
    result.expect_failure(1, &["no quorum"]);
}

#[test]
fn completions_name_the_subcommands() {
    for shell in ["bash", "zsh", "fish"] {
        let script =
            run_command(&mut create_command(&format!("completions {shell}"))).expect_text();
        assert!(script.contains("confirm-lost") && script.contains("allow-rollback"), "{shell}");
    }
}
