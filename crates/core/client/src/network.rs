//! Replacing a session's network policy.

use http::Method;
use sandplane_lifecycle::{NetworkPolicy, SessionId};
use sandplane_protocol::api::{Session, SetNetworkPolicy};

use crate::exchange::{Request, decode_json};
use crate::failover::Latency;
use crate::{Client, ClientError};

impl Client {
    /// Replaces what a session's guest may reach, and returns once `policy` is in force. Fails with
    /// `stale_epoch` if other updates keep overtaking this one.
    pub async fn set_network_policy(
        &self,
        id: &SessionId,
        policy: &NetworkPolicy,
    ) -> Result<Session, ClientError> {
        let update = move |session: Session| async move {
            let generation = Some(session.network_generation);
            let request = Request::new(Method::PUT, format!("/v1/sessions/{id}/network"))
                .with_json(&SetNetworkPolicy { network: policy.clone(), generation });
            decode_json(self.send_with_failover(&request, Latency::Store).await?)
        };
        self.update_setting(id, update).await
    }
}
