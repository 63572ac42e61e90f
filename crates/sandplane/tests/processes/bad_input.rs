//! Bad requests and damaged objects get an error that names the cause, and nothing is lost.

use std::fs;

use bytes::Bytes;
use sandplane_lifecycle::{DeadReason, SessionState};
use sandplane_protocol::api::ResumeSession;
use sandplane_protocol::{ApiError, ErrorCode};

use crate::support::{MIB, Sandbox, TestCluster, send_request, wait_until};

/// Changes the contents of an object.
type Damage = fn(Vec<u8>) -> Vec<u8>;

/// The session's id, the extension of its damaged object, and the damage.
const DAMAGE_CASES: [(&str, &str, Damage); 3] = [
    ("flipped", "pack", flip_bit),
    ("truncated", "pack", |data| data[..data.len() / 2].to_vec()),
    ("unindexed", "manifest", flip_bit),
];

fn flip_bit(mut data: Vec<u8>) -> Vec<u8> {
    let index = data.len() / 2;
    data[index] ^= 1;
    data
}

#[track_caller]
fn assert_error(
    request_line: &str,
    response: &http::Response<Bytes>,
    expected_status: u16,
    expected_cause: &str,
) {
    let error: ApiError = serde_json::from_slice(response.body())
        .unwrap_or_else(|_| panic!("{request_line}: {response:?}"));
    assert_eq!(
        (response.status().as_u16(), error.code.status()),
        (expected_status, response.status()),
        "{request_line}: {error}"
    );
    assert!(
        error.message.contains(expected_cause),
        "{request_line}: {expected_cause:?} is not in {error}"
    );
}

