//! Serving tenants other than the default one.
//!
//! A lifecycle call is sent with the caller's key, so the coordinators confine it. A guest request has no
//! key, and its host name has only the sandbox's id. So that id names the tenant, and the request is sent
//! with the gateway key, after its token has been checked, and on behalf of the key that the token names.

use std::sync::Arc;

use sandplane_client::Client;
use sandplane_lifecycle::{KeyHash, ScopedName, SessionId, TENANT_SEPARATOR, TenantName};
use sandplane_protocol::api::hash_api_key;
use sandplane_protocol::{ErrorCode, Token};

use crate::Adapter;
use crate::credentials::Credentials;
use crate::error::E2bError;
use crate::lifecycle::parse_id;

/// Returns whether `text` is `s-` or `cellN-`, filled with hexadecimal digits.
fn is_generated_id(text: &str) -> bool {
    let (Ok(id), Some((_, digits))) = (text.parse::<SessionId>(), text.split_once('-')) else {
        return false;
    };
    text.len() == Client::GENERATED_ID_LENGTH
        && digits.bytes().all(|digit| digit.is_ascii_hexdigit())
        && Client::format_session_id(id.get_named_cell(), digits) == id
}

/// Splits `GENERATED_ID-TENANT`, which is a DNS label.
fn split_generated_id(text: &str) -> Option<(TenantName, SessionId)> {
    let (id, suffix) = text.split_at_checked(Client::GENERATED_ID_LENGTH)?;
    let tenant: TenantName = suffix.strip_prefix('-')?.parse().ok()?;
    (is_generated_id(id) && !tenant.is_default()).then_some((tenant, id.parse().ok()?))
}

impl Adapter {
    /// Returns the sandbox id of this tenant's session `id`, which is unique among all tenants.
    pub(crate) fn format_sandbox_id(&self, id: &SessionId) -> String {
        match &self.tenant {
            tenant if tenant.is_default() => id.to_string(),
            tenant if is_generated_id(id.as_str()) => format!("{id}-{tenant}"),
            tenant => format!("{tenant}{TENANT_SEPARATOR}{id}"),
        }
    }

    /// Returns the owner and the session of a sandbox id.
    fn split_sandbox_id(&self, text: &str) -> Result<(TenantName, SessionId), E2bError> {
        match split_generated_id(text).filter(|_| self.gateway_key.is_some()) {
            Some(parts) => Ok(parts),
            None => parse_id(text).map(|id| (id.get_tenant(), id.to_unqualified())),
        }
    }

    /// Returns the session of a sandbox id. Another tenant's sandbox is not found.
    pub(crate) fn parse_sandbox_id(&self, text: &str) -> Result<SessionId, E2bError> {
        match self.split_sandbox_id(text)? {
            (tenant, id) if tenant == self.tenant => Ok(id),
            _ => Err(E2bError::SandboxNotFound(parse_id(text)?)),
        }
    }

    /// Returns the adapter that serves the guest requests of a sandbox id, and its session.
    pub(crate) fn find_owner(
        self: &Arc<Self>,
        text: &str,
    ) -> Result<(Arc<Self>, SessionId), E2bError> {
        let (tenant, id) = self.split_sandbox_id(text)?;
        Ok((self.select_tenant(tenant).ok_or_else(reject_tenant)?, id))
    }

    /// Returns the adapter for guest requests to `tenant`, or `None` if that needs a gateway key.
    pub(crate) fn select_tenant(self: &Arc<Self>, tenant: TenantName) -> Option<Arc<Self>> {
        if tenant.is_default() {
            return Some(self.clone());
        }
        let token = self.gateway_key.as_ref()?.with_tenant(&tenant);
        self.derive_adapter(tenant, token).map(Arc::new)
    }

    /// Returns the adapter for a guest request whose token names `key_hash`.
    pub(crate) fn select_key(self: &Arc<Self>, key_hash: Option<KeyHash>) -> Arc<Self> {
        let Some(hash) = &key_hash else { return self.clone() };
        let client = self.client.with_delegating_key(hash);
        Arc::new(Self { client, key_hash, ..Self::clone(self) })
    }

    /// Returns the adapter for the lifecycle calls of the holder of `key`.
    pub(crate) async fn authenticate_key(&self, key: Token) -> Result<Arc<Self>, E2bError> {
        let client = self.client.with_token(key.clone(), TenantName::default());
        let cluster = client.get_cluster().await?;
        // Until then, an adapter of the previous release may have to accept its tokens.
        let key_hash = hash_api_key(key.expose_secret()).filter(|_| cluster.supports_delegation);
        let adapter = self.derive_adapter(cluster.tenant, key).ok_or_else(reject_tenant)?;
        Ok(Arc::new(Self { key_hash, ..adapter }))
    }

    fn derive_adapter(&self, tenant: TenantName, token: Token) -> Option<Self> {
        // The default tenant knows the adapter's client token, so that must not sign for another.
        let credentials = match tenant.is_default() {
            true => self.credentials.clone(),
            false => Credentials::new(self.gateway_key.as_ref()?.with_tenant(&tenant)),
        };
        Some(Self {
            key_hash: None,
            gateway_key: self.gateway_key.clone(),
            runtime: self.runtime.clone(),
            client: self.client.with_token(token, tenant.clone()),
            credentials,
            domain: self.domain.clone(),
            sessions: self.sessions.with_tenant(tenant.clone()),
            confirmations: self.confirmations.clone(),
            pauses: self.pauses.clone(),
            open_requests: self.open_requests.clone(),
            search_limit: self.search_limit.clone(),
            rollback_policy: self.rollback_policy,
            tenant,
        })
    }
}

fn reject_tenant() -> E2bError {
    let message = "this adapter has no --gateway-key-file, so it serves only the default tenant";
    ErrorCode::Unauthenticated.with_message(message).into()
}
