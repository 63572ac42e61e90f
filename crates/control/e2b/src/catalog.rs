//! Snapshots and templates. E2B has one namespace for both, in which a template
//! hides a snapshot of its name.

use std::sync::Arc;

use axum::Extension;
use axum::Json;
use axum::extract::{Path, RawQuery};
use axum::response::IntoResponse;
use http::StatusCode;
use sandplane_client::ClientError;
use sandplane_lifecycle::{SnapshotName, TaggedName, TemplateTag};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{
    CreateSession, CreateSnapshot, ListSnapshots, Session, Snapshot, Template,
};
use sandplane_runtime::{Body, Response};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Adapter;
use crate::error::E2bError;
use crate::lifecycle::read_options;
use crate::listing::parse_query;
use crate::options::SnapshotOptions;
use crate::sandbox::{get_cpu_count, require_complete};

const MAX_PAGE_SIZE: u32 = 100;

#[derive(Deserialize)]
struct SnapshotQuery {
    #[serde(rename = "sandboxID")]
    sandbox_id: Option<String>,
    name: Option<TaggedName>,
    limit: Option<u32>,
    #[serde(rename = "nextToken")]
    next_token: Option<SnapshotName>,
}

fn parse_name(text: &str) -> Result<TaggedName, E2bError> {
    text.parse().map_err(|error| ErrorCode::InvalidRequest.with_message(error).into())
}

/// Returns `None` unless `name` has the default tag, which is a snapshot's only one.
fn to_snapshot_name(name: &TaggedName) -> Option<SnapshotName> {
    name.name.as_str().parse().ok().filter(|_| name.tag == TemplateTag::default())
}

fn describe_snapshot(snapshot: &Snapshot) -> Value {
    let id = format!("{}:{}", snapshot.name, TemplateTag::default());
    json!({ "snapshotID": id, "names": [id] })
}

fn reject_unknown_name(name: &TaggedName) -> E2bError {
    ErrorCode::NotFound.with_message(format_args!("template {name} does not exist")).into()
}

pub(crate) fn ignore_not_found<T>(
    result: Result<T, ClientError>,
) -> Result<Option<T>, ClientError> {
    match result {
        Err(error) if error.code() == Some(ErrorCode::NotFound) => Ok(None),
        result => result.map(Some),
    }
}

/// As in E2B, a name that is taken moves to the new snapshot.
pub(crate) async fn create_snapshot(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<(StatusCode, Json<Value>), E2bError> {
    let (id, options): (_, SnapshotOptions) =
        (adapter.parse_sandbox_id(&id)?, read_options(body).await?);
    options.validate()?;
    let name = match options.name {
        Some(name) => name,
        None => parse_name(&format!("snapshot-{:016x}", adapter.runtime.random_u64()))?,
    };
    let snapshot_name = to_snapshot_name(&name)
        .ok_or_else(|| E2bError::Unsupported("a snapshot with a tag".into()))?;
    require_complete(adapter.find_live_session(&id).await?)?;
    if adapter.find_build(&name).await?.is_some() {
        let message = format!("{name} is the name of a template; choose another for the snapshot");
        return Err(ErrorCode::AlreadyExists.with_message(message).into());
    }
    let request = CreateSnapshot { replace: true, ..CreateSnapshot::new(snapshot_name) };
    match adapter.client.create_snapshot(&id, request).await {
        Ok(snapshot) => Ok((StatusCode::CREATED, Json(describe_snapshot(&snapshot)))),
        Err(error) => Err(adapter.explain_failure(&id, error).await),
    }
}

pub(crate) async fn list_snapshots(
    Extension(adapter): Extension<Arc<Adapter>>,
    RawQuery(query): RawQuery,
) -> Result<Response, E2bError> {
    let SnapshotQuery { sandbox_id, name, limit, next_token: cursor } =
        parse_query(&query.unwrap_or_default())?;
    let session = sandbox_id.map(|id| adapter.parse_sandbox_id(&id)).transpose()?;
    let (snapshots, next_cursor) = if let Some(name) = name {
        let snapshot = adapter.find_snapshot(&name).await?;
        let is_match = |snapshot: &Snapshot| session.is_none_or(|id| id == snapshot.session);
        (Vec::from_iter(snapshot.filter(is_match)), None)
    } else {
        let limit = Some(limit.unwrap_or(MAX_PAGE_SIZE).clamp(1, MAX_PAGE_SIZE));
        let page = adapter.client.list_snapshots(&ListSnapshots { session, limit, cursor }).await?;
        (page.snapshots, page.next_cursor)
    };
    let next_token = next_cursor.map(|name| [("x-next-token", name.to_string())]);
    Ok((next_token, Json(Vec::from_iter(snapshots.iter().map(describe_snapshot)))).into_response())
}

/// Deletes the snapshot of that name, or else all tags of the template, or the one that is named.
/// Refuses a name that has both, because the repeat after a lost reply would delete the second.
pub(crate) async fn delete_template(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(text): Path<String>,
) -> Result<StatusCode, E2bError> {
    let name = parse_name(&text)?;
    let tag = text.contains(':').then_some(&name.tag);
    let Some(snapshot) = adapter.find_snapshot(&name).await? else {
        adapter.client.delete_template(&name.name, tag).await?;
        return Ok(StatusCode::NO_CONTENT);
    };
    let builds = adapter.client.list_templates().await?;
    let mut tags = builds.iter().filter(|it| it.name == name.name).flat_map(|it| &it.tags);
    if tags.any(|other| tag.is_none_or(|tag| tag == other)) {
        let message = format!(
            "{text} names both a snapshot and a template; delete one with `sandplane snapshot \
             delete` or `sandplane template delete`"
        );
        return Err(ErrorCode::AlreadyExists.with_message(message).into());
    }
    adapter.client.delete_snapshot(&snapshot.name).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize)]
