//! Proposals, each of which is applied at most once.
//!
//! A log entry names its proposal, so the proposing replica takes the output from its own state
//! machine. Outputs never cross the network, and a lost reply from the leader costs nothing.
//!
//! A proposal is submitted again only if no earlier submission can ever be applied: the leader
//! refused it, or the local state has passed the term for which it was submitted without it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::{Either, select};
use parking_lot::Mutex;
use sandplane_protocol::rpc::encode_message;
use sandplane_runtime::Backoff;
use sandplane_testpoint::record_coverage;
use tokio::sync::{mpsc, oneshot};

use crate::forwarding::Submission;
use crate::messages::ForwardOutcome;
use crate::node::Node;
use crate::types::{Operation, ProposalId};
use crate::{ReplicaError, StateMachine};

/// Maximum length of an encoded command.
pub const MAX_COMMAND_BYTES: usize = 4 << 20;

/// The pending proposals of this process.
pub(crate) struct Proposals<O> {
    /// Drawn at random when the replica starts.
    pub(crate) origin: u64,
    next_sequence: AtomicU64,
    waiters: Mutex<BTreeMap<u64, oneshot::Sender<O>>>,
    queue: mpsc::Sender<Submission>,
}

/// Removes a waiter when dropped.
struct Registration<'a, O> {
    proposals: &'a Proposals<O>,
    id: ProposalId,
}

impl<O> Drop for Registration<'_, O> {
    fn drop(&mut self) {
        self.proposals.waiters.lock().remove(&self.id.sequence);
    }
}

impl<O> Proposals<O> {
    pub(crate) fn new(origin: u64, capacity: usize) -> (Self, mpsc::Receiver<Submission>) {
        let (queue, receiver) = mpsc::channel(capacity);
        let (next_sequence, waiters) = Default::default();
        (Self { origin, next_sequence, waiters, queue }, receiver)
    }

    /// Passes `output` to the proposer, if that is a caller in this process.
    pub(crate) fn complete(&self, id: ProposalId, output: O) {
        if id.origin == self.origin
            && let Some(waiter) = self.waiters.lock().remove(&id.sequence)
        {
            drop(waiter.send(output));
        }
    }

    fn register(&self, waiter: oneshot::Sender<O>) -> Result<Registration<'_, O>, ReplicaError> {
        let mut waiters = self.waiters.lock();
        if waiters.len() >= self.queue.max_capacity() {
            return Err(ReplicaError::Overloaded(waiters.len()));
        }
        let sequence = self.next_sequence.fetch_add(1, Ordering::Relaxed);
        waiters.insert(sequence, waiter);
        Ok(Registration { proposals: self, id: ProposalId { origin: self.origin, sequence } })
    }

    /// Returns the term for which `operation` was forwarded and the outcome, or `None` if the
    /// replica has stopped.
    async fn submit(&self, operation: Operation) -> Option<(u64, ForwardOutcome)> {
        let (reply, receiver) = oneshot::channel();
        self.queue.send(Submission { operation, reply }).await.ok()?;
        receiver.await.ok()
    }
}

impl<M: StateMachine> Node<M> {
    /// Submits `command` until it has been applied locally.
    pub(crate) async fn propose(&self, command: M::Command) -> Result<M::Output, ReplicaError> {
        let command = encode_message(&command);
        if command.len() > MAX_COMMAND_BYTES {
            return Err(ReplicaError::TooLarge(command.len()));
        }
        let (sender, mut receiver) = oneshot::channel();
        let registration = self.proposals.register(sender)?;
        let operation = Operation::Apply { id: registration.id, command: command.into() };
        let mut backoff = self.create_backoff();
        loop {
            let attempt = pin!(self.submit_once(operation.clone(), &mut backoff));
            let is_retry_safe = match select(&mut receiver, attempt).await {
                Either::Left((output, _)) => return output.map_err(|_| ReplicaError::OutcomeLost),
                Either::Right((is_retry_safe, _)) => is_retry_safe,
            };
            // On another thread, the output can have arrived after it was polled.
            if let Ok(output) = receiver.try_recv() {
                return Ok(output);
            }
            if !is_retry_safe {
                record_coverage("raft_proposal_outcome_lost");
                return Err(ReplicaError::OutcomeLost);
            }
            record_coverage("raft_proposal_retried");
        }
    }

    /// Submits `operation` and waits until the local state includes it or never will. Returns
    /// `false` if the state may include it without its entry having been applied locally.
    async fn submit_once(&self, operation: Operation, backoff: &mut Backoff) -> bool {
        let get_install_count = || self.state.read().install_count;
        let install_count = get_install_count();
        match self.proposals.submit(operation).await {
            None => false,
            Some((_, ForwardOutcome::Committed(index))) => {
                self.wait_until_applied(index).await;
                false
            }
            Some((_, ForwardOutcome::Refused)) => {
                self.wait_before_retry(backoff).await;
                true
            }
            Some((term, ForwardOutcome::Unknown)) => {
                self.applied_position.wait_until(|it| it.is_some_and(|it| it.term > term)).await;
                get_install_count() == install_count
            }
        }
    }

    /// Catches up with the leader, and commits a random group id unless one is committed already.
    pub(crate) async fn establish_group_id(&self) {
        let mut backoff = self.create_backoff();
        loop {
            self.wait_for_read_position().await;
            if self.log.get_metadata().group_id.is_some() {
                return;
            }
            self.proposals.submit(Operation::SetGroupId(self.proposals.origin)).await;
            self.wait_before_retry(&mut backoff).await;
        }
    }
}
