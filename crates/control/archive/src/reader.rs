//! Finding the archive's end, and replaying it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use sandplane_consensus::{CommittedCommand, FormatError, StateMachine};
use sandplane_lifecycle::LogIndex;
use sandplane_runtime::{CpuWork, StoreError};

use crate::base::PartBuffer;
use crate::keys::parse_sequence;
use crate::segment::{Segment, SegmentKind};
use crate::{Archive, ArchiveEnd, ArchiveError, Base};

pub(crate) const MAX_CONCURRENT_SEGMENT_READS: usize = 32;
/// What a segment, among concurrent reads, and a part of a base add to a verification on a healthy remote store.
const SEGMENT_READ_DURATION: Duration = Duration::from_millis(1);
const PART_READ_DURATION: Duration = Duration::from_millis(100);

/// The result of applying the archive's commands.
#[derive(Clone, Debug)]
pub struct Replay<M> {
    /// The state at `end`.
    pub state: M,
    /// The last segment that was applied.
    pub end: ArchiveEnd,
}

/// What an unfinished [`Archive::continue_load`] has read.
#[derive(Default)]
pub struct LoadProgress<M> {
    parts: PartBuffer,
    base: Option<(Base, M)>,
    /// The last segments after `base`, in descending order.
    segments: Vec<StoredSegment>,
}

pub(crate) type StoredSegment = (ArchiveEnd, Vec<CommittedCommand>);

impl Archive {
    /// Returns a segment that was the last at some time during the call, or `None` without an archive.
    pub async fn find_end(&self) -> Result<Option<ArchiveEnd>, ArchiveError> {
        let keys = self.list_keys(&self.keys.format_segment_prefix()).await?;
        let mut end = match keys.iter().filter_map(|key| parse_sequence(key)).max() {
            Some(sequence) => Some(self.read_required_segment(sequence).await?.0),
            None => None,
        };
        // A listing can omit the newest objects. Doubling the step outruns a busy writer.
        let mut step = 1;
        loop {
            let sequence = end.map_or(0, |end| end.position.sequence + step);
            match self.read_segment(sequence).await? {
                Some((later_end, _)) => (end, step) = (Some(later_end), step * 2),
                None if step == 1 => return Ok(end),
                None => step = 1,
            }
        }
    }

    /// Like [`Self::find_end`], and accepts damaged segments at the end; see [`ArchiveEnd::is_damaged`].
    pub async fn find_end_past_damage(&self) -> Result<Option<ArchiveEnd>, ArchiveError> {
        let error = match self.find_end().await {
            Err(error) if is_damage(&error) => error,
            result => return result,
        };
        let keys = self.list_keys(&self.keys.format_segment_prefix()).await?;
        let sequences = BTreeSet::from_iter(keys.iter().filter_map(|key| parse_sequence(key)));
        let Some(&last_sequence) = sequences.last() else { return Err(error) };
        if self.read_segment(last_sequence + 1).await?.is_some() {
            return Err(error);
        }
        for &sequence in sequences.iter().rev() {
            match self.read_required_segment(sequence).await {
                Ok((mut end, _)) => {
                    (end.position.sequence, end.is_damaged) =
                        (last_sequence, sequence < last_sequence);
                    return Ok(Some(end));
                }
                Err(error) if is_damage(&error) => {}
                Err(error) => return Err(error),
            }
        }
        Err(error)
    }

    /// Returns the segment after `end`, if it exists.
    pub async fn find_successor(
        &self,
        end: &ArchiveEnd,
    ) -> Result<Option<ArchiveEnd>, ArchiveError> {
        let Some((successor, _)) = self.read_segment(end.position.sequence + 1).await? else {
            return Ok(None);
        };
        check_chain(Some(end), &successor)?;
        Ok(Some(successor))
    }

    /// Loads the newest intact base and replays to the end. Returns `None` if the archive has no state.
    pub async fn load<M: StateMachine>(&self) -> Result<Option<Replay<M>>, ArchiveError> {
        self.continue_load(&mut LoadProgress::default()).await
    }

