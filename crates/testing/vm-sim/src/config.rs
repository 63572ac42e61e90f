//! Settings and faults of a simulated machine.

use std::ops::RangeInclusive;
use std::time::Duration;

use sandplane_throttle::Link;
use sandplane_vm::PAGE_BYTES;

/// What the restored and captured pages of a machine's VMs cost.
#[derive(Clone)]
pub struct PageCosts {
    /// The machine's disk, which the pages of the VMs' disks pass.
    pub disk: Link,
    /// Bytes per second that one VM accepts. Its concurrent installs share this equally.
    pub install_rate: u64,
    /// Number of bytes that are charged for each byte of a page.
    pub scale_factor: u64,
}

/// Settings of a [`VmMachine`](crate::VmMachine).
#[derive(Clone)]
pub struct MachineConfig {
    /// Page size of every VM.
    pub page_bytes: u32,
    /// Fixed costs of operations.
    pub latencies: Latencies,
    /// Time for which a guest request is busy for each MiB that it reads, writes or hashes.
    pub guest_time_per_mib: Duration,
    /// `false`: `count_dirty_pages` returns `None`, as it does for an eager QEMU guest.
    pub counts_dirty_pages: bool,
    /// How often each guest sends datagrams through its gateway, if at all.
    pub guest_send_interval: Option<Duration>,
}

impl Default for MachineConfig {
    fn default() -> Self {
        Self {
            page_bytes: PAGE_BYTES,
            latencies: Latencies::default(),
            guest_time_per_mib: Duration::from_micros(700),
            counts_dirty_pages: true,
            guest_send_interval: None,
        }
    }
}

/// Ranges from which the latency of each operation is drawn uniformly.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Latencies {
    /// `create_vm`.
    pub create: RangeInclusive<Duration>,
    /// `destroy_vm`.
    pub destroy: RangeInclusive<Duration>,
    /// Every other control operation, lookup and page transfer.
    pub control: RangeInclusive<Duration>,
    /// Delivery of a guest request.
    pub request: RangeInclusive<Duration>,
}

impl Default for Latencies {
    fn default() -> Self {
        let micros = |min, max| Duration::from_micros(min)..=Duration::from_micros(max);
        Self {
            create: micros(2_000, 6_000),
            destroy: micros(1_000, 10_000),
            control: micros(50, 300),
            request: micros(100, 400),
        }
    }
}

/// Faults that last until they are replaced. The default has none.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Faults {
    /// Writes that need new space fail, and so does `create_vm`.
    pub is_disk_full: bool,
    /// `create_vm` blocks.
    pub is_disk_stalled: bool,
    /// `write_pages` and `install_pages` block.
    pub is_install_stalled: bool,
    /// Probability that a driver or control operation fails, before or after it took effect.
    pub failure_probability: f64,
    /// Probability that a driver or control operation stalls.
    pub stall_probability: f64,
    /// Upper limit of a stall.
    pub max_stall: Duration,
}
