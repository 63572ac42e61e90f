//! Named snapshots, forks and templates' tags.

use std::collections::BTreeMap;

use http::Method;
use sandplane_lifecycle::{CallId, SessionId, SnapshotName, TaggedName, TemplateName, TemplateTag};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{
    CreateSnapshot, DeleteSnapshot, ForkSession, Forks, ListSnapshots, Snapshot, SnapshotList,
    Template, TemplateList, UpdateTags,
};

use crate::exchange::Request;
use crate::failover::Latency;
use crate::{Cause, Client, ClientError, Outcome};

/// Number of times that one call updates tags while others change them.
const MAX_TAG_UPDATE_COUNT: usize = 8;

impl Client {
    /// Creates the sessions of `request.ids` from session `id`, with every write that it acknowledged
    /// before the call. A later call with the same ids returns them, and creates none.
    pub async fn fork_session(
        &self,
        id: &SessionId,
        request: &ForkSession,
    ) -> Result<Forks, ClientError> {
        self.post_json(format!("/v1/sessions/{id}/fork"), request, Latency::Transfer).await
    }

    /// Saves session `id` with every write that it acknowledged before the call. `request.request_id` is
    /// drawn unless it is given.
    pub async fn create_snapshot(
        &self,
        id: &SessionId,
        mut request: CreateSnapshot,
    ) -> Result<Snapshot, ClientError> {
        request.request_id.get_or_insert_with(|| CallId(self.runtime.random_u64()));
        self.post_json(format!("/v1/sessions/{id}/snapshots"), &request, Latency::Transfer).await
    }

    /// Returns a named snapshot.
    pub async fn get_snapshot(&self, name: &SnapshotName) -> Result<Snapshot, ClientError> {
        self.get_json(format!("/v1/snapshots/{name}"), &()).await
    }

    /// Returns one page of named snapshots.
    pub async fn list_snapshots(&self, query: &ListSnapshots) -> Result<SnapshotList, ClientError> {
        self.get_json("/v1/snapshots".into(), query).await
    }

    /// Returns all named snapshots, or all of `session`.
    pub async fn list_all_snapshots(
        &self,
        session: Option<SessionId>,
    ) -> Result<Vec<Snapshot>, ClientError> {
        let mut query = ListSnapshots { session, limit: Some(1000), cursor: None };
        let mut snapshots = Vec::new();
        loop {
            let page = self.list_snapshots(&query).await?;
            snapshots.extend(page.snapshots);
            query.cursor = page.next_cursor;
            if query.cursor.is_none() {
                return Ok(snapshots);
            }
        }
    }

    /// Deletes the snapshot that has `name` now, and returns it. The sessions that began from it stay.
    pub async fn delete_snapshot(&self, name: &SnapshotName) -> Result<Snapshot, ClientError> {
        let snapshot = self.get_snapshot(name).await?;
        let request = Request::new(Method::DELETE, format!("/v1/snapshots/{name}"))
            .with_query(&DeleteSnapshot { generation: Some(snapshot.generation) });
        match self.send_with_failover(&request, Latency::Store).await {
            // It is deleted, and a later snapshot has its name.
            Err(error) if error.code() == Some(ErrorCode::StaleEpoch) => Ok(snapshot),
            result => result.map(|_| snapshot),
        }
    }

    /// Moves `tags` to the build that `source` selects. Returns the builds of all templates.
    pub async fn tag_template(
        &self,
        source: &TaggedName,
        tags: &[TemplateTag],
    ) -> Result<TemplateList, ClientError> {
        let builds = self.list_templates().await?;
        let upload_id = find_build(&builds, &source.name, Some(&source.tag))?.upload_id;
        let changes = tags.iter().map(|tag| (tag.clone(), Some(upload_id)));
        self.update_tags(&source.name, changes.collect()).await
    }

    /// Removes `tag` from template `name`, or all of its tags. Its sessions keep their builds.
    pub async fn delete_template(
        &self,
        name: &TemplateName,
        tag: Option<&TemplateTag>,
    ) -> Result<TemplateList, ClientError> {
        let builds = self.list_templates().await?;
        if let Err(absence) = find_build(&builds, name, tag) {
            // This may be the repeat of a call that has missed a cell.
            let copy = self.update_tags(name, BTreeMap::new()).await;
            return Err(copy.err().filter(ClientError::is_transient).unwrap_or(absence));
        }
        let tags =
            builds.into_iter().filter(|build| build.name == *name).flat_map(|build| build.tags);
        let changes =
            tags.filter(|other| tag.is_none_or(|tag| tag == other)).map(|tag| (tag, None));
        self.update_tags(name, changes.collect()).await
    }

    /// Applies `request`, or gives `stale_epoch` if template `name` has changed since `request.generation`.
    pub async fn send_tag_update(
        &self,
        name: &TemplateName,
        request: &UpdateTags,
    ) -> Result<TemplateList, ClientError> {
        self.post_json(format!("/v1/templates/{name}/tags"), request, Latency::Store).await
    }

    /// Moves each of `tags` to the build with that upload id, or removes it. Repeats the update after a
    /// conflict, which an earlier attempt of this call can have caused.
    pub async fn update_tags(
        &self,
        name: &TemplateName,
        tags: BTreeMap<TemplateTag, Option<u64>>,
    ) -> Result<TemplateList, ClientError> {
        let mut attempt_count = 0;
        loop {
            let update = async {
                let generation = self.get_template_list().await?.generation;
                self.send_tag_update(name, &UpdateTags { tags: tags.clone(), generation }).await
            };
            attempt_count += 1;
            match update.await {
                Err(error)
                    if error.code() == Some(ErrorCode::StaleEpoch)
                        && attempt_count < MAX_TAG_UPDATE_COUNT => {}
                Err(error) if attempt_count > 1 => return Err(error.with_outcome(Outcome::Unknown)),
                result => return result,
            }
        }
    }
}

/// Returns the build of template `name` that has `tag`, or any tag.
fn find_build<'a>(
    builds: &'a [Template],
    name: &TemplateName,
    tag: Option<&TemplateTag>,
) -> Result<&'a Template, ClientError> {
    let has_tag = |build: &Template| build.tags.iter().any(|own| tag.is_none_or(|tag| tag == own));
    builds.iter().find(|build| build.name == *name && has_tag(build)).ok_or_else(|| {
        let suffix = tag.map(|tag| format!(":{tag}")).unwrap_or_default();
        let message = format!("template {name}{suffix} does not exist");
        Cause::Api(ErrorCode::NotFound.with_message(message)).into()
    })
}
