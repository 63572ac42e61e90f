//! Forwarding `/ports/{port}/{path}` to a server on the guest's loopback interface.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::pin::pin;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::response::Response;
use futures::FutureExt;
use futures::future::{self, Either};
use http::{HeaderMap, HeaderValue, header};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::early_response::UploadProgress;
use crate::error::{AgentError, Code, reject_argument};
use crate::request_body::ForwardedBody;
use crate::server_stream::ServerStream;
use crate::socket_queues::ConnectionPorts;
use crate::tunnel::PendingTunnel;

/// The proxies on the way to the caller accept 512, and add some of their own.
const MAX_HEADER_COUNT: usize = 500;

pub(crate) async fn forward_request(mut request: Request) -> Result<Response, AgentError> {
    let (port, path) = split_port(request.uri().path_and_query().map_or("", |it| it.as_str()))
        .ok_or_else(|| reject_argument("expected /ports/PORT/PATH with a port from 0 to 65535"))?;
    *request.uri_mut() = path.parse().map_err(reject_argument)?;
    let default_host =
        HeaderValue::try_from(format!("localhost:{port}")).map_err(reject_argument)?;
    request.headers_mut().entry(header::HOST).or_insert(default_host);
    let is_head = request.method() == http::Method::HEAD;
    let mut response = exchange_request(port, request).await.map_err(|error| {
        Code::Unavailable.with_message(format_args!("guest port {port} did not answer: {error}"))
    })?;
    // The version describes the server's connection, not the caller's.
    *response.version_mut() = http::Version::HTTP_11;
    if is_head {
        // The router would send a known size, 0, in place of a missing `Content-Length`.
        response = response.map(|body| Body::from_stream(body.into_data_stream()));
    }
    Ok(response)
}

fn split_port(target: &str) -> Option<(u16, &str)> {
    let target = target.strip_prefix("/ports/")?;
    let (port, path) = target.split_at(target.find('/')?);
    Some((port.parse().ok()?, path))
}

/// Later hops cannot tell this from a repeated line, which hyper joins and which encodes only once.
fn has_repeated_chunked_coding(headers: &HeaderMap) -> bool {
    headers.get_all(header::TRANSFER_ENCODING).iter().any(|line| {
        let tokens = line.as_bytes().split(|&it| it == b',');
        tokens.filter(|it| it.trim_ascii().eq_ignore_ascii_case(b"chunked")).count() > 1
    })
}

async fn exchange_request(port: u16, request: Request) -> io::Result<Response> {
    // A failed connection attempt also discards the body.
    let mut request = request.map(ForwardedBody);
    // A server that binds `localhost` may get either address.
    let stream = match TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await {
        Err(error) => TcpStream::connect((Ipv6Addr::LOCALHOST, port)).await.or(Err(error))?,
        Ok(stream) => stream,
    };
    stream.set_nodelay(true)?;
    let ports = ConnectionPorts { agent_port: stream.local_addr()?.port(), server_port: port };
    let (flush_sender, is_flushed) = watch::channel(true);
    let progress = UploadProgress::observe_body(&mut request.body_mut().0, is_flushed, ports);
    let tunnel = PendingTunnel::from_request(&mut request, &stream)?;
    let refusal_token = CancellationToken::new();
    let upload_end = (!request.body().is_end_stream()).then(|| {
        let (mut progress, token) = (progress.clone(), refusal_token.clone());
        async move { token.run_until_cancelled(progress.wait_for_end()).await.unwrap_or(()) }
            .boxed()
    });
    let stream = ServerStream::new(stream, upload_end, flush_sender);
    let (mut sender, connection) = hyper::client::conn::http1::Builder::new()
        .max_headers(MAX_HEADER_COUNT)
        .handshake(TokioIo::new(stream))
        .await
        .map_err(io::Error::other)?;
    // In a task of its own, the connection would end in an orderly way if the request is dropped.
    let response = pin!(sender.send_request(request));
    let response = match future::select(response, Box::pin(connection.with_upgrades())).await {
        Either::Left((response, connection)) => {
            tokio::spawn(connection);
            response
        }
        Either::Right((_, response)) => response.await,
    };
    let mut response = response.map_err(io::Error::other)?.map(Body::new);
    if !response.status().is_success() {
        refusal_token.cancel();
    }
    if has_repeated_chunked_coding(response.headers()) {
        return Err(io::Error::other("its response has the transfer coding chunked twice"));
    }
    if let Some(tunnel) = tunnel {
        tunnel.start_if_accepted(&mut response)?;
    }
    Ok(progress.delay_completion(response).await)
}
