//! One QEMU process, and stopping, saving and loading its guest.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{
    Pid, PidfdFlags, Signal, getpid, getppid, pidfd_open, set_parent_process_death_signal,
};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::process::Command;

use crate::HardwareVersion;
use crate::arguments::{MachineConfig, MachineSockets, StartMode, create_arguments};
use crate::boot::BootLayout;
use crate::channel::Ports;
use crate::confinement::Confinement;
use crate::console::Console;
use crate::migration_stream::has_pending_output;
use crate::network_link::NetworkLink;
use crate::qmp::QmpClient;
use crate::registers::{CpuState, is_apic_disabled, may_have_halted, parse_cpu_states};
use crate::serial_port::{SerialPort, create_socket_pair};
use crate::starvation::{StarvationDetector, read_cpu_time};
use crate::virtqueues::{MemoryLayout, UsedIndexes};

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// QEMU continues blocked output within two iterations of its main loop after a socket has been
/// emptied. Each command takes at least one, and the first can have begun earlier.
const OUTPUT_FLUSH_COMMAND_COUNT: u32 = 3;
/// A guest is stopped and examined after this many consecutive polls find that CPU 0 accepts
/// no interrupt.
const HALT_SAMPLE_COUNT: u32 = 3;

/// What a poll of a resumed guest has found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum GuestCondition {
    Running,
    /// It was waiting for the host's disk.
    Blocked,
    /// Only [`Machine::quit_if_halted`] can tell.
    PossiblyHalted,
}

/// A release of QEMU.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Deserialize)]
pub(crate) struct QemuVersion {
    pub(crate) major: u32,
    pub(crate) minor: u32,
}

impl std::fmt::Display for QemuVersion {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}.{}", self.major, self.minor)
    }
}

/// A guest, which starts stopped. No method may be cancelled while the machine is still used.
pub(crate) struct Machine {
    pub(crate) ports: Arc<Ports>,
    pub(crate) pid: u32,
    pub(crate) pidfd: Arc<OwnedFd>,
    qmp: QmpClient,
    /// Owns the process, and completes after its last event. Its output is `None` if the status cannot be read.
    exit: Shared<BoxFuture<'static, Option<ExitStatus>>>,
    is_started_by_boot: bool,
    is_powered_off: bool,
    halt_sample_count: u32,
    starvation: StarvationDetector,
    handled_port_reset_count: u64,
    console: Console,
    error_log: File,
    memory: File,
    memory_layout: MemoryLayout,
    /// Those of the latest saved or loaded stream, unless the guest has executed since.
    saved_indexes: UsedIndexes,
}

/// Returns a path by which this process and its unconfined children can open `file`.
pub(crate) fn get_descriptor_path(file: impl AsFd) -> PathBuf {
    format!("/proc/{}/fd/{}", std::process::id(), file.as_fd().as_raw_fd()).into()
}

pub(crate) fn create_memory_file() -> io::Result<File> {
    Ok(memfd_create("sandplane-qemu", MemfdFlags::CLOEXEC)?.into())
}

pub(crate) fn read_whole_file(mut file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut bytes)).map(|_| bytes)
}

impl Machine {
    /// Starts QEMU, which is killed when the machine is dropped or the calling thread ends.
    pub(crate) fn spawn(config: &MachineConfig<'_>) -> io::Result<Self> {
        let (monitor, monitor_end) = create_socket_pair()?;
        let (console, console_end) = Console::create()?;
        let ports = Ports::create(config.settings.hardware_version >= HardwareVersion::Version2)?;
        let [control_end, data_end] = [&ports.control, &ports.data].map(SerialPort::get_qemu_end);
        let sockets = MachineSockets {
            monitor: monitor_end.as_raw_fd(),
            control: control_end.as_raw_fd(),
            data: data_end.as_raw_fd(),
            console: console_end.as_raw_fd(),
            network: ports.network.as_ref().map(|link| link.qemu_end.as_raw_fd()),
        };
        let error_log = create_memory_file()?;
        let mut command = Command::new(&config.settings.program);
        command.args(create_arguments(config, sockets)).env_clear().kill_on_drop(true);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(error_log.try_clone()?);
        let files = [config.devices.list_descriptors(), config.start_mode.list_descriptors()];
        let descriptors: Vec<_> = files
            .iter()
            .flatten()
            .map(AsRawFd::as_raw_fd)
            .chain(sockets.list_descriptors())
            .collect();
        let mut confinement =
            config.settings.is_confined.then(|| Confinement::create(config)).transpose()?;
        let parent = getpid();
        // SAFETY: the closure only makes system calls, and `descriptors` are open until `spawn` returns.
        unsafe {
            command.pre_exec(move || {
                confinement.as_mut().map_or(Ok(()), Confinement::restrict_current_process)?;
                set_parent_process_death_signal(Some(Signal::KILL))?;
                if getppid() != Some(parent) {
                    return Err(io::ErrorKind::Interrupted.into());
                }
                descriptors.iter().try_for_each(|&descriptor| {
                    Ok(fcntl_setfd(BorrowedFd::borrow_raw(descriptor), FdFlags::empty())?)
                })
            })
        };
        let mut child = command.spawn()?;
        let pid = child.id().unwrap_or_default();
        let process = Pid::from_raw(pid.cast_signed()).ok_or(ErrorKind::NotFound)?;
        let pidfd = Arc::new(pidfd_open(process, PidfdFlags::empty())?);
        let qmp = QmpClient::new(monitor);
        let mut events = qmp.events.clone();
        Ok(Self {
            ports: Arc::new(ports),
            pid,
            pidfd,
            qmp,
            exit: async move {
                let status = child.wait().await.ok();
                while events.changed().await.is_ok() {}
                status
            }
            .boxed()
            .shared(),
            is_powered_off: false,
            halt_sample_count: 0,
            starvation: StarvationDetector::new(config.settings.cpu_count),
            handled_port_reset_count: 0,
            is_started_by_boot: matches!(config.start_mode, StartMode::Boot(_)),
            console,
            error_log,
            memory: config.devices.memory.try_clone()?,
            memory_layout: MemoryLayout::new(&config.settings.machine_type, config.memory_bytes),
            saved_indexes: UsedIndexes::default(),
        })
    }

