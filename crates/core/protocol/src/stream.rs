//! Ordered, bounded, full-duplex message streams between nodes.
//!
//! A stream is one authenticated POST whose request body and response body both stay open. Each
//! is a sequence of `postcard` messages with a length prefix. The receiver gets a prefix of what
//! was sent, in order. A stream can stall for ever without an error, so its users need timeouts,
//! and a server ends one whose client sends nothing for its `client_timeout`.

use std::convert::Infallible;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use axum::response::IntoResponse;
use bytes::{Bytes, BytesMut};
use http::header;
use http_body::Frame;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use sandplane_runtime::{Body, MESSAGE_STREAM_CONTENT_TYPE, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio_util::codec::{Decoder, Encoder, LengthDelimitedCodec};

use crate::rpc::{MAX_MESSAGE_BYTES, decode_message, encode_message};

/// A sender accepts no message while this many bytes wait for the connection.
pub const MAX_QUEUED_BYTES: usize = 256 << 10;

/// The path and the message types of a stream.
pub trait StreamProtocol {
    /// The path of the request that opens it. The version covers the encoding of all messages.
    const PATH: &'static str;
    /// Maximum length of a [`Self::ServerMessage`].
    const MAX_SERVER_MESSAGE_BYTES: usize = MAX_MESSAGE_BYTES;
    /// A message from the node that opened the stream.
    type ClientMessage: Serialize + DeserializeOwned + Send + 'static;
    /// A message from the node that accepted it.
    type ServerMessage: Serialize + DeserializeOwned + Send + 'static;
}

/// A message cannot be sent or received.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamError {
    /// One of the two ends has closed the stream.
    #[error("the stream is closed")]
    Closed,
    /// The connection failed. Any suffix of the sent messages may be lost.
    #[error("the stream was interrupted: {0}")]
    Interrupted(String),
    /// The message exceeds its maximum length, or cannot be decoded.
    #[error("invalid stream message: {0}")]
    InvalidMessage(String),
    /// [`MessageSender::try_send`] found [`MAX_QUEUED_BYTES`] in the queue.
    #[error("the peer has not read the last {MAX_QUEUED_BYTES} bytes of the stream")]
    Full,
}

/// Accepts the stream whose request has `body`. The handler must return the response, and use the
/// other two values in another task.
pub fn accept_stream<P: StreamProtocol>(
    body: Body,
) -> (Response, MessageSender<P::ServerMessage>, MessageReceiver<P::ClientMessage>) {
    let (sender, response_body) = create_sender(P::MAX_SERVER_MESSAGE_BYTES);
    let receiver = MessageReceiver::new(body, &sender, MAX_MESSAGE_BYTES);
    let headers = [(header::CONTENT_TYPE, MESSAGE_STREAM_CONTENT_TYPE)];
    ((headers, response_body).into_response(), sender, receiver)
}

/// Returns a sender, and the HTTP body that carries its messages.
pub(crate) fn create_sender<T>(max_message_bytes: usize) -> (MessageSender<T>, Body) {
    let queue = Arc::new(SendQueue { max_message_bytes, ..SendQueue::default() });
    let body = Body::new(QueueBody(queue.clone()));
    (MessageSender { queue: Arc::new(CloseOnDrop(queue)), message_type: PhantomData }, body)
}

fn create_codec(max_message_bytes: usize) -> LengthDelimitedCodec {
    LengthDelimitedCodec::builder().max_frame_length(max_message_bytes).new_codec()
}

/// The encoded messages that the connection has not taken yet.
#[derive(Default)]
struct SendQueue {
    max_message_bytes: usize,
    state: Mutex<QueueState>,
    /// Signals that the queue was emptied or closed.
    space_signal: Notify,
}

#[derive(Default)]
struct QueueState {
    buffer: BytesMut,
    is_closed: bool,
    body_waker: Option<Waker>,
}

