//! The routes with which operators back up and verify a cluster.

use bytes::Bytes;
use http::Method;
use sandplane_lifecycle::{
    CallId, Generation, HostId, Incarnation, SessionId, SnapshotName, TemplateName,
};
use sandplane_protocol::api::{
    ExpectedGeneration, ExpectedIncarnation, Host, HostVerification, Session, VmComparison,
};
use sandplane_protocol::resume_fence::REQUEST_ID_HEADER;

use crate::exchange::{Request, decode_json};
use crate::failover::Latency;
use crate::{Client, ClientError};

const MAX_BACKUP_BYTES: usize = 4 << 30;

impl Client {
    /// Returns a backup of the coordinators' state that includes every acknowledged command.
    pub async fn export_backup(&self) -> Result<Bytes, ClientError> {
        let mut request = Request::new(Method::GET, "/v1/backup");
        request.max_response_bytes = MAX_BACKUP_BYTES;
        self.download(&request).await
    }

    /// Makes a coordinator read a session's saved snapshot, and returns the session with the result.
    /// A running VM rewrites a snapshot that proves corrupt.
    pub async fn verify_session(&self, id: &SessionId) -> Result<Session, ClientError> {
        let request = Request::new(Method::POST, format!("/v1/sessions/{id}/verify"));
        decode_json(self.send_with_failover(&request, Latency::Transfer).await?)
    }

    /// Makes the VMs of a damaged template store its pages with their next snapshot.
    pub async fn report_template_damage(&self, name: &TemplateName) -> Result<(), ClientError> {
        let request = Request::new(Method::POST, format!("/v1/templates/{name}/report-damage"));
        self.send_with_failover(&request, Latency::Consensus).await.map(drop)
    }

    /// Makes each create from a named snapshot read it first, until one finds it intact.
    pub async fn report_snapshot_damage(&self, name: &SnapshotName) -> Result<(), ClientError> {
        let request = Request::new(Method::POST, format!("/v1/snapshots/{name}/report-damage"));
        self.send_with_failover(&request, Latency::Consensus).await.map(drop)
    }

    /// Like [`Self::drain_host`], but fails if a request with another `request_id` has drained the
    /// host at `generation`.
    pub async fn claim_drain(
        &self,
        id: &HostId,
        generation: Generation,
        request_id: CallId,
    ) -> Result<Host, ClientError> {
        let mut request = Request::new(Method::POST, format!("/v1/hosts/{id}/drain"))
            .with_json(&ExpectedGeneration { generation });
        request.headers.insert(REQUEST_ID_HEADER, request_id.0.into());
        decode_json(self.send_with_failover(&request, Latency::Consensus).await?)
    }

    /// Takes a lost host off the lists of the fleet, until it is heard again.
    pub async fn remove_host(
        &self,
        id: &HostId,
        incarnation: Incarnation,
    ) -> Result<Host, ClientError> {
        let request = Request::new(Method::POST, format!("/v1/hosts/{id}/remove"))
            .with_json(&ExpectedIncarnation { incarnation });
        decode_json(self.send_with_failover(&request, Latency::Consensus).await?)
    }

    /// Tests that a host answers at its URL and can write to the object store.
    pub async fn verify_host(&self, id: &HostId) -> Result<HostVerification, ClientError> {
        let request = Request::new(Method::POST, format!("/v1/hosts/{id}/verify"));
        decode_json(self.send_with_failover(&request, Latency::Transfer).await?)
    }

    /// Compares the VMs that a host's driver lists with the coordinators' table.
    pub async fn compare_vms(&self, id: &HostId) -> Result<VmComparison, ClientError> {
        let request = Request::new(Method::GET, format!("/v1/hosts/{id}/vms"));
        decode_json(self.send_with_failover(&request, Latency::Consensus).await?)
    }
}
