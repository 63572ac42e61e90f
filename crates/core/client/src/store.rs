//! The routes with which operators move a cluster to another bucket.

use http::Method;
use sandplane_lifecycle::TimelineId;
use sandplane_protocol::store::{ExpectedTimeline, StoreStatus};

use crate::exchange::{Request, decode_json};
use crate::failover::Latency;
use crate::{Client, ClientError};

impl Client {
    /// Returns the cluster's timeline, and what one replica finds in its object store.
    pub async fn get_store_status(&self) -> Result<StoreStatus, ClientError> {
        let request = Request::new(Method::GET, "/v1/store");
        decode_json(self.send_with_failover(&request, Latency::Store).await?)
    }

    /// Ends `timeline`. A copy of the bucket that starts after this has returned is complete.
    pub async fn seal_timeline(&self, timeline: TimelineId) -> Result<StoreStatus, ClientError> {
        self.change_timeline("seal", timeline).await
    }

    /// Continues the sealed `timeline` with a new one, in the bucket that most replicas use.
    pub async fn open_timeline_after(
        &self,
        timeline: TimelineId,
    ) -> Result<StoreStatus, ClientError> {
        self.change_timeline("open", timeline).await
    }

    /// Like [`Self::open_timeline_after`], but gives up what that bucket lacks of `timeline`.
    pub async fn abandon_timeline(&self, timeline: TimelineId) -> Result<StoreStatus, ClientError> {
        self.change_timeline("abandon", timeline).await
    }

    async fn change_timeline(
        &self,
        action: &str,
        timeline: TimelineId,
    ) -> Result<StoreStatus, ClientError> {
        let request = Request::new(Method::POST, format!("/v1/store/{action}"))
            .with_json(&ExpectedTimeline { timeline: timeline.to_string() });
        decode_json(self.send_with_failover(&request, Latency::Store).await?)
    }
}
