//! Sizes of VMs and capacities of hosts.

use serde::{Deserialize, Serialize};

/// Memory and disk size of a VM. Both are multiples of [`VmSize::ALIGNMENT_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmSize {
    /// Size of the guest's memory.
    pub memory_bytes: u64,
    /// Size of the guest's disk.
    pub disk_bytes: u64,
}

impl VmSize {
    /// Granularity of both sizes.
    pub const ALIGNMENT_BYTES: u64 = 4096;
    /// Upper limit of each size: 1 TiB.
    pub const MAX_BYTES: u64 = 1 << 40;
    /// 2 GiB of memory and a 10 GiB disk.
    pub const DEFAULT: Self = Self { memory_bytes: 2 << 30, disk_bytes: 10 << 30 };

    /// Returns the total of both sizes, limited to `u64::MAX` for each device.
    #[must_use]
    pub fn saturating_add(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.saturating_add(other.memory_bytes),
            disk_bytes: self.disk_bytes.saturating_add(other.disk_bytes),
        }
    }
}

/// Limits on the VMs placed on one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// Maximum number of VMs.
    pub max_vms: u32,
    /// Maximum sum of the VMs' `memory_bytes`.
    pub memory_bytes: u64,
    /// Maximum sum of the VMs' `disk_bytes`.
    pub disk_bytes: u64,
}