    /// Waits until QEMU has started. Call it once, before any other method.
    pub(crate) async fn initialize(&mut self) -> io::Result<()> {
        self.execute("qmp_capabilities", json!({})).await?;
        // The memory file is saved as pages, so the migration stream leaves it out.
        let capabilities = json!([{ "capability": "x-ignore-shared", "state": true }]);
        self.execute("migrate-set-capabilities", json!({ "capabilities": capabilities }))
            .await
            .map(drop)
    }

    /// Ends the guest's disk before its boot files. Call it before the guest runs.
    pub(crate) async fn hide_boot_files(&mut self, layout: &BootLayout) -> io::Result<()> {
        // An omitted option would return to its default.
        let node = json!({
            "driver": "raw", "node-name": "disk", "file": "file", "discard": "unmap",
            "size": layout.offset,
        });
        self.execute("blockdev-reopen", json!({ "options": [node] })).await.map(drop)
    }

    /// Returns whether QEMU started a kernel whose init has not answered yet.
    pub(crate) fn is_booting(&self) -> bool {
        self.is_started_by_boot && !self.ports.has_guest_answered()
    }

    /// Stops the guest, its disk requests and its input.
    pub(crate) async fn stop(&mut self) -> io::Result<()> {
        self.ports.iter().for_each(SerialPort::pause);
        loop {
            self.execute("stop", json!({})).await?;
            // A suspended guest has reset its ports, so it is woken before it is saved. Its status is
            // `paused` now, unless its request has met the `stop`.
            if self.query_status().await? != "suspended" && !self.qmp.events.borrow().is_suspended {
                return Ok(());
            }
            self.execute("cont", json!({})).await?;
            self.wake_guest().await;
        }
    }

    pub(crate) async fn query_version(&mut self) -> io::Result<QemuVersion> {
        Ok(serde_json::from_value(self.execute("query-version", json!({})).await?["qemu"].take())?)
    }

    async fn query_status(&mut self) -> io::Result<Value> {
        Ok(self.execute("query-status", json!({})).await?["status"].take())
    }

    async fn wake_guest(&mut self) {
        // This fails if an alarm has woken it. The next command shows any other failure.
        self.execute("system_wakeup", json!({})).await.ok();
    }

    pub(crate) async fn resume(&mut self) -> io::Result<()> {
        self.saved_indexes = UsedIndexes::default();
        self.execute("cont", json!({})).await?;
        self.ports.iter().for_each(SerialPort::resume);
        Ok(())
    }

    /// Continues a resumed guest that has suspended itself, or that QEMU has stopped because a disk
    /// request failed on the host.
    pub(crate) async fn poll_guest(&mut self) -> io::Result<GuestCondition> {
        match self.query_status().await?.as_str() {
            Some("io-error") => {
                self.execute("cont", json!({})).await?;
                self.ports.send_time();
                return Ok(GuestCondition::Blocked);
            }
            Some("suspended") => self.wake_guest().await,
            _ => {}
        }
        self.end_starvation().await?;
        // `info registers` writes MXCSR, so it must not be used while the guest executes.
        let is_suspect = may_have_halted(&self.execute_text("print /x $eflags", 0).await?)
            || self.has_disabled_apic(0).await?;
        self.halt_sample_count = if is_suspect { self.halt_sample_count + 1 } else { 0 };
        if self.halt_sample_count < HALT_SAMPLE_COUNT {
            return Ok(GuestCondition::Running);
        }
        self.halt_sample_count = 0;
        Ok(GuestCondition::PossiblyHalted)
    }

