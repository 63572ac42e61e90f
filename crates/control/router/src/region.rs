//! The cells that the router knows of. It learns of further ones from the answers to its probes.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::try_join_all;
use http::{HeaderMap, Method, header};
use parking_lot::Mutex;
use sandplane_client::Client;
use sandplane_lifecycle::{CellNumber, LogIndex};
use sandplane_protocol::{ApiError, ErrorCode, TokenSet, api};
use sandplane_runtime::Runtime;
use serde::de::DeserializeOwned;

use crate::RouterConfig;
use crate::cell::Cell;
use crate::locations::LocationCache;
use crate::message::BufferedRequest;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// Cell 1 and up.
pub(crate) type Cells = Arc<[Arc<Cell>]>;

pub(crate) struct Region {
    pub(crate) runtime: Runtime,
    /// A client of the configured coordinators.
    pub(crate) client: Client,
    pub(crate) locations: LocationCache,
    max_cell_requests: usize,
    probe_tokens: TokenSet,
    /// With the version of their members.
    cells: Mutex<(Cells, LogIndex)>,
    /// Why no cell is known yet.
    discovery_error: Mutex<String>,
}

fn create_cell_request(headers: &HeaderMap) -> BufferedRequest {
    BufferedRequest::new(Method::GET, "/v1/cell".to_owned(), headers)
}

impl Region {
    pub(crate) fn start(runtime: Runtime, client: Client, config: RouterConfig) -> Arc<Self> {
        let region = Arc::new(Self {
            runtime,
            client,
            locations: LocationCache::default(),
            max_cell_requests: config.max_cell_requests,
            probe_tokens: config.probe_tokens,
            cells: Mutex::default(),
            discovery_error: Mutex::new("no coordinator has answered".to_owned()),
        });
        for url in region.client.get_urls() {
            if let Ok(client) = region.client.with_urls(vec![url.clone()]) {
                region.runtime.spawn_detached(discover_cells(Arc::downgrade(&region), client));
            }
        }
        region
    }

    /// Returns at least one cell.
    pub(crate) fn list_cells(&self) -> Result<Cells, ApiError> {
        let cells = self.cells.lock().0.clone();
        if cells.is_empty() {
            let cause = self.discovery_error.lock();
            return Err(ErrorCode::Unavailable
                .with_message(format_args!("the router knows of no cell: {cause}")));
        }
        Ok(cells)
    }

    pub(crate) fn get_cell(&self, number: CellNumber) -> Result<Arc<Cell>, ApiError> {
        let cell = self.list_cells()?.get(usize::from(number.0).wrapping_sub(1)).cloned();
        cell.ok_or_else(|| {
            ErrorCode::Unavailable
                .with_message(format_args!("the router knows of no cell {number}"))
        })
    }

    /// Learns of the cells that `cell` knows of.
    pub(crate) async fn refresh_from(
        self: &Arc<Self>,
        cell: &Cell,
        headers: &HeaderMap,
    ) -> Result<(), ApiError> {
        self.adopt_members(
            &cell.exchange(&create_cell_request(headers)).await?.decode::<api::Cell>()?.region,
        );
        Ok(())
    }

    /// Returns every cell that was added before the call.
    pub(crate) async fn list_current_cells(
        self: &Arc<Self>,
        headers: &HeaderMap,
    ) -> Result<Cells, ApiError> {
        self.refresh_from(&*self.get_cell(CellNumber::FIRST)?, headers).await?;
        self.list_cells()
    }

    /// Returns the answers of all current cells to `request`, or the first error.
    pub(crate) async fn read_all_cells<T: DeserializeOwned>(
        self: &Arc<Self>,
        request: &BufferedRequest,
    ) -> Result<Vec<T>, ApiError> {
        let cells = self.list_current_cells(&request.headers).await?;
        try_join_all(cells.iter().map(|cell| async { cell.exchange(request).await?.decode() }))
            .await
    }

    fn adopt_members(self: &Arc<Self>, region: &api::Region) {
        let (cells, version) = &mut *self.cells.lock();
        let first_cluster = region.members.first().map(|member| &member.cluster);
        let is_other_region =
            cells.first().is_some_and(|first| Some(&first.member.cluster) != first_cluster);
        if is_other_region || (region.members.len(), region.version) <= (cells.len(), *version) {
            return;
        }
        let connect = |(number, member): (CellNumber, &api::CellMember)| {
            let known_cell =
                cells.iter().find(|cell| cell.number == number && cell.member == *member);
            known_cell.cloned().unwrap_or_else(|| {
                tracing::info!(cell = %number, urls = ?member.urls, "found a cell");
                let cell = Arc::new(Cell::new(
                    self.runtime.clone(),
                    number,
                    member.clone(),
                    self.max_cell_requests,
                ));
                for index in 0..member.urls.len() {
                    self.runtime.spawn_detached(probe_replica(
                        Arc::downgrade(self),
                        Arc::downgrade(&cell),
                        index,
                    ));
                }
                cell
            })
        };
        (*cells, *version) = (region.list_cells().map(connect).collect(), region.version);
    }
}

/// Asks one configured coordinator until any cell is known.
async fn discover_cells(region: Weak<Region>, mut client: Client) {
    while let Some(region) = region.upgrade().filter(|region| region.list_cells().is_err()) {
        if let Some(token) = region.probe_tokens.get_primary() {
            client = client.with_token(token, Default::default());
        }
        let cause = match client.get_cell().await {
            Ok(cell) if cell.number.is_some() => return region.adopt_members(&cell.region),
            Ok(cell) => format!("cluster {} is no cell; run `sandplane cell add`", cell.cluster),
            Err(error) => error.to_string(),
        };
        if std::mem::replace(&mut *region.discovery_error.lock(), cause.clone()) != cause {
            tracing::warn!(urls = ?client.get_urls(), cause, "cannot learn the region's cells");
        }
        region.runtime.sleep(PROBE_INTERVAL).await;
    }
}

async fn probe_replica(region: Weak<Region>, cell: Weak<Cell>, index: usize) {
    while let Some((region, cell)) = region.upgrade().zip(cell.upgrade()) {
        let token = region.probe_tokens.get_primary();
        let credentials =
            token.iter().map(|token| (header::AUTHORIZATION, token.to_header_value()));
        let probe = create_cell_request(&credentials.collect());
        if let Some(status) = cell.probe_replica(index, &probe).await {
            region.adopt_members(&status.region);
        }
        let delay = region.runtime.sleep(PROBE_INTERVAL);
        drop((region, cell));
        delay.await;
    }
}
