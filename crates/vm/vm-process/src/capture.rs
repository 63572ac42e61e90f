//! Reading a capture.
//!
//! While the VM has changed nothing since the capture, the agent reads the VM's files itself, in
//! parallel and even if the VM is stopped or has crashed. Afterwards the VM reads for it, because
//! only the VM knows which pages it has preserved.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{self, Ordering::SeqCst};

use async_trait::async_trait;
use bytes::{BufMut, Bytes, BytesMut};
use sandplane_page_store::{CaptureNumber, read_page_runs};
use sandplane_runtime_tokio::run_blocking;
use sandplane_vm::{
    Capture, CaptureInfo, Device, PAGE_BYTES, PageSets, RoaringBitmap, VmError, describe_failure,
};

use crate::connection::Connection;
use crate::page_file::PageFile;
use crate::shared_page::SharedPage;
use crate::wire::{CHUNK_PAGES, Command, FileStamp, Frame, Reply};

/// Ends a capture in the VM when it is dropped.
struct CaptureGuard {
    connection: Connection,
    number: CaptureNumber,
}

impl Drop for CaptureGuard {
    fn drop(&mut self) {
        drop(self.connection.submit(Command::ReleaseCapture(self.number), Bytes::new()));
    }
}

pub(crate) struct ProcessCapture {
    guard: CaptureGuard,
    files: Arc<CapturedFiles>,
}

struct CapturedFiles {
    info: CaptureInfo,
    readable_pages: PageSets,
    files: [PageFile; 2],
    /// Only a VM of an earlier release has these, in place of checksums.
    stamps: Option<[FileStamp; 2]>,
    change_counter: SharedPage,
    change_count: u64,
}

impl ProcessCapture {
    pub(crate) fn new(connection: Connection, frame: Frame<Reply>) -> io::Result<Self> {
        let (reply, stamps, clean_pages) = match frame.message {
            Reply::CapturedWithChecksums { reply, clean_pages } => (reply, None, clean_pages),
            Reply::Captured { reply, stamps, clean_pages } => (reply, Some(stamps), clean_pages),
            Reply::CapturedWithoutCleanPages(reply, stamps) => {
                (reply, Some(stamps), PageSets::default())
            }
            _ => return Err(io::Error::other("the VM's reply is not a capture")),
        };
        let info = CaptureInfo {
            geometry: connection.endpoint.name.geometry(),
            device_state: frame.payload,
            pages: reply.pages,
            clean_pages,
            is_incremental: reply.is_incremental,
        };
        let guard = CaptureGuard { connection, number: reply.number };
        let mut descriptors = frame.descriptors.into_iter();
        let mut take_descriptor =
            || descriptors.next().ok_or_else(|| io::Error::other("a descriptor is missing"));
        let (memory, disk, change_counter) =
            (take_descriptor()?, take_descriptor()?, take_descriptor()?);
        let disk_checksums = stamps.is_none().then(take_descriptor).transpose()?;
        let files = [(memory, descriptors.next()), (disk, disk_checksums)]
            .map(|(data, checksums)| PageFile::new(data.into(), checksums.map(File::from)));
        let files = CapturedFiles {
            readable_pages: info.compute_readable_pages(),
            info,
            files,
            stamps,
            change_counter: SharedPage::map(change_counter)?,
            change_count: reply.change_count,
        };
        Ok(Self { guard, files: Arc::new(files) })
    }
}

impl CapturedFiles {
    /// The VM raises its change count before each write, so a read that is followed by a `true`
    /// result saw the captured contents.
    fn is_unchanged_by_vm(&self) -> bool {
        atomic::fence(SeqCst);
        self.change_counter.words()[0].load(SeqCst) == self.change_count
    }

    /// Returns `None` if the file may no longer hold the captured contents, or cannot be read. The
    /// VM then reads the pages, and exits if they are lost.
    fn read_pages(&self, device: Device, pages: &RoaringBitmap) -> Option<Bytes> {
        if !pages.is_subset(&self.readable_pages[device as usize]) {
            return None;
        }
        let file = &self.files[device as usize];
        let data = read_page_runs(pages, PAGE_BYTES, |offset, buffer| {
            file.read_verified(offset, buffer).map_err(io::Error::other)
        });
        let is_unchanged = self.is_unchanged_by_vm()
            && self.stamps.is_none_or(|stamps| {
                FileStamp::read(&file.data).is_ok_and(|stamp| stamp == stamps[device as usize])
            });
        data.ok().filter(|_| is_unchanged).map(Bytes::from)
    }
}

#[async_trait]
impl Capture for ProcessCapture {
    fn info(&self) -> &CaptureInfo {
        &self.files.info
    }

    async fn preserve_memory(&self, pages: &RoaringBitmap) -> RoaringBitmap {
        if !pages.is_empty() && !self.files.is_unchanged_by_vm() {
            let command = Command::PreserveMemory(self.guard.number, pages.clone());
            // A VM of an earlier release overwrites no captured page. A read reports any other failure.
            let reply =
                self.guard.connection.exchange_unordered(&mut None, command, &[], &[]).await;
            if let Ok(Frame { message: Reply::OverwrittenPages(pages), .. }) = reply {
                return pages;
            }
        }
        RoaringBitmap::new()
    }

    async fn read_pages(&self, device: Device, pages: &RoaringBitmap) -> Result<Bytes, VmError> {
        if self.files.is_unchanged_by_vm() {
            let (files, pages) = (self.files.clone(), pages.clone());
            let data = run_blocking(move || Ok(files.read_pages(device, &pages)))
                .await
                .map_err(describe_failure("read captured pages"))?;
            if let Some(data) = data {
                return Ok(data);
            }
        }
        // Small reads on a socket of their own, so that neither a control operation nor the guest
        // waits for an upload.
        let CaptureGuard { connection, number } = &self.guard;
        let (mut stream, mut indexes) = (None, pages.iter().peekable());
        let mut data = BytesMut::with_capacity(pages.len() as usize * PAGE_BYTES as usize);
        let mut failure = None;
        loop {
            let chunk = indexes.by_ref().take(CHUNK_PAGES).collect();
            let command = Command::ReadCapture(*number, device, chunk);
            match connection.send_unordered(&mut stream, command, &[], &[]).await {
                Ok(frame) => data.put(frame.payload),
                // The VM finds the lost pages of the other chunks only by reading them.
                Err(error @ VmError::Failed(_)) => failure = failure.or(Some(error)),
                Err(error) => return Err(error),
            }
            if indexes.peek().is_none() {
                return failure.map_or(Ok(data.freeze()), Err);
            }
        }
    }
}
