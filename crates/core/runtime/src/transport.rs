//! HTTP between processes. Servers are `axum::Router`s, which both implementations serve.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
pub use axum::body::Body;

/// Limit on a TCP handshake, which permits one retransmission. A destination whose round trip is
/// measured to be longer gets more.
pub const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);

/// Limit on a response's header fields. A server in a guest can exceed hyper's default of 100.
pub const MAX_RESPONSE_HEADER_COUNT: usize = 512;

/// An HTTP request with a streaming body.
pub type Request = http::Request<Body>;
/// An HTTP response with a streaming body.
pub type Response = http::Response<Body>;

/// Marks a body that stays open and consists of messages, each after its length as a big-endian
/// `u32`. The simulator applies its faults to each of them.
pub const MESSAGE_STREAM_CONTENT_TYPE: &str = "application/vnd.sandplane.stream";

/// Request extension that tells a dropped response body whether its connection was lost, as opposed
/// to closed or reset by the client.
#[derive(Clone, Default)]
pub struct ConnectionFailure(Arc<AtomicBool>);

impl ConnectionFailure {
    /// Records the loss. A server calls it before it drops the response.
    pub fn record_failure(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Returns whether the connection was lost.
    pub fn has_occurred(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// The socket of a request with an `Upgrade` header, or of a 101 response. Both have it as the
/// extension `Arc<dyn UpgradeSocket>`.
pub use sandplane_tunnel::UpgradeSocket;

/// Request extension, present if the request's connection uses TLS.
#[derive(Clone, Copy)]
pub struct TlsConnection;

/// Request extension with which a handler lets the request's body pause without a timeout.
#[derive(Clone, Default)]
pub struct BodyPausePermit(Arc<AtomicBool>);

impl BodyPausePermit {
    /// Sets whether the server waits without a timeout for the next part of the body.
    pub fn set_granted(&self, is_granted: bool) {
        self.0.store(is_granted, Ordering::Relaxed);
    }

    /// Returns the last value of [`Self::set_granted`], or `false`.
    pub fn is_granted(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// A request got no response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    /// No connection could be made, so the server never sees the request.
    #[error("cannot connect: {0}")]
    NotSent(String),
    /// The request was not sent, because the TLS handshake failed or plaintext is not permitted.
    /// A retry cannot succeed until a certificate or a setting changes.
    #[error("no secure connection: {0}")]
    Insecure(String),
    /// The connection failed, and the server may have processed the request or may still do so.
    #[error("connection failed: {0}")]
    Interrupted(String),
}

/// An HTTP client.
#[async_trait]
pub trait Transport: Send + Sync {
    /// Sends `request` to its absolute URI and returns once the response head has arrived.
    ///
    /// Only a connect has a timeout: a lost request or response never completes. After the future
    /// is dropped the server may still process the request, or cancel its handler at any await.
    async fn send(&self, request: Request) -> Result<Response, TransportError>;
}
