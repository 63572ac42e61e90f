//! The supervisor: the VM process of a QEMU guest. It loads the guest, and hands it to a controller.

mod controller;
mod copies;
mod devices;
mod discard;
mod faults;
mod gateway;
mod helper;
mod launcher;
mod nbd;
mod proxy;
mod reboots;
mod shared;
mod watchdog;
mod write_mode;
mod writeback;

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_lifecycle::NetworkPolicy;
use sandplane_vm::VmError;
use sandplane_vm_process::{
    BackendContext, LoadedGuest, MemoryBacking, VmBackend, run_backend_process,
};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use self::controller::Controller;
use self::devices::Devices;
use self::gateway::GatewaySupervisor;
use self::launcher::Launcher;
use crate::arguments::StartMode;
use crate::device_state::DeviceState;
use crate::error::describe_failure;
use crate::machine::Machine;
use crate::{QemuSettings, RestoreMode};

/// The supervisor's third argument from the end, as JSON.
#[derive(Serialize, Deserialize)]
pub(crate) struct SupervisorConfig {
    pub(crate) settings: QemuSettings,
    pub(crate) restore_mode: RestoreMode,
}

/// One attempt to load the guest. Each has its own QEMU and devices.
struct Load {
    devices: Devices,
    cancellation: CancellationToken,
    /// `None` until the load has succeeded.
    controller: Option<Arc<Controller>>,
}

struct Supervisor {
    config: SupervisorConfig,
    context: BackendContext,
    /// Prepared for the first load, with the settings of `config`.
    spare: Mutex<Option<(Devices, Machine)>>,
    gateway: Arc<GatewaySupervisor>,
    load: Mutex<Option<Load>>,
    reboot_count: watch::Sender<u64>,
}

/// Runs this process as a VM that the driver of [`open_qemu_driver`](crate::open_qemu_driver)
/// started, until it is killed or its guest cannot continue.
///
/// Call this outside any tokio runtime. It returns only if the VM cannot start.
pub fn run_supervisor_process() -> io::Result<()> {
    let arguments: Vec<_> = std::env::args_os().collect();
    let arguments = arguments.last_chunk().cloned().unwrap_or_default();
    watchdog::run_watchdog_if_requested(&arguments)?;
    gateway::run_gateway_if_requested(&arguments)?;
    let config = serde_json::from_slice::<SupervisorConfig>(arguments[0].as_encoded_bytes());
    let memory_backing = match config {
        Ok(SupervisorConfig { restore_mode: RestoreMode::Lazy, .. }) => MemoryBacking::Anonymous,
        _ => MemoryBacking::File,
    };
    run_backend_process(memory_backing, |context| {
        Ok(Box::new(Supervisor::start(config?, context)?))
    })
}

impl Supervisor {
    /// Starts QEMU at once, so that its startup overlaps the download of the snapshot.
    fn start(mut config: SupervisorConfig, context: BackendContext) -> io::Result<Self> {
        // The load reports a platform that this host cannot run.
        if let Some(Ok(settings)) =
            context.platform.as_ref().map(|platform| config.settings.select_hardware(platform))
        {
            config.settings = settings;
        }
        let gateway = GatewaySupervisor::start(&config.settings, context.vm.clone());
        let devices = Devices::create(config.restore_mode, &context)?;
        let launcher =
            Launcher { settings: config.settings.clone(), vm: context.vm.clone(), devices };
        let machine = launcher.spawn_machine(StartMode::Incoming)?;
        let spare = Mutex::new(Some((launcher.devices, machine)));
        Ok(Self {
            config,
            context,
            spare,
            gateway,
            load: Mutex::default(),
            reboot_count: watch::Sender::new(0),
        })
    }

    async fn load_state(&self, mut state: DeviceState, settings: QemuSettings) -> io::Result<()> {
        let (devices, spare_machine) = match self.spare.lock().take() {
            Some((devices, machine)) => (devices, Some(machine)),
            None => (Devices::create(self.config.restore_mode, &self.context)?, None),
        };
        let spare_machine = spare_machine.filter(|_| settings == self.config.settings);
        let launcher = Launcher { settings, vm: self.context.vm.clone(), devices: devices.clone() };
        let token = CancellationToken::new();
        *self.load.lock() = Some(Load { devices, cancellation: token.clone(), controller: None });

        let restore = launcher.restore_machine(&mut state, spare_machine);
        let result = token.run_until_cancelled(restore).await.filter(|_| !token.is_cancelled());
        let mut load = self.load.lock();
        let (machine, load) = result
            .zip(load.as_mut())
            .ok_or_else(|| io::Error::other("the restore started over"))?;
        let controller = Controller::new(
            launcher,
            state,
            machine?,
            self.reboot_count.clone(),
            self.gateway.clone(),
        )?;
        let controller = load.controller.insert(Arc::new(controller)).clone();
        tokio::spawn(token.run_until_cancelled_owned(controller.control_guest()));
        Ok(())
    }
}

#[async_trait]
impl VmBackend for Supervisor {
    async fn load_guest(&self, device_state: Bytes) -> Result<(), VmError> {
        let state = DeviceState::decode(device_state)?;
        let settings = self.config.settings.select_hardware(&state.platform)?;
        Ok(self.load_state(state, settings).await.map_err(describe_failure("load the guest"))?)
    }

    fn unload_guest(&self) {
        if let Some(load) = self.load.lock().take() {
            load.devices.detach();
            load.cancellation.cancel();
        }
    }

    fn get_guest(&self) -> Option<Arc<dyn LoadedGuest>> {
        Some(self.load.lock().as_ref()?.controller.clone()?)
    }

    async fn set_network_policy(&self, policy: NetworkPolicy) {
        self.gateway.set_policy(policy).await;
    }

    async fn wait_for_reboot(&self, known_count: u64) -> Option<u64> {
        self.reboot_count.subscribe().wait_for(|&count| count > known_count).await.ok();
        Some(*self.reboot_count.borrow())
    }
}
