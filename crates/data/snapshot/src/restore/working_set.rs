//! Loading the working set. The reads of its packs are sent before the manifest says what they contain.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{Shared as SharedFuture, join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use sandplane_lifecycle::{SnapshotOrigin, SnapshotRef};
use sandplane_runtime::Task;
use sandplane_testpoint::buggify;

use super::loader::PageLoader;
use crate::RestoreError;
use crate::engine::Shared;
use crate::format::address::split_batches;
use crate::format::pack::FrameRead;
use crate::io::{INSTALL_TIMEOUT, IoClass};
use crate::store::reader::PackPages;
use crate::store::requests::Operation;

/// Limit on the tasks that install one working set. Small reads, indexes and copies run in those tasks, so
/// a single one would use one core for a scattered working set.
const MAX_TASKS: usize = 8;
const MIN_TASK_BATCHES: usize = 4;

struct RangeFetch {
    key: String,
    range: Range<u64>,
    /// The unverified bytes, or `None` if the request failed.
    data: SharedFuture<Task<Option<Bytes>>>,
}

/// Requests in flight or answered. Dropping it cancels them and frees their buffers.
#[derive(Default)]
pub(crate) struct WorkingSetFetch {
    /// The ranges of one pack are consecutive and ascending.
    ranges: Vec<RangeFetch>,
    /// Holds the buffers' reservation until the VM has had [`INSTALL_TIMEOUT`] to accept them.
    _reservation_holder: Option<Task<()>>,
}

impl WorkingSetFetch {
    /// Requests the working-set packs that are not cached, at most `max_requests` ranges.
    pub(super) fn start(engine: &Arc<Shared>, snapshot: &SnapshotRef) -> Self {
        let SnapshotOrigin::Session { session, .. } = &snapshot.origin else {
            return Self::default();
        };
        let mut ranges = Vec::new();
        for location in &snapshot.manifest.working_set {
            let writer = SnapshotOrigin::Session { session: session.clone(), id: location.writer };
            let key = engine.keys.format_pack_key(&writer, &location.id);
            let (start, end) = (u64::from(location.start), u64::from(location.end));
            if engine.cache.as_ref().is_some_and(|cache| cache.contains_object(&key, end)) {
                continue;
            }
            let start = if engine.config.prefetches_indexes { 0 } else { start };
            ranges.extend((start > 0).then(|| (key.clone(), 0..start)));
            let length = end.saturating_sub(start);
            let count = length.div_ceil(engine.config.range_bytes.max(1).into());
            let get_offset = |index| start + length * index / count;
            let create_range = |index| (key.clone(), get_offset(index)..get_offset(index + 1));
            let free_count = (engine.config.max_requests as usize).saturating_sub(ranges.len());
            ranges.extend((0..count).map(create_range).take(free_count));
        }
        if ranges.is_empty() {
            return Self::default();
        }
        let total_bytes = ranges.iter().map(|(_, range)| range.end - range.start).sum();
        let reserve_buffer = {
            let engine = engine.clone();
            async move {
                Arc::new(
                    engine.io.working_set_budget.reserve(IoClass::WorkingSet, total_bytes).await,
                )
            }
        };
        let reservation = engine.runtime.spawn(reserve_buffer).shared();
        let start_range = |(key, range): (String, Range<u64>)| {
            let fetch = {
                let (engine, reservation) = (engine.clone(), reservation.clone());
                let (key, range) = (key.clone(), range.clone());
                async move {
                    reservation.await;
                    let length = range.end - range.start;
                    let result = Operation::for_class(&engine, IoClass::WorkingSet)
                        .get_range(&key, range)
                        .await;
                    result.ok().filter(|data| data.len() as u64 == length)
                }
            };
            RangeFetch { key, range, data: engine.runtime.spawn(fetch).shared() }
        };
        let ranges: Vec<_> = ranges.into_iter().map(start_range).collect();
        let arrivals = join_all(ranges.iter().map(|fetch| fetch.data.clone().map(drop)));
        let runtime = engine.runtime.clone();
        let hold_reservation = async move {
            let _reservation = reservation.await;
            arrivals.await;
            runtime.sleep(INSTALL_TIMEOUT).await;
        };
        Self { ranges, _reservation_holder: Some(engine.runtime.spawn(hold_reservation)) }
    }

