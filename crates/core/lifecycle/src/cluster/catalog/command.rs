//! The commands on templates.

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{LogIndex, Refusal, Template, TemplateName};

/// A command on templates.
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
        }
    }
}

impl SubjectCommand for CatalogCommand {}
