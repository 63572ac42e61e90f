//! Requests whose connection has been reset.

use sandplane_guest_agent::AgentListener;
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

    tokio::spawn(axum::serve(AgentListener(listener), agent.router.clone()).into_future());
    open_stream.read_u8().await.unwrap();
    let list = agent.call_method("process.Process/List", json!({})).await;
    let tags = Vec::from_iter(list["processes"].as_array().unwrap().iter().map(|it| &it["tag"]));
    assert_eq!(tags, ["open"]);
}
