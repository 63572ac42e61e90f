//! Finding template uploads, and deleting those that the cluster has abandoned.

use std::collections::BTreeMap;

use futures::{TryStreamExt, stream};
use sandplane_lifecycle::{ClusterId, SnapshotRef, TemplateName};
use sandplane_runtime::StoreError;

use crate::format::keys::KeySpace;
use crate::store::requests::Operation;
use crate::{RestoreError, SnapshotEngine, StallError};

const MAX_CONCURRENT_COPIES: usize = 8;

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

    /// Returns whether `cluster`, which shares the bucket, has an object of the upload `upload_id` of template `name`.
    pub async fn has_template_upload(
        &self,
        cluster: ClusterId,
        (name, upload_id): (&TemplateName, u64),
    ) -> Result<bool, StallError> {
        let prefix = KeySpace { cluster }.format_upload_prefix(name, upload_id);
        Ok(!Operation::new(&self.shared).list_objects(&prefix).await?.is_empty())
    }

    /// Returns whether the store has the manifest of `template`. It does not rely on a listing.
    pub async fn has_template_manifest(&self, template: &SnapshotRef) -> Result<bool, StallError> {
        let key = self.shared.keys.format_manifest_key(template);
        let operation = Operation::new(&self.shared);
        let read = async || match operation.send(self.shared.store.get(&key, Some(0..1))).await {
            Err(StoreError::NotFound) => Ok(false),
            // An empty object is damaged, and was not collected.
            Ok(_) | Err(StoreError::InvalidRange) => Ok(true),
            Err(error) => Err(error),
        };
        operation.retry(&key, read).await
    }

    /// Copies the upload `template` from the cluster of `source`, and verifies the copy.
    pub async fn copy_template_upload(
        &self,
        source: &Self,
        template: &SnapshotRef,
    ) -> Result<(), RestoreError> {
        let [source_prefix, target_prefix] =
            [source, self].map(|engine| engine.shared.keys.format_writer_prefix(&template.origin));
        let (reads, writes) = (Operation::new(&source.shared), Operation::new(&self.shared));
        let copy_object = async |key: String| {
            let read = || reads.send(source.shared.store.get(&key, None));
            let (data, target_key) =
                (reads.retry(&key, read).await?, key.replacen(&source_prefix, &target_prefix, 1));
            writes.retry(&target_key, || writes.put(&target_key, data.clone())).await
        };
        let keys = reads.list_objects(&source_prefix).await?.into_keys().map(Ok);
        stream::iter(keys).try_for_each_concurrent(MAX_CONCURRENT_COPIES, copy_object).await?;
        self.verify(template).await.map(drop)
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