    /// If the guest executes but does not answer its handshake, gives its real-time tasks the default
    /// policy. Linux does that in the keyboard's interrupt, and keeps all processes and memory.
    async fn end_starvation(&mut self) -> io::Result<()> {
        let is_awaited = self.ports.is_handshake_pending() && !self.is_booting();
        let cpu_time = is_awaited.then(|| read_cpu_time(self.pid).ok()).flatten();
        if self.starvation.record_poll(cpu_time) {
            let keys = ["alt", "sysrq", "n"].map(|key| json!({ "type": "qcode", "data": key }));
            self.execute("send-key", json!({ "keys": keys })).await?;
        }
        Ok(())
    }

    /// Returns whether the ports can have lost bytes since the previous call.
    pub(crate) fn take_port_reset(&mut self) -> bool {
        let count = self.qmp.events.borrow().port_reset_count;
        std::mem::replace(&mut self.handled_port_reset_count, count) != count
    }

    /// Completes when QEMU has exited, or when [`Self::take_port_reset`] would return `true`.
    pub(crate) fn wait_for_event(&self) -> impl Future<Output = ()> + use<> {
        let (mut events, count) = (self.qmp.events.clone(), self.handled_port_reset_count);
        let exit = self.wait_for_exit();
        async move {
            if events.wait_for(|it| it.port_reset_count != count).await.is_err() {
                exit.await;
            }
        }
    }

    /// Returns `false` for a booting guest, whose kernel enables interrupts before its APIC.
    async fn has_disabled_apic(&mut self, cpu_index: usize) -> io::Result<bool> {
        Ok(!self.is_booting()
            && is_apic_disabled(&self.execute_text("info lapic", cpu_index).await?))
    }

    /// If each CPU of the stopped guest has halted for good, or is in the endless loop of a panic,
    /// powers the guest off and fails.
    pub(crate) async fn quit_if_halted(&mut self) -> io::Result<()> {
        let states = parse_cpu_states(&self.execute_text("info registers -a", 0).await?);
        if states.is_empty() {
            return Ok(());
        }
        for (cpu_index, state) in states.into_iter().enumerate() {
            match state {
                CpuState::Halted => {}
                CpuState::InterruptibleKernel if self.has_disabled_apic(cpu_index).await? => {}
                _ => return Ok(()),
            }
        }
        self.power_off().await;
        Err(io::Error::other("the guest has halted"))
    }

    /// Ends the QEMU of a stopped guest, which counts as a shutdown of that guest.
    pub(crate) async fn power_off(&mut self) {
        self.is_powered_off = true;
        // QEMU can exit before it replies.
        self.execute("quit", json!({})).await.ok();
        self.wait_for_exit().await;
    }

    /// Returns the migration stream of a stopped guest, whose memory then stays unchanged until it
    /// is resumed. QEMU saves only once after each stop.
    pub(crate) async fn save_state(&mut self) -> io::Result<Bytes> {
        // Reading the registers also merges the emulator's pending SSE exception flags into MXCSR,
        // which a migration does not do.
        self.quit_if_halted().await?;
        self.quiesce_devices().await?;
        let (mut socket, uri) = self.create_migration_socket().await?;
        let mut stream = Vec::new();
        // QEMU writes the stream under its global lock, so a full socket can block the reply to `migrate`.
        tokio::try_join!(self.run_migration(uri), socket.read_to_end(&mut stream))?;
        if has_pending_output(&stream)? {
            return Err(io::Error::other("QEMU has saved a port with pending output"));
        }
        self.saved_indexes = UsedIndexes::read(&stream, &self.memory, self.memory_layout)?;
        Ok(stream.into())
    }

    /// Fails if a device has changed the memory since the stream was saved or loaded.
    pub(crate) fn verify_memory(&self) -> io::Result<()> {
        self.saved_indexes.verify_unchanged(&self.memory)
    }

    /// Waits until no device of a stopped guest can write its memory.
    ///
    /// `stop` has completed the disk's requests, paused the ports' input, and made the network card
    /// refuse frames. Only the output of the ports and of the card continues. The machine's other
    /// devices, the UART among them, access memory only while a CPU executes.
    async fn quiesce_devices(&mut self) -> io::Result<()> {
        let ports = self.ports.clone();
        ports.network.iter().try_for_each(|link| link.set_discarding(true))?;
        let result = self.drain_output().await;
        result.and(ports.network.iter().try_for_each(|link| link.set_discarding(false)))
    }

