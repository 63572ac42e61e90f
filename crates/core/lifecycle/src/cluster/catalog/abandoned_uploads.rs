//! Template uploads that can no longer be registered, so that their objects may be deleted.

use crate::cluster::transaction::Transaction;
use crate::{ClusterState, Refusal, SnapshotOrigin, Template, TemplateName};

impl ClusterState {
    pub(crate) fn check_not_abandoned(&self, template: &Template) -> Result<(), Refusal> {
        if let SnapshotOrigin::Template { name, upload_id, .. } = &template.snapshot.origin
            && self.catalog.abandoned_uploads.contains(&(name.clone(), *upload_id))
        {
            return Err(Refusal::UploadAbandoned(name.clone()));
        }
        Ok(())
    }
}

impl Transaction<'_> {
    pub(crate) fn abandon_upload(
        &mut self,
        name: TemplateName,
        upload_id: u64,
    ) -> Result<(), Refusal> {
        if self.state.templates.contains_key(&name) {
            return Err(Refusal::TemplateExists(name));
        }
        self.state.catalog.abandoned_uploads.insert((name, upload_id));
        Ok(())
    }
}
