use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::response::Response;
use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{self, Either};
use futures::{FutureExt, StreamExt, stream};
use hyper::body::Frame;
use sandplane_guest_agent::AgentListener;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::TestAgent;

async fn read_head(stream: &mut TcpStream) -> String {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap().into());
    }
    head
}

#[tokio::test]
async fn upgraded_connection_is_relayed_to_a_guest_port() {
    let (caller, mut connection) = open_tunnel(false).await;
    drop(caller);
    assert_eq!(connection.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn reset_of_an_upgraded_connection_reaches_the_guest_port() {
    let (caller, mut connection) = open_tunnel(false).await;
    caller.set_zero_linger().unwrap();
    drop(caller);
    let error = connection.read(&mut [0]).await.unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn framed_tunnel_has_a_last_frame_only_after_an_orderly_end() {
    for (is_reset, expected) in [(false, &[0, 0][..]), (true, &[])] {
        let (mut caller, connection) = open_tunnel(true).await;
        if is_reset {
            connection.set_zero_linger().unwrap();
        }
        drop(connection);
        let mut frames = Vec::new();
        (&mut caller).take(2).read_to_end(&mut frames).await.unwrap();
        assert_eq!(frames, expected);
    }
}

#[tokio::test]
async fn close_of_a_framed_tunnel_without_a_last_frame_resets_the_guest_port() {
    let (caller, mut connection) = open_tunnel(true).await;
    drop(caller);
    let error = connection.read(&mut [0]).await.unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn close_of_an_unanswered_upgrade_resets_the_guest_port() {
    let (caller, mut connection) = request_upgrade(false).await;
    drop(caller);
    let error = connection.read(&mut [0]).await.unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
}

const UPGRADE_HEADERS: &str = "connection: upgrade\r\nupgrade: websocket\r\n\r\n";

/// Returns the caller's and the server's end, after the server has read the request.
async fn request_upgrade(is_framed: bool) -> (TcpStream, TcpStream) {
    let agent = TestAgent::new();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    tokio::spawn(AgentListener(listener).serve_router(agent.router.clone()));
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = server.local_addr().unwrap().port();

    let offer = if is_framed { "sandplane-framing-offered: 1\r\n" } else { "" };
    let request = format!(
        "GET /ports/{port}/a%20b?c HTTP/1.1\r\nx-forwarded-host: app\r\nsandplane-forwarded-host: front\r\n{offer}{UPGRADE_HEADERS}"
    );
    caller.write_all(request.as_bytes()).await.unwrap();
    let (mut connection, _) = server.accept().await.unwrap();
    let head = read_head(&mut connection).await;
    assert!(
        head.starts_with("GET /a%20b?c HTTP/1.1\r\n") && head.contains("\nhost: app\r"),
        "{head}"
    );
    assert!(head.contains("\nx-forwarded-host: front\r") && !head.contains("framing"), "{head}");
    (caller, connection)
}

/// Returns the caller's and the server's end, after a byte has passed in each direction.
async fn open_tunnel(is_framed: bool) -> (TcpStream, TcpStream) {
    let (mut caller, mut connection) = request_upgrade(is_framed).await;
    let frame_header: &[u8] = if is_framed { &[0, 1] } else { &[] };
    connection
        .write_all(format!("HTTP/1.1 101 OK\r\n{UPGRADE_HEADERS}A").as_bytes())
        .await
        .unwrap();
    let head = read_head(&mut caller).await;
    assert!(head.starts_with("HTTP/1.1 101"));
    assert_eq!(head.contains("sandplane-framing-accepted"), is_framed);
    for &expected in [frame_header, b"A"].concat().iter() {
        assert_eq!(caller.read_u8().await.unwrap(), expected);
    }
    caller.write_all(&[frame_header, b"B"].concat()).await.unwrap();
    assert_eq!(connection.read_u8().await.unwrap(), b'B');
    (caller, connection)
}

#[tokio::test]
async fn response_with_many_headers_is_forwarded() {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let request = http::Request::get(format!("/ports/{}/", server.local_addr().unwrap().port()));
    let answer = async {
        let (mut connection, _) = server.accept().await.unwrap();
        read_head(&mut connection).await;
        let head = format!("HTTP/1.1 204 OK\r\n{}\r\n", "set-cookie: a=b\r\n".repeat(500));
        connection.write_all(head.as_bytes()).await.unwrap();
    };
    let agent = TestAgent::new();
    let (response, ()) = futures::join!(agent.open_response(request, ""), answer);
    assert_eq!(response.headers().get_all("set-cookie").iter().count(), 500);
}

#[tokio::test]
async fn head_response_without_a_length_gains_none() {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let request = http::Request::head(format!("/ports/{}/", server.local_addr().unwrap().port()));
    let answer = async {
        let (mut connection, _) = server.accept().await.unwrap();
        read_head(&mut connection).await;
        connection.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
    };
    let agent = TestAgent::new();
    let (response, ()) = futures::join!(agent.open_response(request, ""), answer);
    assert_eq!(response.headers().get("content-length"), None);
}

#[tokio::test]
async fn response_that_precedes_the_end_of_its_request_is_forwarded() {
    const CHUNK_COUNT: usize = 1024;
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let request = http::Request::post(format!("/ports/{}/", server.local_addr().unwrap().port()));
    let (sender, chunks) = futures::channel::mpsc::channel(0);
    let send_body = async {
        let chunk = Bytes::from(vec![0; 64 << 10]);
        let chunks = stream::repeat(chunk).take(CHUNK_COUNT).map(Ok::<_, Infallible>);
        chunks.map(Ok).forward(sender).await
    };
    let answer = async {
        let (mut connection, _) = server.accept().await.unwrap();
        read_head(&mut connection).await;
        let response = "HTTP/1.1 413 Too Large\r\ncontent-length: 5\r\n\r\nlimit";
        connection.write_all(response.as_bytes()).await.unwrap();
    };
    let agent = TestAgent::new();
    let exchange = agent.send_request(request, Body::from_stream(chunks));
    let ((status, body), result, ()) = futures::join!(exchange, send_body, answer);
    assert_eq!((status.as_u16(), &body[..]), (413, &b"limit"[..]));
    // An unread body would reset the caller's connection, and the response with it.
    assert_eq!(result, Ok(()));
}

#[tokio::test]
async fn early_success_is_incomplete_until_its_request_has_been_forwarded() {
    let responses = ["content-length: 0\r\n\r\n", "content-length: 2\r\n\r\nok"];
    for (response, is_half_closed) in responses.iter().flat_map(|it| [(it, false), (it, true)]) {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let path = format!("/ports/{}/", server.local_addr().unwrap().port());
        let request = http::Request::post(path).header("content-length", 1);
        let (sender, chunks) = futures::channel::mpsc::unbounded::<Result<_, Infallible>>();
        let agent = TestAgent::new();
        let is_sent = std::cell::Cell::new(false);
        let exchange = async {
            let (status, _) = agent.send_request(request, Body::from_stream(chunks)).await;
            (status.as_u16(), is_sent.get())
        };
        let answer = async {
            let (mut connection, _) = server.accept().await.unwrap();
            read_head(&mut connection).await;
            connection
                .write_all(format!("HTTP/1.1 202 OK\r\n{response}").as_bytes())
                .await
                .unwrap();
            if is_half_closed {
                connection.shutdown().await.unwrap();
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
            is_sent.set(true);
            sender.unbounded_send(Ok("B")).unwrap();
            sender.close_channel();
            connection.read_u8().await.unwrap()
        };
        assert_eq!(futures::join!(exchange, answer), ((202, true), b'B'));
    }
}

#[tokio::test]
async fn response_that_names_chunked_twice_in_one_line_is_refused() {
    for (codings, expected_status) in
        [("chunked, chunked", 502), ("chunked\r\ntransfer-encoding: chunked", 200)]
    {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let path = format!("/ports/{}/", server.local_addr().unwrap().port());
        let answer = async {
            let (mut connection, _) = server.accept().await.unwrap();
            read_head(&mut connection).await;
            let response =
                format!("HTTP/1.1 200 OK\r\ntransfer-encoding: {codings}\r\n\r\n0\r\n\r\n");
            connection.write_all(response.as_bytes()).await.unwrap();
        };
        let agent = TestAgent::new();
        let (response, ()) =
            futures::join!(agent.open_response(http::Request::get(path), ""), answer);
        assert_eq!(response.status(), expected_status);
    }
}

/// A body of one frame, after which it reports its end, as one with a `Content-Length` does.
struct DelayedBody(Option<oneshot::Receiver<Bytes>>);

impl HttpBody for DelayedBody {
    type Data = Bytes;
    type Error = oneshot::Canceled;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Some(receiver) = &mut self.0 else { return Poll::Ready(None) };
        let data = ready!(receiver.poll_unpin(context));
        self.0 = None;
        Poll::Ready(Some(data.map(Frame::data)))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_none()
    }
}

/// Returns the response, and the server's end after it has sent `answer` and shut down its writing side.
async fn open_half_closed_exchange(body: Body, answer: &str) -> (Response, TcpStream) {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let request = http::Request::post(format!("/ports/{}/", server.local_addr().unwrap().port()));
    let send_answer = async {
        let (mut connection, _) = server.accept().await.unwrap();
        read_head(&mut connection).await;
        connection.write_all(format!("HTTP/1.1 200 OK\r\n{answer}").as_bytes()).await.unwrap();
        connection.shutdown().await.unwrap();
        connection
    };
    let agent = TestAgent::new();
    futures::join!(agent.open_response(request, body), send_answer)
}

#[tokio::test]
async fn last_frame_that_exceeds_the_socket_buffers_reaches_a_half_closed_server() {
    const BODY_LENGTH: usize = 32 << 20;
    for answer in ["content-length: 2\r\n\r\nok", "\r\nok"] {
        let (sender, receiver) = oneshot::channel();
        let (response, mut connection) =
            open_half_closed_exchange(Body::new(DelayedBody(Some(receiver))), answer).await;
        let receive_upload = async {
            // The agent reads the end of the response first.
            tokio::time::sleep(Duration::from_millis(200)).await;
            sender.send(vec![b'x'; BODY_LENGTH].into()).unwrap();
            let mut upload = Vec::new();
            connection.read_to_end(&mut upload).await.unwrap();
            upload
        };
        let (body, upload) = futures::join!(to_bytes(response.into_body(), 2), receive_upload);
        assert_eq!(body.unwrap(), "ok");
        let is_complete = upload.len() > BODY_LENGTH && upload.ends_with(b"x\r\n0\r\n\r\n");
        assert!(is_complete, "{} bytes after {answer:?}", upload.len());
    }
}

#[tokio::test]
async fn exit_of_a_server_fails_its_response_while_the_upload_continues() {
    const MAX_LINE_COUNT: usize = 500;
    let (sender, lines) = futures::channel::mpsc::unbounded::<Result<_, Infallible>>();
    let answer = "transfer-encoding: chunked\r\n\r\n2\r\nok\r\n";
    let (response, connection) = open_half_closed_exchange(Body::from_stream(lines), answer).await;
    drop(connection);
    let send_lines = async {
        for _ in 0..MAX_LINE_COUNT {
            sender.unbounded_send(Ok("line\n")).unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let body = pin!(to_bytes(response.into_body(), usize::MAX));
    match future::select(body, pin!(send_lines)).await {
        Either::Left((result, _)) => assert!(result.is_err()),
        Either::Right(_) => panic!("the response is open after {MAX_LINE_COUNT} lines"),
    }
}

#[tokio::test]
async fn early_success_is_incomplete_while_its_server_reads_buffered_data() {
    // Reading these takes longer than the agent's timeout for a stalled upload.
    const BYTE_COUNT: usize = 130;
    let (sender, chunks) = futures::channel::mpsc::unbounded::<Result<_, Infallible>>();
    sender.unbounded_send(Ok(vec![0; BYTE_COUNT])).unwrap();
    let answer = "content-length: 2\r\n\r\nok";
    let (response, mut connection) =
        open_half_closed_exchange(Body::from_stream(chunks), answer).await;
    let mut body = pin!(to_bytes(response.into_body(), 2));
    for index in 0..BYTE_COUNT {
        let result = tokio::time::timeout(Duration::from_millis(100), &mut body).await;
        assert!(result.is_err(), "the response ended after {index} bytes were read");
        connection.read_u8().await.unwrap();
    }
    // The upload stalls from here on.
    assert_eq!(body.await.unwrap(), "ok");
}
