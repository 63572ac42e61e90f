//! A local S3 service with durable atomic PUTs, whose bandwidth, latency and faults can be changed
//! while it runs. The crate's `README.md` is its manual.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    reason = "this crate never runs under the simulator"
)]

mod admin;
mod bucket;
mod data_directory;
mod key_path;
mod listing;
mod service;
mod streaming;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

pub use admin::{AdminClient, StoreCounters};
use axum::Router;
use axum::error_handling::HandleError;
use axum::routing::get;
pub use data_directory::get_object_path;
use http::StatusCode;
use parking_lot::Mutex;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
use sandplane_protocol::Token;
use sandplane_runtime::Runtime;
use sandplane_runtime_tokio::{S3Credentials, create_runtime, run_blocking, serve};
use sandplane_throttle::{InvalidProfile, StoreModel, StoreProfile};
use tokio::net::TcpListener;

use crate::data_directory::DataDirectory;

/// Settings of a store.
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// Holds the objects. It is created if missing, and locked.
    pub data_directory: PathBuf,
    /// A bucket that is created at start if missing.
    pub bucket: String,
    /// The key that S3 requests must be signed with.
    pub credentials: S3Credentials,
    /// The bearer token of the admin routes.
    pub admin_token: Token,
    /// The initial bandwidth, latency and faults.
    pub profile: StoreProfile,
}

/// A store cannot start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// See [`InvalidProfile`].
    #[error("invalid store profile: {0}")]
    Profile(#[from] InvalidProfile),
    /// The access key id or the secret is empty.
    #[error("the store's access key id and secret access key must not be empty")]
    EmptyCredentials,
    /// The data directory is locked, unreadable or of another format, or the bucket name is invalid.
    #[error("cannot open the store in {}: {error}", path.display())]
    DataDirectory {
        /// The data directory.
        path: PathBuf,
        /// The cause.
        error: io::Error,
    },
}

/// State that the S3 service and the admin routes share.
struct StoreState {
    directory: DataDirectory,
    model: StoreModel,
    counters: Mutex<StoreCounters>,
}

/// An open store. Its directory is locked until it and its routers are dropped.
pub struct Store {
    router: Router,
}

impl Store {
    /// Locks the data directory, removes incomplete uploads and indexes the objects.
    pub async fn open(config: StoreConfig, runtime: Runtime) -> Result<Self, OpenError> {
        let S3Credentials { access_key_id, secret_access_key, .. } = config.credentials;
        if access_key_id.is_empty() || secret_access_key.is_empty() {
            return Err(OpenError::EmptyCredentials);
        }
        let model = StoreModel::new(runtime, config.profile)?;
        let path = config.data_directory.clone();
        let directory = run_blocking(move || {
            let directory = DataDirectory::open(&config.data_directory)?;
            directory.create_bucket(&config.bucket)?;
            Ok(directory)
        });
        let directory =
            directory.await.map_err(|error| OpenError::DataDirectory { path, error })?;
        let state = Arc::new(StoreState { directory, model, counters: Mutex::default() });

        let mut builder = S3ServiceBuilder::new(service::S3Handler(state.clone()));
        builder.set_auth(SimpleAuth::from_single(access_key_id, secret_access_key));
        let s3_service = HandleError::new(builder.build(), async |error: s3s::HttpError| {
            (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:?}"))
        });
        let router = admin::create_router(state, config.admin_token)
            .route("/healthz", get(async || "ok\n"))
            .fallback_service(s3_service);
        Ok(Self { router })
    }

    /// Returns the S3 API, the admin routes and `/healthz`.
    pub fn router(&self) -> Router {
        self.router.clone()
    }
}

/// Opens a store and serves it on `listener` until `shutdown` completes.
pub async fn run(
    config: StoreConfig,
    listener: TcpListener,
    shutdown: impl Future<Output = ()>,
) -> Result<(), OpenError> {
    let store = Store::open(config, create_runtime()).await?;
    serve(listener, store.router, shutdown).await;
    Ok(())
}