    /// Waits until QEMU has no pending output. The link must be discarding.
    async fn drain_output(&mut self) -> io::Result<()> {
        let (mut previous_total_bytes, mut command_count) = (None, 0);
        loop {
            let total_bytes: u64 = self.ports.iter().map(SerialPort::drain_output).sum();
            let was_link_writable =
                self.ports.network.as_ref().map_or(Ok(true), NetworkLink::discard_backlog)?;
            if previous_total_bytes.replace(total_bytes) != Some(total_bytes) || !was_link_writable
            {
                command_count = 0;
            } else if command_count == OUTPUT_FLUSH_COMMAND_COUNT {
                return Ok(());
            }
            self.query_status().await?;
            command_count += 1;
        }
    }

    async fn run_migration(&mut self, uri: &str) -> io::Result<()> {
        self.execute("migrate", json!({ "uri": uri })).await?;
        loop {
            let migration = self.execute("query-migrate", json!({})).await?;
            match migration["status"].as_str() {
                Some("completed") => break,
                Some("failed" | "cancelled") => {
                    return Err(io::Error::other(format!(
                        "migrate failed: {}",
                        migration["error-desc"]
                    )));
                }
                _ => tokio::time::sleep(STATUS_POLL_INTERVAL).await,
            }
        }
        self.wait_for_status_other_than("finish-migrate").await
    }

    /// Loads the result of [`Self::save_state`]. QEMU exits if it is invalid.
    pub(crate) async fn load_state(&mut self, stream: &[u8]) -> io::Result<()> {
        let (mut socket, uri) = self.create_migration_socket().await?;
        self.execute("migrate-incoming", json!({ "uri": uri })).await?;
        // QEMU closes the socket before the stream's trailing description, and reports any failure.
        let send_stream = async move { socket.write_all(stream).await.ok() };
        tokio::join!(send_stream, self.wait_for_status_other_than("inmigrate")).1?;
        // Only QEMU decides whether a snapshot loads.
        self.saved_indexes =
            UsedIndexes::read(stream, &self.memory, self.memory_layout).unwrap_or_default();
        Ok(())
    }

    /// Returns a socket, and the URI of its other end. From version 11, QEMU accepts no file as a descriptor.
    async fn create_migration_socket(&mut self) -> io::Result<(UnixStream, &'static str)> {
        let (socket, qemu_end) = create_socket_pair()?;
        let result = self.qmp.send_migration_socket(qemu_end.as_fd()).await;
        Ok((socket, self.add_diagnostics(result).await?))
    }

    async fn wait_for_status_other_than(&mut self, status: &str) -> io::Result<()> {
        while self.query_status().await? == status {
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Completes when QEMU has exited. QEMU is not killed while the future exists.
    pub(crate) fn wait_for_exit(&self) -> impl Future<Output = ()> + use<> {
        self.exit.clone().map(drop)
    }

    /// Returns whether the guest has ended QEMU by a reboot, a power-off, a halt or a panic. Fails if
    /// QEMU has exited for another reason.
    pub(crate) fn has_guest_shut_down(&self) -> io::Result<bool> {
        match self.exit.clone().now_or_never() {
            None => Ok(false),
            Some(_) if self.is_powered_off || self.qmp.events.borrow().has_guest_shut_down => {
                Ok(true)
            }
            Some(status) => Err(self.create_error(&describe_exit(status))),
        }
    }

    /// Ends QEMU, and returns the end of the guest's console output.
    pub(crate) async fn terminate(self) -> String {
        drop(self.exit);
        self.console.read_tail().await
    }

    async fn execute(&mut self, command: &str, arguments: Value) -> io::Result<Value> {
        let result = self.qmp.execute(command, arguments).await;
        self.add_diagnostics(result).await
    }

    async fn execute_text(&mut self, command_line: &str, cpu_index: usize) -> io::Result<String> {
        let result = self.qmp.execute_text(command_line, cpu_index).await;
        self.add_diagnostics(result).await
    }

    /// If QEMU has closed its socket, this waits for its exit status.
    async fn add_diagnostics<T>(&self, result: io::Result<T>) -> io::Result<T> {
        let Err(error) = result else { return result };
        Err(self.create_error(&match error.kind() {
            ErrorKind::UnexpectedEof | ErrorKind::BrokenPipe | ErrorKind::ConnectionReset => {
                describe_exit(self.exit.clone().await)
            }
            _ => error.to_string(),
        }))
    }

    /// Returns an error with `message` and QEMU's standard error.
    fn create_error(&self, message: &str) -> io::Error {
        let log = read_whole_file(&self.error_log).unwrap_or_default();
        match String::from_utf8_lossy(&log).trim() {
            "" => io::Error::other(message),
            log => io::Error::other(format!("{message}: {log}")),
        }
    }
}

fn describe_exit(status: Option<ExitStatus>) -> String {
    status.map_or("QEMU has exited".into(), |status| format!("QEMU has exited with {status}"))
}
