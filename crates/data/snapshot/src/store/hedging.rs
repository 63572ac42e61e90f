//! Hedged reads: a read that is slower than most is sent again, and the first answer is used.

use std::collections::VecDeque;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use sandplane_runtime::StoreError;
use sandplane_testpoint::record_coverage;

use crate::store::requests::Operation;

const MAX_SAMPLE_COUNT: usize = 256;
/// With fewer samples than this the delay is [`INITIAL_DELAY`].
const MIN_SAMPLE_COUNT: usize = 32;
const INITIAL_DELAY: Duration = Duration::from_millis(60);
/// The cost of one hedged request. Each read earns `hedge_percent` credits.
const REQUEST_CREDITS: u32 = 100;
const MAX_CREDITS: u32 = 32 * REQUEST_CREDITS;

/// The recent latencies and the remaining hedging budget of one engine.
#[derive(Default)]
pub(crate) struct HedgePolicy {
    latencies: VecDeque<Duration>,
    spent_credits: u32,
}

impl HedgePolicy {
    /// Credits a new read and returns its hedging delay. In a steady state half of the budget is
    /// used, which leaves the other half for bursts of slow reads.
    fn start_read(&mut self, hedge_percent: u32) -> Duration {
        self.spent_credits = self.spent_credits.saturating_sub(hedge_percent);
        if self.latencies.len() < MIN_SAMPLE_COUNT {
            return INITIAL_DELAY;
        }
        let mut latencies = Vec::from(self.latencies.clone());
        let slower_count = latencies.len() * hedge_percent.min(100) as usize / 200;
        let index = latencies.len() - 1 - slower_count;
        *latencies.select_nth_unstable(index).1
    }

    fn take_credits(&mut self) -> bool {
        let is_affordable = self.spent_credits + REQUEST_CREDITS <= MAX_CREDITS;
        self.spent_credits += if is_affordable { REQUEST_CREDITS } else { 0 };
        is_affordable
    }

    fn record_latency(&mut self, latency: Duration) {
        if self.latencies.len() == MAX_SAMPLE_COUNT {
            self.latencies.pop_front();
        }
        self.latencies.push_back(latency);
    }
}

impl Operation<'_> {
    /// Reads `range` with one request, or with two if the read is urgent, small and slow.
    pub(crate) async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
    ) -> Result<Bytes, StoreError> {
        let (engine, config) = (self.engine, &self.engine.config);
        let send_request = || async {
            let data = self.send(self.send_get(key, range.clone())).await?;
            engine.stats.lock().downloaded_bytes += data.len() as u64;
            Ok(data)
        };
        let is_small = range.end - range.start <= 2 * u64::from(config.range_bytes);
        if !self.class.is_urgent() || !is_small || config.hedge_percent == 0 {
            return send_request().await;
        }
        let started_at = engine.runtime.now();
        let delay = engine.hedge_policy.lock().start_read(config.hedge_percent);
        let result = match select(pin!(send_request()), engine.runtime.sleep(delay)).await {
            Either::Left((result, _)) => result,
            Either::Right((_, first)) if !engine.hedge_policy.lock().take_credits() => first.await,
            Either::Right((_, first)) => {
                record_coverage("snapshot_read_hedged");
                engine.stats.lock().hedged_reads += 1;
                match select(first, pin!(send_request())).await.factor_first() {
                    (Err(_), other) => other.await,
                    (result, _) => result,
                }
            }
        };
        if result.is_ok() {
            engine.hedge_policy.lock().record_latency(engine.runtime.now() - started_at);
        }
        result
    }
}
