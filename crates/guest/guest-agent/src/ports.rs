//! Forwarding `/ports/{port}/{path}` to a server on the guest's loopback interface.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::response::Response;
use http::{HeaderValue, StatusCode, header};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

use crate::error::{AgentError, Code, reject_argument};
use crate::request_body::ForwardedBody;
use crate::server_stream::ServerStream;

/// The proxies on the way to the caller accept 512, and add some of their own.
const MAX_HEADER_COUNT: usize = 500;

pub(crate) async fn forward_request(mut request: Request) -> Result<Response, AgentError> {
    let (port, path) = split_port(request.uri().path_and_query().map_or("", |it| it.as_str()))
        .ok_or_else(|| reject_argument("expected /ports/PORT/PATH with a port from 0 to 65535"))?;
    *request.uri_mut() = path.parse().map_err(reject_argument)?;
    let default_host =
        HeaderValue::try_from(format!("localhost:{port}")).map_err(reject_argument)?;
    request.headers_mut().entry(header::HOST).or_insert(default_host);
    let caller = hyper::upgrade::on(&mut request);
    let mut response = exchange_request(port, request).await.map_err(|error| {
        Code::Unavailable.with_message(format_args!("guest port {port} did not answer: {error}"))
    })?;
    if response.status() == StatusCode::SWITCHING_PROTOCOLS {
        tokio::spawn(relay_connection(caller, hyper::upgrade::on(&mut response)));
    }
    // The version describes the server's connection, not the caller's.
    *response.version_mut() = http::Version::HTTP_11;
    Ok(response)
}

fn split_port(target: &str) -> Option<(u16, &str)> {
    let target = target.strip_prefix("/ports/")?;
    let (port, path) = target.split_at(target.find('/')?);
    Some((port.parse().ok()?, path))
}

async fn exchange_request(port: u16, request: Request) -> io::Result<Response> {
    let request = request.map(ForwardedBody);
    // A server that binds `localhost` may get either address.
    let stream = match TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await {
        Err(error) => TcpStream::connect((Ipv6Addr::LOCALHOST, port)).await.or(Err(error))?,
        Ok(stream) => stream,
    };
    stream.set_nodelay(true)?;
    let stream = ServerStream::new(stream, !request.body().is_end_stream());
    let (mut sender, connection) = hyper::client::conn::http1::Builder::new()
        .max_headers(MAX_HEADER_COUNT)
        .handshake(TokioIo::new(stream))
        .await
        .map_err(io::Error::other)?;
    tokio::spawn(connection.with_upgrades());
    Ok(sender.send_request(request).await.map_err(io::Error::other)?.map(Body::new))
}

/// Resets the server's connection if the caller's fails, so that cut data does not look complete.
async fn relay_connection(caller: OnUpgrade, server: OnUpgrade) -> io::Result<()> {
    let (caller, server) = futures::try_join!(caller, server).map_err(io::Error::other)?;
    let mut server = TokioIo::new(server);
    if tokio::io::copy_bidirectional(&mut TokioIo::new(caller), &mut server).await.is_err()
        && let Ok(parts) = server.into_inner().downcast::<TokioIo<ServerStream>>()
    {
        return parts.io.into_inner().reset_unless_shut_down();
    }
    Ok(())
}
