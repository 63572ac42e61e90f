//! Requests from one machine to a [`SimStore`].

use std::mem;
use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future;
use rand::RngExt;
use sandplane_runtime::{ObjectBody, ObjectPage, ObjectStore, StoreError};
use sandplane_throttle::{Link, Rejection, RequestKind};

use crate::store::StoreState;
use crate::store_connections::{Connection, ConnectionPool};
use crate::{Machine, ObjectDamage, SimStore, StoreEvent, StoreTransfer, TransferCost};

/// Charged to every request, so that a caller that retries at once does not stop the clock.
const ROUND_TRIP_TIME: Duration = Duration::from_micros(500);

#[derive(Clone)]
pub(crate) struct StoreClient {
    pub(crate) store: SimStore,
    pub(crate) machine: Machine,
    pub(crate) connections: ConnectionPool,
    pub(crate) outbound: Link,
    pub(crate) inbound: Link,
}

impl StoreClient {
    async fn check_reachable(&self, key: &str) -> Result<(), StoreError> {
        if self.store.is_reachable(&self.machine) || self.store.is_unblocked(key) {
            return Ok(());
        }
        Err(self.wait_for_stall().await)
    }

    async fn wait_for_stall(&self) -> StoreError {
        let stall_timeout = self.store.0.config.stall_timeout;
        self.store.0.executor.sleep(stall_timeout).await;
        StoreError::Failed(format!("no data transferred for {stall_timeout:?}"))
    }

    /// Waits until the store has accepted or rejected a request.
    async fn admit(&self, kind: RequestKind, key: &str) -> Result<Connection, StoreError> {
        self.store.0.executor.trace_bytes(key.as_bytes());
        let (connection, connect_delay) = self.connections.take_connection();
        let queue_delay = self.machine.0.network.get_queue_delay(&self.machine);
        self.store.0.executor.sleep(connect_delay + ROUND_TRIP_TIME + queue_delay).await;
        self.check_reachable(key).await?;
        let Err(rejection) = self.store.0.model.admit(kind, key).await else {
            return Ok(connection);
        };
        connection.release();
        Err(match rejection {
            Rejection::Throttled => StoreError::Throttled,
            Rejection::InjectedError => StoreError::Failed(rejection.to_string()),
        })
    }

    fn compute_cost(&self, transfer: &StoreTransfer<'_>) -> TransferCost {
        self.store.0.cost_model.lock()(transfer)
    }

    /// Returns the least time of a GET body with `cost`, if connections are uneven.
    fn draw_body_duration(&self, cost: TransferCost) -> Option<Duration> {
        let max_percent =
            Some(self.store.0.config.connection_slowdown_percent).filter(|it| *it > 0)?;
        let bandwidth = self.store.0.model.get_profile().connection_bandwidth?.0;
        let percent =
            100.0 + f64::from(self.store.0.state.lock().rng.random_range(0..=max_percent));
        let connection_bytes = cost.byte_count / u64::from(cost.connection_count.get());
        Some(Duration::from_secs_f64(connection_bytes as f64 / bandwidth as f64 * percent / 100.0))
    }

    /// Moves a body through both links, and decides whether the request succeeds.
    async fn transfer(
        &self,
        key: &str,
        links: [&Link; 2],
        cost: TransferCost,
    ) -> Result<(), StoreError> {
        if cost.byte_count > 0 {
            let [first, second] =
                links.map(|link| link.transfer_in_parallel(cost.byte_count, cost.connection_count));
            future::join(first, second).await;
        }
        self.check_reachable(key).await?;
        let StoreState { faults, rng, .. } = &mut *self.store.0.state.lock();
        if rng.random_bool(faults.failure_probability) {
            return Err(StoreError::Failed("connection reset".to_owned()));
        }
        Ok(())
    }

