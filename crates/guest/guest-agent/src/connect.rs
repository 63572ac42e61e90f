//! The Connect protocol with the JSON codec. A unary body is one message. A streaming body is a
//! sequence of frames: a flag byte, a big-endian 32-bit length and a message.

use std::convert::Infallible;

use axum::body::{Body, BodyDataStream};
use axum::extract::{FromRequest, Request};
use axum::response::{IntoResponse, Response};
use bytes::{Buf, Bytes, BytesMut};
use futures::stream::Fuse;
use futures::{Stream, StreamExt, stream};
use http::{HeaderMap, header};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::error::{AgentError, Code, reject_argument};

pub(crate) const MAX_MESSAGE_BYTES: usize = 16 << 20;
pub(crate) const STREAM_CONTENT_TYPE: &str = "application/connect+json";
const FRAME_HEADER_BYTES: usize = 5;
const END_OF_STREAM_FLAG: u8 = 2;

/// Extracts the message of a unary call.
pub(crate) struct Message<T>(pub(crate) T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Message<T> {
    type Rejection = AgentError;

    async fn from_request(request: Request, state: &S) -> Result<Self, AgentError> {
        decode_message(&Bytes::from_request(request, state).await.map_err(reject_argument)?)
            .map(Self)
    }
}

fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, AgentError> {
    serde_json::from_slice(bytes)
        .map_err(|error| reject_argument(format_args!("invalid JSON message: {error}")))
}

/// Decodes a body of a streaming call.
pub struct FrameReader {
    pub(crate) chunks: Fuse<BodyDataStream>,
    buffer: BytesMut,
    is_response: bool,
}

impl FrameReader {
    pub(crate) fn new(body: Body) -> Self {
        Self { chunks: body.into_data_stream().fuse(), buffer: BytesMut::new(), is_response: false }
    }

    /// Reads a response, whose last message is empty or has the field `error`.
    pub fn from_response(body: Body) -> Self {
        Self { is_response: true, ..Self::new(body) }
    }

    /// Returns the next message, or `None` at the end of the body.
    pub async fn read_json(&mut self) -> Result<Option<Value>, impl std::error::Error + use<>> {
        self.read_message().await
    }

    /// Returns the next message, or `None` at the end of the body.
    pub(crate) async fn read_message<T: DeserializeOwned>(
        &mut self,
    ) -> Result<Option<T>, AgentError> {
        loop {
            if let Some(frame) = self.take_frame()? {
                return decode_message(&frame).map(Some);
            }
            match self.chunks.next().await {
                Some(chunk) => self.buffer.extend_from_slice(&chunk.map_err(reject_argument)?),
                None if self.buffer.is_empty() => return Ok(None),
                None => return Err(reject_argument("the body ends inside a frame")),
            }
        }
    }

    pub(crate) async fn require_message<T: DeserializeOwned>(&mut self) -> Result<T, AgentError> {
        self.read_message().await?.ok_or_else(|| reject_argument("the request has no message"))
    }

    fn take_frame(&mut self) -> Result<Option<BytesMut>, AgentError> {
        let Some(mut header) = self.buffer.get(..FRAME_HEADER_BYTES) else { return Ok(None) };
        let (flags, length) = (header.get_u8(), header.get_u32() as usize);
        let is_response_end = self.is_response && flags == END_OF_STREAM_FLAG;
        if (flags != 0 && !is_response_end) || length > MAX_MESSAGE_BYTES {
            return Err(reject_argument(format_args!(
                "a frame has flags {flags} and length {length}; expected an uncompressed message \
                 of at most {MAX_MESSAGE_BYTES} bytes"
            )));
        }
        let frame_length = FRAME_HEADER_BYTES + length;
        Ok((self.buffer.len() >= frame_length)
            .then(|| self.buffer.split_to(frame_length).split_off(FRAME_HEADER_BYTES)))
    }
}

/// Counts the complete frames of a streaming body, without buffering their messages.
#[derive(Default)]
pub struct FrameCounter {
    /// The number of complete frames.
    pub frame_count: usize,
    /// The received part of the current frame's header.
    header: Vec<u8>,
    /// The number of bytes received of the current frame's message.
    message_bytes: usize,
}

impl FrameCounter {
    /// Returns whether the body so far ends with a complete frame, or is empty.
    pub fn is_between_frames(&self) -> bool {
        self.header.is_empty()
    }

    /// Consumes the next `chunk` of the body.
    pub fn count_frames(&mut self, mut chunk: &[u8]) {
        while !chunk.is_empty() {
            let header_bytes = chunk.len().min(FRAME_HEADER_BYTES - self.header.len());
            self.header.extend_from_slice(&chunk[..header_bytes]);
            chunk.advance(header_bytes);
            let Some(mut length) = self.header.get(1..FRAME_HEADER_BYTES) else { return };
            let missing_bytes = length.get_u32() as usize - self.message_bytes;
            if chunk.len() < missing_bytes {
                self.message_bytes += chunk.len();
                return;
            }
            chunk.advance(missing_bytes);
            self.header.clear();
            (self.frame_count, self.message_bytes) = (self.frame_count + 1, 0);
        }
    }
}

/// Returns the response of a streaming call, whose status is 200 even after an error. The first
/// error ends the stream.
pub(crate) fn encode_stream(
    messages: Result<impl Stream<Item = Result<Value, AgentError>> + Send + 'static, AgentError>,
) -> Response {
    let messages = match messages {
        Ok(messages) => messages.boxed(),
        Err(error) => stream::iter([Err(error)]).boxed(),
    };
    let frames = stream::unfold(Some(messages), async |messages| {
        let mut messages = messages?;
        Some(match messages.next().await {
            Some(Ok(message)) => (encode_frame(0, &message), Some(messages)),
            Some(Err(error)) => {
                (encode_frame(END_OF_STREAM_FLAG, &json!({ "error": error })), None)
            }
            None => (encode_frame(END_OF_STREAM_FLAG, &json!({})), None),
        })
    });
    let body = Body::from_stream(frames.map(Ok::<_, Infallible>));
    ([(header::CONTENT_TYPE, STREAM_CONTENT_TYPE)], body).into_response()
}

/// Returns whether a request with these `headers` is a streaming call.
pub fn is_streaming_call(headers: &HeaderMap) -> bool {
    headers.get(header::CONTENT_TYPE).is_some_and(|value| value == STREAM_CONTENT_TYPE)
}

/// Refuses a streaming call with `failed_precondition`. With an HTTP error status instead, the
/// JavaScript SDK would not show `message`.
pub fn refuse_stream(message: impl std::fmt::Display) -> Response {
    encode_stream(Ok(stream::iter([Err(Code::FailedPrecondition.with_message(message))])))
}

/// Returns a frame of an input stream that the agent ignores.
pub fn encode_input_keepalive() -> Vec<u8> {
    encode_frame(0, &json!({ "keepalive": {} }))
}

/// Returns `message` as a frame of a streaming call's request.
pub fn encode_message_frame(message: &Value) -> Vec<u8> {
    encode_frame(0, message)
}

/// Returns `message`, which [`CommandEvents`](crate::CommandEvents) has read, as a frame.
pub fn encode_response_frame(message: &Value) -> Vec<u8> {
    encode_frame(if message.get("event").is_some() { 0 } else { END_OF_STREAM_FLAG }, message)
}

fn encode_frame(flags: u8, message: &Value) -> Vec<u8> {
    let text = message.to_string();
    [&[flags][..], &(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}
