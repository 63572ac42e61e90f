//! A VM's contents as pages: what a snapshot reads and a restore writes.

use async_trait::async_trait;
use bytes::Bytes;
use roaring::RoaringBitmap;
use sandplane_lifecycle::VmSize;
use serde::{Deserialize, Serialize};

use crate::{VmError, VmFailure};

/// Page size of real VMs. Fleet-size simulations use smaller pages.
pub const PAGE_BYTES: u32 = 4096;

/// A page-addressed part of a VM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Device {
    /// Guest memory.
    Memory,
    /// The guest's disk.
    Disk,
}

impl Device {
    /// Every device, in the order of [`PageSets`].
    pub const ALL: [Self; 2] = [Self::Memory, Self::Disk];
}

/// The sizes of a VM's devices and of its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    /// Device sizes, which are multiples of `page_bytes`.
    pub size: VmSize,
    /// Granularity of dirty tracking and of snapshots.
    pub page_bytes: u32,
}

impl Geometry {
    /// Returns the size of `device` in bytes.
    pub fn device_bytes(&self, device: Device) -> u64 {
        match device {
            Device::Memory => self.size.memory_bytes,
            Device::Disk => self.size.disk_bytes,
        }
    }

    /// Returns the size of `device` in pages.
    pub fn page_count(&self, device: Device) -> u64 {
        self.device_bytes(device) / u64::from(self.page_bytes)
    }

    /// Checks that `data` is as long as the concatenation of `pages`.
    pub fn validate_data_length(
        &self,
        pages: &RoaringBitmap,
        data: &[u8],
    ) -> Result<(), VmFailure> {
        let (actual_bytes, expected_bytes) =
            (data.len() as u64, pages.len() * u64::from(self.page_bytes));
        if actual_bytes != expected_bytes {
            return Err(VmFailure::DataLength { actual_bytes, expected_bytes });
        }
        Ok(())
    }
}

/// Page indexes of each device, indexed by `Device as usize`.
pub type PageSets = [RoaringBitmap; 2];

/// Describes a [`Capture`].
#[derive(Clone, Debug)]
pub struct CaptureInfo {
    /// The VM's geometry.
    pub geometry: Geometry,
    /// Processor and device state at the instant of the capture.
    pub device_state: Bytes,
    /// The pages that the snapshot takes from the capture.
    pub pages: PageSets,
    /// Pages outside `pages` that can be read from the capture too, so that an upload can move them
    /// to a new pack without a download. It may be empty. The read of such a memory page can fail
    /// once the guest has overwritten it; see [`Capture::preserve_memory`].
    pub clean_pages: PageSets,
    /// `true`: pages outside `pages` equal those of the parent snapshot. `false`: they are zero.
    pub is_incremental: bool,
}

impl CaptureInfo {
    /// Describes a full capture of `pages` that has no device state.
    pub fn from_pages(geometry: Geometry, pages: PageSets) -> Self {
        let (device_state, clean_pages) = Default::default();
        Self { geometry, device_state, pages, clean_pages, is_incremental: false }
    }

    /// Returns the union of `pages` and `clean_pages`.
    pub fn compute_readable_pages(&self) -> PageSets {
        [0, 1].map(|index| &self.pages[index] | &self.clean_pages[index])
    }
}

/// A VM's contents at one instant. Later writes by the guest do not change it.
#[async_trait]
pub trait Capture: Send + Sync {
    /// Returns what was captured.
    fn info(&self) -> &CaptureInfo;
    /// Returns the contents of `pages`, a subset of [`CaptureInfo::compute_readable_pages`],
    /// concatenated in ascending order.
    async fn read_pages(&self, device: Device, pages: &RoaringBitmap) -> Result<Bytes, VmError>;
    /// Tries to keep the memory `pages` readable while the guest runs, and returns the clean ones among
    /// them for which that is too late.
    async fn preserve_memory(&self, _pages: &RoaringBitmap) -> RoaringBitmap {
        RoaringBitmap::new()
    }
}

/// The destination of a restore. It starts as all zeros.
#[async_trait]
pub trait PageWriter: Send + Sync {
    /// Writes `data`, the contents of `pages` concatenated in ascending order.
    async fn write_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError>;
}
