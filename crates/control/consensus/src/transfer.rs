//! Snapshot transfer in chunks. The receiver assembles one transfer at a time in memory.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use sandplane_protocol::ApiError;
use sandplane_protocol::rpc::RpcError;

use crate::StateMachine;
use crate::applier::to_raft_snapshot;
use crate::image::Snapshot;
use crate::messages::{InstallSnapshot, SendChunk, TransferId};
use crate::node::{Node, to_unavailable};
use crate::types::Vote;

const MAX_CHUNK_ATTEMPTS: u32 = 8;
/// The lowest rate at which a receiver is expected to decode and store a snapshot.
const MIN_INSTALL_BYTES_PER_SECOND: f64 = 4e6;

#[derive(Default)]
pub(crate) struct Transfers {
    next_sequence: AtomicU64,
    /// The newest transfer to this replica, and its data until it is installed.
    incoming: Mutex<(TransferId, Option<Vec<u8>>)>,
}

fn describe_unknown_transfer(id: TransferId) -> ApiError {
    to_unavailable(format_args!("{id:?} is not in progress or lacks earlier chunks"))
}

impl Transfers {
    pub(crate) fn receive_chunk(&self, chunk: SendChunk) -> Result<(), ApiError> {
        let mut incoming = self.incoming.lock();
        if chunk.transfer_id > incoming.0 {
            *incoming = (chunk.transfer_id, Some(Vec::new()));
        }
        match &mut *incoming {
            (id, Some(data)) if *id == chunk.transfer_id && chunk.offset <= data.len() as u64 => {
                // A lower offset is a duplicate.
                if chunk.offset == data.len() as u64 {
                    data.extend_from_slice(&chunk.data);
                }
                Ok(())
            }
            _ => Err(describe_unknown_transfer(chunk.transfer_id)),
        }
    }

    fn take_data(&self, id: TransferId) -> Result<Vec<u8>, ApiError> {
        let mut incoming = self.incoming.lock();
        let data = if incoming.0 == id { incoming.1.take() } else { None };
        data.ok_or_else(|| describe_unknown_transfer(id))
    }
}

impl<M: StateMachine> Node<M> {
    /// Sends `snapshot` as the leader with `vote`, and returns the peer's vote.
    pub(crate) async fn send_snapshot(
        &self,
        peer_id: u64,
        vote: Vote,
        snapshot: Snapshot<M>,
    ) -> Result<Vote, RpcError> {
        let tuning = &self.config.tuning;
        let sequence = self.transfers.next_sequence.fetch_add(1, Ordering::Relaxed);
        let transfer_id = TransferId { term: vote.leader_id.term, sequence };
        // An empty chunk comes first, so that nothing is encoded for a peer that is down.
        self.send_chunk(peer_id, transfer_id, 0, Bytes::new()).await?;
        let mut blocks = self.snapshots.encode(snapshot);
        let mut offset = 0;
        while let Some((_, block)) = blocks.next().await {
            for chunk in block.chunks(tuning.snapshot_chunk_bytes) {
                self.send_chunk(peer_id, transfer_id, offset, block.slice_ref(chunk)).await?;
                offset += chunk.len() as u64;
            }
        }
        let timeout = tuning.request_timeout
            + Duration::from_secs_f64(offset as f64 / MIN_INSTALL_BYTES_PER_SECOND);
        self.call(peer_id, InstallSnapshot { transfer_id, vote }, timeout).await
    }

    async fn send_chunk(
        &self,
        peer_id: u64,
        transfer_id: TransferId,
        offset: u64,
        data: Bytes,
    ) -> Result<(), RpcError> {
        let (mut attempt, bulk_timeout) = (1, &self.bulk_timeouts[&peer_id]);
        loop {
            let chunk = SendChunk { transfer_id, offset, data: data.clone() };
            let message = bulk_timeout.start_message(data.len(), self.config.tuning.rpc_timeout);
            let started_at = self.runtime.now();
            let result = self.call(peer_id, chunk, message.timeout).await;
            match result {
                Ok(()) => bulk_timeout.record_reply(message, started_at, self.runtime.now()),
                Err(RpcError::Timeout(_)) => bulk_timeout.record_timeout(message, started_at),
                Err(_) => {}
            }
            match result {
                Err(RpcError::Timeout(_) | RpcError::Transport(_))
                    if attempt < MAX_CHUNK_ATTEMPTS => {}
                result => return result,
            }
            attempt += 1;
        }
    }

    pub(crate) async fn install_transfer(
        &self,
        request: InstallSnapshot,
    ) -> Result<Vote, ApiError> {
        let raft = self.get_raft()?;
        let data = self.transfers.take_data(request.transfer_id)?;
        let snapshot = self.snapshots.decode(data.into()).await.map_err(to_unavailable)?;
        let response = raft.install_full_snapshot(request.vote, to_raft_snapshot(snapshot)).await;
        Ok(response.map_err(to_unavailable)?.vote)
    }
}
