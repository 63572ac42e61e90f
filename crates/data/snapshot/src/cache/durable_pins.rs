//! Pins that keep a whole pack in the cache, also across restarts, until the scrub releases them (R30).
//!
//! A pinned file ends with a trailer: the pack's key, the key's length and [`MAGIC`]. One sync therefore
//! covers the data and its pin, and the erasure of a session leaves no record behind. No write follows the
//! trailer's, so the file's modification time is that of the pin.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use sandplane_runtime::{FileMetadata, Instant};
use sandplane_testpoint::is_bug_planted;

use super::ObjectCache;
use super::names::{format_cache_file_name, format_owner_prefix};
use crate::io::IoClass;

const MAGIC: &[u8; 8] = b"SPPINNED";
/// Covers the longest key that S3 accepts.
const MAX_TRAILER_BYTES: u64 = 1024 + 2 + MAGIC.len() as u64;
/// Pins may take this percentage of the space that the disk has for the cache. VMs can need it at any time.
const SPACE_BUDGET_PERCENT: u64 = 75;
/// The scrub runs above this percentage of that space, which leaves the rest of the budget to a wave of evictions.
const SPACE_SCRUB_PERCENT: u64 = 50;
/// Pins may take this percentage of the cache's capacity.
const BUDGET_PERCENT: u64 = 90;
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// Covers the scrub's poll interval and its retries.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PinState {
    /// The trailer is being written and synced.
    Unsynced,
    /// An earlier agent wrote the trailer, and this one has not synced the file.
    Inherited,
    Synced,
    /// The file has failed a verification or a sync, so no further eviction may rely on it.
    Unreliable,
}

/// The pin of one cache file. No write changes that file.
#[derive(Clone, Debug)]
pub struct DurablePin {
    pub(crate) key: String,
    /// The pack's length, without the trailer.
    pub(crate) length: u64,
    pub(crate) state: PinState,
    /// Rises with each eviction that relies on the file. A read of the store ends only the pin that
    /// preceded it.
    pub(super) number: u64,
    pub(super) created_at: Instant,
    /// The pin's age at `created_at`, under earlier agents.
    pub(super) inherited_age: Duration,
    /// The time of the next scrub, if that depends on neither the pin's age nor the budget.
    pub(super) due_at: Option<Instant>,
    pub(crate) failure_count: u32,
    /// The XXH3 hash of the pack, if this agent has verified it.
    pub(super) checksum: Option<u64>,
}

impl DurablePin {
    fn new(key: String, length: u64, now: Instant) -> Self {
        let state = PinState::Unsynced;
        Self {
            key,
            length,
            state,
            number: 0,
            created_at: now,
            inherited_age: Duration::ZERO,
            due_at: None,
            failure_count: 0,
            checksum: None,
        }
    }
}

/// A cache file as of one read. Any later write outdates it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileVersion {
    pub(crate) length: u64,
    pub(super) change_number: u64,
}

fn encode_trailer(key: &str) -> Bytes {
    [key.as_bytes(), &(key.len() as u16).to_le_bytes(), MAGIC].concat().into()
}

/// Returns the key in the trailer with which `data` ends, if it is that of the cache file `name`.
fn decode_trailer<'a>(name: &str, data: &'a [u8]) -> Option<&'a str> {
    let (rest, key_length) = data.strip_suffix(MAGIC)?.split_last_chunk()?;
    let key_start = rest.len().checked_sub(u16::from_le_bytes(*key_length).into())?;
    str::from_utf8(&rest[key_start..]).ok().filter(|key| format_cache_file_name(key) == name)
}

