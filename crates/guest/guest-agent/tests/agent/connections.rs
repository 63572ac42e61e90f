//! Requests whose connection has been reset, and the buffers of a connection.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use axum::Router;
use axum::body::Body;
use futures::{StreamExt, stream};
use sandplane_guest_agent::AgentListener;
use sandplane_guest_init::create_agent_socket;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::{TestAgent, encode_frames};

#[tokio::test]
async fn unread_request_of_a_reset_connection_is_not_applied() {
    let agent = TestAgent::new();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let start_command = async |tag: &str| {
        let request = json!({ "process": { "cmd": "/bin/cat" }, "stdin": true, "tag": tag });
        let body = encode_frames(&[request]);
        let head = format!(
            "POST /process.Process/Start HTTP/1.1\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        stream.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
        stream
    };
    start_command("cut").await.set_zero_linger().unwrap();
    let mut open_stream = start_command("open").await;

    tokio::spawn(AgentListener(listener).serve_router(agent.router.clone()));
    open_stream.read_u8().await.unwrap();
    let list = agent.call_method("process.Process/List", json!({})).await;
    let tags = Vec::from_iter(list["processes"].as_array().unwrap().iter().map(|it| &it["tag"]));
    assert_eq!(tags, ["open"]);
}

#[tokio::test]
async fn connection_buffers_little_of_a_transfer() {
    const TOTAL_BYTES: usize = 16 << 20;
    const CHUNK_BYTES: usize = 32 << 10;
    const MAX_BUFFERED_BYTES: usize = 384 << 10;
    let produced_bytes = Arc::new(AtomicUsize::new(0));
    let counter = produced_bytes.clone();
    let router = Router::new().fallback(async move |body: Body| {
        let mut chunks = body.into_data_stream();
        while let Some(chunk) = chunks.next().await {
            assert!(chunk.unwrap().len() <= CHUNK_BYTES);
        }
        Body::from_stream(stream::repeat_with(move || {
            counter.fetch_add(CHUNK_BYTES, SeqCst);
            std::io::Result::Ok(vec![0; CHUNK_BYTES])
        }))
    });
    let socket = create_agent_socket().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(1).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(AgentListener(listener).serve_router(router));

    let mut client = create_agent_socket().unwrap().connect(address).await.unwrap();
    let head = format!("POST / HTTP/1.1\r\ncontent-length: {TOTAL_BYTES}\r\n\r\n");
    client.write_all(&[head.into_bytes(), vec![0; TOTAL_BYTES]].concat()).await.unwrap();
    let mut buffer = vec![0; CHUNK_BYTES];
    for read_bytes in (0..TOTAL_BYTES).step_by(CHUNK_BYTES) {
        let buffered_bytes = produced_bytes.load(SeqCst).saturating_sub(read_bytes);
        assert!(buffered_bytes <= MAX_BUFFERED_BYTES, "{buffered_bytes} bytes are buffered");
        client.read_exact(&mut buffer).await.unwrap();
    }
}
