//! Rewriting guest requests and responses for the next hop.

use axum::extract::{FromRequestParts, MatchedPath};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode, Uri, header};
use sandplane_lifecycle::SessionId;
use sandplane_runtime::{Request, Response};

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

fn remove_hop_by_hop_headers(headers: &mut HeaderMap, is_upgrade: bool) {
    let protocol = headers.remove(header::UPGRADE).filter(|_| is_upgrade);
    for name in HOP_BY_HOP_HEADERS {
        headers.remove(name);
    }
    if let Some(protocol) = protocol {
        headers.insert(header::CONNECTION, HeaderValue::from_static("Upgrade"));
        headers.insert(header::UPGRADE, protocol);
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
    remove_hop_by_hop_headers(&mut parts.headers, is_upgrade);
    // Without the header, hyper's client drops a GET's body of unknown length.
    if is_chunked && http_body::Body::size_hint(&body).exact().is_none() {
        parts.headers.insert(header::TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
    }
    for name in [header::AUTHORIZATION, header::EXPECT, header::HOST] {
        parts.headers.remove(name);
    }
    Ok(Request::from_parts(parts, body))
}

/// Prepares the next hop's response for the caller.
pub fn rewrite_response(mut response: Response) -> Response {
    let is_upgrade = response.status() == StatusCode::SWITCHING_PROTOCOLS;
    remove_hop_by_hop_headers(response.headers_mut(), is_upgrade);
    response
}

#[cfg(test)]
mod tests {
    use sandplane_runtime::Body;

    use super::*;

    #[test]
    fn chunked_get_stays_chunked() {
        let body = Body::from_stream(futures::stream::iter([std::io::Result::Ok("query")]));
        let request = http::Request::get("/a").header("transfer-encoding", "chunked").body(body);
        let request = rewrite_request(request.unwrap(), 0, "http://host").unwrap();
        assert_eq!(request.headers()["transfer-encoding"], "chunked");
    }
}
