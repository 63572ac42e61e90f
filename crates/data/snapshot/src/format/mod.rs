//! The stored format, as pure functions. `docs/snapshot-format.md` is its specification.

pub(crate) mod address;
pub(crate) mod keys;
pub(crate) mod manifest;
pub(crate) mod pack;
#[cfg(test)]
mod tests;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Version of manifests, packs and the cluster marker.
pub(crate) const VERSION: u8 = 2;
/// Limit on the uncompressed size of a frame, and so of a page.
pub(crate) const MAX_FRAME_BYTES: u32 = 1 << 20;
/// Limit on the uncompressed size of a pack's pages.
pub(crate) const MAX_PACK_BYTES: u32 = 64 << 20;
/// Limit on the size of a manifest, device state included.
pub(crate) const MAX_MANIFEST_BYTES: u64 = 256 << 20;

/// The first 128 bits of a BLAKE3 hash.
pub(crate) type Hash = [u8; 16];

/// Bytes do not follow the format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub(crate) struct FormatError(pub(crate) String);

/// Returns a [`FormatError`] with the formatted message unless `$condition` holds.
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::format::FormatError(format!($($message)+)));
        }
    };
}
pub(crate) use ensure;

pub(crate) fn truncate_hash(hash: &[u8; 32]) -> Hash {
    std::array::from_fn(|index| hash[index])
}

pub(crate) fn hash_bytes(data: &[u8]) -> Hash {
    truncate_hash(blake3::hash(data).as_bytes())
}

/// Encodes `magic`, the version and `value`.
fn encode_record(magic: &[u8; 4], value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(&(magic, VERSION, value)).expect("records have no fallible serializer")
}

/// Decodes the record at the start of `data`, and returns the bytes after it too.
fn decode_record<'a, T: DeserializeOwned>(
    magic: &[u8; 4],
    data: &'a [u8],
) -> Result<(T, &'a [u8]), FormatError> {
    let Some([version, body @ ..]) = data.strip_prefix(magic) else {
        return Err(FormatError(format!("expected the magic number {}", magic.escape_ascii())));
    };
    ensure!(*version == VERSION, "format version is {version}; this program reads {VERSION}");
    postcard::take_from_bytes(body).map_err(|error| FormatError(format!("invalid record: {error}")))
}
