//! Rewriting guest requests and responses for the next hop.

use std::time::Duration;

use axum::extract::{FromRequestParts, MatchedPath};
use axum::response::IntoResponse;
use futures::{StreamExt, TryStreamExt, stream};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode, Uri, header};
use sandplane_lifecycle::SessionId;
use sandplane_runtime::{Body, Request, Response, Runtime};

use crate::guest::GUEST_AGENT_HEADER;
use crate::tunnel::UpgradeRequest;
use crate::{ApiError, ErrorCode};

/// Headers that describe one connection, and are not forwarded (RFC 9110, section 7.6.1).
const HOP_BY_HOP_HEADERS: [HeaderName; 5] = [
    header::CONNECTION,
    HeaderName::from_static("keep-alive"),
    header::PROXY_AUTHORIZATION,
    header::TE,
    header::TRANSFER_ENCODING,
];

/// Reads `body` ahead, and returns all of it. The result has a length only if the body has at most `max_bytes`,
/// and has ended within `timeout`. No host counts this time as activity, so it must be short.
pub async fn buffer_short_body(
    runtime: &Runtime,
    body: Body,
    max_bytes: usize,
    timeout: Duration,
) -> Result<Body, axum::Error> {
    let (mut chunks, mut prefix) = (body.into_data_stream(), Vec::new());
    let read_prefix = async {
        while prefix.len() <= max_bytes {
            let Some(chunk) = chunks.try_next().await? else { return Ok(true) };
            prefix.extend_from_slice(&chunk);
        }
        Ok::<_, axum::Error>(false)
    };
    if runtime.timeout(timeout, read_prefix).await.unwrap_or(Ok(false))? {
        return Ok(prefix.into());
    }
    Ok(Body::from_stream(stream::iter([Ok(prefix.into())]).chain(chunks)))
}

/// The path parameters of a guest route. The guest's own path is never decoded.
#[derive(Debug)]
pub struct GuestPath {
    /// The session.
    pub id: SessionId,
}

/// `Path` would also decode the wildcard, and refuse one that is not UTF-8.
impl<S: Sync> FromRequestParts<S> for GuestPath {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let route = parts.extensions.get().map_or("", MatchedPath::as_str);
        let mut segments = route.split('/').zip(parts.uri.path().split('/'));
        let text = segments.find(|(name, _)| *name == "{id}").map_or("", |(_, text)| text);
        let id = text.parse().map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
        Ok(Self { id })
    }
}

