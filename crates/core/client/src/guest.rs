//! Requests to a session's guest.

use std::sync::Arc;

use bytes::Bytes;
use http::{HeaderValue, Method};
use parking_lot::Mutex;
use sandplane_lifecycle::SessionId;
use sandplane_protocol::api::{Binding, Session};
use sandplane_protocol::guest::{
    BackgroundWrites, Device, Digest, DigestRequest, GuestStatus, WRITE_SEQUENCE_HEADER,
};
use sandplane_protocol::peer::{PEER_SOURCE, RESTORE_SOURCE_HEADER, STORE_SOURCE};
use sandplane_runtime::Instant;

use crate::exchange::{Request, decode_json, require_success};
use crate::guest_route::{MAX_BINDING_IDLE_TIME, Route, SessionRoute};
use crate::{Cause, Client, ClientError};

/// The result of [`Guest::read`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GuestRead {
    /// The bytes of the range.
    pub data: Bytes,
    /// Number of writes applied before the read.
    pub write_sequence: u64,
}

/// A cheaply cloned handle to the guest of one session.
///
/// A request is never repeated after an unknown outcome. [`ClientError::outcome`] describes the
/// guest request, not a resume that preceded it.
#[derive(Clone)]
pub struct Guest {
    client: Client,
    route: Arc<Route>,
    /// The [`RESTORE_SOURCE_HEADER`] of the latest response.
    restore_source: Arc<Mutex<Option<HeaderValue>>>,
    /// When the handle was opened, or last got a response.
    last_use: Arc<Mutex<Instant>>,
}

impl Client {
    /// Returns a handle that sends requests straight to the session's host. It caches the binding,
    /// and resumes the session whenever it has no working one. It allows only the rollbacks that the
    /// session's `rollback_policy` accepts, and returns no answer of a VM that this client knows to be replaced by one.
    pub fn open_guest(&self, id: &SessionId) -> Guest {
        self.create_guest(Route::Session(SessionRoute::new(self, id)))
    }

    /// Returns [`ClientConfig::guest_timeout`](crate::ClientConfig::guest_timeout).
    pub fn get_guest_timeout(&self) -> std::time::Duration {
        self.config.guest_timeout
    }

    /// Returns a handle that sends each request exactly once, to `binding`.
    pub fn open_bound_guest(&self, binding: &Binding) -> Guest {
        self.create_guest(Route::Binding(binding.clone(), None))
    }

    /// Like [`Self::open_bound_guest`] for the binding of `session`, if it has one. A request to a
    /// silent host fails once the session has left that host, and not only after `guest_timeout`.
    pub fn open_watched_guest(&self, session: &Session) -> Option<Guest> {
        Some(self.create_guest(Route::Binding(session.binding.clone()?, Some(session.id.clone()))))
    }

    /// Returns a handle that sends requests through a coordinator, which resumes the session.
    pub fn open_proxied_guest(&self, id: &SessionId) -> Guest {
        self.create_guest(Route::Coordinator(id.clone()))
    }

    fn create_guest(&self, route: Route) -> Guest {
        Guest {
            client: self.clone(),
            route: Arc::new(route),
            restore_source: Arc::default(),
            last_use: Arc::new(Mutex::new(self.runtime.now())),
        }
    }
}

impl Guest {
    /// Writes `data`, at most 64 MiB, atomically.
    pub async fn write(
        &self,
        device: Device,
        offset: u64,
        data: Bytes,
    ) -> Result<GuestStatus, ClientError> {
        let path = format!("{}?offset={offset}", get_device_path(device));
        decode_json(self.send(&Request { body: data, ..Request::new(Method::PUT, path) }).await?)
    }

    /// Reads `length` bytes, at most 64 MiB, atomically.
    pub async fn read(
        &self,
        device: Device,
        offset: u64,
        length: u64,
    ) -> Result<GuestRead, ClientError> {
        let path = format!("{}?offset={offset}&length={length}", get_device_path(device));
        let response = self.send(&Request::new(Method::GET, path)).await?;
        let (head, data) = require_success(response)?.into_parts();
        let write_sequence = head
            .headers
            .get(WRITE_SEQUENCE_HEADER)
            .and_then(|value| value.to_str().ok()?.parse().ok())
            .ok_or_else(|| {
                Cause::InvalidResponse(format!("no valid {WRITE_SEQUENCE_HEADER} header"))
            })?;
        if data.len() as u64 != length {
            let message = format!("expected {length} bytes, received {}", data.len());
            return Err(Cause::InvalidResponse(message).into());
        }
        Ok(GuestRead { data, write_sequence })
    }

    /// Hashes a nonce and ranges inside the guest.
    pub async fn compute_digest(&self, request: &DigestRequest) -> Result<Digest, ClientError> {
        decode_json(self.send(&Request::new(Method::POST, "/digest").with_json(request)).await?)
    }

    /// Returns the number of writes applied.
    pub async fn get_status(&self) -> Result<GuestStatus, ClientError> {
        decode_json(self.send(&Request::new(Method::GET, "/status")).await?)
    }

    /// Starts, changes or stops the writes that the guest makes by itself.
    pub async fn set_background_writes(
        &self,
        writes: &BackgroundWrites,
    ) -> Result<(), ClientError> {
        let request = Request::new(Method::PUT, "/background-writes").with_json(writes);
        require_success(self.send(&request).await?)?;
        Ok(())
    }

    /// Sends any request; only the path and query of its URI are used. A response with Sandplane's
    /// error body is returned as an error, and any other as it is, whatever its status.
    pub async fn send_request(
        &self,
        request: http::Request<Bytes>,
    ) -> Result<http::Response<Bytes>, ClientError> {
        let (head, body) = request.into_parts();
        let path = head.uri.path_and_query().map_or("/", |path| path.as_str()).to_owned();
        self.send(&Request { headers: head.headers, body, ..Request::new(head.method, path) }).await
    }

    /// Returns the session from which a handle from [`Client::open_guest`] has its binding. A higher
    /// `rollback_count` than before means that the session was rolled back.
    pub fn get_cached_session(&self) -> Option<Session> {
        match &*self.route {
            Route::Session(route) => route.get_cached_session(),
            Route::Binding(..) | Route::Coordinator(_) => None,
        }
    }

    /// Returns whether, as of this handle's latest response, another host's cache had supplied all of the
    /// session's own data for which the VM has waited.
    pub fn is_peer_restored(&self) -> bool {
        self.restore_source.lock().as_ref().is_some_and(|source| source == PEER_SOURCE)
    }

    /// Returns whether, as of this handle's latest response, a page fault of the VM had needed the store.
    pub fn has_store_fault(&self) -> bool {
        self.restore_source.lock().as_ref().is_some_and(|source| source == STORE_SOURCE)
    }

    async fn send(&self, request: &Request) -> Result<http::Response<Bytes>, ClientError> {
        let runtime = &self.client.runtime;
        if runtime.now() > *self.last_use.lock() + MAX_BINDING_IDLE_TIME {
            Box::pin(self.route.check_idle_binding(&self.client)).await?;
        }
        let response = self.route.send(&self.client, request).await?;
        *self.last_use.lock() = runtime.now();
        *self.restore_source.lock() = response.headers().get(RESTORE_SOURCE_HEADER).cloned();
        Ok(response)
    }
}

fn get_device_path(device: Device) -> &'static str {
    match device {
        Device::Memory => "/memory",
        Device::Disk => "/disk",
    }
}
