//! The interface of the replicated state.

use sandplane_encoding::DecodeError;
use sandplane_lifecycle::{LogIndex, Term};
use sandplane_protocol::rpc::encode_message;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// State that every replica derives from the same sequence of commands.
///
/// `Clone` must be O(1), for example with persistent maps: snapshots are written from a clone
/// while commands continue to apply.
pub trait StateMachine:
    Clone + Default + Serialize + DeserializeOwned + Send + Sync + 'static
{
    /// A change of the state. Each proposal is applied at most once.
    type Command: Serialize + DeserializeOwned + Send + 'static;
    /// The result that the proposer receives.
    type Output: Send + 'static;
    /// The description of a change that every replica's [`OnApply`] callback receives.
    type Effect: Send + 'static;

    /// Applies the committed `command` deterministically. `index` rises with every call, and
    /// `term` is the term of the leader that appended the command.
    fn apply(
        &mut self,
        term: Term,
        index: LogIndex,
        command: Self::Command,
    ) -> (Self::Output, Self::Effect);

    /// Returns the number of records that the command with `effect` has changed, as a measure of its work.
    fn count_changes(_effect: &Self::Effect) -> usize {
        1
    }

    /// Returns the amount by which every [`LogIndex`] in this crate's interface exceeds the index of its
    /// Raft entry. A command may raise it, so that a state from another log keeps rising indexes.
    fn get_index_offset(&self) -> u64 {
        0
    }

    /// Decodes the command of a log entry, which an earlier release may have written.
    fn decode_command(bytes: &[u8]) -> Result<Self::Command, DecodeError> {
        sandplane_encoding::decode(bytes)
    }

    /// Returns the state's `postcard` encoding in consecutive parts. A large state encodes each
    /// part on demand, so that a snapshot is never in memory as a whole.
    fn encode_in_parts(self) -> impl Iterator<Item = Vec<u8>> + Send + 'static {
        std::iter::once_with(move || encode_message(&self))
    }
}

/// A change of the local state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Applied<E> {
    /// One command was applied, with this effect.
    Entry(E),
    /// The whole state was replaced.
    Snapshot,
    /// The replica has caught up. The entries before this may have been committed long ago.
    CaughtUp,
}

/// Called in log order after each change is visible to `Replica::read`. It may read the state, and
/// must not block. It is not called for the state that `Replica::start` loads from the disk.
pub type OnApply<E> = Box<dyn Fn(Applied<E>) + Send + Sync>;
