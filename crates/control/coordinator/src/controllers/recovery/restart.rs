//! Repeating a recovery whose counter floor is below a host's incarnation.
//!
//! Only another bucket records the floor of a restore into it. The incarnations of that restore look like
//! lost commands, and the remedy for those is another recovery, with a higher floor.

use sandplane_lifecycle::{BindingBasis, ClusterState};
use sandplane_protocol::node::HostIdentity;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_snapshot::SnapshotEngine;

use super::store_binding::generate_store_id;
use super::store_witnesses::find_replica_witnesses;
use super::timelines::commit_timeline;
use super::{RecoveryError, STORE_TIMEOUT, check_marker, wait_for_engine};
use crate::node::Node;

/// Puts a stored floor above all incarnations of the cluster that issued one. A floor between them would
/// void that cluster's tombstones.
const INCARNATION_MARGIN: u64 = 1 << 31;
/// Limit on the distance by which one registration raises the floor: that of about 240 restores.
const MAX_INCARNATION_LEAD: u64 = 1 << 40;

/// Stores a floor above the incarnation of `identity`, and fails, if the current recovery has not issued it.
/// A registration would replace that incarnation on the host's disk before the counters exceed it.
pub(crate) async fn check_previous_incarnation(
    node: &Node,
    identity: &HostIdentity,
) -> Result<(), ApiError> {
    let HostIdentity { cluster, host, incarnation } = identity;
    let needs_higher_floor = |state: &ClusterState| {
        state.recovery_phase().is_some()
            && state.id() == Some(cluster)
            && !state.is_incarnation_before_restore(*incarnation)
            && incarnation.0 - state.get_counter_floor() <= MAX_INCARNATION_LEAD
            && state.get_host(host).is_none_or(|it| it.incarnation() < *incarnation)
    };
    if !node.read(needs_higher_floor) {
        return Ok(());
    }
    let floor = incarnation.0 + INCARNATION_MARGIN;
    let write = async { wait_for_engine(node).await.write_counter_floor(floor).await };
    if !matches!(node.runtime.timeout(STORE_TIMEOUT, write).await, Ok(Ok(()))) {
        tracing::warn!(%host, floor, "cannot store a counter floor above the host's incarnation");
    }
    Err(ErrorCode::Unavailable.with_message(format_args!(
        "the recovery has not raised its counters above incarnation {incarnation} of host {host} yet"
    )))
}

/// Starts the recovery again if a host has shown a lost log and the store has a higher floor, and returns
/// whether it has. A new store id does that, and the hosts must confirm it again.
pub(crate) async fn restart_outdated_recovery(
    node: &Node,
    engine: &SnapshotEngine,
) -> Result<bool, RecoveryError> {
    let state = node.read(Clone::clone);
    if !state.is_log_lost()
        || state.recovery_phase().is_none()
        || engine.list_counter_floors().await?.pop_last() <= Some(state.get_counter_floor())
    {
        return Ok(false);
    }
    state.store_id().inspect(|&id| engine.set_store_id(id));
    check_marker(engine).await?;
    let addresses = find_replica_witnesses(node, engine).await?;
    commit_timeline(node, &state, generate_store_id(node, &state), addresses, BindingBasis::Marker)
        .await?;
    tracing::info!(
        "repeating the recovery with a higher counter floor; no further restore is needed"
    );
    Ok(true)
}
