//! Moves object bodies between sockets and files at the rate of a link, in bounded memory.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use s3s::crypto::{Checksum, Md5};
use s3s::dto::StreamingBlob;
use s3s::{S3Result, s3_error};
use sandplane_runtime_tokio::{ProgressReporter, run_blocking};
use sandplane_throttle::Transfer;
use tempfile::NamedTempFile;
use tokio::time::{Instant, timeout, timeout_at};

use crate::StoreState;
use crate::service::convert_io_error;

/// The unit of file reads and writes.
const BLOCK_BYTES: usize = 256 << 10;
/// An upload is written this far ahead of the link, so that its fsync overlaps link time.
const WRITE_AHEAD_BYTES: u64 = 8 << 20;
/// However slow a transfer is, its client sees progress this often.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// An upload whose client sends nothing for this long is abandoned.
const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(300);

/// The body of a PUT.
pub(crate) struct Upload {
    pub(crate) body: StreamingBlob,
    pub(crate) length: u64,
    pub(crate) content_md5: Option<String>,
    pub(crate) reporter: Option<ProgressReporter>,
}

impl Upload {
    /// Returns the body in a synced file, once all of it has passed the upload link.
    pub(crate) async fn receive(mut self, state: &Arc<StoreState>) -> S3Result<NamedTempFile> {
        let mut pacer = UploadPacer {
            transfer: state.model.upload_link().start_transfer(self.length),
            state,
            counted_bytes: 0,
            reporter: self.reporter.take(),
            next_report_time: Instant::now() + PROGRESS_INTERVAL,
        };
        let job_state = state.clone();
        let file = run_blocking(move || job_state.directory.create_upload_file());
        let mut file = file.await.map_err(convert_io_error)?;
        let mut md5 = self.content_md5.is_some().then(Md5::new);
        let (mut received_bytes, mut is_complete) = (0_u64, false);
        while !is_complete {
            pacer.wait_for_bytes(received_bytes.saturating_sub(WRITE_AHEAD_BYTES)).await?;
            let chunks = self.read_block().await?;
            let block_length: usize = chunks.iter().map(Bytes::len).sum();
            received_bytes += block_length as u64;
            is_complete = block_length < BLOCK_BYTES;
            if received_bytes > self.length || (is_complete && received_bytes < self.length) {
                let length = self.length;
                return Err(s3_error!(IncompleteBody, "the body does not have {length} bytes"));
            }
            let write = run_blocking(move || {
                for chunk in chunks {
                    md5.iter_mut().for_each(|md5| md5.update(&chunk));
                    file.write_all(&chunk)?;
                }
                if is_complete {
                    file.as_file().sync_all()?;
                }
                Ok((file, md5))
            });
            (file, md5) = write.await.map_err(convert_io_error)?;
        }
        if md5.map(|md5| BASE64_STANDARD.encode(md5.finalize())) != self.content_md5 {
            return Err(s3_error!(BadDigest, "the body does not match Content-MD5"));
        }
        pacer.wait_for_bytes(self.length).await?;
        Ok(file)
    }

    /// Reads the body of a refused request. Otherwise the connection would be reset, and a client
    /// that is still sending would not see the response.
    pub(crate) async fn discard(mut self) {
        while self.read_block().await.is_ok_and(|chunks| !chunks.is_empty()) {}
    }

    /// Reads at least [`BLOCK_BYTES`], or up to the end of the body.
    async fn read_block(&mut self) -> S3Result<Vec<Bytes>> {
        let (mut chunks, mut block_length) = (Vec::new(), 0);
        while block_length < BLOCK_BYTES {
            let chunk = timeout(UPLOAD_IDLE_TIMEOUT, self.body.try_next())
                .await
                .map_err(|_| s3_error!(RequestTimeout, "no data for {UPLOAD_IDLE_TIMEOUT:?}"))?
                .map_err(|error| s3_error!(IncompleteBody, "cannot read the body: {error}"))?;
            let Some(chunk) = chunk else { break };
            block_length += chunk.len();
            chunks.push(chunk);
        }
        Ok(chunks)
    }
}

/// Waits for the upload link, and reports progress meanwhile.
struct UploadPacer<'a> {
    state: &'a StoreState,
    /// The part of this upload that `uploaded_bytes` includes.
    counted_bytes: u64,
    transfer: Transfer,
    reporter: Option<ProgressReporter>,
    next_report_time: Instant,
}

impl UploadPacer<'_> {
    async fn wait_for_bytes(&mut self, byte_count: u64) -> S3Result<()> {
        loop {
            let wait = timeout_at(self.next_report_time, self.transfer.wait_for_bytes(byte_count));
            let is_reached = wait.await.is_ok();
            let passed_bytes = self.transfer.get_transferred_bytes().min(byte_count);
            self.state.counters.lock().uploaded_bytes += passed_bytes - self.counted_bytes;
            self.counted_bytes = passed_bytes;
            if Instant::now() >= self.next_report_time {
                self.next_report_time = Instant::now() + PROGRESS_INTERVAL;
                let report =
                    self.reporter.iter().try_for_each(|it| it.report_progress(passed_bytes));
                report.map_err(|error| s3_error!(IncompleteBody, "client is gone: {error}"))?;
            }
            if is_reached {
                return Ok(());
            }
        }
    }
}

/// Streams `range` of `file` through the download link.
pub(crate) fn stream_download(
    state: Arc<StoreState>,
    file: File,
    range: Range<u64>,
) -> StreamingBlob {
    let transfer = state.model.download_link().start_transfer(range.end - range.start);
    let download = Download {
        state,
        file: Arc::new(file),
        unread_range: range,
        block: Bytes::new(),
        sent_bytes: 0,
        transfer,
    };
    StreamingBlob::wrap(stream::try_unfold(download, Download::read_chunk))
}

struct Download {
    state: Arc<StoreState>,
    file: Arc<File>,
    unread_range: Range<u64>,
    /// Read from the file and not yet sent.
    block: Bytes,
    sent_bytes: u64,
    transfer: Transfer,
}

impl Download {
    async fn read_chunk(mut self) -> io::Result<Option<(Bytes, Self)>> {
        if self.block.is_empty() {
            if self.unread_range.is_empty() {
                return Ok(None);
            }
            let (file, offset) = (self.file.clone(), self.unread_range.start);
            let length = (self.unread_range.end - offset).min(BLOCK_BYTES as u64);
            self.unread_range.start += length;
            self.block = run_blocking(move || {
                let mut block = vec![0; length as usize];
                file.read_exact_at(&mut block, offset)?;
                Ok(block.into())
            })
            .await?;
        }
        let block_end = self.sent_bytes + self.block.len() as u64;
        if timeout(PROGRESS_INTERVAL, self.transfer.wait_for_bytes(block_end)).await.is_err() {
            self.transfer.wait_for_bytes(self.sent_bytes + 1).await;
        }
        let chunk_length = self.transfer.get_transferred_bytes().min(block_end) - self.sent_bytes;
        self.sent_bytes += chunk_length;
        self.state.counters.lock().downloaded_bytes += chunk_length;
        Ok(Some((self.block.split_to(chunk_length as usize), self)))
    }
}
