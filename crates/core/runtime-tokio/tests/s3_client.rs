//! `S3Store` against loopback servers that misbehave.

#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "these tests use real sockets")]

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::routing::put;
use futures::{StreamExt, stream};
use http::{StatusCode, header};
use sandplane_runtime::{ObjectStore, StoreError};
use sandplane_runtime_tokio::{S3Config, S3Credentials, S3Store, bind_listener, serve};
use tokio::net::{TcpListener, TcpStream};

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
    assert!(is_stalled(&client.create("key", "small".into()).await));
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

/// Starts a server that answers probes. It answers the PUT with each index once the number of PUTs
/// has reached `get_required_count(index)`, and reports no progress before.
#[allow(clippy::disallowed_types, reason = "the order of wakes is irrelevant on real sockets")]
fn start_silent_upload_server(get_required_count: fn(usize) -> usize) -> S3Store {
    let request_count = Arc::new(tokio::sync::watch::Sender::new(0));
    let router = Router::new().fallback(put(async move |_: Bytes| {
        let mut index = 0;
        request_count.send_modify(|count| index = std::mem::replace(count, *count + 1));
        let mut receiver = request_count.subscribe();
        receiver.wait_for(|&count| count >= get_required_count(index)).await.unwrap();
        [(header::ETAG, "\"1\"")]
    }));
    start_server(router, Duration::from_millis(400))
}

/// The server shares this thread, so a loaded machine delays its answers and the timeouts alike.
async fn upload_object(client: &S3Store, length: usize) {
    assert_eq!(client.put("key", vec![0; length].into()).await, Ok(()));
}

#[tokio::test]
async fn stalled_upload_stays_open_while_it_is_repeated() {
    let client = start_silent_upload_server(|index| if index == 0 { 3 } else { usize::MAX });
    upload_object(&client, 4).await;
}

#[tokio::test]
async fn repeat_replaces_an_upload_whose_reply_is_lost() {
    for length in [4, 1 << 20] {
        let client = start_silent_upload_server(|index| if index < 2 { usize::MAX } else { 0 });
        upload_object(&client, length).await;
    }
}

#[tokio::test]
async fn repeat_outlasts_a_slow_server_that_has_lost_the_original() {
    // Each repeat stays unanswered until the next has arrived.
    let client =
        start_silent_upload_server(|index| if index == 0 { usize::MAX } else { index + 2 });
    upload_object(&client, 4).await;
}

#[tokio::test]
async fn content_range_that_overflows_fails_the_request() {
    let headers = [(header::CONTENT_RANGE, "bytes 0-18446744073709551615/0")];
    let router = Router::new().fallback(async move || (StatusCode::PARTIAL_CONTENT, headers, "x"));
    let result = start_server(router, Duration::from_secs(60)).get("key", Some(0..1)).await;
    assert!(result.unwrap_err().to_string().contains("Content-Range"));
}

#[tokio::test]
async fn outage_does_not_raise_the_stall_timeout() {
    let (listener, client) = create_listener_and_client(Duration::from_millis(200));
    let expected = StoreError::Failed("no data transferred for 200ms".to_owned());
    for _ in 0..3 {
        assert_eq!(client.put("key", "data".into()).await, Err(expected.clone()));
    }

    // Each upload and each probe had its own connection. None of them is ever answered.
    let mut broken_connections = Vec::new();
    for _ in 0..6 {
        broken_connections.push(listener.accept().await.unwrap());
    }
    let router = Router::new().fallback(async || [(header::ETAG, "\"1\"")]);
    tokio::spawn(serve(listener, router, pending()));
    client.put("key", "data".into()).await.unwrap();
}

fn start_constant_server(body: String) -> S3Store {
    start_server(Router::new().fallback(async move || body.clone()), Duration::from_secs(60))
}

#[tokio::test]
async fn batch_delete_fails_if_any_key_does() {
    let keys = ["a".to_owned(), "b".to_owned()];
    for failed_key in ["b", "never-sent"] {
        let client = start_constant_server(format!(
            "<DeleteResult><Deleted><Key>a</Key></Deleted><Error><Key>{failed_key}</Key>\
             <Code>AccessDenied</Code><Message>no</Message></Error></DeleteResult>"
        ));
        let error = client.delete(&keys).await.unwrap_err().to_string();
        assert!(error.contains(failed_key) && error.contains("AccessDenied"), "{error}");
    }
}

