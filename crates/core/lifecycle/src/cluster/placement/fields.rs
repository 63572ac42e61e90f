//! The replicated fields of placement.

use sandplane_encoding::Numbered;

use crate::{HostHealth, HostId};

/// Part of each session's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct SessionFields {
    /// Number of times that the open restore was moved.
    #[tag(1)]
    pub(crate) move_count: u32,
    /// The hosts from which it was moved, the latest first.
    #[tag(2)]
    pub(crate) left_hosts: Vec<HostId>,
    /// The host that completed the restore of an abandoned rollback after others had failed it, until
    /// it fails one or a VM of the session runs.
    #[tag(3)]
    pub(crate) rollback_retry_host: Option<HostId>,
    /// The hosts that have failed an unpinned restore since a VM of the session last ran, the latest first.
    #[tag(4)]
    pub(crate) failed_hosts: Vec<HostId>,
}

/// Part of each host's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct HostFields {
    /// The store or disk fault that another unhealthy `health`, such as `unresponsive`, has replaced.
    #[tag(1)]
    pub(crate) masked_fault: Option<HostHealth>,
    /// Whether `health` was observed under an earlier incarnation.
    #[tag(2)]
    pub(crate) is_health_inherited: bool,
}