    async fn write(&self, writes: Vec<Write>, cost: TransferCost) -> Result<(), StoreError> {
        let Some(key) = writes.first().map(|write| write.key.clone()) else { return Ok(()) };
        if self.store.0.state.lock().denied_writers.contains(&self.machine.0.index) {
            self.admit(RequestKind::Write, &key).await?.release();
            return Err(StoreError::Denied("the key may not write".to_owned()));
        }
        if writes[0].data.is_none()
            && self.store.0.state.lock().denied_deleters.contains(&self.machine.0.index)
        {
            self.admit(RequestKind::Write, &key).await?.release();
            return Err(StoreError::Denied("the key may not delete".to_owned()));
        }
        let min_failing_length = self.store.0.state.lock().min_failing_put_length;
        if writes[0].data.as_ref().zip(min_failing_length).is_some_and(|(it, min)| it.len() >= min)
        {
            self.admit(RequestKind::Write, &key).await?.release();
            return Err(StoreError::Failed("internal error".to_owned()));
        }
        let mut request = WriteRequest { client: self, writes };
        let admission = self.admit(RequestKind::Write, &key).await;
        if matches!(admission, Err(StoreError::Throttled)) {
            request.writes.clear();
        }
        let connection = admission?;
        self.store.0.executor.sleep(cost.delay).await;
        self.transfer(&key, [&self.outbound, self.store.0.model.upload_link()], cost).await?;
        connection.release();
        for write in mem::take(&mut request.writes) {
            write.apply(&self.store, &self.machine, false)?;
        }
        Ok(())
    }

    async fn upload(&self, key: &str, data: Bytes, is_conditional: bool) -> Result<(), StoreError> {
        self.store.notify_listener(&self.machine, key, StoreEvent::PutStarted);
        let _guard = PutGuard(self, key);
        self.store.0.executor.trace_bytes(&data);
        let (kind, range) = (RequestKind::Write, 0..data.len());
        let cost = self.compute_cost(&StoreTransfer { kind, key, object: &data, range });
        self.write(vec![Write { key: key.to_owned(), data: Some(data), is_conditional }], cost)
            .await
    }

    fn damage_read(&self, mut data: Bytes, is_ranged: bool) -> Bytes {
        let StoreState { faults, rng, corrupt_readers, .. } = &mut *self.store.0.state.lock();
        if is_ranged && corrupt_readers.contains(&self.machine.0.index) {
            data = ObjectDamage::InvertedByte(0).apply(data).unwrap_or_default();
        }
        if !data.is_empty() && rng.random_bool(faults.corrupt_probability) {
            let mut copy = data.to_vec();
            copy[rng.random_range(0..data.len())] ^= 1 << rng.random_range(0..8);
            data = copy.into();
        }
        if !data.is_empty() && rng.random_bool(faults.truncate_probability) {
            data.truncate(rng.random_range(0..data.len()));
        }
        data
    }
}

/// A PUT, or without `data` the deletion of one key.
struct Write {
    key: String,
    data: Option<Bytes>,
    /// Whether it applies only while `key` has no object.
    is_conditional: bool,
}

impl Write {
    fn apply(self, store: &SimStore, machine: &Machine, is_late: bool) -> Result<(), StoreError> {
        if self.is_conditional && store.get_object(&self.key).is_some() {
            return Err(StoreError::AlreadyExists);
        }
        let event = match self.data {
            Some(data) => match store.insert_object(&self.key, data.clone()) {
                Some(previous) if previous != data => StoreEvent::Overwritten,
                _ => StoreEvent::Stored { is_late },
            },
            None if store.remove_object(&self.key).is_some() => StoreEvent::Deleted { is_late },
            None => return Ok(()),
        };
        store.notify_listener(machine, &self.key, event);
        Ok(())
    }
}

/// Writes that have not been applied. When their request fails or is cancelled, they may be later.
struct WriteRequest<'a> {
    client: &'a StoreClient,
    writes: Vec<Write>,
}

