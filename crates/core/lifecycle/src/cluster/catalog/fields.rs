//! The replicated fields of the catalog.

use imbl::OrdSet;
use sandplane_encoding::Numbered;

use crate::TemplateName;

/// Part of the cluster's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct ClusterFields {
    /// The name and the id of each template upload that must not be registered.
    #[tag(1)]
    pub(crate) abandoned_uploads: OrdSet<(TemplateName, u64)>,
}