#[tokio::test]
async fn bad_api_requests_name_their_cause() {
    // A checkpoint would change `saved_snapshot` of a session that must be unchanged.
    let cluster = TestCluster::start_without_checkpoints(|_| {}).await;
    let sandbox = Sandbox::create(&cluster.client, "s").await;
    let long_id = format!(r#"{{"id": "{}"}}"#, "x".repeat(129));
    let large_metadata = format!(r#"{{"id": "m", "metadata": {{"k": "{}"}}}}"#, "x".repeat(5000));
    let (deep_json, large_body) = (r#"{"metadata":"#.repeat(50_000), " ".repeat(2 * MIB));
    let cases = [
        ("POST /v1/sessions", r#"{"id": "a""#, 400, "EOF"),
        ("POST /v1/sessions", r#"{"id": "a"} x"#, 400, "trailing"),
        ("POST /v1/sessions", r#"["a"]"#, 400, "array"),
        ("POST /v1/sessions", "", 400, "`id`"),
        ("POST /v1/sessions", &deep_json, 400, "metadata"),
        ("POST /v1/sessions", r#"{"id": "a", "colour": 1}"#, 400, "colour"),
        ("POST /v1/sessions", r#"{"id": "../x"}"#, 400, "../x"),
        ("POST /v1/sessions", r#"{"id": ""}"#, 400, "session id"),
        ("POST /v1/sessions", &long_id, 400, "128"),
        ("POST /v1/sessions", r#"{"id": "a", "memory_bytes": -1}"#, 400, "memory_bytes"),
        ("POST /v1/sessions", r#"{"id": "a", "memory_bytes": 4097}"#, 400, "memory_bytes"),
        (
            "POST /v1/sessions",
            r#"{"id": "a", "disk_bytes": 18446744073709547520}"#,
            400,
            "disk_bytes",
        ),
        ("POST /v1/sessions", r#"{"id": "a", "template": "missing"}"#, 404, "missing"),
        ("POST /v1/sessions", &large_metadata, 413, "metadata"),
        ("POST /v1/sessions", &large_body, 413, "limit"),
        ("GET /v1/sessions/..%2Fx", "", 400, "../x"),
        ("GET /v1/sessions/missing", "", 404, "missing"),
        ("GET /v1/sessions?state=asleep", "", 400, "asleep"),
        ("GET /v1/sessions?limit=0", "", 400, "limit"),
        ("POST /v1/sessions/s/evict", "{}", 400, "epoch"),
        ("POST /v1/sessions/s/evict", r#"{"epoch": "1"}"#, 400, "epoch"),
        ("POST /v1/sessions/s/evict", r#"{"epoch": 18446744073709551615}"#, 409, "epoch"),
        ("POST /v1/sessions/s/resume", r#"{"rollback": true}"#, 400, "rollback"),
        ("DELETE /v1/sessions/s?epoch=x", "", 400, "epoch"),
        ("DELETE /v1/sessions/s?epcoh=9", "", 400, "epcoh"),
        ("POST /v1/hosts/missing/drain", r#"{"generation": 0}"#, 404, "missing"),
        ("PATCH /v1/sessions", "", 405, "PATCH"),
        ("GET /v2/sessions", "", 404, "/v2/sessions"),
    ];
    for (request_line, body, status, cause) in cases {
        assert_error(
            request_line,
            &cluster.call_api(request_line, body.to_owned()).await,
            status,
            cause,
        );
    }
    assert_eq!(
        cluster.client.list_all_sessions(&Default::default()).await.unwrap(),
        std::slice::from_ref(&sandbox.session)
    );
    sandbox.verify().await;
}

#[tokio::test]
async fn bad_guest_requests_name_their_cause_on_both_routes() {
    let cluster = TestCluster::start().await;
    let sandbox = Sandbox::create(&cluster.client, "s").await;
    let binding = sandbox.session.binding.as_ref().unwrap();
    let past_end = format!("PUT /memory?offset={}", Sandbox::MEMORY_BYTES - 1);
    let bad_range =
        r#"{"nonce": "", "ranges": [{"device": "disk", "offset": 16777216, "length": 1}]}"#;
    let cases: [(&str, Bytes, u16, &str); 11] = [
        (&past_end, "ab".into(), 400, "out of range"),
        ("PUT /disk?offset=18446744073709551615", "ab".into(), 400, "out of range"),
        ("PUT /disk?offset=-1", "ab".into(), 400, "offset"),
        ("PUT /disk", "ab".into(), 400, "offset"),
        ("PUT /disk?offset=0", vec![1; 64 * MIB + 1].into(), 413, "limit"),
        ("GET /disk?offset=16777216&length=1", "".into(), 400, "out of range"),
        ("GET /disk?offset=0&length=67108865", "".into(), 413, "limit"),
        ("POST /digest", "{".into(), 400, "JSON"),
        ("POST /digest", bad_range.into(), 400, "out of range"),
        ("POST /digest", bad_range.replace("disk", "tape").into(), 400, "tape"),
        ("GET /floppy", "".into(), 404, "floppy"),
    ];
    for (request_line, body, status, cause) in cases {
        let token = Some(binding.token.expose_secret());
        let response = send_request(&binding.url, request_line, token, body.clone()).await;
        assert_error(request_line, &response, status, cause);
        let request_line = request_line.replacen(' ', " /v1/sessions/s/guest", 1);
        assert_error(&request_line, &cluster.call_api(&request_line, body).await, status, cause);
    }
    sandbox.verify().await;
}

#[tokio::test]
async fn damaged_snapshot_is_reported_and_its_objects_are_kept() {
    let cluster = TestCluster::start_with(|options| {
        options.host_settings.extend(toml::toml! { eager_restore = true cache_size = "0" });
    })
    .await;
    let intact = Sandbox::create(&cluster.client, "intact").await;
    intact.evict().await;
    let check_case = async |(id, extension, damage): (&str, &str, Damage)| {
        let sandbox = Sandbox::create(&cluster.client, id).await;
        sandbox.evict().await;
        let objects = cluster.list_objects(&format!("/{id}/")).await;
        let (path, _) =
            objects.iter().find(|(path, _)| path.extension().unwrap() == extension).unwrap();
        fs::write(path, damage(fs::read(path).unwrap())).unwrap();

        let error = cluster
            .client
            .resume_session(&sandbox.id, &ResumeSession::default())
            .await
            .unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::SessionDead), "{id}: {error}");
        assert!(error.to_string().contains(&format!(".{extension}")), "{id}: {error}");
        let session = sandbox.fetch_session().await;
        assert_eq!(
            (session.state, session.dead_reason),
            (SessionState::Dead, Some(DeadReason::SnapshotCorrupt))
        );
        assert!(objects.iter().all(|(path, _)| path.exists()), "{id}");
    };
    futures::future::join_all(DAMAGE_CASES.map(check_case)).await;
    intact.verify().await;
}

#[tokio::test]
async fn damaged_snapshot_is_reported_and_can_be_repaired_in_the_default_restore_mode() {
    let cluster = TestCluster::start_without_repairs().await;
    let check_case = async |(id, extension, damage): (&str, &str, Damage)| {
        let sandbox = Sandbox::create(&cluster.client, id).await;
        sandbox.evict().await;
        let objects = cluster.list_objects(&format!("/{id}/")).await;
        let (path, _) =
            objects.iter().find(|(path, _)| path.extension().unwrap() == extension).unwrap();
        let object_name = path.to_str().unwrap().rsplit("%2F").next().unwrap();
        let original = fs::read(path).unwrap();
        fs::write(path, damage(original.clone())).unwrap();

        // The cache of the session's last host has an intact copy, so the resume reads from no peer.
        let host = cluster.get_other_host(&sandbox.get_host());
        let request = ResumeSession {
            host: Some(host.clone()),
            skip_peers: true,
            ..ResumeSession::default()
        };
        let mut result = cluster.client.resume_session(&sandbox.id, &request).await;
        if result.is_ok() {
            assert_eq!(extension, "pack", "{id}: only a pack is read after the activation");
            let is_logged = async || cluster.read_log(host.as_str()).contains(object_name);
            tokio::select! {
                () = sandbox.verify() => panic!("{id}: a damaged page was read"),
                () = wait_until("the host's log names the object", is_logged) => {}
            }
            sandbox.start_eviction().await;
            sandbox.wait_for_state(SessionState::Dead).await;
            result = cluster.client.resume_session(&sandbox.id, &request).await;
        } else {
            assert!(objects.iter().all(|(path, _)| path.exists()), "{id}");
        }
        let error = result.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::SessionDead), "{id}: {error}");
        assert!(error.to_string().contains(object_name), "{id}: {error}");
        assert_eq!(sandbox.fetch_session().await.dead_reason, Some(DeadReason::SnapshotCorrupt));

        assert!(path.exists(), "{id}");
        fs::write(path, original).unwrap();
        sandbox.verify().await;
    };
    futures::future::join_all(DAMAGE_CASES.map(check_case)).await;
}
