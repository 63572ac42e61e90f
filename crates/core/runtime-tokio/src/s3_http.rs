//! Sends S3 requests, and fails those that stall.
//!
//! A request makes progress when its socket reads or writes a byte, or the peer acknowledges one.
//! What the peer does with bytes in its receive buffer is invisible, so uploads need more:
//!
//! - They ask for `102 Processing` reports, which `sandplane store` sends while it consumes them.
//! - For other servers, [`crate::s3_upload`] keeps a stalled upload open and repeats it.

use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use http::{HeaderValue, Method, Response, Uri};
use http_body_util::StreamBody;
use hyper::body::{Frame, Incoming};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{CaptureConnection, capture_connection};
use object_store::ClientOptions;
use object_store::client::{
    self, HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpResponseBody, HttpService,
};
use parking_lot::RwLock;
use sandplane_runtime::StoreError;

use crate::S3Config;
use crate::body_buffer::copy_body;
use crate::s3_listing::remove_foreign_keys;
use crate::s3_progress::report_put_progress;
use crate::s3_response::{check_content_range, check_response, classify_error_response};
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
pub(crate) const SAMPLES_PER_TIMEOUT: u32 = 8;

/// The limit on a request's stalls, and their current length. An upload has it as an extension.
#[derive(Clone)]
pub(crate) struct StallWatch(Arc<StallState>);

struct StallState {
    /// Applies once the request has a connection.
    max_idle_samples: u32,
    /// Consecutive samples without progress.
    idle_samples: AtomicU32,
    uri: OnceLock<Uri>,
}

impl StallWatch {
    /// Lets a request be idle for `timeout_factor` stall timeouts.
    pub(crate) fn new(timeout_factor: u32) -> Self {
        let max_idle_samples = timeout_factor * SAMPLES_PER_TIMEOUT;
        Self(Arc::new(StallState {
            max_idle_samples,
            idle_samples: 0.into(),
            uri: OnceLock::new(),
        }))
    }

    /// Returns whether the upload has failed, or has made no progress for a stall timeout.
    pub(crate) fn is_idle(&self) -> bool {
        self.0.idle_samples.load(Ordering::Relaxed) >= SAMPLES_PER_TIMEOUT
    }
}

impl Default for StallWatch {
    fn default() -> Self {
        Self::new(1)
    }
}

type Pool = Client<SpareConnector, HttpRequestBody>;

#[derive(Clone, Debug)]
pub(crate) struct S3HttpClient {
    pool: Arc<RwLock<Pool>>,
    pub(crate) sample_interval: Duration,
}

fn create_pool(config: &S3Config) -> Result<Pool, TlsError> {
    let uses_tls = config.endpoint.as_ref().is_none_or(|url| !url.starts_with("http://"));
    let roots = match &config.ca_file {
        Some(path) => TrustRoots::File(path),
        None if uses_tls => TrustRoots::System,
        None => TrustRoots::Empty,
    };
    let connector = create_tls_connector(create_client_config(roots)?);
    let connector = SpareConnector::new(connector, config.spare_connections);
    Ok(create_client_builder().pool_idle_timeout(POOL_IDLE_TIMEOUT).build(connector))
}

impl S3HttpClient {
    pub(crate) fn new(config: &S3Config) -> Result<Self, TlsError> {
        Ok(Self {
            pool: Arc::new(RwLock::new(create_pool(config)?)),
            sample_interval: config.stall_timeout / SAMPLES_PER_TIMEOUT,
        })
    }

