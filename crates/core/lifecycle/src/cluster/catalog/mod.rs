//! Templates, named snapshots and forks.

pub(crate) mod abandoned_uploads;
pub(crate) mod command;
pub(crate) mod entries;
mod fields;
pub(crate) mod forks;
pub(crate) mod loans;
pub(crate) mod records;
pub(crate) mod snapshots;
pub(crate) mod tags;
pub(crate) mod template_damage;

use std::sync::Arc;

use sandplane_encoding::Numbered;

pub(crate) use self::fields::{ClusterFields, SessionFields};
use super::session::transitions::validate_size;
use super::transaction::Transaction;
use crate::{Refusal, SnapshotOrigin, SnapshotRef, TemplateName, VmSize};

/// An immutable base image: one build of a template.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Template {
    /// Unique among the registered builds. It is the template's name, unless that was taken.
    #[tag(1, required)]
    pub name: TemplateName,
    /// The size of the VMs that start from it.
    #[tag(2, required)]
    pub size: VmSize,
    /// Its contents.
    #[tag(3, required)]
    pub snapshot: SnapshotRef,
}

impl Template {
    /// Returns the name of the template of which it is a build, and the id of its upload.
    pub fn get_upload(&self) -> (&TemplateName, u64) {
        match &self.snapshot.origin {
            SnapshotOrigin::Template { name, upload_id, .. } => (name, *upload_id),
            SnapshotOrigin::Session { .. } => (&self.name, 0),
        }
    }
}

impl Transaction<'_> {
    pub(crate) fn add_template(&mut self, template: Template) -> Result<(), Refusal> {
        validate_size(template.size)?;
        self.state.check_not_abandoned(&template)?;
        match self.state.templates.get(&template.name) {
            Some(existing) if **existing != template => {
                return Err(Refusal::TemplateExists(template.name));
            }
            Some(_) => self.accepted.is_new = false,
            None => drop(self.state.templates.insert(template.name.clone(), Arc::new(template))),
        }
        Ok(())
    }
}
