//! The server closes connections that make no progress.

#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "these tests use real sockets")]

use std::convert::Infallible;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::routing::get;
use futures::stream;
use sandplane_runtime_tokio::{ServerOptions, bind_listener, serve_with_options};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc;

#[tokio::test]
async fn a_response_that_the_client_does_not_read_is_dropped() {
    // The body holds a sender, so the channel reports when the server has dropped it.
    let (sender, mut receiver) = mpsc::channel::<mpsc::Receiver<()>>(1);
    let send_endless_body = async move || {
        let (guard, dropped) = mpsc::channel(1);
        sender.send(dropped).await.unwrap();
        Body::from_stream(stream::repeat_with(move || {
            let _guard = &guard;
            Ok::<_, Infallible>(Bytes::from_static(&[0; 1 << 16]))
        }))
    };
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();

    let router = Router::new().route("/", get(send_endless_body));
    let options = ServerOptions { client_timeout: Duration::from_secs(3), ..Default::default() };
    tokio::spawn(serve_with_options(listener, router, options, std::future::pending()));
    let wait_for_drop = async { receiver.recv().await.unwrap().recv().await };
    assert_eq!(tokio::time::timeout(Duration::from_secs(90), wait_for_drop).await, Ok(None));
}
