//! Behaviour that only the JavaScript SDK needs.

use axum::middleware::Next;
use http::{HeaderMap, HeaderValue, header};
use sandplane_runtime::{Request, Response};

use crate::credentials::get_header_text;

/// The highest value that the SDK accepts, and its longest timeout. It makes no retry that would start after its request's timeout.
const RETRY_AFTER_SECONDS: u32 = 2_147_483;

/// A caller can replace `User-Agent`. Only the calls that do not go to the guest have `lang`.
pub(crate) fn is_javascript_sdk(headers: &HeaderMap) -> bool {
    get_header_text(headers, "lang") == Some("js")
        || get_header_text(headers, "user-agent")
            .is_some_and(|text| text.starts_with("e2b-js-sdk/"))
}

/// For a call whose repeat has another result. The SDK ignores `Should-Retry`, and repeats any call
/// after a 502 or 503.
pub(crate) async fn prevent_retry(request: Request, next: Next) -> Response {
    let is_javascript = is_javascript_sdk(request.headers());
    let mut response = next.run(request).await;
    if is_javascript && response.status().is_server_error() {
        response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(RETRY_AFTER_SECONDS));
    }
    response
}
