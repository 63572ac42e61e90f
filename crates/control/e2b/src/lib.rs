//! E2B's HTTP API as a stateless client of Sandplane's. A sandbox is a session with the same id.
//!
//! One router serves both of the SDKs' base URLs: a request that names a sandbox in its headers or
//! its host name goes to that guest, and any other is a lifecycle call. `docs/e2b.md` lists the
//! differences from E2B.

mod catalog;
mod confirmation;
mod credentials;
mod error;
mod forks;
mod forwarding;
mod guest;
mod idempotency;
mod input_stream;
mod javascript;
mod lifecycle;
mod listing;
mod logs;
mod metrics;
mod network;
mod options;
mod pending_calls;
mod python;
mod reattachment;
mod response_length;
mod sandbox;
mod session_cache;
mod signature;
mod tenants;
mod timeout_renewal;

use std::sync::Arc;

use axum::Router;
use axum::middleware::{from_fn, from_fn_with_state};
use axum::routing::{delete, get, post, put};
use http::{Method, Uri};
use sandplane_client::{Client, ClientConfig, InvalidConfig};
use sandplane_lifecycle::{KeyHash, RollbackPolicy, TenantName};
use sandplane_protocol::Token;
use sandplane_protocol::server::discard_unread_bodies;
use sandplane_runtime::Runtime;

use crate::confirmation::PendingConfirmations;
pub use crate::credentials::API_KEY_PREFIX;
use crate::credentials::Credentials;
use crate::error::E2bError;
use crate::pending_calls::PendingCalls;
pub use crate::python::is_python_stream;
use crate::session_cache::SessionCache;
use crate::signature::SearchLimit;

/// Serves one tenant. The router has the default tenant's, and derives another for each request of a tenant.
#[derive(Clone)]
struct Adapter {
    tenant: TenantName,
    /// The tenant's key for which it acts. The tokens that it issues end with that key's revocation.
    key_hash: Option<KeyHash>,
    gateway_key: Option<Token>,
    runtime: Runtime,
    client: Client,
    credentials: Credentials,
    domain: String,
    sessions: SessionCache,
    confirmations: PendingConfirmations,
    pauses: PendingCalls,
    /// The guest requests that have been sent, and whose responses are neither complete nor event streams.
    open_requests: PendingCalls,
    search_limit: Arc<SearchLimit>,
    rollback_policy: Option<RollbackPolicy>,
}

/// What an adapter keeps when a reload replaces its router. Clones share it.
#[derive(Clone, Default)]
pub struct AdapterState {
    gateway_key: Option<Token>,
    sessions: SessionCache,
    confirmations: PendingConfirmations,
    pauses: PendingCalls,
    open_requests: PendingCalls,
    rollback_policy: Option<RollbackPolicy>,
}

impl AdapterState {
    /// Sets the key with which the adapter reaches the sandboxes of every tenant, and signs their tokens.
    /// Without one it serves only the default tenant.
    #[must_use]
    pub fn with_gateway_key(self, gateway_key: Option<Token>) -> Self {
        Self { gateway_key, ..self }
    }

    /// Returns the state of an adapter that gives `rollback_policy` to each new sandbox that names none.
    pub fn with_rollback_policy(rollback_policy: Option<RollbackPolicy>) -> Self {
        Self { rollback_policy, ..Self::default() }
    }
}

/// Creates the adapter's routes. `config.api_token` is also the API key that callers present.
/// Guest ports are served under the host names `{port}-{sandbox id}.{domain}`.
pub fn create_router(
    runtime: Runtime,
    config: ClientConfig,
    domain: String,
    state: AdapterState,
) -> Result<Router, InvalidConfig> {
    let adapter = Arc::new(Adapter {
        credentials: Credentials::new(config.api_token.clone()),
        client: Client::new(runtime.clone(), config)?,
        runtime: runtime.clone(),
        domain,
        sessions: state.sessions,
        confirmations: state.confirmations,
        pauses: state.pauses,
        open_requests: state.open_requests,
        search_limit: Arc::default(),
        tenant: TenantName::default(),
        key_hash: None,
        gateway_key: state.gateway_key,
        rollback_policy: state.rollback_policy,
    });
    let router = Router::new()
        .route("/sandboxes", post(lifecycle::create_sandbox))
        .route("/v2/sandboxes", post(lifecycle::create_sandbox))
        .route("/sandboxes/{id}", delete(lifecycle::kill_sandbox))
        .route("/sandboxes/{id}/pause", post(lifecycle::pause_sandbox))
        .route("/sandboxes/{id}/fork", post(forks::fork_sandbox))
        .route("/sandboxes/{id}/snapshots", post(catalog::create_snapshot))
        .route("/templates/{name}", delete(catalog::delete_template))
        .route("/templates/tags", post(catalog::assign_tags).delete(catalog::remove_tags))
        .route_layer(from_fn(javascript::prevent_retry))
        .route("/snapshots", get(catalog::list_snapshots))
        .route("/templates/aliases/{name}", get(catalog::get_alias))
        .route("/templates/{name}/tags", get(catalog::list_tags))
        .route("/v2/sandboxes", get(listing::list_sandboxes))
        .route("/sandboxes/{id}", get(lifecycle::get_sandbox))
        .route("/sandboxes/{id}/connect", post(lifecycle::connect_sandbox))
        .route("/v2/sandboxes/{id}/connect", post(lifecycle::connect_sandbox))
        .route("/v2/sandboxes/{id}/logs", get(logs::list_logs))
        .route("/sandboxes/{id}/metrics", get(metrics::list_metrics))
        .route("/sandboxes/{id}/network", put(network::update_network))
        .route("/sandboxes/{id}/paused-retention", put(lifecycle::set_retention))
        .route("/sandboxes/{id}/timeout", post(lifecycle::set_timeout))
        .route_layer(from_fn_with_state(adapter.clone(), credentials::require_api_key))
        .route("/healthz", get("ok\n"))
        .fallback(refuse_route)
        .method_not_allowed_fallback(refuse_route)
        .layer(from_fn_with_state(adapter.clone(), guest::intercept_guest_request))
        .with_state(adapter);
    Ok(discard_unread_bodies(router, runtime))
}

/// A 404 would make the SDKs report that the sandbox does not exist.
async fn refuse_route(method: Method, uri: Uri) -> E2bError {
    E2bError::Unsupported(format!("{method} {}", uri.path()))
}
