//! A client's labels, in the form in which the state keeps them.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// An immutable map from keys to values, which is encoded like a `BTreeMap`. That would take 544 bytes
/// for its first label, more than the rest of an idle session. Clones share the labels.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Labels(Arc<[(Box<str>, Box<str>)]>);

impl Labels {
    /// Returns whether there is no label.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns a copy that can be changed.
    pub fn to_map(&self) -> BTreeMap<String, String> {
        self.iter().map(|(key, value)| (key.to_owned(), value.to_owned())).collect()
    }

    fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(key, value)| (&**key, &**value))
    }
}

impl From<BTreeMap<String, String>> for Labels {
    fn from(map: BTreeMap<String, String>) -> Self {
        if map.is_empty() {
            // This needs no allocation.
            return Self::default();
        }
        Self(map.into_iter().map(|(key, value)| (key.into(), value.into())).collect())
    }
}

impl fmt::Debug for Labels {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

impl Serialize for Labels {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for Labels {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_are_encoded_like_their_map() {
        for pairs in [&[][..], &[("b", "1"), ("a", ""), ("ä", "2")]] {
            let map =
                BTreeMap::from_iter(pairs.iter().map(|&(key, value)| (key.into(), value.into())));
            let (labels, bytes) = (Labels::from(map.clone()), postcard::to_vec(&map).unwrap());
            assert_eq!(postcard::to_vec(&labels).unwrap(), bytes);
            assert_eq!(postcard::from_bytes::<Labels>(&bytes).unwrap().to_map(), map);
        }
    }
}
