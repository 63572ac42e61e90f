//! Collecting the template builds that were interrupted, or that lost their name to another.
//!
//! A name is registered once, so no other upload of it can ever be used. For a free name, nothing
//! distinguishes a failed build from a paused one. An upload that has stopped growing is therefore first
//! abandoned in the log, which makes its registration fail. Both arguments need the whole log.

use std::time::Duration;

use sandplane_lifecycle::{CatalogCommand, SnapshotOrigin, Template, TemplateName};
use sandplane_snapshot::TemplateUploads;

use super::{CollectionError, Collector, Target};
use crate::DEFAULT_SWEEP_INTERVAL;
use crate::gate::RecoveryGate;

/// A short `sweep_interval` must not end a build that is only slow.
const MAX_SWEEPS_PER_COMPARISON: u32 = 12;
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
        let (node, engine) = (self.node, self.engine);
        let template =
            node.read(|state| state.templates().find(|template| template.name == *name).cloned());
        match template {
            Some(template) if !is_upload_of(&template, *upload_id) && node.has_whole_log() => {
                // The repeat changes nothing, and returns once the registration is archived (R29).
                node.propose(CatalogCommand::AddTemplate(template)).await??;
                engine.delete_template_upload(keys).await?;
            }
            None if has_stopped => {
                node.propose(CatalogCommand::AbandonUpload(name.clone(), *upload_id)).await??;
                tracing::info!(template = %name, upload_id, "deleting an upload that was never registered");
                engine.delete_template_upload(keys).await?;
            }
            _ => {}
        }
        Ok(())
    }
}

fn is_upload_of(template: &Template, id: u64) -> bool {
    matches!(template.snapshot.origin, SnapshotOrigin::Template { upload_id, .. } if upload_id == id)
}
