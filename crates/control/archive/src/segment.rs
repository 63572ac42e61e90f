//! The format of a segment.

use bytes::Bytes;
use sandplane_consensus::{CommandId, CommittedCommand, Format, FormatError};
use sandplane_lifecycle::{ArchivePosition, Term};
use serde::{Deserialize, Serialize};

use crate::Base;

pub(crate) const SEGMENT_FORMAT: Format = Format { magic: b"SPARCHIV", version: 1 };

pub(crate) type Hash = [u8; blake3::OUT_LEN];

/// How a segment changes the state of its predecessor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SegmentKind {
    /// Its commands are applied.
    Commands,
    /// Its newest base replaces the state.
    Base,
    /// It begins a timeline, and changes nothing.
    Opened,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) kind: SegmentKind,
    pub(crate) previous_hash: Option<Hash>,
    pub(crate) last_command_id: Option<CommandId>,
    pub(crate) is_sealed: bool,
    /// The retained bases, newest first.
    pub(crate) bases: [Option<Base>; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub(crate) position: ArchivePosition,
    pub(crate) term: Term,
    pub(crate) header: Header,
    pub(crate) commands: Vec<CommittedCommand>,
}

/// A stored segment without its commands: what a writer needs to append the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveEnd {
    /// The segment's position.
    pub position: ArchivePosition,
    /// The term of the entry at `position.index`.
    pub term: Term,
    pub(crate) header: Header,
    pub(crate) hash: Hash,
    /// Whether it is damaged, so that all but the sequence number is that of the last intact segment.
    pub(crate) is_damaged: bool,
}

impl ArchiveEnd {
    /// Describes the object at `key`, if it is an intact segment.
    pub fn from_segment(key: &str, bytes: &[u8]) -> Option<Self> {
        Some(Segment::decode(bytes, crate::keys::parse_sequence(key)?).ok()?.0)
    }

    /// Returns whether the segment's contents are unknown, so that only a base can follow it.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// Returns whether the timeline ends here, because the cluster is moving to another bucket.
    pub fn is_sealed(&self) -> bool {
        self.header.is_sealed
    }

    /// Returns whether the segment only opens its timeline, so that its index is of an earlier one.
    pub fn is_opening(&self) -> bool {
        self.header.kind == SegmentKind::Opened
    }

    /// Returns the id of the last archived command, if the segment's writer knew it.
    pub fn get_last_command_id(&self) -> Option<CommandId> {
        self.header.last_command_id
    }

    /// Returns the base from which a replay starts.
    pub fn get_newest_base(&self) -> Option<Base> {
        self.header.bases[0]
    }

    /// Returns whether the archive retains a state older than the current one.
    pub fn has_history(&self) -> bool {
        self.header.bases.iter().flatten().any(|base| base.index != self.position.index)
    }

    /// Returns the sequence number below which no retained base needs a segment.
    pub fn get_first_retained_sequence(&self) -> u64 {
        match self.header.bases {
            [_, Some(older_base)] => older_base.first_sequence,
            _ => 0,
        }
    }
}

impl Segment {
    pub(crate) fn encode(&self) -> (ArchiveEnd, Bytes) {
        let bytes = SEGMENT_FORMAT.encode(self);
        (self.to_end(&bytes), bytes)
    }

    /// Verifies and decodes the object at the key of `sequence`.
    pub(crate) fn decode(
        bytes: &[u8],
        sequence: u64,
    ) -> Result<(ArchiveEnd, Vec<CommittedCommand>), FormatError> {
        let segment: Self = SEGMENT_FORMAT.decode(bytes)?;
        let Self { position, header, commands, .. } = &segment;
        let is_consistent = position.sequence == sequence
            && sequence < u64::MAX / 2
            && header.bases.iter().flatten().all(|base| base.first_sequence <= sequence)
            && commands.is_sorted_by(|earlier, later| earlier.index < later.index)
            && commands.last().is_none_or(|last| last.index <= position.index);
        if !is_consistent {
            let message = format!("the numbers in the segment at {position:?} are out of order");
            return Err(FormatError::Malformed(message));
        }
        Ok((segment.to_end(bytes), segment.commands))
    }

    fn to_end(&self, encoding: &[u8]) -> ArchiveEnd {
        let hash = *encoding.last_chunk().expect("an encoding ends in its checksum");
        ArchiveEnd {
            position: self.position,
            term: self.term,
            header: self.header,
            hash,
            is_damaged: false,
        }
    }
}
