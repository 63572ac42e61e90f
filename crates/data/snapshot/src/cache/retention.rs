//! Telling the cache which files the next restores will read. See `journal/cache-retention.md`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{SessionId, SnapshotRef};

use super::ObjectCache;
use super::names::{
    PACK_FILE_EXTENSION, format_cache_file_name, format_owner_prefix, format_session_prefix,
};
use crate::SnapshotEngine;
use crate::format::history::AccessHistory;
use crate::restore::select_predicted_packs;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;

/// A [`Retention::Predicted`] file is evicted at this many times the age of an ordinary one.
const PREDICTED_AGE_FACTOR: u32 = 8;
/// A [resident](Rank::is_resident) pack is evicted like an ordinary file of this age. An older session returns
/// too rarely to justify a download before each eviction of a VM.
const RESIDENT_AGE: Duration = Duration::from_secs(1200);
/// Divides that age for a predicted pack, which a migration reads first.
const RESIDENT_PREDICTED_DIVISOR: u32 = 3;
/// A read-back that lasts this long shows that the store cannot replace the evicted resident packs in time.
const SLOW_READ_BACK_TIME: Duration = Duration::from_secs(12);
/// How long resident packs then stay.
const RESIDENT_HOLD_TIME: Duration = Duration::from_secs(60);
/// The scrub keeps this percentage of the capacity free, or filled with unpinned files that are evicted next.
const HEADROOM_PERCENT: u64 = 12;
/// A cache whose next evictions include a session that was saved within this has a shortage, for this long.
const SHORTAGE_DURATION: Duration = Duration::from_secs(300);

/// How long a file stays in a full cache. It is a hint, and a restart resets it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Retention {
    /// A later snapshot has replaced it, or its session has since run on another host, so no restore will
    /// look for it here.
    Superseded,
    #[default]
    Ordinary,
    /// The session's next first answer will probably read it.
    Predicted,
}

/// All that decides a file's position in the order of eviction, except for its last use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub(super) has_durable_pin: bool,
    /// Whether a running VM holds the pack's live pages. No restore then reads it before that VM's eviction,
    /// whose read-back caches it again.
    pub(super) is_resident: bool,
    pub(super) retention: Retention,
}

impl Rank {
    pub(super) fn list_all() -> impl Iterator<Item = Self> {
        let retentions = [Retention::Superseded, Retention::Ordinary, Retention::Predicted];
        let flags = [(false, false), (false, true), (true, false), (true, true)];
        flags.into_iter().flat_map(move |(has_durable_pin, is_resident)| {
            retentions.map(|retention| Self { has_durable_pin, is_resident, retention })
        })
    }

    /// Returns a key by which the greatest file is evicted first. `age` is the time since the file's last use.
    /// With `holds_resident`, a resident pack counts as just used.
    pub(super) fn weigh_age(self, age: Duration, holds_resident: bool) -> (bool, Duration) {
        // The scrub of a pinned pack doubles the downloads that its eviction costs.
        let resident_age = RESIDENT_AGE / (1 + u32::from(self.has_durable_pin));
        match (self.retention, self.is_resident) {
            (Retention::Superseded, _) => (true, age),
            (_, true) if holds_resident => (false, Duration::ZERO),
            (Retention::Ordinary, true) => (false, resident_age),
            (Retention::Predicted, true) => (false, resident_age / RESIDENT_PREDICTED_DIVISOR),
            (Retention::Ordinary, false) => (false, age),
            (Retention::Predicted, false) => (false, age / PREDICTED_AGE_FACTOR),
        }
    }
}

/// The packs of one session that are [resident](Rank::is_resident) until this is dropped.
#[must_use]
pub struct ResidentPacks {
    cache: Arc<ObjectCache>,
    names: Vec<String>,
}

impl ResidentPacks {
    fn set_resident(&self, is_resident: bool) {
        let mut index = self.cache.index.lock();
        self.names.iter().for_each(|name| index.set_resident(name, is_resident));
    }
}

impl Drop for ResidentPacks {
    fn drop(&mut self) {
        self.set_resident(false);
    }
}

