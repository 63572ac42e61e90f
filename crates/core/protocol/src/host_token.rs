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

    /// Returns the host and the node token that yield `presented`, if it is a valid host token.
    pub fn find_host_token(&self, presented: &str) -> Option<(HostId, Token)> {
        let host = parse_host_id(presented)?;
        let is_issuer = |token: &Token| token.derive_host_token(&host).matches(presented);
        let node_token = self.find_map(|it| is_issuer(it).then(|| it.clone()))?;
        Some((host, node_token))
    }
}

fn parse_host_id(token: &str) -> Option<HostId> {
    token.strip_prefix(PREFIX)?.rsplit_once('.')?.0.parse().ok()
}

/// The request extension that names the host whose token [`require_host_token`] accepted.
#[derive(Clone, Debug)]
pub struct AuthenticatedHost {
    host: HostId,
    /// The node token from which the presented token is derived.
    node_token: Token,
    node_tokens: TokenSet,
}

impl AuthenticatedHost {
    /// Returns the host.
    pub fn host(&self) -> &HostId {
        &self.host
    }

    /// Fails once the token is no longer valid, which a stream must check for each message.
    pub fn check_not_revoked(&self) -> Result<(), ApiError> {
        if self.node_tokens.contains(self.node_token.expose_secret()) {
            return Ok(());
        }
        Err(ErrorCode::Unauthenticated.with_message("the host's node token was removed"))
    }

    /// Refuses a message that acts for another host.
    pub fn check_host(&self, sender: &HostId) -> Result<(), ApiError> {
        if self.host == *sender {
            return Ok(());
        }
        Err(ErrorCode::PermissionDenied.with_message(format_args!(
            "the token of host {} cannot act for host {sender}",
            self.host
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
    let (host, node_token) = node_tokens.find_host_token(presented).ok_or_else(|| {
        ErrorCode::Unauthenticated.with_message(
            "the bearer token is not a host token of a current node token; issue one with \
                 `sandplane token host`",
        )
    })?;
    request.extensions_mut().insert(AuthenticatedHost { host, node_token, node_tokens });
    Ok(next.run(request).await)
}
