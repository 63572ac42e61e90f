//! Named snapshots and forks.

use http::Method;
use sandplane_lifecycle::{CallId, Epoch, SessionId, SnapshotName};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{
    CreateSnapshot, DeleteSnapshot, ForkSession, Forks, ListSnapshots, Snapshot, SnapshotList,
};

use crate::exchange::Request;
use crate::failover::Latency;
use crate::{Client, ClientError};

impl Client {
    /// Creates the sessions of `request.ids` from session `id`, with every write that it acknowledged
    /// before the call. A later call with the same ids returns them, and creates none.
    pub async fn fork_session(
        &self,
        id: &SessionId,
        request: &ForkSession,
    ) -> Result<Forks, ClientError> {
        self.post_json(format!("/v1/sessions/{id}/fork"), request, Latency::Transfer).await
    }

    /// Saves session `id` under an unused `name`, at `epoch` if one is given. The snapshot has every write
    /// that was acknowledged before the call.
    pub async fn create_snapshot(
        &self,
        id: &SessionId,
        name: &SnapshotName,
        epoch: Option<Epoch>,
    ) -> Result<Snapshot, ClientError> {
        let request_id = Some(CallId(self.runtime.random_u64()));
        let request = CreateSnapshot { name: name.clone(), request_id, epoch };
        self.post_json(format!("/v1/sessions/{id}/snapshots"), &request, Latency::Transfer).await
    }

    /// Returns a named snapshot.
    pub async fn get_snapshot(&self, name: &SnapshotName) -> Result<Snapshot, ClientError> {
        self.get_json(format!("/v1/snapshots/{name}"), &()).await
    }

    /// Returns one page of named snapshots.
    pub async fn list_snapshots(&self, query: &ListSnapshots) -> Result<SnapshotList, ClientError> {
        self.get_json("/v1/snapshots".into(), query).await
    }

    /// Returns all named snapshots, or all of `session`.
    pub async fn list_all_snapshots(
        &self,
        session: Option<SessionId>,
    ) -> Result<Vec<Snapshot>, ClientError> {
        let mut query = ListSnapshots { session, limit: Some(1000), cursor: None };
        let mut snapshots = Vec::new();
        loop {
            let page = self.list_snapshots(&query).await?;
            snapshots.extend(page.snapshots);
            query.cursor = page.next_cursor;
            if query.cursor.is_none() {
                return Ok(snapshots);
            }
        }
    }

    /// Deletes the snapshot that has `name` now, and returns it. The sessions that began from it stay.
    pub async fn delete_snapshot(&self, name: &SnapshotName) -> Result<Snapshot, ClientError> {
        let snapshot = self.get_snapshot(name).await?;
        let request = Request::new(Method::DELETE, format!("/v1/snapshots/{name}"))
            .with_query(&DeleteSnapshot { generation: Some(snapshot.generation) });
        match self.send_with_failover(&request, Latency::Store).await {
            // It is deleted, and a later snapshot has its name.
            Err(error) if error.code() == Some(ErrorCode::StaleEpoch) => Ok(snapshot),
            result => result.map(|_| snapshot),
        }
    }
}
