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
use sandplane_runtime_tokio::{
    ServerCertificate, ServerOptions, bind_listener, serve_with_options,
};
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

#[tokio::test]
async fn cut_http_1_0_response_ends_with_an_invalid_tls_record() {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let [certificate_file, key_file] = ["certificate", "key"].map(|it| directory.path().join(it));
    std::fs::write(&certificate_file, identity.cert.pem()).unwrap();
    std::fs::write(&key_file, identity.signing_key.serialize_pem()).unwrap();
    let certificate = Some(ServerCertificate::load(certificate_file, key_file).unwrap());
    let send_body = async |uri: http::Uri| {
        let chunks = stream::repeat_with(|| Ok(vec![0; 1 << 16])).take(200);
        let error = (uri.path() == "/cut").then(|| Err(io::Error::other("cut")));
        Body::from_stream(chunks.chain(stream::iter(error)))
    };
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let options = ServerOptions { certificate, ..Default::default() };
    let router = Router::new().fallback(send_body);
    tokio::spawn(serve_with_options(listener, router, options, std::future::pending()));

    let mut roots = rustls::RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    #[allow(deprecated, reason = "the server uses ring too")]
    let config =
        rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let connector = tokio_rustls::TlsConnector::from(std::sync::Arc::new(config));
    for (path, expected) in [("/whole", Ok(())), ("/cut", Err(io::ErrorKind::InvalidData))] {
        let stream = TcpStream::connect(address).await.unwrap();
        let mut client = connector.connect("localhost".try_into().unwrap(), stream).await.unwrap();
        client.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
        let result = client.read_to_end(&mut Vec::new()).await;
        assert_eq!(result.map(drop).map_err(|error| error.kind()), expected);
    }
}
