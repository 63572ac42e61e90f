//! The sessions and templates of which a read has shown a defect that is not confirmed yet.

use std::collections::BTreeMap;

use parking_lot::Mutex;

/// The number of such reads, by the key prefix of the owner.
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
