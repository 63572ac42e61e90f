//! Serialized copies of the whole state: snapshots and backups.
//!
//! Both are a magic number, a format version, a `postcard` payload and a BLAKE3 hash of all that.

use std::collections::BTreeSet;

use bytes::Bytes;
use sandplane_lifecycle::{LogIndex, Term};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::types::Position;
use crate::{FormatError, StateMachine};

const SNAPSHOT_FORMAT: Format = Format { magic: b"SPRAFTSN", version: 2 };
const BACKUP_FORMAT: Format = Format { magic: b"SPBACKUP", version: 2 };

/// The prefix that identifies a stored format.
pub(crate) struct Format {
    pub(crate) magic: &'static [u8; 8],
    pub(crate) version: u32,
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

    fn encode(&self, value: &impl Serialize) -> Bytes {
        let mut bytes = self.encode_prefix();
        append_encoded(&mut bytes, value);
        let hash = blake3::hash(&bytes);
        bytes.extend_from_slice(hash.as_bytes());
        bytes.into()
    }

    fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, FormatError> {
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
    pub(crate) fn encode_in_parts(self) -> impl Iterator<Item = Vec<u8>> + Send + 'static {
        let Self { position, members, group_id, state } = self;
        let mut header = SNAPSHOT_FORMAT.encode_prefix();
        append_encoded(&mut header, &Snapshot { position, members, group_id, state: () });
        let parts = std::iter::once(header).chain(state.encode_in_parts());
        parts.map(Some).chain([None]).scan(blake3::Hasher::new(), |hasher, part| {
            let part = part.unwrap_or_else(|| hasher.finalize().as_bytes().to_vec());
            hasher.update(&part);
            Some(part)
        })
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
