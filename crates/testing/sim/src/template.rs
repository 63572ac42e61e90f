//! Uploading a template to a simulated cluster.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{ClusterState, SnapshotOrigin, StoreId, TemplateName, VmSize};
use sandplane_protocol::api::Template;
use sandplane_snapshot::{SnapshotEngine, UploadRequest};
use sandplane_testpoint::record_coverage;
use sandplane_vm::Geometry;
use sandplane_workload::{Extent, GeneratedCapture};

use crate::{Cluster, Node};

const STORE_ID_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Cluster {
    /// Returns the committed id of the cluster's store, once there is one.
    pub async fn wait_for_store_id(&self) -> StoreId {
        loop {
            match self.read_committed_state(ClusterState::store_id) {
                Some(store_id) => return store_id,
                None => self.world().sleep(STORE_ID_POLL_INTERVAL).await,
            }
        }
    }

    /// Returns an engine on the clients' machine, once the cluster is bound to its store.
    pub async fn create_client_engine(&self) -> SnapshotEngine {
        let store_id = self.wait_for_store_id().await;
        let cluster_id = self.read_committed_state(|it| it.id().cloned());
        let cluster_id = cluster_id.expect("a cluster with a store id has a cluster id");
        let store = self.store().connect(self.get_machine(Node::Clients));
        let config = self.config().engine.clone();
        let engine = SnapshotEngine::new(self.client_runtime(), store, cluster_id, config);
        engine.set_store_id(store_id);
        engine
    }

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
        let engine = self.create_client_engine().await;
        let template = Template::from_snapshot(&engine.upload(request).await?, size);
        client.register_template(&template.ok_or("the upload is not a template")?).await?;
        record_coverage("template_registered");
        Ok(())
    }
}
