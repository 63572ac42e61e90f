//! Over HTTP/2, the server ends a stalled or cut stream, and no other.

#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "these tests use real sockets")]

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::routing::{any, get};
use axum::{Extension, Router};
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use sandplane_runtime::{ConnectionFailure, Request};
use sandplane_runtime_tokio::{
    Http2Options, ServerCertificate, ServerOptions, bind_listener, serve_with_options,
};
use tokio::net::TcpSocket;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::timeout;

/// It only ends a test that hangs.
const WAIT_TIMEOUT: Duration = Duration::from_secs(90);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(3);
const STREAM_WINDOW_BYTES: u32 = 64 << 10;

/// Starts a server of `router`, and returns a client with the task of its connection.
async fn connect_client(router: Router) -> (SendRequest<Body>, JoinHandle<hyper::Result<()>>) {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, identity.cert.pem() + &identity.signing_key.serialize_pem()).unwrap();
    let options = ServerOptions {
        certificate: Some(ServerCertificate::load(file.path().into(), file.path().into()).unwrap()),
        http2: Some(Http2Options { may_stay_unread: |headers| headers.contains_key("unread") }),
        client_timeout: CLIENT_TIMEOUT,
        ..Default::default()
    };
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let socket = TcpSocket::new_v4().unwrap();
    // The end of a response is then still in the server's socket when the server has written it.
    socket.set_recv_buffer_size(4096).unwrap();
    let stream = socket.connect(listener.local_addr().unwrap()).await.unwrap();
    tokio::spawn(serve_with_options(listener, router, options, std::future::pending()));

    let mut roots = rustls::RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    #[allow(deprecated, reason = "the server uses ring too")]
    let mut config =
        rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let stream = connector.connect("localhost".try_into().unwrap(), stream).await.unwrap();
    let mut builder = Builder::new(TokioExecutor::new());
    builder.initial_stream_window_size(STREAM_WINDOW_BYTES);
    let (sender, connection) = builder.handshake(TokioIo::new(stream)).await.unwrap();
    (sender, tokio::spawn(connection))
}

async fn send_get(client: &mut SendRequest<Body>, path: &str) -> hyper::Result<Body> {
    let request = http::Request::get(format!("https://localhost{path}")).body(Body::empty());
    Ok(Body::new(client.send_request(request.unwrap()).await?.into_body()))
}

/// Returns a body of `chunk_count` chunks that then stays open, and holds `guard`.
fn create_open_body(chunk_count: usize, guard: impl Send + 'static) -> Body {
    let chunks = stream::repeat(vec![0; 1 << 16]).take(chunk_count).chain(stream::pending());
    Body::from_stream(chunks.map(move |chunk| {
        let _guard = &guard;
        io::Result::Ok(chunk)
    }))
}

/// Serves open bodies at `/{chunk_count}`. The receiver gets a channel that closes with each of them.
fn create_stream_router() -> (Router, mpsc::Receiver<(mpsc::Receiver<()>, ConnectionFailure)>) {
    let (sender, receiver) = mpsc::channel(8);
    let send_body = async move |axum::extract::Path(chunk_count), Extension(failure)| {
        let (guard, dropped) = mpsc::channel(1);
        sender.send((dropped, failure)).await.unwrap();
        create_open_body(chunk_count, guard)
    };
    (Router::new().route("/{chunk_count}", get(send_body)).route("/ok", get("ok")), receiver)
}

#[tokio::test]
async fn unread_stream_is_reset_while_a_silent_one_stays_open() {
    let (router, mut bodies) = create_stream_router();
    let (mut client, _) = connect_client(router).await;
    let silent_body = send_get(&mut client, "/0").await.unwrap();
    let (mut silent_guard, failure) = bodies.recv().await.unwrap();
    let unread_body = send_get(&mut client, "/1000").await.unwrap();
    let (mut unread_guard, _) = bodies.recv().await.unwrap();

    timeout(WAIT_TIMEOUT, unread_guard.recv()).await.unwrap();
    unread_body.collect().await.unwrap_err();
    let body = send_get(&mut client, "/ok").await.unwrap();
    assert_eq!(body.collect().await.unwrap().to_bytes(), "ok");
    assert!(!silent_guard.is_closed());

    drop(silent_body);
    timeout(WAIT_TIMEOUT, silent_guard.recv()).await.unwrap();
    assert!(!failure.has_occurred(), "a client's reset is a disconnect");
}

