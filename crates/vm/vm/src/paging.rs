//! Lazy restore: a VM runs while some of its pages are still in the object store.

use async_trait::async_trait;
use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{Device, PageSets, VmError};

/// A missing page for which the guest is waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageFault {
    /// The page's device.
    pub device: Device,
    /// The page's index in the device.
    pub page: u32,
}

/// The pages that a VM has yet to load. The VM keeps them across restarts of the agent.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct MissingPages {
    /// The pages that were neither installed nor overwritten whole.
    pub pages: PageSets,
    /// The host's description of where to load them from, and of the VM's session. The driver does
    /// not interpret it, and keeps it when no page is missing.
    pub source: Bytes,
}

/// The pages that a guest has accessed, whether or not they were missing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccessedPages {
    /// Pages read up to the VM's first answer that follows a read. They are reported once, after
    /// that answer, and are also in `read` of this or an earlier result.
    pub first_answer: PageSets,
    /// Pages that were read.
    pub read: PageSets,
    /// Pages that were written.
    pub written: PageSets,
}

/// Supplies the missing pages of one VM.
///
/// A guest that reads a missing page, or writes a part of one, blocks until the page is installed.
/// A write of the whole page does not block, and the page is no longer missing afterwards. Missing
/// pages are clean: they equal the restored base. A blocked guest can be frozen and captured.
#[async_trait]
pub trait Pager: Send + Sync {
    /// Replaces the missing pages. It is called before `finish_restore` and before any install,
    /// and fails once the VM has run.
    async fn mark_missing(&self, missing: MissingPages) -> Result<(), VmError>;
    /// Writes those of `pages` that are still missing, and ignores the others. `data` holds all of
    /// `pages`, concatenated in ascending order. A page that could not be written stays missing.
    ///
    /// It may be called in any state after `mark_missing`, and concurrently.
    async fn install_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError>;
    /// Returns the pages that are still missing, and the `source` given to `mark_missing`.
    async fn get_missing_pages(&self) -> Result<MissingPages, VmError>;
    /// Waits for the oldest pending fault. While `previous` has been pending since it was
    /// returned, only later faults count.
    ///
    /// A fault lasts until its page is installed or its request ends, so none is lost by a
    /// cancellation or a restart of the agent. Waiting does not delay any other operation.
    async fn wait_for_fault(&self, previous: Option<PageFault>) -> Result<PageFault, VmError>;
}
