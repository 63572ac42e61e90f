//! What a driver supplies to the guest.

use std::io;

use sandplane_lifecycle::{Instant, LeasePeriod};
use sandplane_protocol::guest::ByteRange;
use sandplane_vm::Device;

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

/// Holds a VM's pages. The guest only passes ranges that lie inside the device.
pub trait Storage: Send {
    /// Fills `buffer` with the bytes that were last written at `offset`, and never with others.
    fn read_at(&self, area: Area, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes a non-empty prefix of `data` at `offset` and returns its length. An error means that
    /// this call wrote nothing.
    fn write_at(&mut self, area: Area, offset: u64, data: &[u8]) -> io::Result<usize>;
    /// Sets `area` to zeros and frees its space.
    fn clear(&mut self, area: Area) -> io::Result<()>;
    /// Called before a change of live pages that a capture may hold. An install is no such change.
    fn record_change(&mut self) {}
    /// Makes a later access to a lost page fail with [`LOST_PAGE`], instead of ending the VM.
    fn enable_repairs(&mut self) {}
    /// Stores `page` at `offset` if that is what was last written there, and returns whether it is.
    fn repair_page(&mut self, _device: Device, _offset: u64, _page: &[u8]) -> io::Result<bool> {
        Ok(false)
    }
}

/// The lease of one driver instance, readable while its agent is dead or paused.
pub trait Lease: Send + Sync {
    /// Returns the deadline, or `None` if `period` is not the current period.
    fn get_deadline(&self, period: LeasePeriod) -> Option<Instant>;
}

/// A write request that the guest has applied. It is not yet acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AppliedWrite {
    /// The written bytes.
    pub range: ByteRange,
    /// Number of writes applied, including this one.
    pub write_sequence: u64,
}

/// The machine on which a guest runs.
pub trait Platform: Send + Sync {
    /// Holds the guest's pages.
    type Storage: Storage;
    /// Reads `CLOCK_BOOTTIME`.
    fn now(&self) -> Instant;
    /// Lets other tasks run after a request has read or written `byte_count` bytes.
    fn yield_after_io(&self, byte_count: u64) -> impl Future<Output = ()> + Send;
    /// Observes a write request at the instant at which it was applied. No lock is held.
    fn observe_write(&self, _write: AppliedWrite, _data: &[u8]) {}
}