impl SendQueue {
    fn push(&self, message: Bytes) -> Result<(), StreamError> {
        let mut state = self.state.lock();
        if state.is_closed {
            return Err(StreamError::Closed);
        }
        if state.buffer.len() >= MAX_QUEUED_BYTES {
            return Err(StreamError::Full);
        }
        let result = create_codec(self.max_message_bytes).encode(message, &mut state.buffer);
        let waker = state.body_waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
        result.map_err(|error| StreamError::InvalidMessage(error.to_string()))
    }

    fn close(&self) {
        let waker = {
            let mut state = self.state.lock();
            state.is_closed = true;
            state.body_waker.take()
        };
        waker.into_iter().for_each(Waker::wake);
        self.space_signal.notify_waiters();
    }
}

struct CloseOnDrop(Arc<SendQueue>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// Yields the whole queue as one chunk, so that messages that are ready together share a write.
struct QueueBody(Arc<SendQueue>);

impl http_body::Body for QueueBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let mut state = self.0.state.lock();
        if state.buffer.is_empty() {
            if state.is_closed {
                return Poll::Ready(None);
            }
            state.body_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let chunk = std::mem::take(&mut state.buffer).freeze();
        drop(state);
        if chunk.len() >= MAX_QUEUED_BYTES {
            self.0.space_signal.notify_waiters();
        }
        Poll::Ready(Some(Ok(Frame::data(chunk))))
    }
}

impl Drop for QueueBody {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// The sending half of a stream. Dropping its last clone ends that direction after the queued
/// messages.
pub struct MessageSender<T> {
    queue: Arc<CloseOnDrop>,
    message_type: PhantomData<fn(T)>,
}

impl<T> Clone for MessageSender<T> {
    fn clone(&self) -> Self {
        Self { queue: self.queue.clone(), message_type: PhantomData }
    }
}

impl<T: Serialize> MessageSender<T> {
    /// Queues `message`, and waits first while the queue is full. A cancelled call sends nothing.
    pub fn send(
        &self,
        message: &T,
    ) -> impl Future<Output = Result<(), StreamError>> + Send + use<'_, T> {
        let (queue, message) = (&self.queue.0, Bytes::from(encode_message(message)));
        async move {
            loop {
                let space = queue.space_signal.notified();
                match queue.push(message.clone()) {
                    Err(StreamError::Full) => space.await,
                    result => return result,
                }
            }
        }
    }

    /// Queues `message` unless the queue is full.
    pub fn try_send(&self, message: &T) -> Result<(), StreamError> {
        self.queue.0.push(encode_message(message).into())
    }
}

/// The receiving half of a stream. Dropping it also ends the sending direction, after the queued
/// messages.
pub struct MessageReceiver<T> {
    pub(crate) body: Body,
    buffer: BytesMut,
    codec: LengthDelimitedCodec,
    _send_queue: CloseOnDrop,
    message_type: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> MessageReceiver<T> {
    pub(crate) fn new<S>(body: Body, sender: &MessageSender<S>, max_message_bytes: usize) -> Self {
        Self {
            body,
            buffer: BytesMut::new(),
            codec: create_codec(max_message_bytes),
            _send_queue: CloseOnDrop(sender.queue.0.clone()),
            message_type: PhantomData,
        }
    }

    /// Waits for the next message. A cancelled call loses none. After an error the stream must be
    /// dropped.
    pub async fn receive(&mut self) -> Result<T, StreamError> {
        loop {
            let frame = self.codec.decode(&mut self.buffer);
            if let Some(frame) = frame.map_err(|it| StreamError::InvalidMessage(it.to_string()))? {
                if self.buffer.is_empty() {
                    // An idle stream must not keep the allocation of its largest message.
                    self.buffer = BytesMut::new();
                }
                return decode_message(&frame)
                    .map_err(|error| StreamError::InvalidMessage(error.message));
            }
            let frame = self.body.frame().await.ok_or(StreamError::Closed)?;
            let frame = frame.map_err(|error| StreamError::Interrupted(error.to_string()))?;
            self.buffer.extend_from_slice(frame.data_ref().map_or(&[], |chunk| chunk));
        }
    }
}
