//! The [`Pager`] interface on a connection to a VM process.
//!
//! Each install and each wait for a fault has a socket of its own, so neither waits behind a
//! control operation, and a small install does not wait behind a large one.

use async_trait::async_trait;
use bytes::Bytes;
use sandplane_vm::{Device, MissingPages, PageFault, Pager, RoaringBitmap, VmError};

use crate::connection::Connection;
use crate::wire::{Command, Reply};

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
        self.send_unordered(Command::InstallPages(device, pages.clone()), &data).await.map(drop)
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
