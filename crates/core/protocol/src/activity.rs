//! What the hosts have done recently, which only they know.

use sandplane_encoding::Numbered;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::inspection::Problem;
use crate::node::HostIdentity;
use crate::rpc::Rpc;

/// Response of `GET /v1/activity`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// What is wrong on the hosts. `fleet status` prints these as warnings.
    pub problems: Vec<Problem>,
    /// The sum over the hosts that answered.
    pub recent: ActivityCounts,
    /// The number of migrations in progress.
    pub migrating_count: u64,
    /// The number of VMs with a write that has been unsaved for longer than their `max_unsaved_age`.
    pub overdue_count: u64,
    /// The age of the oldest unsaved write.
    pub unsaved_age_seconds: f64,
    /// The host that has that write.
    #[schema(value_type = Option<String>)]
    pub unsaved_age_host: Option<sandplane_lifecycle::HostId>,
    /// The number of hosts that the figures omit because they did not answer. Lost hosts are not asked.
    pub omitted_host_count: u64,
}

/// The work of about the last 5 minutes, or since the agent's start. Node messages encode it and
/// [`SourceCounts`] by position, so neither can gain a field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActivityCounts {
    /// Reads from a host's own cache.
    pub cache: SourceCounts,
    /// Reads from another host's cache.
    pub peer: SourceCounts,
    /// Reads from the object store. Its bytes include read-backs and verifications, but no scrubs.
    pub store: SourceCounts,
    /// The number of VMs that migrations have brought to a host.
    pub migration_count: u64,
}

/// What resumes have read from one source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceCounts {
    /// Compressed bytes.
    pub bytes: u64,
    /// The number of page faults for which a guest waited.
    pub fault_count: u64,
    /// The sum of those waits.
    pub fault_wait_micros: u64,
}

impl ActivityCounts {
    /// Applies `operation` to each pair of corresponding counts.
    #[must_use]
    pub fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        let combine_source = |left: SourceCounts, right: SourceCounts| SourceCounts {
            bytes: operation(left.bytes, right.bytes),
            fault_count: operation(left.fault_count, right.fault_count),
            fault_wait_micros: operation(left.fault_wait_micros, right.fault_wait_micros),
        };
        Self {
            cache: combine_source(self.cache, other.cache),
            peer: combine_source(self.peer, other.peer),
            store: combine_source(self.store, other.store),
            migration_count: operation(self.migration_count, other.migration_count),
        }
    }
}

/// Coordinator to host: asks for its part of an [`Activity`].
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct GetActivity {
    /// The agent that may answer.
    #[tag(1, required)]
    pub recipient: HostIdentity,
}

/// One host's part of an [`Activity`], whose fields describe these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct HostActivity {
    /// See [`Activity::recent`].
    #[tag(1)]
    pub recent: ActivityCounts,
    /// The number of VMs that are leaving the host.
    #[tag(2)]
    pub migrating_count: u64,
    /// See [`Activity::overdue_count`].
    #[tag(3)]
    pub overdue_count: u64,
    /// The age of the oldest unsaved write.
    #[tag(4)]
    pub unsaved_age: std::time::Duration,
}

impl Rpc for GetActivity {
    const PATH: &'static str = "/node/v5/activity";
    type Reply = HostActivity;
}
