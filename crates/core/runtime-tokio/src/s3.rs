//! [`ObjectStore`] on an S3 bucket. The `object_store` crate builds, signs and parses requests,
//! and [`crate::s3_http`] sends them.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use http::Uri;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore as _, PutMode, PutOptions, RetryConfig};
use parking_lot::Mutex;
use sandplane_runtime::{ObjectBody, ObjectInfo, ObjectPage, ObjectStore, PutObserver, StoreError};
use url::Url;

use crate::s3_credentials::{CredentialSource, create_provider};
use crate::s3_http::S3HttpClient;
use crate::s3_response::is_not_implemented;
use crate::s3_upload::{RepeatPacer, upload_with_repeats};
use crate::tls::TlsError;
use crate::transport::{format_causes, list_causes};

/// Servers parse offsets as signed 64-bit integers.
const MAX_OFFSET: u64 = i64::MAX as u64;

/// Where a bucket is. Nothing is read from the environment.
#[derive(Clone, Debug)]
pub struct S3Config {
    /// Base URL such as `http://127.0.0.1:9000`; `None` is Amazon S3 in `region`.
    pub endpoint: Option<String>,
    /// The bucket, which must exist.
    pub bucket: String,
    /// The region that requests are signed for.
    pub region: String,
    /// The credentials that requests are signed with.
    pub credentials: CredentialSource,
    /// Whether requests name the bucket in their host name instead of their path.
    pub is_virtual_hosted: bool,
    /// PEM file with the CA certificates that verify `endpoint`; `None` uses the system's.
    pub ca_file: Option<PathBuf>,
    /// A request whose connection has moved no data for this long fails, or an upload is repeated.
    pub stall_timeout: Duration,
    /// Limit on the unused connections that are kept established for bursts of requests.
    pub spare_connections: usize,
}

impl S3Config {
    /// Returns the endpoint and bucket as one string.
    pub fn format_address(&self) -> String {
        format!("{}/{}", self.endpoint.as_deref().unwrap_or("s3:/"), self.bucket)
    }

    /// Returns `endpoint`, with the bucket in its host name if that is virtual-hosted.
    pub fn get_request_endpoint(&self) -> Option<String> {
        let endpoint = self.endpoint.as_deref()?.trim_end_matches('/');
        let prefix =
            if self.is_virtual_hosted { format!("://{}.", self.bucket) } else { "://".into() };
        Some(endpoint.replacen("://", &prefix, 1))
    }

    /// Uses the region `us-east-1`, a stall timeout of 20 seconds and no spare connection.
    pub fn new(
        endpoint: Option<String>,
        bucket: impl Into<String>,
        credentials: impl Into<CredentialSource>,
    ) -> Self {
        Self {
            endpoint,
            bucket: bucket.into(),
            region: "us-east-1".to_owned(),
            credentials: credentials.into(),
            is_virtual_hosted: false,
            ca_file: None,
            stall_timeout: Duration::from_secs(20),
            spare_connections: 0,
        }
    }

    /// Rejects values that cannot be part of a URL or a header.
    fn validate(&self) -> Result<(), InvalidS3Config> {
        let invalid = |message| Err(InvalidS3Config(message));
        if let Some(endpoint) = &self.endpoint
            && !is_base_url(endpoint)
        {
            return invalid(format!("endpoint {endpoint:?} is not http[s]://HOST[:PORT][/PATH]"));
        }
        for (field, value) in [("bucket", &self.bucket), ("region", &self.region)] {
            let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
            if value.is_empty() || !value.bytes().all(is_allowed) {
                return invalid(format!("{field} {value:?} must match [A-Za-z0-9._-]+"));
            }
        }
        if let Some(endpoint) =
            self.get_request_endpoint().filter(|endpoint| !is_base_url(endpoint))
        {
            return invalid(format!(
                "{endpoint} is invalid: a virtual-hosted bucket needs an endpoint with a host name"
            ));
        }
        if self.stall_timeout.is_zero() {
            return invalid("stall_timeout must be above 0".to_owned());
        }
        Ok(())
    }
}

/// `object_store` parses each URL with both `http` and `url`, which accept different ones.
pub(crate) fn is_base_url(endpoint: &str) -> bool {
    let is_uri =
        endpoint.parse::<Uri>().is_ok_and(|uri| matches!(uri.scheme_str(), Some("http" | "https")));
    is_uri && Url::parse(endpoint).is_ok() && !endpoint.contains(['?', '#', '@'])
}

/// An [`S3Config`] cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid S3 configuration: {0}")]
pub struct InvalidS3Config(pub(crate) String);

/// A client for one bucket. It must be used inside a tokio runtime.
#[derive(Clone)]
pub struct S3Store {
    bucket: AmazonS3,
    /// Like `bucket`, and sends one `DeleteObject` for each key.
    single_delete_bucket: AmazonS3,
    /// Whether the store has refused `DeleteObjects` as not implemented.
    lacks_batch_delete: Arc<AtomicBool>,
    /// Whether the store has carried out a PUT with `If-None-Match`, or refused it for an existing key.
    accepts_conditions: Arc<AtomicBool>,
    http_client: S3HttpClient,
    pacer: Arc<RepeatPacer>,
    config: Arc<S3Config>,
}

