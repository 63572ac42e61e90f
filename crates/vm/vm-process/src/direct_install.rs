//! The agent's side of an [`InstallMapping`](crate::install_mapping::InstallMapping): it copies pages
//! into the VM's memory, and then tells the VM that they are there.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use sandplane_page_store::iterate_subset_runs;
use sandplane_runtime_tokio::run_blocking;
use sandplane_vm::{PAGE_BYTES, RoaringBitmap, VmError};
use tokio::net::UnixStream;

use crate::connection::Connection;
use crate::install_mapping::install_run;
use crate::userfaultfd::Userfaultfd;
use crate::wire::{CHUNK_PAGES, Command, Reply};

pub(crate) struct InstallTarget {
    userfaultfd: Userfaultfd,
    address: u64,
    /// The pages that were missing when the target was opened. Any other hole stands for zeros.
    missing_pages: RoaringBitmap,
}

/// What an agent knows about the mapping of one VM.
#[derive(Default)]
pub(crate) enum InstallTargetState {
    #[default]
    Unknown,
    /// The VM has none, or is of an earlier release.
    Unsupported,
    Open(Arc<InstallTarget>),
}

impl InstallTarget {
    fn copy_pages(&self, pages: &RoaringBitmap, data: &[u8]) -> io::Result<()> {
        iterate_subset_runs(&(pages & &self.missing_pages), pages, PAGE_BYTES).try_for_each(
            |(offset, span)| install_run(&self.userfaultfd, self.address + offset, &data[span]),
        )
    }
}

impl Connection {
    async fn get_install_target(
        &self,
        stream: &mut Option<UnixStream>,
    ) -> Option<Arc<InstallTarget>> {
        let mut state = self.install_target.lock().await;
        if let InstallTargetState::Unknown = *state {
            *state =
                match self.exchange_unordered(stream, Command::OpenInstallTarget, &[], &[]).await {
                    Ok(mut frame) => match (frame.message, frame.descriptors.pop()) {
                        (Reply::InstallTarget { address, missing_pages }, Some(descriptor)) => {
                            let target = InstallTarget {
                                userfaultfd: descriptor.into(),
                                address,
                                missing_pages,
                            };
                            InstallTargetState::Open(Arc::new(target))
                        }
                        (Reply::Done, _) => InstallTargetState::Unsupported,
                        _ => InstallTargetState::Unknown,
                    },
                    Err(error) => {
                        *stream = None;
                        match error.kind() {
                            io::ErrorKind::UnexpectedEof => InstallTargetState::Unsupported,
                            _ => InstallTargetState::Unknown,
                        }
                    }
                };
        }
        match &*state {
            InstallTargetState::Open(target) => Some(target.clone()),
            _ => None,
        }
    }

    /// Installs `pages` of the memory. Returns `false` if the caller has to send them to the VM, which
    /// then reports any cause.
    pub(crate) async fn install_directly(
        &self,
        stream: &mut Option<UnixStream>,
        pages: &RoaringBitmap,
        data: &Bytes,
    ) -> Result<bool, VmError> {
        let Some(target) = self.get_install_target(stream).await else { return Ok(false) };
        // A fault's few pages take less time than a switch of threads.
        let copy = if pages.len() <= CHUNK_PAGES as u64 {
            target.copy_pages(pages, data)
        } else {
            let (target, pages, data) = (target.clone(), pages.clone(), data.clone());
            run_blocking(move || target.copy_pages(&pages, &data)).await
        };
        if copy.is_ok() {
            let command = Command::ConfirmInstall { address: target.address, pages: pages.clone() };
            if let Reply::Done = self.send_unordered(stream, command, &[], &[]).await?.message {
                return Ok(true);
            }
        }
        *self.install_target.lock().await = InstallTargetState::Unknown;
        Ok(false)
    }
}
