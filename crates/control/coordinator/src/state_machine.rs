//! The cluster's state as the consensus library sees it.

use sandplane_consensus::StateMachine;
use sandplane_lifecycle::{ClusterState, Command, Effect, LogIndex, Outcome, Term};
use sandplane_protocol::rpc::encode_message;
use sandplane_testpoint::publish_event;
use serde::{Deserialize, Serialize};

const SESSIONS_PER_SNAPSHOT_PART: usize = 1024;

/// The event that a replica publishes to the simulator before it applies a committed command.
#[derive(Debug)]
pub struct AppliedCommand {
    /// The term of the log entry.
    pub term: Term,
    /// The index of the log entry.
    pub index: LogIndex,
    /// The command.
    pub command: Command,
}

/// Connects the pure state machine to the consensus library.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ReplicatedState<const IS_LIVE: bool = true>(pub(crate) ClusterState);

/// A state to which a recovery applies archived commands, which are no events for the simulator.
pub(crate) type ArchivedState = ReplicatedState<false>;

impl<const IS_LIVE: bool> StateMachine for ReplicatedState<IS_LIVE> {
    type Command = Command;
    type Output = Outcome;
    type Effect = Effect;

    fn apply(&mut self, term: Term, index: LogIndex, command: Command) -> (Outcome, Effect) {
        if IS_LIVE {
            publish_event(|| AppliedCommand { term, index, command: command.clone() });
        }
        self.0.apply(term, index, command)
    }

    fn count_changes(effect: &Effect) -> usize {
        effect.sessions.len()
    }

    fn get_index_offset(&self) -> u64 {
        self.0.get_index_offset()
    }

    fn decode_command(bytes: &[u8]) -> Result<Command, sandplane_encoding::DecodeError> {
        Command::decode(bytes)
    }

    fn encode_in_parts(self) -> impl Iterator<Item = Vec<u8>> + Send + 'static {
        let (header, groups) = self.0.split_for_encoding(SESSIONS_PER_SNAPSHOT_PART);
        let encode_group = |group: Vec<_>| {
            let mut bytes = Vec::new();
            for record in &group {
                postcard::to_extend(record, &mut bytes)
                    .expect("records have infallible serializers");
            }
            bytes
        };
        std::iter::once_with(move || encode_message(&header)).chain(groups.map(encode_group))
    }
}
