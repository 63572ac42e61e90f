//! Keeping one copy of a template in the host's cache, in place of a copy in each VM.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared, WeakShared, select_all};
use parking_lot::Mutex;

use super::source::Template;
use crate::format::pack::FrameRead;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::{ObjectCache, RestoreError};

/// A template stays in the cache only if this many of its size fit there.
const MIN_TEMPLATES_PER_CACHE: u64 = 4;

/// Completes when any pack of a template leaves the cache.
pub(super) type TemplateEviction = Shared<BoxFuture<'static, ()>>;

/// What the cache holds of one template. Its references are weak, so that the cache can tell
/// whether a VM depends on a pack.
#[derive(Default)]
pub(super) struct TemplateCopy {
    /// The eviction signal of each pack that was copied whole, by the pack's index.
    pack_evictions: Mutex<BTreeMap<usize, WeakShared<oneshot::Receiver<()>>>>,
    eviction: Option<WeakShared<BoxFuture<'static, ()>>>,
}

fn upgrade_pending<F: Future<Output: Clone>>(signal: &WeakShared<F>) -> Option<Shared<F>> {
    signal.upgrade().filter(|signal| signal.clone().now_or_never().is_none())
}

impl Operation<'_> {
    /// Copies the packs of `template` that the cache lacks. Returns `None` if it cannot hold them.
    pub(super) async fn cache_template(
        &self,
        template: &Template,
    ) -> Result<Option<TemplateEviction>, RestoreError> {
        let mut copy = template.copy.lock().await;
        if let Some(eviction) = copy.eviction.as_ref().and_then(upgrade_pending) {
            return Ok(Some(eviction));
        }
        let template_bytes: u64 = template.packs.iter().map(|pack| pack.pack.length()).sum();
        let max_bytes = |cache: &ObjectCache| cache.get_capacity_bytes() / MIN_TEMPLATES_PER_CACHE;
        let Some(cache) = self.cache.filter(|it| (1..=max_bytes(it)).contains(&template_bytes))
        else {
            return Ok(None);
        };
        let jobs = (0..template.packs.len())
            .map(|index| self.cache_pack(cache, &copy, &template.packs[index], index));
        let signals: Option<Vec<_>> = self.run_concurrently(jobs).await?.into_iter().collect();
        let eviction = signals.map(|signals| select_all(signals).map(drop).boxed().shared());
        copy.eviction = eviction.as_ref().and_then(Shared::downgrade);
        Ok(eviction)
    }

    async fn cache_pack(
        &self,
        cache: &Arc<ObjectCache>,
        copy: &TemplateCopy,
        source: &PackPages,
        index: usize,
    ) -> Result<Option<Shared<oneshot::Receiver<()>>>, RestoreError> {
        if let Some(signal) = copy.pack_evictions.lock().get(&index).and_then(upgrade_pending) {
            return Ok(Some(signal));
        }
        let read = source.pack.plan_reads(&source.pack.layout.pages, 0).pop();
        let read = read.expect("the frames of a valid pack are one range");
        let is_cached = self.cache_range(cache, source, read).await?;
        let signal = cache.watch_eviction(&self.format_pack_key(source)).filter(|_| is_cached);
        let weak_signal = signal.as_ref().and_then(Shared::downgrade);
        copy.pack_evictions.lock().extend(weak_signal.map(|signal| (index, signal)));
        Ok(signal)
    }

    /// Returns whether the cache holds the verified frames of `read` afterwards.
    async fn cache_range(
        &self,
        cache: &Arc<ObjectCache>,
        source: &PackPages,
        read: FrameRead,
    ) -> Result<bool, RestoreError> {
        let (target, pack) = (self.create_read_target(source, &read), source.pack.clone());
        let (key, offset) = (target.key.clone(), target.range.start);
        let verify = Arc::new(move |data: &[u8]| {
            pack.decode_frames(&read, data).map(|_| Bytes::copy_from_slice(data))
        });
        if self.read_local_copy(&target, None, &verify).await.is_some() {
            return Ok(true);
        }
        // A read through the cache would drop its write if the disk is slow.
        let mut download = Operation::for_class(self.engine, self.class);
        download.cache = None;
        let (data, _reservation) = download.read_verified(target, move |data| verify(data)).await?;
        Ok(cache.store_range(&key, offset, data).await)
    }
}
