//! The supervisor: the VM process of a QEMU guest.
//!
//! Two tasks make QEMU follow the run state. One publishes the run that the lease allows, and never
//! waits for QEMU. The other stops and resumes QEMU, which can take as long as a page fault. The
//! proxy follows the first, so no byte leaves a guest whose lease has expired.

mod copies;
mod fuse;
mod preload;
mod proxy;
mod sparse;

use std::io;
use std::sync::{Arc, Once};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use sandplane_lifecycle::VmPlatform;
use sandplane_runtime_tokio::read_boot_clock;
use sandplane_vm::VmError;
use sandplane_vm_process::{
    Monitor, MonitoredVm, PausedGuest, ProcessGuest, run_monitored_vm_process,
};
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tokio::sync::{Mutex, watch};

use self::copies::DeviceCopies;
use self::fuse::FuseDevices;
pub(crate) use self::fuse::probe_fuse;
use crate::channel::{Channel, StreamOpener};
use crate::device_state::{decode_device_state, encode_device_state};
use crate::error::describe_failure;
use crate::machine::{Machine, MachineConfig};
use crate::{QemuSettings, RestoreMode};

/// How soon a new lease period, or a renewal after an expiry, is noticed.
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How soon a channel that the guest has broken is replaced.
const CHANNEL_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a freeze waits for a QEMU that is blocked on a missing page.
const STOP_TIMEOUT: Duration = Duration::from_millis(500);
const READ_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const READ_SAMPLE_COUNT: u32 = 60;
/// Exit code of a supervisor whose QEMU has exited or cannot be controlled.
const QEMU_FAILED_EXIT_CODE: i32 = 66;

/// The supervisor's third argument from the end, as JSON.
#[derive(Serialize, Deserialize)]
pub(crate) struct SupervisorConfig {
    pub(crate) settings: QemuSettings,
    pub(crate) restore_mode: RestoreMode,
}

enum Devices {
    Fuse(Arc<FuseDevices>),
    Copies(Arc<DeviceCopies>),
}

#[derive(PartialEq)]
enum Phase {
    Spawned,
    AwaitingState,
    Loaded,
}

struct MachineState {
    machine: Machine,
    phase: Phase,
    /// The migration stream of the guest, unless it has run since that was saved.
    saved_stream: Option<Bytes>,
    is_executing: bool,
    /// The run that QEMU is in, and its channel. A capture's pause does not end it.
    run: Option<(u64, Channel)>,
}

struct Supervisor {
    guest: Arc<ProcessGuest>,
    platform: VmPlatform,
    devices: Devices,
    qemu_pid: u32,
    first_answer: Once,
    state: Arc<Mutex<MachineState>>,
    /// The run that the driver and the lease allow.
    allowed_run: watch::Sender<Option<u64>>,
    /// Mirrors [`MachineState::run`] for the proxy.
    current_run: watch::Sender<Option<(u64, StreamOpener)>>,
}

/// Runs this process as a VM that the driver of [`open_qemu_driver`](crate::open_qemu_driver)
/// started, until it is killed or QEMU exits.
///
/// Call this outside any tokio runtime. It returns only if the VM cannot start.
pub fn run_supervisor_process() -> io::Result<()> {
    run_monitored_vm_process(|vm| {
        let argument = std::env::args_os().nth_back(2).unwrap_or_default();
        Ok(Some(Supervisor::start(serde_json::from_slice(argument.as_encoded_bytes())?, vm)?))
    })
}

impl Supervisor {
    /// Starts QEMU at once, so that its startup overlaps the download of the snapshot.
    fn start(config: SupervisorConfig, vm: MonitoredVm) -> io::Result<Arc<Self>> {
        let guest = vm.guest.clone();
        let devices = match config.restore_mode {
            RestoreMode::Lazy => Devices::Fuse(Arc::new(FuseDevices::mount(vm)?)),
            RestoreMode::Eager => Devices::Copies(Arc::new(DeviceCopies::create(vm)?)),
        };
        let device_paths = &match &devices {
            Devices::Fuse(devices) => devices.get_paths(),
            Devices::Copies(devices) => devices.get_paths(),
        };
        let (settings, memory_bytes) = (&config.settings, guest.geometry().size.memory_bytes);
        let (machine, mut child) =
            Machine::spawn(&MachineConfig { settings, memory_bytes, device_paths, boot: None })?;
        let state = MachineState {
            machine,
            phase: Phase::Spawned,
            saved_stream: None,
            is_executing: false,
            run: None,
        };
        let supervisor = Arc::new(Self {
            guest,
            platform: settings.get_platform().map_err(io::Error::other)?,
            devices,
            qemu_pid: child.id().unwrap_or_default(),
            first_answer: Once::new(),
            state: Arc::new(Mutex::new(state)),
            allowed_run: watch::Sender::default(),
            current_run: watch::Sender::default(),
        });
        let this = supervisor.clone();
        tokio::spawn(async move {
            tokio::select! {
                _ = child.wait() => {}
                _ = this.watch_lease() => {}
                _ = this.follow_allowed_run() => {}
            }
            std::process::exit(QEMU_FAILED_EXIT_CODE)
        });
        Ok(supervisor)
    }

    /// Returns how long the published value stays valid.
    fn publish_allowed_run(&self) -> Duration {
        let run = self.guest.get_run();
        let number = run.map(|(number, _)| number);
        self.allowed_run.send_if_modified(|it| std::mem::replace(it, number) != number);
        run.map_or(LEASE_POLL_INTERVAL, |(_, deadline)| {
            (deadline - read_boot_clock()).min(LEASE_POLL_INTERVAL)
        })
    }

