//! The routes that explain a session's past and the cluster's present.

use sandplane_lifecycle::SessionId;
use sandplane_protocol::inspection::{Overview, SessionHistory};

use crate::{Client, ClientError};

impl Client {
    /// Returns a session's recent transitions and rejected actions.
    pub async fn get_session_history(&self, id: &SessionId) -> Result<SessionHistory, ClientError> {
        self.get_json(format!("/v1/sessions/{id}/history"), &()).await
    }

    /// Returns one replica's view of the cluster. This needs no quorum.
    pub async fn get_overview(&self) -> Result<Overview, ClientError> {
        self.get_json("/v1/overview".into(), &()).await
    }
}
