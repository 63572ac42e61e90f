//! Requests of an operator, from a machine that no fault names. Each is repeated until it succeeds.

use std::time::Duration;

use futures::future::join_all;
use sandplane_client::{Client, ClientError};
use sandplane_testpoint::record_coverage;

use crate::Cluster;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

impl Cluster {
    /// Attests that host `number` is off. The incarnation is read while that is true.
    pub(crate) async fn confirm_loss(&self, number: usize) {
        let (client, id) = (self.create_client(self.operator_runtime()), self.get_host_id(number));
        let Ok(host) = client.get_host(&id).await else { return };
        self.repeat_request(async |client| client.confirm_host_lost(&id, host.incarnation).await)
            .await;
        record_coverage("host_confirmed_lost");
    }

    /// Drains or undrains host `number`, which voids every earlier such request.
    pub async fn set_draining(&self, number: usize, is_draining: bool) {
        let id = self.get_host_id(number);
        let request = async |client: &Client| {
            let generation = client.get_host(&id).await?.generation;
            match is_draining {
                true => client.drain_host(&id, generation).await,
                false => client.undrain_host(&id, generation).await,
            }
        };
        self.repeat_request(request).await;
    }

    /// Has a coordinator read the saved snapshot or the template of every session.
    pub(crate) async fn verify_snapshots(&self) {
        let committed = self.monitor().get_committed_state();
        let records = committed.list_sessions(None, None, None).filter(|it| !it.is_being_created());
        join_all(records.map(|record| {
            self.repeat_request(async move |client| client.verify_session(record.id()).await)
        }))
        .await;
    }

    async fn repeat_request<T>(&self, request: impl AsyncFn(&Client) -> Result<T, ClientError>) {
        let client = self.create_client(self.operator_runtime());
        while request(&client).await.is_err() {
            self.world().sleep(RETRY_INTERVAL).await;
        }
    }
}
