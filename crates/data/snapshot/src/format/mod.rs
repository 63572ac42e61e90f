//! The stored format, as pure functions. `docs/storage.md#format` is its specification.

pub(crate) mod address;
pub(crate) mod history;
pub(crate) mod keys;
pub(crate) mod manifest;
pub(crate) mod pack;
#[cfg(test)]
mod tests;
pub(crate) mod vm_origin;

use sandplane_lifecycle::Template;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Version of packs, and the oldest of manifests.
pub(crate) const VERSION: u8 = 2;
/// Limit on the uncompressed size of a frame, and so of a page.
pub(crate) const MAX_FRAME_BYTES: u32 = 1 << 20;
/// Limit on the uncompressed size of a pack's pages.
pub(crate) const MAX_PACK_BYTES: u32 = 64 << 20;
/// Limit on the size of a manifest, device state included.
pub(crate) const MAX_MANIFEST_BYTES: u64 = 256 << 20;

const TEMPLATE_MAGIC: &[u8; 4] = b"SPTR";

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

pub(crate) fn decode_template_record(data: &[u8]) -> Result<Template, FormatError> {
    let (name, size, snapshot) = decode_hashed_record(TEMPLATE_MAGIC, data)?;
    Ok(Template { name, size, snapshot })
}

/// Returns the record of `value`, followed by its hash.
pub(crate) fn encode_hashed_record(magic: &[u8; 4], value: &impl Serialize) -> Vec<u8> {
    let record = encode_record(magic, VERSION, value);
    [&record[..], &hash_bytes(&record)].concat()
}

pub(crate) fn decode_hashed_record<T: DeserializeOwned>(
    magic: &[u8; 4],
    data: &[u8],
) -> Result<T, FormatError> {
    let (value, hash) = decode_record(magic, data)?;
    ensure!(
        hash == hash_bytes(&data[..data.len() - hash.len()]),
        "the record does not match its hash"
    );
    Ok(value)
}

/// Encodes `magic`, `version` and `value`.
fn encode_record(magic: &[u8; 4], version: u8, value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(&(magic, version, value)).expect("records have no fallible serializer")
}

/// Returns the version of the record at the start of `data`, and the bytes after the version.
fn split_header<'a>(
    magic: &[u8; 4],
    max_version: u8,
    data: &'a [u8],
) -> Result<(u8, &'a [u8]), FormatError> {
    let Some(&[version, ref body @ ..]) = data.strip_prefix(magic) else {
        return Err(FormatError(format!("expected the magic number {}", magic.escape_ascii())));
    };
    ensure!(
        (VERSION..=max_version).contains(&version),
        "format version is {version}; this program reads {VERSION} to {max_version}"
    );
    Ok((version, body))
}

/// Decodes the value at the start of `data`, and returns the bytes after it too.
fn decode_value<T: DeserializeOwned>(data: &[u8]) -> Result<(T, &[u8]), FormatError> {
    postcard::take_from_bytes(data).map_err(|error| FormatError(format!("invalid record: {error}")))
}

/// Decodes the record of [`VERSION`] at the start of `data`, and returns the bytes after it too.
fn decode_record<'a, T: DeserializeOwned>(
    magic: &[u8; 4],
    data: &'a [u8],
) -> Result<(T, &'a [u8]), FormatError> {
    decode_value(split_header(magic, VERSION, data)?.1)
}
