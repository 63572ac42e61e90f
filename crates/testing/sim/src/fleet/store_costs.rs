//! What the store charges for a transfer of scaled pages.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use sandplane_runtime_sim::{StoreTransfer, TransferCost, World};
use sandplane_snapshot::{EngineConfig, measure_pack_range};
use sandplane_throttle::{RequestKind, StoreProfile};
use sandplane_workload::file::{Content, Workload};

use super::SESSION_PREFIX;

/// A read of up to this many of the workload's bytes stands for the consecutive requests of one
/// connection. Other transfers stand for parallel requests.
pub(super) const MAX_SEQUENTIAL_BYTES: u32 = 128 << 20;
/// Requests of this duration at a prefix's rate pass at once.
const PREFIX_BURST_DURATION: Duration = Duration::from_secs(1);

/// Charges a part of a pack the bytes, connections and latencies of the requests it stands for.
pub(super) struct PackCostModel {
    workload: Workload,
    profile: StoreProfile,
    bytes_per_page: u64,
    rng: ChaCha8Rng,
    world: World,
    /// When each prefix has served its reads and its writes. The additional requests that a
    /// transfer stands for wait until then, where real ones are refused and retried.
    prefix_end_times: [BTreeMap<String, Duration>; 2],
}

impl PackCostModel {
    pub(super) fn new(
        world: &World,
        workload: &Workload,
        profile: &StoreProfile,
        bytes_per_page: u64,
    ) -> Self {
        Self {
            workload: workload.clone(),
            profile: profile.clone(),
            bytes_per_page,
            rng: world.create_rng("pack latencies"),
            world: world.clone(),
            prefix_end_times: Default::default(),
        }
    }

    pub(super) fn compute_cost(&mut self, transfer: &StoreTransfer<'_>) -> TransferCost {
        let StoreTransfer { kind, key, object, ref range } = *transfer;
        let page_count = measure_pack_range(object, range.clone()).unwrap_or(0.0);
        let full_bytes = (page_count * self.bytes_per_page as f64) as u64;
        if full_bytes == 0 {
            return TransferCost::from_bytes(range.len() as u64);
        }
        let ratio = find_content(&self.workload, key).compression_ratio.get();
        let cost = TransferCost::from_bytes((full_bytes as f64 / ratio) as u64);
        let engine = EngineConfig::default();
        // Frames differ in length, so `page_count` is only approximate.
        let request_count = (full_bytes as f64 / f64::from(engine.pack_bytes)).round() as u32;
        if request_count <= 1 {
            return cost;
        }
        let connection_count = match kind {
            RequestKind::Read
                if page_count.round() as u64 * self.bytes_per_page
                    <= MAX_SEQUENTIAL_BYTES.into() =>
            {
                1
            }
            _ => request_count.min(engine.operation_concurrency as u32),
        };

        let profile = &self.profile;
        let (latency, rate, end_times) = match (kind, &mut self.prefix_end_times) {
            (RequestKind::Read, [reads, _]) => {
                (profile.get_latency, profile.prefix_get_rate, reads)
            }
            (RequestKind::Write, [_, writes]) => {
                (profile.put_latency, profile.prefix_put_rate, writes)
            }
        };
        // The store has charged the first round's latency.
        let rounds = 1..request_count.div_ceil(connection_count);
        let mut delay: Duration = rounds.map(|_| latency.sample(&mut self.rng)).sum();
        if let (Some(rate), Some((prefix, _))) = (rate, key.split_once('/')) {
            let (now, end_time) =
                (self.world.now(), end_times.entry(prefix.to_owned()).or_default());
            delay = delay.max(end_time.saturating_sub(now + PREFIX_BURST_DURATION));
            *end_time =
                now.max(*end_time) + Duration::from_secs(request_count.into()) / rate.max(1);
        }
        let connection_count = NonZeroU32::new(connection_count).unwrap_or(NonZeroU32::MIN);
        TransferCost { delay, connection_count, ..cost }
    }
}

/// Returns the stored bytes that `range` of `object`, whose key is `key`, stands for.
pub(super) fn count_full_bytes(
    workload: &Workload,
    bytes_per_page: u64,
    key: &str,
    object: &[u8],
    range: Range<usize>,
) -> u64 {
    let page_count = measure_pack_range(object, range.clone()).unwrap_or(0.0);
    let ratio = find_content(workload, key).compression_ratio.get();
    ((page_count * bytes_per_page as f64 / ratio) as u64).max(range.len() as u64)
}

/// Returns how well the data of the session or template in `key` compresses.
fn find_content(workload: &Workload, key: &str) -> Content {
    let mut segments = key.split('/').skip(2);
    let (kind, name) = (segments.next(), segments.next().and_then(|name| name.rsplit_once('-')));
    let content = match (kind, name) {
        (Some("templates"), Some((family, _))) => {
            workload.templates.iter().find(|it| it.name.as_str() == family).map(|it| it.content)
        }
        (_, Some((SESSION_PREFIX, index))) => {
            let class = index.parse().ok().and_then(|index| workload.find_class(index));
            class.map(|class| class.sandbox.content)
        }
        _ => None,
    };
    content.unwrap_or_default()
}
