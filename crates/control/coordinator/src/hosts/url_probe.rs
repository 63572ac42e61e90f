//! The request that tests a host's advertised URL.

use sandplane_lifecycle::Host;
use sandplane_protocol::node::VerifyHost;
use sandplane_protocol::rpc::RpcError;
use sandplane_scheduler::health::PROBE_TIMEOUT;

use super::get_identity;
use crate::handle::ClusterHandle;

/// Limits the TLS handshakes of the leader. A larger fleet takes several intervals.
pub(crate) const MAX_BATCH_LENGTH: usize = 256;

/// Fails unless the agent of `host` answers at its URL.
pub(crate) async fn send_health_request(
    cluster: &ClusterHandle,
    host: &Host,
) -> Result<(), RpcError> {
    let recipient = cluster.read(|state| get_identity(state, host))?;
    let request = VerifyHost { recipient, checks_write_access: false };
    let client = cluster.create_host_client(host.id());
    client.call_and_close(host.url(), &request, PROBE_TIMEOUT).await.map(drop)
}
