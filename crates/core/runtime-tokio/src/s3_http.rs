//! Sends S3 requests, and fails those that stall.
//!
//! A request makes progress when its socket reads or writes a byte, or the peer acknowledges one.
//! What the peer does with bytes in its receive buffer is invisible, so uploads need more:
//!
//! - They ask for `102 Processing` reports, which `sandplane store` sends while it consumes them.
//! - For other servers, a stalled upload doubles the stall timeout of later uploads, so that a
//!   retry eventually outlasts the buffer. A successful upload lowers it again.
//! - It doubles only if the server answers a probe. Otherwise the timeout would grow with the length
//!   of an outage, and a connection that the outage broke would delay the recovery by as much.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use http::{HeaderValue, Method, Response, Uri};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{CaptureConnection, capture_connection};
use object_store::ClientOptions;
use object_store::client::{
    self, HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpResponseBody, HttpService,
};
use parking_lot::Mutex;
use sandplane_runtime::StoreError;

use crate::S3Config;
use crate::s3_response::{check_response, classify_error_response};
use crate::server::PROGRESS_HEADER;
use crate::spare_connections::SpareConnector;
use crate::tls::{TlsError, TrustRoots, create_client_config, find_tls_error};
use crate::transport::{
    await_response, create_client_builder, create_tls_connector, format_causes, get_socket,
};

/// Shorter than the idle timeout of Amazon S3 (about 20 s), so that it does not close a connection
/// just as a request is sent on it.
pub(crate) const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// Progress is sampled this many times per `stall_timeout`. Stalls are counted in samples, so a
/// pause of this process does not fail its requests.
const SAMPLES_PER_TIMEOUT: u32 = 8;
/// The stall timeout of uploads grows to at most 64 times `stall_timeout`.
const MAX_UPLOAD_STALL_SAMPLES: u32 = 64 * SAMPLES_PER_TIMEOUT;

/// The outcome of a request, or of its first or second half.
struct Exchange<T> {
    result: Result<T, StoreError>,
    /// The most consecutive samples in which its connection made no progress.
    longest_idle_samples: u32,
}

#[derive(Clone, Debug)]
pub(crate) struct S3HttpClient {
    client: Client<SpareConnector, HttpRequestBody>,
    sample_interval: Duration,
    /// Consecutive samples without progress after which an upload fails.
    upload_stall_samples: Arc<Mutex<u32>>,
}

