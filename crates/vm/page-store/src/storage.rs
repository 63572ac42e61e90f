//! What holds the bytes of a page store.

use std::io;
use std::pin::Pin;

use sandplane_vm::{Device, RoaringBitmap};

/// A sparse byte array of a device's size, which starts as zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Area {
    /// The device's current contents.
    Live(Device),
    /// Old contents of captured pages that the guest has overwritten, at their own offsets.
    Preserved(Device),
}

impl Area {
    /// Every area, in the order of [`Area::index`].
    pub const ALL: [Self; 4] = [
        Self::Live(Device::Memory),
        Self::Live(Device::Disk),
        Self::Preserved(Device::Memory),
        Self::Preserved(Device::Disk),
    ];

    /// Returns the device whose pages this area holds.
    pub fn device(self) -> Device {
        let (Self::Live(device) | Self::Preserved(device)) = self;
        device
    }

    /// Returns the index of this area in [`Area::ALL`].
    pub fn index(self) -> usize {
        match self {
            Self::Live(device) => device as usize,
            Self::Preserved(device) => Device::ALL.len() + device as usize,
        }
    }
}

/// The kind of error of a [`Storage`] that has lost a live page, and accepts its repair.
pub const LOST_PAGE: io::ErrorKind = io::ErrorKind::InvalidData;

/// Completes when a stall of a [`Storage`] has ended.
pub type StallEnd = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Holds a VM's pages. The store only passes ranges that lie inside the device.
pub trait Storage: Send {
    /// Fills `buffer` with the bytes that were last written at `offset`, and never with others.
    fn read_at(&self, area: Area, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes a non-empty prefix of `data` at `offset` and returns its length. An error means that
    /// this call wrote nothing.
    fn write_at(&mut self, area: Area, offset: u64, data: &[u8]) -> io::Result<usize>;
    /// Sets `area` to zeros and frees its space.
    fn clear(&mut self, area: Area) -> io::Result<()>;
    /// Like [`Self::write_at`], for whole pages that are missing.
    fn install_at(&mut self, device: Device, offset: u64, data: &[u8]) -> io::Result<usize> {
        self.write_at(Area::Live(device), offset, data)
    }
    /// Returns whether the missing memory `pages` have what an agent has copied to them through `target`.
    fn confirm_install(&mut self, _target: u64, _pages: &RoaringBitmap) -> bool {
        false
    }
    /// Forgets the bytes of `pages`, which are or were missing, and revokes every target of
    /// [`Self::confirm_install`]. A storage whose installs replace bytes has nothing to do.
    fn discard_missing_pages(&mut self, _device: Device, _pages: &RoaringBitmap) -> io::Result<()> {
        Ok(())
    }
    /// Called before each run of the VM.
    fn prepare_run(&mut self) {}
    /// Returns the end of the present stall of `device`, if any. A write does not block meanwhile, but it takes
    /// memory, so whatever can wait does that first.
    fn get_stall_end(&self, _device: Device) -> Option<StallEnd> {
        None
    }
    /// Called before a change of live pages that a capture may hold. An install is no such change.
    fn record_change(&mut self) {}
    /// Makes a later access to a lost page fail with [`LOST_PAGE`], instead of ending the VM.
    fn enable_repairs(&mut self) {}
    /// Stores `page` at `offset` if that is what was last written there, and returns whether it is.
    fn repair_page(&mut self, _device: Device, _offset: u64, _page: &[u8]) -> io::Result<bool> {
        Ok(false)
    }
}
