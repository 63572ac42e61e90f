//! Requests that arrive twice, and what a delete leaves behind.

use futures::future::join_all;
use sandplane_protocol::api::CreateSession;

use crate::support::{REPLICA_IDS, Sandbox, TestCluster, send_request, wait_until};

#[tokio::test]
async fn repeats_are_accepted_and_late_duplicates_are_refused() {
    let cluster = TestCluster::start().await;
    let sandbox = Sandbox::create(&cluster.client, "s").await;
    for (path, body, expected_status) in [
        ("hosts/host-1/drain", r#"{"generation": 0}"#, 202),
        ("hosts/host-1/drain", r#"{"generation": 0}"#, 202),
        ("hosts/host-1/undrain", r#"{"generation": 1}"#, 202),
        ("hosts/host-1/undrain", r#"{"generation": 1}"#, 202),
        ("hosts/host-1/drain", r#"{"generation": 0}"#, 409),
        ("sessions/s/idle-timeout", r#"{"seconds": 60, "generation": 0}"#, 200),
        ("sessions/s/idle-timeout", r#"{"seconds": 60, "generation": 0}"#, 200),
        ("sessions/s/idle-timeout", r#"{"seconds": 3600}"#, 200),
        ("sessions/s/idle-timeout", r#"{"seconds": 60, "generation": 0}"#, 409),
    ] {
        let response = cluster.call_api(&format!("POST /v1/{path}"), body).await;
        assert_eq!(response.status(), expected_status, "{path} {body}: {:?}", response.body());
    }
    assert_eq!(sandbox.fetch_session().await.idle_timeout_seconds, Some(3600));
}

#[tokio::test]
async fn resume_that_is_sent_to_every_replica_is_counted_once() {
    let cluster = TestCluster::start().await;
    let sandbox = Sandbox::create(&cluster.client, "s").await;
    let description = cluster.get_description();
    let token = Some(description.api_token.expose_secret());
    let count_resumes = async || -> u64 {
        let counts = REPLICA_IDS.map(|id| cluster.read_metric(id, "resume_seconds_count"));
        join_all(counts).await.into_iter().sum()
    };
    for expected_count in 1..=3 {
        sandbox.evict().await;
        let replicas = description.coordinators.iter();
        let resumes =
            replicas.map(|it| send_request(&it.url, "POST /v1/sessions/s/resume", token, "{}"));
        assert!(join_all(resumes).await.iter().all(|response| response.status() == 200));
        wait_until("the resume is counted", async || count_resumes().await >= expected_count).await;
        assert_eq!(count_resumes().await, expected_count);
    }
}

#[tokio::test]
async fn delete_removes_the_metadata_from_the_api_and_from_backups() {
    const LABEL: &str = "label of a deleted session";
    let cluster = TestCluster::start().await;
    let metadata = Some([("owner".to_owned(), LABEL.to_owned())].into());
    let request = CreateSession { metadata, ..Sandbox::create_request("s") };
    cluster.client.create_session(&request).await.unwrap();
    for is_label_expected in [true, false] {
        for path in ["sessions/s", "sessions", "backup"] {
            let body = cluster.call_api(&format!("GET /v1/{path}"), "").await.into_body();
            assert_eq!(String::from_utf8_lossy(&body).contains(LABEL), is_label_expected, "{path}");
        }
        cluster.client.delete_session(&request.id, None).await.unwrap();
    }
}
