//! One QEMU process: its command line, and stopping, saving and loading its guest.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use sandplane_guest_init::{CONTROL_PORT_NAME, DATA_PORT_NAME};
use serde_json::{Value, json};
use tokio::process::{Child, Command};

use crate::QemuSettings;
use crate::channel::Ports;
use crate::qmp::QmpClient;
use crate::serial_port::{SerialPort, create_socket_pair};

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A guest that waits for a page or for the processor must not take that for a hardware fault. Freed
/// memory is zeroed, so that snapshots leave it out.
const KERNEL_COMMAND_LINE: &str = "console=ttyS0 quiet panic=-1 no_timer_check tsc=reliable \
    nosoftlockup rcupdate.rcu_cpu_stall_suppress=1 init_on_free=1";

/// What a template build boots.
pub(crate) struct BootFiles<'a> {
    pub(crate) kernel: &'a Path,
    pub(crate) initramfs: &'a Path,
    pub(crate) console_log: &'a File,
}

pub(crate) struct MachineConfig<'a> {
    pub(crate) settings: &'a QemuSettings,
    pub(crate) memory_bytes: u64,
    /// The memory file and the disk file.
    pub(crate) device_paths: &'a [PathBuf; 2],
    /// Without it, QEMU waits for [`Machine::load_state`].
    pub(crate) boot: Option<BootFiles<'a>>,
}

/// A guest, which starts stopped. No method may be cancelled while the machine is still used.
pub(crate) struct Machine {
    pub(crate) ports: Arc<Ports>,
    qmp: QmpClient,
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

fn create_arguments(config: &MachineConfig<'_>, sockets: [RawFd; 3]) -> Vec<OsString> {
    let QemuSettings { accelerator, machine_type, cpu_model, cpu_count, .. } = config.settings;
    let (accelerator, memory_bytes) = (accelerator.get_name(), config.memory_bytes);
    // These are descriptor paths, which contain no space and no comma.
    let [memory, disk] = config.device_paths.each_ref().map(|path| path.display());
    let [monitor, control, data] = sockets;
    // Without a geometry QEMU reads the disk while it starts, before the disk has been restored.
    let common = format!(
        "-accel {accelerator} -cpu {cpu_model} -smp {cpu_count} -m {memory_bytes}B -S \
         -machine {machine_type},memory-backend=ram,sata=off,smbus=off,smm=off,vmport=off \
         -nodefaults -no-user-config -display none -no-reboot \
         -sandbox on,obsolete=deny,elevateprivileges=deny,spawn=deny \
         -object memory-backend-file,id=ram,size={memory_bytes},mem-path={memory},share=on \
         -drive if=none,id=disk,format=raw,cache=unsafe,file={disk},file.locking=off,file.drop-cache=off \
         -device virtio-blk-pci,drive=disk,cyls=16383,heads=16,secs=63 \
         -device virtio-serial-pci,max_ports=3 \
         -chardev socket,id=monitor,fd={monitor} -mon chardev=monitor,mode=control \
         -chardev socket,id=control,fd={control} -device virtserialport,chardev=control,name={CONTROL_PORT_NAME} \
         -chardev socket,id=data,fd={data} -device virtserialport,chardev=data,name={DATA_PORT_NAME}"
    );
    let mut arguments: Vec<OsString> = common.split(' ').map(Into::into).collect();
    match &config.boot {
        Some(BootFiles { kernel, initramfs, console_log }) => {
            let console = format!("file:{}", get_descriptor_path(console_log).display());
            arguments.extend(["-serial", &console, "-append", KERNEL_COMMAND_LINE].map(Into::into));
            arguments.extend(["-kernel".into(), kernel.into(), "-initrd".into(), initramfs.into()]);
        }
        // `-kernel` adds this ROM, so every saved state contains it.
        None => arguments.extend(
            ["-serial", "null", "-incoming", "defer", "-option-rom", "linuxboot_dma.bin"]
                .map(Into::into),
        ),
    }
    arguments
}

impl Machine {
    /// Starts QEMU, which is killed when the returned child is dropped or the calling thread ends.
    pub(crate) fn spawn(config: &MachineConfig<'_>) -> io::Result<(Self, Child)> {
        let (monitor, monitor_end) = create_socket_pair()?;
        let ports = Ports { control: SerialPort::create()?, data: SerialPort::create()? };
        ports.iter().for_each(SerialPort::pause);
        let sockets =
            [monitor_end.as_fd(), ports.control.get_qemu_end(), ports.data.get_qemu_end()]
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
        let child = command.spawn()?;
        Ok((Self { ports: Arc::new(ports), qmp: QmpClient::new(monitor), error_log }, child))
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

    /// Returns the migration stream of a stopped guest. QEMU saves only once after each stop.
    pub(crate) async fn save_state(&mut self) -> io::Result<Bytes> {
        let file = create_memory_file()?;
        let uri = self.qmp.send_migration_file(file.as_fd()).await?;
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
        self.wait_for_status_other_than("finish-migrate").await?;
        Ok(read_whole_file(&file)?.into())
    }

    /// Loads the result of [`Self::save_state`]. QEMU exits if it is invalid.
    pub(crate) async fn load_state(&mut self, stream: &[u8]) -> io::Result<()> {
        let mut file = create_memory_file()?;
        file.write_all(stream).and_then(|()| file.rewind())?;
        let uri = self.qmp.send_migration_file(file.as_fd()).await?;
        self.execute("migrate-incoming", json!({ "uri": uri })).await?;
        self.wait_for_status_other_than("inmigrate").await
    }

    async fn wait_for_status_other_than(&mut self, status: &str) -> io::Result<()> {
        while self.execute("query-status", json!({})).await?["status"] == status {
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Executes a QMP command, and adds QEMU's own diagnostics to an error.
    async fn execute(&mut self, command: &str, arguments: Value) -> io::Result<Value> {
        self.qmp.execute(command, arguments).await.map_err(|error| {
            let log = read_whole_file(&self.error_log).unwrap_or_default();
            io::Error::other(format!("{error}: {}", String::from_utf8_lossy(&log).trim()))
        })
    }
}
