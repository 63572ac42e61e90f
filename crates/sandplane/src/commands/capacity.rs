//! A host's limits on its VMs, whose default for memory fits the machine.

use anyhow::ensure;
use sandplane_lifecycle::{Capacity, VmSize};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System, get_current_pid};

use crate::arguments::parse_size;

/// Memory for the kernel and the agent, besides a tenth of the machine's.
const RESERVED_MEMORY_BYTES: u64 = 1 << 30;

#[derive(clap::Args)]
pub(crate) struct CapacityArguments {
    /// Maximum number of VMs
    #[arg(long, env = "SANDPLANE_MAX_VMS", value_name = "N", default_value_t = 64,
        value_parser = clap::value_parser!(u32).range(1..))]
    max_vms: u32,
    /// Maximum sum of the VMs' memory sizes [default: what the machine can hold]
    #[arg(long, env = "SANDPLANE_MAX_MEMORY", value_name = "SIZE", value_parser = parse_size)]
    max_memory: Option<u64>,
    /// Maximum sum of the VMs' disk sizes [default: 10GiB for each of --max-vms]
    #[arg(long, env = "SANDPLANE_MAX_DISK", value_name = "SIZE", value_parser = parse_size)]
    max_disk: Option<u64>,
}

/// Returns the bytes of RAM, or the limit of this process's cgroup if that is less.
pub(crate) fn read_machine_memory() -> anyhow::Result<u64> {
    let (mut system, pid) = (System::new()?, get_current_pid().map_err(anyhow::Error::msg)?);
    system.refresh_memory();
    let processes = ProcessesToUpdate::Some(&[pid]);
    system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    let limits = system.process(pid).and_then(|process| process.cgroup_limits());
    Ok(limits.map_or(u64::MAX, |it| it.total_memory).min(system.total_memory()))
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

    /// Returns the flags' limits. With the default, `machine_memory_bytes` hold all VMs even if each
    /// touches all of its pages. A QEMU guest has two copies of each.
    pub(crate) fn compute_capacity(&self, machine_memory_bytes: u64, is_qemu: bool) -> Capacity {
        let reserved_bytes = RESERVED_MEMORY_BYTES + machine_memory_bytes / 10;
        let usable_bytes = machine_memory_bytes - reserved_bytes.min(machine_memory_bytes / 2);
        let disk_bytes = VmSize::DEFAULT.disk_bytes.saturating_mul(self.max_vms.into());
        Capacity {
            max_vms: self.max_vms,
            memory_bytes: self.max_memory.unwrap_or(usable_bytes / if is_qemu { 2 } else { 1 }),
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
        for (memory_gib, is_qemu, limit_gib, expected_gib) in [
            (20, false, None, (17, 640)),
            (2, false, None, (1, 640)),
            (30, true, None, (13, 640)),
            (20, true, Some(500), (500, 500)),
        ] {
            let limit = limit_gib.map(|it| it * GIB);
            let arguments = CapacityArguments { max_vms: 64, max_memory: limit, max_disk: limit };
            let capacity = arguments.compute_capacity(memory_gib * GIB, is_qemu);
            assert_eq!((capacity.memory_bytes / GIB, capacity.disk_bytes / GIB), expected_gib);
        }
    }
}
