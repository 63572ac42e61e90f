//! Starting the QEMU processes of one guest.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sandplane_vm::Device;
use sandplane_vm_process::ProcessVm;

use super::devices::Devices;
use crate::QemuSettings;
use crate::arguments::{MachineConfig, StartMode};
use crate::boot::BootLayout;
use crate::device_state::DeviceState;
use crate::machine::Machine;
use crate::virtqueues::{MemoryLayout, plan_transmit_repair};

const BOOT_TIMEOUT_MEMORY_BYTES: u64 = 2 << 30;

pub(super) struct Launcher {
    pub(super) settings: QemuSettings,
    pub(super) vm: Arc<ProcessVm>,
    pub(super) devices: Devices,
}

impl Launcher {
    pub(super) fn spawn_machine(&self, start_mode: StartMode<'_>) -> io::Result<Machine> {
        let (settings, memory_bytes) = (&self.settings, self.vm.pages.geometry().size.memory_bytes);
        self.devices.spawn_machine(|devices| {
            Machine::spawn(&MachineConfig { settings, memory_bytes, devices, start_mode })
        })
    }

    /// The kernel zeroes all memory while it boots.
    pub(super) fn get_boot_timeout(&self) -> Duration {
        let factor = self.vm.pages.geometry().size.memory_bytes.div_ceil(BOOT_TIMEOUT_MEMORY_BYTES);
        self.settings.boot_timeout * factor as u32
    }

    /// Returns a stopped machine that will boot from the guest's disk.
    pub(super) async fn prepare_boot(&self, layout: &BootLayout) -> io::Result<Machine> {
        let files = layout.read_files(&self.vm.pages).await?;
        let mut machine = self.spawn_machine(StartMode::Boot(&files))?;
        machine.initialize().await?;
        self.devices.attach_memory(&machine, &self.settings)?;
        machine.hide_boot_files(layout).await?;
        Ok(machine)
    }

    /// Returns a stopped machine that has the restored pages and `state`. It uses `spare_machine`,
    /// which was spawned with [`StartMode::Incoming`], if it can. It repairs `state` if that is needed.
    pub(super) async fn restore_machine(
        &self,
        state: &mut DeviceState,
        spare_machine: Option<Machine>,
    ) -> io::Result<Machine> {
        let mut machine = match (&state.stream, &state.boot_layout) {
            (None, Some(layout)) => self.prepare_boot(layout).await?,
            (_, layout) => {
                let mut machine =
                    spare_machine.map_or_else(|| self.spawn_machine(StartMode::Incoming), Ok)?;
                machine.initialize().await?;
                self.devices.attach_memory(&machine, &self.settings)?;
                if let Some(layout) = layout {
                    machine.hide_boot_files(layout).await?;
                }
                machine
            }
        };
        if let Some(stream) = &mut state.stream {
            self.repair_transmit_queue(stream).await?;
        }
        self.devices.load_pages().await?;
        if let Some(stream) = &state.stream {
            machine.load_state(stream).await?;
        }
        Ok(machine)
    }

    /// The repaired page is dirty, so the next snapshot needs no repair.
    async fn repair_transmit_queue(&self, stream: &mut Bytes) -> io::Result<()> {
        let pages = &self.vm.pages;
        let layout =
            MemoryLayout::new(&self.settings.machine_type, pages.geometry().size.memory_bytes);
        let read_index = |offset| async move {
            let mut bytes = [0; 2];
            pages.read_device(Device::Memory, offset, &mut bytes).await?;
            Ok(u16::from_le_bytes(bytes))
        };
        if let Some(repair) = plan_transmit_repair(stream, layout, read_index).await? {
            let bytes = repair.used_index.to_le_bytes();
            pages.write_device(Device::Memory, repair.used_index_offset, &bytes).await?;
            *stream = repair.stream;
        }
        Ok(())
    }
}
