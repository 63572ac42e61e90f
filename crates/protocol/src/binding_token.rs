//! Tokens that open one session's guest for one epoch.

use sandplane_lifecycle::{ClusterId, Epoch, SessionId};

use crate::{ApiError, ErrorCode, Token};

/// Issues and verifies binding tokens. Verification needs no state, so a host can tell an outdated
/// token from a forged one after the VM is gone.
#[derive(Clone)]
pub struct BindingKey([u8; blake3::KEY_LEN]);

impl BindingKey {
    /// Derives the key from the secret that all nodes share.
    pub fn derive(node_token: &Token) -> Self {
        Self(blake3::derive_key(
            "sandplane binding token v1",
            node_token.expose_secret().as_bytes(),
        ))
    }

    /// Returns the token `<epoch>.<message authentication code>`.
    pub fn issue_token(&self, cluster: &ClusterId, session: &SessionId, epoch: Epoch) -> Token {
        let code = blake3::keyed_hash(&self.0, format!("{cluster}/{session}/{epoch}").as_bytes());
        format!("{epoch}.{code}").try_into().expect("digits and hexadecimal form a valid token")
    }

    /// Returns the epoch for which `presented` was issued to `session`.
    pub fn verify_token(
        &self,
        cluster: &ClusterId,
        session: &SessionId,
        presented: &str,
    ) -> Result<Epoch, ApiError> {
        presented
            .split_once('.')
            .and_then(|(epoch, _)| epoch.parse().ok().map(Epoch))
            .filter(|&epoch| self.issue_token(cluster, session, epoch).matches(presented))
            .ok_or_else(|| {
                ErrorCode::Unauthenticated.with_message(format_args!(
                    "the bearer token is not a binding token of session {session}"
                ))
            })
    }
}
