//! Request bodies that the agent answers before it has read them.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::{Stream, StreamExt};
use hyper::body::{Frame, SizeHint};

/// How long a refusal waits for the rest of its request. The SDKs wait for twice as long.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);

/// Reads the remaining `chunks`. Closing a connection with unread data resets it, and the proxies
/// then lose the response.
pub(crate) async fn discard_body(
    mut chunks: impl Stream<Item = Result<Bytes, axum::Error>> + Send + Unpin + 'static,
) {
    let discard = tokio::spawn(async move { while let Some(Ok(_)) = chunks.next().await {} });
    tokio::time::timeout(DISCARD_TIMEOUT, discard).await.ok();
}

/// A body whose remainder goes to [`discard_body`] when its reader drops it.
pub(crate) struct ForwardedBody(pub(crate) Body);

impl HttpBody for ForwardedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = Pin::new(&mut self.0).poll_frame(context);
        if let Poll::Ready(None | Some(Err(_))) = frame {
            self.0 = Body::empty();
        }
        frame
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

impl Drop for ForwardedBody {
    fn drop(&mut self) {
        if !self.0.is_end_stream() {
            tokio::spawn(discard_body(std::mem::take(&mut self.0).into_data_stream()));
        }
    }
}
