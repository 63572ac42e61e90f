//! Backpressure for the multipart parser.
//!
//! On each poll, `multer` appends all available chunks to its buffer, even if that holds complete
//! parts. Here it receives a chunk only after it has failed to make progress without one.

use std::io;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;

/// Bounds the preamble and the headers of one part, which the parser buffers whole.
const MAX_UNPARSED_BYTES: usize = 1 << 20;

#[derive(Default)]
struct State {
    is_chunk_requested: bool,
    /// Received since the parser's last result.
    unparsed_bytes: usize,
}

#[derive(Default)]
pub(super) struct ParserDemand(Mutex<State>);

impl ParserDemand {
    /// Returns the parser's input. The parser must be polled through [`Self::poll_parser`].
    pub(super) fn limit_chunks(
        &self,
        mut chunks: impl Stream<Item = Result<Bytes, axum::Error>> + Send + Unpin,
    ) -> impl Stream<Item = io::Result<Bytes>> + Send {
        stream::poll_fn(move |context: &mut Context<'_>| {
            let mut state = self.0.lock();
            if !state.is_chunk_requested {
                return Poll::Pending;
            }
            if state.unparsed_bytes > MAX_UNPARSED_BYTES {
                let message = format!("no part begins within {MAX_UNPARSED_BYTES} bytes");
                return Poll::Ready(Some(Err(io::Error::other(message))));
            }
            let chunk = ready!(chunks.poll_next_unpin(context));
            state.is_chunk_requested = false;
            state.unparsed_bytes += chunk.iter().flatten().map(Bytes::len).sum::<usize>();
            Poll::Ready(chunk.map(|chunk| chunk.map_err(io::Error::other)))
        })
    }

    /// Repeats `poll`, with one more chunk each time, until it is ready or no chunk is available.
    pub(super) fn poll_parser<T>(&self, mut poll: impl FnMut() -> Poll<T>) -> Poll<T> {
        loop {
            let result = poll();
            let mut state = self.0.lock();
            if result.is_ready() {
                *state = State::default();
                return result;
            }
            if std::mem::replace(&mut state.is_chunk_requested, true) {
                return Poll::Pending;
            }
        }
    }
}
