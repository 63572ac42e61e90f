//! Reads of one host from the cache of another (R32).
//!
//! A read token is a message authentication code of a snapshot, under a key that is derived from the
//! serving host's token. The snapshot is immutable, so the token does not expire.

use std::ops::Range;

use sandplane_encoding::Numbered;
use sandplane_lifecycle::{ClusterId, ReadToken, SnapshotRef};
use subtle::ConstantTimeEq;

use crate::rpc::encode_message;
use crate::{ApiError, ErrorCode, Token, TokenSet};

/// The path of a [`PeerRead`]. The reply's body is the range, or empty after a miss.
pub const PEER_READ_PATH: &str = "/node/v5/peer-read";

/// Is [`PEER_SOURCE`] in a guest's response if all of the session's own data for which its VM has waited
/// came from a peer, and otherwise [`STORE_SOURCE`] if one of its page faults has missed the cache.
pub const RESTORE_SOURCE_HEADER: &str = "sandplane-restore-source";
/// See [`RESTORE_SOURCE_HEADER`].
pub const PEER_SOURCE: &str = "peer";
/// See [`RESTORE_SOURCE_HEADER`].
pub const STORE_SOURCE: &str = "store";

/// Asks a host for unverified bytes from its cache.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct PeerRead {
    /// The snapshot that `token` names.
    #[tag(1, required)]
    pub snapshot: SnapshotRef,
    /// The result of [`issue_read_token`].
    #[tag(2, required)]
    pub token: ReadToken,
    /// The key of the snapshot's manifest, or of one of its packs.
    #[tag(3)]
    pub key: String,
    /// The bytes of that object.
    #[tag(4)]
    pub range: Range<u64>,
    /// The rank of the requester's I/O class. 0 is the most urgent.
    #[tag(5)]
    pub priority: u8,
}

/// Returns the token that opens `snapshot` on the host that holds `host_token`.
pub fn issue_read_token(
    host_token: &Token,
    cluster: &ClusterId,
    snapshot: &SnapshotRef,
) -> ReadToken {
    let key = blake3::derive_key("sandplane read token v1", host_token.expose_secret().as_bytes());
    let scope = (cluster, &snapshot.origin, snapshot.manifest.length, snapshot.manifest.hash);
    ReadToken(blake3::keyed_hash(&key, &encode_message(&scope)).into())
}

impl PeerRead {
    /// Refuses the request unless one of `host_tokens` yields its token.
    pub fn check_token(&self, host_tokens: &TokenSet, cluster: &ClusterId) -> Result<(), ApiError> {
        let is_issuer = |host_token: &Token| {
            let expected = issue_read_token(host_token, cluster, &self.snapshot);
            bool::from(expected.0.ct_eq(&self.token.0)).then_some(())
        };
        host_tokens.find_map(is_issuer).ok_or_else(|| {
            ErrorCode::Unauthenticated
                .with_message("the read token was not issued for this host and snapshot")
        })
    }
}

#[cfg(test)]
mod tests {
    use sandplane_lifecycle::{Incarnation, ManifestDigest, SnapshotId, SnapshotOrigin, VmId};

    use super::*;

    fn create_snapshot(session: &str, hash_byte: u8) -> SnapshotRef {
        let id = SnapshotId { vm: VmId(1), incarnation: Incarnation(1), sequence: 1 };
        SnapshotRef {
            origin: SnapshotOrigin::Session { session: session.parse().unwrap(), id },
            manifest: ManifestDigest { length: 9, hash: [hash_byte; 32], working_set: Vec::new() },
        }
    }

    #[test]
    fn token_opens_one_snapshot_on_one_host() {
        let [host, other_host] = ["token-of-the-host", "token-of-another-host"]
            .map(|text| text.parse::<Token>().unwrap());
        let [cluster, other_cluster] = ["a", "b"].map(|text| text.parse::<ClusterId>().unwrap());
        let token = issue_read_token(&host, &cluster, &create_snapshot("s", 1));
        let is_accepted = |host: &Token, cluster, snapshot| {
            let read = PeerRead { snapshot, token, key: String::new(), range: 0..1, priority: 0 };
            read.check_token(&host.clone().into(), cluster).is_ok()
        };
        assert!(is_accepted(&host, &cluster, create_snapshot("s", 1)));
        assert!(!is_accepted(&other_host, &cluster, create_snapshot("s", 1)));
        assert!(!is_accepted(&host, &other_cluster, create_snapshot("s", 1)));
        assert!(!is_accepted(&host, &cluster, create_snapshot("t", 1)));
        assert!(!is_accepted(&host, &cluster, create_snapshot("s", 2)));
    }
}
