//! The API key, and the tokens that open one sandbox. Tokens are derived from the key, so every
//! adapter with that key accepts them. A token that a tenant's key has received ends with that key's hash, and its
//! requests are sent on behalf of that key, so the cluster refuses them after its revocation.

use std::sync::Arc;

use axum::extract::State;
use axum::middleware::Next;
use http::{HeaderMap, HeaderName};
use sandplane_lifecycle::{KeyHash, SessionId};
use sandplane_protocol::api::hash_api_key;
use sandplane_protocol::{ApiError, ErrorCode, Token};
use sandplane_runtime::{Request, Response};

use crate::Adapter;
use crate::error::E2bError;

/// Some SDK versions refuse an API key without this prefix.
pub const API_KEY_PREFIX: &str = "e2b_";
const API_KEY_HEADER: HeaderName = HeaderName::from_static("x-api-key");

/// What a sandbox's token opens.
#[derive(Clone, Copy)]
pub(crate) enum Scope {
    /// Commands and files.
    Agent,
    /// All other ports.
    Traffic,
}

impl Scope {
    pub(crate) fn get_header(self) -> &'static str {
        match self {
            Self::Agent => "x-access-token",
            Self::Traffic => "e2b-traffic-access-token",
        }
    }
}

#[derive(Clone)]
pub(crate) struct SigningKey([u8; blake3::KEY_LEN]);

impl SigningKey {
    pub(crate) fn new(context: &str, secret: &str) -> Self {
        Self(blake3::derive_key(context, secret.as_bytes()))
    }

    /// Returns a keyed hash in hexadecimal, which is unrelated to those for any other `purpose`.
    pub(crate) fn sign_message(&self, purpose: &str, message: &[u8]) -> String {
        blake3::keyed_hash(&self.0, &[purpose.as_bytes(), b"/", message].concat()).to_string()
    }
}

#[derive(Clone)]
pub(crate) struct Credentials {
    api_key: Token,
    pub(crate) signing_key: SigningKey,
}

impl Credentials {
    pub(crate) fn new(api_key: Token) -> Self {
        let signing_key = SigningKey::new("sandplane e2b token v1", api_key.expose_secret());
        Self { api_key, signing_key }
    }

    pub(crate) fn issue_token(
        &self,
        id: &SessionId,
        scope: Scope,
        key_hash: Option<&KeyHash>,
    ) -> Token {
        // No session id has a slash.
        let message = key_hash.map_or_else(|| id.to_string(), |hash| format!("{id}/{hash}"));
        let code = self.signing_key.sign_message(scope.get_header(), message.as_bytes());
        let token = code + key_hash.map_or("", KeyHash::as_str);
        token.try_into().expect("hexadecimal digits form a valid token")
    }

    /// Returns the key that `text` names, or `None` unless it is a token of sandbox `id`.
    fn parse_token(&self, text: &str, id: &SessionId, scope: Scope) -> Option<Option<KeyHash>> {
        let key_hash = text.get(2 * blake3::OUT_LEN..).and_then(|hash| hash.parse().ok());
        self.issue_token(id, scope, key_hash.as_ref()).matches(text).then_some(key_hash)
    }

    /// Accepts the key with or without [`API_KEY_PREFIX`].
    fn is_api_key(&self, text: &str) -> bool {
        self.api_key.matches(text)
            || text.strip_prefix(API_KEY_PREFIX).is_some_and(|rest| self.api_key.matches(rest))
    }

    /// Removes the API key and the tokens of sandbox `id`. An application in the guest may use the
    /// same header names for its own keys, which stay.
    pub(crate) fn remove_credentials(&self, headers: &mut HeaderMap, id: &SessionId) {
        headers.remove(Scope::Traffic.get_header());
        for name in [API_KEY_HEADER.as_str(), Scope::Agent.get_header()] {
            let mut values = headers.get_all(name).iter().flat_map(|value| value.to_str());
            if values.any(|value| {
                self.is_api_key(value)
                    || parse_tenant_key(value).is_some()
                    || self.parse_token(value, id, Scope::Agent).is_some()
            }) {
                headers.remove(name);
            }
        }
    }

    /// Returns the key that has received the token in `headers`, if that names one.
    pub(crate) fn verify_token(
        &self,
        headers: &HeaderMap,
        id: &SessionId,
        scope: Scope,
    ) -> Result<Option<KeyHash>, ApiError> {
        let header = scope.get_header();
        let text = get_header_text(headers, header).unwrap_or_default();
        self.parse_token(text, id, scope).ok_or_else(|| {
            ErrorCode::Unauthenticated.with_message(format_args!(
                "the header {header} is missing, or is not a token of sandbox {id}"
            ))
        })
    }
}

/// Returns the key after [`API_KEY_PREFIX`], if it has the form of a tenant's.
fn parse_tenant_key(text: &str) -> Option<Token> {
    text.strip_prefix(API_KEY_PREFIX).filter(|key| hash_api_key(key).is_some())?.parse().ok()
}

pub(crate) fn get_header_text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

pub(crate) async fn require_api_key(
    State(adapter): State<Arc<Adapter>>,
    mut request: Request,
    next: Next,
) -> Result<Response, E2bError> {
    let presented = get_header_text(request.headers(), API_KEY_HEADER.as_str()).unwrap_or_default();
    let adapter = if adapter.credentials.is_api_key(presented) {
        adapter
    } else if let Some(key) = parse_tenant_key(presented) {
        adapter.authenticate_key(key).await?
    } else {
        let message = "the header X-API-Key is missing, or is neither the adapter's client token nor \
                       e2b_ and an API key";
        return Err(ErrorCode::Unauthenticated.with_message(message).into());
    };
    request.extensions_mut().insert(adapter);
    Ok(next.run(request).await)
}
