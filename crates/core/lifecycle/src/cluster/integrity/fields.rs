//! The replicated fields of verification.

use std::sync::Arc;

use sandplane_encoding::Numbered;

use crate::{Epoch, LogIndex, SnapshotId, VmId};

/// Part of each session's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct SessionFields {
    /// Log index of the latest request to verify the saved snapshot.
    #[tag(1)]
    pub(crate) verification_request_index: LogIndex,
    /// The latest `verification_request_index` that is answered.
    #[tag(2)]
    pub(crate) verified_index: LogIndex,
    /// The error of the latest verification.
    #[tag(3)]
    pub(crate) damage: Option<Arc<str>>,
    /// The latest VM that its host could not save, until that host or a client returns to it.
    #[tag(4)]
    pub(crate) unsavable_vm: Option<VmId>,
    /// The VM's `resume_index` and the saved snapshot at the latest verification for an unsavable VM.
    #[tag(5)]
    pub(crate) unsavable_verification: Option<(LogIndex, SnapshotId)>,
    /// The epoch at which the latest rollback that may give up a VM was accepted.
    #[tag(6)]
    pub(crate) verified_rollback_epoch: Option<Epoch>,
    /// The latest VM that was restored while its rollback had to wait for a verification.
    #[tag(7)]
    pub(crate) waiting_vm: Option<VmId>,
}
