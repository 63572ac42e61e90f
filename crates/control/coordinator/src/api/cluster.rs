//! Templates, and the state of the cluster and of this replica.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use http::StatusCode;
use sandplane_lifecycle::{
    CatalogCommand, ClusterState, ScopedName, Template, TemplateName, VmSize,
};
use sandplane_protocol::json::{Checked, JsonBody};
use sandplane_protocol::server::encode_metrics;
use sandplane_protocol::{ApiError, ErrorCode, api};
use sandplane_runtime::Response;

use super::commit;
use super::conversions::to_api_error;
use super::scope::{get_tenant, qualify_name, to_visible_name};
use crate::controllers::recovery::read_recovered_state;
use crate::controllers::recovery::store_binding::has_unchecked_address;
use crate::controllers::recovery::store_witnesses::check_replica_store;
use crate::controllers::recovery::wait_for_engine;
use crate::handle::get_cluster_id;
use crate::metrics::collect_metrics;
use crate::node::Node;

/// Limits the lookup of a new template's manifest. It sends up to five sequential requests, and a retry
/// repeats all of them, so a store that needs longer than this registers no template.
const TEMPLATE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(150);
/// Enough to replace each of a template's 1,000 tags by another.
const MAX_TAGS_PER_REQUEST: usize = 2000;

/// List the builds of the public templates and of the caller's own.
#[utoipa::path(
    get, path = "/v1/templates",
    responses((status = 200, description = "The templates", body = api::TemplateList), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn list_templates(
    State(node): State<Arc<Node>>,
) -> Result<Json<api::TemplateList>, ApiError> {
    Ok(Json(to_template_list(&read_recovered_state(&node).await?)))
}

fn to_template_list(state: &ClusterState) -> api::TemplateList {
    let is_visible = |build: &&Template| {
        let (name, Some(tenant)) = (build.get_upload().0, get_tenant()) else { return true };
        // A tenant's template hides the public one of its name.
        let is_hidden = || name.qualify(&tenant).is_ok_and(|own| !state.get_tags(&own).is_empty());
        name.get_tenant() == tenant || (name.get_tenant().is_default() && !is_hidden())
    };
    let describe_build = |build: &Template| {
        let template = api::Template::from_snapshot(&build.snapshot, build.size)?;
        let name = to_visible_name(&template.name);
        Some(api::Template { name, tags: state.list_build_tags(build), ..template })
    };
    let mut templates: Vec<_> =
        state.templates().filter(is_visible).filter_map(describe_build).collect();
    templates.sort_by(|left, right| left.name.cmp(&right.name));
    api::TemplateList { templates, generation: state.get_tag_generation() }
}

fn check_tag_count(count: usize) -> Result<(), ApiError> {
    if count <= MAX_TAGS_PER_REQUEST {
        return Ok(());
    }
    Err(ErrorCode::InvalidRequest.with_message(format_args!(
        "tags has {count} entries, and the limit is {MAX_TAGS_PER_REQUEST}"
    )))
}

/// Move or remove tags of a template. A template without tags is deleted, and its sessions stay.
#[utoipa::path(
    post, path = "/v1/templates/{name}/tags", params(("name" = String, Path)), request_body = api::UpdateTags,
    responses((status = 200, description = "The templates", body = api::TemplateList), (status = "default", description = "Error", body = ApiError))
)]
pub(super) async fn update_tags(
    State(node): State<Arc<Node>>,
    Checked(Path(name)): Checked<Path<TemplateName>>,
    JsonBody(request): JsonBody<api::UpdateTags>,
) -> Result<Json<api::TemplateList>, ApiError> {
    check_tag_count(request.tags.len())?;
    let check_owner = |state: &ClusterState| {
        let has_build = |name| state.templates().any(|build| build.get_upload().0 == name);
        if !has_build(&name) && has_build(&name.to_unqualified()) {
            return Err(ErrorCode::PermissionDenied.with_message(format_args!(
                "template {} is public, so only an operator can change it",
                name.to_unqualified()
            )));
        }
        Ok(())
    };
    node.read_linearizable(check_owner).await??;
    commit(&node, CatalogCommand::UpdateTags(name, request.generation, request.tags)).await?;
    Ok(Json(node.read(to_template_list)))
}

