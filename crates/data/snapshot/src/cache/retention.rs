//! Telling the cache which files the next restores will read. See `journal/cache-retention.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_lifecycle::{SessionId, SnapshotRef};

use super::ObjectCache;
use super::names::{format_cache_file_name, format_owner_prefix, format_session_prefix};
use crate::format::history::AccessHistory;
use crate::restore::select_predicted_packs;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;

/// A [`Retention::Predicted`] file is evicted at this many times the age of an ordinary one.
const PREDICTED_AGE_FACTOR: u64 = 8;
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

impl Retention {
    pub(super) const ALL: [Self; 3] = [Self::Superseded, Self::Ordinary, Self::Predicted];

    /// Returns a key by which the greatest file is evicted first. `age` counts the cache's uses since the file's.
    pub(super) fn weigh_age(self, age: u64) -> (bool, u64) {
        match self {
            Self::Superseded => (true, age),
            Self::Ordinary => (false, age),
            Self::Predicted => (false, age / PREDICTED_AGE_FACTOR),
        }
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