#[tokio::test]
async fn cut_response_fails_and_the_idle_connection_is_closed() {
    let send_cut_body =
        async || Body::from_stream(stream::iter([Ok("data"), Err(io::Error::other("cut"))]));
    let router = Router::new().route("/cut", get(send_cut_body)).route("/ok", get("ok"));
    let (mut client, connection) = connect_client(router).await;
    // The reset can overtake the head.
    if let Ok(body) = send_get(&mut client, "/cut").await {
        body.collect().await.unwrap_err();
    }
    drop(send_get(&mut client, "/ok").await.unwrap());
    timeout(WAIT_TIMEOUT, connection).await.unwrap().unwrap().ok();
}

#[tokio::test]
async fn request_has_http1_headers_and_its_cut_body_fails() {
    let (sender, mut requests) = mpsc::channel(1);
    let hold_request = async move |request: Request| {
        sender.send(request).await.unwrap();
        std::future::pending::<()>().await
    };
    let (mut client, _) = connect_client(Router::new().route("/", any(hold_request))).await;
    let (cut, cut_signal) = tokio::sync::oneshot::channel::<&str>();
    let body = Body::from_stream(stream::iter([Ok("data")]).chain(stream::once(cut_signal)));
    let request = http::Request::get("https://80-s1.localhost:7400/");
    let request = request.header("cookie", "a=1").header("cookie", "b=2").body(body).unwrap();
    let _response = client.send_request(request);

    let (head, body) = requests.recv().await.unwrap().into_parts();
    let values = ["host", "cookie", "transfer-encoding"].map(|name| &head.headers[name]);
    assert_eq!(values, ["80-s1.localhost:7400", "a=1; b=2", "chunked"]);
    drop(cut);
    let error = body.collect().await.unwrap_err().to_string();
    assert!(!error.contains("sent no data"), "{error}");
}

#[tokio::test]
async fn connection_takes_no_request_once_unread_responses_could_fill_its_window() {
    let (router, mut bodies) = create_stream_router();
    let (mut client, _) = connect_client(router).await;
    let mut send_request = async |path| {
        let request = http::Request::get(format!("https://localhost{path}")).header("unread", 1);
        client.send_request(request.body(Body::empty()).unwrap()).await
    };
    for _ in 0..10 {
        send_request("/ok").await.unwrap().collect().await.unwrap();
    }
    let responses = [send_request("/40").await.unwrap(), send_request("/40").await.unwrap()];
    for mut response in responses {
        let mut length = 0;
        while length < 40 << 16 {
            length += response.frame().await.unwrap().unwrap().into_data().unwrap().len();
        }
        assert!(!bodies.recv().await.unwrap().0.is_closed());
    }
    send_request("/ok").await.unwrap_err();
}

#[tokio::test]
async fn last_response_of_a_closing_connection_survives_a_late_window_update() {
    const BODY_BYTES: usize = 4 * STREAM_WINDOW_BYTES as usize;
    let router = Router::new().route("/", get(async || vec![0_u8; BODY_BYTES]));
    let (mut client, _) = connect_client(router).await;
    let request = || http::Request::get("https://localhost/").header("unread", 1);
    let responses = [(); 2].map(|()| client.send_request(request().body(Body::empty()).unwrap()));
    for response in responses {
        let body = response.await.unwrap().collect().await.unwrap();
        assert_eq!(body.to_bytes().len(), BODY_BYTES);
    }
}
