//! Bases: backups of the whole state, stored in parts so that a writer holds one part at a time.

use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use sandplane_consensus::{Backup, ChecksumVerifier, FormatError, StateMachine};
use sandplane_lifecycle::{LogIndex, Term};
use sandplane_runtime::{CpuWork, StoreError};
use serde::{Deserialize, Serialize};

use crate::requests::{MAX_FAILED_ATTEMPTS, is_transient};
use crate::{Archive, ArchiveEnd, ArchiveError};

const MAX_CONCURRENT_PART_READS: usize = 4;
/// A base of several parts is given up after this long without a stored part, because its repeat starts at the first.
const PART_WRITE_TIMEOUT: Duration = Duration::from_secs(120);

/// A stored copy of the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// The term of the entry at `index`.
    pub term: Term,
    /// The index of the last entry that the state includes.
    pub index: LogIndex,
    /// No segment below this sequence number has a command after `index`.
    pub first_sequence: u64,
    /// Separates the bases of concurrent writers.
    pub(crate) nonce: u64,
    pub(crate) part_count: u32,
}

/// The first `part_count` parts of `base`.
#[derive(Default)]
pub(crate) struct PartBuffer {
    base: Option<Base>,
    part_count: u32,
    bytes: Vec<u8>,
}

impl Archive {
    /// Stores the state at `term` and `index`, which includes every command of `end`. `blocks` are the
    /// encoding of its [`Backup`]. It is no part of the archive until a segment names it.
    pub async fn write_base(
        &self,
        end: Option<&ArchiveEnd>,
        (term, index): (Term, LogIndex),
        mut blocks: BoxStream<'_, Bytes>,
    ) -> Result<Base, ArchiveError> {
        let first_sequence = end.map_or(0, |end| end.position.sequence + 1);
        let first_block = &blocks.next().await.unwrap_or_default();
        // Each attempt has its own key, so that no late PUT can undo the deletion that `has_base` detects.
        let create_first_part = || async move {
            let base = Base {
                term,
                index,
                first_sequence,
                nonce: self.runtime.random_u64(),
                part_count: 1,
            };
            self.store.create(&self.keys.format_part_key(&base, 0), first_block.clone()).await?;
            Ok(base)
        };
        let mut base = self.send_with_retries(create_first_part).await?;
        while let Some(block) = blocks.next().await {
            let key = self.keys.format_part_key(&base, base.part_count);
            let put = || self.store.put(&key, block.clone()).err_into();
            let deadline = self.runtime.now() + PART_WRITE_TIMEOUT;
            while let result @ Err(_) = self.send_with_retries(put).await {
                if !is_transient(&result) || self.runtime.now() > deadline {
                    result?;
                }
            }
            base.part_count += 1;
        }
        Ok(base)
    }

    /// Returns whether the newest base of `end` exists. Then no segment after `end` has been trimmed.
    pub async fn has_base(&self, end: &ArchiveEnd) -> Result<bool, ArchiveError> {
        let Some(base) = end.get_newest_base() else { return Ok(false) };
        let key = self.keys.format_part_key(&base, 0);
        match self
            .send_hedged(&self.read_policy, || self.store.get(&key, Some(0..1)).err_into())
            .await
        {
            Ok(_) => Ok(true),
            Err(ArchiveError::Store(StoreError::NotFound | StoreError::InvalidRange)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    async fn read_part(&self, base: Base, part_index: u32) -> Result<Vec<u8>, ArchiveError> {
        let key = self.keys.format_part_key(&base, part_index);
        match self.send_with_retries(|| self.store.get(&key, None).err_into()).await {
            Err(ArchiveError::Store(StoreError::NotFound)) => Err(ArchiveError::Missing { key }),
            result => result.map(Vec::from),
        }
    }

    /// Verifies the checksum of `base`, with one part in memory at a time.
    pub(crate) async fn verify_base(&self, base: Base) -> Result<(), ArchiveError> {
        let mut verifier = ChecksumVerifier::default();
        for part_index in 0..base.part_count {
            let part = self.read_part(base, part_index).await?;
            let work = CpuWork::Serialize(part.len() as u64);
            let add_part = move || {
                verifier.add_part(&part);
                verifier
            };
            verifier = self.runtime.compute(work, add_part).await;
        }
        let key = self.keys.format_part_key(&base, 0);
        verifier.verify().map_err(|cause| ArchiveError::Damaged { key, cause })
    }

    /// Reads the parts of `base` that `buffer` lacks, and decodes it. `buffer` keeps them if the store fails.
    pub(crate) async fn read_base<M: StateMachine>(
        &self,
        base: Base,
        buffer: &mut PartBuffer,
    ) -> Result<M, ArchiveError> {
        for _ in 1..MAX_FAILED_ATTEMPTS {
            let result = self.read_base_once(base, buffer).await;
            if !is_transient(&result) {
                return result;
            }
        }
        self.read_base_once(base, buffer).await
    }

    async fn read_base_once<M: StateMachine>(
        &self,
        base: Base,
        buffer: &mut PartBuffer,
    ) -> Result<M, ArchiveError> {
        if buffer.base != Some(base) {
            *buffer = PartBuffer { base: Some(base), ..PartBuffer::default() };
        }
        let reads = stream::iter(buffer.part_count..base.part_count)
            .map(|part_index| self.read_part(base, part_index));
        let mut parts = reads.buffered(MAX_CONCURRENT_PART_READS);
        while let Some(part) = parts.try_next().await? {
            buffer.bytes.extend(part);
            buffer.part_count += 1;
        }
        let bytes = std::mem::take(buffer).bytes;
        let work = CpuWork::Serialize(bytes.len() as u64);
        let decode = move || match Backup::<M>::decode(&bytes)? {
            backup if backup.index == base.index => Ok(backup.state),
            backup => Err(FormatError::Malformed(format!(
                "it has index {} instead of {}",
                backup.index, base.index
            ))),
        };
        let result = self.runtime.compute(work, decode).await;
        result.map_err(|cause| ArchiveError::Damaged {
            key: self.keys.format_part_key(&base, 0),
            cause,
        })
    }
}
