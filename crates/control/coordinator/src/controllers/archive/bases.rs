//! Replacing the archive's bases, so that a replay stays short and old commands are deleted.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use sandplane_archive::{ArchiveEnd, ArchiveError, Base};
use sandplane_testpoint::record_coverage;

use super::Archiver;

/// A cluster with few commands gets a base at this interval. Two of them remove a deleted session's metadata.
pub(super) const MAX_BASE_AGE: Duration = Duration::from_secs(15 * 60);
const RETRY_DELAY: Duration = Duration::from_secs(5);

impl Archiver<'_> {
    pub(super) async fn write_bases(&self) {
        let (runtime, progress) = (&self.cluster.runtime, &self.cluster.archive);
        let is_base_due = |end: &ArchiveEnd| {
            let first_sequence = end.get_newest_base().map_or(0, |base| base.first_sequence);
            end.position.sequence - first_sequence >= self.cluster.config.segments_per_base
        };
        loop {
            let growth = pin!(progress.wait_for_end(is_base_due));
            let damage = pin!(self.damaged_base.wait_until(Option::is_some));
            runtime.timeout(MAX_BASE_AGE, select(growth, damage)).await.ok();
            let end = self.get_writable_end().filter(|_| self.is_writer());
            let damaged_base = self.damaged_base.get();
            let is_damaged =
                damaged_base.is_some() && end.and_then(|it| it.get_newest_base()) == damaged_base;
            if !is_damaged {
                self.damaged_base.set(None);
            }
            if let Some(end) = end.filter(|end| end.has_history() || is_damaged)
                && let Err(error) = self.replace_base(&end).await
            {
                tracing::warn!(%error, "cannot replace the base of the archived log");
            }
            runtime.sleep(RETRY_DELAY).await;
        }
    }

    async fn replace_base(&self, end: &ArchiveEnd) -> Result<(), ArchiveError> {
        let base = self.write_base(Some(end)).await?;
        self.pending_base.set(Some((end.position.timeline, base)));
        self.pending_base.wait_until(Option::is_none).await;
        Ok(())
    }

    /// Deletes what each new base makes unnecessary.
    pub(super) async fn trim_archive(&self) {
        let mut trimmed_sequence = 0;
        loop {
            let is_due = |end: &ArchiveEnd| end.get_first_retained_sequence() > trimmed_sequence;
            let end = self.cluster.archive.wait_for_end(is_due).await;
            let result = if self.is_writer()
                && self.get_writable_timeline() == Some(end.position.timeline)
            {
                record_coverage("archive_trimmed");
                self.archive.trim(&end).await
            } else {
                Ok(())
            };
            match result {
                Ok(()) => trimmed_sequence = end.get_first_retained_sequence(),
                Err(error) => tracing::warn!(%error, "cannot trim the archived log"),
            }
            self.cluster.runtime.sleep(RETRY_DELAY).await;
        }
    }

    /// Stores the local state, which includes the commands of `end`.
    pub(super) async fn write_base(&self, end: Option<&ArchiveEnd>) -> Result<Base, ArchiveError> {
        let backup = self.cluster.replica.clone_state();
        let position = (backup.term, backup.index);
        self.archive.write_base(end, position, self.cluster.replica.encode_backup(backup)).await
    }
}
