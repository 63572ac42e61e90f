//! Signed URLs, which open one file for one operation to a caller without a token.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use http::Method;
use sandplane_lifecycle::{KeyHash, SessionId};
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
    /// Returns the key whose token of sandbox `id` has signed, if that is one of `key_hashes` or names no key.
    fn find_signing_key(
        &self,
        id: &SessionId,
        signed: &SignedRequest,
        key_hashes: &[KeyHash],
    ) -> Option<Option<KeyHash>> {
        let mut candidates = key_hashes.iter().map(Some).chain([None]);
        candidates.find(|&hash| self.is_signer(id, hash, signed)).map(Option::<&KeyHash>::cloned)
    }

    /// The previous release lacks the route, and issues no token that names a key.
    async fn list_key_hashes(&self) -> Result<Vec<KeyHash>, E2bError> {
        match self.client.list_own_key_hashes().await {
            Err(error)
                if matches!(error.code(), Some(ErrorCode::NotFound | ErrorCode::Misdirected)) =>
            {
                Ok(Vec::new())
            }
            result => Ok(result?.hashes),
        }
    }

    fn is_signer(
        &self,
        id: &SessionId,
        key_hash: Option<&KeyHash>,
        signed: &SignedRequest,
    ) -> bool {
        let token = self.credentials.issue_token(id, Scope::Agent, key_hash);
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

    /// Returns the key that the signing token names. A URL does not show it.
    pub(crate) async fn verify_signature(
        &self,
        id: &SessionId,
        signed: &SignedRequest,
    ) -> Result<Option<KeyHash>, E2bError> {
        self.check_expiration(signed)?;
        if let Some(key_hash) =
            self.find_signing_key(id, signed, &self.sessions.list_key_hashes(id))
        {
            return Ok(key_hash);
        }
        let key_hashes = self.list_key_hashes().await?;
        Ok(self.find_signing_key(id, signed, &key_hashes).ok_or_else(reject_signature)?)
    }

    /// Tries each cached sandbox of another tenant with all keys of that tenant. The cache has only the keys of its
    /// requests, and a request to a public port has none.
    async fn find_cached_signer(
        self: &Arc<Self>,
        signed: &SignedRequest,
    ) -> Result<Option<(Arc<Self>, SessionId)>, E2bError> {
        let mut ids_by_tenant = BTreeMap::<_, Vec<_>>::new();
        for (id, tenant) in self.sessions.list_ids().into_iter().filter(|it| it.1 != self.tenant) {
            ids_by_tenant.entry(tenant).or_default().push(id);
        }
        for (tenant, ids) in ids_by_tenant {
            let Some(owner) = self.select_tenant(tenant) else { continue };
            let key_hashes = match owner.client.list_own_key_hashes().await {
                Err(error) if error.is_transient() => return Err(error.into()),
                // The tenant is deleted, the gateway key is invalid, or the release lacks the route.
                result => result.unwrap_or_default().hashes,
            };
            for id in ids {
                if let Some(key_hash) = owner.find_signing_key(&id, signed, &key_hashes) {
                    return Ok(Some((owner.select_key(key_hash), id)));
                }
            }
        }
        Ok(None)
    }

    /// Returns the sandbox whose token has signed. With `E2B_SANDBOX_URL`, the SDKs' URLs name none.
    /// The search covers the default tenant, and of the others only the cached sessions.
    pub(crate) async fn find_signer(
        self: &Arc<Self>,
        signed: &SignedRequest,
    ) -> Result<(Arc<Self>, SessionId), E2bError> {
        self.check_expiration(signed)?;
        for (id, tenant) in self.sessions.list_ids() {
            if let Some(owner) = self.select_tenant(tenant)
                && let Some(key_hash) =
                    owner.find_signing_key(&id, signed, &owner.sessions.list_key_hashes(&id))
            {
                return Ok((owner.select_key(key_hash), id));
            }
        }
        let _waiting = self.search_limit.waiting.try_acquire().map_err(|_| {
            ErrorCode::Overloaded.with_message(format_args!(
                "{MAX_WAITING_SEARCH_COUNT} signed URLs without a sandbox id are waiting"
            ))
        })?;
        let _running = self.search_limit.running.acquire().await;
        if let Some(signer) = self.find_cached_signer(signed).await? {
            return Ok(signer);
        }
        let (key_hashes, mut signer) = (self.list_key_hashes().await?, None);
        self.scan_sessions(|session| {
            signer = self.find_signing_key(&session.id, signed, &key_hashes).zip(Some(session.id));
            signer.is_none()
        })
        .await?;
        let (key_hash, id) = signer.ok_or_else(reject_signature)?;
        Ok((self.select_key(key_hash), id))
    }
}
