//! Reading the page hashes of a pack's index, against which each restored page is checked.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{maybe_done, select, try_join};
use parking_lot::Mutex;
use sandplane_runtime::CpuWork;

use super::reader::PackPages;
use super::requests::Operation;
use crate::RestoreError;
use crate::format::pack::{FrameRead, Pack, decode_index};
use crate::format::{FormatError, Hash, ensure};
use crate::io::{IoClass, Reservation};
use crate::read::ReadTarget;

/// The hash of every page of a pack, in address order.
pub(crate) type PageHashes = Arc<[Hash]>;

/// Keeps a pack's verified hashes for all readers of one decoded manifest.
#[derive(Default)]
pub(crate) struct HashSlot {
    hashes: Mutex<Option<PageHashes>>,
    /// Held during a read of the index. Bulk reads have the second, so that no other waits for them.
    read_locks: [tokio::sync::Mutex<()>; 2],
}

impl HashSlot {
    fn get_hashes(&self) -> Option<PageHashes> {
        self.hashes.lock().clone()
    }

    fn set_hashes(&self, hashes: Vec<Hash>) -> PageHashes {
        self.hashes.lock().insert(hashes.into()).clone()
    }

    /// Frees the hashes. A later reader reads the index again.
    pub(crate) fn clear_hashes(&self) {
        self.hashes.lock().take();
    }
}

fn decode_hashes(expected: &Pack, data: &[u8]) -> Result<Vec<Hash>, FormatError> {
    let (pack, hashes) = decode_index(expected.id, data)?;
    ensure!(pack == *expected, "the index differs from the manifest's description");
    Ok(hashes)
}

/// Returns the decoder of `read`'s range. Without `hashes`, that range must begin with the index.
pub(crate) fn create_page_decoder(
    source: &PackPages,
    read: &FrameRead,
    hashes: Option<PageHashes>,
) -> impl Fn(&[u8]) -> Result<Bytes, FormatError> + use<> {
    let (pack, slot, read) = (source.pack.clone(), source.hash_slot.clone(), read.clone());
    move |data| {
        let hashes = match &hashes {
            Some(hashes) => hashes.clone(),
            None => slot.set_hashes(decode_hashes(&pack, data)?),
        };
        pack.decode_frames(&read, &hashes, data)
    }
}

