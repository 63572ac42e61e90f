//! Committing a new incarnation.

use std::time::Duration;

use sandplane_lifecycle::{AssignmentUpdate, Timeouts};
use sandplane_protocol::node::{HostIdentity, Register, RegisterReply};
use sandplane_protocol::rpc::RpcClient;
use sandplane_protocol::{ApiError, ErrorCode, TokenSet};
use sandplane_runtime::{HedgePolicy, HedgedCall, Runtime};

use super::{create_hedge_config, describe_replaced_timeline};
use crate::AgentError;

/// Only every this many failed attempts is logged.
const LOGGED_FAILURE_INTERVAL: u64 = 60;

/// A committed incarnation, and the means to reach its coordinators.
#[derive(Clone)]
pub struct Registration {
    /// The agent's identity.
    pub identity: HostIdentity,
    /// The cluster's timeouts.
    pub timeouts: Timeouts,
    /// All of the host's assignments.
    pub update: AssignmentUpdate,
    pub(super) runtime: Runtime,
    pub(super) rpc: RpcClient,
    pub(super) urls: Vec<String>,
    /// The replica that answered.
    pub(super) replica_index: usize,
}

/// Sends `request` to the coordinators at `urls` until it is committed.
pub async fn register_incarnation(
    runtime: &Runtime,
    tokens: TokenSet,
    urls: Vec<String>,
    mut request: Register,
) -> Result<Registration, AgentError> {
    let mut replica_index = (runtime.random_u64().checked_rem(urls.len() as u64))
        .ok_or(AgentError::NoCoordinators)? as usize;
    let rpc = RpcClient::new(runtime.clone(), tokens);
    loop {
        let reply;
        (replica_index, reply) =
            call_until_answered(runtime, &rpc, &urls, replica_index, &request).await;
        match reply {
            RegisterReply::Registered { identity, timeouts, update } => {
                let runtime = runtime.clone();
                return Ok(Registration {
                    identity,
                    timeouts,
                    update: *update,
                    runtime,
                    rpc,
                    urls,
                    replica_index,
                });
            }
            RegisterReply::WrongIncarnation(current) => request.previous_incarnation = current,
        }
    }
}

/// Returns the index of the replica that answers first, and its reply.
async fn call_until_answered(
    runtime: &Runtime,
    rpc: &RpcClient,
    urls: &[String],
    first_index: usize,
    request: &Register,
) -> (usize, RegisterReply) {
    // Only the reply has the cluster's own value.
    let timeout = Timeouts::default().lease_duration;
    let policy = HedgePolicy::new(create_hedge_config());
    let get_index = |target: usize| (first_index + target) % urls.len();
    let start_attempt = |target| send_registration(rpc, &urls[get_index(target)], request, timeout);
    let mut call = HedgedCall::new(runtime, &policy, urls.len());
    let mut failure_count = 0_u64;
    loop {
        match call.wait_for_result(start_attempt).await {
            (target, Ok(reply)) => return (get_index(target), reply),
            (_, Err(error)) => {
                failure_count += 1;
                if failure_count.is_multiple_of(LOGGED_FAILURE_INTERVAL) {
                    tracing::warn!(%error, failure_count, "cannot register with a coordinator");
                }
            }
        }
    }
}

/// Sends `request` once, and refuses a reply from an earlier timeline than that of its position.
async fn send_registration(
    rpc: &RpcClient,
    url: &str,
    request: &Register,
    timeout: Duration,
) -> Result<RegisterReply, ApiError> {
    let reply = rpc
        .call(url, request, timeout)
        .await
        .map_err(|error| ErrorCode::Unavailable.with_message(error))?;
    if let RegisterReply::Registered { identity, update, .. } = &reply
        && let Some(position) = &request.log_position
        && position.identity.cluster == identity.cluster
        && update.log.is_replaced_by(&position.log)
    {
        return Err(describe_replaced_timeline(url));
    }
    Ok(reply)
}
