//! Reading committed commands from the log, for an archive.

use std::ops::{Bound, RangeInclusive};

use bytes::Bytes;
use sandplane_lifecycle::{LogIndex, Term};
use serde::{Deserialize, Serialize};

use super::Log;
use crate::types::{Operation, Position, ProposalId};

/// The input of one call of [`crate::StateMachine::apply`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedCommand {
    /// The term of the entry.
    pub term: Term,
    /// The index of the entry.
    pub index: LogIndex,
    /// The command as its proposer encoded it.
    pub command: Bytes,
}

/// Identifies a command among those of all logs. A term and an index do not: a cluster whose disks
/// were all rolled back uses both again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandId(ProposalId);

impl Log {
    /// Returns the commands after `previous_index` and up to `applied`, unless one may be purged.
    pub(crate) fn read_commands(
        &self,
        previous_index: u64,
        applied: Position,
        max_bytes: usize,
    ) -> Option<Vec<CommittedCommand>> {
        if applied.index <= previous_index {
            return Some(Vec::new());
        }
        let contents = self.contents.lock();
        // A snapshot is applied before the log is purged. Until then the log can have other entries.
        if !contents.contains(applied) || !contents.entries.contains_key(&(previous_index + 1)) {
            return None;
        }
        let (mut commands, mut length) = (Vec::new(), 0);
        let range = (Bound::Excluded(previous_index), Bound::Included(applied.index));
        for (&index, (term, operation)) in contents.entries.range(range) {
            let Some(Operation::Apply { command, .. }) = operation else { continue };
            length += command.len();
            commands.push(CommittedCommand {
                term: Term(*term),
                index: LogIndex(index),
                command: command.clone(),
            });
            if length >= max_bytes {
                break;
            }
        }
        Some(commands)
    }

    /// Returns the highest index in `range` from which its commands exceed `max_bytes`.
    pub(crate) fn find_excess_index(
        &self,
        range: RangeInclusive<u64>,
        max_bytes: u64,
    ) -> Option<u64> {
        let mut length = 0;
        self.contents.lock().entries.range(range).rev().find_map(|(&index, (_, operation))| {
            if let Some(Operation::Apply { command, .. }) = operation {
                length += command.len() as u64;
            }
            (length > max_bytes).then_some(index)
        })
    }

    pub(crate) fn find_last_command_id(
        &self,
        last_index: u64,
        applied: Position,
    ) -> Option<CommandId> {
        let contents = self.contents.lock();
        if !contents.contains(applied) {
            return None;
        }
        contents.entries.range(..=last_index).rev().find_map(
            |(_, (_, operation))| match operation {
                Some(Operation::Apply { id, .. }) => Some(CommandId(*id)),
                _ => None,
            },
        )
    }
}
