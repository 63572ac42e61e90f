//! The segment files: recovery, appending, rotation and removal.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::OptionFuture;
use sandplane_runtime::{Disk, File, Runtime, Task};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::contents::{Contents, Metadata};
use super::segment::{self, Record};
use crate::{FormatError, StartError};

const TEMPORARY_FILE_NAME: &str = "segment.tmp";
/// Holds the newest segment's last frame while a start writes that frame again.
const FRAME_COPY_FILE_NAME: &str = "last-frame";

pub(crate) async fn read_file(file: &dyn File) -> io::Result<Bytes> {
    file.read_at(0, file.get_length().await?.try_into().map_err(io::Error::other)?).await
}

/// Opens `name`, or returns `None` at the limit on open files. That is no fault of the disk, and it
/// would stop all replicas of an overloaded cluster.
pub(crate) async fn try_open_file(
    disk: &dyn Disk,
    name: &str,
) -> io::Result<Option<Arc<dyn File>>> {
    const ENFILE: i32 = 23;
    const EMFILE: i32 = 24;
    match disk.open(name).await {
        Err(error) if matches!(error.raw_os_error(), Some(ENFILE | EMFILE)) => Ok(None),
        result => result.map(Some),
    }
}

/// Truncates `file` to `offset`, and durably appends `suffix`.
async fn replace_suffix(file: &dyn File, offset: u64, suffix: Bytes) -> io::Result<()> {
    file.set_length(offset).await?;
    file.write_at(offset, suffix).await?;
    file.sync().await
}

/// Durably replaces the file `name` by a new one that holds `contents`.
async fn replace_file(disk: &dyn Disk, name: &str, contents: Bytes) -> io::Result<Arc<dyn File>> {
    let file = disk.open(TEMPORARY_FILE_NAME).await?;
    if let Err(error) = replace_suffix(&*file, 0, contents).await {
        // This only frees space: the next start overwrites the file.
        disk.remove(TEMPORARY_FILE_NAME).await.ok();
        return Err(error);
    }
    disk.rename(TEMPORARY_FILE_NAME, name).await?;
    disk.sync_directory().await.map(|()| file)
}

/// Makes `bytes` the durable contents of segment `name`, whose bytes before `offset` are durable.
///
/// The truncation frees the blocks whose first write may have failed. The frame at `offset` may have
/// been acknowledged, so a copy of it exists until it is durable again.
async fn rewrite_last_frame(
    disk: &dyn Disk,
    name: &str,
    bytes: Bytes,
    offset: usize,
) -> io::Result<Arc<dyn File>> {
    if offset == 0 {
        return replace_file(disk, name, bytes).await;
    }
    replace_file(disk, FRAME_COPY_FILE_NAME, segment::encode_frame_copy(&bytes, offset).into())
        .await?;
    let file = disk.open(name).await?;
    replace_suffix(&*file, offset as u64, bytes.slice(offset..)).await?;
    // A copy that outlived a later frame would drop that frame.
    disk.remove(FRAME_COPY_FILE_NAME).await?;
    disk.sync_directory().await.map(|()| file)
}

struct SegmentInfo {
    number: u64,
    /// The highest index that was ever appended to the segment.
    max_index: u64,
}

async fn remove_segments(disk: Arc<dyn Disk>, numbers: Vec<u64>) -> io::Result<()> {
    for number in numbers {
        record_coverage("raft_log_segment_removed");
        disk.remove(&segment::format_name(number)).await?;
        // One at a time, so that a crash leaves no gap.
        disk.sync_directory().await?;
    }
    Ok(())
}

pub(super) struct SegmentFiles {
    runtime: Runtime,
    disk: Arc<dyn Disk>,
    replica_id: u64,
    segment_bytes: u64,
    /// The closed segments, oldest first.
    closed: VecDeque<SegmentInfo>,
    current: SegmentInfo,
    file: Arc<dyn File>,
    length: u64,
    /// Removes purged segments, which takes too long for commits to wait.
    removal: Option<Task<io::Result<()>>>,
}

