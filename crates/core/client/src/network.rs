//! Replacing a session's network policy.

use http::Method;
use sandplane_lifecycle::{NetworkPolicy, SessionId};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{Session, SetNetworkPolicy};

use crate::exchange::{Request, decode_json};
use crate::failover::Latency;
use crate::{Client, ClientError, Outcome};

const MAX_ATTEMPT_COUNT: usize = 8;

impl Client {
    /// Replaces what a session's guest may reach, and returns once `policy` is in force. Fails with
    /// `stale_epoch` if other updates keep overtaking this one.
    pub async fn set_network_policy(
        &self,
        id: &SessionId,
        policy: &NetworkPolicy,
    ) -> Result<Session, ClientError> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let generation = Some(self.get_session(id).await?.network_generation);
            let request = Request::new(Method::PUT, format!("/v1/sessions/{id}/network"))
                .with_json(&SetNetworkPolicy { network: policy.clone(), generation });
            match self.send_with_failover(&request, Latency::Store).await {
                Err(error) if error.code() != Some(ErrorCode::StaleEpoch) => return Err(error),
                // An earlier attempt may have been applied.
                Err(error) if attempt_count == MAX_ATTEMPT_COUNT => {
                    return Err(ClientError { outcome: Outcome::Unknown, ..error });
                }
                Err(_) => {}
                Ok(response) => return decode_json(response),
            }
        }
    }
}
