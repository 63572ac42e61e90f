//! Sends S3 requests, fails those that stall, and classifies error responses.
//!
//! A request makes progress when its socket reads or writes a byte, or the peer acknowledges one.
//! What the peer does with bytes in its receive buffer is invisible, so uploads need more:
//!
//! - They ask for `102 Processing` reports, which `sandplane store` sends while it consumes them.
//! - For other servers, a stalled upload doubles the stall timeout of later uploads, so that a
//!   retry eventually outlasts the buffer. A successful upload lowers it again.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use http::{HeaderValue, Method, StatusCode};
use http_body_util::BodyExt;
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{CaptureConnection, capture_connection};
use object_store::ClientOptions;
use object_store::client::{
    self, HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpService,
};
use parking_lot::Mutex;
use rustls::{ClientConfig, RootCertStore};
use sandplane_runtime::StoreError;

use crate::server::PROGRESS_HEADER;
use crate::transport::{
    Connector, await_response, create_client_builder, create_connector, format_causes, get_socket,
};

/// Progress is sampled this many times per `stall_timeout`. Stalls are counted in samples, so a
/// pause of this process does not fail its requests.
const SAMPLES_PER_TIMEOUT: u32 = 8;
/// The stall timeout of uploads grows to at most 64 times `stall_timeout`.
const MAX_UPLOAD_STALL_SAMPLES: u32 = 64 * SAMPLES_PER_TIMEOUT;
const MAX_ERROR_BODY_BYTES: usize = 512;

#[derive(Clone, Debug)]
pub(crate) struct S3HttpClient {
    client: Client<HttpsConnector<Connector>, HttpRequestBody>,
    sample_interval: Duration,
    /// Consecutive samples without progress after which an upload fails.
    upload_stall_samples: Arc<Mutex<u32>>,
}

impl S3HttpClient {
    /// Loads the system's CA certificates only if `uses_tls`.
    pub(crate) fn new(uses_tls: bool, stall_timeout: Duration) -> io::Result<Self> {
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange but builds quickly")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let tls_builder = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?;
        let tls_builder = if uses_tls {
            tls_builder.with_native_roots()?
        } else {
            tls_builder.with_root_certificates(RootCertStore::empty())
        };
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls_builder.with_no_client_auth())
            .https_or_http()
            .enable_http1()
            .wrap_connector(create_connector(true));
        Ok(Self {
            client: create_client_builder().build(connector),
            sample_interval: stall_timeout / SAMPLES_PER_TIMEOUT,
            upload_stall_samples: Arc::new(Mutex::new(SAMPLES_PER_TIMEOUT)),
        })
    }

    async fn send_until_stalled(
        &self,
        mut request: HttpRequest,
    ) -> Result<http::Response<Bytes>, StoreError> {
        let is_upload = request.method() == Method::PUT;
        let mut max_idle_samples = SAMPLES_PER_TIMEOUT;
        if is_upload {
            request.headers_mut().insert(PROGRESS_HEADER, HeaderValue::from(1));
            max_idle_samples = *self.upload_stall_samples.lock();
        }
        let connection = capture_connection(&mut request);
        let mut exchange = pin!(self.send(request, &connection));
        let (mut last_progress, mut idle_samples, mut longest_idle_samples) = (None, 0, 0);
        loop {
            if let Ok(result) = tokio::time::timeout(self.sample_interval, &mut exchange).await {
                if is_upload && result.is_ok() {
                    self.adapt_upload_timeout(longest_idle_samples);
                }
                return result;
            }
            let progress = get_socket(&connection).and_then(|socket| socket.read_progress());
            idle_samples = if progress == last_progress { idle_samples + 1 } else { 0 };
            longest_idle_samples = longest_idle_samples.max(idle_samples);
            last_progress = progress;
            let is_connected = progress.is_some();
            if idle_samples >= if is_connected { max_idle_samples } else { SAMPLES_PER_TIMEOUT } {
                if is_upload && is_connected {
                    self.adapt_upload_timeout(idle_samples);
                }
                let idle_time = self.sample_interval * idle_samples;
                return Err(StoreError::Failed(format!("no data transferred for {idle_time:?}")));
            }
        }
    }

    /// Lets later uploads be idle for twice as long as one just was.
    fn adapt_upload_timeout(&self, idle_samples: u32) {
        *self.upload_stall_samples.lock() =
            (2 * idle_samples).clamp(SAMPLES_PER_TIMEOUT, MAX_UPLOAD_STALL_SAMPLES);
    }

    async fn send(
        &self,
        request: HttpRequest,
        connection: &CaptureConnection,
    ) -> Result<http::Response<Bytes>, StoreError> {
        let response = await_response(self.client.request(request), connection).await;
        let (parts, body) =
            response.map_err(|error| StoreError::Failed(format_causes(&error)))?.into_parts();
        let body = body.collect().await;
        let body = body.map_err(|error| StoreError::Failed(format_causes(&error)))?.to_bytes();
        if !parts.status.is_success() {
            return Err(classify_error_response(parts.status, &body));
        }
        Ok(http::Response::from_parts(parts, body))
    }
}

fn classify_error_response(status: StatusCode, body: &[u8]) -> StoreError {
    let body = String::from_utf8_lossy(&body[..body.len().min(MAX_ERROR_BODY_BYTES)]);
    match status {
        // A missing bucket or a proxy also gives 404, and is no evidence that an object is lost.
        StatusCode::NOT_FOUND if body.contains("<Code>NoSuchKey</Code>") => StoreError::NotFound,
        StatusCode::RANGE_NOT_SATISFIABLE => StoreError::InvalidRange,
        StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => StoreError::Throttled,
        _ => StoreError::Failed(format!("HTTP status {status}: {body}")),
    }
}

#[async_trait]
impl HttpService for S3HttpClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.send_until_stalled(request).await;
        Ok(response.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?.map(Into::into))
    }
}

impl client::HttpConnector for S3HttpClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}
