//! One API for the cells of a region, and the procedures that add a cell and keep its catalog current.
//!
//! The router stores nothing, and no promise rests on it: each cell checks in `apply` that it owns the id
//! of a new session (R40). It forwards the caller's token, and sends each request to at most one replica of a cell.

mod addition;
mod batches;
mod catalog;
mod cell;
mod convergence;
mod listing;
mod locations;
mod message;
mod region;
mod replication;
mod sessions;
mod snapshots;

use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, State};
use axum::routing::{any, get, post, put};
use http::Uri;
use sandplane_client::{Client, ClientConfig, InvalidConfig};
use sandplane_lifecycle::CellNumber;
use sandplane_protocol::json::Checked;
use sandplane_protocol::server::finish_router;
use sandplane_protocol::{ApiError, ErrorCode, TokenSet};
use sandplane_runtime::{Request, Response, Runtime};

pub use crate::addition::{AdditionError, CopyBuilds, add_cells, synchronize_cells};
pub use crate::convergence::follow_first_cell;
use crate::message::BufferedRequest;
use crate::region::Region;
pub use crate::replication::register_build_copy;

/// The default of [`RouterConfig::max_cell_requests`].
pub const DEFAULT_MAX_CELL_REQUESTS: usize = 4096;

/// Settings of a router.
#[derive(Clone, Debug)]
pub struct RouterConfig {
    /// Coordinators of any cells, from which it learns the others.
    pub coordinator_urls: Vec<String>,
    /// Its first token is that of the probes. A client token suffices.
    pub probe_tokens: TokenSet,
    /// Limit on the open requests to each cell, so that a cell that hangs cannot take all connections.
    pub max_cell_requests: usize,
}

/// Returns the routes of a router. It probes the cells until they are dropped.
///
/// # Panics
/// If `config.probe_tokens` is empty.
pub fn create_router(runtime: Runtime, config: RouterConfig) -> Result<Router, InvalidConfig> {
    let token = config.probe_tokens.get_primary().expect("probe_tokens is not empty");
    let client =
        Client::new(runtime.clone(), ClientConfig::new(config.coordinator_urls.clone(), token))?;
    let router = Router::new()
        .route("/v1/sessions", post(sessions::create_session).get(listing::list_sessions))
        .route("/v1/sessions/{id}", any(sessions::forward_request))
        .route("/v1/sessions/{id}/{action}", any(sessions::forward_request))
        .route("/v1/cell/sessions/{id}", get(sessions::locate_session))
        .route("/v1/sessions/{id}/snapshots", post(snapshots::create_snapshot))
        .route("/v1/sessions/{id}/guest/", any(sessions::forward_guest_request))
        .route("/v1/sessions/{id}/guest/{*path}", any(sessions::forward_guest_request))
        .route("/v1/batch/{operation}", post(batches::split_batch))
        .route("/v1/snapshots", get(listing::list_snapshots))
        .route(
            "/v1/snapshots/{name}",
            get(snapshots::get_snapshot).delete(snapshots::delete_snapshot),
        )
        .route("/v1/templates", get(read_preferring_first_cell).post(refuse_cell_route))
        .route("/v1/templates/{name}/tags", post(catalog::update_tags))
        .route("/v1/tenant", get(catalog::get_tenant))
        .route("/v1/tenant/key-hashes", get(read_preferring_first_cell))
        .route("/v1/tenants", get(catalog::list_tenants))
        .route(
            "/v1/tenants/{name}",
            get(catalog::get_tenant).put(catalog::set_tenant).delete(catalog::delete_tenant),
        )
        .route("/v1/tenants/{name}/keys", get(read_preferring_first_cell))
        .route("/v1/tenants/{name}/keys/{hash}", put(catalog::add_key).delete(catalog::revoke_key))
        .route("/v1/cluster", get(read_any_cell))
        .route("/v1/cell", get(read_preferring_first_cell).post(refuse_cell_route))
        .route("/v1/cell/tenants", get(read_preferring_first_cell))
        .route("/openapi.json", get(read_any_cell))
        .route("/v1/{*path}", any(refuse_cell_route))
        .route("/cells/{number}/v1/{*path}", any(forward_to_cell))
        .route("/readyz", get(check_ready));
    let region = Region::start(runtime.clone(), client, config);
    Ok(finish_router(router.with_state(region), runtime))
}

async fn check_ready(State(region): State<Arc<Region>>) -> Result<&'static str, ApiError> {
    region.list_cells().map(|_| "ok\n")
}

async fn refuse_cell_route(uri: Uri) -> ApiError {
    let path = uri.path();
    ErrorCode::Misdirected.with_message(format_args!(
        "a router does not serve {path}; for one cell, pass --cell N, or request /cells/N{path}"
    ))
}

/// Asks a random one of the healthiest cells, which is how generated ids are spread.
async fn read_any_cell(
    State(region): State<Arc<Region>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    let cells = region.list_cells()?;
    let start_index = region.runtime.random_u64() as usize;
    let best_rank = cells.iter().map(|cell| cell.get_rank()).min();
    let mut best_cells =
        Vec::from_iter(cells.iter().filter(|cell| Some(cell.get_rank()) <= best_rank));
    if best_cells.is_empty() {
        best_cells.extend(cells.iter());
    }
    Ok(best_cells[start_index % best_cells.len()].exchange(&request).await?.into())
}

/// Asks the first cell, or while that is unhealthy another one for its copy.
async fn read_preferring_first_cell(
    State(region): State<Arc<Region>>,
    request: BufferedRequest,
) -> Result<Response, ApiError> {
    let cells = region.list_cells()?;
    let cell = cells.iter().min_by_key(|cell| cell.get_rank()).unwrap_or(&cells[0]);
    Ok(cell.exchange(&request).await?.into())
}

/// Forwards a request also to a cell that is silent, since it may be an operator's diagnosis.
async fn forward_to_cell(
    State(region): State<Arc<Region>>,
    Checked(Path((number, _))): Checked<Path<(CellNumber, String)>>,
    request: Request,
) -> Result<Response, ApiError> {
    let cell = region.get_cell(number).map_err(|error| ErrorCode::NotFound.with_message(error));
    region.list_cells()?;
    cell?.stream(request, cell::Target::Explicit).await
}
