use std::path::PathBuf;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, BodyDataStream, to_bytes};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Buf, Bytes, BytesMut};
use futures::StreamExt;
use http::request::Builder;
use http::{HeaderMap, Request, Response, StatusCode};
use sandplane_guest_agent::create_router;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::Instant;
use tower::ServiceExt;

/// It only ends a test that hangs.
pub(crate) const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) async fn wait_until(condition: impl AsyncFn() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(WAIT_TIMEOUT, poll).await.unwrap();
}

pub(crate) struct TestAgent {
    pub(crate) router: Router,
    pub(crate) home: PathBuf,
    pub(crate) root: TempDir,
}

impl TestAgent {
    pub(crate) fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let home = directory.path().canonicalize().unwrap().join("home");
        std::fs::create_dir(&home).unwrap();
        let user_id = rustix::process::geteuid().as_raw();
        let group_id = rustix::process::getegid().as_raw();
        let passwd = format!("user:x:{user_id}:{group_id}::{}:/bin/sh\n", home.display());
        std::fs::create_dir(directory.path().join("etc")).unwrap();
        std::fs::write(directory.path().join("etc/passwd"), passwd).unwrap();
        Self { router: create_router(directory.path(), None).unwrap(), home, root: directory }
    }

    /// Keeps only the files, as a reboot does.
    pub(crate) fn replace_router(&mut self) {
        self.router = create_router(self.root.path(), None).unwrap();
    }

    pub(crate) fn get_state_directory(&self) -> PathBuf {
        self.root.path().join("var/lib/sandplane")
    }

    pub(crate) async fn open_response(
        &self,
        request: Builder,
        body: impl Into<Body>,
    ) -> Response<Body> {
        self.router.clone().oneshot(request.body(body.into()).unwrap()).await.unwrap()
    }

    pub(crate) async fn send_request(
        &self,
        request: Builder,
        body: impl Into<Body>,
    ) -> (StatusCode, Bytes) {
        let response = self.open_response(request, body).await;
        (response.status(), to_bytes(response.into_body(), usize::MAX).await.unwrap())
    }

    /// Returns the response message or the error of a unary call.
    pub(crate) async fn call_method(&self, method: &str, message: Value) -> Value {
        let (_, body) =
            self.send_request(Request::post(format!("/{method}")), message.to_string()).await;
        serde_json::from_slice(&body).unwrap()
    }

    pub(crate) async fn open_stream(&self, request: Builder, body: Vec<u8>) -> Events {
        let (parts, body) = self.open_response(request, body).await.into_parts();
        assert_eq!(parts.status, StatusCode::OK);
        Events { headers: parts.headers, chunks: body.into_data_stream(), buffer: BytesMut::new() }
    }

    pub(crate) async fn connect_process(&self, process: &Value) -> Events {
        let frames = encode_frames(&[json!({ "process": process })]);
        self.open_stream(Request::post("/process.Process/Connect"), frames).await
    }

    /// Closes a stream as the adapter does after a client's disconnect.
    pub(crate) async fn confirm_stream(&self, events: Events) {
        let path = events.get_confirmation_path().unwrap();
        assert_eq!(self.send_request(Request::post(path), "").await.0, 204);
    }

    /// Waits until no command runs.
    pub(crate) async fn wait_until_idle(&self) {
        let list_processes = || self.call_method("process.Process/List", json!({}));
        wait_until(async || list_processes().await["processes"] == json!([])).await;
    }

    /// Runs `script` with the fields of `options` added to the request.
    pub(crate) async fn start_script(&self, script: &str, mut options: Value) -> Events {
        options["process"]["cmd"] = json!("/bin/sh");
        options["process"]["args"] = json!(["-c", script]);
        self.open_stream(Request::post("/process.Process/Start"), encode_frames(&[options])).await
    }
}

pub(crate) fn encode_frames(messages: &[Value]) -> Vec<u8> {
    let encode =
        |text: String| [&[0][..], &(text.len() as u32).to_be_bytes(), text.as_bytes()].concat();
    messages.iter().map(Value::to_string).flat_map(encode).collect()
}

pub(crate) struct Events {
    pub(crate) headers: HeaderMap,
    chunks: BodyDataStream,
    buffer: BytesMut,
}

#[derive(Debug, Default)]
pub(crate) struct Output {
    /// Includes the output of a terminal.
    pub(crate) stdout: String,
    pub(crate) stderr: String,
    pub(crate) end: Value,
    pub(crate) error: Value,
}

impl Events {
    pub(crate) fn get_confirmation_path(&self) -> Option<&str> {
        self.headers.get("sandplane-confirmation-path").map(|it| it.to_str().unwrap())
    }

    async fn read_bytes(&mut self, length: usize) -> BytesMut {
        while self.buffer.len() < length {
            self.buffer.extend_from_slice(&self.chunks.next().await.unwrap().unwrap());
        }
        self.buffer.split_to(length)
    }

    /// Returns whether the frame ends the stream, and its message.
    pub(crate) async fn read_frame(&mut self) -> (bool, Value) {
        let mut header = self.read_bytes(5).await;
        let (flags, length) = (header.get_u8(), header.get_u32());
        (flags == 2, serde_json::from_slice(&self.read_bytes(length as usize).await).unwrap())
    }

    /// Reads the start event, and returns a selector of the process.
    pub(crate) async fn read_selector(&mut self) -> Value {
        json!({ "pid": self.read_frame().await.1["event"]["start"]["pid"].as_u64().unwrap() })
    }

    /// Reads until the stream ends or `is_complete` holds.
    pub(crate) async fn read_until(&mut self, is_complete: impl Fn(&Output) -> bool) -> Output {
        let mut output = Output::default();
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !is_complete(&output) {
            assert!(Instant::now() < deadline, "the stream has only keepalive events");
            let (is_last, mut message) = self.read_frame().await;
            if is_last {
                return Output { error: message["error"].take(), ..output };
            }
            let decode = |source: &str| {
                let text = message["event"]["data"][source].as_str().unwrap_or_default();
                String::from_utf8(BASE64_STANDARD.decode(text).unwrap()).unwrap()
            };
            output.stdout += &(decode("stdout") + &decode("pty"));
            output.stderr += &decode("stderr");
            output.end = message["event"]["end"].take();
        }
        output
    }

    pub(crate) async fn read_to_end(mut self) -> Output {
        self.read_until(|_| false).await
    }
}
