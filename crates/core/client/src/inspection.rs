//! The routes that explain a session's past and the cluster's present.

use sandplane_lifecycle::SessionId;
use sandplane_protocol::inspection::{Overview, SessionHistory, UploadList, UploadQuery};

use crate::{Client, ClientError};

impl Client {
    /// Returns a session's recent transitions and rejected actions.
    pub async fn get_session_history(&self, id: &SessionId) -> Result<SessionHistory, ClientError> {
        self.get_json(format!("/v1/sessions/{id}/history"), &()).await
    }

    /// Returns the uploads in flight on one host, or on up to 64.
    pub async fn list_uploads(&self, query: &UploadQuery) -> Result<UploadList, ClientError> {
        self.get_json("/v1/uploads".into(), query).await
    }

    /// Returns one replica's view of the cluster. This needs no quorum.
    pub async fn get_overview(&self) -> Result<Overview, ClientError> {
        self.get_json("/v1/overview".into(), &()).await
    }
}