impl Drop for WriteRequest<'_> {
    fn drop(&mut self) {
        let StoreClient { store, machine, .. } = self.client;
        let StoreState { faults, rng, .. } = &mut *store.0.state.lock();
        for write in self.writes.drain(..) {
            if rng.random_bool(faults.late_probability) {
                let fraction: f64 = rng.random();
                let delay = faults.max_late_delay.mul_f64(fraction * fraction * fraction);
                let (late_store, machine) = (store.clone(), machine.clone());
                store
                    .0
                    .executor
                    .call_after(delay, move || drop(write.apply(&late_store, &machine, true)));
            }
        }
    }
}

/// Reports the end of a PUT, also of a cancelled one.
struct PutGuard<'a>(&'a StoreClient, &'a str);

impl Drop for PutGuard<'_> {
    fn drop(&mut self) {
        self.0.store.notify_listener(&self.0.machine, self.1, StoreEvent::PutEnded);
    }
}

#[async_trait]
impl ObjectStore for StoreClient {
    async fn put(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        self.upload(key, data, false).await
    }

    async fn create(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        let (has_conflict, is_reply_lost, is_conditional) = {
            let StoreState { faults, rng, is_condition_ignored, .. } =
                &mut *self.store.0.state.lock();
            let has_conflict = rng.random_bool(faults.conflict_probability);
            (has_conflict, rng.random_bool(faults.lost_reply_probability), !*is_condition_ignored)
        };
        if has_conflict {
            self.admit(RequestKind::Write, key).await?.release();
            return Err(StoreError::Failed("HTTP status 409 Conflict".to_owned()));
        }
        let result = self.upload(key, data, is_conditional).await;
        if is_reply_lost { Err(self.wait_for_stall().await) } else { result }
    }

    async fn start_get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<ObjectBody, StoreError> {
        let is_ranged = range.is_some();
        let record_failure = move |client: &Self| {
            if is_ranged {
                client.store.0.state.lock().failed_readers.insert(client.machine.name().to_owned());
            }
        };
        let connection =
            self.admit(RequestKind::Read, key).await.inspect_err(|_| record_failure(self))?;
        if self.store.get_damage(key).is_some() {
            record_failure(self);
        }
        self.store.record_read_if_damaged(&self.machine, key);
        let (object, range) = match self.store.find_range(key, range, self.store.get_damage(key)) {
            Ok(found) => found,
            Err(error) => {
                record_failure(self);
                connection.release();
                return Err(error);
            }
        };
        let (kind, data) = (RequestKind::Read, object.slice(range.clone()));
        let cost = self.compute_cost(&StoreTransfer { kind, key, object: &object, range });
        self.store.0.executor.sleep(cost.delay).await;
        let (client, key) = (self.clone(), key.to_owned());
        Ok(Box::pin(async move {
            let transfer = client.transfer(
                &key,
                [&client.inbound, client.store.0.model.download_link()],
                cost,
            );
            let result = match client.draw_body_duration(cost) {
                Some(time) => future::join(transfer, client.store.0.executor.sleep(time)).await.0,
                None => transfer.await,
            };
            result.inspect_err(|_| record_failure(&client))?;
            client.store.record_read_if_damaged(&client.machine, &key);
            connection.release();
            let result = client.damage_read(data.clone(), is_ranged);
            if (result.as_ptr(), result.len()) != (data.as_ptr(), data.len()) {
                record_failure(&client);
            }
            Ok(result)
        }))
    }

    async fn list(&self, prefix: &str, token: Option<String>) -> Result<ObjectPage, StoreError> {
        let connection = self.admit(RequestKind::Read, prefix).await?;
        let page = self.store.list_page(prefix, token);
        self.transfer(
            prefix,
            [&self.inbound, self.store.0.model.download_link()],
            TransferCost::from_bytes(0),
        )
        .await?;
        connection.release();
        Ok(page)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let writes = keys
            .iter()
            .map(|key| Write { key: key.clone(), data: None, is_conditional: false })
            .collect();
        self.write(writes, TransferCost::from_bytes(0)).await
    }
}
