//! HTTP bodies in transit.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::{mpsc, oneshot};
use futures::{FutureExt, SinkExt, StreamExt, future, stream};
use http::{HeaderMap, header};
use http_body::Body as _;
use sandplane_runtime::{Body, Scheduler};

use crate::{Machine, Process};

/// The body of a message.
pub(crate) enum Payload {
    /// The whole body, which travels with the head.
    Complete(Bytes),
    /// A body whose chunks follow the head.
    Streamed(Body),
}

impl Payload {
    /// Sends `body` from `source`, and sets `Content-Length` in `headers` if it is known.
    pub(crate) fn new(
        body: Body,
        headers: &mut HeaderMap,
        source: &Process,
        destination: &Machine,
    ) -> Self {
        let length = body.size_hint().exact();
        let mut chunks = body.into_data_stream();
        let mut ready_chunks = Vec::new();
        if let Some(length) = length {
            headers.entry(header::CONTENT_LENGTH).or_insert(length.into());
            while let Some(chunk) = chunks.next().now_or_never() {
                match chunk {
                    Some(Ok(chunk)) => ready_chunks.push(chunk),
                    Some(Err(_)) => {
                        return Self::Streamed(Body::from_stream(stream::once(reset())));
                    }
                    None if ready_chunks.len() == 1 => {
                        return Self::Complete(ready_chunks.remove(0));
                    }
                    None => return Self::Complete(ready_chunks.concat().into()),
                }
            }
        }
        let chunks = stream::iter(ready_chunks).map(Ok).chain(chunks);
        Self::Streamed(stream_chunks(Body::from_stream(chunks), source, destination))
    }

    /// Returns the bytes that travel with the head.
    pub(crate) fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Complete(bytes) => bytes,
            Self::Streamed(_) => &[],
        }
    }

    pub(crate) fn into_body(self) -> Body {
        match self {
            Self::Complete(bytes) => bytes.into(),
            Self::Streamed(body) => body,
        }
    }
}

fn reset() -> future::Ready<io::Result<Bytes>> {
    future::err(io::ErrorKind::ConnectionReset.into())
}

/// Reads `body` in a task of `source`, and returns the receiving end. That end fails if `body`
/// fails, `source` is killed or a chunk is stopped by a partition.
fn stream_chunks(body: Body, source: &Process, destination: &Machine) -> Body {
    // `None` marks the end of the body.
    let (mut sender, receiver) = mpsc::channel::<Option<Bytes>>(0);
    let (machine, destination) = (source.machine().clone(), destination.clone());
    let send_chunks = async move {
        let mut chunks = body.into_data_stream();
        loop {
            let chunk = chunks.next().await.transpose().ok()?;
            let bytes = chunk.as_deref().unwrap_or_default();
            machine.0.executor.trace_bytes(bytes);
            let (arrival_sender, arrival) = oneshot::channel();
            let deliver = move || arrival_sender.send(()).unwrap_or_default();
            let route = (&machine, &destination);
            machine.0.network.transmit(route, bytes.len(), Duration::ZERO, deliver);
            arrival.await.ok()?;
            let is_last = chunk.is_none();
            sender.send(chunk).await.ok()?;
            if is_last {
                return Some(());
            }
        }
    };
    source.spawn(send_chunks.map(drop).boxed());
    let chunks = receiver.map(Ok).chain(stream::once(reset().map(|error| error.map(Some))));
    Body::from_stream(chunks.scan((), |(), chunk| future::ready(chunk.transpose())))
}