impl S3Store {
    /// Creates a client. It sends no request.
    pub fn new(config: S3Config) -> Result<Self, InvalidS3Config> {
        config.validate()?;
        let http_client = S3HttpClient::new(&config)
            .map_err(|error| InvalidS3Config(format!("cannot set up TLS: {error}")))?;
        let saved_config = Arc::new(config.clone());
        let mut builder = AmazonS3Builder::new()
            .with_bucket_name(&config.bucket)
            .with_region(&config.region)
            .with_credentials(create_provider(&config)?)
            .with_virtual_hosted_style_request(config.is_virtual_hosted)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_http_connector(http_client.clone());
        if let Some(endpoint) = config.get_request_endpoint() {
            builder = builder.with_endpoint(endpoint);
        }
        let build_client = |builder: AmazonS3Builder| {
            builder.build().map_err(|error| InvalidS3Config(error.to_string()))
        };
        Ok(Self {
            bucket: build_client(builder.clone())?,
            single_delete_bucket: build_client(builder.with_disable_bulk_delete(true))?,
            lacks_batch_delete: Arc::default(),
            accepts_conditions: Arc::default(),
            http_client,
            pacer: Arc::default(),
            config: saved_config,
        })
    }

    /// Reads the CA certificates again for later requests. After an error nothing has changed.
    pub fn reload_roots(&self) -> Result<(), TlsError> {
        self.http_client.replace_pool(&self.config)
    }
}

#[async_trait]
impl ObjectStore for S3Store {
    async fn put(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        self.put_with_observer(key, data, Arc::new(drop)).await
    }

    async fn put_with_observer(
        &self,
        key: &str,
        data: Bytes,
        observer: PutObserver,
    ) -> Result<(), StoreError> {
        let path = parse_key(key)?;
        // Repeats run concurrently, so only the furthest attempt counts.
        let (length, max_bytes) = (data.len() as u64, Mutex::new(0));
        let observer: PutObserver = Arc::new(move |byte_count| {
            let mut max_bytes = max_bytes.lock();
            if byte_count.min(length) > *max_bytes {
                *max_bytes = byte_count.min(length);
                observer(*max_bytes);
            }
        });
        let create_attempt = |watch| {
            let (bucket, path, data) = (self.bucket.clone(), path.clone(), data.clone());
            let mut options = PutOptions::default();
            options.extensions.insert(watch);
            options.extensions.insert(observer.clone());
            let attempt = async move { bucket.put_opts(&path, data.into(), options).await };
            attempt.map_ok(drop).map_err(convert_error).boxed()
        };
        upload_with_repeats(&self.http_client, &self.pacer, data.len(), create_attempt).await
    }

    /// Sends no repeat, which would race the original for the key.
    ///
    /// A store that has only ever refused the condition as not implemented is used like one that ignores it,
    /// which callers detect. Once it has accepted one, they may rely on it, so such a refusal is an error.
    async fn create(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        let path = parse_key(key)?;
        let send_put = async |mode: PutMode| {
            let result = self.bucket.put_opts(&path, data.clone().into(), mode.into()).await;
            result.map(drop).map_err(convert_error)
        };
        let result = send_put(PutMode::Create).await;
        match &result {
            Ok(()) | Err(StoreError::AlreadyExists) => {
                self.accepts_conditions.store(true, Ordering::SeqCst);
            }
            Err(error)
                if is_not_implemented(error) && !self.accepts_conditions.load(Ordering::SeqCst) =>
            {
                return send_put(PutMode::Overwrite).await;
            }
            Err(_) => {}
        }
        result
    }

    async fn start_get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<ObjectBody, StoreError> {
        if range.as_ref().is_some_and(|range| range.start >= MAX_OFFSET) {
            return Err(StoreError::InvalidRange);
        }
        let range = range.map(|range| range.start..range.end.min(MAX_OFFSET));
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let object =
            self.bucket.get_opts(&parse_key(key)?, options).await.map_err(convert_error)?;
        Ok(Box::pin(async { object.bytes().await.map_err(convert_error) }))
    }

    async fn list(&self, prefix: &str, token: Option<String>) -> Result<ObjectPage, StoreError> {
        let options = PaginatedListOptions { page_token: token, ..PaginatedListOptions::default() };
        let page =
            self.bucket.list_paginated(Some(prefix), options).await.map_err(convert_error)?;
        let objects = page.result.objects.into_iter();
        Ok(ObjectPage {
            objects: objects
                .map(|object| ObjectInfo { key: object.location.into(), length: object.size })
                .collect(),
            next_token: page.page_token.filter(|token| !token.is_empty()),
        })
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let paths = keys.iter().map(|key| parse_key(key)).collect::<Result<Vec<_>, _>>()?;
        if !self.lacks_batch_delete.load(Ordering::Relaxed) {
            match delete_paths(&self.bucket, paths.clone()).await {
                Err(error) if is_not_implemented(&error) => {}
                result => return result,
            }
        }
        delete_paths(&self.single_delete_bucket, paths).await?;
        self.lacks_batch_delete.store(true, Ordering::Relaxed);
        Ok(())
    }
}

async fn delete_paths(bucket: &AmazonS3, paths: Vec<Path>) -> Result<(), StoreError> {
    let mut results = bucket.delete_stream(stream::iter(paths).map(Ok).boxed());
    while let Some(result) = results.next().await {
        match result.map_err(convert_error) {
            // Google Cloud Storage answers the `DeleteObject` of a missing object with 404.
            Ok(_) | Err(StoreError::NotFound) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Converts `key` unchanged. `Path::from` would escape characters, and `Path::parse` alone would
/// strip a leading or trailing slash.
pub(crate) fn parse_key(key: &str) -> Result<Path, StoreError> {
    Path::parse(key).ok().filter(|path| !key.is_empty() && path.as_ref() == key).ok_or_else(|| {
        StoreError::Failed(format!(
            "key {key:?} has a control character, or a segment that is empty, `.` or `..`"
        ))
    })
}

/// Recovers the error that [`S3HttpClient`] produced.
fn convert_error(error: object_store::Error) -> StoreError {
    let cause = list_causes(&error).find_map(|cause| cause.downcast_ref::<StoreError>());
    cause.cloned().unwrap_or_else(|| StoreError::Failed(format_causes(&error)))
}