/// Register a base image that is completely in the object store, and move its tags to it.
#[utoipa::path(
    post, path = "/v1/templates", request_body = api::Template,
    responses(
        (status = 201, description = "The new build", body = api::Template),
        (status = 200, description = "The same build exists", body = api::Template),
        (status = "default", description = "Error", body = ApiError),
    )
)]
pub(super) async fn add_template(
    State(node): State<Arc<Node>>,
    JsonBody(request): JsonBody<api::Template>,
) -> Result<(StatusCode, Json<api::Template>), ApiError> {
    check_tag_count(request.tags.len())?;
    let name = qualify_name(&request.name)?;
    let snapshot = api::Template { name: name.clone(), ..request.clone() }.to_snapshot();
    let template = Template {
        name,
        size: VmSize { memory_bytes: request.memory_bytes, disk_bytes: request.disk_bytes },
        snapshot: snapshot.ok_or_else(|| {
            ErrorCode::InvalidRequest
                .with_message("invalid manifest_hash: expected 64 hexadecimal digits")
        })?,
    };
    check_upload_is_stored(&node, &template).await?;
    let accepted = node
        .propose(CatalogCommand::AddBuild(template.clone(), request.tags.clone()))
        .await?
        .map_err(to_api_error)?;
    if accepted.is_new {
        return Ok((StatusCode::CREATED, Json(request)));
    }
    // A repeat moves no tag, so its reply has the current ones.
    let (name, upload_id) = template.get_upload();
    let tags = node
        .read(|state| state.find_build(name, upload_id).map(|build| state.list_build_tags(build)));
    Ok((StatusCode::OK, Json(api::Template { tags: tags.unwrap_or_default(), ..request })))
}

/// Fails if the upload of `template` is new, and the cluster's store lacks its manifest. The builder may have
/// uploaded it to a copy of the bucket, which has the marker too.
async fn check_upload_is_stored(node: &Node, template: &Template) -> Result<(), ApiError> {
    let (name, upload_id) = template.get_upload();
    if node.read(|state| state.find_build(name, upload_id).is_some()) {
        return Ok(());
    }
    let to_error = |cause: &dyn std::fmt::Display| {
        ErrorCode::Unavailable.with_message(format_args!(
            "cannot look up the manifest of template {name} in the object store: {cause}"
        ))
    };
    let look_up = async {
        let engine = wait_for_engine(node).await;
        check_replica_store(node, engine).await.map_err(|it| to_error(&it))?;
        Ok::<_, ApiError>(engine.wait_for_manifest_lookup(&template.snapshot).await)
    };
    if node
        .runtime
        .timeout(TEMPLATE_LOOKUP_TIMEOUT, look_up)
        .await
        .map_err(|it| to_error(&it))??
    {
        return Ok(());
    }
    Err(ErrorCode::InvalidState.with_message(format_args!(
        "the cluster's object store lacks the upload of template {name}; check --s3-endpoint and \
         --s3-bucket, and build the template again"
    )))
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
    Ok(Json(node.read(|state| api::Cluster {
        id,
        replica,
        leader,
        store_id: state.store_id(),
        cell: state.get_cell_number().filter(|_| state.is_open_cell()),
        region: state.get_region_id().cloned(),
        tenant: get_tenant().unwrap_or_default(),
        supports_delegation: state.has_version6_rules(),
    })))
}

pub(super) async fn get_metrics(State(node): State<Arc<Node>>) -> Result<Response, ApiError> {
    encode_metrics(&collect_metrics(&node))
}

pub(super) async fn check_ready(State(node): State<Arc<Node>>) -> Result<&'static str, ApiError> {
    (node.can_commit() && node.is_ready() && !has_unchecked_address(&node)).then_some("ok\n").ok_or_else(|| {
        ErrorCode::Unavailable.with_message(
            "the replica is catching up, recovering, checking a new store address, without a quorum or waiting for a stalled disk",
        )
    })
}
