//! Appending one segment, and comparing what the store has with the log.

use sandplane_archive::{ArchiveEnd, ArchiveError, NewSegment, SegmentContents, UncheckedSegment};
use sandplane_consensus::ReplicaError;
use sandplane_lifecycle::{ClusterState, LogIndex, TimelineId};
use sandplane_runtime::StoreError;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::exchange::announce_end;
use super::{Archiver, compare_last_commands, get_known_end};
use crate::archive_progress::ArchiveCondition;
use crate::log_comparison::ComparisonStage;

const MAX_SEGMENT_BYTES: usize = 1 << 20;
/// A writer that finds this many successive segments of another one searches for the end instead.
const MAX_FOREIGN_SEGMENTS: u32 = 3;

#[derive(Debug, thiserror::Error)]
pub(super) enum WriteError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Replica(#[from] ReplicaError),
    #[error("cannot read the cluster's marker: {0}")]
    Marker(#[from] StoreError),
    #[error("the object store lacks the marker of timeline {0}; check the endpoint and bucket")]
    MarkerMissing(TimelineId),
    #[error("the log has not been checked for lost commands since the replicas restarted")]
    Uncompared,
    #[error(
        "the archive has commands up to index {0} that the replicas' disks have lost; recover the cluster"
    )]
    Diverged(LogIndex),
    #[error(
        "the archived log continues in timeline {0}, so a recovery has replaced this cluster, or its disks \
         are older than a bucket move; do not start this replica again with its data directory"
    )]
    Fenced(TimelineId),
}

/// What the writer knows beyond [`crate::archive_progress::ArchiveProgress`].
#[derive(Default)]
pub(super) struct Cursor {
    /// A known end that the store no longer has intact. While it is the latest, only a base can continue.
    invalid_end: Option<ArchiveEnd>,
    /// Number of successive creates that have found another writer's segment.
    foreign_segment_count: u32,
}

/// The result of a create.
struct Appended {
    segment: UncheckedSegment,
    /// Whether the stored segment ends like the one that this replica has sent.
    is_own: bool,
}

