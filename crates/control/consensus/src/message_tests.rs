//! Seeded fuzzing of the decoders of messages between replicas.

use openraft::EntryPayload;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use sandplane_fuzzing::fuzz_decoder;
use sandplane_protocol::rpc::{Rpc, decode_message, encode_message};
use sandplane_protocol::stream::StreamProtocol;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::messages::{
    Append, AppendStream, ConfirmLeaderExit, Envelope, Forward, InstallSnapshot, QueryFloor,
    RequestVote, SendChunk, TransferId, TransferLeadership,
};
use crate::types::{Entry, LogId, Operation, Position, ProposalId, Vote};

fn fuzz_request<R: Rpc>(request: R) {
    fuzz_exchange::<R, R::Reply>(request);
}

/// Also decodes each input as the reply to `request`.
fn fuzz_exchange<R: Serialize + DeserializeOwned, Reply: DeserializeOwned>(request: R) {
    let envelope = Envelope { receiver_id: 1, group_id: Some(2), members: [1, 3].into(), request };
    let sample = encode_message(&envelope);
    fuzz_decoder(&sample, 5000, |bytes| {
        decode_message::<Reply>(bytes).ok();
        decode_message::<Envelope<R>>(bytes).is_ok()
    });
}

#[test]
fn mutated_messages_are_decoded_in_bounded_memory() {
    let (vote, log_id) = (Vote::new(3, 1), LogId::from(Position { term: 3, index: 4 }));
    let id = ProposalId { origin: 5, sequence: 6 };
    let operation = Operation::Apply { id, command: "command".into() };
    let payloads = [EntryPayload::Blank, EntryPayload::Normal(operation.clone())];
    let entries = payloads.map(|payload| Entry { log_id, payload }).into();
    let (prev_log_id, leader_commit) = (Some(log_id), Some(log_id));
    let transfer_id = TransferId { term: 3, sequence: 7 };

    fuzz_request(QueryFloor { nonce: 8, is_joint_recovery: true });
    let request = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit };
    fuzz_exchange::<_, <AppendStream as StreamProtocol>::ServerMessage>(Append(request));
    fuzz_request(ConfirmLeaderExit { term: 3 });
    fuzz_request(RequestVote { request: VoteRequest::new(vote, Some(log_id)), is_pre_vote: true });
    fuzz_request(TransferLeadership(TransferLeaderRequest::new(vote, 2, Some(log_id))));
    fuzz_request(Forward { term: 3, origin: 5, sequence: 9, operations: vec![operation; 2] });
    fuzz_request(SendChunk { transfer_id, offset: 0, data: "chunk".into() });
    fuzz_request(InstallSnapshot { transfer_id, vote });
}