#[tokio::test]
async fn incomplete_listing_is_not_the_last_page() {
    let format_listing = |fields| format!("<ListBucketResult>{fields}</ListBucketResult>");
    let list = async |body| start_constant_server(body).list("a/", None).await;
    for body in [
        "<Error><Code>InternalError</Code></Error>".to_owned(),
        "<html><body>maintenance</body></html>".to_owned(),
        format_listing("<IsTruncated>true</IsTruncated><NextMarker>a/1</NextMarker>"),
        format_listing(
            "<IsTruncated>true</IsTruncated><NextContinuationToken></NextContinuationToken>",
        ),
    ] {
        assert!(list(body.clone()).await.is_err(), "{body}");
    }

    // An empty page need not be the last.
    let fields = "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>";
    assert_eq!(list(format_listing(fields)).await.unwrap().next_token.as_deref(), Some("t"));
    let last_page = list(format_listing("<IsTruncated>false</IsTruncated>")).await.unwrap();
    assert_eq!(last_page.next_token, None);
}

#[tokio::test]
async fn errors_name_the_region_and_omit_echoed_credentials() {
    let body = "<Error><Code>C</Code><Message>M</Message><Token-0>secret</Token-0></Error>";
    let response = (StatusCode::MOVED_PERMANENTLY, [("x-amz-bucket-region", "eu-west-1")], body);
    let router = Router::new().fallback(async move || response);
    let result = start_server(router, Duration::from_secs(60)).get("key", None).await;
    let error = result.unwrap_err().to_string();
    assert!(error.contains("<Message>M") && error.contains("eu-west-1"), "{error}");
    assert!(!error.contains("secret"), "{error}");
}

#[tokio::test]
async fn error_responses_are_classified_and_not_retried() {
    let deny = |status_and_body| Some(StoreError::Denied(format!("HTTP status {status_and_body}")));
    for (status, body, expected) in [
        (404, "<Error><Code>NoSuchKey</Code></Error>", Some(StoreError::NotFound)),
        (404, "<Code>NoSuchBucket</Code>", deny("404 Not Found: <Code>NoSuchBucket</Code>")),
        (403, "", deny("403 Forbidden: ")),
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
        (create_config("http://127.0.0.1:99999".to_owned()), "endpoint"),
        (create_config("http://127.0.0.1:9/#a".to_owned()), "endpoint"),
        (S3Config { bucket: "a/b".to_owned(), ..valid.clone() }, "bucket"),
        (S3Config { region: String::new(), ..valid.clone() }, "region"),
        (
            S3Config { credentials: S3Credentials::new("", "").into(), ..valid.clone() },
            "credential",
        ),
        (S3Config { stall_timeout: Duration::ZERO, ..valid.clone() }, "stall_timeout"),
    ] {
        assert!(S3Store::new(config).err().unwrap().to_string().contains(field));
    }
    assert!(!format!("{valid:?}").contains("secret"));
}

#[tokio::test]
async fn request_takes_a_spare_connection_and_spares_are_replaced() {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let config = create_config(format!("http://{}", listener.local_addr().unwrap()));
    let client = S3Store::new(S3Config { spare_connections: 1, ..config }).unwrap();
    let start_get = || {
        let client = client.clone();
        tokio::spawn(async move { client.get("key", None).await })
    };
    let accept = async || listener.accept().await.unwrap().0;
    let has_request = async |stream: &TcpStream| stream.peek(&mut [0]).await.unwrap() > 0;
    let test = async {
        start_get();
        let (first, spare) = (accept().await, accept().await);
        assert!(has_request(&first).await);
        // The client replaces a spare connection that the server closes.
        drop(spare);
        let spare = accept().await;
        tokio::time::sleep(Duration::from_millis(50)).await;
        start_get();
        assert!(has_request(&spare).await);
        accept().await
    };
    let replacement = tokio::time::timeout(Duration::from_secs(60), test).await.unwrap();
    drop(client);
    assert!(!has_request(&replacement).await, "a dropped client closes its spare connections");
}

