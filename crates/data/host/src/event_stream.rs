//! Deciding from when a migration may cut a response that need not end by itself.

use std::pin::Pin;
use std::task::{Context, Poll};

use http::HeaderValue;
use http_body::{Body, Frame, SizeHint};
use sandplane_runtime::Response;

/// Returns whether `response` is a stream of events.
pub(crate) fn is_event_stream(response: &Response) -> bool {
    let content_type =
        response.headers().get(http::header::CONTENT_TYPE).map(HeaderValue::as_bytes);
    content_type.is_some_and(|it| {
        it.starts_with(b"application/connect+") || it.starts_with(b"text/event-stream")
    })
}

/// Calls `allow_cut` once the first event of `body`, which its client needs to reattach, is certain to be sent.
///
/// That is when `body` is pending after a frame: the server then flushes its buffer, which it discards after an error.
pub(crate) struct EventStream<B> {
    body: B,
    allow_cut: Option<fn(&mut B)>,
    has_yielded_frame: bool,
}

impl<B> EventStream<B> {
    pub(crate) fn new(body: B, allow_cut: fn(&mut B)) -> Self {
        Self { body, allow_cut: Some(allow_cut), has_yielded_frame: false }
    }
}

impl<B: Body + Unpin> Body for EventStream<B> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<B::Data>, B::Error>>> {
        let poll = Pin::new(&mut self.body).poll_frame(context);
        if poll.is_ready() {
            self.has_yielded_frame = true;
        } else if self.has_yielded_frame
            && let Some(allow_cut) = self.allow_cut.take()
        {
            allow_cut(&mut self.body);
        }
        poll
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::task::Waker;

    use futures::channel::mpsc;

    use super::*;

    #[test]
    fn stream_is_not_cut_before_its_first_events_are_flushed() {
        let (sender, receiver) = mpsc::channel::<Result<&str, Infallible>>(1);
        let cut_at_once = |body: &mut _| *body = axum::body::Body::empty();
        let mut stream = EventStream::new(axum::body::Body::from_stream(receiver), cut_at_once);
        let mut poll_data = || {
            let poll = Pin::new(&mut stream).poll_frame(&mut Context::from_waker(Waker::noop()));
            poll.map(|frame| frame.map(|frame| frame.unwrap().into_data().unwrap()))
        };
        assert_eq!(poll_data(), Poll::Pending);
        for event in ["start", "output"] {
            sender.clone().try_send(Ok(event)).unwrap();
            assert_eq!(poll_data(), Poll::Ready(Some(event.into())));
        }
        assert_eq!(poll_data(), Poll::Pending);
        assert_eq!(poll_data(), Poll::Ready(None));
    }
}
