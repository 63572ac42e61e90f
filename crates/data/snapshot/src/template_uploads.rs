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

    /// Deletes `keys`, which were listed for an upload whose abandonment is committed, unless the store
    /// has the record of a restore.
    ///
    /// A restored cluster can lack that commit. It writes its record before it calls
    /// [`Self::is_upload_abandoned`], and this does the opposite, so one of the two sees the other.
    pub async fn delete_abandoned_upload(
        &self,
        name: &TemplateName,
        upload_id: u64,
        keys: &[String],
    ) -> Result<(), StallError> {
        let key = self.shared.keys.format_abandonment_key(name, upload_id);
        Operation::new(&self.shared).put_in_cluster_store(&key, b"abandoned\n").await?;
        self.delete_template_upload(keys).await
    }

    /// Deletes the `keys` of an upload that this cluster cannot register, unless the store has the record of
    /// a recovery. The recovered cluster may have registered it.
    pub async fn delete_template_upload(&self, keys: &[String]) -> Result<(), StallError> {
        if self.list_counter_floors().await?.is_empty() {
            self.delete_keys(keys).await?;
        }
        Ok(())
    }

    /// Returns whether [`Self::delete_abandoned_upload`] may have deleted objects of the upload.
    pub async fn is_upload_abandoned(
        &self,
        name: &TemplateName,
        upload_id: u64,
    ) -> Result<bool, StallError> {
        let keys = &self.shared.keys;
        let prefix = keys.format_abandonment_prefix();
        let lengths = Operation::new(&self.shared).list_objects(&prefix).await?;
        Ok(lengths.contains_key(&keys.format_abandonment_key(name, upload_id)))
    }
}
