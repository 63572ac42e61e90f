//! Bearer tokens.

use std::fmt;
use std::str::FromStr;

use axum::extract::State;
use axum::middleware::Next;
use http::{HeaderMap, HeaderValue, header};
use sandplane_lifecycle::{TENANT_SEPARATOR, TenantName};
use sandplane_runtime::{Request, Response};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::{ApiError, ErrorCode, TokenSet};

const MIN_TOKEN_LENGTH: usize = 16;

/// A token is too short or is not printable ASCII.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a token must have at least {MIN_TOKEN_LENGTH} printable ASCII characters and no spaces")]
pub struct InvalidToken;

/// A secret bearer token. `Debug` does not show it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Token(String);

impl Token {
    /// Returns the secret text.
    pub fn expose_secret(&self) -> &str {
        &self.0
    }

    /// Returns the value of an `Authorization` header.
    pub fn to_header_value(&self) -> HeaderValue {
        let mut value = HeaderValue::try_from(format!("Bearer {}", self.0))
            .expect("a token is printable ASCII");
        value.set_sensitive(true);
        value
    }

    /// Returns the token with which the holder of this one acts as `tenant`.
    #[must_use]
    pub fn with_tenant(&self, tenant: &TenantName) -> Self {
        Self(format!("{tenant}{TENANT_SEPARATOR}{}", self.0))
    }

    /// Compares `presented` with this token in constant time.
    pub fn matches(&self, presented: &str) -> bool {
        self.0.as_bytes().ct_eq(presented.as_bytes()).into()
    }
}

impl FromStr for Token {
    type Err = InvalidToken;

    fn from_str(value: &str) -> Result<Self, InvalidToken> {
        value.to_owned().try_into()
    }
}

impl TryFrom<String> for Token {
    type Error = InvalidToken;

    fn try_from(value: String) -> Result<Self, InvalidToken> {
        let is_valid =
            value.len() >= MIN_TOKEN_LENGTH && value.bytes().all(|byte| byte.is_ascii_graphic());
        is_valid.then_some(Self(value)).ok_or(InvalidToken)
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(..)")
    }
}

/// Returns the token in the `Authorization` header.
pub fn get_bearer_token(headers: &HeaderMap) -> Result<&str, ApiError> {
    headers
        .get(header::AUTHORIZATION)
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, token)| token.trim_start())
        .ok_or_else(|| {
            ErrorCode::Unauthenticated
                .with_message("missing header `Authorization: Bearer <token>`")
        })
}

/// Middleware for `axum::middleware::from_fn_with_state` that accepts only `tokens`.
pub async fn require_token(
    State(tokens): State<TokenSet>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    require_any_token(State([tokens]), request, next).await
}

/// Like [`require_token`], for the tokens of several sets.
pub async fn require_any_token<const N: usize>(
    State(sets): State<[TokenSet; N]>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let presented = get_bearer_token(request.headers())?;
    if !sets.iter().any(|tokens| tokens.contains(presented)) {
        return Err(ErrorCode::Unauthenticated.with_message("the bearer token is not valid"));
    }
    Ok(next.run(request).await)
}
