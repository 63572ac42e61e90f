//! A client's view of a command's stream, which a later connection can continue.

use axum::body::Body;
use http::{HeaderValue, Request, Response, header};
use serde_json::{Value, json};

use crate::connect::{FrameReader, STREAM_CONTENT_TYPE, encode_message_frame};
use crate::{EVENT_OFFSETS_HEADER, OFFSET_FIELD, REPLAY_OFFSET_HEADER};

/// The path of the call that opens another stream of a command.
pub const CONNECT_PATH: &str = "/process.Process/Connect";

/// A command's stream has ended before its last message.
#[derive(Debug, thiserror::Error)]
#[error("the command's stream was cut: {0}")]
pub struct StreamCut(String);

/// Yields each message of a command once, over any number of connections.
pub struct CommandEvents {
    messages: FrameReader,
    /// `None` unless the request had [`EVENT_OFFSETS_HEADER`], and the agent knows that.
    agent_start_id: Option<HeaderValue>,
    pid: Option<u64>,
    replay_offset: Option<u64>,
    has_exit_code: bool,
}

impl CommandEvents {
    /// Reads `body`. `agent_start_id` is its response's [`EVENT_OFFSETS_HEADER`].
    pub fn new(body: Body, agent_start_id: Option<HeaderValue>) -> Self {
        let messages = FrameReader::from_response(body);
        Self { messages, agent_start_id, pid: None, replay_offset: None, has_exit_code: false }
    }

    /// Returns the next message without its offset. The last one has no `event`.
    pub async fn read_message(&mut self) -> Result<Value, StreamCut> {
        loop {
            let mut message: Value = match self.messages.read_message().await {
                Ok(Some(message)) => message,
                _ if self.has_exit_code => return Ok(json!({})),
                Ok(None) => return Err(StreamCut("it has no last message".to_owned())),
                Err(error) => return Err(StreamCut(error.to_string())),
            };
            let offset = message.as_object_mut().and_then(|fields| fields.remove(OFFSET_FIELD));
            self.replay_offset = offset.and_then(|offset| offset.as_u64());
            self.has_exit_code |= message["event"]["end"].is_object();
            if message.get("event").is_none() {
                // The end of the body shows a proxy that the stream needs no confirmation.
                self.messages.read_message::<Value>().await.ok();
            }
            let pid = message["event"]["start"]["pid"].as_u64();
            if pid.is_none_or(|pid| self.pid.replace(pid).is_none()) {
                return Ok(message);
            }
        }
    }

    /// Returns the request for the messages that follow, unless no stream can supply exactly those.
    pub fn create_continuation_request(&self) -> Option<Request<Body>> {
        let request = Request::post(CONNECT_PATH)
            .header(header::CONTENT_TYPE, STREAM_CONTENT_TYPE)
            .header(EVENT_OFFSETS_HEADER, 1)
            .header(REPLAY_OFFSET_HEADER, self.replay_offset?);
        request.body(encode_message_frame(&json!({ "process": { "pid": self.pid? } })).into()).ok()
    }

    /// Closes the connection, after which [`Self::read_message`] reports a cut that cannot be continued.
    pub fn close_connection(&mut self) {
        self.messages = FrameReader::from_response(Body::empty());
        self.replay_offset = None;
    }

    /// Continues with the `response` to that request. Returns `false` if the agent has restarted.
    pub fn continue_with(&mut self, response: Response<Body>) -> bool {
        let is_same_agent =
            response.headers().get(EVENT_OFFSETS_HEADER) == self.agent_start_id.as_ref();
        if is_same_agent {
            self.messages = FrameReader::from_response(response.into_body());
        }
        is_same_agent
    }
}
