//! Serving one HTTP/2 connection.
//!
//! Flow control hides a client that does not read from TCP's user timeout, and hyper does not poll a
//! body whose stream is blocked. The connection's task therefore owns each response body, and relays
//! its frames to hyper with a timeout. It also drops no body before it knows why the connection ended.

use std::convert::Infallible;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use http::{HeaderMap, HeaderValue, header};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Frame, Incoming, SizeHint};
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use sandplane_runtime::{Body, Response};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{mpsc, oneshot};

/// What clients assume until they have the server's settings. The SDKs then open another connection.
const MAX_STREAM_COUNT: u32 = 100;
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// About hyper's limit on the head of an HTTP/1 request.
const MAX_HEADER_BYTES: u32 = 400 << 10;
/// A hyper client buffers up to this much of a response, within a connection window of 5 MiB.
const CLIENT_STREAM_WINDOW_BYTES: usize = 2 << 20;
/// With one more stream window, this leaves 512 KiB of that connection window.
const MAX_UNREAD_BYTES: usize = 2560 << 10;
/// Lets the last response leave before a GOAWAY, on which Node.js's undici ends all streams.
const CLOSE_DELAY: Duration = Duration::from_secs(1);

/// How a server treats HTTP/2 connections.
#[derive(Clone, Copy)]
pub struct Http2Options {
    /// Returns whether the client of a request with these headers may leave the response unread, and
    /// so exhaust its connection's window. Before that is possible, the connection gets a GOAWAY: its
    /// streams continue, and later requests use a new one.
    pub may_stay_unread: fn(&HeaderMap) -> bool,
}

/// The result of one poll of a body.
type BodyPart = Option<Result<Frame<Bytes>, axum::Error>>;

/// Serves `stream` until it ends, or until it is idle after `close_signal` or for `client_timeout`.
/// `record_error` is called before the bodies of the open responses are dropped.
pub(crate) async fn serve_connection<F>(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    handle_request: impl Fn(http::Request<Incoming>) -> F,
    options: Http2Options,
    client_timeout: Duration,
    mut close_signal: oneshot::Receiver<()>,
    record_error: impl FnOnce(&io::Error),
) -> io::Result<()>
where
    F: Future<Output = Result<Response, Infallible>> + Send + 'static,
{
    let (relay_sender, mut new_relays) = mpsc::channel(MAX_STREAM_COUNT as usize);
    let service = service_fn(move |mut request| {
        add_http1_headers(&mut request);
        let may_stay_unread = (options.may_stay_unread)(request.headers());
        let reserved_bytes = if may_stay_unread { CLIENT_STREAM_WINDOW_BYTES } else { 0 };
        let (response, relay_sender) = (handle_request(request), relay_sender.clone());
        async move {
            let ((body_sender, body), (sender, parts)) = (oneshot::channel(), mpsc::channel(1));
            let relay = relay_body(body, sender, client_timeout)
                .map(move |sent_bytes| reserved_bytes.saturating_sub(sent_bytes));
            // A relay starts with its request, so a connection without any is idle.
            relay_sender.send((reserved_bytes, relay.boxed())).await.ok();
            let replace_body = |body: Body| {
                if body.is_end_stream() {
                    return body;
                }
                let length = body.size_hint().exact();
                body_sender.send(body).ok();
                Body::new(RelayedBody { parts, length })
            };
            response.await.map(|response| response.map(replace_body))
        }
    });
    let mut builder = http2::Builder::new(TokioExecutor::new());
    builder
        .max_concurrent_streams(MAX_STREAM_COUNT)
        .max_header_list_size(MAX_HEADER_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        // An upload that its guest does not read must not block the other streams.
        .initial_connection_window_size(MAX_STREAM_COUNT * STREAM_WINDOW_BYTES);
    let mut connection = Box::pin(builder.serve_connection(TokioIo::new(&mut stream), service));
    let mut relays = FuturesUnordered::<BoxFuture<'_, usize>>::new();
    let (mut idle_timeout, mut max_unread_bytes, mut is_closing) = (client_timeout, 0, false);
    loop {
        let must_close = tokio::select! {
            biased;
            result = &mut connection => break result.map_err(io::Error::other).inspect_err(record_error)?,
            Some(unused_bytes) = relays.next() => {
                max_unread_bytes -= unused_bytes;
                false
            }
            Some((reserved_bytes, relay)) = new_relays.recv() => {
                relays.push(relay);
                max_unread_bytes += reserved_bytes;
                max_unread_bytes > MAX_UNREAD_BYTES
            }
            _ = &mut close_signal, if !close_signal.is_terminated() && !is_closing => {
                idle_timeout = CLOSE_DELAY;
                false
            }
            () = tokio::time::sleep(idle_timeout), if relays.is_empty() => {
                if is_closing {
                    return Ok(());
                }
                true
            }
        };
        if must_close && !is_closing {
            connection.as_mut().graceful_shutdown();
            (idle_timeout, is_closing) = (client_timeout, true);
        }
    }
    drop((connection, relays));
    // A closed socket answers the client's next WINDOW_UPDATE with a reset, which discards the end of
    // the last response. So the client closes first.
    let mut sink = tokio::io::sink();
    tokio::time::timeout(client_timeout, tokio::io::copy(&mut stream, &mut sink)).await.ok();
    Ok(())
}

/// Gives `request` the headers that it would have in HTTP/1.1, which every later hop uses.
fn add_http1_headers(request: &mut http::Request<Incoming>) {
    let authority = request.uri().authority().and_then(|authority| authority.as_str().parse().ok());
    let has_length = request.body().size_hint().exact().is_some();
    let headers = request.headers_mut();
    headers.extend(authority.map(|value: HeaderValue| (header::HOST, value)));
    if !has_length {
        headers.insert(header::TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
    }
    let cookies = Vec::from_iter(headers.get_all(header::COOKIE).iter().map(HeaderValue::as_bytes));
    if cookies.len() > 1 {
        let value = HeaderValue::from_bytes(&cookies.join(&b"; "[..]));
        headers.insert(header::COOKIE, value.expect("each part is a valid header value"));
    }
}

/// Sends the parts of `body` until its end, until its stream is reset, or until hyper has taken none
/// for `timeout`. Returns the number of bytes sent.
async fn relay_body(
    body: oneshot::Receiver<Body>,
    sender: mpsc::Sender<BodyPart>,
    timeout: Duration,
) -> usize {
    let Ok(mut body) = body.await else { return 0 };
    let mut sent_bytes = 0;
    while let Ok(Ok(permit)) = tokio::time::timeout(timeout, sender.reserve()).await {
        let part = tokio::select! {
            biased;
            () = sender.closed() => break,
            part = body.frame() => part,
        };
        let Some(Ok(frame)) = &part else {
            permit.send(part);
            break;
        };
        sent_bytes += frame.data_ref().map_or(0, Bytes::len);
        permit.send(part);
    }
    sent_bytes
}

/// It fails if its relay has ended early, and hyper then resets the stream.
struct RelayedBody {
    parts: mpsc::Receiver<BodyPart>,
    /// That of the whole body. hyper reads it before the first frame.
    length: Option<u64>,
}

impl hyper::body::Body for RelayedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<BodyPart> {
        let part = ready!(self.parts.poll_recv(context));
        Poll::Ready(part.unwrap_or_else(|| Some(Err(axum::Error::new("the client did not read")))))
    }

    fn size_hint(&self) -> SizeHint {
        self.length.map(SizeHint::with_exact).unwrap_or_default()
    }
}
