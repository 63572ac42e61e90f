//! Cells, and session ids that name one.

use http::Method;
use sandplane_lifecycle::{CellNumber, SessionId, SnapshotName};
use sandplane_protocol::api::{Cell, CellStep, ExportedIds, SessionCell};

use crate::exchange::{Request, decode_json};
use crate::failover::Latency;
use crate::{Client, ClientConfig, ClientError, InvalidConfig};

/// Limits an export to about 25 million generated ids.
const MAX_EXPORT_BYTES: usize = 1 << 30;

impl Client {
    /// The length of every generated session id.
    pub const GENERATED_ID_LENGTH: usize = 34;

    /// Returns the base URLs to which it sends its requests.
    pub fn get_urls(&self) -> &[String] {
        &self.config.coordinator_urls
    }

    /// Returns a client of other coordinators, with this one's token and timeouts.
    pub fn with_urls(&self, coordinator_urls: Vec<String>) -> Result<Self, InvalidConfig> {
        let config = ClientConfig { coordinator_urls, ..ClientConfig::clone(&self.config) };
        Self::new(self.runtime.clone(), config)
    }

    /// Returns a session id that names `cell` if one is given, and continues with the leading `digits`.
    ///
    /// # Panics
    /// If `digits` is not hexadecimal.
    pub fn format_session_id(cell: Option<CellNumber>, digits: &str) -> SessionId {
        let prefix = cell.map_or_else(|| "s-".to_owned(), CellNumber::format_id_prefix);
        let id = format!("{:.*}", Self::GENERATED_ID_LENGTH, prefix + digits);
        id.parse().expect("hexadecimal digits form a valid session id")
    }

    /// Returns a session id with at least 108 random bits, which names `cell` if one is given.
    pub fn generate_session_id_in(&self, cell: Option<CellNumber>) -> SessionId {
        let digits =
            format!("{:016x}{:016x}", self.runtime.random_u64(), self.runtime.random_u64());
        Self::format_session_id(cell, &digits)
    }

    /// Returns the cell for a new session: that of its `snapshot`, or else a healthy one. Returns `None` if the
    /// cluster is no cell.
    pub async fn choose_cell(
        &self,
        snapshot: Option<&SnapshotName>,
    ) -> Result<Option<CellNumber>, ClientError> {
        match snapshot {
            Some(name) => self.find_session_cell(&self.get_snapshot(name).await?.session).await,
            None => Ok(self.get_cluster().await?.cell),
        }
    }

    /// Returns the cell of session `id`, or `None` if the cluster is no cell. Its forks, its named snapshots
    /// and the sessions that begin from those are in the same cell.
    pub async fn find_session_cell(
        &self,
        id: &SessionId,
    ) -> Result<Option<CellNumber>, ClientError> {
        Ok(self.get_json::<SessionCell>(format!("/v1/cell/sessions/{id}"), &()).await?.cell)
    }

    /// Returns the cluster's number in its region, and the region's cells. A router answers for one cell.
    pub async fn get_cell(&self) -> Result<Cell, ClientError> {
        self.get_json("/v1/cell".into(), &()).await
    }

    /// Carries out one step of a cell's addition, and returns the cell once that is archived.
    pub async fn apply_cell_step(&self, step: &CellStep) -> Result<Cell, ClientError> {
        self.post_json("/v1/cell".into(), step, Latency::Store).await
    }

    /// Returns the used session ids that the later cell `target` takes from this one.
    pub async fn export_ids(&self, target: CellNumber) -> Result<ExportedIds, ClientError> {
        let request = Request::new(Method::GET, format!("/v1/cell/exports/{target}"));
        let request = Request { max_response_bytes: MAX_EXPORT_BYTES, ..request };
        decode_json(self.send_with_failover(&request, Latency::Transfer).await?)
    }
}
