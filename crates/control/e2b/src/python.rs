//! Behaviour that only the Python SDK needs.

use http::HeaderMap;
use sandplane_guest_agent::is_streaming_call;

use crate::credentials::get_header_text;

/// Returns whether a request with `headers` opens a stream of the Python SDK. Over HTTP/2, the unread
/// output of its handle takes up the window of its whole connection. Node.js has no such limit.
pub fn is_python_stream(headers: &HeaderMap) -> bool {
    is_streaming_call(headers)
        && get_header_text(headers, "user-agent")
            .is_some_and(|text| text.starts_with("connectrpc/"))
}
