//! Signed URLs, which open one file for one operation to a caller without a token.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use http::Method;
use sandplane_lifecycle::SessionId;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Request;
use serde::Deserialize;
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use tokio::sync::Semaphore;

use crate::Adapter;
use crate::credentials::Scope;
use crate::error::E2bError;
use crate::listing::parse_query;

/// The limit on requests that wait to search all sessions for their signer.
const MAX_WAITING_SEARCH_COUNT: usize = 64;

#[derive(Deserialize)]
struct SignatureQuery {
    #[serde(default)]
    path: String,
    #[serde(default)]
    username: String,
    signature: Option<String>,
    signature_expiration: Option<i64>,
}

pub(crate) struct SignedRequest {
    /// The signed text before the token.
    prefix: String,
    expiration: Option<i64>,
    signature: String,
}

/// Callers without a key can cause searches, so only one runs at a time.
pub(crate) struct SearchLimit {
    waiting: Semaphore,
    running: Semaphore,
}

impl Default for SearchLimit {
    fn default() -> Self {
        Self { waiting: Semaphore::new(MAX_WAITING_SEARCH_COUNT), running: Semaphore::new(1) }
    }
}

impl SignedRequest {
    /// Returns `None` unless `request` is a download or an upload with a signature.
    pub(crate) fn parse(request: &Request) -> Option<Self> {
        let operation = match *request.method() {
            _ if request.uri().path() != "/files" => return None,
            Method::GET | Method::HEAD => "read",
            Method::POST => "write",
            _ => return None,
        };
        let query: SignatureQuery = parse_query(request.uri().query()?).ok()?;
        // Otherwise the signature of the path `a:read:b` would also open the path `a`.
        if query.username.contains(':') {
            return None;
        }
        Some(Self {
            prefix: format!("{}:{operation}:{}", query.path, query.username),
            expiration: query.signature_expiration,
            signature: query.signature?,
        })
    }
}

fn reject_signature() -> ApiError {
    ErrorCode::Unauthenticated.with_message("the signature does not match the URL and its method")
}

impl Adapter {
    fn is_signer(&self, id: &SessionId, signed: &SignedRequest) -> bool {
        let token = self.credentials.issue_token(id, Scope::Agent);
        let suffix = signed.expiration.map(|time| format!(":{time}")).unwrap_or_default();
        let digest = Sha256::digest(format!("{}:{}{suffix}", signed.prefix, token.expose_secret()));
        let expected = format!("v1_{}", BASE64_STANDARD_NO_PAD.encode(digest));
        expected.as_bytes().ct_eq(signed.signature.as_bytes()).into()
    }

    fn check_expiration(&self, signed: &SignedRequest) -> Result<(), E2bError> {
        match signed.expiration {
            Some(time) if time < self.get_time().as_second() => Err(E2bError::SignatureExpired),
            _ => Ok(()),
        }
    }

    pub(crate) fn verify_signature(
        &self,
        id: &SessionId,
        signed: &SignedRequest,
    ) -> Result<(), E2bError> {
        self.check_expiration(signed)?;
        if self.is_signer(id, signed) { Ok(()) } else { Err(reject_signature().into()) }
    }

    /// Returns the sandbox whose token has signed. With `E2B_SANDBOX_URL`, the SDKs' URLs name none.
    /// The search covers the default tenant, and of the others only the cached sessions.
    pub(crate) async fn find_signer(
        self: &Arc<Self>,
        signed: &SignedRequest,
    ) -> Result<(Arc<Self>, SessionId), E2bError> {
        self.check_expiration(signed)?;
        for (id, tenant) in self.sessions.list_ids() {
            if let Some(adapter) =
                self.select_tenant(tenant).filter(|owner| owner.is_signer(&id, signed))
            {
                return Ok((adapter, id));
            }
        }
        let _waiting = self.search_limit.waiting.try_acquire().map_err(|_| {
            ErrorCode::Overloaded.with_message(format_args!(
                "{MAX_WAITING_SEARCH_COUNT} signed URLs without a sandbox id are waiting"
            ))
        })?;
        let _running = self.search_limit.running.acquire().await;
        let mut signer = None;
        self.scan_sessions(|session| {
            signer = self.is_signer(&session.id, signed).then_some(session.id);
            signer.is_none()
        })
        .await?;
        Ok((self.clone(), signer.ok_or_else(reject_signature)?))
    }
}
