//! The replicated fields of the catalog.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet, Vector};
use sandplane_encoding::Numbered;

use super::entries::Entry;
use crate::{CallId, LogIndex, SessionId, SnapshotName, Source, TemplateName};

/// Part of the cluster's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct ClusterFields {
    /// The name and the id of each template upload that must not be registered.
    #[tag(1)]
    pub(crate) abandoned_uploads: OrdSet<(TemplateName, u64)>,
    /// By the log index of their creation.
    #[tag(2)]
    pub(super) entries: OrdMap<LogIndex, Entry>,
    /// The entry of each named snapshot.
    #[tag(3)]
    pub(super) snapshot_names: OrdMap<SnapshotName, LogIndex>,
    /// Each entry, under each of its lenders.
    #[tag(4)]
    pub(super) loans: OrdSet<(SessionId, LogIndex)>,
    /// The calls that created the latest deleted snapshots, the oldest first.
    #[tag(5)]
    pub(super) deleted_snapshot_requests: Vector<CallId>,
}

/// Part of a session's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct SessionFields {
    #[tag(1)]
    pub(super) source: Option<Arc<Source>>,
}