    /// Gives later requests new connections, which the current CA certificates of `config` verify.
    pub(crate) fn replace_pool(&self, config: &S3Config) -> Result<(), TlsError> {
        *self.pool.write() = create_pool(config)?;
        Ok(())
    }

    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, StoreError> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let response = match method {
            Method::PUT => self.send_upload(request).await?,
            // Of the GETs, only a listing has a query.
            Method::GET if uri.query().is_none() => return self.start_download(request).await,
            _ => self.send_until_stalled(request, &StallWatch::default()).await?,
        };
        check_response(&method, &uri, &response)?;
        let is_listing = method == Method::GET;
        Ok(response.map(|body| if is_listing { remove_foreign_keys(body) } else { body }.into()))
    }

    /// Returns once the head of a successful response has arrived.
    async fn start_download(&self, mut request: HttpRequest) -> Result<HttpResponse, StoreError> {
        let connection = capture_connection(&mut request);
        let head = self.read_head(request, &connection);
        let (parts, body) =
            self.await_progress(head, &connection, &StallWatch::default()).await?.into_parts();
        check_content_range(&parts.headers)?;
        let client = self.clone();
        let body = async move {
            client.await_progress(read_body(body), &connection, &StallWatch::default()).await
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
        let watch: StallWatch = request.extensions_mut().remove().unwrap_or_default();
        watch.0.uri.get_or_init(|| request.uri().clone());
        let connection = capture_connection(&mut request);
        let reports = report_put_progress(&mut request, connection.clone());
        let result = tokio::select! {
            biased;
            result = self.read_response(request, &connection, &watch) => result,
            never = reports => match never {},
        };
        if !result.as_ref().is_ok_and(|response| response.status().is_success()) {
            watch.0.idle_samples.store(u32::MAX, Ordering::Relaxed);
        }
        result
    }

    /// Returns whether the server answers an unsigned `HEAD` of the object of `upload`, with any
    /// status.
    pub(crate) async fn probe_server(&self, upload: &StallWatch) -> bool {
        let Some(uri) = upload.0.uri.get() else { return false };
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        (*request.method_mut(), *request.uri_mut()) = (Method::HEAD, uri.clone());
        self.send_until_stalled(request, &StallWatch::default()).await.is_ok()
    }

    /// Returns the whole response, whatever its status.
    async fn send_until_stalled(
        &self,
        mut request: HttpRequest,
        watch: &StallWatch,
    ) -> Result<Response<Bytes>, StoreError> {
        let connection = capture_connection(&mut request);
        self.read_response(request, &connection, watch).await
    }

    async fn read_response(
        &self,
        request: HttpRequest,
        connection: &CaptureConnection,
        watch: &StallWatch,
    ) -> Result<Response<Bytes>, StoreError> {
        let response = async {
            let (parts, body) = self.read_head(request, connection).await?.into_parts();
            Ok(Response::from_parts(parts, read_body(body).await?))
        };
        self.await_progress(response, connection, watch).await
    }

    /// Awaits `response` while `connection` makes progress.
    async fn await_progress<T>(
        &self,
        response: impl Future<Output = Result<T, StoreError>>,
        connection: &CaptureConnection,
        watch: &StallWatch,
    ) -> Result<T, StoreError> {
        let mut response = pin!(response);
        let (mut last_progress, mut idle_samples) = (None, 0);
        loop {
            if let Ok(result) = tokio::time::timeout(self.sample_interval, &mut response).await {
                return result;
            }
            let progress = get_socket(connection).and_then(|socket| socket.read_progress());
            idle_samples = if progress == last_progress { idle_samples + 1 } else { 0 };
            last_progress = progress;
            watch.0.idle_samples.store(idle_samples, Ordering::Relaxed);
            let limit = progress.map_or(SAMPLES_PER_TIMEOUT, |_| watch.0.max_idle_samples);
            if idle_samples >= limit {
                return Err(create_stall_error(self.sample_interval * idle_samples));
            }
        }
    }

    async fn read_head(
        &self,
        request: HttpRequest,
        connection: &CaptureConnection,
    ) -> Result<Response<Incoming>, StoreError> {
        let response = self.pool.read().request(request);
        await_response(response, connection).await.map_err(|error| {
            if error.is_connect() && find_tls_error(&error).is_some() {
                StoreError::Denied(format_causes(&error))
            } else {
                StoreError::Failed(format_causes(&error))
            }
        })
    }
}

async fn read_body(body: Incoming) -> Result<Bytes, StoreError> {
    copy_body(body).await.map_err(|error| StoreError::Failed(format_causes(&error)))
}

pub(crate) fn create_stall_error(idle_time: Duration) -> StoreError {
    StoreError::Failed(format!("no data transferred for {idle_time:?}"))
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
