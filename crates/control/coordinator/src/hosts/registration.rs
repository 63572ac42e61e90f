//! Committing a host's new incarnation.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use sandplane_lifecycle::{AssignmentUpdate, Host, HostCommand, LogIndex, Registration};
use sandplane_protocol::node::{Register, RegisterReply};
use sandplane_protocol::rpc::Message;
use sandplane_protocol::{ApiError, AuthenticatedHost, ErrorCode};

use super::peers::add_cluster_fields;
use super::{check_log_loss, get_host_timeouts, get_identity, propose_host_command};
use crate::controllers::recovery::store_binding::wait_for_store_id;
use crate::handle::get_cluster_id;
use crate::node::Node;

/// A host registers without a store id after this, so that a store outage ends no lease.
const STORE_ID_TIMEOUT: Duration = Duration::from_millis(250);

pub(super) async fn register_host(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<AuthenticatedHost>,
    Message(request): Message<Register>,
) -> Result<Message<RegisterReply>, ApiError> {
    caller.check_host(&request.host)?;
    let (url_count, replica_count) = (request.coordinator_count, node.config.replica.peers.len());
    // Otherwise a replica that has formed a cluster by itself would take the hosts of another.
    if replica_count * 2 <= url_count {
        return Err(ErrorCode::InvalidRequest.with_message(format_args!(
            "--coordinators has {url_count} URLs on the host, but {replica_count} on this replica"
        )));
    }
    node.read(|state| get_cluster_id(state).map(drop))?;
    node.read(|state| state.check_agent_support(&request.host, request.supported_rules))
        .map_err(|refusal| ErrorCode::InvalidState.with_message(refusal))?;
    let position = request.log_position.as_ref().filter(|it| it.identity.host == request.host);
    // The local state can lack the host's position and its starting VMs.
    if position.is_some() || !node.replica.has_caught_up() {
        node.replica.read_barrier().await.map_err(ApiError::from)?;
    }
    if let Some(position) = position {
        check_log_loss(&node, &position.identity, position.applied_index).await?;
    }
    // The first heartbeat of a new cluster's host then carries the id, and no upload waits for another.
    node.runtime.timeout(STORE_ID_TIMEOUT, wait_for_store_id(&node)).await.ok();
    let has_unassigned_vms = node.read(|state| {
        request.listed_vms.iter().any(|key| !state.is_vm_assigned(&request.host, key))
    });
    let Register { host: id, previous_incarnation, start_nonce, url, capacity, platform, .. } =
        request;
    let lease_duration = node.config.timeouts.lease_duration;
    let registration = Registration {
        host: id.clone(),
        previous_incarnation,
        start_nonce,
        url,
        capacity,
        platform,
        lease_duration,
        has_unassigned_vms,
        is_disk_full: request.is_disk_full,
        supported_rules: request.supported_rules,
        zone: request.zone,
    };
    // The state below shows the outcome, also of an earlier copy of this request.
    propose_host_command(&node, HostCommand::Register(registration)).await?;
    let log = node.get_log_status();
    node.read(|state| {
        Ok(Message(match state.get_host(&id) {
            Some(host) if host.start_nonce() == start_nonce => RegisterReply::Registered {
                identity: get_identity(state, host)?,
                timeouts: get_host_timeouts(&node, host),
                update: Box::new(AssignmentUpdate {
                    log,
                    ..add_cluster_fields(state, host.get_assignment_update(LogIndex::default()))
                }),
            },
            host => {
                RegisterReply::WrongIncarnation(host.map(Host::incarnation).unwrap_or_default())
            }
        }))
    })
}
