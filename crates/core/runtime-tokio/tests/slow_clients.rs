//! The server closes connections that make no progress, and resets those whose response is cut.

#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "these tests use real sockets")]

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use axum::Extension;
use axum::Router;
use axum::body::{Body, Bytes};
use axum::routing::{any, get};
use futures::{StreamExt, stream};
use sandplane_runtime::{ConnectionFailure, Request};
use sandplane_runtime_tokio::{ServerOptions, bind_listener, serve_with_options};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;

/// It only ends a test that hangs.
const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

/// Starts a server of `router`, and returns a connection on which `head` has been sent.
async fn send_request_head(router: Router, head: &str) -> TcpStream {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    client.write_all(head.as_bytes()).await.unwrap();
    let options = ServerOptions { client_timeout: Duration::from_secs(3), ..Default::default() };
    tokio::spawn(serve_with_options(listener, router, options, std::future::pending()));
    client
}

#[tokio::test]
async fn a_response_that_the_client_does_not_read_is_dropped() {
    // The body holds a sender, so the channel reports when the server has dropped it.
    let (sender, mut receiver) = mpsc::channel::<(mpsc::Receiver<()>, ConnectionFailure)>(1);
    let send_endless_body = async move |Extension(failure)| {
        let (guard, dropped) = mpsc::channel(1);
        sender.send((dropped, failure)).await.unwrap();
        Body::from_stream(stream::repeat_with(move || {
            let _guard = &guard;
            Ok::<_, Infallible>(Bytes::from_static(&[0; 1 << 16]))
        }))
    };
    let router = Router::new().route("/", get(send_endless_body));
    let _client = send_request_head(router, "GET / HTTP/1.1\r\n\r\n").await;
    let (mut dropped, failure) =
        tokio::time::timeout(WAIT_TIMEOUT, receiver.recv()).await.unwrap().unwrap();
    assert_eq!(tokio::time::timeout(WAIT_TIMEOUT, dropped.recv()).await, Ok(None));
    assert!(failure.has_occurred());
}

#[tokio::test]
async fn only_a_complete_http_1_0_response_ends_with_a_normal_close() {
    const CHUNK_COUNT: usize = 200;
    for is_cut in [false, true] {
        let send_body = async move || {
            let chunks = stream::repeat_with(|| Ok(vec![0; 1 << 16])).take(CHUNK_COUNT);
            Body::from_stream(
                chunks.chain(stream::iter(is_cut.then(|| Err(io::Error::other("cut"))))),
            )
        };
        let router = Router::new().route("/", get(send_body));
        let mut client = send_request_head(router, "GET / HTTP/1.0\r\n\r\n").await;
        let result = client.read_to_end(&mut Vec::new()).await;
        let expected = if is_cut { Err(io::ErrorKind::ConnectionReset) } else { Ok(true) };
        assert_eq!(
            result.map(|length| length > CHUNK_COUNT << 16).map_err(|it| it.kind()),
            expected
        );
    }
}

#[tokio::test]
async fn a_handler_that_does_not_read_its_body_is_cancelled_by_a_reset() {
    let (sender, mut receiver) = mpsc::channel::<mpsc::Receiver<()>>(1);
    let hold_request = async move |_request: Request| {
        let (_guard, dropped) = mpsc::channel(1);
        sender.send(dropped).await.unwrap();
        std::future::pending::<()>().await
    };
    // hyper passes on the first chunk, and then stops reading.
    let head =
        "POST / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n1\r\na\r\n1\r\nb\r\n1\r\nc\r\n";
    let client = send_request_head(Router::new().route("/", any(hold_request)), head).await;
    let mut dropped = receiver.recv().await.unwrap();
    client.set_zero_linger().unwrap();
    drop(client);
    assert_eq!(tokio::time::timeout(WAIT_TIMEOUT, dropped.recv()).await, Ok(None));
}