    /// Like [`Self::load`], but does not read again what a failed call has left in `progress`.
    pub async fn continue_load<M: StateMachine>(
        &self,
        progress: &mut LoadProgress<M>,
    ) -> Result<Option<Replay<M>>, ArchiveError> {
        let Some(end) = self.find_end().await? else { return Ok(None) };
        let LoadProgress { parts, base, segments } = progress;
        base.take_if(|(base, _)| !end.header.bases.contains(&Some(*base)));
        if base.is_none() || segments.first().is_some_and(|(last, _)| *last != end) {
            segments.clear();
        }
        if base.is_none() {
            *base = self.read_intact_base(&end, parts).await?;
        }
        let Some((loaded_base, state)) = base.clone() else { return Ok(None) };
        self.extend_chain(loaded_base.first_sequence, &end, segments).await?;
        *base = None;
        let (mut replay, mut loaded_base) = (Replay { state, end }, Some(loaded_base));
        for segment in std::mem::take(segments).into_iter().rev() {
            self.apply_segment(&mut replay, segment, &mut loaded_base).await?;
        }
        Ok(Some(replay))
    }

    async fn read_intact_base<M: StateMachine>(
        &self,
        end: &ArchiveEnd,
        parts: &mut PartBuffer,
    ) -> Result<Option<(Base, M)>, ArchiveError> {
        let [Some(newest_base), older_base] = end.header.bases else { return Ok(None) };
        match (self.read_base(newest_base, parts).await, older_base) {
            (
                Err(error @ (ArchiveError::Missing { .. } | ArchiveError::Damaged { .. })),
                Some(base),
            ) => {
                tracing::warn!(%error, "replaying the archived log from its older base");
                Ok(Some((base, self.read_base(base, parts).await?)))
            }
            (result, _) => Ok(Some((newest_base, result?))),
        }
    }

    /// Applies the segments that follow `replay`. After an error it is still the state at its `end`, but
    /// not after a cancellation.
    pub async fn replay_further<M: StateMachine>(
        &self,
        replay: &mut Replay<M>,
    ) -> Result<(), ArchiveError> {
        let sequence = replay.end.position.sequence;
        let create_error = || ArchiveError::Missing { key: self.keys.format_segment_key(sequence) };
        let end = self.find_end().await?.ok_or_else(create_error)?;
        if end.get_first_retained_sequence() > sequence {
            *replay = self.load().await?.ok_or_else(create_error)?;
            return Ok(());
        }
        let mut segments = Vec::new();
        self.extend_chain(sequence + 1, &end, &mut segments).await?;
        for segment in segments.into_iter().rev() {
            check_chain(Some(&replay.end), &segment.0)?;
            self.apply_segment(replay, segment, &mut None).await?;
        }
        if replay.end != end {
            return Err(ArchiveError::BrokenChain { sequence: end.position.sequence });
        }
        Ok(())
    }

    /// Returns how long [`Self::verify`] takes for `end` if the store is healthy.
    pub fn estimate_verification_duration(end: &ArchiveEnd) -> Duration {
        let Some(base) = end.get_newest_base() else { return Duration::ZERO };
        let segment_count = (end.position.sequence + 1).saturating_sub(base.first_sequence);
        SEGMENT_READ_DURATION * u32::try_from(segment_count).unwrap_or(u32::MAX)
            + PART_READ_DURATION * base.part_count
    }

    /// Reads every object that a replay from the newest base of `end` needs, and keeps none.
    pub async fn verify(&self, end: &ArchiveEnd) -> Result<(), ArchiveError> {
        let Some(base) = end.get_newest_base() else { return Ok(()) };
        self.visit_chain(base.first_sequence..end.position.sequence + 1, Some(end.hash), drop)
            .await?;
        self.send_with_retries(|| self.verify_base(base)).await
    }

    /// Completes `segments`, which descend from `end` and whose hashes lead to it, down to `first_sequence`.
    async fn extend_chain(
        &self,
        first_sequence: u64,
        end: &ArchiveEnd,
        segments: &mut Vec<StoredSegment>,
    ) -> Result<(), ArchiveError> {
        let (sequences, hash) = match segments.last() {
            Some((first, _)) => {
                (first_sequence..first.position.sequence, first.header.previous_hash)
            }
            None => (first_sequence..end.position.sequence + 1, Some(end.hash)),
        };
        self.visit_chain(sequences, hash, |segment| segments.push(segment)).await
    }

