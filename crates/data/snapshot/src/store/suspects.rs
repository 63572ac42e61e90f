//! Defects that reads have found, and of which the host may not have learned yet.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_runtime::Instant;

/// How long a confirmed defect is remembered. The load that found it has reported it by then.
const DAMAGE_RETENTION: Duration = Duration::from_secs(10);

/// The time of the latest confirmed defect of each object, by key.
#[derive(Default)]
pub(crate) struct DamagedObjects(Mutex<BTreeMap<String, Instant>>);

impl DamagedObjects {
    pub(crate) fn add_object(&self, key: &str, now: Instant) {
        let mut times = self.0.lock();
        times.retain(|_, time| now - *time < DAMAGE_RETENTION);
        times.insert(key.to_owned(), now);
    }

    pub(crate) fn list_keys(&self, now: Instant) -> Vec<String> {
        let times = self.0.lock();
        let recent = times.iter().filter(|(_, time)| now - **time < DAMAGE_RETENTION);
        recent.map(|(key, _)| key.clone()).collect()
    }
}

/// The number of reads that have shown a defect and have no verdict yet, by the key prefix of the owner.
#[derive(Default)]
pub(crate) struct SuspectOwners(Mutex<BTreeMap<String, usize>>);

/// Counts as one read until it is dropped.
pub(crate) struct SuspectRead<'a> {
    owners: &'a SuspectOwners,
    prefix: String,
}

impl SuspectOwners {
    pub(crate) fn add_read(&self, prefix: String) -> SuspectRead<'_> {
        *self.0.lock().entry(prefix.clone()).or_default() += 1;
        SuspectRead { owners: self, prefix }
    }

    pub(crate) fn contains_owner(&self, prefix: &str) -> bool {
        self.0.lock().contains_key(prefix)
    }
}

impl Drop for SuspectRead<'_> {
    fn drop(&mut self) {
        let mut counts = self.owners.0.lock();
        let count = counts.get_mut(&self.prefix).expect("add_read has counted this read");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.prefix);
        }
    }
}
