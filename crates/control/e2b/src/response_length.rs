//! Giving a guest port's response a length, for a caller that uses HTTP/1.0 over TLS.
//!
//! Without a length the response ends with its connection. nginx takes even the reset of a TLS
//! connection for that end, so a response would look complete after a crash of the adapter.

use std::time::Duration;

use axum::body::HttpBody;
use sandplane_protocol::json::read_body;
use sandplane_runtime::{Response, Runtime};

use crate::error::E2bError;

const MAX_BUFFERED_BYTES: usize = 1 << 20;
/// Below nginx's default `proxy_read_timeout`, so that its client receives the error.
const BUFFERING_TIMEOUT: Duration = Duration::from_secs(50);

/// Buffers a body of unknown length. Fails if it is too large or too slow for that.
pub(crate) async fn require_known_length(
    response: Response,
    runtime: &Runtime,
) -> Result<Response, E2bError> {
    if response.body().size_hint().exact().is_some() {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let cause = match runtime.timeout(BUFFERING_TIMEOUT, read_body(body, MAX_BUFFERED_BYTES)).await
    {
        Ok(Ok(bytes)) => return Ok(Response::from_parts(parts, bytes.into())),
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("the body did not end within {BUFFERING_TIMEOUT:?}"),
    };
    Err(E2bError::GuestUnavailable(format!(
        "the guest port's response has no Content-Length, which HTTP/1.0 over TLS needs, and \
         buffering it failed: {cause}; use HTTP/1.1 (in nginx: proxy_http_version 1.1)"
    )))
}
