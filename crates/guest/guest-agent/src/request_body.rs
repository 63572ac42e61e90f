//! Request bodies that the agent answers before it has read them.

use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};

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
