//! Authentication, conditional requests, listings and the admin routes.

use futures::future::join_all;
use http::StatusCode;
use object_store::path::Path;
use object_store::{ObjectStore as _, ObjectStoreExt, PutMode};
use sandplane_local_store::{AdminClient, StoreCounters};
use sandplane_protocol::ErrorCode;
use sandplane_runtime::{Body, ObjectStore, StoreError};
use sandplane_runtime_tokio::{S3Config, S3Credentials, S3Store, create_runtime};
use sandplane_throttle::{ByteSize, StoreProfile};

use crate::fixture::{BUCKET, TestStore, generate_data};

#[track_caller]
fn assert_failure<T: std::fmt::Debug>(result: Result<T, StoreError>, expected_cause: &str) {
    let has_cause = matches!(&result, Err(StoreError::Failed(cause) | StoreError::Denied(cause)) if cause.contains(expected_cause));
    assert!(has_cause, "expected {expected_cause}, got {result:?}");
}

#[tokio::test]
async fn only_the_health_check_needs_no_credentials() {
    let store = TestStore::start().await;
    store.create_client().put("key", generate_data(1)).await.unwrap();
    for (path, expected_status) in [
        ("healthz", StatusCode::OK),
        (&format!("{BUCKET}/key"), StatusCode::FORBIDDEN),
        (&format!("{BUCKET}?list-type=2"), StatusCode::FORBIDDEN),
        ("_admin/v1/profile", StatusCode::UNAUTHORIZED),
        ("_admin/v1/counters", StatusCode::UNAUTHORIZED),
    ] {
        let request = http::Request::get(format!("{}/{path}", store.get_url())).body(Body::empty());
        let response = create_runtime().send(request.unwrap()).await.unwrap();
        assert_eq!(response.status(), expected_status, "{path}");
    }

    let credentials = S3Credentials::new("test-key", "wrong-secret");
    let client =
        S3Store::new(S3Config { credentials: credentials.into(), ..store.create_client_config() })
            .unwrap();
    assert_failure(client.get("key", None).await, "SignatureDoesNotMatch");
    let admin =
        AdminClient::new(create_runtime(), store.get_url(), "wrong-admin-token".parse().unwrap());
    let error = admin.set_profile(&StoreProfile::default()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unauthenticated);
}

#[tokio::test]
async fn missing_bucket_is_not_a_missing_object() {
    let store = TestStore::start().await;
    let config = S3Config { bucket: "missing".to_owned(), ..store.create_client_config() };
    let client = S3Store::new(config).unwrap();
    assert_failure(client.get("key", None).await, "NoSuchBucket");
    assert_failure(client.put("key", generate_data(8 << 20)).await, "NoSuchBucket");
    assert_failure(client.list("a/", None).await, "NoSuchBucket");
    assert_failure(client.delete(&["key".to_owned()]).await, "NoSuchBucket");
}

#[tokio::test]
async fn batch_delete_reports_a_partial_failure() {
    let store = TestStore::start().await;
    let client = store.create_client();
    let keys = ["a", "b", "c"].map(str::to_owned);
    for key in &keys {
        client.put(key, generate_data(1)).await.unwrap();
    }
    std::fs::remove_file(store.get_object_path("b")).unwrap();
    std::fs::create_dir(store.get_object_path("b")).unwrap();
    assert_failure(client.delete(&keys).await, "InternalError");
    assert_eq!(client.get("c", None).await, Err(StoreError::NotFound));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn exactly_one_concurrent_create_succeeds() {
    let store = TestStore::start().await;
    let client = store.create_full_client();
    for round in 0..20 {
        let path = Path::from(format!("round-{round}"));
        let create =
            |writer: u8| client.put_opts(&path, vec![writer].into(), PutMode::Create.into());
        let results = join_all((0..8).map(create)).await;
        let winners: Vec<u8> =
            (0..8).filter(|&writer| results[usize::from(writer)].is_ok()).collect();
        assert_eq!(winners.len(), 1);
        assert_eq!(client.get(&path).await.unwrap().bytes().await.unwrap(), winners);
    }
    assert_eq!(store.count_upload_files(), 0);
}

#[tokio::test]
async fn update_requires_the_current_etag() {
    let store = TestStore::start().await;
    let (client, path) = (store.create_full_client(), Path::from("key"));
    let mode = PutMode::Update(client.put(&path, "1".into()).await.unwrap().into());
    client.put_opts(&path, "22".into(), mode.clone().into()).await.unwrap();
    let stale_update = client.put_opts(&path, "333".into(), mode.into()).await;
    assert!(matches!(stale_update, Err(object_store::Error::Precondition { .. })));
    assert_eq!(client.head(&path).await.unwrap().size, 2);
}

#[tokio::test]
async fn listing_groups_keys_by_delimiter() {
    let store = TestStore::start().await;
    for key in ["a", "a/b", "a/c/d", "e/f"] {
        store.create_client().put(key, generate_data(1)).await.unwrap();
    }
    let listing = store.create_full_client().list_with_delimiter(None).await.unwrap();
    assert_eq!(listing.common_prefixes, ["a", "e"].map(Path::from));
    assert_eq!(
        Vec::from_iter(listing.objects.iter().map(|object| object.location.as_ref())),
        ["a"]
    );
}

#[tokio::test]
async fn profile_round_trips_and_an_invalid_one_changes_nothing() {
    let store = TestStore::start().await;
    let admin = store.create_admin_client();
    let profile =
        StoreProfile { upload_bandwidth: Some(ByteSize(1_234_567)), ..Default::default() };
    admin.set_profile(&profile).await.unwrap();
    let invalid_profile = StoreProfile { error_probability: 2.0, ..Default::default() };
    let error = admin.set_profile(&invalid_profile).await.unwrap_err();
    assert_eq!(error.message, "`error_probability` must be between 0 and 1");
    assert_eq!(admin.get_profile().await.unwrap(), profile);
}

#[tokio::test]
async fn counters_report_requests_and_bytes() {
    let store = TestStore::start().await;
    let client = store.create_client();
    client.put("a/1", generate_data(1000)).await.unwrap();
    client.get("a/1", Some(10..30)).await.unwrap();
    client.list("a/", None).await.unwrap();
    client.delete(&["a/1".to_owned()]).await.unwrap();
    store.set_profile(r#"{"error_probability": 1}"#).await;
    assert_failure(client.put("a/2", generate_data(8 << 20)).await, "error_probability");
    assert!(!store.get_object_path("a/2").exists());
    let expected = StoreCounters {
        put_requests: 2,
        get_requests: 1,
        list_requests: 1,
        delete_requests: 1,
        throttled_requests: 0,
        injected_errors: 1,
        uploaded_bytes: 1000,
        downloaded_bytes: 20,
    };
    assert_eq!(store.create_admin_client().get_counters().await.unwrap(), expected);
}

#[tokio::test]
async fn body_that_does_not_match_its_checksum_is_not_stored() {
    let store = TestStore::start().await;
    let corrupting_client =
        store.create_modifying_client(|request| *request.body_mut() = b"dada".to_vec().into());
    let wrong_md5_client = store.create_modifying_client(|request| {
        request.headers_mut().insert("content-md5", "AAAAAAAAAAAAAAAAAAAAAA==".parse().unwrap());
    });
    for (client, cause) in
        [(corrupting_client, "cannot read the body"), (wrong_md5_client, "BadDigest")]
    {
        let error = client.put(&Path::from("key"), "data".into()).await.unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
    assert!(!store.get_object_path("key").exists());
    assert_eq!(store.count_upload_files(), 0);
}