impl ObjectCache {
    /// Returns the key of the pack that the cache file `name` with `contents` pins, and the pack's bytes.
    pub fn parse_pinned_file<'a>(name: &str, contents: &'a [u8]) -> Option<(&'a str, &'a [u8])> {
        let key = decode_trailer(name, contents)?;
        Some((key, &contents[..contents.len() - encode_trailer(key).len()]))
    }

    /// Returns the pin of an earlier agent on the file `name`.
    pub(super) async fn read_durable_pin(
        &self,
        name: &str,
        FileMetadata { length, age }: FileMetadata,
    ) -> io::Result<Option<DurablePin>> {
        let tail_length = length.min(MAX_TRAILER_BYTES);
        let tail = self.disk.read_file_at(name, length - tail_length, tail_length as usize).await?;
        let key = decode_trailer(name, &tail);
        let key = key.filter(|_| !is_bug_planted("r30_restart_forgets_pins"));
        let age =
            if is_bug_planted("r30_restart_resets_pin_age") { Some(Duration::ZERO) } else { age };
        Ok(key.map(|key| {
            let pack_length = length - encode_trailer(key).len() as u64;
            DurablePin {
                state: PinState::Inherited,
                inherited_age: age.unwrap_or(Duration::MAX),
                ..DurablePin::new(key.to_owned(), pack_length, self.runtime.now())
            }
        }))
    }

    /// Returns the total length of the durably pinned packs.
    pub fn get_pinned_bytes(&self) -> u64 {
        self.index.lock().get_pinned_bytes()
    }

    /// Returns `None` if the object `key` is not cached, or is being written.
    pub(crate) fn get_file_version(&self, key: &str) -> Option<FileVersion> {
        self.index.lock().get_version(&format_cache_file_name(key))
    }

    pub(crate) fn get_pin_state(&self, key: &str) -> Option<PinState> {
        Some(self.index.lock().get_durable_pin(&format_cache_file_name(key))?.state)
    }

    pub(crate) fn get_pin_checksum(&self, key: &str) -> Option<u64> {
        self.index.lock().get_durable_pin(&format_cache_file_name(key))?.checksum
    }

    pub(crate) fn set_pin_checksum(&self, key: &str, checksum: u64) {
        self.update_pin(key, |pin| pin.checksum = Some(checksum));
    }

    /// Returns whether the budget has room for another pin of `length` bytes.
    pub(crate) fn has_pin_budget(&self, length: u64) -> bool {
        let space_budget =
            self.space_limit_bytes.load(Ordering::Relaxed) / 100 * SPACE_BUDGET_PERCENT;
        self.get_pinned_bytes() + length
            <= space_budget.min(self.capacity_bytes / 100 * BUDGET_PERCENT)
    }

    /// Pins the pack `key` of `length` bytes, which the caller has verified at `version`. Returns whether
    /// the file and its pin are durable.
    pub(crate) async fn pin_pack(&self, key: &str, length: u64, version: FileVersion) -> bool {
        let (name, has_budget) = (format_cache_file_name(key), self.has_pin_budget(length));
        let (state, is_new) = {
            let mut index = self.index.lock();
            let pin = match index.get_durable_pin(&name) {
                _ if index.get_version(&name) != Some(version) => return false,
                Some(pin) => pin.clone(),
                None if has_budget => DurablePin::new(key.to_owned(), length, self.runtime.now()),
                None => return false,
            };
            let (state, is_new) = (pin.state, index.get_durable_pin(&name).is_none());
            index.insert_durable_pin(&name, pin);
            (state, is_new)
        };
        if matches!(state, PinState::Unsynced | PinState::Inherited) {
            match self.write_trailer(&name, key, length, state).await {
                Ok(()) => self.update_pin(key, |pin| {
                    if pin.state == state {
                        pin.state = PinState::Synced;
                    }
                }),
                // A later sync could succeed without writing what this one has dropped. The file stays
                // until its scrub, because it can have the only intact copy of a deferred page.
                Err(error) => {
                    tracing::warn!(name, %error, "cannot pin a cache file; reading it back instead");
                    self.mark_pin_unreliable(key);
                    if is_new {
                        let _write = self.begin_write(&mut self.index.lock(), &name);
                        self.remove_trailer(&name, length).await;
                    }
                }
            }
        }
        self.get_pin_state(key) == Some(PinState::Synced)
    }

    async fn write_trailer(
        &self,
        name: &str,
        key: &str,
        length: u64,
        state: PinState,
    ) -> io::Result<()> {
        let _slot = self.bulk_disk_slots.acquire(IoClass::Upload, 1).await;
        let file = self.open_file(name).await?;
        if file.get_length().await? < length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if state != PinState::Inherited {
            file.write_at(length, encode_trailer(key)).await?;
        }
        if is_bug_planted("r30_pin_is_not_synced") {
            return Ok(());
        }
        file.sync().await?;
        self.disk.sync_directory().await
    }

    /// A trailer that remains costs one more scrub after a restart.
    pub(super) async fn remove_trailer(&self, name: &str, pack_length: u64) {
        if let Ok(file) = self.open_file(name).await {
            file.set_length(pack_length).await.ok();
        }
    }

    fn update_pin(&self, key: &str, update: impl FnOnce(&mut DurablePin)) {
        self.index.lock().get_durable_pin_mut(&format_cache_file_name(key)).map(update);
    }

    /// Excludes the pin of `key`, if there is one, from later evictions, and makes its scrub due.
    pub(crate) fn mark_pin_unreliable(&self, key: &str) {
        let now = self.runtime.now();
        self.update_pin(key, |pin| (pin.state, pin.due_at) = (PinState::Unreliable, Some(now)));
    }

    /// Delays the next scrub of `key` after a failed one.
    pub(crate) fn record_scrub_failure(&self, key: &str) {
        let now = self.runtime.now();
        self.update_pin(key, |pin| {
            let delay = INITIAL_RETRY_DELAY.saturating_mul(2u32.saturating_pow(pin.failure_count));
            pin.due_at = Some(now + delay.min(MAX_RETRY_DELAY));
            pin.failure_count = pin.failure_count.saturating_add(1);
        });
    }

    /// Makes the scrub of those pins of the session or template in `key` due whose file names are selected.
    pub(crate) fn expedite_scrub(&self, key: &str, is_selected: impl Fn(&str) -> bool) {
        let (prefix, now) = (format_owner_prefix(key), self.runtime.now());
        for (name, pin) in self.index.lock().list_durable_pins_mut() {
            if name.starts_with(&prefix) && is_selected(name) {
                pin.due_at.get_or_insert(now);
            }
        }
    }

    /// Makes the scrub release half of the pinned bytes, after a VM's write has failed for lack of space.
    pub(super) fn request_pinned_space(&self) {
        self.pinned_limit_bytes.fetch_min(self.get_pinned_bytes() / 2, Ordering::Relaxed);
    }

    /// Makes the scrub release pins until the capacity has room for `unpinned_bytes` beside them. It waits for
    /// that until no pin has been released for [`RELEASE_TIMEOUT`].
    pub(crate) async fn make_room_beside_pins(&self, unpinned_bytes: u64) {
        let limit_bytes = self.get_capacity_bytes().saturating_sub(unpinned_bytes);
        let (mut lowest_bytes, mut deadline) = (u64::MAX, self.runtime.now() + RELEASE_TIMEOUT);
        while self.get_pinned_bytes() > limit_bytes && self.runtime.now() < deadline {
            self.pinned_limit_bytes.fetch_min(limit_bytes, Ordering::Relaxed);
            if self.get_pinned_bytes() < lowest_bytes {
                (lowest_bytes, deadline) =
                    (self.get_pinned_bytes(), self.runtime.now() + RELEASE_TIMEOUT);
            }
            self.runtime.sleep(RELEASE_POLL_INTERVAL).await;
        }
    }

    /// Completes once the cache has evicted a file since the previous call.
    pub(crate) async fn wait_for_eviction(&self) {
        self.eviction_signal.notified().await;
    }

    /// Returns whether no eviction has renewed `pin`, and no scrub has released it.
    pub(crate) fn is_pin_current(&self, pin: &DurablePin) -> bool {
        let index = self.index.lock();
        let current = index.get_durable_pin(&format_cache_file_name(&pin.key));
        current.is_some_and(|current| current.number == pin.number)
    }

    /// Returns up to `max_count` of the pins whose files the cache will evict next, in its headroom or in
    /// `min_headroom_bytes`. After those come the pins that exceed the scrub's share of the disk, the least recently
    /// renewed first. It omits each pin whose key `is_own` rejects, or that [`Self::list_due_pins`] schedules.
    pub(crate) fn list_pins_for_space(
        &self,
        min_headroom_bytes: u64,
        max_count: usize,
        is_own: impl Fn(&str) -> bool,
    ) -> Vec<DurablePin> {
        let share_bytes =
            self.space_limit_bytes.load(Ordering::Relaxed) / 100 * SPACE_SCRUB_PERCENT;
        let index = self.index.lock();
        let requested_limit = self.pinned_limit_bytes.load(Ordering::Relaxed);
        if index.get_pinned_bytes() <= requested_limit {
            self.pinned_limit_bytes.store(u64::MAX, Ordering::Relaxed);
        }
        let start_bytes = self.capacity_bytes - min_headroom_bytes.min(self.capacity_bytes / 2);
        let mut pins = index.list_pinned_victims(start_bytes.min(self.compute_headroom_start()));
        pins.retain(|pin| is_own(&pin.key));
        let victim_bytes: u64 = pins.iter().map(|pin| pin.length).sum();
        let mut excess_bytes = index
            .get_pinned_bytes()
            .saturating_sub(victim_bytes + share_bytes.min(requested_limit));
        if excess_bytes > 0 {
            let victim_numbers: BTreeSet<_> = pins.iter().map(|pin| pin.number).collect();
            let mut others: Vec<_> = (index.list_durable_pins())
                .filter(|pin| is_own(&pin.key) && !victim_numbers.contains(&pin.number))
                .collect();
            others.sort_unstable_by_key(|pin| pin.number);
            pins.extend(others.into_iter().take_while(|pin| {
                let has_excess = excess_bytes > 0;
                excess_bytes = excess_bytes.saturating_sub(pin.length);
                has_excess
            }));
        }
        pins.into_iter().filter(|pin| pin.due_at.is_none()).take(max_count).cloned().collect()
    }

    /// Returns up to `max_count` of the pins that have reached `max_age`, or are due after
    /// damage or a failed scrub, the least recently renewed first. It omits each pin whose key `is_own` rejects.
    pub(crate) fn list_due_pins(
        &self,
        max_age: Duration,
        max_count: usize,
        is_own: impl Fn(&str) -> bool,
    ) -> Vec<DurablePin> {
        let (now, index) = (self.runtime.now(), self.index.lock());
        let is_due = |pin: &&DurablePin| match pin.due_at {
            _ if !is_own(&pin.key) => false,
            Some(time) => time <= now,
            None => now - pin.created_at >= max_age.saturating_sub(pin.inherited_age),
        };
        let mut pins: Vec<_> = index.list_durable_pins().filter(is_due).collect();
        pins.sort_unstable_by_key(|pin| pin.number);
        pins.into_iter().take(max_count).cloned().collect()
    }

    /// Returns whether pins have taken half of the room that the scrub keeps for writes and for new pins.
    pub(crate) fn is_scrub_behind(&self) -> bool {
        let space_percent = SPACE_SCRUB_PERCENT.midpoint(SPACE_BUDGET_PERCENT);
        let limit_bytes = self.space_limit_bytes.load(Ordering::Relaxed) / 100 * space_percent;
        let (start_bytes, index) =
            (self.compute_headroom_start().midpoint(self.capacity_bytes), self.index.lock());
        index.get_pinned_bytes() > limit_bytes || !index.list_pinned_victims(start_bytes).is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unchanged_trailer_of_the_same_file_is_a_pin() {
        let key = "00/cluster/sessions/s/1-1-1/00ff.pack";
        let (name, contents) =
            (format_cache_file_name(key), [b"pack", &*encode_trailer(key)].concat());
        assert_eq!(ObjectCache::parse_pinned_file(&name, &contents), Some((key, &b"pack"[..])));
        assert_eq!(decode_trailer("session@other@.pack.cached", &contents), None);
        for index in 4..contents.len() {
            let mut mutated = contents.clone();
            mutated[index] ^= 0x41;
            assert_eq!(decode_trailer(&name, &mutated), None);
            assert_eq!(decode_trailer(&name, &contents[..index]), None);
            assert_eq!(decode_trailer(&name, &contents[index + 1..]), None);
        }
    }
}
