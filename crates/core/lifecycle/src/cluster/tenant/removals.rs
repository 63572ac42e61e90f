//! Deleted tenants and revoked keys (R41).
//!
//! Both are recorded for good, and neither a name nor a key is used again. So no late message undoes a removal,
//! and cells can exchange their removals in any order. Only an operator's request causes one. What a later cell has
//! and the first one merely lacks is *withdrawn*, which leaves no record.

use sandplane_testpoint::is_bug_planted;

use super::Tenant;
use crate::cluster::transaction::Transaction;
use crate::{ClusterState, KeyHash, LogIndex, Refusal, ScopedName, Template, TenantName};

impl ClusterState {
    /// Returns the names of the deleted tenants, in ascending order.
    pub fn list_deleted_tenants(&self) -> impl Iterator<Item = &TenantName> {
        self.tenant.deleted_tenants.iter()
    }

    /// Returns whether [`Self::list_deleted_tenants`] has `name`.
    pub fn is_tenant_deleted(&self, name: &TenantName) -> bool {
        self.tenant.deleted_tenants.contains(name)
    }

    /// Returns the hashes of the revoked keys, in ascending order.
    pub fn list_revoked_keys(&self) -> impl Iterator<Item = &KeyHash> {
        self.tenant.keys.iter().filter(|(_, key)| key.is_none()).map(|(hash, _)| hash)
    }

    /// Refuses `name` for a new tenant while a build or a session's record remains of a tenant whose delete
    /// preceded [`crate::RulesVersion::Version6`], and so was not recorded.
    pub fn check_tenant_remains(&self, name: &TenantName) -> Result<(), Refusal> {
        // An import finds the data of tenants that its backup lacks, and those are created again.
        if self.require_tenant(name).is_ok()
            || self.is_tenant_in_use(name)
            || self.is_awaiting_region()
        {
            return Ok(());
        }
        let mut sessions = self.list_tenant_sessions(Some(name.clone()), None, None, None);
        if sessions.next().is_some() || self.list_tenant_builds(name).next().is_some() {
            return Err(Refusal::TenantDeleted(name.clone()));
        }
        Ok(())
    }

    fn list_tenant_keys(&self, name: &TenantName) -> Vec<KeyHash> {
        let keys = self.list_keys().chain(self.list_suspended_keys());
        keys.filter(|(_, key)| key.tenant == *name).map(|(hash, _)| hash.clone()).collect()
    }

    fn list_tenant_builds(&self, name: &TenantName) -> impl Iterator<Item = &Template> {
        self.templates().filter(move |build| build.get_upload().0.get_tenant() == *name)
    }

    fn is_tenant_in_use(&self, name: &TenantName) -> bool {
        self.get_usage(name) != Default::default()
            || self.list_tenant_builds(name).any(|build| !self.list_build_tags(build).is_empty())
    }
}

impl Transaction<'_> {
    fn require_tenant_at(
        &self,
        name: &TenantName,
        generation: LogIndex,
    ) -> Result<Tenant, Refusal> {
        let tenant = self.state.require_tenant(name)?;
        if tenant.generation != generation {
            return Err(Refusal::StaleTenant(name.clone(), tenant.generation));
        }
        Ok(tenant)
    }

    fn check_removable(&self, name: &TenantName, generation: LogIndex) -> Result<(), Refusal> {
        if name.is_default() {
            return Err(Refusal::OutOfRange(format!("tenant {name} cannot be deleted")));
        }
        self.require_tenant_at(name, generation)?;
        if self.state.is_tenant_in_use(name) {
            return Err(Refusal::TenantInUse(name.clone()));
        }
        Ok(())
    }

    pub(super) fn set_tenant_closed(
        &mut self,
        name: TenantName,
        generation: LogIndex,
        is_closed: bool,
    ) -> Result<(), Refusal> {
        let tenant = self.require_tenant_at(&name, generation)?;
        if is_closed && name.is_default() {
            return Err(Refusal::OutOfRange(format!("tenant {name} cannot be deleted")));
        }
        let is_closed = is_closed && !is_bug_planted("r41_delete_skips_closing");
        let tenant = Tenant { generation: self.index(), is_closed, ..tenant };
        self.state.tenant.tenants.insert(name, tenant);
        Ok(())
    }

    /// Accepts a repeat.
    pub(super) fn delete_tenant(
        &mut self,
        name: &TenantName,
        generation: LogIndex,
    ) -> Result<(), Refusal> {
        if self.state.require_tenant(name).is_err() {
            return Ok(());
        }
        self.check_removable(name, generation)?;
        if self.state.get_catalog_source().is_some() && self.state.has_version6_rules() {
            return Err(Refusal::CellConflict(format!(
                "only cell 1 deletes a tenant; delete {name} through the router"
            )));
        }
        self.remove_tenant(name);
        Ok(())
    }

    pub(super) fn withdraw_keys(
        &mut self,
        name: TenantName,
        generation: LogIndex,
        hashes: &[KeyHash],
    ) -> Result<(), Refusal> {
        let tenant =
            Tenant { generation: self.index(), ..self.require_tenant_at(&name, generation)? };
        for hash in hashes {
            if self.state.get_key(hash).is_some_and(|key| key.tenant == name) {
                self.state.tenant.keys.remove(hash);
            }
        }
        self.state.tenant.tenants.insert(name, tenant);
        Ok(())
    }

    pub(super) fn withdraw_tenant(
        &mut self,
        name: &TenantName,
        generation: LogIndex,
    ) -> Result<(), Refusal> {
        self.check_removable(name, generation)?;
        self.withdraw_keys(name.clone(), generation, &self.state.list_tenant_keys(name))?;
        self.state.tenant.tenants.remove(name);
        Ok(())
    }

    /// A session that such a tenant still has here stays, and only an operator reaches it.
    pub(crate) fn record_removals(&mut self, tenants: &[TenantName], keys: Vec<KeyHash>) {
        for name in tenants.iter().filter(|name| !name.is_default()) {
            let builds = self.state.list_tenant_builds(name);
            for template in Vec::from_iter(builds.map(|build| build.get_upload().0.clone())) {
                self.remove_all_tags(template);
            }
            self.remove_tenant(name);
        }
        let is_recorded = |hash: &KeyHash| {
            self.state.get_key(hash).is_some() || !is_bug_planted("r41_forgets_unknown_key")
        };
        self.record_revocations(Vec::from_iter(keys.into_iter().filter(is_recorded)));
    }

    fn remove_tenant(&mut self, name: &TenantName) {
        self.record_revocations(self.state.list_tenant_keys(name));
        self.state.tenant.tenants.remove(name);
        if self.state.has_version6_rules() && !is_bug_planted("r41_tenant_name_is_reused") {
            self.state.tenant.deleted_tenants.insert(name.clone());
        }
    }
}
