//! Lasting damage of a stored object.

use bytes::Bytes;

/// What every client gets instead of an object, until the object is repaired or stored again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectDamage {
    /// The object is neither found nor listed.
    Missing,
    /// The object is found, but listings omit it.
    Unlisted,
    /// The object ends at this offset, modulo its length.
    Truncated(usize),
    /// The byte at this offset, modulo the object's length, is inverted.
    InvertedByte(usize),
    /// The object is listed, and each read of it fails.
    Unreadable,
}

impl ObjectDamage {
    /// Returns the damaged form of `object`, or `None` if it is missing.
    pub fn apply(self, object: Bytes) -> Option<Bytes> {
        match self {
            Self::Missing => None,
            Self::Unreadable | Self::Unlisted => Some(object),
            _ if object.is_empty() => Some(object),
            Self::Truncated(offset) => Some(object.slice(..offset % object.len())),
            Self::InvertedByte(offset) => {
                let mut copy = object.to_vec();
                copy[offset % object.len()] ^= u8::MAX;
                Some(copy.into())
            }
        }
    }
}