impl S3HttpClient {
    pub(crate) fn new(roots: TrustRoots<'_>, config: &S3Config) -> Result<Self, TlsError> {
        let connector = create_tls_connector(create_client_config(roots)?);
        let connector = SpareConnector::new(connector, config.spare_connections);
        Ok(Self {
            client: create_client_builder().pool_idle_timeout(POOL_IDLE_TIMEOUT).build(connector),
            sample_interval: config.stall_timeout / SAMPLES_PER_TIMEOUT,
            upload_stall_samples: Arc::new(Mutex::new(SAMPLES_PER_TIMEOUT)),
        })
    }

    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, StoreError> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let response = match method {
            Method::PUT => self.send_upload(request).await?,
            // Of the GETs, only a listing has a query.
            Method::GET if uri.query().is_none() => return self.start_download(request).await,
            _ => self.send_until_stalled(request, SAMPLES_PER_TIMEOUT).await.result?,
        };
        check_response(&method, &uri, &response)?;
        Ok(response.map(Into::into))
    }

    /// Returns once the head of a successful response has arrived.
    async fn start_download(&self, mut request: HttpRequest) -> Result<HttpResponse, StoreError> {
        let connection = capture_connection(&mut request);
        let head = self.read_head(request, &connection);
        let (parts, body) =
            self.await_progress(head, &connection, SAMPLES_PER_TIMEOUT).await.result?.into_parts();
        let client = self.clone();
        let body = async move {
            client.await_progress(read_body(body), &connection, SAMPLES_PER_TIMEOUT).await.result
        };
        if !parts.status.is_success() {
            return Err(classify_error_response(&Response::from_parts(parts, body.await?)));
        }
        // `shared` makes the future `Sync`, as `HttpResponseBody` requires.
        let frame = body.boxed().shared().map_ok(Frame::data).map_err(convert_error);
        Ok(Response::from_parts(parts, HttpResponseBody::new(StreamBody::new(frame.into_stream()))))
    }

    async fn send_upload(&self, mut request: HttpRequest) -> Result<Response<Bytes>, StoreError> {
        request.headers_mut().insert(PROGRESS_HEADER, HeaderValue::from(1));
        let uri = request.uri().clone();
        let max_idle_samples = *self.upload_stall_samples.lock();
        let Exchange { result, longest_idle_samples } =
            self.send_until_stalled(request, max_idle_samples).await;
        if longest_idle_samples >= max_idle_samples {
            let is_responsive = self.probe_server(uri).await;
            self.adapt_upload_timeout(if is_responsive { longest_idle_samples } else { 0 });
        } else if result.as_ref().is_ok_and(|response| response.status().is_success()) {
            self.adapt_upload_timeout(longest_idle_samples);
        }
        result
    }

    /// Returns whether the server answers an unsigned `HEAD` of `uri`, with any status.
    async fn probe_server(&self, uri: Uri) -> bool {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        (*request.method_mut(), *request.uri_mut()) = (Method::HEAD, uri);
        self.send_until_stalled(request, SAMPLES_PER_TIMEOUT).await.result.is_ok()
    }

    /// Returns the whole response, whatever its status.
    async fn send_until_stalled(
        &self,
        mut request: HttpRequest,
        max_idle_samples: u32,
    ) -> Exchange<Response<Bytes>> {
        let connection = capture_connection(&mut request);
        let response = async {
            let (parts, body) = self.read_head(request, &connection).await?.into_parts();
            Ok(Response::from_parts(parts, read_body(body).await?))
        };
        self.await_progress(response, &connection, max_idle_samples).await
    }

    /// Awaits `response` while `connection` makes progress. `max_idle_samples` applies once the
    /// request has a connection.
    async fn await_progress<T>(
        &self,
        response: impl Future<Output = Result<T, StoreError>>,
        connection: &CaptureConnection,
        max_idle_samples: u32,
    ) -> Exchange<T> {
        let mut response = pin!(response);
        let (mut last_progress, mut idle_samples, mut longest_idle_samples) = (None, 0, 0);
        loop {
            if let Ok(result) = tokio::time::timeout(self.sample_interval, &mut response).await {
                return Exchange { result, longest_idle_samples };
            }
            let progress = get_socket(connection).and_then(|socket| socket.read_progress());
            idle_samples = if progress == last_progress { idle_samples + 1 } else { 0 };
            last_progress = progress;
            let is_connected = progress.is_some();
            if is_connected {
                longest_idle_samples = longest_idle_samples.max(idle_samples);
            }
            if idle_samples >= if is_connected { max_idle_samples } else { SAMPLES_PER_TIMEOUT } {
                let idle_time = self.sample_interval * idle_samples;
                let error = StoreError::Failed(format!("no data transferred for {idle_time:?}"));
                return Exchange { result: Err(error), longest_idle_samples };
            }
        }
    }

    /// Lets later uploads be idle for twice as long as one just was.
    fn adapt_upload_timeout(&self, idle_samples: u32) {
        *self.upload_stall_samples.lock() =
            (2 * idle_samples).clamp(SAMPLES_PER_TIMEOUT, MAX_UPLOAD_STALL_SAMPLES);
    }

    async fn read_head(
        &self,
        request: HttpRequest,
        connection: &CaptureConnection,
    ) -> Result<Response<Incoming>, StoreError> {
        await_response(self.client.request(request), connection).await.map_err(|error| {
            if error.is_connect() && find_tls_error(&error).is_some() {
                StoreError::Denied(format_causes(&error))
            } else {
                StoreError::Failed(format_causes(&error))
            }
        })
    }
}

async fn read_body(body: Incoming) -> Result<Bytes, StoreError> {
    Ok(body.collect().await.map_err(|error| StoreError::Failed(format_causes(&error)))?.to_bytes())
}

fn convert_error(error: StoreError) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error)
}

#[async_trait]
impl HttpService for S3HttpClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        self.send_request(request).await.map_err(convert_error)
    }
}

impl client::HttpConnector for S3HttpClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}
