//! The [`Pager`] interface on a connection to a VM process.
//!
//! Installs and waits for faults have sockets of their own, so neither waits behind a control
//! operation. Concurrent installs share no socket, so a small one never waits for a large one. The
//! caller limits their number.

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use sandplane_vm::{Device, MissingPages, PAGE_BYTES, PageFault, Pager, RoaringBitmap, VmError};
use tokio::net::UnixStream;

use crate::connection::Connection;
use crate::wire::{Command, Reply};

/// A chunk fits in a socket's buffer, so the VM receives it at once into memory that it reuses.
const CHUNK_PAGES: usize = 32;
/// Lets the agent send a chunk while the VM writes an earlier one.
const CONCURRENT_CHUNKS: usize = 2;
const MAX_IDLE_SOCKETS: usize = 8;

/// The idle sockets on which one VM receives pages. Reusing them saves a connection for each chunk.
pub(crate) type InstallSockets = Mutex<Vec<UnixStream>>;

impl Connection {
    /// A cancellation or an error closes the socket, which may be in the middle of a frame.
    async fn install_chunk(&self, command: Command, data: &[u8]) -> Result<(), VmError> {
        let mut stream = self.install_sockets.lock().pop();
        self.send_unordered(&mut stream, command, data).await?;
        let mut sockets = self.install_sockets.lock();
        sockets.extend(stream);
        sockets.truncate(MAX_IDLE_SOCKETS);
        Ok(())
    }
}

#[async_trait]
impl Pager for Connection {
    async fn mark_missing(&self, missing: MissingPages) -> Result<(), VmError> {
        self.submit(Command::MarkMissing(missing.pages), missing.source).await.map(drop)
    }

    async fn install_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        let expected_bytes = pages.len() * u64::from(PAGE_BYTES);
        if data.len() as u64 != expected_bytes {
            let message = format!("data has {} bytes, expected {expected_bytes}", data.len());
            return Err(VmError::Failed(message));
        }
        let mut indexes = pages.iter();
        let chunks = data.chunks(CHUNK_PAGES * PAGE_BYTES as usize);
        let install_chunk = |chunk| {
            let command = Command::InstallPages(device, (&mut indexes).take(CHUNK_PAGES).collect());
            self.install_chunk(command, chunk)
        };
        let installs: Vec<_> = chunks.map(install_chunk).collect();
        stream::iter(installs).buffer_unordered(CONCURRENT_CHUNKS).try_collect().await
    }

    async fn get_missing_pages(&self) -> Result<MissingPages, VmError> {
        let frame = self.send_unordered(&mut None, Command::GetMissingPages, &[]).await?;
        match frame.message {
            Reply::MissingPages(pages) => Ok(MissingPages { pages, source: frame.payload }),
            _ => Err(VmError::Failed("the VM's reply is not its missing pages".into())),
        }
    }

    async fn wait_for_fault(&self, previous: Option<PageFault>) -> Result<PageFault, VmError> {
        match self.send_unordered(&mut None, Command::WaitForFault { previous }, &[]).await?.message
        {
            Reply::Fault(fault) => Ok(fault),
            _ => Err(VmError::Failed("the VM's reply is not a page fault".into())),
        }
    }
}