struct TagOptions {
    #[serde(alias = "name")]
    target: TaggedName,
    tags: Vec<TemplateTag>,
}

pub(crate) async fn assign_tags(
    Extension(adapter): Extension<Arc<Adapter>>,
    body: Body,
) -> Result<(StatusCode, Json<Value>), E2bError> {
    let TagOptions { target, tags } = read_options(body).await?;
    let Some(build) = adapter.find_build(&target).await? else {
        return Err(match adapter.find_snapshot(&target).await? {
            Some(_) => E2bError::Unsupported("a snapshot with a tag".into()),
            None => reject_unknown_name(&target),
        });
    };
    let changes = tags.iter().map(|tag| (tag.clone(), Some(build.upload_id)));
    adapter.client.update_tags(&target.name, changes.collect()).await?;
    let response = json!({ "tags": tags, "buildID": format_build_id(build.upload_id) });
    Ok((StatusCode::CREATED, Json(response)))
}

pub(crate) async fn remove_tags(
    Extension(adapter): Extension<Arc<Adapter>>,
    body: Body,
) -> Result<StatusCode, E2bError> {
    let TagOptions { target, tags } = read_options(body).await?;
    if !adapter.client.list_templates().await?.iter().any(|build| build.name == target.name) {
        return Err(reject_unknown_name(&target));
    }
    adapter
        .client
        .update_tags(&target.name, tags.into_iter().map(|tag| (tag, None)).collect())
        .await?;
    Ok(StatusCode::NO_CONTENT)
}

fn format_build_id(id: u64) -> String {
    format!("00000000-0000-0000-{:04x}-{:012x}", id >> 48, id % (1 << 48))
}

pub(crate) async fn get_alias(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(name): Path<String>,
) -> Result<Json<Value>, E2bError> {
    let name = parse_name(&name)?;
    adapter.find_cpu_count(&name).await?;
    Ok(Json(json!({ "templateID": name.name, "public": false })))
}

/// A build's id is its `upload_id`, or a snapshot's `generation`. The time of a tag is not recorded.
pub(crate) async fn list_tags(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(name): Path<String>,
) -> Result<Json<Vec<Value>>, E2bError> {
    let name = TaggedName::from(parse_name(&name)?.name);
    let describe_tag = |tag: &TemplateTag, id: u64, time: jiff::Timestamp| json!({ "tag": tag, "buildID": format_build_id(id), "createdAt": time });
    let mut tags = Vec::new();
    for build in
        adapter.client.list_templates().await?.iter().filter(|build| build.name == name.name)
    {
        tags.extend(
            build.tags.iter().map(|tag| describe_tag(tag, build.upload_id, Default::default())),
        );
    }
    if tags.is_empty() {
        let snapshot =
            adapter.find_snapshot(&name).await?.ok_or_else(|| reject_unknown_name(&name))?;
        tags.push(describe_tag(&name.tag, snapshot.generation.0, snapshot.saved_at));
    }
    Ok(Json(tags))
}

impl Adapter {
    async fn find_build(&self, name: &TaggedName) -> Result<Option<Template>, ClientError> {
        let mut builds = self.client.list_templates().await?.into_iter();
        Ok(builds.find(|build| build.name == name.name && build.tags.contains(&name.tag)))
    }

    async fn find_snapshot(&self, name: &TaggedName) -> Result<Option<Snapshot>, ClientError> {
        let Some(name) = to_snapshot_name(name) else { return Ok(None) };
        ignore_not_found(self.client.get_snapshot(&name).await)
    }

    /// Returns the cell of the snapshot `name`, unless a template has that name.
    pub(crate) async fn find_snapshot_cell(
        &self,
        name: &TaggedName,
    ) -> Result<Option<sandplane_lifecycle::CellNumber>, ClientError> {
        if self.find_build(name).await?.is_some() {
            return Ok(None);
        }
        let Some(snapshot) = self.find_snapshot(name).await? else { return Ok(None) };
        self.client.find_session_cell(&snapshot.session).await
    }

    /// Returns the number of CPUs of the template or snapshot `name`, or `not_found`.
    pub(crate) async fn find_cpu_count(&self, name: &TaggedName) -> Result<u32, E2bError> {
        let platform = match self.find_build(name).await? {
            Some(build) => build.platform,
            None => {
                self.find_snapshot(name).await?.ok_or_else(|| reject_unknown_name(name))?.platform
            }
        };
        Ok(get_cpu_count(platform.as_ref()))
    }

    /// Sends `request` for the template `name`, or else for the snapshot.
    pub(crate) async fn create_from_source(
        &self,
        name: &TaggedName,
        request: CreateSession,
    ) -> Result<Session, ClientError> {
        let (template, tag) = (Some(name.name.clone()), Some(name.tag.clone()));
        let result =
            self.client.create_session(&CreateSession { template, tag, ..request.clone() }).await;
        let is_unknown =
            result.as_ref().is_err_and(|error| error.code() == Some(ErrorCode::NotFound));
        let Some(snapshot) = to_snapshot_name(name).filter(|_| is_unknown) else { return result };
        let request = CreateSession { snapshot: Some(snapshot), ..request };
        ignore_not_found(self.client.create_session(&request).await)?.map_or(result, Ok)
    }
}