impl Operation<'_> {
    /// Reads the hashes of `source`'s pack, and does not keep them. `fetched_data` is an earlier read
    /// of the index.
    pub(crate) async fn read_page_hashes(
        &self,
        source: &PackPages,
        fetched_data: Option<Bytes>,
    ) -> Result<Vec<Hash>, RestoreError> {
        let (target, pack) = (self.create_index_target(source), source.pack.clone());
        Ok(self.read_fetched(target, fetched_data, move |data| decode_hashes(&pack, data)).await?.0)
    }

    /// Like [`Self::read_page_hashes`], but returns `None` instead of downloading the index.
    pub(crate) async fn read_cached_page_hashes(&self, source: &PackPages) -> Option<Vec<Hash>> {
        let (target, pack) = (self.create_index_target(source), source.pack.clone());
        let decode = Arc::new(move |data: &[u8]| decode_hashes(&pack, data));
        let download = self.engine.io.downloads.find_range(&target.key, &target.range);
        Some(self.read_local_copy(&target, download, &decode).await?.0)
    }

    /// Returns the kept hashes of `source`'s pack, and first reads them if there are none.
    pub(crate) async fn load_page_hashes(
        &self,
        source: &PackPages,
        fetched_data: Option<Bytes>,
    ) -> Result<PageHashes, RestoreError> {
        let slot = &source.hash_slot;
        if let Some(hashes) = slot.get_hashes() {
            return Ok(hashes);
        }
        let _guard = slot.read_locks[usize::from(self.class.is_bulk())].lock().await;
        match slot.get_hashes() {
            Some(hashes) => Ok(hashes),
            None => Ok(slot.set_hashes(self.read_page_hashes(source, fetched_data).await?)),
        }
    }

    /// Like [`Self::load_page_hashes`], but returns `None` instead of downloading the index.
    pub(crate) async fn load_cached_page_hashes(&self, source: &PackPages) -> Option<PageHashes> {
        match source.hash_slot.get_hashes() {
            None => Some(source.hash_slot.set_hashes(self.read_cached_page_hashes(source).await?)),
            hashes => hashes,
        }
    }

    /// Makes a read of a pack's first frame include the index, if the settings allow it.
    pub(crate) fn extend_to_index(&self, read: FrameRead) -> FrameRead {
        if self.engine.config.prefetches_indexes { read.include_adjacent_index() } else { read }
    }

    /// Like [`Self::read_pages`], but first tries `fetched_data`, an earlier read of the range.
    pub(crate) async fn read_fetched_pages(
        &self,
        source: &PackPages,
        read: &FrameRead,
        mut fetched_data: Option<Bytes>,
    ) -> Result<(Bytes, Reservation), RestoreError> {
        let target = self.create_read_target(source, read);
        let (mut hashes, mut _reservation) = (source.hash_slot.get_hashes(), None);
        if hashes.is_none() && target.range.start > 0 {
            let is_cached =
                self.cache.is_some_and(|it| it.contains_object(&target.key, target.range.end));
            let mut needs_fetch = self.class.is_urgent() && fetched_data.is_none() && !is_cached;
            let mut load = pin!(maybe_done(self.load_page_hashes(source, None)));
            if let Some(peer) = self.peer.as_ref().filter(|_| needs_fetch) {
                // A second round trip to a peer costs less than one to the store.
                select(pin!(peer.wait_for_expectation(&target, false)), load.as_mut()).await;
                needs_fetch = load.as_mut().output_mut().is_none();
            }
            let load = async {
                load.as_mut().await;
                load.take_output().expect("the load has completed")
            };
            // A VM that waits for the range does not wait for a second round trip.
            let fetch = async {
                Ok(if needs_fetch { self.fetch_range_unless_served(&target).await } else { None })
            };
            let (loaded_hashes, fetched) = try_join(load, fetch).await?;
            hashes = Some(loaded_hashes);
            if let Some((data, reservation)) = fetched {
                (fetched_data, _reservation) = (Some(data), reservation);
            }
        }
        self.read_fetched(target, fetched_data, create_page_decoder(source, read, hashes)).await
    }

    /// Requests the unverified bytes of `target` once. They are charged to the budget of compressed
    /// working sets, because the index needs that of the operation's class meanwhile.
    async fn fetch_range(&self, target: &ReadTarget) -> Option<(Bytes, Option<Reservation>)> {
        let length = target.range.end - target.range.start;
        let reservation = self.engine.io.working_set_budget.reserve(self.class, length).await;
        let data = self.get_range(&target.key, target.range.clone()).await.ok()?;
        Some((data, Some(reservation)))
    }

    /// Like [`Self::fetch_range`], but returns `None` once a peer is expected to supply `target` after all.
    async fn fetch_range_unless_served(
        &self,
        target: &ReadTarget,
    ) -> Option<(Bytes, Option<Reservation>)> {
        let Some(peer) = self.peer.as_ref().filter(|_| target.writer.get_session().is_some())
        else {
            return self.fetch_range(target).await;
        };
        let fetch = async {
            let fetched = match self.class == IoClass::WorkingSet {
                true => peer.fetch_from_store(target).await,
                false => None,
            };
            let output = match fetched {
                Some(data) => (data, None),
                None => self.fetch_range(target).await?,
            };
            peer.record_urgent_miss();
            Some(output)
        };
        let expectation = peer.wait_for_expectation(target, true).map(|()| None);
        select(Box::pin(fetch), pin!(expectation)).await.factor_first().0
    }

    fn create_index_target(&self, source: &PackPages) -> ReadTarget {
        let length = u64::from(source.pack.index_length);
        ReadTarget {
            writer: source.writer.clone(),
            key: self.format_pack_key(source),
            range: 0..length,
            output_bytes: length,
            work: CpuWork::Serialize(length),
        }
    }
}
