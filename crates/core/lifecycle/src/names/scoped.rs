//! The names of which each tenant has its own.
//!
//! The state, the hosts and the object store know a tenant's `NAME` as `TENANT~NAME`, and the default
//! tenant's as `NAME`. So every record, VM and object shows its owner, also after a recovery from a
//! bucket alone, and a tenant's names are one range of each ordered map.

use std::sync::LazyLock;

use super::{InvalidName, SessionId, SnapshotName, TemplateName, TenantName, Text};

/// Follows the tenant in a qualified name. It sorts after every other character of a name.
pub const TENANT_SEPARATOR: char = '~';
pub(super) const DEFAULT_TENANT: &str = "default";

impl Default for TenantName {
    /// Returns the owner of all unqualified names.
    fn default() -> Self {
        static DEFAULT: LazyLock<Text> = LazyLock::new(|| Text::new(DEFAULT_TENANT));
        Self(DEFAULT.clone())
    }
}

impl TenantName {
    /// Returns whether it is the owner of all unqualified names.
    pub fn is_default(&self) -> bool {
        self.as_str() == DEFAULT_TENANT
    }
}

/// A name that belongs to one tenant.
pub trait ScopedName: Clone + Ord + std::fmt::Display {
    /// Returns its owner.
    fn get_tenant(&self) -> TenantName;
    /// Returns it without its owner.
    #[must_use]
    fn to_unqualified(&self) -> Self;
    /// Returns it with `tenant` as its owner, unless it names one. Fails if that is too long.
    fn qualify(&self, tenant: &TenantName) -> Result<Self, InvalidName>;
    /// Returns two invalid names between which exactly the qualified names of `tenant` sort.
    #[doc(hidden)]
    fn get_bounds(tenant: &TenantName) -> (Self, Self);
}

macro_rules! implement_scoped_name {
    ($($name:ident),*) => {$(
        impl ScopedName for $name {
            fn get_tenant(&self) -> TenantName {
                let parts = self.as_str().split_once(TENANT_SEPARATOR);
                parts.map(|(tenant, _)| TenantName(Text::new(tenant))).unwrap_or_default()
            }

            fn to_unqualified(&self) -> Self {
                let parts = self.as_str().split_once(TENANT_SEPARATOR);
                parts.map_or_else(|| self.clone(), |(_, name)| Self(Text::new(name)))
            }

            fn qualify(&self, tenant: &TenantName) -> Result<Self, InvalidName> {
                if tenant.is_default() || self.as_str().contains(TENANT_SEPARATOR) {
                    return Ok(self.clone());
                }
                format!("{tenant}{TENANT_SEPARATOR}{self}").parse()
            }

            fn get_bounds(tenant: &TenantName) -> (Self, Self) {
                let lower = format!("{tenant}{TENANT_SEPARATOR}");
                (Self(Text::new(&lower)), Self(Text::new(&format!("{lower}{TENANT_SEPARATOR}"))))
            }
        }
    )*};
}

implement_scoped_name!(SessionId, SnapshotName, TemplateName);

/// Returns the items of `tenant`, or of all, after `cursor`, with one step for each other tenant at most. `list_after`
/// returns all items after a name, in ascending order.
pub(crate) fn list_owned_items<N: ScopedName, I: Iterator>(
    tenant: Option<TenantName>,
    cursor: Option<N>,
    list_after: impl Fn(Option<N>) -> I,
    get_name: fn(&I::Item) -> &N,
) -> impl Iterator<Item = I::Item> {
    let lower_bound =
        tenant.as_ref().filter(|tenant| !tenant.is_default()).map(|tenant| N::get_bounds(tenant).0);
    let mut items = list_after(cursor.max(lower_bound));
    std::iter::from_fn(move || {
        loop {
            let item = items.next()?;
            let Some(tenant) = &tenant else { return Some(item) };
            match get_name(&item).get_tenant() {
                owner if owner == *tenant => return Some(item),
                owner if tenant.is_default() => items = list_after(Some(N::get_bounds(&owner).1)),
                _ => return None,
            }
        }
    })
}
