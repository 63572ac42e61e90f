use std::convert::Infallible;

use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, stream};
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
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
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
