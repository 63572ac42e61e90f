//! The commands on templates, named snapshots and forks.

use std::collections::{BTreeMap, BTreeSet};

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{
    CallId, ClusterState, EventCause, ForkRequest, Generation, LogIndex, Refusal, SavePoint,
    SessionId, SnapshotName, Template, TemplateName, TemplateTag,
};

/// A command on templates, named snapshots or forks.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum CatalogCommand {
    /// Registers the first build of a template. Coordinators propose [`Self::AddBuild`] instead.
    #[tag(1)]
    AddTemplate(Template),
    /// Refuses every later registration of the upload with this id, unless it is registered.
    #[tag(2)]
    AbandonUpload(TemplateName, u64),
    /// Makes the VMs of a template store its pages with their next snapshot.
    #[tag(3)]
    ReportTemplateDamage(TemplateName),
    /// Records that a coordinator found the template intact after the report at the given index.
    #[tag(4)]
    ClearTemplateDamage(TemplateName, LogIndex),
    /// Names the saved snapshot that covers a checkpoint request.
    #[tag(5)]
    CreateSnapshot {
        /// The session and the request.
        #[tag(1, required)]
        point: SavePoint,
        /// The name.
        #[tag(2, required)]
        name: SnapshotName,
        /// Identifies the client's call.
        #[tag(3, required)]
        request_id: CallId,
        /// Whether it deletes the snapshot that has the name.
        #[tag(4)]
        replace: bool,
        /// The expected [`ClusterState::get_name_fence`], from before a router looked in the other cells.
        #[tag(5)]
        name_fence: Option<LogIndex>,
    },
    /// Deletes the named snapshot that was created at this index. Its children stay.
    #[tag(6)]
    DeleteSnapshot(SnapshotName, LogIndex),
    /// Creates idle sessions from the saved snapshot that covers a checkpoint request.
    #[tag(7)]
    Fork(ForkRequest),
    /// Records that the roots of some entries refer to no object of a lender.
    #[tag(8)]
    EndLoans {
        /// The lender.
        #[tag(1, required)]
        lender: SessionId,
        /// The counter floor of the examined state.
        #[tag(2)]
        counter_floor: u64,
        /// The entries.
        #[tag(3)]
        entries: Vec<LogIndex>,
    },
    /// Registers an uploaded base image, and moves these tags of its template to it.
    #[tag(9)]
    AddBuild(Template, BTreeSet<TemplateTag>),
    /// Moves each tag of a template to the build with an upload id, or removes it, at this tag generation.
    #[tag(10)]
    UpdateTags(TemplateName, Generation, BTreeMap<TemplateTag, Option<u64>>),
    /// Removes a build that nothing used in the examined state, and abandons its upload.
    #[tag(11)]
    RemoveBuild {
        /// The build's own name.
        #[tag(1, required)]
        name: TemplateName,
        /// The tag generation of the examined state.
        #[tag(2)]
        generation: Generation,
        /// Its counter floor.
        #[tag(3)]
        counter_floor: u64,
    },
    /// Makes each [`Self::UpdateTags`] of a template void that names an earlier tag generation.
    #[tag(12)]
    FenceTags(TemplateName),
}

impl CatalogCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::AddTemplate(template) => transaction.add_template(template),
            Self::AbandonUpload(name, upload_id) => transaction.abandon_upload(name, upload_id),
            Self::ReportTemplateDamage(name) => transaction.report_template_damage(name),
            Self::ClearTemplateDamage(name, report_index) => {
                transaction.clear_template_damage(&name, report_index)
            }
            Self::CreateSnapshot { point, name, request_id, replace, name_fence } => {
                transaction.create_snapshot(&point, name, request_id, replace, name_fence)
            }
            Self::DeleteSnapshot(name, id) => {
                transaction.delete_snapshot(&name, id);
                Ok(())
            }
            Self::Fork(request) => transaction.fork_session(request),
            Self::AddBuild(build, tags) => transaction.add_build(build, tags),
            Self::UpdateTags(name, generation, changes) => {
                transaction.update_tags(name, generation, changes)
            }
            Self::FenceTags(name) => {
                transaction.fence_tags(name);
                Ok(())
            }
            Self::RemoveBuild { name, generation, counter_floor } => {
                transaction.remove_build(&name, generation, counter_floor)
            }
            Self::EndLoans { lender, counter_floor, entries } => {
                transaction.end_loans(&lender, counter_floor, &entries)
            }
        }
    }
}

impl SubjectCommand for CatalogCommand {
    fn get_cause(&self, _: &ClusterState) -> EventCause {
        match self {
            Self::Fork(_) => EventCause::Create,
            _ => EventCause::Other,
        }
    }
}