    async fn watch_lease(&self) {
        loop {
            tokio::time::sleep(self.publish_allowed_run()).await;
        }
    }

    async fn follow_allowed_run(&self) -> io::Result<()> {
        let mut allowed_run = self.allowed_run.subscribe();
        loop {
            self.apply_allowed_run(&mut *self.state.lock().await).await?;
            tokio::time::timeout(CHANNEL_POLL_INTERVAL, allowed_run.changed()).await.ok();
        }
    }

    fn record_preloaded_reads(&self) {
        if let Devices::Fuse(devices) = &self.devices {
            devices.record_preloaded_reads(self.qemu_pid);
        }
    }

    /// Separates the reads of the first request from those of the minute after it.
    fn record_answer(self: Arc<Self>) {
        self.first_answer.call_once(|| {
            self.record_preloaded_reads();
            self.guest.record_answer();
            let this = self.clone();
            tokio::spawn(async move {
                for _ in 0..READ_SAMPLE_COUNT {
                    tokio::time::sleep(READ_SAMPLE_INTERVAL).await;
                    this.record_preloaded_reads();
                }
            });
        });
    }

    fn is_run_allowed(&self, number: u64) -> bool {
        self.guest.get_run().is_some_and(|(allowed, _)| allowed == number)
    }

    async fn apply_allowed_run(&self, state: &mut MachineState) -> io::Result<()> {
        if let Some((number, channel)) = &state.run
            && (!self.is_run_allowed(*number) || channel.opener.is_closed())
        {
            state.run = None;
            state.stop().await?;
            state.machine.ports.iter().for_each(|port| port.discard_input());
            self.current_run.send_replace(None);
        }
        let Some((number, _)) = self.guest.get_run().filter(|_| !state.is_executing) else {
            return Ok(());
        };
        if state.phase != Phase::Loaded {
            match &self.devices {
                Devices::Fuse(devices) => devices.clone().preload_memory().await,
                Devices::Copies(copies) => copies.clone().load_pages().await?,
            }
            state.machine.load_state(state.saved_stream.as_deref().unwrap_or_default()).await?;
            state.phase = Phase::Loaded;
        }
        // The run can have ended during the load.
        if !self.is_run_allowed(number) {
            return Ok(());
        }
        state.machine.resume().await?;
        (state.is_executing, state.saved_stream) = (true, None);
        if state.run.as_ref().is_some_and(|(current, _)| *current == number) {
            // The guest's clock stood still during the capture.
            state.machine.ports.send_message(None);
        } else {
            let channel = Channel::open(state.machine.ports.clone())?;
            self.current_run.send_replace(Some((number, channel.opener.clone())));
            state.run = Some((number, channel));
        }
        Ok(())
    }

    async fn save_guest(&self, state: &mut MachineState) -> io::Result<Bytes> {
        state.stop().await?;
        let stream = match &state.saved_stream {
            Some(stream) => stream.clone(),
            None => state.saved_stream.insert(state.machine.save_state().await?).clone(),
        };
        self.record_preloaded_reads();
        match &self.devices {
            _ if state.phase != Phase::Loaded => {}
            Devices::Fuse(devices) => devices.flush_memory().await?,
            Devices::Copies(copies) => copies.clone().store_changed_pages().await?,
        }
        Ok(encode_device_state(&self.platform, &stream))
    }
}

impl MachineState {
    async fn stop(&mut self) -> io::Result<()> {
        if self.is_executing {
            self.machine.stop().await?;
            self.is_executing = false;
        }
        Ok(())
    }
}

#[async_trait]
impl Monitor for Supervisor {
    async fn set_device_state(&self, device_state: Bytes) -> Result<(), VmError> {
        let stream = decode_device_state(&self.platform, &device_state)?;
        let mut state = self.state.lock().await;
        if state.phase == Phase::Spawned {
            state.machine.initialize().await.map_err(describe_failure("start QEMU"))?;
            state.phase = Phase::AwaitingState;
        }
        // The stream is loaded by the first run. Until then QEMU reads no page, and the restore can
        // start over.
        if state.phase == Phase::AwaitingState {
            state.saved_stream = Some(stream);
        }
        Ok(())
    }

    async fn apply_run_state(&self) {
        self.publish_allowed_run();
        if self.allowed_run.borrow().is_none() {
            let mut current_run = self.current_run.subscribe();
            tokio::time::timeout(STOP_TIMEOUT, current_run.wait_for(Option::is_none)).await.ok();
        }
    }

    async fn pause_guest(&self) -> Result<PausedGuest, VmError> {
        let mut state = self.state.clone().lock_owned().await;
        if state.phase == Phase::Spawned {
            return Err(VmError::Failed("the VM's restore has not finished".into()));
        }
        let result = self.save_guest(&mut state).await;
        // The woken task resumes the guest once it gets the lock.
        self.allowed_run.send_modify(|_| ());
        let device_state = result.map_err(describe_failure("save the guest"))?;
        Ok(PausedGuest { device_state, guard: Box::new(state) })
    }

    async fn serve_connection(self: Arc<Self>, stream: UnixStream) {
        // An error means that the agent or the guest closed the connection.
        proxy::serve_connection(&self, stream).await.ok();
    }
}
