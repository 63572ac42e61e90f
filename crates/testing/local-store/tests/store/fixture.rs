//! A store on a loopback port and a temporary directory.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use object_store::ClientOptions;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};
use sandplane_local_store::{AdminClient, Store, StoreConfig, get_object_path};
use sandplane_runtime::Body;
use sandplane_runtime_tokio::{
    S3Config, S3Credentials, S3Store, bind_listener, create_runtime, serve,
};
use sandplane_throttle::StoreProfile;
use tempfile::TempDir;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

pub(crate) const BUCKET: &str = "test-bucket";

pub(crate) struct TestStore {
    pub(crate) directory: TempDir,
    address: SocketAddr,
    server: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

pub(crate) fn create_config(data_directory: &Path) -> StoreConfig {
    StoreConfig {
        data_directory: data_directory.to_owned(),
        bucket: BUCKET.to_owned(),
        credentials: S3Credentials::new("test-key", "test-secret"),
        admin_token: "test-admin-token-1".parse().unwrap(),
        profile: StoreProfile::default(),
    }
}

impl TestStore {
    pub(crate) async fn start() -> Self {
        let address = ([127, 0, 0, 1], 0).into();
        let mut store = Self { directory: TempDir::new().unwrap(), address, server: None };
        store.restart().await;
        store
    }

    pub(crate) async fn stop(&mut self) {
        if let Some((shutdown, task)) = self.server.take() {
            drop(shutdown);
            task.await.unwrap();
        }
    }

    pub(crate) async fn restart(&mut self) {
        self.stop().await;
        let listener = bind_listener(self.address).unwrap();
        self.address = listener.local_addr().unwrap();
        let store =
            Store::open(create_config(self.directory.path()), create_runtime()).await.unwrap();
        let (sender, receiver) = oneshot::channel();
        let task = tokio::spawn(serve(listener, store.router(), async { drop(receiver.await) }));
        self.server = Some((sender, task));
    }

    pub(crate) fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }

    pub(crate) fn create_client_config(&self) -> S3Config {
        S3Config::new(
            Some(self.get_url()),
            BUCKET,
            create_config(self.directory.path()).credentials,
        )
    }

    pub(crate) fn create_client(&self) -> S3Store {
        S3Store::new(self.create_client_config()).unwrap()
    }

    /// Returns a client for the operations that `ObjectStore` lacks.
    pub(crate) fn create_full_client(&self) -> AmazonS3 {
        self.create_modifying_client(|_| {})
    }

    /// Returns a client that applies `modify` to each request after signing it.
    pub(crate) fn create_modifying_client(&self, modify: fn(&mut HttpRequest)) -> AmazonS3 {
        let credentials = create_config(self.directory.path()).credentials;
        AmazonS3Builder::new()
            .with_endpoint(self.get_url())
            .with_bucket_name(BUCKET)
            .with_access_key_id(credentials.access_key_id)
            .with_secret_access_key(credentials.secret_access_key)
            .with_http_connector(ModifyingConnector(modify))
            .build()
            .unwrap()
    }

    pub(crate) fn create_admin_client(&self) -> AdminClient {
        AdminClient::new(
            create_runtime(),
            self.get_url(),
            create_config(self.directory.path()).admin_token,
        )
    }

    pub(crate) async fn set_profile(&self, json: &str) {
        self.create_admin_client().set_profile(&serde_json::from_str(json).unwrap()).await.unwrap();
    }

    pub(crate) fn get_object_path(&self, key: &str) -> PathBuf {
        get_object_path(self.directory.path(), BUCKET, key)
    }

    pub(crate) fn count_upload_files(&self) -> usize {
        std::fs::read_dir(self.directory.path().join("incoming")).unwrap().count()
    }
}

pub(crate) fn generate_data(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

pub(crate) async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.unwrap();
}

/// Modifies the requests of an `object_store` client, and sends them through a `Runtime`.
#[derive(Clone, Debug)]
struct ModifyingConnector(fn(&mut HttpRequest));

impl HttpConnector for ModifyingConnector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for ModifyingConnector {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        self.0(&mut request);
        let (parts, body) =
            create_runtime().send(request.map(Body::new)).await.unwrap().into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        Ok(HttpResponse::from_parts(parts, body.into()))
    }
}
