//! The operator's steps of a move to the other store.

use sandplane_lifecycle::{ClusterState, TimelineId};
use sandplane_protocol::ErrorCode;

use crate::Cluster;

impl Cluster {
    /// Returns the committed timeline.
    pub fn get_timeline(&self) -> Option<TimelineId> {
        self.read_committed_state(ClusterState::store_id)
    }

    /// Copies every object of the store to the wrong store.
    pub fn copy_store(&self) {
        for key in self.store().list_keys() {
            let data = self.store().get_object(&key).expect("the key was just listed");
            self.get_wrong_store().insert_object(&key, data);
        }
    }

    /// Runs `fleet store seal` until it succeeds.
    pub async fn seal_timeline(&self) {
        let client = self.create_client(self.operator_runtime());
        while let Err(error) = client.seal_timeline(self.wait_for_store_id().await).await {
            // A recovery can replace the timeline meanwhile.
            assert!(
                error
                    .code()
                    .is_none_or(|code| code.is_transient() || code == ErrorCode::StaleEpoch),
                "{error}"
            );
        }
    }

    /// Runs `fleet store open` until it succeeds, or follows its advice if a manifest is damaged.
    pub async fn open_timeline(&self) {
        let (client, timeline) =
            (self.create_client(self.operator_runtime()), self.wait_for_store_id().await);
        while let Err(error) = client.open_timeline_after(timeline).await {
            if error.to_string().contains("lacks the saved snapshot")
                && self.monitor().has_had_manifest_damage()
            {
                match client.abandon_timeline(timeline).await {
                    Ok(_) => return,
                    Err(_) => continue,
                }
            }
            assert!(error.code().is_none_or(|code| code.is_transient()), "{error}");
        }
    }
}
