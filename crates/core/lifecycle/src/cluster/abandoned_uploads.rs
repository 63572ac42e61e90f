//! Template uploads that can no longer be registered, so that their objects may be deleted.

use super::transaction::Transaction;
use super::{ClusterState, Refusal, Template};
use crate::{SnapshotOrigin, TemplateName};

impl ClusterState {
    pub(super) fn check_not_abandoned(&self, template: &Template) -> Result<(), Refusal> {
        if let SnapshotOrigin::Template { name, upload_id, .. } = &template.snapshot.origin
            && self.version4.abandoned_uploads.contains(&(name.clone(), *upload_id))
        {
            return Err(Refusal::UploadAbandoned(name.clone()));
        }
        Ok(())
    }
}

impl Transaction<'_> {
    pub(super) fn abandon_upload(
        &mut self,
        name: TemplateName,
        upload_id: u64,
    ) -> Result<(), Refusal> {
        if self.state.templates.contains_key(&name) {
            return Err(Refusal::TemplateExists(name));
        }
        self.state.version4.abandoned_uploads.insert((name, upload_id));
        Ok(())
    }
}
