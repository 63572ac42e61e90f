//! Serialized copies of the whole state: snapshots and backups.
//!
//! Both are a magic number, a format version, a `postcard` payload and a BLAKE3 hash of all that.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use sandplane_lifecycle::{LogIndex, Term};
use sandplane_runtime::{CpuWork, Runtime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::types::Position;
use crate::{FormatError, StateMachine};

const SNAPSHOT_FORMAT: Format = Format { magic: b"SPRAFTSN", version: 2 };
const BACKUP_FORMAT: Format = Format { magic: b"SPBACKUP", version: 2 };
/// An image is encoded in blocks of about this length. The snapshot file is synced after each,
/// because a sync of the log can have to wait for all the dirty data of its file system.
const BLOCK_BYTES: usize = 4 << 20;

/// The consecutive parts of an encoding, each computed on demand.
pub(crate) type Parts = Box<dyn Iterator<Item = Vec<u8>> + Send>;

/// The prefix that identifies a stored format.
pub struct Format {
    /// The first bytes.
    pub magic: &'static [u8; 8],
    /// The only version that is read.
    pub version: u32,
}

impl Format {
    pub(crate) fn encode_prefix(&self) -> Vec<u8> {
        [&self.magic[..], &self.version.to_le_bytes()].concat()
    }

    /// Checks the magic number and version, and returns the bytes that follow them.
    pub(crate) fn strip_prefix<'a>(&self, bytes: &'a [u8]) -> Result<&'a [u8], FormatError> {
        let (version, rest) = bytes
            .strip_prefix(self.magic)
            .and_then(<[u8]>::split_first_chunk)
            .ok_or(FormatError::WrongMagic)?;
        match u32::from_le_bytes(*version) {
            version if version == self.version => Ok(rest),
            version => Err(FormatError::UnsupportedVersion(version)),
        }
    }

    /// Encodes `value` with this prefix and a checksum.
    pub fn encode(&self, value: &impl Serialize) -> Bytes {
        let mut bytes = self.encode_prefix();
        append_encoded(&mut bytes, value);
        let hash = blake3::hash(&bytes);
        bytes.extend_from_slice(hash.as_bytes());
        bytes.into()
    }

    /// Like [`Self::encode`], in consecutive parts, for a value that consists of `header` and `state`.
    fn encode_in_parts(&self, header: &impl Serialize, state: impl StateMachine) -> Parts {
        let mut first_part = self.encode_prefix();
        append_encoded(&mut first_part, header);
        let parts = std::iter::once(first_part).chain(state.encode_in_parts());
        Box::new(parts.map(Some).chain([None]).scan(blake3::Hasher::new(), |hasher, part| {
            let part = part.unwrap_or_else(|| hasher.finalize().as_bytes().to_vec());
            hasher.update(&part);
            Some(part)
        }))
    }

    /// Verifies and decodes the result of [`Self::encode`].
    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, FormatError> {
        let (payload, hash) = self
            .strip_prefix(bytes)?
            .split_last_chunk::<{ blake3::OUT_LEN }>()
            .ok_or(FormatError::ChecksumMismatch)?;
        if blake3::hash(&bytes[..bytes.len() - hash.len()]) != *hash {
            return Err(FormatError::ChecksumMismatch);
        }
        postcard::from_bytes_exact(payload).map_err(describe_decoding_error)
    }
}

/// Verifies the checksum of an encoding from its consecutive parts, without keeping them.
#[derive(Default)]
pub struct ChecksumVerifier {
    hasher: blake3::Hasher,
    /// The last bytes, which are the checksum unless another part follows.
    tail: Vec<u8>,
}

impl ChecksumVerifier {
    /// Adds the next part.
    pub fn add_part(&mut self, part: &[u8]) {
        self.tail.extend_from_slice(part);
        let hashed_length = self.tail.len().saturating_sub(blake3::OUT_LEN);
        self.hasher.update(self.tail.drain(..hashed_length).as_slice());
    }

    /// Fails unless the parts end with the hash of all earlier bytes.
    pub fn verify(&self) -> Result<(), FormatError> {
        (self.hasher.finalize() == self.tail[..]).then_some(()).ok_or(FormatError::ChecksumMismatch)
    }
}

