//! Hedged reads: an urgent read whose first byte is late is sent again, and only the body of the
//! first response is transferred.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use sandplane_runtime::{HedgeConfig, HedgePolicy, HedgedCall, ObjectBody, StoreError};
use sandplane_testpoint::record_coverage;

use crate::engine::Shared;
use crate::io::{IoClass, ReadSample};
use crate::store::requests::Operation;

/// The slower request of a read below this fraction of `range_bytes` completes, which keeps its
/// connection open. A longer body costs more than the handshake of a new connection.
const DRAINED_RANGE_DIVISOR: u64 = 16;

/// The hedging state of one engine.
pub(crate) struct ReadHedging {
    pub(super) first_byte: HedgePolicy,
    /// For a connection that fails silently after the first byte.
    body: HedgePolicy,
}

impl ReadHedging {
    pub(crate) fn new(hedge_percent: u32) -> Self {
        let defaults = HedgeConfig {
            max_open_attempts: 2,
            replaces_attempts: false,
            repeat_delay: Duration::MAX,
            ..HedgeConfig::default()
        };
        let first_byte = HedgeConfig {
            // A fifth of the budget remains for bursts of slow reads.
            latency_percentile: 100 - hedge_percent.min(100) * 4 / 5,
            latency_factor: 1,
            min_delay: Duration::from_millis(5),
            max_delay: Duration::from_millis(if hedge_percent < 100 { 200 } else { 0 }),
            budget_percent: hedge_percent,
            ..defaults
        };
        let body = HedgeConfig {
            latency_factor: 4,
            min_delay: Duration::from_millis(250),
            max_delay: Duration::from_secs(5),
            budget_percent: hedge_percent.min(2),
            ..defaults
        };
        Self { first_byte: HedgePolicy::new(first_byte), body: HedgePolicy::new(body) }
    }
}

impl Operation<'_> {
    /// Reads `range` with one request, or with more if the read is urgent and slow.
    pub(crate) async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
    ) -> Result<Bytes, StoreError> {
        let data = if self.class.is_urgent() {
            self.send(self.send_hedged_get(key, range).boxed()).await?
        } else {
            self.send(self.send_get(key, range)).await?
        };
        self.engine.stats.lock().downloaded_bytes += data.len() as u64;
        Ok(data)
    }

    async fn send_hedged_get(&self, key: &str, range: Range<u64>) -> Result<Bytes, StoreError> {
        let Shared { runtime, store, io, hedging, .. } = self.engine;
        let _guard =
            (self.class == IoClass::WorkingSet).then(|| io.window.start_working_set_read());
        let started_at = runtime.now();
        let mut body = Some(self.wait_for_first_byte(key, &range).await?);
        let first_byte_at = runtime.now();
        let mut call = HedgedCall::new(runtime, &hedging.body, 1);
        let start_attempt = |_| match body.take() {
            Some(body) => body,
            None => {
                self.count_hedge();
                store.get(key, Some(range.clone()))
            }
        };
        let data = match call.wait_for_result(start_attempt).await.1 {
            Err(error) => call.wait_for_open_attempt().await.map_or(Err(error), |(_, it)| it),
            data => data,
        }?;
        let (length, ended_at) = (data.len() as u64, runtime.now());
        io.window
            .record_read(self.class, ReadSample { length, started_at, first_byte_at, ended_at });
        Ok(data)
    }

    async fn wait_for_first_byte(
        &self,
        key: &str,
        range: &Range<u64>,
    ) -> Result<ObjectBody, StoreError> {
        let Shared { runtime, store, config, hedging, .. } = self.engine;
        let (started_at, mut is_hedge) = (runtime.now(), false);
        let mut call = HedgedCall::new(runtime, &hedging.first_byte, 1);
        let start_attempt = |_| {
            if std::mem::replace(&mut is_hedge, true) {
                self.count_hedge();
            }
            let (store, key, range) = (store.clone(), key.to_owned(), range.clone());
            async move { store.start_get(&key, Some(range)).await }
        };
        let mut result = call.wait_for_result(start_attempt).await.1;
        while let Err(error) = &result {
            self.record_read_error(error, started_at);
            let Some((_, other_result)) = call.wait_for_open_attempt().await else { break };
            result = other_result;
        }
        if range.end - range.start <= u64::from(config.range_bytes) / DRAINED_RANGE_DIVISOR {
            for request in call.into_open_attempts() {
                runtime.spawn_detached(async { request.await?.await }.map(drop));
            }
        }
        result
    }

    fn count_hedge(&self) {
        record_coverage("snapshot_read_hedged");
        let mut stats = self.engine.stats.lock();
        stats.requests += 1;
        stats.hedged_reads += 1;
    }
}
