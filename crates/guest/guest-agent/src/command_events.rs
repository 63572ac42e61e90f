//! A client's view of a command's stream, which a later connection can continue.

use axum::body::Body;
use http::{HeaderMap, HeaderValue, Request, Response, header};
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::acknowledgements::{Acknowledger, ReadProgress};
use crate::connect::{FrameReader, STREAM_CONTENT_TYPE, encode_message_frame};
use crate::error::Code;
use crate::process::{DATA_LOSS_MESSAGE, GAP_MESSAGE, is_gap_event};
use crate::{EVENT_OFFSETS_HEADER, OFFSET_FIELD, READER_ID_HEADER, REPLAY_OFFSET_HEADER};

/// The path of the call that opens another stream of a command.
pub const CONNECT_PATH: &str = "/process.Process/Connect";
/// The code of the error that ends a stream whose continuation lacks output.
pub const DATA_LOSS_CODE: &str = "data_loss";

/// A command's stream has ended before its last message.
#[derive(Debug, thiserror::Error)]
#[error("the command's stream was cut: {0}")]
pub struct StreamCut(String);

/// Yields each message of a command once, over any number of connections, or ends with an error.
pub struct CommandEvents {
    messages: FrameReader,
    /// `None` unless the request had [`EVENT_OFFSETS_HEADER`], and the agent knows that.
    agent_start_id: Option<HeaderValue>,
    pid: Option<u64>,
    replay_offset: Option<u64>,
    has_exit_code: bool,
    /// `None` unless the agent holds output for this reader.
    reader: Option<(u64, watch::Sender<ReadProgress>)>,
    /// No output has followed the connection's start event. Only there can an agent report a gap.
    is_at_start: bool,
    is_continued: bool,
    /// The first connection began after output had been discarded.
    has_initial_gap: bool,
}

impl CommandEvents {
    /// Adds the headers with which a request for a stream can be continued. `reader_id` is random.
    pub fn add_request_headers(headers: &mut HeaderMap, reader_id: u64) {
        headers.insert(EVENT_OFFSETS_HEADER, 1.into());
        headers.insert(READER_ID_HEADER, reader_id.into());
    }

    /// Reads the response to such a request, and removes the headers that answer those. The caller
    /// runs the [`Acknowledger`], which the agent of an earlier template does not need.
    pub fn new(headers: &mut HeaderMap, body: Body) -> (Self, Option<Acknowledger>) {
        let reader_id =
            headers.remove(READER_ID_HEADER).and_then(|id| id.to_str().ok()?.parse().ok());
        let (sender, progress) = watch::channel(ReadProgress::default());
        let events = Self {
            messages: FrameReader::from_response(body),
            agent_start_id: headers.remove(EVENT_OFFSETS_HEADER),
            pid: None,
            replay_offset: None,
            has_exit_code: false,
            reader: reader_id.map(|id| (id, sender)),
            is_at_start: true,
            is_continued: false,
            has_initial_gap: false,
        };
        (events, reader_id.map(|reader_id| Acknowledger { reader_id, progress }))
    }

    /// Wakes the [`Acknowledger`] only once an acknowledgement is due.
    fn publish_progress(&self, is_waiting: bool) {
        let Some((_, sender)) = &self.reader else { return };
        sender.send_if_modified(|progress| {
            let offset = self.replay_offset.unwrap_or(progress.offset);
            let latest = ReadProgress { offset, is_waiting };
            latest.is_step_after(std::mem::replace(progress, latest).offset)
        });
    }

    /// Returns the next message without its offset. The last one has no `event`.
    pub async fn read_message(&mut self) -> Result<Value, StreamCut> {
        self.publish_progress(true);
        let result = self.receive_message().await;
        self.publish_progress(false);
        let mut message = result?;
        if message["event"]["start"].is_null() && std::mem::take(&mut self.is_at_start) {
            let has_gap = is_gap_event(&message);
            // The agent removes an ended command together with its output.
            if self.is_continued && (has_gap || message["error"]["code"] == json!(Code::NotFound)) {
                self.close_connection();
                return Ok(json!({ "error": Code::DataLoss.with_message(DATA_LOSS_MESSAGE) }));
            }
            self.has_initial_gap |= has_gap;
        }
        // The agent's warning covers only its own connection.
        if self.has_initial_gap
            && let Some(error @ Value::Null) = message.pointer_mut("/event/end/error")
        {
            *error = GAP_MESSAGE.into();
        }
        Ok(message)
    }

    async fn receive_message(&mut self) -> Result<Value, StreamCut> {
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
        let mut request = Request::post(CONNECT_PATH)
            .header(header::CONTENT_TYPE, STREAM_CONTENT_TYPE)
            .header(EVENT_OFFSETS_HEADER, 1)
            .header(REPLAY_OFFSET_HEADER, self.replay_offset?);
        if let Some((reader_id, _)) = self.reader {
            request = request.header(READER_ID_HEADER, reader_id);
        }
        request.body(encode_message_frame(&json!({ "process": { "pid": self.pid? } })).into()).ok()
    }

    /// Closes the connection, after which [`Self::read_message`] reports a cut that cannot be continued.
    pub fn close_connection(&mut self) {
        self.messages = FrameReader::from_response(Body::empty());
        (self.replay_offset, self.reader) = (None, None);
    }

    /// Continues with the `response` to that request. Returns `false` if the agent has restarted.
    pub fn continue_with(&mut self, response: Response<Body>) -> bool {
        let is_same_agent =
            response.headers().get(EVENT_OFFSETS_HEADER) == self.agent_start_id.as_ref();
        if is_same_agent {
            self.messages = FrameReader::from_response(response.into_body());
            (self.is_at_start, self.is_continued) = (true, true);
        }
        is_same_agent
    }
}
