//! Appending segments.

use futures::TryFutureExt;
use sandplane_consensus::{CommandId, CommittedCommand};
use sandplane_lifecycle::{ArchivePosition, TimelineId};
use sandplane_runtime::StoreError;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::reader::check_chain;
use crate::segment::{Header, Segment, SegmentKind};
use crate::{Archive, ArchiveEnd, ArchiveError, Base};

/// What a segment adds to the archive.
#[derive(Clone, Debug)]
pub enum SegmentContents {
    /// The commands that follow the predecessor's, and a new base that includes no later command.
    Commands(Vec<CommittedCommand>, Option<Base>),
    /// A state that replaces the predecessor's, because the commands between them are not available.
    Base(Base),
}

/// The arguments of [`Archive::append`].
#[derive(Clone, Debug)]
pub struct NewSegment {
    /// The writer's timeline.
    pub timeline: TimelineId,
    /// The contents.
    pub contents: SegmentContents,
    /// The id of the last command that the archive includes with this segment.
    pub last_command_id: Option<CommandId>,
    /// Whether this is the last segment of `timeline`.
    pub is_sealed: bool,
}

/// A stored segment that may be in a trimmed range, until [`Archive::check_retained`] has passed.
#[derive(Clone, Copy, Debug)]
pub struct UncheckedSegment {
    /// The stored segment, which another writer may have created.
    pub end: ArchiveEnd,
    previous: Option<ArchiveEnd>,
    /// Whether the caller's segment only added commands to `previous`.
    needs_previous_base: bool,
}

/// Returns a segment of `timeline` that follows `previous` and changes nothing.
fn create_opening(previous: Option<&ArchiveEnd>, timeline: TimelineId) -> Segment {
    let (sequence, term, index, bases) = previous
        .map(|end| (end.position.sequence + 1, end.term, end.position.index, end.header.bases))
        .unwrap_or_default();
    let header = Header {
        kind: SegmentKind::Opened,
        previous_hash: previous.map(|end| end.hash),
        last_command_id: None,
        is_sealed: false,
        bases,
    };
    Segment {
        position: ArchivePosition { timeline, sequence, index },
        term,
        header,
        commands: Vec::new(),
    }
}

impl Archive {
    /// Creates the segment after `previous`, unless it exists. Returns the stored one, which the caller
    /// must compare with its own log.
    ///
    /// Fails with [`ArchiveError::Conflict`] if that part of the archive has been trimmed or lost.
    pub async fn append(
        &self,
        previous: Option<&ArchiveEnd>,
        new: NewSegment,
    ) -> Result<ArchiveEnd, ArchiveError> {
        self.check_retained(self.append_unchecked(previous, new).await?).await
    }

    /// The first half of [`Self::append`]. The next segment can be created during the second half, but
    /// segments must be checked in order.
    pub async fn append_unchecked(
        &self,
        previous: Option<&ArchiveEnd>,
        new: NewSegment,
    ) -> Result<UncheckedSegment, ArchiveError> {
        let mut segment = create_opening(previous, new.timeline);
        let (kind, commands, base) = match new.contents {
            SegmentContents::Commands(commands, base) => (SegmentKind::Commands, commands, base),
            SegmentContents::Base(base) => (SegmentKind::Base, Vec::new(), Some(base)),
        };
        let last_entry = commands.last().map(|last| (last.index, last.term));
        // Other segments can have passed a base while it was stored.
        if let Some(last_entry) = last_entry.max(base.map(|base| (base.index, base.term)))
            && (kind == SegmentKind::Base || last_entry.0 > segment.position.index)
        {
            (segment.position.index, segment.term) = last_entry;
        }
        let Header { previous_hash, mut bases, .. } = segment.header;
        if base.is_some() {
            bases = [base, bases[0]];
        }
        let NewSegment { last_command_id, is_sealed, .. } = new;
        segment.header = Header { kind, previous_hash, last_command_id, is_sealed, bases };
        segment.commands = commands;
        self.create_segment(previous, &segment).await
    }

    /// Begins `timeline` after `previous`, which fences the writers of earlier timelines. The call can be
    /// repeated. Fails with [`ArchiveError::Conflict`] if another segment follows `previous`.
    pub async fn open_timeline(
        &self,
        previous: Option<&ArchiveEnd>,
        timeline: TimelineId,
    ) -> Result<ArchiveEnd, ArchiveError> {
        self.store_opening(previous, &create_opening(previous, timeline)).await
    }

