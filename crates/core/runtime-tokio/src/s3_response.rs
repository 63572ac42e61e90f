//! Finds the failures in S3 responses, including those with status 200 that `object_store` misses.
//!
//! XML escapes `<` in text, so a search for a tag cannot match a key.

use bytes::Bytes;
use http::{HeaderMap, Method, Response, StatusCode, Uri, header};
use sandplane_runtime::StoreError;

const MAX_ERROR_BODY_BYTES: usize = 512;
/// Errors with a status other than 401 and 403 that a wrong setting causes.
const DENIAL_CODES: [&str; 5] = [
    "AuthorizationHeaderMalformed",
    "ExpiredToken",
    "InvalidToken",
    "NoSuchBucket",
    "PermanentRedirect",
];

/// Checks the `response` to a request with `method` and `uri`.
pub(crate) fn check_response(
    method: &Method,
    uri: &Uri,
    response: &Response<Bytes>,
) -> Result<(), StoreError> {
    let body = response.body();
    if response.status() == StatusCode::PRECONDITION_FAILED && method == Method::PUT {
        Err(StoreError::AlreadyExists)
    } else if !response.status().is_success() {
        Err(classify_error_response(response))
    } else if method == Method::POST {
        check_batch_delete(&String::from_utf8_lossy(body))
    } else if uri.query().is_some_and(|query| query.contains("list-type=2")) {
        check_listing(&String::from_utf8_lossy(body))
    } else {
        Ok(())
    }
}

pub(crate) fn classify_error_response(response: &Response<Bytes>) -> StoreError {
    let (status, body) = (response.status(), format_excerpt(response.body()));
    match status {
        // A missing bucket or a proxy also gives 404, and is no evidence that an object is lost.
        StatusCode::NOT_FOUND if body.contains("<Code>NoSuchKey</Code>") => StoreError::NotFound,
        StatusCode::RANGE_NOT_SATISFIABLE => StoreError::InvalidRange,
        StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => StoreError::Throttled,
        _ => {
            let region = response.headers().get("x-amz-bucket-region");
            let hint = region.map(|region| format!(" (the bucket's region is {region:?})"));
            let message = format!("HTTP status {status}: {body}{}", hint.unwrap_or_default());
            let is_denied = matches!(status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)
                || DENIAL_CODES.iter().any(|code| body.contains(&format!("<Code>{code}</Code>")));
            if is_denied { StoreError::Denied(message) } else { StoreError::Failed(message) }
        }
    }
}

/// Returns whether `error` reports an operation that the store does not implement.
pub(crate) fn is_not_implemented(error: &StoreError) -> bool {
    const MARKERS: [&str; 3] =
        ["HTTP status 501", "HTTP status 405", "<Code>NotImplemented</Code>"];
    matches!(error, StoreError::Failed(message) if MARKERS.iter().any(|marker| message.contains(marker)))
}

/// Returns the start of an error document. The fields after its message can echo the session token.
fn format_excerpt(body: &[u8]) -> String {
    let mut text =
        String::from_utf8_lossy(&body[..body.len().min(MAX_ERROR_BODY_BYTES)]).into_owned();
    text.truncate(text.find("</Message>").unwrap_or(text.len()));
    text
}

/// `object_store` adds 1 to the last offset of a range, which must not overflow.
pub(crate) fn check_content_range(headers: &HeaderMap) -> Result<(), StoreError> {
    let Some(value) = headers.get(header::CONTENT_RANGE) else { return Ok(()) };
    let mut numbers = value.to_str().unwrap_or_default().split(|it: char| !it.is_ascii_digit());
    if numbers.any(|number| number.parse() == Ok(u64::MAX)) {
        return Err(StoreError::Failed(format!("the Content-Range {value:?} is invalid")));
    }
    Ok(())
}

/// `object_store` panics on an error for a key that was not sent, so it must see no error at all.
fn check_batch_delete(body: &str) -> Result<(), StoreError> {
    body.find("<Error").map_or(Ok(()), |offset| {
        let excerpt = format_excerpt(&body.as_bytes()[offset..]);
        Err(StoreError::Failed(format!("a batch delete failed: {excerpt}")))
    })
}

/// `object_store` reads any XML document as a listing, and ignores `IsTruncated`. An object that a
/// listing omits counts as lost, so a page must state that it is the last, or name the next.
fn check_listing(body: &str) -> Result<(), StoreError> {
    let token = body.split_once("<NextContinuationToken>").map(|(_, token)| token);
    if body.contains("<IsTruncated>false<") || token.is_some_and(|token| !token.starts_with('<')) {
        return Ok(());
    }
    Err(StoreError::Failed(format!(
        "a listing has neither IsTruncated=false nor a NextContinuationToken: {}",
        format_excerpt(body.as_bytes())
    )))
}
