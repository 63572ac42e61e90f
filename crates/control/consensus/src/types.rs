//! The types with which `openraft` is instantiated.

use std::fmt;

use bytes::Bytes;
use openraft::EntryPayload;
use openraft::impls::leader_id_std::LeaderId;
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::vote::RaftLeaderId;
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Operation,
        R = (),
        Node = openraft::impls::EmptyNode,
        // The library's default allows several leaders per term.
        LeaderId = LeaderId<u64, u64>,
        AsyncRuntime = crate::executor::Executor,
);

pub(crate) type Entry = EntryOf<Types>;
pub(crate) type LogId = LogIdOf<Types>;
pub(crate) type Vote = VoteOf<Types>;

/// The id of a log entry in stored formats. Ordered by term, then index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub(crate) term: u64,
    pub(crate) index: u64,
}

impl From<LogId> for Position {
    fn from(id: LogId) -> Self {
        Self { term: id.committed_leader_id().term, index: id.index() }
    }
}

impl From<Position> for LogId {
    fn from(position: Position) -> Self {
        Self::new(LeaderId::new(position.term, 0u64).to_committed(), position.index)
    }
}

/// An elected leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Leader {
    pub(crate) term: u64,
    pub(crate) id: u64,
}

/// Identifies a proposal among those of all replica processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProposalId {
    /// Drawn at random when the proposing replica starts.
    pub(crate) origin: u64,
    pub(crate) sequence: u64,
}

/// The payload of a log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Operation {
    /// Sets the id of the Raft group, unless an earlier entry did.
    SetGroupId(u64),
    /// Applies an encoded command.
    Apply { id: ProposalId, command: Bytes },
}

impl Operation {
    /// Returns an upper bound of the encoded length of an entry with this payload.
    pub(crate) fn get_max_entry_length(&self) -> usize {
        const MAX_OVERHEAD_BYTES: usize = 64;
        match self {
            Self::SetGroupId(_) => MAX_OVERHEAD_BYTES,
            Self::Apply { command, .. } => MAX_OVERHEAD_BYTES + command.len(),
        }
    }
}

/// Returns an upper bound of the encoded length of the operation of `entry`.
pub(crate) fn get_max_entry_length(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(operation) => operation.get_max_entry_length(),
        _ => 0,
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::SetGroupId(id) => write!(formatter, "set group id {id:016x}"),
            Self::Apply { id, .. } => write!(formatter, "apply {:016x}/{}", id.origin, id.sequence),
        }
    }
}
