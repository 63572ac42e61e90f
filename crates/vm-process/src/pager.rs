//! The [`Pager`] interface on a connection to a VM process.
//!
//! Each install and each wait for a fault has a socket of its own, so neither waits behind a
//! control operation, and a small install does not wait behind a large one.

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use sandplane_vm::{Device, MissingPages, PAGE_BYTES, PageFault, Pager, RoaringBitmap, VmError};

use crate::connection::Connection;
use crate::wire::{Command, Reply};

/// A chunk fits in a socket's buffer, so the VM receives it at once into memory that it reuses.
const CHUNK_PAGES: usize = 32;
/// Lets the agent send a chunk while the VM writes an earlier one.
const CONCURRENT_CHUNKS: usize = 3;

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
        let _slot = self.install_slots.acquire().await.expect("the semaphore is never closed");
        let expected_bytes = pages.len() * u64::from(PAGE_BYTES);
        if data.len() as u64 != expected_bytes {
            let message = format!("data has {} bytes, expected {expected_bytes}", data.len());
            return Err(VmError::Failed(message));
        }
        let mut indexes = pages.iter();
        let chunks = data.chunks(CHUNK_PAGES * PAGE_BYTES as usize);
        let install_chunk = |chunk| {
            let command = Command::InstallPages(device, (&mut indexes).take(CHUNK_PAGES).collect());
            self.send_unordered(command, chunk).map_ok(drop)
        };
        let installs: Vec<_> = chunks.map(install_chunk).collect();
        stream::iter(installs).buffer_unordered(CONCURRENT_CHUNKS).try_collect().await
    }

    async fn get_missing_pages(&self) -> Result<MissingPages, VmError> {
        let frame = self.send_unordered(Command::GetMissingPages, &[]).await?;
        match frame.message {
            Reply::MissingPages(pages) => Ok(MissingPages { pages, source: frame.payload }),
            _ => Err(VmError::Failed("the VM's reply is not its missing pages".into())),
        }
    }

    async fn wait_for_fault(&self, previous: Option<PageFault>) -> Result<PageFault, VmError> {
        match self.send_unordered(Command::WaitForFault { previous }, &[]).await?.message {
            Reply::Fault(fault) => Ok(fault),
            _ => Err(VmError::Failed("the VM's reply is not a page fault".into())),
        }
    }
}