/// About [`BLOCK_BYTES`] of an encoding.
pub(crate) struct Block {
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    pub(crate) is_last: bool,
}

/// Joins `parts` into blocks off the I/O threads.
pub(crate) fn encode_blocks(
    runtime: Runtime,
    parts: Parts,
    estimated_length: u64,
) -> BoxStream<'static, Block> {
    let encode_block = move |remainder: Option<(Runtime, u64, Parts)>| async move {
        let (runtime, offset, parts) = remainder?;
        let work =
            CpuWork::Serialize(estimated_length.saturating_sub(offset).min(BLOCK_BYTES as u64));
        let (data, parts) = runtime.compute(work, move || take_block(parts)).await;
        let end = offset + data.len() as u64;
        let block = Block { offset, data, is_last: parts.is_none() };
        Some((block, parts.map(|parts| (runtime, end, parts))))
    };
    stream::unfold(Some((runtime, 0, parts)), encode_block).boxed()
}

/// Returns the next block, and `parts` unless they have ended.
fn take_block(mut parts: Parts) -> (Bytes, Option<Parts>) {
    let mut block = Vec::new();
    while block.len() < BLOCK_BYTES {
        let Some(part) = parts.next() else { return (block.into(), None) };
        block.extend(part);
    }
    (block.into(), Some(parts))
}

pub(crate) fn append_encoded(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_extend(value, bytes).expect("replicated types have infallible serializers");
}

pub(crate) fn describe_decoding_error(error: impl std::fmt::Display) -> FormatError {
    FormatError::Malformed(format!(
        "the payload cannot be deserialized: {error}; a newer release may have written it"
    ))
}

/// The state after the entry at `position`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshot<M> {
    pub(crate) position: Position,
    pub(crate) members: BTreeSet<u64>,
    pub(crate) group_id: Option<u64>,
    pub(crate) state: M,
}

impl<M: StateMachine> Snapshot<M> {
    /// Returns the encoding in consecutive parts.
    pub(crate) fn encode_in_parts(self) -> Parts {
        let Self { position, members, group_id, state } = self;
        SNAPSHOT_FORMAT.encode_in_parts(&Snapshot { position, members, group_id, state: () }, state)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        SNAPSHOT_FORMAT.decode(bytes)
    }
}

/// A copy of the state from which a new cluster can start; see `ReplicaConfig::backup`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup<M> {
    /// The term of the last entry that `state` includes.
    pub term: Term,
    /// The index of the last entry that `state` includes.
    pub index: LogIndex,
    /// The replicated state.
    pub state: M,
}

impl<M: StateMachine> Backup<M> {
    /// Encodes the backup with a format version and a checksum.
    pub fn encode(&self) -> Bytes {
        BACKUP_FORMAT.encode(self)
    }

    /// Returns the result of [`Self::encode`] in blocks, which are computed on demand off the I/O
    /// threads. `estimated_length` is the expected sum of their lengths.
    pub fn encode_in_blocks(
        self,
        runtime: Runtime,
        estimated_length: u64,
    ) -> BoxStream<'static, Bytes> {
        let Self { term, index, state } = self;
        let parts = BACKUP_FORMAT.encode_in_parts(&Backup { term, index, state: () }, state);
        encode_blocks(runtime, parts, estimated_length).map(|block| block.data).boxed()
    }

    /// Verifies and decodes the result of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        BACKUP_FORMAT.decode(bytes)
    }

    /// Returns the position at which a cluster restored from this backup starts. It skips the
    /// terms and indexes that the original cluster can have used after the backup.
    pub(crate) fn get_restore_position(&self) -> Result<Position, FormatError> {
        let Self { term, index, .. } = self;
        if term.0.max(index.0) > u64::MAX / 2 {
            return Err(FormatError::Malformed(format!(
                "term {term} or index {index} exceeds 2^63"
            )));
        }
        Ok(Position { term: term.0 + (1 << 20), index: index.0 + (1 << 36) })
    }
}
