//! Commands that a late PUT has hidden, on a store that ignores `If-None-Match`.
//!
//! Two writers can create one segment with different numbers of commands. If the shorter arrives last, the
//! archive can end before a command that counts as archived. The copy of the longer still has it.

use futures::{StreamExt, TryStreamExt, stream};
use sandplane_consensus::CommittedCommand;
use sandplane_testpoint::record_coverage;

use crate::keys::parse_sequence;
use crate::reader::{MAX_CONCURRENT_SEGMENT_READS, StoredSegment};
use crate::{Archive, ArchiveEnd, ArchiveError, NewSegment, SegmentContents};

impl Archive {
    /// Appends the commands that only the copies of replaced segments have. A recovery calls it before a
    /// replay. Fails with [`ArchiveError::Conflict`] if another writer is active.
    pub async fn restore_hidden_commands(&self) -> Result<(), ArchiveError> {
        let keys = self.list_keys(&self.keys.format_copy_prefix()).await?;
        if keys.is_empty() {
            return Ok(());
        }
        let Some(mut end) = self.find_end().await? else { return Ok(()) };
        for (hidden, mut commands) in self.read_hidden_segments(&keys, &end).await? {
            if hidden.position.index <= end.position.index
                || self.differs_from(&end, &commands).await?
            {
                continue;
            }
            record_coverage("archive_hidden_commands_restored");
            let contents = match hidden.get_newest_base() {
                Some(base) if base.index == hidden.position.index => SegmentContents::Base(base),
                _ => {
                    self.check_predecessor(&hidden, &end).await?;
                    commands.retain(|command| command.index > end.position.index);
                    SegmentContents::Commands(commands, None)
                }
            };
            let segment = NewSegment {
                timeline: end.position.timeline,
                contents,
                last_command_id: hidden.get_last_command_id(),
                is_sealed: hidden.is_sealed(),
            };
            end = self.append(Some(&end), segment).await?;
            if end.position.index < hidden.position.index {
                return Err(ArchiveError::Conflict);
            }
        }
        Ok(())
    }

    /// Returns the copies at `keys` that have a sibling and a command after `end`, ordered by their last index.
    async fn read_hidden_segments(
        &self,
        keys: &[String],
        end: &ArchiveEnd,
    ) -> Result<Vec<StoredSegment>, ArchiveError> {
        let groups = keys.chunk_by(|first, second| parse_sequence(first) == parse_sequence(second));
        let siblings = groups.filter(|group| group.len() > 1).flatten();
        let sequences = end.get_first_retained_sequence()..=end.position.sequence;
        let reads = Vec::from_iter(siblings.filter_map(|key| {
            let sequence = parse_sequence(key).filter(|sequence| sequences.contains(sequence))?;
            Some(self.read_segment_at(key, sequence))
        }));
        let copies: Vec<_> =
            stream::iter(reads).buffered(MAX_CONCURRENT_SEGMENT_READS).try_collect().await?;
        let mut segments = Vec::from_iter(copies.into_iter().flatten().filter(|(copy, _)| {
            copy.position.timeline == end.position.timeline
                && copy.position.index > end.position.index
        }));
        segments.sort_by_key(|(copy, _)| copy.position.index);
        Ok(segments)
    }

    /// Returns whether `commands` contradict those of `end`, as after a rollback of the replicas' disks.
    async fn differs_from(
        &self,
        end: &ArchiveEnd,
        commands: &[CommittedCommand],
    ) -> Result<bool, ArchiveError> {
        let (_, archived) = self.read_required_segment(end.position.sequence).await?;
        let is_contradicted = |last: &CommittedCommand| {
            commands.iter().any(|command| command.index == last.index && command != last)
        };
        Ok(archived.last().is_some_and(is_contradicted))
    }

    /// Fails unless `end` includes every command before those of `hidden`.
    async fn check_predecessor(
        &self,
        hidden: &ArchiveEnd,
        end: &ArchiveEnd,
    ) -> Result<(), ArchiveError> {
        let sequence = hidden.position.sequence.saturating_sub(1);
        let key =
            self.keys.format_copy_key(sequence, hidden.header.previous_hash.unwrap_or_default());
        match self.read_segment_at(&key, sequence).await? {
            Some((previous, _)) if previous.position.index <= end.position.index => Ok(()),
            _ => Err(ArchiveError::Missing { key }),
        }
    }
}
