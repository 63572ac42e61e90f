//! The commands on tenants and their keys.

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{ApiKey, KeyHash, LogIndex, Quotas, Refusal, TenantName};

/// A command on a tenant or its keys. Only a generation depends on the cluster, so a copy to another
/// cluster needs no secret.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum TenantCommand {
    /// Creates a tenant, or replaces the quotas that it has at this generation.
    #[tag(1)]
    Set(TenantName, LogIndex, Quotas),
    /// Deletes a tenant that owns nothing at this generation, and revokes its keys. A later cell of a region refuses it.
    #[tag(2)]
    Delete(TenantName, LogIndex),
    /// Adds a key, unless it was revoked. That ends its suspension.
    #[tag(3)]
    AddKey(KeyHash, ApiKey),
    /// Revokes a key of this tenant for good.
    #[tag(4)]
    RevokeKey(TenantName, KeyHash),
    /// Sets [`crate::Tenant::is_closed`] at this generation, which rises even if the value is the same.
    #[tag(5)]
    SetClosed(TenantName, LogIndex, bool),
    /// Records the tenants that another cell has deleted, and the keys that it has revoked.
    #[tag(6)]
    RecordRemovals(Vec<TenantName>, Vec<KeyHash>),
    /// Removes these keys of a tenant at this generation, which rises. Unlike revoked keys, they can be added again.
    #[tag(7)]
    WithdrawKeys(TenantName, LogIndex, Vec<KeyHash>),
    /// Likewise removes a tenant that owns nothing, with its keys.
    #[tag(8)]
    WithdrawTenant(TenantName, LogIndex),
}

impl TenantCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::Set(name, generation, quotas) => transaction.set_tenant(name, generation, quotas),
            Self::Delete(name, generation) => transaction.delete_tenant(&name, generation),
            Self::AddKey(hash, key) => transaction.add_key(hash, key),
            Self::RevokeKey(tenant, hash) => transaction.revoke_key(&tenant, hash),
            Self::SetClosed(name, generation, is_closed) => {
                transaction.set_tenant_closed(name, generation, is_closed)
            }
            Self::RecordRemovals(tenants, keys) => {
                transaction.record_removals(&tenants, keys);
                Ok(())
            }
            Self::WithdrawKeys(name, generation, hashes) => {
                transaction.withdraw_keys(name, generation, &hashes)
            }
            Self::WithdrawTenant(name, generation) => {
                transaction.withdraw_tenant(&name, generation)
            }
        }
    }
}

impl SubjectCommand for TenantCommand {}
