//! Template uploads that can no longer be registered, so that their objects may be deleted.

use crate::cluster::transaction::Transaction;
use crate::{ClusterState, Refusal, Template, TemplateName};

impl ClusterState {
    /// Returns whether an upload was given up before its registration, or its build was removed.
    pub fn is_upload_abandoned(&self, name: &TemplateName, upload_id: u64) -> bool {
        self.catalog.abandoned_uploads.contains(&(name.clone(), upload_id))
    }

    pub(crate) fn check_not_abandoned(&self, template: &Template) -> Result<(), Refusal> {
        let (name, upload_id) = template.get_upload();
        if self.is_upload_abandoned(name, upload_id) {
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
        let is_registered = if self.state.has_version5_rules() {
            self.state.find_build(&name, upload_id).is_some()
        } else {
            self.state.templates.contains_key(&name)
        };
        if is_registered {
            return Err(Refusal::TemplateExists(name));
        }
        self.state.catalog.abandoned_uploads.insert((name, upload_id));
        Ok(())
    }
}
