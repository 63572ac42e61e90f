//! `S3Store` against loopback servers that misbehave.

#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "these tests use real sockets")]

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use futures::{StreamExt, stream};
use http::{StatusCode, header};
use sandplane_runtime::{ObjectStore, StoreError};
use sandplane_runtime_tokio::{S3Config, S3Credentials, S3Store, bind_listener, serve};
use tokio::net::TcpListener;

fn create_config(endpoint: String) -> S3Config {
    S3Config::new(Some(endpoint), "bucket", S3Credentials::new("key", "secret"))
}

fn create_listener_and_client(stall_timeout: Duration) -> (TcpListener, S3Store) {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let config = create_config(format!("http://{}", listener.local_addr().unwrap()));
    (listener, S3Store::new(S3Config { stall_timeout, ..config }).unwrap())
}

fn start_server(router: Router, stall_timeout: Duration) -> S3Store {
    let (listener, client) = create_listener_and_client(stall_timeout);
    tokio::spawn(serve(listener, router, pending()));
    client
}

fn is_stalled<T>(result: &Result<T, StoreError>) -> bool {
    matches!(result, Err(StoreError::Failed(cause)) if cause.starts_with("no data transferred"))
}

#[tokio::test]
async fn requests_to_a_silent_server_fail() {
    let (_listener, client) = create_listener_and_client(Duration::from_millis(100));
    assert!(is_stalled(&client.put("key", "small".into()).await));
    assert!(is_stalled(&client.put("key", vec![0; 32 << 20].into()).await));
    assert!(is_stalled(&client.get("key", None).await));
    assert!(is_stalled(&client.list("a/", None).await));
    assert!(is_stalled(&client.delete(&["key".to_owned()]).await));
}

#[tokio::test]
async fn download_that_stops_midway_fails() {
    let router = Router::new().fallback(async || {
        let chunks = stream::iter([Ok::<_, std::io::Error>("start")]).chain(stream::pending());
        ([(header::CONTENT_LENGTH, "100")], Body::from_stream(chunks))
    });
    assert!(is_stalled(&start_server(router, Duration::from_millis(200)).get("key", None).await));
}

#[tokio::test]
async fn retried_upload_outlasts_a_server_that_reports_no_progress() {
    let router = Router::new().fallback(async |_: Bytes| {
        tokio::time::sleep(Duration::from_secs(1)).await;
        [(header::ETAG, "\"1\"")]
    });
    let client = start_server(router, Duration::from_millis(200));
    for _ in 0..7 {
        let result = client.put("key", "data".into()).await;
        if !is_stalled(&result) {
            return result.unwrap();
        }
    }
    panic!("7 attempts stalled");
}

#[tokio::test]
async fn error_responses_are_classified_and_not_retried() {
    for (status, body, expected) in [
        (404, "<Error><Code>NoSuchKey</Code></Error>", Some(StoreError::NotFound)),
        (404, "<Error><Code>NoSuchBucket</Code></Error>", None),
        (404, "", None),
        (416, "", Some(StoreError::InvalidRange)),
        (503, "", Some(StoreError::Throttled)),
        (500, "", None),
        (307, "", None),
    ] {
        let status = StatusCode::from_u16(status).unwrap();
        let request_count = Arc::new(AtomicUsize::new(0));
        let counter = request_count.clone();
        let router = Router::new().fallback(async move || {
            counter.fetch_add(1, Ordering::Relaxed);
            (status, [(header::LOCATION, "/bucket/other")], body)
        });
        let result = start_server(router, Duration::from_secs(60)).get("key", Some(0..1)).await;
        let failure = StoreError::Failed(format!("HTTP status {status}: {body}"));
        assert_eq!(result, Err(expected.unwrap_or(failure)));
        assert_eq!(request_count.load(Ordering::Relaxed), 1);
    }
}

#[tokio::test]
async fn keys_that_a_url_would_change_are_refused() {
    let client = start_server(Router::new(), Duration::from_secs(60));
    for key in ["", "/a", "a/", "a//b", "../a", "a/./b", "a\nb"] {
        let error = client.put(key, Bytes::new()).await.unwrap_err().to_string();
        assert!(error.contains(&format!("key {key:?}")), "{error}");
    }
}

#[test]
fn invalid_configuration_names_the_field() {
    let valid = create_config("http://127.0.0.1:9".to_owned());
    for (config, field) in [
        (create_config("127.0.0.1:9".to_owned()), "endpoint"),
        (S3Config { bucket: "a/b".to_owned(), ..valid.clone() }, "bucket"),
        (S3Config { region: String::new(), ..valid.clone() }, "region"),
        (S3Config { credentials: S3Credentials::new("", ""), ..valid.clone() }, "credential"),
        (S3Config { stall_timeout: Duration::ZERO, ..valid.clone() }, "stall_timeout"),
    ] {
        assert!(S3Store::new(config).err().unwrap().to_string().contains(field));
    }
    assert!(!format!("{valid:?}").contains("secret"));
}
