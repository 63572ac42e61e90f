//! Reading snapshots from other hosts' caches, and serving this one's (R32).

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use sandplane_lifecycle::{Assignment, PeerGrant, SnapshotRef};
use sandplane_protocol::ApiError;
use sandplane_protocol::peer::{PEER_READ_PATH, PeerRead};
use sandplane_protocol::rpc::encode_message;
use sandplane_runtime::Runtime;
use sandplane_snapshot::{Peer, PeerClient};

use crate::host::Host;

struct HttpPeerClient {
    runtime: Runtime,
    grant: PeerGrant,
    snapshot: SnapshotRef,
}

#[async_trait]
impl PeerClient for HttpPeerClient {
    async fn read_range(&self, key: &str, range: Range<u64>, priority: u8) -> Option<Bytes> {
        let PeerGrant { url, token } = &self.grant;
        let max_length = usize::try_from(range.end - range.start).ok()?;
        let (snapshot, key) = (self.snapshot.clone(), key.to_owned());
        let body = encode_message(&PeerRead { snapshot, token: *token, key, range, priority });
        let request =
            http::Request::post(format!("{url}{PEER_READ_PATH}")).body(body.into()).ok()?;
        match self.runtime.send(request).await {
            Ok(response) if response.status().is_success() => {
                return axum::body::to_bytes(response.into_body(), max_length).await.ok();
            }
            Ok(response) => {
                tracing::debug!(url, status = %response.status(), "a peer refused a read")
            }
            Err(error) => tracing::debug!(url, %error, "cannot read from a peer"),
        }
        None
    }
}

impl Host {
    /// Returns the peer that `assignment` names, unless this host reads from none.
    pub(crate) fn create_peer(&self, assignment: &Assignment) -> Option<Arc<Peer>> {
        self.config.snapshot.peer_hedge_delay?;
        let (grant, mut snapshot) = (assignment.peer.clone()?, assignment.saved.clone()?);
        // The token does not cover this hint, and each request would carry it.
        snapshot.manifest.working_set.clear();
        Some(Arc::new(Peer::new(HttpPeerClient { runtime: self.runtime.clone(), grant, snapshot })))
    }

    /// Returns the bytes that `read` asks for, or none after a miss.
    pub(crate) async fn serve_peer_read(&self, read: PeerRead) -> Result<Bytes, ApiError> {
        read.check_token(&self.config.host_tokens, &self.identity.cluster)?;
        let PeerRead { snapshot, key, range, priority, .. } = read;
        Ok(self.engine.serve_peer_read(&snapshot, &key, range, priority).await.unwrap_or_default())
    }
}
