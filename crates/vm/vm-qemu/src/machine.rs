//! One QEMU process, and stopping, saving and loading its guest.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::process::Command;

use crate::arguments::{MachineConfig, StartMode, create_arguments};
use crate::boot::BootLayout;
use crate::channel::Ports;
use crate::console::Console;
use crate::qmp::QmpClient;
use crate::serial_port::{SerialPort, create_socket_pair};

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A guest, which starts stopped. No method may be cancelled while the machine is still used.
pub(crate) struct Machine {
    pub(crate) ports: Arc<Ports>,
    pub(crate) pid: u32,
    qmp: QmpClient,
    /// Owns the process. Its output is `None` if the status cannot be read.
    exit: Shared<BoxFuture<'static, Option<ExitStatus>>>,
    is_started_by_boot: bool,
    console: Console,
    error_log: File,
}

/// Returns a path by which the children of this process can open `file`.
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
        let ports = Ports::create()?;
        let [control_end, data_end] = [&ports.control, &ports.data].map(SerialPort::get_qemu_end);
        let sockets = [monitor_end.as_fd(), control_end, data_end, console_end.as_fd()]
            .map(|socket| socket.as_raw_fd());
        let error_log = create_memory_file()?;
        let mut command = Command::new(&config.settings.program);
        command.args(create_arguments(config, sockets)).env_clear().kill_on_drop(true);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(error_log.try_clone()?);
        let parent = getpid();
        // SAFETY: the closure only makes system calls, and `sockets` are open until `spawn` returns.
        unsafe {
            command.pre_exec(move || {
                set_parent_process_death_signal(Some(Signal::KILL))?;
                if getppid() != Some(parent) {
                    return Err(io::ErrorKind::Interrupted.into());
                }
                sockets.into_iter().try_for_each(|socket| {
                    Ok(fcntl_setfd(BorrowedFd::borrow_raw(socket), FdFlags::empty())?)
                })
            })
        };
        let mut child = command.spawn()?;
        Ok(Self {
            ports: Arc::new(ports),
            pid: child.id().unwrap_or_default(),
            qmp: QmpClient::new(monitor),
            exit: async move { child.wait().await.ok() }.boxed().shared(),
            is_started_by_boot: matches!(config.start_mode, StartMode::Boot(_)),
            console,
            error_log,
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
        let node =
            json!({ "driver": "raw", "node-name": "disk", "file": "file", "size": layout.offset });
        self.execute("blockdev-reopen", json!({ "options": [node] })).await.map(drop)
    }

    /// Returns whether QEMU started a kernel whose init has not answered yet.
    pub(crate) fn is_booting(&self) -> bool {
        self.is_started_by_boot && !self.ports.has_guest_answered()
    }

    /// Stops the guest, its disk requests and its input.
    pub(crate) async fn stop(&mut self) -> io::Result<()> {
        self.ports.iter().for_each(SerialPort::pause);
        self.execute("stop", json!({})).await.map(drop)
    }

    pub(crate) async fn resume(&mut self) -> io::Result<()> {
        self.execute("cont", json!({})).await?;
        self.ports.iter().for_each(SerialPort::resume);
        Ok(())
    }

    /// Continues a resumed guest that QEMU has stopped because a disk request failed on the host.
    pub(crate) async fn retry_disk_requests(&mut self) -> io::Result<()> {
        if self.execute("query-status", json!({})).await?["status"] == "io-error" {
            self.execute("cont", json!({})).await?;
        }
        Ok(())
    }

    /// Returns the migration stream of a stopped guest. QEMU saves only once after each stop.
    pub(crate) async fn save_state(&mut self) -> io::Result<Bytes> {
        let (mut socket, mut stream) = (self.start_migration("migrate").await?, Vec::new());
        tokio::try_join!(self.wait_for_save(), socket.read_to_end(&mut stream))?;
        Ok(stream.into())
    }

    async fn wait_for_save(&mut self) -> io::Result<()> {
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
        let mut socket = self.start_migration("migrate-incoming").await?;
        // QEMU closes the socket before the stream's trailing description, and reports any failure.
        let send_stream = async move { socket.write_all(stream).await.ok() };
        tokio::join!(send_stream, self.wait_for_status_other_than("inmigrate")).1
    }

    /// Returns the migration's socket. From version 11, QEMU accepts no file as a descriptor.
    async fn start_migration(&mut self, command: &str) -> io::Result<UnixStream> {
        let (socket, qemu_end) = create_socket_pair()?;
        let result = self.qmp.send_migration_socket(qemu_end.as_fd()).await;
        let uri = self.add_diagnostics(result).await?;
        self.execute(command, json!({ "uri": uri })).await.map(|_| socket)
    }

    async fn wait_for_status_other_than(&mut self, status: &str) -> io::Result<()> {
        while self.execute("query-status", json!({})).await?["status"] == status {
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Completes when QEMU has exited. QEMU is not killed while the future exists.
    pub(crate) fn wait_for_exit(&self) -> impl Future<Output = ()> + use<> {
        self.exit.clone().map(drop)
    }

    /// Returns whether the guest has ended QEMU by a reboot, a power-off or a panic. Fails if QEMU
    /// has exited for another reason.
    pub(crate) fn has_guest_shut_down(&self) -> io::Result<bool> {
        match self.exit.clone().now_or_never() {
            None => Ok(false),
            Some(Some(status)) if status.success() => Ok(true),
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
