//! Cells, and session ids that name one.

use http::Method;
use sandplane_lifecycle::{CellNumber, SessionId, SnapshotName, TemplateName, TenantName};
use sandplane_protocol::api::{
    Cell, CellMember, CellStep, ExportedIds, Removals, SessionCell, SetTenantClosed, Tenant,
    TenantCatalog, Withdrawal,
};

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

    /// Like [`Self::with_urls`], for the catalog of `member`. Another cluster at its URLs refuses those requests.
    pub fn with_member(&self, member: &CellMember) -> Result<Self, InvalidConfig> {
        let expected_cluster = http::HeaderValue::from_str(member.cluster.as_str()).ok();
        Ok(Self { expected_cluster, ..self.with_urls(member.urls.clone())? })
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

    /// Returns all tenants, keys and removals. A router answers for one cell.
    pub async fn get_tenant_catalog(&self) -> Result<TenantCatalog, ClientError> {
        self.get_json("/v1/cell/tenants".into(), &()).await
    }

    /// Closes or opens a tenant in one cell, and raises its generation there.
    pub async fn set_tenant_closed(
        &self,
        name: &TenantName,
        request: SetTenantClosed,
    ) -> Result<Tenant, ClientError> {
        self.post_json(format!("/v1/cell/tenants/{name}"), &request, Latency::Store).await
    }

    /// Removes tenant `name` or keys of it from one cell, without recording a delete or a revocation.
    pub async fn send_withdrawal(
        &self,
        name: &TenantName,
        withdrawal: &Withdrawal,
    ) -> Result<(), ClientError> {
        let request = Request::new(Method::POST, format!("/v1/cell/withdrawals/{name}"));
        self.send_with_failover(&request.with_json(withdrawal), Latency::Store).await.map(drop)
    }

    /// Makes the updates of the tags of template `name` void that are in transit to one cell.
    pub async fn fence_tags(&self, name: &TemplateName) -> Result<(), ClientError> {
        let request = Request::new(Method::POST, format!("/v1/cell/template-fences/{name}"));
        self.send_with_failover(&request, Latency::Store).await.map(drop)
    }

    /// Gives one cell the `removals` of another.
    pub async fn record_removals(&self, removals: &Removals) -> Result<(), ClientError> {
        let request = Request::new(Method::POST, "/v1/cell/removals").with_json(removals);
        self.send_with_failover(&request, Latency::Store).await.map(drop)
    }

    /// Returns the used session ids that the later cell `target` takes from this one.
    pub async fn export_ids(&self, target: CellNumber) -> Result<ExportedIds, ClientError> {
        let request = Request::new(Method::GET, format!("/v1/cell/exports/{target}"));
        let request = Request { max_response_bytes: MAX_EXPORT_BYTES, ..request };
        decode_json(self.send_with_failover(&request, Latency::Transfer).await?)
    }
}
