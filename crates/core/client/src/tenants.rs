//! Tenants and their keys.

use std::sync::Arc;

use http::Method;
use sandplane_lifecycle::{KeyHash, TenantName};
use sandplane_protocol::api::{
    ApiKey, DeleteTenant, KeyHashList, KeyList, KeySettings, ON_BEHALF_OF_HEADER, SetTenant,
    Tenant, TenantList,
};
use sandplane_protocol::{ErrorCode, Token};

use crate::exchange::{Request, decode_json};
use crate::failover::Latency;
use crate::{Client, ClientError};

impl Client {
    /// Returns a client that sends `api_token`, which opens `tenant`. It shares all else with this one.
    #[must_use]
    pub fn with_token(&self, api_token: Token, tenant: TenantName) -> Self {
        let mut client = self.clone();
        Arc::make_mut(&mut client.config).api_token = api_token;
        client.watched_sessions.tenant = tenant;
        client
    }

    /// Returns a client whose reads, resumes and updates of a session, and the bindings that those return, also end
    /// with the revocation of the key with `hash`.
    #[must_use]
    pub fn with_delegating_key(&self, hash: &KeyHash) -> Self {
        let value = hash.as_str().parse().expect("a key hash has only hexadecimal digits");
        Self { delegating_key: Some(value), ..self.clone() }
    }

    pub(crate) fn add_delegation_header(&self, request: &mut Request) {
        request.headers.extend(self.delegating_key.clone().map(|hash| (ON_BEHALF_OF_HEADER, hash)));
    }

    /// Returns the hashes of the valid keys of this client's tenant.
    pub async fn list_own_key_hashes(&self) -> Result<KeyHashList, ClientError> {
        self.get_json("/v1/tenant/key-hashes".into(), &()).await
    }

    /// Returns the tenant of this client's token.
    pub async fn get_own_tenant(&self) -> Result<Tenant, ClientError> {
        self.get_json("/v1/tenant".into(), &()).await
    }

    /// Returns a tenant.
    pub async fn get_tenant(&self, name: &TenantName) -> Result<Tenant, ClientError> {
        self.get_json(format!("/v1/tenants/{name}"), &()).await
    }

    /// Returns all tenants.
    pub async fn list_tenants(&self) -> Result<TenantList, ClientError> {
        self.get_json("/v1/tenants".into(), &()).await
    }

    /// Creates a tenant, or replaces its quotas.
    pub async fn set_tenant(
        &self,
        name: &TenantName,
        request: SetTenant,
    ) -> Result<Tenant, ClientError> {
        let request = Request::new(Method::PUT, format!("/v1/tenants/{name}")).with_json(&request);
        decode_json(self.send_with_failover(&request, Latency::Store).await?)
    }

    /// Deletes a tenant, revokes its keys, and returns it. A repeat gives `not_found`, once every cell has the delete.
    pub async fn delete_tenant(&self, name: &TenantName) -> Result<Tenant, ClientError> {
        let tenant = match self.get_tenant(name).await {
            Err(error) if error.code() != Some(ErrorCode::NotFound) => return Err(error),
            result => result,
        };
        let generation = tenant.as_ref().map(|tenant| tenant.generation).unwrap_or_default();
        let request = Request::new(Method::DELETE, format!("/v1/tenants/{name}"))
            .with_query(&DeleteTenant { generation: Some(generation) });
        self.send_with_failover(&request, Latency::Store).await.and(tenant)
    }

    /// Returns the keys of `tenant`.
    pub async fn list_keys(&self, tenant: &TenantName) -> Result<KeyList, ClientError> {
        self.get_json(format!("/v1/tenants/{tenant}/keys"), &()).await
    }

    /// Adds the key for which [`sandplane_protocol::api::hash_api_key`] gives `hash`.
    pub async fn add_key(
        &self,
        tenant: &TenantName,
        hash: &KeyHash,
        settings: &KeySettings,
    ) -> Result<ApiKey, ClientError> {
        let path = format!("/v1/tenants/{tenant}/keys/{hash}");
        let request = Request::new(Method::PUT, path).with_json(settings);
        decode_json(self.send_with_failover(&request, Latency::Store).await?)
    }

    /// Revokes a key. No request that is sent after this call succeeds with it.
    pub async fn revoke_key(&self, tenant: &TenantName, hash: &KeyHash) -> Result<(), ClientError> {
        let request = Request::new(Method::DELETE, format!("/v1/tenants/{tenant}/keys/{hash}"));
        self.send_with_failover(&request, Latency::Store).await.map(drop)
    }
}