impl SegmentFiles {
    /// Replays the segments, drops a torn tail, and makes the result durable.
    pub(super) async fn recover(
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        replica_id: u64,
        segment_bytes: u64,
    ) -> Result<(Self, Contents), StartError> {
        let names = disk.list().await?;
        let numbers: Vec<u64> = names.iter().filter_map(|name| segment::parse_name(name)).collect();
        let mut contents = Contents::default();
        let mut closed = VecDeque::new();
        let (mut valid_bytes, mut last_frame_offset) = (Bytes::new(), 0);
        for (ordinal, &number) in numbers.iter().enumerate() {
            let name = segment::format_name(number);
            let to_error = |cause| StartError::Corrupt { file: name.clone(), cause };
            if number - numbers[0] != ordinal as u64 {
                return Err(to_error(FormatError::Malformed("its predecessor is missing".into())));
            }
            let file = disk.open(&name).await?;
            let bytes = if ordinal + 1 == numbers.len()
                && names.iter().any(|it| it == FRAME_COPY_FILE_NAME)
            {
                let copy = read_file(&*disk.open(FRAME_COPY_FILE_NAME).await?).await?;
                let to_error =
                    |cause| StartError::Corrupt { file: FRAME_COPY_FILE_NAME.into(), cause };
                // After a failed rewrite, the blocks from the copy's offset on can be unreadable.
                let length = file.get_length().await?.min(segment::decode_copy_offset(&copy));
                let prefix = file.read_at(0, length.try_into().map_err(io::Error::other)?).await?;
                segment::apply_frame_copy(number, &prefix, &copy).map_err(to_error)?.into()
            } else {
                read_file(&*file).await?
            };
            let segment = segment::decode_segment(number, &bytes).map_err(to_error)?;
            if let Some(owner) = segment.replica_id.filter(|&owner| owner != replica_id) {
                let message = format!("id is {replica_id}, but replica {owner} wrote {name}");
                return Err(StartError::Config(message));
            }
            let length = segment.valid_length;
            (valid_bytes, last_frame_offset) = (bytes.slice(..length), segment.last_frame_offset);
            if length < bytes.len() || length == 0 {
                if ordinal + 1 < numbers.len() {
                    return Err(to_error(segment::describe_invalid_frame(length)));
                }
                record_coverage("raft_log_torn_tail");
            }
            let mut max_index = 0;
            for record in segment.records {
                if let Record::Append(position, _) = &record {
                    max_index = max_index.max(position.index);
                }
                contents.apply(record);
            }
            closed.push_back(SegmentInfo { number, max_index });
        }

        let current = closed.pop_back().unwrap_or(SegmentInfo { number: 0, max_index: 0 });
        let name = segment::format_name(current.number);
        if !contents.is_contiguous() {
            let cause = FormatError::Malformed("earlier log entries are missing".into());
            return Err(StartError::Corrupt { file: name, cause });
        }
        let length = valid_bytes.len() as u64;
        let file = if is_bug_planted("raft_log_trusts_page_cache") {
            let file = disk.open(&name).await?;
            file.set_length(length).await?;
            file.sync().await?;
            disk.sync_directory().await.map(|()| file)?
        } else {
            // The previous process can have ended before the sync of its last frame, or because that
            // failed. The frame is then readable from the page cache, but no later sync writes it.
            rewrite_last_frame(&*disk, &name, valid_bytes, last_frame_offset).await?
        };
        let mut files = Self {
            runtime,
            disk,
            replica_id,
            segment_bytes,
            closed,
            current,
            file,
            length,
            removal: None,
        };
        if length == 0 {
            files.write_first_frame(contents.metadata).await?;
        }
        Ok((files, contents))
    }

    /// Durably appends encoded records, among which the highest appended index is `max_index`.
    pub(super) async fn append(&mut self, payload: &[u8], max_index: u64) -> io::Result<()> {
        self.current.max_index = self.current.max_index.max(max_index);
        let offset = self.length;
        self.write(segment::encode_frame(self.current.number, self.length, payload)).await?;
        if is_bug_planted("raft_log_skips_fsync") {
            return Ok(());
        }
        self.sync_frame(offset).await
    }

    /// Closes a full segment and removes purged ones. `metadata` must be the durable metadata.
    pub(super) async fn compact(&mut self, metadata: Metadata) -> io::Result<()> {
        let next = SegmentInfo { number: self.current.number + 1, max_index: 0 };
        // Without a free descriptor, the current segment grows until a later call.
        if self.length >= self.segment_bytes
            && let Some(file) =
                try_open_file(&*self.disk, &segment::format_name(next.number)).await?
        {
            self.file = file;
            self.closed.push_back(std::mem::replace(&mut self.current, next));
            self.length = 0;
            self.write_first_frame(metadata).await?;
        }
        if let Some(result) = self.removal.as_mut().and_then(FutureExt::now_or_never) {
            self.removal = None;
            result?;
        }
        let is_purged = |segment: &&SegmentInfo| {
            metadata.purged.is_some_and(|it| segment.max_index <= it.index)
        };
        let purged_count = self.closed.iter().take_while(is_purged).count();
        if self.removal.is_none() && purged_count > 0 {
            let numbers = self.closed.drain(..purged_count).map(|segment| segment.number).collect();
            self.removal = Some(self.runtime.spawn(remove_segments(self.disk.clone(), numbers)));
        }
        Ok(())
    }

    /// Waits for a removal in progress.
    pub(super) async fn close(self) -> io::Result<()> {
        OptionFuture::from(self.removal).await.unwrap_or(Ok(()))
    }

    async fn write_first_frame(&mut self, metadata: Metadata) -> io::Result<()> {
        let records = metadata.to_records();
        self.write(segment::encode_first_frame(self.current.number, self.replica_id, &records))
            .await?;
        self.sync_frame(0).await?;
        self.disk.sync_directory().await
    }

    /// Syncs the last frame, which starts at `offset`. After a failure it removes that frame, which
    /// was never acknowledged: its blocks can be unreadable once the kernel has dropped its pages.
    async fn sync_frame(&self, offset: u64) -> io::Result<()> {
        let result = self.file.sync().await;
        if result.is_err()
            && !is_bug_planted("raft_log_trusts_page_cache")
            && let Err(error) = self.file.set_length(offset).await
        {
            tracing::warn!(%error, offset, "cannot remove the frame whose sync has failed");
        }
        result
    }

    async fn write(&mut self, frame: Vec<u8>) -> io::Result<()> {
        let offset = self.length;
        self.length += frame.len() as u64;
        self.file.write_at(offset, frame.into()).await
    }
}
