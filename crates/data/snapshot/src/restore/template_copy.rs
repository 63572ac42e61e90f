//! Keeping one copy of a template in the host's cache, in place of a copy in each VM.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use sandplane_testpoint::is_bug_planted;

use super::source::Template;
use crate::cache::EvictionSignal;
use crate::format::pack::FrameRead;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::{ObjectCache, RestoreError};

/// What the cache holds of one template.
#[derive(Default)]
pub(super) struct TemplateCopy {
    /// Held while a loader copies the packs.
    copy_lock: tokio::sync::Mutex<()>,
    /// The signal of each pack that was copied whole, by the pack's index. The cache evicts a pack
    /// last while its signal exists.
    pack_evictions: Mutex<BTreeMap<usize, EvictionSignal>>,
}

impl TemplateCopy {
    /// Lets the cache evict the packs like any other file.
    pub(super) fn release_packs(&self) {
        self.pack_evictions.lock().clear();
    }

    fn contains_pack(&self, index: usize) -> bool {
        let evictions = self.pack_evictions.lock();
        evictions.get(&index).is_some_and(|signal| signal.clone().now_or_never().is_none())
    }
}

impl Operation<'_> {
    /// Copies the packs of `template` that the cache lacks, for as long as the template is admitted.
    pub(super) async fn cache_template(&self, template: &Template) -> Result<(), RestoreError> {
        let Some(cache) = self.cache else { return Ok(()) };
        let _guard = template.copy.copy_lock.lock().await;
        let cache_bytes = cache.get_capacity_bytes();
        if !self.engine.templates.lock().admit_template(&template.snapshot, cache_bytes) {
            return Ok(());
        }
        if !(0..template.packs.len()).all(|index| template.copy.contains_pack(index))
            && !is_bug_planted("r30_pins_displace_template_copy")
        {
            // Beside too many pins, the copy would evict its own packs.
            let is_pinned =
                |it: &&PackPages| cache.get_pin_state(&self.format_pack_key(it)).is_some();
            let pinned_bytes =
                template.packs.iter().filter(is_pinned).map(|it| it.pack.length()).sum();
            let admitted_bytes = self.engine.templates.lock().count_admitted_bytes();
            cache.make_room_beside_pins(admitted_bytes.saturating_sub(pinned_bytes)).await;
        }
        let jobs = (0..template.packs.len()).map(|index| self.cache_pack(cache, template, index));
        self.run_concurrently(jobs).await.map(drop)
    }

    async fn cache_pack(
        &self,
        cache: &Arc<ObjectCache>,
        template: &Template,
        index: usize,
    ) -> Result<(), RestoreError> {
        let (templates, source) = (&self.engine.templates, &template.packs[index]);
        if template.copy.contains_pack(index) || !templates.lock().is_admitted(&template.snapshot) {
            return Ok(());
        }
        let read = source.pack.plan_reads(&source.pack.layout.pages, 0).pop();
        let read = read.expect("the frames of a valid pack are one range");
        let is_cached = self.cache_range(cache, source, read).await?;
        let mut templates = templates.lock();
        match cache.watch_eviction(&self.format_pack_key(source)) {
            Some(signal) if is_cached && templates.is_admitted(&template.snapshot) => {
                template.copy.pack_evictions.lock().insert(index, signal);
            }
            _ => templates.revoke_admission(&template.snapshot),
        }
        Ok(())
    }

    /// Returns whether the cache holds the verified frames of `read` afterwards.
    async fn cache_range(
        &self,
        cache: &Arc<ObjectCache>,
        source: &PackPages,
        read: FrameRead,
    ) -> Result<bool, RestoreError> {
        let hashes = self.load_page_hashes(source, None).await?;
        let (target, pack) = (self.create_read_target(source, &read), source.pack.clone());
        let (key, offset) = (target.key.clone(), target.range.start);
        let verify = Arc::new(move |data: &[u8]| {
            pack.decode_frames(&read, &hashes, data).map(|_| Bytes::copy_from_slice(data))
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
