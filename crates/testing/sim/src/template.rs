//! Uploading a template to a simulated cluster.

use std::error::Error;
use std::sync::Arc;

use sandplane_lifecycle::{SnapshotOrigin, TemplateName, VmSize};
use sandplane_protocol::api::Template;
use sandplane_snapshot::{SnapshotEngine, UploadRequest};
use sandplane_testpoint::record_coverage;
use sandplane_vm::Geometry;
use sandplane_workload::{Extent, GeneratedCapture};

use crate::{Cluster, Node};

impl Cluster {
    /// Uploads and registers a template of `size` that contains `extents`.
    pub async fn add_template(
        &self,
        name: &TemplateName,
        size: VmSize,
        extents: &[Extent],
    ) -> Result<(), Box<dyn Error>> {
        let runtime = self.client_runtime();
        let client = self.create_client(runtime.clone());
        let geometry = Geometry { size, page_bytes: self.config().page_bytes };
        let request = UploadRequest {
            origin: SnapshotOrigin::Template {
                name: name.clone(),
                upload_id: runtime.random_u64(),
                platform: None,
            },
            capture: Arc::new(GeneratedCapture::new(runtime.clone(), geometry, extents)),
            parent: None,
            template: None,
            reuse_stored_packs: false,
        };
        let store = self.store().connect(self.get_machine(Node::Clients));
        let cluster_id = client.get_cluster().await?.id;
        let engine = SnapshotEngine::new(runtime, store, cluster_id, self.config().engine.clone());
        let template = Template::from_snapshot(&engine.upload(request).await?, size);
        client.register_template(&template.ok_or("the upload is not a template")?).await?;
        record_coverage("template_registered");
        Ok(())
    }
}
