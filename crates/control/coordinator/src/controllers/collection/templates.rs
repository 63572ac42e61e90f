//! Collecting the template builds that were interrupted, or that nothing uses any more.
//!
//! Nothing distinguishes a failed build from a paused one. An upload that has stopped growing is therefore
//! first abandoned in the log, which makes its registration fail. So is that of a removed build. Both need
//! the whole log.
//!
//! A later cell of a region abandons nothing that the first cell still has, because a tag can move to it, or its
//! copy can be repeated.

use std::time::Duration;

use sandplane_lifecycle::{CatalogCommand, TemplateName};
use sandplane_snapshot::TemplateUploads;
use sandplane_testpoint::record_coverage;

use super::{CollectionError, Collector, Target};
use crate::DEFAULT_SWEEP_INTERVAL;
use crate::gate::RecoveryGate;

/// A short `sweep_interval` must not end a build that is only slow.
const MAX_SWEEPS_PER_COMPARISON: u32 = 12;
const BUILD_POLL_INTERVAL: Duration = Duration::from_secs(60);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

impl Collector<'_> {
    /// As the leader, examines every template upload once in each `sweep_interval`.
    pub(super) async fn sweep_templates(&self) {
        let (node, runtime) = (self.node, &self.node.runtime);
        let interval = node.config.sweep_interval;
        let abandonment_delay = DEFAULT_SWEEP_INTERVAL
            .clamp(interval, interval.saturating_mul(MAX_SWEEPS_PER_COMPARISON));
        let (mut earlier_uploads, mut listed_at) = (TemplateUploads::new(), runtime.now());
        let mut needs_retry = false;
        loop {
            runtime.sleep(if needs_retry { interval.min(MAX_RETRY_DELAY) } else { interval }).await;
            let sweep = async {
                if !node.is_leader() || !node.has_whole_log() {
                    return Ok(());
                }
                let is_comparison_due = runtime.now() - listed_at >= abandonment_delay;
                let uploads = self.engine.list_template_uploads().await?;
                for (upload, keys) in &uploads {
                    let has_stopped =
                        is_comparison_due && earlier_uploads.get(upload) == Some(keys);
                    self.collect_upload(upload, keys, has_stopped).await?;
                }
                if is_comparison_due {
                    (earlier_uploads, listed_at) = (uploads, runtime.now());
                }
                Ok(())
            };
            needs_retry = self.status.record_result(Target::Templates, sweep.await);
        }
    }

    async fn collect_upload(
        &self,
        (name, upload_id): &(TemplateName, u64),
        keys: &[String],
        has_stopped: bool,
    ) -> Result<(), CollectionError> {
        let (is_abandoned, is_registered) = self.node.read(|state| {
            (
                state.is_upload_abandoned(name, *upload_id),
                state.find_build(name, *upload_id).is_some(),
            )
        });
        let is_collectable = is_abandoned
            || (has_stopped
                && !is_registered
                && !self.is_in_first_cell((name, *upload_id)).await?);
        if is_collectable && self.node.has_whole_log() {
            // A repeat changes nothing, and returns once the abandonment is archived (R29).
            self.node.propose(CatalogCommand::AbandonUpload(name.clone(), *upload_id)).await??;
            tracing::info!(template = %name, upload_id, "deleting an upload that nothing uses");
            self.engine.delete_template_upload(keys).await?;
        }
        Ok(())
    }

    /// Returns whether this is a later cell, and the first one has objects of `upload`.
    async fn is_in_first_cell(
        &self,
        upload: (&TemplateName, u64),
    ) -> Result<bool, CollectionError> {
        match self.node.read(|state| state.get_catalog_source().cloned()) {
            Some(first) => Ok(self.engine.has_template_upload(first, upload).await?),
            None => Ok(false),
        }
    }

    /// As the leader, removes the builds that have no tag and no user, and deletes their objects. The sweep
    /// completes what a failure leaves.
    pub(super) async fn collect_unused_builds(&self) {
        let node = self.node;
        loop {
            node.runtime.sleep(node.config.sweep_interval.min(BUILD_POLL_INTERVAL)).await;
            if node.is_leader()
                && node.has_whole_log()
                && let Err(error) = self.remove_unused_builds().await
            {
                tracing::debug!(%error, "cannot collect the unused builds of templates");
            }
        }
    }

    async fn remove_unused_builds(&self) -> Result<(), CollectionError> {
        let state = self.node.read(Clone::clone);
        let (generation, counter_floor) = (state.get_tag_generation(), state.get_counter_floor());
        let builds: Vec<_> = state.list_unused_builds().into_iter().cloned().collect();
        drop(state);
        let mut names = Vec::new();
        for build in builds {
            if !self.is_in_first_cell(build.get_upload()).await? {
                names.push(build.name);
            }
        }
        if names.is_empty() {
            return Ok(());
        }
        for name in names {
            self.node
                .propose(CatalogCommand::RemoveBuild { name, generation, counter_floor })
                .await??;
            record_coverage("template_build_removed");
        }
        for (upload, keys) in &self.engine.list_template_uploads().await? {
            self.collect_upload(upload, keys, false).await?;
        }
        Ok(())
    }
}
