//! A host's limits on its VMs, whose defaults fit the machine.

use anyhow::{Context, ensure};
use sandplane_lifecycle::{Capacity, VmSize};
use sandplane_runtime::Disk;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System, get_current_pid};

use crate::arguments::parse_size;

/// Memory for the kernel and the agent, besides a tenth of the machine's.
const RESERVED_MEMORY_BYTES: u64 = 1 << 30;
/// Space for the cache's reserve, the agent's records and the VMs' logs.
const RESERVED_DISK_BYTES: u64 = 4 << 30;

#[derive(clap::Args)]
pub(crate) struct CapacityArguments {
    /// Maximum number of VMs
    #[arg(long, env = "SANDPLANE_MAX_VMS", value_name = "N", default_value_t = 64,
        value_parser = clap::value_parser!(u32).range(1..))]
    max_vms: u32,
    /// Maximum sum of the VMs' memory sizes [default: what the machine can hold]
    #[arg(long, env = "SANDPLANE_MAX_MEMORY", value_name = "SIZE", value_parser = parse_size)]
    max_memory: Option<u64>,
    /// Maximum sum of the VMs' disk sizes [default: what the file system of --data-dir can hold]
    #[arg(long, env = "SANDPLANE_MAX_DISK", value_name = "SIZE", value_parser = parse_size)]
    max_disk: Option<u64>,
}

/// The resources that the agent and its VMs share.
#[derive(Clone, Copy)]
pub(crate) struct MachineSize {
    memory_bytes: u64,
    disk_bytes: u64,
}

impl MachineSize {
    /// Reads the RAM, or the limit of this process's cgroup if that is less, and the size of `disk`.
    pub(crate) async fn read(disk: &dyn Disk) -> anyhow::Result<Self> {
        let space = disk.get_space().await.context("cannot read the size of --data-dir")?;
        let (mut system, pid) = (System::new()?, get_current_pid().map_err(anyhow::Error::msg)?);
        system.refresh_memory();
        let processes = ProcessesToUpdate::Some(&[pid]);
        system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
        let limits = system.process(pid).and_then(|process| process.cgroup_limits());
        let memory_bytes = limits.map_or(u64::MAX, |it| it.total_memory).min(system.total_memory());
        Ok(Self { memory_bytes, disk_bytes: space.total_bytes })
    }
}

fn subtract_reserve(total_bytes: u64, reserved_bytes: u64) -> u64 {
    total_bytes - reserved_bytes.min(total_bytes / 2)
}

impl CapacityArguments {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        for (flag, limit) in [("--max-memory", self.max_memory), ("--max-disk", self.max_disk)] {
            let bytes = limit.unwrap_or(u64::MAX);
            ensure!(
                bytes >= VmSize::ALIGNMENT_BYTES,
                "{flag} is {bytes} bytes, which admits no VM"
            );
        }
        Ok(())
    }

    /// Returns the flags' limits. With the defaults, `machine` holds all VMs even if each touches all
    /// of its pages. A QEMU guest has two copies of each, and its memory is in files too.
    pub(crate) fn compute_capacity(&self, machine: MachineSize, is_qemu: bool) -> Capacity {
        let reserved_memory_bytes = RESERVED_MEMORY_BYTES + machine.memory_bytes / 10;
        let mut memory_bytes = subtract_reserve(machine.memory_bytes, reserved_memory_bytes);
        let mut disk_bytes = subtract_reserve(machine.disk_bytes, RESERVED_DISK_BYTES);
        if is_qemu {
            disk_bytes /= 2;
            memory_bytes = (memory_bytes / 2).min(disk_bytes / 2);
            disk_bytes -= self.max_memory.unwrap_or(memory_bytes).min(disk_bytes / 2);
        }
        Capacity {
            max_vms: self.max_vms,
            memory_bytes: self.max_memory.unwrap_or(memory_bytes),
            disk_bytes: self.max_disk.unwrap_or(disk_bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    #[test]
    fn defaults_fit_the_machine_and_flags_override_them() {
        for (memory_gib, disk_gib, is_qemu, limit_gib, expected_gib) in [
            (20, 104, false, None, (17, 100)),
            (2, 4, false, None, (1, 2)),
            (30, 104, true, None, (13, 37)),
            (1000, 104, true, None, (25, 25)),
            (20, 104, true, Some(500), (500, 500)),
        ] {
            let limit = limit_gib.map(|it| it * GIB);
            let arguments = CapacityArguments { max_vms: 64, max_memory: limit, max_disk: limit };
            let machine =
                MachineSize { memory_bytes: memory_gib * GIB, disk_bytes: disk_gib * GIB };
            let capacity = arguments.compute_capacity(machine, is_qemu);
            assert_eq!((capacity.memory_bytes / GIB, capacity.disk_bytes / GIB), expected_gib);
        }
    }
}
