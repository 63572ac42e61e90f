//! Where the credentials of S3 requests come from. Only the chosen source is ever contacted.

#![expect(clippy::disallowed_types, reason = "the simulator does not use this store")]

use std::fmt;
use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use async_trait::async_trait;
use hyper_util::client::legacy::Client;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpService,
};
use object_store::{ClientOptions, CredentialProvider, RetryConfig, StaticCredentialProvider};
use tokio::sync::watch;

use crate::body_buffer::copy_body;
use crate::s3::{InvalidS3Config, S3Config, is_base_url};
use crate::tls::{TrustRoots, create_client_config};
use crate::transport::{TlsConnector, create_client_builder, create_tls_connector, format_causes};

/// The library keeps a credential until 5 minutes before it expires, so most checks send nothing.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Static S3 credentials. `Debug` shows only the key id.
#[derive(Clone, PartialEq, Eq)]
pub struct S3Credentials {
    /// The access key id.
    pub access_key_id: String,
    /// The secret access key.
    pub secret_access_key: String,
    /// The session token of temporary credentials.
    pub session_token: Option<String>,
}

impl S3Credentials {
    /// Creates credentials without a session token.
    pub fn new(access_key_id: impl Into<String>, secret_access_key: impl Into<String>) -> Self {
        Self {
            access_key_id: access_key_id.into(),
            secret_access_key: secret_access_key.into(),
            session_token: None,
        }
    }
}

impl fmt::Debug for S3Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "S3Credentials({:?}, ..)", self.access_key_id)
    }
}

/// The origin of credentials. All but static ones are refreshed before they expire.
#[derive(Clone, Debug)]
pub enum CredentialSource {
    /// A fixed key.
    Static(S3Credentials),
    /// The role of an EC2 instance, by version 2 of its metadata service.
    InstanceRole {
        /// Base URL of the metadata service.
        endpoint: String,
    },
    /// A role that STS grants for an OpenID Connect token.
    WebIdentity {
        /// Base URL of STS. The system's CA certificates verify it.
        endpoint: String,
        /// The role.
        role_arn: String,
        /// The file with the token, which is read for each refresh.
        token_path: String,
    },
}

impl From<S3Credentials> for CredentialSource {
    fn from(credentials: S3Credentials) -> Self {
        Self::Static(credentials)
    }
}

impl CredentialSource {
    /// Returns the key of a static source.
    pub fn get_static_key(&self) -> Option<&S3Credentials> {
        if let Self::Static(credentials) = self { Some(credentials) } else { None }
    }
}

/// Sends no request.
pub(crate) fn create_provider(config: &S3Config) -> Result<AwsCredentialProvider, InvalidS3Config> {
    let builder = AmazonS3Builder::new()
        .with_bucket_name(&config.bucket)
        .with_region(&config.region)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    let (endpoint, builder) = match &config.credentials {
        CredentialSource::Static(credentials) => {
            return create_static_provider(credentials.clone());
        }
        CredentialSource::InstanceRole { endpoint } => {
            (endpoint, builder.with_metadata_endpoint(endpoint.trim_end_matches('/')))
        }
        CredentialSource::WebIdentity { endpoint, role_arn, token_path } => (
            endpoint,
            builder
                .with_config(AmazonS3ConfigKey::StsEndpoint, endpoint)
                .with_config(AmazonS3ConfigKey::RoleArn, role_arn)
                .with_config(AmazonS3ConfigKey::RoleSessionName, "sandplane")
                .with_config(AmazonS3ConfigKey::WebIdentityTokenFile, token_path),
        ),
    };
    if !is_base_url(endpoint) {
        return Err(InvalidS3Config(format!(
            "the credentials' endpoint {endpoint:?} is no base URL"
        )));
    }
    let roots =
        if endpoint.starts_with("http://") { TrustRoots::Empty } else { TrustRoots::System };
    let tls_config = create_client_config(roots)
        .map_err(|error| InvalidS3Config(format!("cannot set up TLS: {error}")))?;
    let client = CredentialClient(create_client_builder().build(create_tls_connector(tls_config)));
    let bucket = builder.with_http_connector(client).build();
    let source = bucket.map_err(|error| InvalidS3Config(error.to_string()))?.credentials().clone();
    Ok(Arc::new_cyclic(|provider| RefreshingProvider {
        provider: provider.clone(),
        source,
        latest: watch::Sender::new(None),
        start: Once::new(),
    }))
}

fn create_static_provider(key: S3Credentials) -> Result<AwsCredentialProvider, InvalidS3Config> {
    let S3Credentials {
        access_key_id: key_id,
        secret_access_key: secret_key,
        session_token: token,
    } = key;
    let is_invalid = |value: &String| value.is_empty() || value.chars().any(char::is_control);
    if [&key_id, &secret_key].into_iter().chain(&token).any(is_invalid) {
        return Err(InvalidS3Config(
            "a credential is empty or contains a control character".into(),
        ));
    }
    Ok(Arc::new(StaticCredentialProvider::new(AwsCredential { key_id, secret_key, token })))
}

/// Refreshes in a task of its own. The library would do so within a request, which would then wait for
/// the source and fail with it, although the previous credential is still valid.
#[derive(Debug)]
struct RefreshingProvider {
    provider: Weak<Self>,
    source: AwsCredentialProvider,
    /// The latest credential. Until there is one, the latest failure.
    latest: watch::Sender<Option<Result<Arc<AwsCredential>, String>>>,
    start: Once,
}

async fn refresh_credential(provider: Weak<RefreshingProvider>) {
    while let Some(provider) = provider.upgrade() {
        let result = provider.source.get_credential().await.map_err(|error| format_causes(&error));
        match result {
            Err(error) if matches!(*provider.latest.borrow(), Some(Ok(_))) => {
                tracing::warn!(error, "cannot refresh the S3 credentials; using the previous ones");
            }
            result => drop(provider.latest.send_replace(Some(result))),
        }
        drop(provider);
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

#[async_trait]
impl CredentialProvider for RefreshingProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        self.start.call_once(|| drop(tokio::spawn(refresh_credential(self.provider.clone()))));
        let mut receiver = self.latest.subscribe();
        let latest =
            receiver.wait_for(Option::is_some).await.ok().and_then(|latest| latest.clone());
        latest.expect("this provider has the sender").map_err(|error| {
            object_store::Error::Generic {
                store: "S3",
                source: format!("cannot get credentials: {error}").into(),
            }
        })
    }
}

/// Shares no connection and no CA certificate with the bucket's client.
#[derive(Clone, Debug)]
struct CredentialClient(Client<TlsConnector, HttpRequestBody>);

#[async_trait]
impl HttpService for CredentialClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let exchange = async {
            let response = self.0.request(request).await.map_err(|error| format_causes(&error))?;
            let (head, body) = response.into_parts();
            let body = copy_body(body).await.map_err(|error| format_causes(&error))?;
            Ok(HttpResponse::from_parts(head, body.into()))
        };
        let result = tokio::time::timeout(REQUEST_TIMEOUT, exchange).await;
        result.unwrap_or_else(|_| Err(format!("no response within {REQUEST_TIMEOUT:?}"))).map_err(
            |message| HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(message)),
        )
    }
}

impl HttpConnector for CredentialClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}
