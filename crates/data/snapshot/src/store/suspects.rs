//! The packs in which a read has shown a defect, with or without a verdict.
//!
//! No snapshot inherits such a pack before it was read whole and intact.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::reader::PackPages;
use super::requests::Operation;
use crate::RestoreError;
use crate::format::{Hash, hash_bytes};

/// Beyond this the oldest entry is dropped. Most old ones are of collected packs, and an eviction reads
/// back the pages that its VM holds in any case.
const MAX_SUSPECT_COUNT: usize = 4096;

/// The number of each suspect object's latest invalid read, by the hash of its key.
#[derive(Default)]
pub(crate) struct SuspectObjects(Mutex<BTreeMap<Hash, u64>>);

impl SuspectObjects {
    pub(crate) fn get_number(&self, key: &str) -> Option<u64> {
        self.0.lock().get(&hash_bytes(key.as_bytes())).copied()
    }

    /// `read_number` must not fall between calls.
    pub(crate) fn add_object(&self, key: &str, read_number: u64) {
        let mut numbers = self.0.lock();
        numbers.insert(hash_bytes(key.as_bytes()), read_number);
        if numbers.len() > MAX_SUSPECT_COUNT {
            let oldest_number = numbers.values().min().copied();
            numbers.retain(|_, number| Some(*number) != oldest_number);
        }
    }
}

impl Operation<'_> {
    /// Reads the suspect packs among `sources` from the store, and clears those that are intact.
    pub(crate) async fn verify_suspect_packs<'a>(
        &self,
        sources: impl Iterator<Item = &'a PackPages>,
    ) -> Result<(), RestoreError> {
        let numbers = &self.engine.suspect_objects.0;
        if numbers.lock().is_empty() {
            return Ok(());
        }
        let find_suspect = |source: &PackPages| {
            let hash = hash_bytes(self.format_pack_key(source).as_bytes());
            let number = numbers.lock().get(&hash).copied()?;
            Some((source.clone(), hash, number))
        };
        let suspects: Vec<_> = sources.filter_map(find_suspect).collect();
        let verify_suspect = |(source, hash, number)| async move {
            self.verify_whole_pack(source).await?;
            let mut numbers = numbers.lock();
            if numbers.get(&hash) == Some(&number) {
                numbers.remove(&hash);
            }
            Ok(())
        };
        self.run_concurrently(suspects.into_iter().map(verify_suspect)).await.map(drop)
    }
}
