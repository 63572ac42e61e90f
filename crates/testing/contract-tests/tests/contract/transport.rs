//! The contract of `Transport`.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::to_bytes;
use axum::routing::get;
use bytes::Bytes;
use futures::channel::mpsc;
use futures::{StreamExt, join, stream};
use http::{StatusCode, header};
use sandplane_runtime::{Body, Request, TransportError};
use tokio::sync::Notify;

use crate::environment::Environment;

declare_contract_tests!(
    request_and_response_arrive_unchanged,
    bodies_stream_in_both_directions,
    redirect_is_not_followed,
    request_to_a_stopped_server_is_not_sent,
    server_killed_during_a_request_interrupts_it,
    interrupted_body_is_an_error,
    blocked_request_does_not_block_others,
);

fn create_get_request(url: &str) -> Request {
    http::Request::get(url).body(Body::empty()).unwrap()
}

async fn request_and_response_arrive_unchanged(environment: Environment) {
    let server = environment.start_server(Router::new().fallback(async |request: Request| {
        let (parts, body) = request.into_parts();
        let echo = format!("{} {} {:?}", parts.method, parts.uri, parts.headers["x-input"]);
        (StatusCode::CONFLICT, [("x-echo", echo)], to_bytes(body, usize::MAX).await.unwrap())
    }));
    let data: Bytes = (0..3 << 20).map(|index| (index % 251) as u8).collect();
    let request = http::Request::put(format!("{}/a%20b?c=d", server.url)).header("x-input", "1");
    let response =
        environment.runtime.send(request.body(data.clone().into()).unwrap()).await.unwrap();
    assert_eq!(response.status(), StatusCode::CONFLICT);
    assert_eq!(response.headers()["x-echo"], "PUT /a%20b?c=d \"1\"");
    assert!(to_bytes(response.into_body(), usize::MAX).await.unwrap() == data);
}

async fn bodies_stream_in_both_directions(environment: Environment) {
    let server = environment.start_server(Router::new().fallback(async |body: Body| body));
    let (sender, receiver) = mpsc::unbounded::<io::Result<&str>>();
    let request = http::Request::post(&server.url).body(Body::from_stream(receiver)).unwrap();
    let response = environment.runtime.send(request).await.unwrap();
    let mut chunks = response.into_body().into_data_stream();
    for chunk in ["a", "b"] {
        sender.unbounded_send(Ok(chunk)).unwrap();
        assert_eq!(chunks.next().await.unwrap().unwrap(), chunk);
    }
    drop(sender);
    assert!(chunks.next().await.is_none());
}

async fn redirect_is_not_followed(environment: Environment) {
    let redirect = async || (StatusCode::TEMPORARY_REDIRECT, [(header::LOCATION, "/other")]);
    let server = environment.start_server(Router::new().route("/", get(redirect)));
    let response = environment.runtime.send(create_get_request(&server.url)).await.unwrap();
    assert_eq!(response.status(), StatusCode::TEMPORARY_REDIRECT);
}

async fn request_to_a_stopped_server_is_not_sent(environment: Environment) {
    let server = environment.start_server(Router::new());
    (server.kill)();
    for url in [&server.url, "/relative"] {
        // The listener closes asynchronously.
        while !matches!(
            environment.runtime.send(create_get_request(url)).await,
            Err(TransportError::NotSent(_))
        ) {
            environment.runtime.sleep(Duration::from_millis(10)).await;
        }
    }
}

async fn server_killed_during_a_request_interrupts_it(environment: Environment) {
    let request_started = Arc::new(Notify::new());
    let notifier = request_started.clone();
    let server = environment.start_server(Router::new().fallback(async move || {
        notifier.notify_one();
        pending::<()>().await
    }));
    let (result, ()) = join!(environment.runtime.send(create_get_request(&server.url)), async {
        request_started.notified().await;
        (server.kill)();
    });
    assert!(matches!(result, Err(TransportError::Interrupted(_))));
}

async fn interrupted_body_is_an_error(environment: Environment) {
    let server = environment.start_server(Router::new().fallback(async || {
        Body::from_stream(stream::iter([io::Result::Ok("start")]).chain(stream::pending()))
    }));
    let response = environment.runtime.send(create_get_request(&server.url)).await.unwrap();
    (server.kill)();
    assert!(to_bytes(response.into_body(), usize::MAX).await.is_err());
}

async fn blocked_request_does_not_block_others(environment: Environment) {
    let server = environment.start_server(Router::new().route("/blocked", get(pending::<()>)));
    let runtime = &environment.runtime;
    let mut blocked =
        Box::pin(runtime.send(create_get_request(&format!("{}/blocked", server.url))));
    assert!(runtime.timeout(Duration::from_millis(50), &mut blocked).await.is_err());
    let send_other = async || runtime.send(create_get_request(&server.url)).await.unwrap().status();
    assert_eq!(send_other().await, StatusCode::NOT_FOUND);
    drop(blocked);
    assert_eq!(send_other().await, StatusCode::NOT_FOUND);
}
