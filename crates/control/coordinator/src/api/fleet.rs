//! Backing up the state, verifying a host, and comparing the state with its VMs.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::response::IntoResponse;
use futures::StreamExt;
use http::header::CONTENT_TYPE;
use sandplane_lifecycle::{
    ArchiveCommand, Assignment, ClusterState, Host, HostId, Intent, LogIndex, VmKey,
};
use sandplane_protocol::json::Checked;
use sandplane_protocol::node::{ListVms, VerifyHost};
use sandplane_protocol::rpc::RpcError;
use sandplane_protocol::{ApiError, ErrorCode, api};
use sandplane_testpoint::is_bug_planted;

use super::conversions::to_api_error;
use super::wait::HOST_TIMEOUT;
use crate::controllers::archive::exchange::query_peers;
use crate::controllers::recovery::host_stores::run_host_challenge;
use crate::controllers::recovery::read_recovered_state;
use crate::handle::get_cluster_id;
use crate::hosts::get_identity;
use crate::hosts::verification::verify_from_any_replica;
use crate::node::Node;

const ARCHIVE_POSITION_TIMEOUT: Duration = Duration::from_secs(5);
const PEER_TIMEOUT: Duration = Duration::from_secs(1);

/// Export the coordinators' state, with every command that was acknowledged before the call.
#[utoipa::path(
    get, path = "/v1/backup",
    responses(
        (status = 200, description = "The backup", content_type = "application/octet-stream"),
        (status = "default", description = "Error", body = ApiError),
    )
)]
pub(super) async fn export_backup(
    State(node): State<Arc<Node>>,
) -> Result<impl IntoResponse, ApiError> {
    get_cluster_id(&read_recovered_state(&node).await?)?;
    // A backup is most useful during a failure, so it needs neither the store nor a commit.
    let recording = node.runtime.timeout(ARCHIVE_POSITION_TIMEOUT, record_archive_position(&node));
    if !matches!(recording.await, Ok(Ok(()))) {
        tracing::warn!("the backup may lack the archive's latest position");
    }
    // The head precedes the encoding, so a client has no reason to ask a second replica.
    let blocks = node.replica.export_backup().await?.map(Ok::<_, Infallible>);
    Ok(([(CONTENT_TYPE, "application/octet-stream")], Body::from_stream(blocks)))
}

/// Commits how far the log is archived, so that a recovery from this state refuses a bucket that ends earlier.
async fn record_archive_position(node: &Node) -> Result<(), ApiError> {
    // Another replica may have confirmed a request with a position that it has not announced yet.
    node.runtime.timeout(PEER_TIMEOUT, query_peers(node)).await.ok();
    let archived_index = node.archive.get_index();
    if archived_index > node.read(ClusterState::get_confirmed_archive_index)
        && !is_bug_planted("r29_backup_omits_archive_position")
    {
        node.propose(ArchiveCommand::ConfirmSaves(archived_index)).await?.map_err(to_api_error)?;
    }
    Ok(())
}

/// Test that a host answers at its URL, accepts the current token and can write to the object store.
#[utoipa::path(
    post, path = "/v1/hosts/{id}/verify", params(("id" = String, Path)),
    responses((status = 200, description = "The result", body = api::HostVerification), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn verify_host(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<HostId>>,
) -> Result<Json<api::HostVerification>, ApiError> {
    let state = node.read_linearizable(Clone::clone).await?;
    let host = state.require_host(&id).map_err(to_api_error)?;
    let request = VerifyHost { recipient: get_identity(&state, host)?, checks_write_access: true };
    let url = host.url();
    let problem = match verify_from_any_replica(&node, url, &request).await {
        Ok(Ok(())) => match run_host_challenge(&node, request.recipient).await {
            Ok(true) => None,
            Ok(false) => Some(
                "the host uses a copy of the object store; check its endpoint and bucket"
                    .to_owned(),
            ),
            Err(error) => Some(format!("the host's object store cannot be identified: {error}")),
        },
        Ok(Err(cause)) => Some(format!("the host cannot write to the object store: {cause}")),
        Err(error @ RpcError::Timeout(_)) => {
            Some(format!("the host at {url} or its object store does not answer: {error}"))
        }
        Err(error) => Some(format!(
            "the request to {url} failed: {error}; check the host's --advertise-url, certificate and token"
        )),
    };
    Ok(Json(api::HostVerification { problem }))
}

/// Compare the VMs that a host's driver lists with the coordinators' table.
#[utoipa::path(
    get, path = "/v1/hosts/{id}/vms", params(("id" = String, Path)),
    responses((status = 200, description = "The comparison", body = api::VmComparison), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn compare_vms(
    State(node): State<Arc<Node>>,
    Checked(Path(id)): Checked<Path<HostId>>,
) -> Result<Json<api::VmComparison>, ApiError> {
    let mut comparison = compare_vms_once(&node, &id).await?;
    if !comparison.stray.is_empty() {
        // A VM can be created and destroyed between two reads of the table. Its id is never used
        // again, so a second comparison does not list it.
        let first_stray = comparison.stray;
        comparison = compare_vms_once(&node, &id).await?;
        comparison.stray.retain(|vm| first_stray.contains(vm));
    }
    Ok(Json(comparison))
}

/// Reads the table before and after the listing, and reports what contradicts both.
async fn compare_vms_once(node: &Node, id: &HostId) -> Result<api::VmComparison, ApiError> {
    let before = read_recovered_state(node).await?;
    let host = before.require_host(id).map_err(to_api_error)?;
    let request = ListVms { recipient: get_identity(&before, host)? };
    let keys = node.create_host_client(id).call(host.url(), &request, HOST_TIMEOUT).await.map_err(
        |error| {
            ErrorCode::Unavailable
                .with_message(format_args!("host {id} did not list its VMs: {error}"))
        },
    )?;
    let after = read_recovered_state(node).await?;

    let to_api_vm = |VmKey { cluster, session, vm }| api::Vm { cluster, session, vm_id: vm };
    let select_vms = |state: &ClusterState,
                      filter: fn(&Host, &Assignment) -> bool|
     -> BTreeSet<_> {
        let Some(host) = state.get_host(id) else { return BTreeSet::new() };
        let assignments = host.get_assignment_update(LogIndex::default()).assignments.into_iter();
        let cluster = &request.recipient.cluster;
        assignments
            .filter(|assignment| filter(host, assignment))
            .map(|it| api::Vm {
                cluster: cluster.clone(),
                session: it.session.clone(),
                vm_id: it.vm,
            })
            .collect()
    };
    let must_exist = |host: &Host, assignment: &Assignment| {
        !matches!(assignment.intent, Intent::Restore | Intent::Retire)
            && !host.is_vm_lost(assignment)
    };
    let required = &select_vms(&before, must_exist) & &select_vms(&after, must_exist);
    let assigned = &select_vms(&before, |_, _| true) | &select_vms(&after, |_, _| true);
    let listed: BTreeSet<_> = keys.into_iter().map(to_api_vm).collect();
    Ok(api::VmComparison {
        missing: required.difference(&listed).cloned().collect(),
        stray: listed.difference(&assigned).cloned().collect(),
        listed: listed.into_iter().collect(),
    })
}