    /// Begins `timeline` at `sequence`, without a predecessor or a base. The call can be repeated.
    pub async fn restart_at(
        &self,
        sequence: u64,
        timeline: TimelineId,
    ) -> Result<ArchiveEnd, ArchiveError> {
        let mut opening = create_opening(None, timeline);
        opening.position.sequence = sequence;
        self.store_opening(None, &opening).await
    }

    async fn store_opening(
        &self,
        previous: Option<&ArchiveEnd>,
        opening: &Segment,
    ) -> Result<ArchiveEnd, ArchiveError> {
        let end = self.check_retained(self.create_segment(previous, opening).await?).await?;
        if end.position.timeline != opening.position.timeline {
            return Err(ArchiveError::Conflict);
        }
        Ok(end)
    }

    /// Returns whether the store refuses to create an object that exists.
    pub async fn probe_condition(&self) -> Result<bool, ArchiveError> {
        if let Some(&is_enforced) = self.is_condition_enforced.get() {
            return Ok(is_enforced);
        }
        let key = self.keys.format_probe_key();
        let is_enforced = !self.create_object(&key, "probe".into()).await?
            || !self.create_object(&key, "probe".into()).await?;
        Ok(*self.is_condition_enforced.get_or_init(|| is_enforced))
    }

    /// Replaces the condition on a store that ignores it. Concurrent writers can still overwrite each
    /// other's segments. The next call detects that for the last one, and a replay reads the copy of any other.
    async fn is_end(
        &self,
        end: Option<&ArchiveEnd>,
        next_sequence: u64,
    ) -> Result<bool, ArchiveError> {
        let Some(end) = end.filter(|end| !end.is_damaged) else {
            return Ok(self.read_segment(next_sequence).await?.is_none());
        };
        let (stored, successor) = futures::try_join!(
            self.read_segment(end.position.sequence),
            self.read_segment(next_sequence)
        )?;
        if stored.is_none_or(|(stored_end, _)| stored_end != *end) {
            return Err(ArchiveError::Conflict);
        }
        Ok(successor.is_none())
    }

    /// Returns `false` if `key` has an object, which an attempt of this call may have stored.
    async fn create_object(&self, key: &str, data: bytes::Bytes) -> Result<bool, ArchiveError> {
        match self
            .send_hedged(&self.write_policy, || self.store.create(key, data.clone()).err_into())
            .await
        {
            Err(ArchiveError::Store(StoreError::AlreadyExists)) => Ok(false),
            result => result.map(|()| true),
        }
    }

    async fn create_segment(
        &self,
        previous: Option<&ArchiveEnd>,
        segment: &Segment,
    ) -> Result<UncheckedSegment, ArchiveError> {
        let (sequence, (mut end, bytes)) = (segment.position.sequence, segment.encode());
        let may_create = self.probe_condition().await? || {
            let key = self.keys.format_copy_key(sequence, end.hash);
            futures::try_join!(
                self.is_end(previous, sequence),
                self.create_object(&key, bytes.clone())
            )?
            .0
        };
        let is_created = may_create
            && self.create_object(&self.keys.format_segment_key(sequence), bytes).await?;
        if !is_created && !is_bug_planted("r29_writer_ignores_existing_segment") {
            record_coverage("archive_segment_exists");
            end = self.read_segment(sequence).await?.ok_or(ArchiveError::Conflict)?.0;
            check_chain(previous, &end)?;
        }
        let needs_previous_base = segment.header.kind == SegmentKind::Commands;
        Ok(UncheckedSegment { end, previous: previous.copied(), needs_previous_base })
    }

    /// Fails with [`ArchiveError::Conflict`] if the key of `segment` was trimmed while its writer was
    /// paused, since the create then succeeds too.
    pub async fn check_retained(
        &self,
        segment: UncheckedSegment,
    ) -> Result<ArchiveEnd, ArchiveError> {
        let UncheckedSegment { end, previous, needs_previous_base } = segment;
        let is_retained = match previous {
            Some(previous) if self.has_base(&previous).await? => true,
            Some(_) if needs_previous_base => false,
            _ => self
                .find_end()
                .await?
                .is_some_and(|last| last.get_first_retained_sequence() <= end.position.sequence),
        };
        if !is_retained && !is_bug_planted("r29_trimmed_key_counts_as_archived") {
            record_coverage("archive_segment_not_retained");
            return Err(ArchiveError::Conflict);
        }
        Ok(end)
    }
}
