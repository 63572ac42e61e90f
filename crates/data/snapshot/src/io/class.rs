//! The priority classes of a host's I/O.

/// What a transfer, compute task, cache access or install is for, in descending priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum IoClass {
    /// A page on which a guest is blocked.
    Fault,
    /// What a restore needs before its VM can be activated.
    WorkingSet,
    /// Pages that a running VM is likely to access soon.
    Predicted,
    /// Work without which an upload cannot end. Its PUTs have their own scheduler.
    Upload,
    /// A scrub that is behind the cache's evictions, which then take recent files instead.
    UrgentScrub,
    /// A read-back, for which a VM keeps its slot.
    ReadBack,
    /// The scrub of pins whose space the cache will need.
    Scrub,
    /// The rest of a session's pages.
    Session,
    /// The copy of a template in the cache.
    Template,
    /// Verification, collection and discovery, whose callers limit their own rate.
    Maintenance,
}

impl IoClass {
    /// Returns the class in which a peer's read is served. `priority` is the requester's class as a number.
    pub(crate) fn from_priority(priority: u8) -> Self {
        let classes = [Self::Fault, Self::WorkingSet, Self::Predicted];
        classes.into_iter().find(|&class| class as u8 == priority).unwrap_or(Self::Session)
    }

    /// Returns whether a VM is blocked until the work ends.
    pub(crate) fn is_urgent(self) -> bool {
        matches!(self, Self::Fault | Self::WorkingSet)
    }

    /// Returns whether reads from the store wait for the bulk window.
    pub(crate) fn is_bulk(self) -> bool {
        matches!(
            self,
            Self::Predicted
                | Self::UrgentScrub
                | Self::Scrub
                | Self::ReadBack
                | Self::Session
                | Self::Template
        )
    }
}
