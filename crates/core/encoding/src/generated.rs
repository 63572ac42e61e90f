//! What the output of the derive macro calls.
//!
//! A field's key is twice its tag, plus 1 for a hint. A hint's value is a byte string that holds its
//! encoding, so a decoder can skip it without knowing its type.

pub use serde;
use serde::de::{self, DeserializeOwned, MapAccess};
use serde::ser::{self, Serialize, Serializer};

pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Serializes the value of a hint.
pub struct Hint<'a, T>(pub &'a T);

impl<T: Serialize> Serialize for Hint<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&postcard::to_vec(self.0).map_err(ser::Error::custom)?)
    }
}

pub fn read_hint<'de, T: DeserializeOwned, A: MapAccess<'de>>(map: &mut A) -> Result<T, A::Error> {
    postcard::from_bytes_exact(map.next_value::<&[u8]>()?).map_err(de::Error::custom)
}

/// Skips the value of an unknown `key` if it is a hint, and fails otherwise.
pub fn skip_hint<'de, A: MapAccess<'de>>(
    map: &mut A,
    type_name: &str,
    key: u32,
) -> Result<(), A::Error> {
    if key.is_multiple_of(2) {
        return Err(create_unknown_tag_error(type_name, "field", key / 2));
    }
    map.next_value::<&[u8]>().map(drop)
}

#[cold]
pub fn create_unknown_tag_error<E: de::Error>(type_name: &str, kind: &str, tag: u32) -> E {
    E::custom(format_args!("{type_name} has no {kind} with tag {tag} in this release"))
}