impl Archiver<'_> {
    /// Stores or finds the next segment.
    pub(super) async fn extend_archive(
        &self,
        timeline: TimelineId,
        cursor: &mut Cursor,
    ) -> Result<(), WriteError> {
        let known_end = get_known_end(self.cluster, timeline);
        let result = match known_end {
            Some(end) if end.is_sealed() => Ok(()),
            Some(end) if known_end != cursor.invalid_end => {
                if cursor.foreign_segment_count < MAX_FOREIGN_SEGMENTS
                    || is_bug_planted("r29_writer_reads_each_segment")
                {
                    self.append_commands(&end, cursor).await
                } else {
                    record_coverage("archive_writer_skips_to_end");
                    cursor.foreign_segment_count = 0;
                    self.resume_archive(timeline, false).await
                }
            }
            _ => self.resume_archive(timeline, known_end.is_some()).await,
        };
        if let Err(WriteError::Archive(ArchiveError::Conflict | ArchiveError::BrokenChain { .. })) =
            result
        {
            cursor.invalid_end = known_end;
        }
        result
    }

    /// Detects a fence without a write.
    pub(super) async fn check_successor(&self, timeline: TimelineId) -> Result<(), WriteError> {
        if let Some(end) = get_known_end(self.cluster, timeline)
            && let Some(successor) = self.archive.find_successor(&end).await?
            && self.is_log_prefix(timeline, &successor).await?
        {
            self.announce_end(successor);
        }
        Ok(())
    }

    /// Continues from the end that the store shows, or begins the archive of `timeline`.
    async fn resume_archive(
        &self,
        timeline: TimelineId,
        needs_base: bool,
    ) -> Result<(), WriteError> {
        if !self.engine.has_marker(timeline).await? {
            return Err(WriteError::MarkerMissing(timeline));
        }
        // A later stage begins with the comparison with the archive, or with its committed deferral.
        let is_compared = self.cluster.get_comparison_stage() > ComparisonStage::Hosts;
        let (mut end, is_condition_enforced) = futures::try_join!(
            self.archive.find_end_past_damage(),
            self.archive.probe_condition()
        )?;
        if !is_condition_enforced {
            tracing::warn!(
                "the object store ignores If-None-Match, so a recovery cannot fence these replicas"
            );
        }
        if let Some(end) = end
            && self.is_log_prefix(timeline, &end).await?
            && !end.is_damaged()
            && (end.is_sealed() || (!needs_base && self.archive.has_base(&end).await?))
        {
            self.announce_end(end);
            return Ok(());
        }
        // The base of a log that has lost commands would replace their only copy.
        if end.is_some_and(|end| end.position.timeline == timeline && !end.is_opening()) {
            if !is_compared {
                return Err(WriteError::Uncompared);
            }
            self.cluster.replica.read_barrier().await?;
        }
        if end.is_some_and(|end| end.position.timeline < timeline) {
            end = Some(self.archive.open_timeline(end.as_ref(), timeline).await?);
        }
        let min_sequence = self.cluster.read(ClusterState::get_min_archive_sequence);
        if end.map_or(0, |end| end.position.sequence) < min_sequence {
            end = Some(self.archive.restart_at(min_sequence, timeline).await?);
        }
        match self.create_base_segment(timeline, end.as_ref()).await? {
            Some(appended) => self.confirm_segment(timeline, appended).await,
            None => Ok(()),
        }
    }

    /// Appends segments until no command waits. The leader creates each while it checks the previous one.
    async fn append_commands(
        &self,
        end: &ArchiveEnd,
        cursor: &mut Cursor,
    ) -> Result<(), WriteError> {
        let timeline = end.position.timeline;
        let mut pending = self.create_successor(end).await?;
        while let Some(appended) = pending {
            let end = appended.segment.end;
            cursor.foreign_segment_count =
                if appended.is_own { 0 } else { cursor.foreign_segment_count + 1 };
            let continues = appended.is_own && !end.is_sealed() && self.cluster.is_leader();
            let create_next =
                async { if continues { self.create_successor(&end).await } else { Ok(None) } };
            let confirm = self.confirm_segment(timeline, appended);
            let (confirmation, next) = futures::join!(confirm, create_next);
            pending = confirmation.and(next)?;
        }
        Ok(())
    }

    /// Creates the segment after `end`, unless it would be empty.
    async fn create_successor(&self, end: &ArchiveEnd) -> Result<Option<Appended>, WriteError> {
        let (timeline, pending_base) = (end.position.timeline, self.pending_base.get());
        let Some(commands) =
            self.cluster.replica.read_commands_after(end.position.index, MAX_SEGMENT_BYTES)
        else {
            record_coverage("archive_base_replaces_compacted_log");
            return self.create_base_segment(timeline, Some(end)).await;
        };
        let is_complete =
            commands.iter().map(|entry| entry.command.len()).sum::<usize>() < MAX_SEGMENT_BYTES;
        let mut base = None;
        if is_complete && let Some((base_timeline, new_base)) = pending_base {
            let min_sequence = end.get_newest_base().map_or(0, |base| base.first_sequence + 1);
            if base_timeline == timeline
                && (min_sequence..=end.position.sequence + 1).contains(&new_base.first_sequence)
            {
                base = Some(new_base);
            } else {
                self.pending_base.set(None);
            }
        }
        match commands
            .last()
            .map(|entry| entry.index)
            .max(base.map(|base| base.index.max(end.position.index)))
        {
            Some(index) => {
                self.create_segment(
                    timeline,
                    Some(end),
                    index,
                    SegmentContents::Commands(commands, base),
                )
                .await
            }
            None => Ok(None),
        }
    }

    async fn create_base_segment(
        &self,
        timeline: TimelineId,
        end: Option<&ArchiveEnd>,
    ) -> Result<Option<Appended>, WriteError> {
        self.check_comparison()?;
        let base = self.write_base(end).await?;
        self.create_segment(timeline, end, base.index, SegmentContents::Base(base)).await
    }

    /// Stores `contents`, which end at `index`, unless `timeline` has been replaced.
    async fn create_segment(
        &self,
        timeline: TimelineId,
        end: Option<&ArchiveEnd>,
        index: LogIndex,
        contents: SegmentContents,
    ) -> Result<Option<Appended>, WriteError> {
        // This state is at least as new as `contents`.
        let (current_timeline, seal_index) =
            self.cluster.read(|state| (state.get_archived_timeline(), state.get_seal_index()));
        if current_timeline != Some(timeline) {
            return Ok(None);
        }
        self.check_comparison()?;
        let own_base = match contents {
            SegmentContents::Base(base) => Some(base),
            SegmentContents::Commands(_, base) => base,
        };
        let last_command_id = self.cluster.replica.find_last_command_id(index);
        let segment = NewSegment {
            timeline,
            contents,
            last_command_id,
            is_sealed: seal_index.is_some_and(|seal_index| seal_index <= index),
        };
        let segment = self.archive.append_unchecked(end, segment).await?;
        let stored_end = segment.end;
        // The log may have been compacted meanwhile.
        let is_own = (own_base.is_some() && own_base == stored_end.get_newest_base())
            || (last_command_id.is_some() && last_command_id == stored_end.get_last_command_id());
        Ok(Some(Appended { segment, is_own: is_own && stored_end.position.timeline == timeline }))
    }

    /// Counts the segment as archived, if it is retained and matches the log.
    async fn confirm_segment(
        &self,
        timeline: TimelineId,
        appended: Appended,
    ) -> Result<(), WriteError> {
        let stored_end = self.archive.check_retained(appended.segment).await?;
        if appended.is_own || self.is_log_prefix(timeline, &stored_end).await? {
            self.announce_end(stored_end);
            return Ok(());
        }
        Err(ArchiveError::Conflict.into())
    }

    /// Returns whether the archive up to `end` is known to be a prefix of the log. Fails if this
    /// cluster must not continue it.
    async fn is_log_prefix(
        &self,
        timeline: TimelineId,
        end: &ArchiveEnd,
    ) -> Result<bool, WriteError> {
        let (cluster, position) = (self.cluster, end.position);
        let is_same_log = position.timeline == timeline && !end.is_opening();
        let compare_with_log = || {
            if position.index > cluster.replica.get_status().applied_index {
                return Some(false);
            }
            compare_last_commands(cluster, end)
        };
        if is_same_log && compare_with_log() == Some(true) {
            return Ok(true);
        }
        // The writer of `end` had applied its commands, and the opening of its timeline.
        cluster.replica.read_barrier().await?;
        if cluster.read(ClusterState::get_archived_timeline) != Some(timeline) {
            return Err(ArchiveError::Conflict.into());
        }
        if position.timeline > timeline {
            record_coverage("archive_writer_fenced");
            let error = WriteError::Fenced(position.timeline);
            cluster.archive.set_condition(ArchiveCondition::Fenced);
            cluster.replica.stop_with_failure(error.to_string());
            return Err(error);
        }
        if is_same_log && compare_with_log() == Some(false) {
            record_coverage("archive_diverged");
            cluster.archive.set_condition(ArchiveCondition::Diverged);
            return Err(WriteError::Diverged(position.index));
        }
        Ok(is_same_log && compare_with_log() == Some(true))
    }

    fn check_comparison(&self) -> Result<(), WriteError> {
        let comparison = self.cluster.read(ClusterState::get_deferred_comparison);
        comparison.map_or(Ok(()), |_| Err(WriteError::Uncompared))
    }

    fn announce_end(&self, end: ArchiveEnd) {
        // A deposed leader does not continue as a follower that has taken over.
        let has_taken_over =
            !self.cluster.is_leader() && self.cluster.archive.get_position() < Some(end.position);
        *self.announced_position.lock() = has_taken_over.then_some(end.position);
        announce_end(self.cluster, end);
    }
}
