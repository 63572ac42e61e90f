//! The `sandplane-runtime` traits on real clocks, threads, sockets, files and S3.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    reason = "this crate implements the runtime and never runs under the simulator"
)]

mod body_buffer;
mod clock;
mod connections;
mod connector;
mod disk;
mod hardware_clock;
mod http2;
mod request_body;
mod s3;
mod s3_credentials;
mod s3_http;
mod s3_listing;
mod s3_progress;
mod s3_response;
mod s3_upload;
mod scheduler;
mod server;
mod socket;
mod spare_connections;
mod tls;
mod transport;
mod writeback;

use std::sync::Arc;

pub use clock::read_boot_clock;
pub use connections::get_connection_limit;
pub use disk::{DirectoryDisk, DirectoryLock, lock_directory, run_blocking};
pub use http2::Http2Options;
pub use s3::{InvalidS3Config, S3Config, S3Store};
pub use s3_credentials::{CredentialSource, S3Credentials};
use sandplane_runtime::Runtime;
pub use server::{
    DEFAULT_CLIENT_TIMEOUT, ProgressReporter, ServerOptions, bind_listener, bind_socket, serve,
    serve_with_options, start_listening,
};
pub use tls::{ServerCertificate, TlsError};
pub use transport::{HttpTransport, TransportConfig, is_plaintext_off_loopback};

/// Creates a runtime whose tasks run on the current tokio runtime.
///
/// # Panics
///
/// Panics outside a tokio runtime.
pub fn create_runtime() -> Runtime {
    create_runtime_with_transport(Arc::default())
}

/// Like [`create_runtime`], with a transport that is not the default.
pub fn create_runtime_with_transport(transport: Arc<HttpTransport>) -> Runtime {
    Runtime::new(Arc::new(scheduler::TokioScheduler::new()), transport)
}