impl SnapshotEngine {
    /// Lets the cache evict the present packs of `session`, whose VM holds their pages, before the files of
    /// recently evicted sessions.
    pub fn mark_packs_resident(&self, session: &SessionId) -> Option<ResidentPacks> {
        let cache = self.shared.cache.clone()?;
        let prefix = format_owner_prefix(&self.shared.keys.format_session_prefix(session));
        let mut names = cache.index.lock().list_names(&prefix);
        names.retain(|name| name.ends_with(PACK_FILE_EXTENSION));
        let packs = ResidentPacks { cache, names };
        packs.set_resident(true);
        Some(packs)
    }
}

impl Operation<'_> {
    /// Calls [`ObjectCache::record_snapshot`] for `snapshot`, whose manifest has `packs` and `history`.
    pub(crate) fn record_cached_snapshot(
        &self,
        snapshot: &SnapshotRef,
        packs: &[PackPages],
        history: &AccessHistory,
    ) {
        let Some(cache) = &self.engine.cache else { return };
        let format_key = |pack| self.format_pack_key(pack);
        cache.record_snapshot(
            &self.engine.keys.format_manifest_key(snapshot),
            packs.iter().map(format_key),
            select_predicted_packs(packs, history).into_iter().map(format_key),
        );
    }
}

impl ObjectCache {
    /// Makes the manifest `manifest_key` and the packs of `pack_keys` the most recently used. Those of
    /// `predicted_keys` stay longer than the others, and keep that manifest with them. The owner's other files
    /// become superseded, and are not removed: a fork or the recorded snapshot may need them.
    pub fn record_snapshot(
        &self,
        manifest_key: &str,
        pack_keys: impl Iterator<Item = String>,
        predicted_keys: impl Iterator<Item = String>,
    ) {
        let packs = (pack_keys.map(|key| (key, Retention::Ordinary)))
            .chain(predicted_keys.map(|key| (key, Retention::Predicted)));
        let mut retentions: BTreeMap<_, _> =
            packs.map(|(key, retention)| (format_cache_file_name(&key), retention)).collect();
        let longest = retentions.values().copied().fold(Retention::Ordinary, Retention::max);
        retentions.insert(format_cache_file_name(manifest_key), longest);
        let (now, mut index) = (self.runtime.now(), self.index.lock());
        for name in index.list_names(&format_owner_prefix(manifest_key)) {
            match retentions.get(&name) {
                Some(&retention) => index.record_save(&name, retention, now),
                None => index.set_retention(&name, Retention::Superseded),
            }
        }
        let saved_at = index.find_latest_saved_victim(self.compute_headroom_start());
        if saved_at.is_some_and(|time| now - time < SHORTAGE_DURATION) {
            *self.shortage_end.lock() = now + SHORTAGE_DURATION;
        }
    }

    /// Stops the eviction of resident packs once a read-back has lasted [`SLOW_READ_BACK_TIME`], because it
    /// would lengthen the next ones, and each holds a slot. Run it beside the read-back. It never completes.
    pub(crate) async fn watch_read_back(&self) -> Infallible {
        loop {
            self.runtime.sleep(SLOW_READ_BACK_TIME).await;
            self.index.lock().resident_hold_end = self.runtime.now() + RESIDENT_HOLD_TIME;
        }
    }

    /// Returns whether the cache has lately been too small for the sessions that were saved just before.
    pub fn has_shortage(&self) -> bool {
        self.runtime.now() < *self.shortage_end.lock()
    }

    /// Returns the size above which files count as the next to be evicted.
    pub(super) fn compute_headroom_start(&self) -> u64 {
        self.capacity_bytes - self.capacity_bytes / 100 * HEADROOM_PERCENT
    }

    /// Makes the files of `sessions`, which have since run on other hosts, the first to be evicted. Until
    /// then they can still repair a damaged object.
    pub fn mark_superseded(&self, sessions: &[SessionId]) {
        for session in sessions {
            let mut index = self.index.lock();
            for name in index.list_names(&format_session_prefix(session)) {
                index.set_retention(&name, Retention::Superseded);
            }
        }
    }
}
