//! The replicated fields of the catalog.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet, Vector};
use sandplane_encoding::Numbered;

use super::entries::Entry;
use crate::{
    CallId, Generation, LogIndex, SessionId, SnapshotName, Source, TemplateName, TemplateTag,
};

/// Part of the cluster's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct ClusterFields {
    /// The name and the id of each template upload that must not be registered, or not again.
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
    /// The name of the build that each tag selects. A template that is absent here has only the default
    /// tag, on the build with its own name.
    #[tag(6)]
    pub(super) tags: OrdMap<TemplateName, BTreeMap<TemplateTag, TemplateName>>,
    /// Rises with every change of `tags`.
    #[tag(7)]
    pub(super) tag_generation: Generation,
    /// The `tag_generation` of each template's latest change since [`crate::RulesVersion::Version6`].
    #[tag(8)]
    pub(super) template_generations: OrdMap<TemplateName, Generation>,
    /// The `tag_generation` before the first of those changes. It stands for that of every other template.
    #[tag(9)]
    pub(super) base_generation: Generation,
}

/// Part of a session's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct SessionFields {
    #[tag(1)]
    pub(super) source: Option<Arc<Source>>,
    /// The tag that its create named, unless that is the default.
    #[tag(2)]
    pub(super) tag: Option<TemplateTag>,
}
