//! The [`Pager`] interface on a connection to a VM process.
//!
//! Installs and waits for faults have sockets of their own, so neither waits behind a control
//! operation. Concurrent installs share no socket, so a small one never waits for a large one. The
//! caller limits their number.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};
use sandplane_vm::{
    Device, MissingPages, PAGE_BYTES, PageFault, Pager, RoaringBitmap, VmError, describe_failure,
};
use tokio::net::UnixStream;

use crate::connection::Connection;
use crate::wire::{CHUNK_PAGES, Command, Reply, describe_unexpected_reply};

/// Lets the agent stage a chunk while the VM writes an earlier one.
const CONCURRENT_CHUNKS: usize = 2;
const MAX_IDLE_CHANNELS: usize = 10;

/// A socket to a VM, and the memfd in which pages are staged for it. Passing pages through the
/// socket would allocate and free kernel buffers, which costs as much as the install itself.
///
/// A cancellation or an error drops the channel, so its file never changes while the VM reads it.
#[derive(Default)]
pub(crate) struct Channel {
    stream: Option<UnixStream>,
    staging_file: Option<File>,
}

/// The idle channels of one VM.
pub(crate) type PagerChannels = Mutex<Vec<Channel>>;

fn stage_pages<'a>(file: &'a mut Option<File>, data: &[u8]) -> io::Result<BorrowedFd<'a>> {
    let file: &File = match file {
        Some(file) => file,
        None => file.insert(memfd_create("sandplane-staging", MemfdFlags::CLOEXEC)?.into()),
    };
    file.write_all_at(data, 0).map(|()| file.as_fd())
}

impl Connection {
    fn take_channel(&self) -> Channel {
        self.pager_channels.lock().pop().unwrap_or_default()
    }

    fn release_channel(&self, channel: Channel) {
        let mut channels = self.pager_channels.lock();
        channels.push(channel);
        channels.truncate(MAX_IDLE_CHANNELS);
    }

    async fn install_chunk(
        &self,
        device: Device,
        pages: RoaringBitmap,
        data: &[u8],
    ) -> Result<(), VmError> {
        let mut channel = self.take_channel();
        if self.is_adopted {
            let command = Command::InstallPages(device, pages);
            self.send_unordered(&mut channel.stream, command, data, &[]).await?;
        } else {
            let descriptor = stage_pages(&mut channel.staging_file, data)
                .map_err(describe_failure("stage pages"))?;
            let command = Command::InstallStagedPages(device, pages);
            self.send_unordered(&mut channel.stream, command, &[], &[descriptor]).await?;
        }
        self.release_channel(channel);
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
        self.endpoint.name.geometry().validate_data_length(pages, &data)?;
        if device == Device::Memory {
            let mut channel = self.take_channel();
            let is_installed = self.install_directly(&mut channel.stream, pages, &data).await?;
            self.release_channel(channel);
            if is_installed {
                return Ok(());
            }
        }
        let mut indexes = pages.iter();
        let chunks = data.chunks(CHUNK_PAGES * PAGE_BYTES as usize);
        let install_chunk =
            |chunk| self.install_chunk(device, (&mut indexes).take(CHUNK_PAGES).collect(), chunk);
        let installs: Vec<_> = chunks.map(install_chunk).collect();
        stream::iter(installs).buffer_unordered(CONCURRENT_CHUNKS).try_collect().await
    }

    async fn get_missing_pages(&self) -> Result<MissingPages, VmError> {
        let frame = self.send_unordered(&mut None, Command::GetMissingPages, &[], &[]).await?;
        match frame.message {
            Reply::MissingPages(pages) => Ok(MissingPages { pages, source: frame.payload }),
            _ => Err(describe_unexpected_reply("its missing pages")),
        }
    }

    async fn wait_for_fault(&self, previous: Option<PageFault>) -> Result<PageFault, VmError> {
        let (mut channel, command) = (self.take_channel(), Command::WaitForFault { previous });
        let frame = self.send_unordered(&mut channel.stream, command, &[], &[]).await?;
        self.release_channel(channel);
        match frame.message {
            Reply::Fault(fault) => Ok(fault),
            _ => Err(describe_unexpected_reply("a page fault")),
        }
    }
}
