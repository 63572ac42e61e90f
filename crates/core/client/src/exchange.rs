//! One HTTP request and its buffered response.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, future};
use http::{HeaderMap, Method, header};
use sandplane_protocol::guest::{GUEST_AGENT_HEADER, MAX_TRANSFER_BYTES};
use sandplane_protocol::json::read_body;
use sandplane_protocol::{ApiError, ErrorCode, Token};
use sandplane_runtime::{Backoff, Body, Runtime, TransportError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::known_fields::decode_known_fields;
use crate::{Cause, ClientError, Outcome};

const MAX_RESPONSE_BYTES: usize = MAX_TRANSFER_BYTES as usize;
const MAX_QUOTED_BYTES: usize = 200;

/// A buffered response.
pub(crate) type Response = http::Response<Bytes>;

/// A request that can be sent several times and to several servers.
#[derive(Clone)]
pub(crate) struct Request {
    pub(crate) method: Method,
    /// Path and query, with a leading slash.
    pub(crate) path: String,
    pub(crate) headers: HeaderMap,
    pub(crate) body: Bytes,
    pub(crate) max_response_bytes: usize,
}

/// One attempt failed.
#[derive(Clone)]
pub(crate) struct AttemptError {
    pub(crate) error: ClientError,
    /// The response's `Retry-After`, or zero.
    pub(crate) retry_after: Duration,
}

impl From<Cause> for AttemptError {
    fn from(cause: Cause) -> Self {
        Self { error: cause.into(), retry_after: Duration::ZERO }
    }
}

impl Request {
    pub(crate) fn new(method: Method, path: impl Into<String>) -> Self {
        Self {
            method,
            path: path.into(),
            headers: HeaderMap::new(),
            body: Bytes::new(),
            max_response_bytes: MAX_RESPONSE_BYTES,
        }
    }

    pub(crate) fn with_json(mut self, body: &impl Serialize) -> Self {
        self.headers
            .insert(header::CONTENT_TYPE, http::HeaderValue::from_static("application/json"));
        self.body = serde_json::to_vec(body).expect("API types serialize to JSON").into();
        self
    }

    pub(crate) fn with_query(mut self, query: &impl Serialize) -> Self {
        let query = serde_urlencoded::to_string(query).expect("API queries are flat structs");
        if !query.is_empty() {
            self.path = format!("{}?{query}", self.path);
        }
        self
    }

    /// Sends the request once. A response with an [`ApiError`] body is a failure; any other is
    /// returned, whatever its status.
    pub(crate) async fn send(
        &self,
        runtime: &Runtime,
        base_url: &str,
        token: &Token,
        timeout: Duration,
    ) -> Result<Response, AttemptError> {
        check_api_error(self.exchange(runtime, base_url, token, timeout, future::pending()).await?)
    }

    /// Like [`Self::send`], but also returns a response with an [`ApiError`] body, and fails if
    /// `interruption` completes before the response begins.
    pub(crate) async fn exchange(
        &self,
        runtime: &Runtime,
        base_url: &str,
        token: &Token,
        timeout: Duration,
        interruption: impl Future<Output = TransportError>,
    ) -> Result<Response, Cause> {
        let exchange = async {
            let response = pin!(self.receive_head(runtime, base_url, token));
            let interruption = interruption.map(|error| Err(add_url(error, base_url).into()));
            let response = future::select(response, pin!(interruption)).await.factor_first().0;
            self.buffer_response(response?, base_url).await
        };
        runtime.timeout(timeout, exchange).await.unwrap_or(Err(Cause::Timeout(timeout)))
    }

    /// Sends the request once, and returns the response before its body is read.
    pub(crate) async fn receive_head(
        &self,
        runtime: &Runtime,
        base_url: &str,
        token: &Token,
    ) -> Result<http::Response<Body>, Cause> {
        let url = format!("{base_url}{}", self.path);
        let mut request = http::Request::builder()
            .method(&self.method)
            .uri(&url)
            .body(Body::from(self.body.clone()))
            .map_err(|error| {
                let message = format!("invalid URL {url:?}: {error}");
                Cause::Api(ErrorCode::InvalidRequest.with_message(message))
            })?;
        *request.headers_mut() = self.headers.clone();
        request.headers_mut().insert(header::AUTHORIZATION, token.to_header_value());
        Ok(runtime.send(request).await.map_err(|error| add_url(error, base_url))?)
    }

    /// Reads the body of a response from `base_url`.
    pub(crate) async fn buffer_response(
        &self,
        response: http::Response<Body>,
        base_url: &str,
    ) -> Result<Response, Cause> {
        let (head, body) = response.into_parts();
        let body = read_body(body, self.max_response_bytes).await;
        let body =
            body.map_err(|error| add_url(TransportError::Interrupted(error.message), base_url))?;
        Ok(Response::from_parts(head, body))
    }
}

/// Fails if the body of `response` is an [`ApiError`].
pub(crate) fn check_api_error(response: Response) -> Result<Response, AttemptError> {
    match parse_api_error(&response) {
        // The guest has received this request, so the status says nothing about its effects.
        Some(error) if response.headers().contains_key(GUEST_AGENT_HEADER) => Err(AttemptError {
            error: ClientError { cause: Cause::Api(error), outcome: Outcome::Unknown },
            retry_after: Duration::ZERO,
        }),
        Some(error) => Err(AttemptError {
            error: Cause::Api(error).into(),
            retry_after: parse_retry_after(response.headers()).unwrap_or_default(),
        }),
        None => Ok(response),
    }
}

fn add_url(mut error: TransportError, base_url: &str) -> TransportError {
    let (TransportError::NotSent(cause)
    | TransportError::Insecure(cause)
    | TransportError::Interrupted(cause)) = &mut error;
    *cause = format!("{base_url}: {cause}");
    error
}

fn parse_api_error(response: &Response) -> Option<ApiError> {
    if response.status().is_success() {
        return None;
    }
    let error: ApiError = serde_json::from_slice(response.body()).ok()?;
    (error.code.status() == response.status()).then_some(error)
}

fn parse_retry_after(headers: &HeaderMap) -> Option<Duration> {
    headers.get(header::RETRY_AFTER)?.to_str().ok()?.parse().ok().map(Duration::from_secs)
}

/// Fails unless the status is 2xx.
pub(crate) fn require_success(response: Response) -> Result<Response, Cause> {
    if response.status().is_success() {
        return Ok(response);
    }
    let body = response.body();
    let excerpt = String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BYTES)]);
    Err(Cause::InvalidResponse(format!("status {}, body {excerpt:?}", response.status())))
}

/// Decodes the JSON body of a 2xx response.
pub(crate) fn decode_json<T: DeserializeOwned>(response: Response) -> Result<T, ClientError> {
    decode_known_fields(require_success(response)?.body())
        .map_err(|error| Cause::InvalidResponse(error.to_string()).into())
}

/// Returns the delays between the attempts of one call.
pub(crate) fn create_backoff() -> Backoff {
    Backoff::new(Duration::from_millis(20), Duration::from_secs(1))
}
