//! Draining and undraining one host.

use sandplane_client::{Client, ClientError, Outcome};
use sandplane_lifecycle::{Generation, HostId, HostState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::Host;

/// Drains or undrains the host at `generation`.
///
/// A hedged or repeated request is refused as stale once its first copy has been applied. That
/// refusal counts as success if the host is in the requested state at the next generation.
pub(super) async fn set_draining(
    client: &Client,
    id: &HostId,
    generation: Generation,
    is_draining: bool,
) -> Result<Host, ClientError> {
    let result = match is_draining {
        true => client.drain_host(id, generation).await,
        false => client.undrain_host(id, generation).await,
    };
    let may_be_applied = |error: &ClientError| {
        error.code() == Some(ErrorCode::StaleEpoch) && error.outcome == Outcome::Unknown
    };
    if result.as_ref().is_err_and(may_be_applied)
        && let Ok(host) = client.get_host(id).await
        && host.generation == generation.next()
        && match host.state {
            HostState::Draining | HostState::Drained => is_draining,
            HostState::Ready => !is_draining,
            HostState::Suspect | HostState::Expired | HostState::Lost => false,
        }
    {
        return Ok(host);
    }
    result
}
