//! The files that the cache keeps, by name and by last use.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use sandplane_lifecycle::SessionId;
use sandplane_testpoint::record_coverage;

use super::names::{format_session_prefix, parse_file_owner};

/// Completes when a file leaves the index.
pub(crate) type EvictionSignal = Shared<oneshot::Receiver<()>>;

#[derive(Default)]
struct Entry {
    /// The file's length, which is at least the disk space that it occupies.
    length: u64,
    use_number: u64,
    /// Created on demand. Dropping the sender completes the signal.
    eviction: Option<(oneshot::Sender<()>, EvictionSignal)>,
    /// The tokens of the [`CachePin`](super::CachePin)s that were taken on the file.
    pins: Vec<Weak<()>>,
}

impl Entry {
    fn is_pinned(&self) -> bool {
        self.pins.iter().any(|pin| pin.strong_count() > 0)
    }

    /// Returns whether a caller holds the entry's eviction signal.
    fn is_watched(&self) -> bool {
        self.eviction.as_ref().is_some_and(|(_, signal)| signal.strong_count() > Some(1))
    }
}

#[derive(Default)]
pub(super) struct Index {
    entries: BTreeMap<String, Entry>,
    names_by_use: BTreeMap<u64, String>,
    use_count: u64,
    total_bytes: u64,
}

impl Index {
    pub(super) fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// Returns whether the file `name` has at least `min_length` bytes.
    pub(super) fn contains_file(&self, name: &str, min_length: u64) -> bool {
        self.entries.get(name).is_some_and(|entry| entry.length >= min_length)
    }

    /// Returns the sessions that have files, with one lookup for each.
    pub(super) fn list_sessions(&self) -> Vec<SessionId> {
        let find_session =
            |start: String| parse_file_owner(self.entries.range(start..).next()?.0)?.session;
        // `~` sorts after every cluster hash.
        let find_next = |previous: &SessionId| find_session(format_session_prefix(previous) + "~");
        std::iter::successors(find_session(String::new()), find_next).collect()
    }

    /// Makes the file `name` the most recently used, with at least `min_length` bytes.
    pub(super) fn record_use(&mut self, name: &str, min_length: u64) {
        let entry = self.entries.entry(name.to_owned()).or_default();
        self.names_by_use.remove(&entry.use_number);
        self.use_count += 1;
        self.total_bytes += min_length.saturating_sub(entry.length);
        entry.length = entry.length.max(min_length);
        entry.use_number = self.use_count;
        self.names_by_use.insert(self.use_count, name.to_owned());
    }

    pub(super) fn watch_eviction(&mut self, name: &str) -> Option<EvictionSignal> {
        let (_, signal) = self.entries.get_mut(name)?.eviction.get_or_insert_with(|| {
            let (sender, receiver) = oneshot::channel();
            (sender, receiver.shared())
        });
        Some(signal.clone())
    }

    /// Pins the entries whose names start with `prefix`, for as long as `token` exists.
    pub(super) fn pin_entries(&mut self, prefix: &str, token: &Arc<()>) {
        let entries = self.entries.range_mut(prefix.to_owned()..);
        for (_, entry) in entries.take_while(|(name, _)| name.starts_with(prefix)) {
            entry.pins.retain(|pin| pin.strong_count() > 0);
            entry.pins.push(Arc::downgrade(token));
        }
    }

    pub(super) fn is_pinned(&self, name: &str) -> bool {
        self.entries.get(name).is_some_and(Entry::is_pinned)
    }

    pub(super) fn remove_entry(&mut self, name: &str) {
        let Some(entry) = self.entries.remove(name) else { return };
        self.names_by_use.remove(&entry.use_number);
        self.total_bytes -= entry.length;
    }

    /// Removes the entries whose names start with `prefix` and satisfy `is_removed(name, is_pinned)`,
    /// and returns their names.
    pub(super) fn remove_entries(
        &mut self,
        prefix: &str,
        is_removed: impl Fn(&str, bool) -> bool,
    ) -> Vec<String> {
        let names = self.entries.range(prefix.to_owned()..).map(|(name, _)| name);
        let names = names.take_while(|name| name.starts_with(prefix));
        let names: Vec<_> =
            names.filter(|name| is_removed(name, self.is_pinned(name))).cloned().collect();
        names.iter().for_each(|name| self.remove_entry(name));
        names
    }

    /// Removes the least recently used entries until `capacity_bytes` is met, watched ones last,
    /// and returns their names. Pinned entries stay.
    pub(super) fn evict_entries(&mut self, capacity_bytes: u64) -> Vec<String> {
        let entries = self.names_by_use.values().map(|name| (name, &self.entries[name]));
        let entries = entries.filter(|(_, entry)| !entry.is_pinned());
        let unwatched_entries = entries.clone().filter(|(_, entry)| !entry.is_watched());
        let mut candidates =
            unwatched_entries.chain(entries.filter(|(_, entry)| entry.is_watched()));
        let (mut names, mut remaining_bytes) = (Vec::new(), self.total_bytes);
        while remaining_bytes > capacity_bytes
            && let Some((name, entry)) = candidates.next()
        {
            record_coverage("cache_file_evicted");
            remaining_bytes -= entry.length;
            names.push(name.clone());
        }
        names.iter().for_each(|name| self.remove_entry(name));
        names
    }
}
