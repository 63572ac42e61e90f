//! Finding template uploads, and deleting those that the cluster has abandoned.

use std::collections::BTreeMap;

use sandplane_lifecycle::TemplateName;

use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

/// The keys of the packs and manifests of each upload, by its name and its `upload_id`.
pub type TemplateUploads = BTreeMap<(TemplateName, u64), Vec<String>>;

impl SnapshotEngine {
    /// Lists every template upload, whether or not it is complete or registered.
    pub async fn list_template_uploads(&self) -> Result<TemplateUploads, StallError> {
        let (keys, mut uploads) = (&self.shared.keys, TemplateUploads::new());
        for root in keys.format_template_roots() {
            for key in Operation::new(&self.shared).list_objects(&root).await?.into_keys() {
                if let Some(upload) = keys.parse_template_key(&key) {
                    uploads.entry(upload).or_default().push(key);
                }
            }
        }
        Ok(uploads)
    }

    /// Deletes the `keys` of an upload that the archived log makes unregistrable, unless the store has the
    /// record of an import, whose cluster may have registered it.
    pub async fn delete_template_upload(&self, keys: &[String]) -> Result<(), StallError> {
        if self.list_counter_floors().await?.is_empty() {
            self.delete_keys(keys).await?;
        }
        Ok(())
    }
}
