//! The files that the cache keeps, by name and by last use.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use sandplane_runtime::Instant;
use sandplane_testpoint::record_coverage;

use super::durable_pins::{DurablePin, FileVersion};
use super::retention::Retention;
use super::scan::Scan;
use crate::scrub::ReleasePermit;

/// Completes when a file leaves the index.
pub(crate) type EvictionSignal = Shared<oneshot::Receiver<()>>;

/// Whether a file has a durable pin, its retention, and the number of its last use.
type UseKey = (bool, Retention, u64);

#[derive(Default)]
struct Entry {
    /// The file's length, which is at least the disk space that it occupies.
    length: u64,
    use_number: u64,
    retention: Retention,
    has_durable_pin: bool,
    /// When this agent last saved a snapshot that needs the file.
    saved_at: Option<Instant>,
    /// Differs after each write, and in each new entry of the same name.
    change_number: u64,
    /// Created on demand. Dropping the sender completes the signal.
    eviction: Option<(oneshot::Sender<()>, EvictionSignal)>,
    /// The tokens of the [`CachePin`](super::CachePin)s that were taken on the file.
    pins: Vec<Weak<()>>,
}

impl Entry {
    fn get_use_key(&self) -> UseKey {
        (self.has_durable_pin, self.retention, self.use_number)
    }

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
    /// Has the entries with a durable pin in ranges of their own, so that eviction need not skip them.
    names_by_use: BTreeMap<UseKey, String>,
    durable_pins: BTreeMap<String, DurablePin>,
    pinned_bytes: u64,
    /// The number of writes in progress to each file that has any.
    write_counts: BTreeMap<String, usize>,
    use_count: u64,
    total_bytes: u64,
    /// No unread file has an entry.
    pub(super) scan: Scan,
}

impl Index {
    pub(super) fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// Returns whether the file `name` has at least `min_length` bytes.
    pub(super) fn contains_file(&self, name: &str, min_length: u64) -> bool {
        self.entries.get(name).is_some_and(|entry| entry.length >= min_length)
    }

    /// Returns the name of one file of each session of each cluster, with one lookup for each.
    pub(super) fn list_first_session_names(&self) -> impl Iterator<Item = &String> {
        let find_name = |start: String| Some(self.entries.range(start..).next()?.0);
        // `~` sorts after every hash of a key.
        let find_next = move |name: &&String| find_name(format!("{}@~", name.rsplit_once('@')?.0));
        std::iter::successors(find_name(String::new()), find_next)
            .take_while(|name| name.starts_with("session@"))
    }

    /// Makes the file `name` the most recently used, with at least `min_length` bytes.
    pub(super) fn record_use(&mut self, name: &str, min_length: u64) {
        self.use_count += 1;
        let create_entry = || Entry { change_number: self.use_count, ..Entry::default() };
        let entry = self.entries.entry(name.to_owned()).or_insert_with(create_entry);
        self.names_by_use.remove(&entry.get_use_key());
        entry.retention = entry.retention.max(Retention::Ordinary);
        self.total_bytes += min_length.saturating_sub(entry.length);
        entry.length = entry.length.max(min_length);
        entry.use_number = self.use_count;
        self.names_by_use.insert(entry.get_use_key(), name.to_owned());
    }

    /// Applies `change` to the entry `name`, if it exists.
    fn update_entry(&mut self, name: &str, change: impl FnOnce(&mut Entry)) {
        let Some(entry) = self.entries.get_mut(name) else { return };
        let listed_name = self.names_by_use.remove(&entry.get_use_key());
        change(entry);
        self.names_by_use.extend(listed_name.map(|name| (entry.get_use_key(), name)));
    }

    /// Changes the retention of the entry `name`, if it exists.
    pub(super) fn set_retention(&mut self, name: &str, retention: Retention) {
        self.update_entry(name, |entry| entry.retention = retention);
    }

    /// Records that a snapshot which needs the entry `name` was saved at `now`.
    pub(super) fn record_save(&mut self, name: &str, retention: Retention, now: Instant) {
        self.record_use(name, 0);
        self.update_entry(name, |entry| (entry.retention, entry.saved_at) = (retention, Some(now)));
    }

    /// Returns the latest save of an entry that is not superseded, and would leave to meet `capacity_bytes`.
    pub(super) fn find_latest_saved_victim(&self, capacity_bytes: u64) -> Option<Instant> {
        let entries = self.select_victims(capacity_bytes, true).into_iter().map(|(_, entry)| entry);
        entries
            .filter(|entry| entry.retention != Retention::Superseded)
            .filter_map(|entry| entry.saved_at)
            .max()
    }

    /// Returns the names that start with `prefix`.
    pub(super) fn list_names(&self, prefix: &str) -> Vec<String> {
        let names = self.entries.range(prefix.to_owned()..).map(|(name, _)| name);
        names.take_while(|name| name.starts_with(prefix)).cloned().collect()
    }

    pub(super) fn get_version(&self, name: &str) -> Option<FileVersion> {
        let entry = self.entries.get(name).filter(|_| !self.write_counts.contains_key(name))?;
        Some(FileVersion { length: entry.length, change_number: entry.change_number })
    }

    pub(super) fn begin_write(&mut self, name: &str) {
        *self.write_counts.entry(name.to_owned()).or_default() += 1;
    }

