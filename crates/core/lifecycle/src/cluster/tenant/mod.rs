//! Tenants, their API keys and their quotas (R41). A record's owner follows from its [`ScopedName`].

pub(crate) mod command;
pub(crate) mod keys;
pub(crate) mod usage;

use std::sync::Arc;

use imbl::OrdMap;
use sandplane_encoding::Numbered;

use self::keys::ApiKey;
use super::transaction::Transaction;
use crate::names::list_owned_items;
use crate::{
    ClusterState, HostId, KeyHash, LogIndex, NamedSnapshot, PriorityClass, Quotas, Refusal,
    ScopedName, Session, SessionId, SessionState, SnapshotName, TenantName,
};

/// Part of the cluster's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct ClusterFields {
    /// The default tenant exists without an entry.
    #[tag(1)]
    tenants: OrdMap<TenantName, Tenant>,
    /// A revoked key stays as `None`, so that no late duplicate adds it again.
    #[tag(2)]
    keys: OrdMap<KeyHash, Option<Arc<ApiKey>>>,
}

/// The settings of a tenant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Tenant {
    /// Its limits.
    #[tag(1)]
    pub quotas: Quotas,
    /// The log index of its latest change, or 0.
    #[tag(2)]
    pub generation: LogIndex,
}

impl Session {
    /// Returns whether it yields to other sessions.
    pub fn get_priority(&self) -> PriorityClass {
        self.extension().priority
    }

    pub(crate) fn set_priority(&mut self, priority: PriorityClass) {
        if self.get_priority() != priority {
            self.extension_mut().priority = priority;
        }
    }
}

/// Refuses `name` with `refusal` unless it has the owner of `session`, so that no data crosses tenants (R35).
pub(crate) fn check_same_tenant<N: ScopedName>(
    session: &SessionId,
    name: &N,
    refusal: fn(N) -> Refusal,
) -> Result<(), Refusal> {
    if name.get_tenant() == session.get_tenant() { Ok(()) } else { Err(refusal(name.clone())) }
}

impl ClusterState {
    /// Returns a tenant, or the refusal that names it.
    pub fn require_tenant(&self, name: &TenantName) -> Result<Tenant, Refusal> {
        let tenant = self.tenant.tenants.get(name).copied();
        (tenant.or_else(|| name.is_default().then(Tenant::default)))
            .ok_or_else(|| Refusal::UnknownTenant(name.clone()))
    }

    /// Returns the names of all tenants, the default one first.
    pub fn list_tenants(&self) -> impl Iterator<Item = TenantName> {
        let names = self.tenant.tenants.keys().filter(|name| !name.is_default());
        std::iter::once(TenantName::default()).chain(names.cloned())
    }

    /// Like [`Self::list_sessions`], for the sessions of `tenant` if one is given.
    pub fn list_tenant_sessions<'a>(
        &'a self,
        tenant: Option<TenantName>,
        state: Option<SessionState>,
        host: Option<&'a HostId>,
        cursor: Option<SessionId>,
    ) -> impl Iterator<Item = Arc<Session>> {
        let list_after =
            move |cursor: Option<SessionId>| self.list_sessions(state, host, cursor.as_ref());
        list_owned_items(tenant, cursor, list_after, |session| session.id())
    }

    /// Like [`Self::list_snapshots`], for the snapshots of `tenant` if one is given.
    pub fn list_tenant_snapshots(
        &self,
        tenant: Option<TenantName>,
        cursor: Option<SnapshotName>,
    ) -> impl Iterator<Item = &NamedSnapshot> {
        let list_after = |cursor| self.list_snapshots(cursor);
        list_owned_items(tenant, cursor, list_after, |snapshot| snapshot.get_name())
    }
}

impl Transaction<'_> {
    fn set_tenant(
        &mut self,
        name: TenantName,
        generation: LogIndex,
        quotas: Quotas,
    ) -> Result<(), Refusal> {
        let current = self.state.require_tenant(&name).ok();
        self.accepted.is_new = current.is_none();
        if current.is_some_and(|tenant| tenant.quotas == quotas) {
            return Ok(());
        }
        match current {
            None if generation != LogIndex(0) => return Err(Refusal::UnknownTenant(name)),
            Some(tenant) if tenant.generation != generation => {
                return Err(Refusal::StaleTenant(name, tenant.generation));
            }
            _ => {}
        }
        self.state.tenant.tenants.insert(name, Tenant { quotas, generation: self.accepted.index });
        Ok(())
    }

    /// Accepts a repeat. A later tenant of this name must find nothing of this one.
    fn delete_tenant(&mut self, name: &TenantName, generation: LogIndex) -> Result<(), Refusal> {
        if name.is_default() {
            return Err(Refusal::OutOfRange(format!("tenant {name} cannot be deleted")));
        }
        let Ok(tenant) = self.state.require_tenant(name) else { return Ok(()) };
        if tenant.generation != generation {
            return Err(Refusal::StaleTenant(name.clone(), tenant.generation));
        }
        let state = &*self.state;
        let has_template = state.templates().any(|build| {
            build.get_upload().0.get_tenant() == *name && !state.list_build_tags(build).is_empty()
        });
        if has_template || state.get_usage(name) != Default::default() {
            return Err(Refusal::TenantInUse(name.clone()));
        }
        let keys = self.state.list_keys().filter(|(_, key)| key.tenant == *name);
        for hash in Vec::from_iter(keys.map(|(hash, _)| hash.clone())) {
            self.state.tenant.keys.insert(hash, None);
        }
        self.state.tenant.tenants.remove(name);
        Ok(())
    }
}
