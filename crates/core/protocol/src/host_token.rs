//! Tokens that authenticate one host, in both directions.
//!
//! A host token is `host.<host id>.<message authentication code>`, derived from a node token.
//! Coordinators verify it without storing it, and a host cannot compute another host's token.

use axum::extract::State;
use axum::middleware::Next;
use sandplane_lifecycle::HostId;
use sandplane_runtime::{Request, Response};

use crate::{ApiError, ErrorCode, Token, TokenSet, get_bearer_token};

const PREFIX: &str = "host.";

impl Token {
    /// Returns the token of `host` that this node token yields.
    pub fn derive_host_token(&self, host: &HostId) -> Token {
        let code = blake3::keyed_hash(
            &blake3::derive_key("sandplane host token v1", self.expose_secret().as_bytes()),
            host.as_str().as_bytes(),
        );
        format!("{PREFIX}{host}.{code}").try_into().expect("a name and hexadecimal form a token")
    }

    /// Returns the host that this token names, if it has the form of a host token.
    pub fn parse_host_id(&self) -> Option<HostId> {
        parse_host_id(self.expose_secret())
    }
}

impl TokenSet {
    /// Returns the tokens of `host` that these node tokens yield, in the same order.
    pub fn derive_host_tokens(&self, host: &HostId) -> TokenSet {
        self.to_vec().iter().map(|token| token.derive_host_token(host)).collect()
    }
}

fn parse_host_id(token: &str) -> Option<HostId> {
    token.strip_prefix(PREFIX)?.rsplit_once('.')?.0.parse().ok()
}

/// The request extension that names the host whose token [`require_host_token`] accepted.
#[derive(Clone, Debug)]
pub struct AuthenticatedHost(HostId);

impl AuthenticatedHost {
    /// Refuses a message that acts for another host.
    pub fn check_host(&self, sender: &HostId) -> Result<(), ApiError> {
        if self.0 == *sender {
            return Ok(());
        }
        Err(ErrorCode::PermissionDenied.with_message(format_args!(
            "the token of host {} cannot act for host {sender}",
            self.0
        )))
    }
}

/// Middleware that accepts host tokens derived from `node_tokens`. The handler must call
/// [`AuthenticatedHost::check_host`].
pub async fn require_host_token(
    State(node_tokens): State<TokenSet>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let presented = get_bearer_token(request.headers())?;
    let host = parse_host_id(presented)
        .filter(|host| {
            node_tokens
                .find_map(|it| it.derive_host_token(host).matches(presented).then_some(()))
                .is_some()
        })
        .ok_or_else(|| {
            ErrorCode::Unauthenticated.with_message(
                "the bearer token is not a host token of a current node token; issue one with \
                 `sandplane token host`",
            )
        })?;
    request.extensions_mut().insert(AuthenticatedHost(host));
    Ok(next.run(request).await)
}
