//! The phases that create sessions, in batches.

use std::ops::Range;
use std::sync::Arc;

use sandplane_lifecycle::{PriorityClass, SessionState, TemplateName};
use sandplane_protocol::api::{CreateSession, DeleteItem, EvictItem};

use super::Load;
use super::answers::create_metadata;
use super::tenants::{BLOCK_LENGTH, list_blocks};
use crate::{LoadError, Measurement, Summary};

impl Load {
    pub(super) async fn populate(
        self: &Arc<Self>,
        template: &Option<TemplateName>,
    ) -> Result<Summary, LoadError> {
        self.tenants.create_all(&self.clients[0]).await?;
        let measurement = Measurement::start(&self.runtime);
        let idle_numbers = self.get_idle_numbers();
        // The idle sessions come first, while the hosts have free slots.
        for numbers in [idle_numbers.clone(), 0..idle_numbers.start] {
            self.run_clients(|load, index| {
                let (measurement, template) = (measurement.clone(), template.clone());
                let blocks = list_blocks(numbers.clone()).skip(index).step_by(load.clients.len());
                async move {
                    for block in blocks {
                        load.create_block(block, &template, &measurement).await?;
                    }
                    Some(())
                }
            })
            .await;
        }
        Ok(measurement.summarize())
    }

    /// Creates the sessions of one tenant, and evicts them if they are to be idle. Returns `None` after a
    /// failure.
    async fn create_block(
        &self,
        numbers: Range<u64>,
        template: &Option<TemplateName>,
        measurement: &Measurement,
    ) -> Option<()> {
        let client = self.get_tenant_client((numbers.start / BLOCK_LENGTH) as usize, numbers.start);
        let create_item = |number| CreateSession {
            template: template.clone(),
            metadata: Some(create_metadata(number)),
            ..CreateSession::new(self.get_session_id(number))
        };
        let (items, started_at) =
            (Vec::from_iter(numbers.clone().map(create_item)), self.runtime.now());
        let mut evictions = Vec::new();
        for (number, result) in numbers.zip(client.create_sessions(&items).await) {
            let result = result.map_err(LoadError::from).and_then(|session| {
                self.check_identity(number, &session)?;
                Ok(session)
            });
            let session = measurement.record(started_at, result)?;
            if session.state == SessionState::Active && self.get_idle_numbers().contains(&number) {
                evictions.push(EvictItem { id: session.id, epoch: session.epoch });
            }
        }
        let results = client.evict_sessions(&evictions).await;
        match results.into_iter().find_map(Result::err) {
            Some(error) => measurement.record(started_at, Err(error)),
            None => Some(()),
        }
    }

    /// Each client creates `batch_length` new sessions and deletes them, in turn. An item has its batch's
    /// latency.
    pub(super) async fn churn_sessions(
        self: &Arc<Self>,
        batch_length: usize,
        priority: PriorityClass,
    ) -> Vec<(&'static str, Summary)> {
        let measurements = [(); 2].map(|()| Measurement::start(&self.runtime));
        self.run_clients(|load, index| {
            let [creates, deletes] = measurements.clone();
            async move {
                let client = load.get_tenant_client(index, index as u64 * BLOCK_LENGTH);
                let create_item = |_| CreateSession {
                    priority: Some(priority),
                    ..CreateSession::new(client.generate_session_id())
                };
                while creates.get_elapsed_time() < load.config.duration {
                    let items = Vec::from_iter((0..batch_length).map(create_item));
                    let (started_at, mut deletions) = (load.runtime.now(), Vec::new());
                    for (item, result) in items.iter().zip(client.create_sessions(&items).await) {
                        let epoch = result.map_err(LoadError::from).and_then(|session| {
                            super::answers::require_binding(&item.id, &session)
                        });
                        if let Some(epoch) = creates.record(started_at, epoch) {
                            deletions.push(DeleteItem { id: item.id.clone(), epoch: Some(epoch) });
                        }
                    }
                    let started_at = load.runtime.now();
                    for result in client.delete_sessions(&deletions).await {
                        deletes.record(started_at, result);
                    }
                    if let Some(DeleteItem { id, .. }) = deletions.pop()
                        && client
                            .get_session(&id)
                            .await
                            .is_ok_and(|it| it.state != SessionState::Dead)
                    {
                        deletes.record(started_at, Err::<(), _>(LoadError::WrongAnswer(id)));
                    }
                }
            }
        })
        .await;
        ["create", "delete"]
            .into_iter()
            .zip(measurements.iter().map(Measurement::summarize))
            .collect()
    }
}