    /// Returns the unverified bytes of `range` of the object `key`, if they were all fetched.
    pub(crate) async fn get_bytes(&self, key: &str, range: &Range<u64>) -> Option<Bytes> {
        let mut parts = Vec::new();
        let mut offset = range.start;
        for fetch in self.ranges.iter().filter(|fetch| fetch.key == key) {
            if offset < range.end && fetch.range.contains(&offset) {
                let end = range.end.min(fetch.range.end);
                let part =
                    (offset - fetch.range.start) as usize..(end - fetch.range.start) as usize;
                parts.push(fetch.data.clone().await?.slice(part));
                offset = end;
            }
        }
        (offset == range.end).then(|| match parts.len() {
            1 => parts.remove(0),
            _ => parts.concat().into(),
        })
    }
}

impl PageLoader {
    /// Returns the working-set packs, and the pages of the working set that are in other packs. The
    /// background load leaves them to [`Self::load_working_set`].
    pub(super) fn claim_working_set(&mut self) -> Vec<PackPages> {
        let source = &self.source;
        let select_pages = |pack: &PackPages| match pack.is_working_set {
            true => Some(pack.clone()),
            false => pack.select_pages(&source.working_set),
        };
        let mut packs: Vec<_> = source.own_packs.iter().filter_map(select_pages).collect();
        packs.extend(source.select_template_packs(&source.working_set));
        if buggify("working_set_skipped") {
            packs.clear();
        }
        packs.iter().for_each(|pack| self.claimed_pages |= &pack.pages);
        packs
    }

    /// Installs `packs`, the result of [`Self::claim_working_set`].
    pub(super) async fn load_working_set(
        self: &Arc<Self>,
        packs: Vec<PackPages>,
        fetch: WorkingSetFetch,
    ) -> Result<(), RestoreError> {
        let fetch = Arc::new(fetch);
        let batch_size = (self.engine.config.urgent_batch_bytes / self.geometry.page_bytes).max(1);
        let split_pack = |pack: PackPages| {
            split_batches(pack.pages.clone(), batch_size)
                .map(move |pages| PackPages { pages, ..pack.clone() })
        };
        let batches: Vec<_> = packs.into_iter().flat_map(split_pack).collect();
        let max_requests = self.engine.config.max_requests.max(1) as usize;
        let task_count = (batches.len().div_ceil(MIN_TASK_BATCHES))
            .min(self.engine.runtime.get_core_count())
            .min(max_requests)
            .clamp(1, MAX_TASKS);
        let start_task = |index| {
            let batches: Vec<_> = batches.iter().skip(index).step_by(task_count).cloned().collect();
            let (loader, fetch) = (self.clone(), fetch.clone());
            self.engine.runtime.spawn(async move {
                loader.install_batches(&batches, &fetch, max_requests / task_count).await
            })
        };
        // Downloads arrive more slowly than one task installs them.
        match task_count > 1 && fetch.ranges.is_empty() {
            true => drop(try_join_all((0..task_count).map(start_task)).await?),
            false => self.install_batches(&batches, &fetch, max_requests).await?,
        }
        self.peer.iter().for_each(|peer| peer.cancel_store_fetch());
        self.working_set_end.set();
        Ok(())
    }

    async fn install_batches(
        &self,
        batches: &[PackPages],
        fetch: &WorkingSetFetch,
        concurrency: usize,
    ) -> Result<(), RestoreError> {
        let operation = self.create_operation(IoClass::WorkingSet);
        let load_range = |(pack, read): (_, FrameRead)| {
            let operation = &operation;
            async move {
                let key = operation.format_pack_key(pack);
                if let Some(index) =
                    fetch.get_bytes(&key, &(0..pack.pack.index_length.into())).await
                {
                    operation.load_page_hashes(pack, Some(index)).await?;
                }
                let fetched_data = fetch.get_bytes(&key, &read.byte_range).await;
                self.load_range(operation, pack, &read, fetched_data).await
            }
        };
        let jobs = stream::iter(operation.plan_reads(batches).map(load_range));
        jobs.buffer_unordered(concurrency).try_collect::<()>().boxed().await
    }
}