fn list_tokens(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &[u8]> {
    let tokens =
        headers.get_all(name).into_iter().flat_map(|it| it.as_bytes().split(|&it| it == b','));
    tokens.map(<[u8]>::trim_ascii).filter(|token| !token.is_empty())
}

/// Returns an error message if the body has a transfer coding that no hop decodes.
fn check_transfer_codings(headers: &HeaderMap) -> Result<(), String> {
    let is_decoded =
        |it: &[u8]| it.eq_ignore_ascii_case(b"chunked") || it.eq_ignore_ascii_case(b"identity");
    match list_tokens(headers, header::TRANSFER_ENCODING).find(|it| !is_decoded(it)) {
        Some(coding) => Err(format!(
            "the transfer coding {} cannot be forwarded; use Content-Encoding",
            coding.escape_ascii()
        )),
        None if has_undecoded_chunks(headers) => {
            Err("chunked must be the last transfer coding".to_owned())
        }
        None => Ok(()),
    }
}

/// hyper decodes `chunked` only if it is the last token, and otherwise appends its own. No sender may
/// apply it twice, so an adjacent repeat is one of the header alone.
fn has_undecoded_chunks(headers: &HeaderMap) -> bool {
    let is_chunked = |token: &[u8]| token.trim_ascii().eq_ignore_ascii_case(b"chunked");
    let lines = headers.get_all(header::TRANSFER_ENCODING).into_iter();
    let tokens = lines.flat_map(|line| line.as_bytes().split(|&it| it == b','));
    !tokens.skip_while(|it| !is_chunked(it)).all(is_chunked)
}

fn remove_hop_by_hop_headers(headers: &mut HeaderMap, is_upgrade: bool) {
    for name in HOP_BY_HOP_HEADERS {
        headers.remove(name);
    }
    if is_upgrade && headers.contains_key(header::UPGRADE) {
        headers.insert(header::CONNECTION, HeaderValue::from_static("Upgrade"));
    } else {
        headers.remove(header::UPGRADE);
    }
}

/// Replaces the first `segment_count` segments of the request's path with `base_url`, and removes
/// the caller's credentials. The rest of the path and the query stay encoded as they were sent.
pub fn rewrite_request(
    request: Request,
    segment_count: usize,
    base_url: &str,
) -> Result<Request, ApiError> {
    let is_upgrade = UpgradeRequest::from_request(&request).is_some();
    let (mut parts, body) = request.into_parts();
    let path =
        parts.uri.path().splitn(segment_count + 2, '/').nth(segment_count + 1).unwrap_or_default();
    let uri = match parts.uri.query() {
        Some(query) => format!("{base_url}/{path}?{query}"),
        None => format!("{base_url}/{path}"),
    };
    parts.uri = Uri::try_from(uri).map_err(|error| {
        ErrorCode::InvalidRequest.with_message(format_args!("invalid guest path: {error}"))
    })?;
    parts.extensions.clear();
    parts.version = http::Version::HTTP_11;
    let is_chunked = parts.headers.contains_key(header::TRANSFER_ENCODING);
    check_transfer_codings(&parts.headers)
        .map_err(|it| ErrorCode::InvalidRequest.with_message(it))?;
    let accepts_trailers =
        list_tokens(&parts.headers, header::TE).any(|it| it.eq_ignore_ascii_case(b"trailers"));
    remove_hop_by_hop_headers(&mut parts.headers, is_upgrade);
    // Without the header, the next hop's server drops the response's trailers.
    if accepts_trailers {
        parts.headers.insert(header::TE, HeaderValue::from_static("trailers"));
    }
    // Without the header, hyper's client drops a GET's body of unknown length.
    if is_chunked && http_body::Body::size_hint(&body).exact().is_none() {
        parts.headers.insert(header::TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
    }
    for name in [header::AUTHORIZATION, header::EXPECT, header::HOST] {
        parts.headers.remove(name);
    }
    Ok(Request::from_parts(parts, body))
}

/// Prepares the next hop's response for the caller, or replaces it with a 502 if that would change its
/// content.
pub fn rewrite_response(mut response: Response) -> Response {
    if let Err(message) = check_transfer_codings(response.headers()) {
        // The guest has received the request.
        let version = response.headers_mut().remove(GUEST_AGENT_HEADER);
        let error = ErrorCode::Unavailable.with_message(format_args!("in the response, {message}"));
        let headers = version.map(|version| [(GUEST_AGENT_HEADER, version)]);
        return (StatusCode::BAD_GATEWAY, headers, axum::Json(error)).into_response();
    }
    let is_upgrade =
        matches!(response.status(), StatusCode::SWITCHING_PROTOCOLS | StatusCode::UPGRADE_REQUIRED);
    remove_hop_by_hop_headers(response.headers_mut(), is_upgrade);
    preserve_missing_length(response)
}

/// Keeps a router from adding `Content-Length: 0` to the response to a HEAD request, by hiding the size
/// of its empty body.
pub fn preserve_missing_length(response: Response) -> Response {
    if !response.headers().contains_key(header::CONTENT_LENGTH)
        && http_body::Body::size_hint(response.body()).exact() == Some(0)
        && !response.status().is_informational()
    {
        return response.map(|body| Body::from_stream(body.into_data_stream()));
    }
    response
}

#[cfg(test)]
mod tests {
    use axum::response::AppendHeaders;

    use super::*;

    #[test]
    fn chunked_get_stays_chunked() {
        let body = Body::from_stream(futures::stream::iter([std::io::Result::Ok("query")]));
        let request = http::Request::get("/a").header("transfer-encoding", "chunked").body(body);
        let request = rewrite_request(request.unwrap(), 0, "http://host").unwrap();
        assert_eq!(request.headers()["transfer-encoding"], "chunked");
    }

    #[test]
    fn acceptance_of_trailers_is_forwarded() {
        for (value, expected) in [("gzip, Trailers", Some("trailers")), ("gzip", None)] {
            let request = http::Request::get("/a").header("te", value).body(Body::empty());
            let request = rewrite_request(request.unwrap(), 0, "http://host").unwrap();
            assert_eq!(request.headers().get("te").map(|it| it.to_str().unwrap()), expected);
        }
    }

    #[test]
    fn response_that_requires_an_upgrade_names_its_protocol() {
        for (status, is_kept) in [(StatusCode::UPGRADE_REQUIRED, true), (StatusCode::OK, false)] {
            let headers = AppendHeaders([("upgrade", "websocket"), ("upgrade", "h2c")]);
            let response = rewrite_response((status, headers).into_response());
            let count = response.headers().get_all("upgrade").iter().count();
            assert_eq!(count, if is_kept { 2 } else { 0 }, "{status}");
        }
    }

    #[test]
    fn response_without_a_length_gains_none() {
        for status in [StatusCode::OK, StatusCode::NOT_MODIFIED] {
            let response = rewrite_response(status.into_response());
            assert_eq!(http_body::Body::size_hint(response.body()).exact(), None, "{status}");
        }
    }

    #[test]
    fn transfer_coding_that_no_hop_decodes_is_refused() {
        let refused_values =
            ["gzip, chunked", "gzip", "chunked, identity", "chunked,", "chunked,, chunked"];
        let accepted_values =
            ["Chunked", "identity", "identity, chunked", "chunked, chunked"].map(|it| (it, 200));
        for (value, expected_status) in
            refused_values.map(|it| (it, 502)).into_iter().chain(accepted_values)
        {
            let headers = [("transfer-encoding", value), (GUEST_AGENT_HEADER, "1")];
            let response = rewrite_response((headers, "body").into_response());
            assert_eq!(response.status(), expected_status, "{value}");
            assert!(response.headers().contains_key(GUEST_AGENT_HEADER));
            let request = http::Request::post("/a").header("transfer-encoding", value);
            let result = rewrite_request(request.body(Body::empty()).unwrap(), 0, "http://host");
            assert_eq!(result.is_ok(), expected_status == 200);
        }
    }
}
