//! Templates, and the state of the cluster and of this replica.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use hex::FromHex;
use http::StatusCode;
use sandplane_lifecycle::{Command, ManifestDigest, SnapshotOrigin, SnapshotRef, Template, VmSize};
use sandplane_protocol::json::JsonBody;
use sandplane_protocol::server::encode_metrics;
use sandplane_protocol::{ApiError, ErrorCode, api};
use sandplane_runtime::Response;

use super::commit;
use crate::abandoned_uploads::check_upload_after_restore;
use crate::metrics::collect_metrics;
use crate::node::{Node, get_cluster_id};
use crate::store_records::write_template_record;

/// List all templates.
#[utoipa::path(
    get, path = "/v1/templates",
    responses((status = 200, description = "The templates", body = api::TemplateList), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn list_templates(
    State(node): State<Arc<Node>>,
) -> Result<Json<api::TemplateList>, ApiError> {
    let state = node.read_linearizable(Clone::clone).await?;
    let templates = state
        .templates()
        .filter_map(|it| api::Template::from_snapshot(&it.snapshot, it.size))
        .collect();
    Ok(Json(api::TemplateList { templates }))
}

/// Register a base image that is completely in the object store.
#[utoipa::path(
    post, path = "/v1/templates", request_body = api::Template,
    responses(
        (status = 201, description = "The new template", body = api::Template),
        (status = 200, description = "The same template exists", body = api::Template),
        (status = "default", description = "Error", body = ApiError),
    )
)]
pub(super) async fn add_template(
    State(node): State<Arc<Node>>,
    JsonBody(request): JsonBody<api::Template>,
) -> Result<(StatusCode, Json<api::Template>), ApiError> {
    let hash = FromHex::from_hex(&request.manifest_hash).map_err(|error| {
        ErrorCode::InvalidRequest.with_message(format_args!("invalid manifest_hash: {error}"))
    })?;
    let template = Template {
        name: request.name.clone(),
        size: VmSize { memory_bytes: request.memory_bytes, disk_bytes: request.disk_bytes },
        snapshot: SnapshotRef {
            origin: SnapshotOrigin::Template {
                name: request.name.clone(),
                upload_id: request.upload_id,
                platform: request.platform.clone(),
            },
            manifest: ManifestDigest::new(request.manifest_length, hash),
        },
    };
    check_upload_after_restore(&node, &request.name, request.upload_id).await?;
    let accepted = commit(&node, Command::AddTemplate(template.clone())).await?;
    write_template_record(&node, &template).await?;
    Ok((if accepted.is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(request)))
}

/// Get the cluster's id and this replica's view of the leader.
#[utoipa::path(
    get, path = "/v1/cluster",
    responses((status = 200, description = "The cluster", body = api::Cluster), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn get_cluster(
    State(node): State<Arc<Node>>,
) -> Result<Json<api::Cluster>, ApiError> {
    let id = node.read(|state| get_cluster_id(state).cloned())?;
    let (replica, leader) = (node.config.replica.id, node.replica.leader());
    Ok(Json(api::Cluster { id, replica, leader, store_id: node.read(|state| state.store_id()) }))
}

pub(super) async fn get_metrics(State(node): State<Arc<Node>>) -> Result<Response, ApiError> {
    encode_metrics(&collect_metrics(&node))
}

pub(super) async fn check_ready(State(node): State<Arc<Node>>) -> Result<&'static str, ApiError> {
    (node.can_commit() && node.is_ready()).then_some("ok\n").ok_or_else(|| {
        ErrorCode::Unavailable.with_message(
            "the replica is catching up, recovering from a backup, without a quorum or waiting for a stalled disk",
        )
    })
}
