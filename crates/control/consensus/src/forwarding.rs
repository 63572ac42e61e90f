//! Carries batches of operations to the leader, which appends each batch at most once.
//!
//! A batch is valid for one term. A term's leader is one process, so it can recognize repeated
//! batches in memory.

use std::sync::Arc;

use futures::StreamExt;
use openraft::errors::ClientWriteError;
use openraft::raft::WriteOption;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::StateMachine;
use crate::executor::run_in_scope;
use crate::log::MAX_BATCH_BYTES;
use crate::messages::{Forward, ForwardOutcome};
use crate::node::{Node, run_until};
use crate::types::{Leader, LogId, Operation, Position};

/// Operations that arrive while this many batches are uncommitted form the next batch.
const MAX_BATCHES_IN_FLIGHT: usize = 8;

pub(crate) struct Submission {
    pub(crate) operation: Operation,
    /// Receives the term for which the operation was forwarded, and the outcome.
    pub(crate) reply: oneshot::Sender<(u64, ForwardOutcome)>,
}

/// Takes submissions whose proposers still wait from `queue`, up to the length of one batch.
fn take_batch(first: Submission, queue: &mut mpsc::Receiver<Submission>) -> Vec<Submission> {
    let mut batch = Vec::new();
    let mut length = 0;
    let mut next = Some(first);
    while let Some(submission) = next {
        if !submission.reply.is_closed() {
            length += submission.operation.get_max_entry_length();
            batch.push(submission);
        }
        next = if length < MAX_BATCH_BYTES { queue.try_recv().ok() } else { None };
    }
    batch
}

impl<M: StateMachine> Node<M> {
    /// Sends the queued submissions to the leader in batches.
    pub(crate) async fn forward_submissions(
        self: &Arc<Self>,
        mut queue: mpsc::Receiver<Submission>,
    ) {
        let slots = Arc::new(Semaphore::new(MAX_BATCHES_IN_FLIGHT));
        let mut sequence = 0;
        while let Ok(slot) = slots.clone().acquire_owned().await
            && let Some(first) = queue.recv().await
        {
            let leader = self.log.leader.wait_for(|leader| *leader).await;
            let batch = take_batch(first, &mut queue);
            sequence += 1;
            let node = self.clone();
            self.runtime.spawn_detached(run_in_scope(self.runtime.clone(), async move {
                let _slot = slot;
                run_until(node.wait_until_stopped(), node.forward(leader, sequence, batch)).await;
            }));
        }
    }

    async fn forward(&self, leader: Leader, sequence: u64, batch: Vec<Submission>) {
        let (operations, mut replies): (_, Vec<_>) =
            batch.into_iter().map(|it| (it.operation, it.reply)).unzip();
        let Leader { term, id } = leader;
        let request = Forward { term, origin: self.proposals.origin, sequence, operations };
        let deliver = async {
            if id == self.config.id {
                return self.commit(request).await;
            }
            let (mut outcome, mut call) = self.call_leader(id, &request).await;
            // A repeat gets `Unknown`, and cancelling the first copy could stop its append.
            while outcome == ForwardOutcome::Unknown
                && let Some((_, result)) = call.wait_for_open_attempt().await
            {
                outcome = result.unwrap_or(outcome);
            }
            if let ForwardOutcome::Committed(index) = outcome {
                // A proposer then wakes only once, for its output.
                self.wait_until_applied(index).await;
            }
            outcome
        };
        // Once every proposer has its output or has timed out, the reply is of no use.
        let abandoned = async {
            for reply in replies.iter_mut().rev() {
                reply.closed().await;
            }
            // It usually follows at once, and a cancelled call resets its connection.
            self.runtime.sleep(self.config.tuning.heartbeat_interval).await;
        };
        let outcome = run_until(abandoned, self.run_while_leading(leader, deliver)).await;
        let outcome = outcome.flatten().unwrap_or(ForwardOutcome::Unknown);
        replies.into_iter().for_each(|reply| reply.send((term, outcome)).unwrap_or(()));
    }

    /// Commits the batch if it is new and this replica is the leader of its term.
    pub(crate) async fn commit(&self, batch: Forward) -> ForwardOutcome {
        if self.get_leader_term() != Some(batch.term) {
            // Another copy can have been appended while this replica led.
            return ForwardOutcome::Unknown;
        }
        let is_new = self.seen_batches.lock().insert(batch.term, batch.origin, batch.sequence);
        if !is_new && !is_bug_planted("r7_appends_batch_twice") {
            record_coverage("raft_duplicate_batch_ignored");
            return ForwardOutcome::Unknown;
        }
        self.append_batch(batch).await.unwrap_or(ForwardOutcome::Unknown)
    }

    async fn append_batch(&self, batch: Forward) -> Option<ForwardOutcome> {
        let leader = *LogId::from(Position { term: batch.term, index: 0 }).committed_leader_id();
        let raft = self.get_raft().ok()?;
        let write = raft.client_write_many(batch.operations, WriteOption::expect_leader(leader));
        let mut results = write.await.ok()?;
        let mut last_index = 0;
        while let Some(result) = results.next().await {
            match result.ok()? {
                Ok(response) => last_index = last_index.max(response.log_id.index()),
                // The library checks this once for the batch, before it appends any entry.
                Err(ClientWriteError::ForwardToLeader(_)) => return Some(ForwardOutcome::Refused),
                Err(_) => return None,
            }
        }
        Some(ForwardOutcome::Committed(last_index))
    }
}
