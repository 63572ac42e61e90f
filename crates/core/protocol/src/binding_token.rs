//! Tokens that open one session's guest on one host for one epoch.
//!
//! A binding token is `<epoch>.<session tag>.<key id>.<message authentication code>`. Its key is
//! derived from the host's token, so a host cannot issue tokens that another host accepts. The tag
//! and the key id grant nothing: they let a host tell an outdated token from an invalid one without
//! any state. It ends with `.<id>` for each API key of the request that has received it, and is void once one of them is
//! revoked.

use sandplane_lifecycle::{ClusterId, Epoch, SessionId};

use crate::{ApiError, ErrorCode, Token, TokenSet};

/// Number of hexadecimal digits of a session tag and of a key id.
const TAG_LENGTH: usize = 12;

/// What a binding token states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BindingClaims {
    /// The session's epoch.
    pub epoch: Epoch,
    /// The [`sandplane_lifecycle::KeyHash::to_key_id`] of the key that has received it, and of the one on whose behalf
    /// it has. Absent ones are last. They need rules version 6.
    pub api_key_ids: [Option<u64>; 2],
}

struct BindingKey {
    key: [u8; blake3::KEY_LEN],
    id: String,
}

impl BindingKey {
    fn derive(host_token: &Token) -> Self {
        let secret = host_token.expose_secret().as_bytes();
        let key = blake3::derive_key("sandplane binding token v2", secret);
        Self { key, id: compute_tag(&key) }
    }

    fn issue_token(
        &self,
        scope: &str,
        BindingClaims { epoch, api_key_ids }: BindingClaims,
    ) -> Token {
        let suffix = String::from_iter(api_key_ids.iter().flatten().map(|id| format!(".{id:x}")));
        let code = blake3::keyed_hash(&self.key, format!("{scope}/{epoch}{suffix}").as_bytes());
        let token = format!("{epoch}.{}.{}.{code}{suffix}", compute_tag(scope.as_bytes()), self.id);
        token.try_into().expect("digits and hexadecimal form a valid token")
    }
}

fn compute_tag(input: &[u8]) -> String {
    blake3::hash(input).to_hex()[..TAG_LENGTH].to_owned()
}

/// Returns the token that opens `session` with `claims` on the host that holds `host_token`.
pub fn issue_binding_token(
    host_token: &Token,
    cluster: &ClusterId,
    session: &SessionId,
    claims: BindingClaims,
) -> Token {
    BindingKey::derive(host_token).issue_token(&format!("{cluster}/{session}"), claims)
}

/// Returns the claims with which `presented` was issued to `session`. A token of the session that was
/// issued for another host, or with a retired key, gets `stale_epoch`.
pub fn verify_binding_token(
    host_tokens: &TokenSet,
    cluster: &ClusterId,
    session: &SessionId,
    presented: &str,
) -> Result<BindingClaims, ApiError> {
    let create_invalid_error = || {
        ErrorCode::Unauthenticated.with_message(format_args!(
            "the bearer token is not a binding token of session {session}"
        ))
    };
    let scope = format!("{cluster}/{session}");
    let mut fields = presented.split('.');
    let epoch = fields.next().and_then(|it| it.parse().ok().map(Epoch));
    let is_own_session = fields.next() == Some(&compute_tag(scope.as_bytes()));
    let (Some(epoch), true, Some(key_id)) = (epoch, is_own_session, fields.next()) else {
        return Err(create_invalid_error());
    };
    let key = host_tokens
        .find_map(|token| Some(BindingKey::derive(token)).filter(|key| key.id == key_id))
        .ok_or_else(|| {
            ErrorCode::StaleEpoch.with_message(
                "the binding token was issued for another host or with a retired key; call resume",
            )
        })?;
    let mut ids = fields.skip(1).flat_map(|id| u64::from_str_radix(id, 16));
    let claims = BindingClaims { epoch, api_key_ids: [ids.next(), ids.next()] };
    key.issue_token(&scope, claims)
        .matches(presented)
        .then_some(claims)
        .ok_or_else(create_invalid_error)
}
