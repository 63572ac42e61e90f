//! Requests and responses with a buffered body.

use axum::extract::FromRequest;
use bytes::Bytes;
use http::{HeaderMap, Method, StatusCode, header};
use sandplane_protocol::json::{MAX_JSON_BYTES, read_body};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::{Body, Request, Response};
use serde::de::DeserializeOwned;

/// A request that can be sent to several cells.
#[derive(Clone)]
pub(crate) struct BufferedRequest {
    pub(crate) method: Method,
    /// The path and the query.
    pub(crate) target: String,
    pub(crate) headers: HeaderMap,
    pub(crate) body: Bytes,
}

impl<S: Sync> FromRequest<S> for BufferedRequest {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        let (mut head, body) = request.into_parts();
        head.headers.remove(header::CONTENT_LENGTH);
        let target = head.uri.path_and_query().map(ToString::to_string).unwrap_or_default();
        let body = read_body(body, MAX_JSON_BYTES).await?;
        Ok(Self { method: head.method, target, headers: head.headers, body })
    }
}

impl BufferedRequest {
    /// Returns a request without a body, with the credentials among `headers`.
    pub(crate) fn new(method: Method, target: String, headers: &HeaderMap) -> Self {
        let credentials = headers.get(header::AUTHORIZATION).cloned();
        let headers = credentials.map(|value| (header::AUTHORIZATION, value)).into_iter().collect();
        Self { method, target, headers, body: Bytes::new() }
    }

    pub(crate) fn to_request(&self) -> Result<Request, ApiError> {
        let request = http::Request::builder().method(&self.method).uri(&self.target);
        let mut request = (request.body(Body::from(self.body.clone())))
            .map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
        *request.headers_mut() = self.headers.clone();
        Ok(request)
    }
}

/// A cell's response, whatever its status.
pub(crate) struct BufferedResponse(pub(crate) http::Response<Bytes>);

impl BufferedResponse {
    pub(crate) fn get_status(&self) -> StatusCode {
        self.0.status()
    }

    /// Returns the error in the body unless the status is 2xx.
    pub(crate) fn require_success(self) -> Result<Self, ApiError> {
        if self.get_status().is_success() { Ok(self) } else { Err(self.parse_body()?) }
    }

    /// Returns the body of a 2xx response, or else its error.
    pub(crate) fn decode<T: DeserializeOwned>(self) -> Result<T, ApiError> {
        self.require_success()?.parse_body()
    }

    fn parse_body<T: DeserializeOwned>(&self) -> Result<T, ApiError> {
        serde_json::from_slice(self.0.body()).map_err(|error| {
            ErrorCode::Unavailable.with_message(format_args!(
                "a cell's response with status {} is invalid: {error}",
                self.get_status()
            ))
        })
    }
}

impl From<BufferedResponse> for Response {
    fn from(response: BufferedResponse) -> Self {
        response.0.map(Body::from)
    }
}

/// Returns `None` for `not_found`.
pub(crate) fn ignore_not_found<T>(result: Result<T, ApiError>) -> Result<Option<T>, ApiError> {
    match result {
        Err(error) if error.code == ErrorCode::NotFound => Ok(None),
        result => result.map(Some),
    }
}