    /// Calls `visit` with the segments of `sequences` in descending order. The last has `expected_hash`.
    async fn visit_chain(
        &self,
        sequences: Range<u64>,
        mut expected_hash: Option<[u8; 32]>,
        mut visit: impl FnMut(StoredSegment),
    ) -> Result<(), ArchiveError> {
        let sequences = stream::iter(sequences.rev());
        let reads = sequences.map(|sequence| self.read_required_segment(sequence));
        let mut reads = reads.buffered(MAX_CONCURRENT_SEGMENT_READS);
        while let Some(segment) = reads.next().await {
            let mut segment = segment?;
            if Some(segment.0.hash) != expected_hash {
                let sequence = segment.0.position.sequence;
                let key = self.keys.format_copy_key(sequence, expected_hash.unwrap_or_default());
                let copy = self
                    .read_segment_at(&key, sequence)
                    .await?
                    .filter(|copy| Some(copy.0.hash) == expected_hash);
                segment = copy.ok_or(ArchiveError::BrokenChain { sequence: sequence + 1 })?;
            }
            expected_hash = segment.0.header.previous_hash;
            visit(segment);
        }
        Ok(())
    }

    async fn apply_segment<M: StateMachine>(
        &self,
        replay: &mut Replay<M>,
        (end, commands): StoredSegment,
        loaded_base: &mut Option<Base>,
    ) -> Result<(), ArchiveError> {
        if end.header.kind == SegmentKind::Base
            && let Some(base) = end.get_newest_base().filter(|&base| Some(base) != *loaded_base)
        {
            (replay.state, *loaded_base) =
                (self.read_base(base, &mut PartBuffer::default()).await?, Some(base));
        }
        let included_index = loaded_base.map_or(LogIndex(0), |base| base.index);
        let decode_command = |CommittedCommand { term, index, command }| match M::decode_command(
            &command,
        ) {
            Ok(command) => Ok((term, index, command)),
            Err(error) => Err(ArchiveError::Damaged {
                key: self.keys.format_segment_key(end.position.sequence),
                cause: FormatError::Malformed(format!(
                    "cannot decode the command at index {index}: {error}; a newer release may have written it"
                )),
            }),
        };
        let commands = commands.into_iter().filter(|command| command.index > included_index);
        let commands = commands.map(decode_command).collect::<Result<Vec<_>, _>>()?;
        let mut state = std::mem::take(&mut replay.state);
        let apply = move || {
            for (term, index, command) in commands {
                state.apply(term, index, command);
            }
            state
        };
        (replay.state, replay.end) =
            (self.runtime.compute(CpuWork::Serialize(0), apply).await, end);
        Ok(())
    }

    pub(crate) async fn read_required_segment(
        &self,
        sequence: u64,
    ) -> Result<StoredSegment, ArchiveError> {
        let segment = self.read_segment(sequence).await?;
        segment.ok_or_else(|| ArchiveError::Missing { key: self.keys.format_segment_key(sequence) })
    }

    pub(crate) async fn read_segment(
        &self,
        sequence: u64,
    ) -> Result<Option<StoredSegment>, ArchiveError> {
        self.read_segment_at(&self.keys.format_segment_key(sequence), sequence).await
    }

    pub(crate) async fn read_segment_at(
        &self,
        key: &str,
        sequence: u64,
    ) -> Result<Option<StoredSegment>, ArchiveError> {
        let read = || async move {
            let bytes = match self.store.get(key, None).await {
                Err(StoreError::NotFound) => return Ok(None),
                result => result?,
            };
            let result = Segment::decode(&bytes, sequence);
            result.map(Some).map_err(|cause| ArchiveError::Damaged { key: key.to_owned(), cause })
        };
        self.send_hedged(&self.read_policy, read).await
    }
}

/// Returns whether an object's bytes have changed. A later release may have written an undecodable one.
fn is_damage(error: &ArchiveError) -> bool {
    use FormatError::{ChecksumMismatch, WrongMagic};
    matches!(error, ArchiveError::Damaged { cause: ChecksumMismatch | WrongMagic, .. })
}

pub(crate) fn check_chain(
    previous: Option<&ArchiveEnd>,
    next: &ArchiveEnd,
) -> Result<(), ArchiveError> {
    if next.header.previous_hash != previous.map(|previous| previous.hash) {
        return Err(ArchiveError::BrokenChain { sequence: next.position.sequence });
    }
    Ok(())
}
