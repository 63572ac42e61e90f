//! Tenants, their API keys and their quotas (R41). A record's owner follows from its [`ScopedName`].

pub(crate) mod command;
pub(crate) mod keys;
mod removals;
pub(crate) mod usage;

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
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
    /// The names of the tenants that were deleted since [`crate::RulesVersion::Version6`].
    #[tag(3)]
    deleted_tenants: OrdSet<TenantName>,
    /// The log index and [`KeyHash::to_key_id`] of each revocation since then.
    #[tag(4)]
    revocations: OrdSet<(LogIndex, u64)>,
    /// The keys whose revocation a recovery may have lost. None of them is in `keys`.
    #[tag(5)]
    suspended_keys: OrdMap<KeyHash, Arc<ApiKey>>,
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
    /// Whether it gets no new session, because a router is about to delete it in all cells.
    #[tag(3)]
    pub is_closed: bool,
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
            None if self.state.tenant.deleted_tenants.contains(&name) => {
                return Err(Refusal::TenantDeleted(name));
            }
            None if generation != LogIndex(0) => return Err(Refusal::UnknownTenant(name)),
            Some(tenant) if tenant.generation != generation => {
                return Err(Refusal::StaleTenant(name, tenant.generation));
            }
            _ => {}
        }
        let tenant = Tenant { quotas, generation: self.index(), ..current.unwrap_or_default() };
        self.state.tenant.tenants.insert(name, tenant);
        Ok(())
    }
}
