//! The replicated fields of placement.

use sandplane_encoding::Numbered;

use super::RestoreAttempt;
use crate::{HostHealth, legacy};

/// Part of each session's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct SessionFields {
    /// The restores that did not complete since a VM of the session last ran, the oldest first.
    #[tag(1)]
    pub(crate) attempts: Vec<RestoreAttempt>,
    #[tag(2)]
    pub(crate) legacy: legacy::placement::SessionFields,
}

/// Part of each host's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct HostFields {
    /// Before rules version 5 a host had one fault, and this is the persistent one that it replaced.
    #[tag(1)]
    pub(crate) legacy_masked_fault: Option<HostHealth>,
}
