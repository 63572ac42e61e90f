//! Committing a create or resume that may have to wait for capacity.

use std::time::Duration;

use sandplane_lifecycle::{Outcome, Refusal, SessionCommand};
use sandplane_protocol::ApiError;

use super::admission::begin_wait;
use super::waiters::Priority;
use crate::node::Node;

/// Limit on a request's time in the queue.
const CAPACITY_TIMEOUT: Duration = Duration::from_secs(60);
/// Limit on its proposals, each of which another request can precede.
const MAX_PROPOSAL_COUNT: usize = 16;

/// Proposes `command`, and repeats it after `NoCapacity` for as long as evictions make room for it.
pub(super) async fn propose_vm_start(
    node: &Node,
    command: SessionCommand,
) -> Result<Outcome, ApiError> {
    let queue = &node.capacity_queue;
    let (ticket, start) = (queue.create_ticket(), node.runtime.now());
    for _ in 0..MAX_PROPOSAL_COUNT {
        let outcome = node.propose(command.clone()).await?;
        if outcome != Err(Refusal::NoCapacity) {
            return Ok(outcome);
        }
        // Without a demand, another request has created the session meanwhile.
        let Some(demand) = node.read(|state| state.find_vm_demand(&command)) else { continue };
        begin_wait(node, demand.session.id(), Priority::Restore);
        let timeout = CAPACITY_TIMEOUT.saturating_sub(node.runtime.now() - start);
        let wait = node.runtime.timeout(timeout, queue.wait_for_capacity(ticket, demand));
        if !wait.await.unwrap_or(false) {
            break;
        }
    }
    Ok(Err(Refusal::NoCapacity))
}
