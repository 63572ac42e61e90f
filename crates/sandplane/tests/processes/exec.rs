//! `session exec` against one server that acts as the coordinators, the host and the guest agent.

use std::convert::Infallible;
use std::process::Stdio;

use axum::extract::Path;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::{StreamExt, stream};
use http::{HeaderMap, StatusCode, header};
use rustix::process::{Pid, Signal, kill_process};
use sandplane_guest_agent::{VERSION_HEADER, encode_response_frame};
use sandplane_runtime::Body;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::support::{WAIT_TIMEOUT, create_command};

const FIRST_TOKEN: &str = "first-token-0123456789";
const ROTATED_TOKEN: &str = "rotated-token-0123456789";

/// Only a read of the session returns `ROTATED_TOKEN`, which each call after `Start` needs. Sends the names of those
/// calls to `calls`.
fn create_routes(url: &str, calls: mpsc::Sender<String>) -> Router {
    let describe_session = |token| {
        Json(json!({
            "id": "s", "state": "active", "epoch": 1, "host": "h", "rollback_required": false,
            "binding": {"host": "h", "url": url, "token": token}, "rollback_count": 0, "reboot_count": 0,
            "memory_bytes": 0, "disk_bytes": 0, "metadata": {}, "idle_timeout_generation": 0,
        }))
    };
    let answer_call = async move |Path(name): Path<String>, headers: HeaderMap, _body: String| {
        if headers[header::AUTHORIZATION] != format!("Bearer {ROTATED_TOKEN}") {
            return StatusCode::CONFLICT.into_response();
        }
        calls.send(name).await.unwrap();
        [(VERSION_HEADER, "1")].into_response()
    };
    let start_command = async || {
        let start = json!({ "event": { "start": { "pid": 7 } } });
        let output = json!({ "event": { "data": { "stdout": "eXl5".repeat(16 << 10) } } });
        let events = stream::iter([start]).chain(stream::repeat(output));
        let frames = events.map(|event| Ok::<_, Infallible>(encode_response_frame(&event)));
        ([(VERSION_HEADER, "1")], Body::from_stream(frames))
    };
    Router::new()
        .route("/v1/sessions/s/resume", post(describe_session(FIRST_TOKEN)))
        .route("/v1/sessions/s", get(describe_session(ROTATED_TOKEN)))
        .route("/health", get(async || [(VERSION_HEADER, "1")]))
        .route("/process.Process/Start", post(start_command))
        .route("/process.Process/{name}", post(answer_call))
}

#[tokio::test]
async fn input_and_signals_arrive_while_the_output_is_blocked_and_after_a_token_rotation() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (sender, mut calls) = mpsc::channel(8);
    tokio::spawn(axum::serve(listener, create_routes(&url, sender)).into_future());
    let command = create_command(&format!("session exec --coordinators {url} --stdin s yes"));
    let mut child = tokio::process::Command::from(command)
        .env("SANDPLANE_API_TOKEN", FIRST_TOKEN)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let steps = async {
        // Nothing reads the rest, so the pipe fills.
        assert_eq!(child.stdout.as_mut().unwrap().read_u8().await.unwrap(), b'y');
        child.stdin.as_mut().unwrap().write_all(b"line").await.unwrap();
        assert_eq!(calls.recv().await.unwrap(), "SendInput");
        kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
        assert_eq!(calls.recv().await.unwrap(), "SendSignal");
    };
    timeout(WAIT_TIMEOUT, steps).await.unwrap();
}
