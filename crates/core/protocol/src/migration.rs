//! The requests of a migration's destination to its source (R33). Each can be repeated.

use sandplane_encoding::Numbered;
use sandplane_lifecycle::{ClusterId, MigrationVms, ReadToken, SessionId};
use subtle::ConstantTimeEq;

use crate::rpc::encode_message;
use crate::{ApiError, ErrorCode, Token, TokenSet};

/// The path of a migration's requests.
pub const MIGRATION_PATH: &str = "/node/v5/migration";

/// The content type of a reply that holds pages.
pub const PAGES_CONTENT_TYPE: &str = "application/octet-stream";

/// Opens one VM to the destination of one migration.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct MigrationAccess {
    /// The VMs' session.
    #[tag(1, required)]
    pub session: SessionId,
    /// The migration.
    #[tag(2, required)]
    pub vms: MigrationVms,
    /// The result of [`issue_migration_token`].
    #[tag(3, required)]
    pub token: ReadToken,
}

/// Returns the token that opens the source of `vms` on the host that holds `host_token`.
pub fn issue_migration_token(
    host_token: &Token,
    cluster: &ClusterId,
    session: &SessionId,
    vms: MigrationVms,
) -> ReadToken {
    let key =
        blake3::derive_key("sandplane migration token v1", host_token.expose_secret().as_bytes());
    let scope = (cluster, session, vms.source, vms.destination);
    ReadToken(blake3::keyed_hash(&key, &encode_message(&scope)).into())
}

impl MigrationAccess {
    /// Refuses the request unless one of `host_tokens` yields its token.
    pub fn check_token(&self, host_tokens: &TokenSet, cluster: &ClusterId) -> Result<(), ApiError> {
        let is_issuer = |host_token: &Token| {
            let expected = issue_migration_token(host_token, cluster, &self.session, self.vms);
            bool::from(expected.0.ct_eq(&self.token.0)).then_some(())
        };
        host_tokens.find_map(is_issuer).ok_or_else(|| {
            ErrorCode::Unauthenticated
                .with_message("the token was not issued for this host and migration")
        })
    }
}

#[cfg(test)]
mod tests {
    use sandplane_lifecycle::VmId;

    use super::*;

    #[test]
    fn token_opens_one_migration_on_one_host() {
        let [host, other_host] = ["token-of-the-host", "token-of-another-host"]
            .map(|text| text.parse::<Token>().unwrap());
        let cluster: ClusterId = "a".parse().unwrap();
        let create_vms =
            |destination| MigrationVms { source: VmId(1), destination: VmId(destination) };
        let token = issue_migration_token(&host, &cluster, &"s".parse().unwrap(), create_vms(2));
        let is_accepted = |host: &Token, session: &str, vms| {
            let access = MigrationAccess { session: session.parse().unwrap(), vms, token };
            access.check_token(&host.clone().into(), &cluster).is_ok()
        };
        assert!(is_accepted(&host, "s", create_vms(2)));
        assert!(!is_accepted(&other_host, "s", create_vms(2)));
        assert!(!is_accepted(&host, "t", create_vms(2)));
        assert!(!is_accepted(&host, "s", create_vms(3)));
    }
}