    pub(super) fn end_write(&mut self, name: &str) {
        match self.write_counts.get_mut(name) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = self.write_counts.remove(name),
        }
        self.use_count += 1;
        if let Some(entry) = self.entries.get_mut(name) {
            entry.change_number = self.use_count;
        }
    }

    pub(super) fn get_pinned_bytes(&self) -> u64 {
        self.pinned_bytes
    }

    pub(super) fn get_durable_pin(&self, name: &str) -> Option<&DurablePin> {
        self.durable_pins.get(name)
    }

    pub(super) fn get_durable_pin_mut(&mut self, name: &str) -> Option<&mut DurablePin> {
        self.durable_pins.get_mut(name)
    }

    pub(super) fn list_durable_pins_mut(
        &mut self,
    ) -> impl Iterator<Item = (&String, &mut DurablePin)> {
        self.durable_pins.iter_mut()
    }

    /// Adds or renews the pin of the entry `name`, with a new number.
    pub(super) fn insert_durable_pin(&mut self, name: &str, pin: DurablePin) {
        self.pinned_bytes += pin.length;
        self.use_count += 1;
        let previous =
            self.durable_pins.insert(name.to_owned(), DurablePin { number: self.use_count, ..pin });
        self.pinned_bytes -= previous.map_or(0, |previous| previous.length);
        self.record_use(name, 0);
        self.update_entry(name, |entry| entry.has_durable_pin = true);
    }

    /// Makes the entry `name` evictable again, in the order of its last use. An unread file becomes an orphan.
    pub(super) fn release_pin(&mut self, name: &str, _: &ReleasePermit) {
        self.scan.remove_name(name);
        if let Some(pin) = self.durable_pins.remove(name) {
            self.pinned_bytes -= pin.length;
            self.update_entry(name, |entry| entry.has_durable_pin = false);
        }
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
        self.durable_pins.contains_key(name) || self.entries.get(name).is_some_and(Entry::is_pinned)
    }

    /// Removes the entry `name` unless it has a durable pin.
    pub(super) fn remove_entry(&mut self, name: &str) {
        if self.durable_pins.contains_key(name) {
            return;
        }
        let Some(entry) = self.entries.remove(name) else { return };
        self.names_by_use.remove(&entry.get_use_key());
        self.total_bytes -= entry.length;
    }

    /// Returns the entries in descending order of their [weighted age](Retention::weigh_age).
    fn list_eviction_order(
        &self,
        includes_durable_pins: bool,
    ) -> impl Iterator<Item = &String> + Clone {
        let list_queue = |(has_pin, retention): (bool, Retention)| {
            let keys = (has_pin, retention, 0)..=(has_pin, retention, u64::MAX);
            self.names_by_use.range(keys).peekable()
        };
        let pin_states = [false].into_iter().chain(includes_durable_pins.then_some(true));
        let mut queues: Vec<_> = pin_states
            .flat_map(|has_pin| Retention::ALL.map(|retention| list_queue((has_pin, retention))))
            .collect();
        std::iter::from_fn(move || {
            let ages = queues.iter_mut().filter_map(|queue| {
                let ((_, retention, use_number), _) = queue.peek()?;
                Some((retention.weigh_age(self.use_count - use_number), queue))
            });
            ages.max_by_key(|(age, _)| *age)?.1.next().map(|(_, name)| name)
        })
    }

    /// Returns the entries that have to leave until `capacity_bytes` is met, in
    /// [their order](Self::list_eviction_order) and watched ones last. It omits those with a `CachePin`.
    fn select_victims(
        &self,
        capacity_bytes: u64,
        includes_durable_pins: bool,
    ) -> Vec<(&String, &Entry)> {
        if self.total_bytes <= capacity_bytes {
            return Vec::new();
        }
        let names = self.list_eviction_order(includes_durable_pins);
        let entries = names.map(|name| (name, &self.entries[name]));
        let entries = entries.filter(|(_, entry)| !entry.is_pinned());
        let unwatched_entries = entries.clone().filter(|(_, entry)| !entry.is_watched());
        let mut candidates =
            unwatched_entries.chain(entries.filter(|(_, entry)| entry.is_watched()));
        let (mut victims, mut remaining_bytes) = (Vec::new(), self.total_bytes);
        while remaining_bytes > capacity_bytes
            && let Some((name, entry)) = candidates.next()
        {
            remaining_bytes -= entry.length;
            victims.push((name, entry));
        }
        victims
    }

    /// Returns the durable pins of the entries that would leave, without those pins, to meet `capacity_bytes`.
    pub(super) fn list_pinned_victims(&self, capacity_bytes: u64) -> Vec<&DurablePin> {
        let victims = self.select_victims(capacity_bytes, true);
        victims.into_iter().filter_map(|(name, _)| self.durable_pins.get(name)).collect()
    }

    pub(super) fn list_durable_pins(&self) -> impl Iterator<Item = &DurablePin> {
        self.durable_pins.values()
    }

    /// Removes entries without a pin until `capacity_bytes` is met, and returns their names.
    pub(super) fn evict_entries(&mut self, capacity_bytes: u64) -> Vec<String> {
        let victims = self.select_victims(capacity_bytes, false);
        let names: Vec<_> = victims.into_iter().map(|(name, _)| name.clone()).collect();
        for name in &names {
            record_coverage("cache_file_evicted");
            self.remove_entry(name);
        }
        names
    }
}