#[tokio::test]
async fn open_put_reports_only_its_own_acknowledged_bytes() {
    const READ_BYTES: u64 = 1 << 20;
    const OBJECT_BYTES: usize = 96 << 20;
    let read_prefix = async |body: Body| {
        let (mut chunks, mut byte_count) = (body.into_data_stream(), 0);
        while byte_count < READ_BYTES {
            byte_count += chunks.next().await.unwrap().unwrap().len() as u64;
        }
        pending::<()>().await;
    };
    let read_body = async |body: Body| {
        body.into_data_stream().count().await;
        [(header::ETAG, "\"1\"")]
    };
    let router = Router::new().route("/bucket/partial", put(read_prefix)).fallback(read_body);
    let client = start_server(router, Duration::from_secs(600));
    // The next PUT reuses the connection of this one.
    upload_object(&client, OBJECT_BYTES).await;
    let (sender, mut receiver) = tokio::sync::mpsc::channel(1024);
    let observer = Arc::new(move |byte_count| sender.try_send(byte_count).unwrap());
    tokio::spawn(async move {
        client.put_with_observer("partial", vec![0; OBJECT_BYTES].into(), observer).await
    });
    let mut byte_count = 0;
    while byte_count < READ_BYTES {
        let report = tokio::time::timeout(Duration::from_secs(60), receiver.recv());
        byte_count = report.await.unwrap().unwrap();
    }
    assert!(byte_count < OBJECT_BYTES as u64, "{byte_count}");
}

#[tokio::test]
async fn create_distinguishes_an_existing_object_from_a_conflict() {
    let create_with_status = async |status: StatusCode| {
        let router = Router::new().fallback(async move |headers: http::HeaderMap| {
            assert_eq!(headers[header::IF_NONE_MATCH], "*");
            status
        });
        start_server(router, Duration::from_secs(60)).create("key", "data".into()).await
    };
    let result = create_with_status(StatusCode::PRECONDITION_FAILED).await;
    assert_eq!(result, Err(StoreError::AlreadyExists));
    let result = create_with_status(StatusCode::CONFLICT).await;
    assert!(
        matches!(&result, Err(StoreError::Failed(cause)) if cause.contains("409")),
        "{result:?}"
    );
}

#[tokio::test]
async fn unimplemented_condition_is_omitted_only_until_the_store_accepts_one() {
    let (is_implemented, plain_count) =
        (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let state = (is_implemented.clone(), plain_count.clone());
    let router = Router::new().fallback(async move |headers: http::HeaderMap| {
        let is_conditional = headers.contains_key(http::header::IF_NONE_MATCH);
        state.1.fetch_add(usize::from(!is_conditional), Ordering::SeqCst);
        let is_refused = is_conditional && !state.0.load(Ordering::SeqCst);
        let status = if is_refused { StatusCode::NOT_IMPLEMENTED } else { StatusCode::OK };
        (status, [(http::header::ETAG, "\"1\"")])
    });
    let client = start_server(router, Duration::from_secs(60));
    for (is_accepted, is_success) in [(false, true), (true, true), (false, false)] {
        is_implemented.store(is_accepted, Ordering::SeqCst);
        assert_eq!(client.create("a", "data".into()).await.is_ok(), is_success);
        assert_eq!(plain_count.load(Ordering::SeqCst), 1);
    }
}

#[tokio::test]
async fn store_without_batch_delete_gets_single_deletes() {
    let [batch_count, single_count] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let counters = (batch_count.clone(), single_count.clone());
    let router = Router::new().fallback(async move |method: http::Method| {
        if method == http::Method::POST {
            counters.0.fetch_add(1, Ordering::SeqCst);
            return (StatusCode::BAD_REQUEST, "<Error><Code>NotImplemented</Code></Error>");
        }
        match counters.1.fetch_add(1, Ordering::SeqCst) {
            0 => (StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>"),
            _ => (StatusCode::NO_CONTENT, ""),
        }
    });
    let client = start_server(router, Duration::from_secs(60));
    for _ in 0..2 {
        client.delete(&["a".to_owned(), "b".to_owned()]).await.unwrap();
    }
    assert_eq!([batch_count, single_count].map(|count| count.load(Ordering::SeqCst)), [1, 4]);
}
