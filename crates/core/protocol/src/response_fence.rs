//! Keeping a proxy from passing on the answer of a VM that a rollback has replaced.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use http_body::{Frame, SizeHint};
use sandplane_runtime::{Body, Response};

use crate::{ApiError, ErrorCode};

/// Ends one response once its VM is known to be replaced.
#[derive(Clone)]
pub struct ResponseFence(Arc<dyn Fn() -> bool + Send + Sync>);

impl ResponseFence {
    /// `is_vm_replaced` is called after each part of the response has arrived.
    pub fn new(is_vm_replaced: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self(Arc::new(is_vm_replaced))
    }

    /// Returns whether data of the VM may still be passed on.
    pub fn is_open(&self) -> bool {
        !self.0()
    }

    /// Fails if the VM is replaced. Otherwise the body of the result fails once it is.
    pub fn guard_response(&self, response: Response) -> Result<Response, ApiError> {
        self.require_open()?;
        Ok(response.map(|body| self.guard_body(body)))
    }

    /// Returns a body that fails once the fence has closed.
    pub fn guard_body(&self, body: Body) -> Body {
        Body::new(FencedBody { body, fence: self.clone() })
    }

    fn require_open(&self) -> Result<(), ApiError> {
        if self.is_open() { Ok(()) } else { Err(create_replacement_error()) }
    }
}

/// Returns the error that takes the place of a replaced VM's answer.
pub fn create_replacement_error() -> ApiError {
    ErrorCode::Unavailable.with_message("a rollback has replaced the VM that received the request")
}

/// Returns a body that fails with the output of `interruption`, once that completes while `body` has no data. A fence
/// alone ends no body whose host is silent.
pub fn interrupt_silent_body(
    body: Body,
    interruption: impl Future<Output = ApiError> + Send + 'static,
) -> Body {
    Body::new(InterruptibleBody { body, interruption: interruption.boxed() })
}

struct InterruptibleBody {
    body: Body,
    interruption: BoxFuture<'static, ApiError>,
}

impl http_body::Body for InterruptibleBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) {
            return Poll::Ready(frame);
        }
        let error = ready!(self.interruption.poll_unpin(context));
        // A later poll must not reach the completed future.
        self.interruption = future::ready(error.clone()).boxed();
        Poll::Ready(Some(Err(axum::Error::new(error))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

struct FencedBody {
    body: Body,
    fence: ResponseFence,
}

impl http_body::Body for FencedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        Poll::Ready(
            frame.map(|frame| self.fence.require_open().map_err(axum::Error::new).and(frame)),
        )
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
    use futures::{StreamExt, stream};

    use super::*;

    #[test]
    fn interruption_ends_a_body_only_once_it_has_no_data() {
        let chunks = stream::iter([Ok::<_, ApiError>("data")]).chain(stream::pending());
        let body =
            interrupt_silent_body(Body::from_stream(chunks), async { create_replacement_error() });
        let mut chunks = body.into_data_stream();
        let results = [(); 3].map(|()| chunks.next().now_or_never().unwrap().unwrap().ok());
        assert_eq!(results, [Some("data".into()), None, None]);
    }
}
