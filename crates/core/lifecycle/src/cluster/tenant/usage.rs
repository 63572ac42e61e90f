//! What each tenant uses, and its limits. Both are part of `apply`, so concurrent requests to different
//! replicas cannot exceed a quota together.

use imbl::OrdMap;
use sandplane_encoding::Numbered;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::Tenant;
use crate::{ClusterState, Refusal, ScopedName, Session, SessionId, SessionState, TenantName};

/// Limits on the fields of [`Usage`]. `None` is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Quotas {
    /// See [`Usage::sessions`].
    #[tag(1)]
    pub sessions: Option<u64>,
    /// See [`Usage::running_sessions`].
    #[tag(2)]
    pub running_sessions: Option<u64>,
    /// See [`Usage::memory_bytes`].
    #[tag(3)]
    pub memory_bytes: Option<u64>,
    /// See [`Usage::snapshots`].
    #[tag(4)]
    pub snapshots: Option<u64>,
}

impl Quotas {
    /// Returns the limit of each item of [`Usage::list_amounts`].
    pub fn list_limits(self) -> [Option<u64>; 4] {
        [self.sessions, self.running_sessions, self.memory_bytes, self.snapshots]
    }
}

/// What a tenant has now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The number of sessions that are not deleted.
    pub sessions: u64,
    /// The number of sessions that are resuming, active, evicting or unreachable.
    pub running_sessions: u64,
    /// The total memory size of those.
    pub memory_bytes: u64,
    /// The number of named snapshots.
    pub snapshots: u64,
}

impl Usage {
    pub(crate) const ZERO: Self =
        Self { sessions: 0, running_sessions: 0, memory_bytes: 0, snapshots: 0 };
    pub(crate) const IDLE_SESSION: Self = Self { sessions: 1, ..Self::ZERO };
    pub(crate) const SNAPSHOT: Self = Self { snapshots: 1, ..Self::ZERO };

    /// Returns the name and the value of each field.
    pub fn list_amounts(self) -> [(&'static str, u64); 4] {
        [
            ("sessions", self.sessions),
            ("running_sessions", self.running_sessions),
            ("memory_bytes", self.memory_bytes),
            ("snapshots", self.snapshots),
        ]
    }

    fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            sessions: operation(self.sessions, other.sessions),
            running_sessions: operation(self.running_sessions, other.running_sessions),
            memory_bytes: operation(self.memory_bytes, other.memory_bytes),
            snapshots: operation(self.snapshots, other.snapshots),
        }
    }
}

impl Session {
    fn get_usage(&self) -> Usage {
        match self.state() {
            _ if !self.exists() || self.deleted_at_epoch.is_some() => Usage::ZERO,
            SessionState::Idle | SessionState::Dead => Usage::IDLE_SESSION,
            _ => self.get_running_usage(),
        }
    }

    fn get_running_usage(&self) -> Usage {
        let memory_bytes = self.spec.size.memory_bytes;
        Usage { running_sessions: 1, memory_bytes, ..Usage::IDLE_SESSION }
    }
}

/// The usage of each tenant that has any. It follows from the records, and is not stored.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct UsageIndex(OrdMap<TenantName, Usage>);

impl UsageIndex {
    /// Replaces what the record `name` contributes.
    pub(crate) fn replace_usage(&mut self, name: &impl ScopedName, previous: Usage, next: Usage) {
        if previous == next {
            return;
        }
        let tenant = name.get_tenant();
        let total = self.0.entry(tenant.clone()).or_default();
        *total = total.combine(next, u64::wrapping_add).combine(previous, u64::wrapping_sub);
        if *total == Usage::ZERO {
            self.0.remove(&tenant);
        }
    }

    pub(crate) fn update_session(&mut self, previous: Option<&Session>, session: &Session) {
        let previous_usage = previous.map(Session::get_usage).unwrap_or_default();
        self.replace_usage(&session.id, previous_usage, session.get_usage());
    }
}

impl ClusterState {
    /// Returns what `tenant` has now.
    pub fn get_usage(&self, tenant: &TenantName) -> Usage {
        self.usage.0.get(tenant).copied().unwrap_or_default()
    }

    /// Starts the index of a state whose sessions have yet to be inserted.
    pub(crate) fn reset_usage(&mut self) {
        let mut usage = UsageIndex::default();
        for snapshot in self.list_snapshots(None) {
            usage.replace_usage(snapshot.get_name(), Usage::ZERO, Usage::SNAPSHOT);
        }
        self.usage = usage;
    }

    /// Refuses a VM for `session` if that, or the session's creation, exceeds a quota.
    pub(crate) fn check_vm_quotas(&self, session: &Session) -> Result<(), Refusal> {
        if session.exists() && is_bug_planted("r41_resume_ignores_quota") {
            return Ok(());
        }
        let increase =
            session.get_running_usage().combine(session.get_usage(), u64::saturating_sub);
        self.check_quotas(&session.id, increase)
    }

    /// Refuses an `increase` of the usage of the owner of `session` that ends above a quota. What is above
    /// a lowered quota stays.
    pub(crate) fn check_quotas(&self, session: &SessionId, increase: Usage) -> Result<(), Refusal> {
        let tenant = session.get_tenant();
        let Tenant { quotas, is_closed, .. } = self.require_tenant(&tenant)?;
        if is_closed && increase.sessions > 0 {
            return Err(Refusal::TenantClosed(tenant));
        }
        let usage = self.get_usage(&tenant);
        let amounts = usage.list_amounts().into_iter().zip(increase.list_amounts());
        for (((name, used), (_, added)), quota) in amounts.zip(quotas.list_limits()) {
            if let Some(quota) = quota.filter(|&quota| added > quota.saturating_sub(used)) {
                record_coverage("quota_exceeded");
                return Err(Refusal::QuotaExceeded(format!(
                    "tenant {tenant} has a quota of {quota} {name}; it uses {used}, and the request needs {added} more"
                )));
            }
        }
        Ok(())
    }
}
