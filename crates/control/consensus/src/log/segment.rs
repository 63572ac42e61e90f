//! The format of a log segment: a sequence of frames, each written by one group commit.
//!
//! ```text
//! frame  = payload length (u64), payload CRC-32, header CRC-32, payload
//! first payload  = magic number, format version, replica id, records
//! later payloads = records
//! ```
//!
//! Integers are little-endian and records are `postcard`. The header CRC also covers the segment
//! number and the frame's offset, so a frame is valid only where it was written.
//!
//! A frame is synced before the next is written, so a crash can damage only the last one. An
//! invalid frame that a valid header follows is therefore corruption.

use serde::{Deserialize, Serialize};

use crate::FormatError;
use crate::image::{Format, append_encoded, describe_decoding_error};
use crate::types::{Operation, Position};

const FORMAT: Format = Format { magic: b"SPRAFTLG", version: 2 };
const HEADER_BYTES: usize = 16;
/// An upper bound of the length of a segment's first frame, which holds no entries.
const MAX_FIRST_FRAME_BYTES: usize = 128;

/// A change of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Record {
    /// Appends an entry. A new leader's first entry has no operation.
    Append(Position, Option<Operation>),
    /// Removes the entries at and above this index.
    Truncate(u64),
    /// Removes the entries up to and including this position, which a snapshot covers.
    Purge(Position),
    Vote(StoredVote),
    GroupId(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredVote {
    pub(crate) term: u64,
    pub(crate) candidate: u64,
    /// Whether `candidate` is known to have won the election.
    pub(crate) is_elected: bool,
}

/// The valid prefix of a segment.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Segment {
    /// The replica that wrote the segment, or `None` if the first frame is torn.
    pub(super) replica_id: Option<u64>,
    pub(super) records: Vec<Record>,
    pub(super) valid_length: usize,
    /// The offset of the last valid frame, or 0.
    pub(super) last_frame_offset: usize,
}

pub(super) fn format_name(number: u64) -> String {
    format!("log-{number:020}")
}

pub(super) fn parse_name(name: &str) -> Option<u64> {
    let number = name.strip_prefix("log-")?.parse().ok()?;
    (format_name(number) == name).then_some(number)
}

pub(super) fn encode_first_frame(number: u64, replica_id: u64, records: &[Record]) -> Vec<u8> {
    let mut payload = FORMAT.encode_prefix();
    payload.extend_from_slice(&replica_id.to_le_bytes());
    records.iter().for_each(|record| append_encoded(&mut payload, record));
    encode_frame(number, 0, &payload)
}

pub(super) fn encode_frame(number: u64, offset: u64, payload: &[u8]) -> Vec<u8> {
    let mut frame = Vec::with_capacity(HEADER_BYTES + payload.len());
    frame.extend_from_slice(&(payload.len() as u64).to_le_bytes());
    frame.extend_from_slice(&crc32fast::hash(payload).to_le_bytes());
    frame.extend_from_slice(&hash_header(number, offset, &frame).to_le_bytes());
    frame.extend_from_slice(payload);
    frame
}

fn hash_header(number: u64, offset: u64, fields: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&number.to_le_bytes());
    hasher.update(&offset.to_le_bytes());
    hasher.update(fields);
    hasher.finalize()
}

/// Returns the payload's length and CRC if a valid header starts at `offset`.
fn decode_header(number: u64, bytes: &[u8], offset: usize) -> Option<(usize, u32)> {
    let (fields, rest) = bytes.get(offset..)?.split_first_chunk::<12>()?;
    let length = u64::from_le_bytes(*fields.first_chunk()?);
    // The range check keeps a scan through a long torn frame from matching a CRC by chance.
    let is_valid = (1..1 << 40).contains(&length)
        && hash_header(number, offset as u64, fields) == u32::from_le_bytes(*rest.first_chunk()?);
    is_valid.then_some((usize::try_from(length).ok()?, u32::from_le_bytes(*fields.last_chunk()?)))
}

fn decode_frame(number: u64, bytes: &[u8], offset: usize) -> Option<&[u8]> {
    let (length, crc) = decode_header(number, bytes, offset)?;
    let payload = bytes[offset + HEADER_BYTES..].get(..length)?;
    (crc32fast::hash(payload) == crc).then_some(payload)
}

/// Decodes the contents of segment `number`, up to a torn last frame.
pub(super) fn decode_segment(number: u64, bytes: &[u8]) -> Result<Segment, FormatError> {
    let mut segment =
        Segment { replica_id: None, records: Vec::new(), valid_length: 0, last_frame_offset: 0 };
    while let Some(mut payload) = decode_frame(number, bytes, segment.valid_length) {
        segment.last_frame_offset = segment.valid_length;
        segment.valid_length += HEADER_BYTES + payload.len();
        if segment.replica_id.is_none() {
            let (replica_id, rest) =
                FORMAT.strip_prefix(payload)?.split_first_chunk().ok_or(FormatError::WrongMagic)?;
            segment.replica_id = Some(u64::from_le_bytes(*replica_id));
            payload = rest;
        }
        while !payload.is_empty() {
            let record;
            (record, payload) =
                postcard::take_from_bytes(payload).map_err(describe_decoding_error)?;
            segment.records.push(record);
        }
    }

    let end = segment.valid_length;
    let is_corrupt = (end == 0 && bytes.len() > MAX_FIRST_FRAME_BYTES)
        || (end + 1..bytes.len()).any(|offset| decode_header(number, bytes, offset).is_some());
    if is_corrupt {
        return Err(describe_invalid_frame(end));
    }
    Ok(segment)
}

/// Encodes a copy of the last frame of `bytes`, which starts at `offset`.
pub(super) fn encode_frame_copy(bytes: &[u8], offset: usize) -> Vec<u8> {
    [&(offset as u64).to_le_bytes(), &bytes[offset..]].concat()
}

/// Returns the offset of the frame in `copy`, or 0 if `copy` is too short to have one.
pub(super) fn decode_copy_offset(copy: &[u8]) -> u64 {
    copy.first_chunk().map_or(0, |offset| u64::from_le_bytes(*offset))
}

/// Returns the `bytes` of segment `number` up to the offset of `copy`, followed by its frame.
pub(super) fn apply_frame_copy(
    number: u64,
    bytes: &[u8],
    copy: &[u8],
) -> Result<Vec<u8>, FormatError> {
    let result = copy.split_first_chunk().and_then(|(offset, frame)| {
        let offset = usize::try_from(u64::from_le_bytes(*offset)).ok()?;
        let bytes = [bytes.get(..offset)?, frame].concat();
        decode_frame(number, &bytes, offset).is_some().then_some(bytes)
    });
    result.ok_or_else(|| FormatError::Malformed("it holds no frame of the newest segment".into()))
}

pub(super) fn describe_invalid_frame(offset: usize) -> FormatError {
    FormatError::Malformed(format!("the frame at offset {offset} is invalid and is not the last"))
}
