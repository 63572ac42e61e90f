//! The commands on templates, named snapshots and forks.

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{
    CallId, ClusterState, EventCause, ForkRequest, LogIndex, Refusal, SavePoint, SessionId,
    SnapshotName, Template, TemplateName,
};

/// A command on templates, named snapshots or forks.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum CatalogCommand {
    /// Registers an uploaded base image.
    #[tag(1)]
    AddTemplate(Template),
    /// Refuses every later registration of the upload with this id, unless its name is registered.
    #[tag(2)]
    AbandonUpload(TemplateName, u64),
    /// Makes the VMs of a template store its pages with their next snapshot.
    #[tag(3)]
    ReportTemplateDamage(TemplateName),
    /// Records that a coordinator found the template intact after the report at the given index.
    #[tag(4)]
    ClearTemplateDamage(TemplateName, LogIndex),
    /// Names the saved snapshot that covers a checkpoint request. The id is that of the client's call.
    #[tag(5)]
    CreateSnapshot(SavePoint, SnapshotName, CallId),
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
            Self::CreateSnapshot(point, name, request_id) => {
                transaction.create_snapshot(&point, name, request_id)
            }
            Self::DeleteSnapshot(name, id) => {
                transaction.delete_snapshot(&name, id);
                Ok(())
            }
            Self::Fork(request) => transaction.fork_session(request),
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
