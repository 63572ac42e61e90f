//! The objects of a bucket. A fleet has millions of keys with long common prefixes, so a read finds its
//! object by hash.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;

#[derive(Default)]
pub(crate) struct ObjectTable {
    #[expect(clippy::disallowed_types, reason = "listings iterate over `keys`")]
    objects: std::collections::HashMap<Arc<str>, Bytes>,
    keys: BTreeSet<Arc<str>>,
}

impl ObjectTable {
    pub(crate) fn get(&self, key: &str) -> Option<Bytes> {
        self.objects.get(key).cloned()
    }

    pub(crate) fn insert(&mut self, key: &str, data: Bytes) -> Option<Bytes> {
        let key = Arc::<str>::from(key);
        self.keys.insert(key.clone());
        self.objects.insert(key, data)
    }

    pub(crate) fn remove(&mut self, key: &str) -> Option<Bytes> {
        self.keys.remove(key);
        self.objects.remove(key)
    }

    /// Returns the keys from `start`, in ascending order.
    pub(crate) fn list_from(&self, start: Bound<&str>) -> impl Iterator<Item = &str> {
        self.keys.range::<str, _>((start, Bound::Unbounded)).map(|key| &**key)
    }
}
