//! QEMU's command line.

use std::ffi::OsString;
use std::fmt::Display;
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::path::PathBuf;

use sandplane_guest_init::{CONTROL_PORT_NAME, DATA_PORT_NAME};
use sandplane_network::GUEST_MAC_ADDRESS;
use sandplane_vm::PAGE_BYTES;

use crate::QemuSettings;
use crate::boot::BootFiles;

const PROCESS_ARGUMENTS: [&str; 8] = [
    "-S",
    "-nodefaults",
    "-no-user-config",
    "-no-reboot",
    "-display",
    "none",
    "-sandbox",
    "on,obsolete=deny,elevateprivileges=deny,spawn=deny",
];

/// Where a machine's first state comes from.
pub(crate) enum StartMode<'a> {
    /// The files must stay open until [`Machine::initialize`](crate::machine::Machine::initialize)
    /// has returned.
    Boot(&'a BootFiles),
    /// QEMU waits for [`Machine::load_state`](crate::machine::Machine::load_state).
    Incoming,
    /// A reset machine without a kernel, for probes.
    Empty,
}

impl<'a> StartMode<'a> {
    /// Returns the descriptors that QEMU must inherit.
    pub(crate) fn list_descriptors(&self) -> Vec<BorrowedFd<'a>> {
        match self {
            Self::Boot(files) => vec![files.kernel.as_fd(), files.initramfs.as_fd()],
            Self::Incoming | Self::Empty => Vec::new(),
        }
    }
}

/// How QEMU reaches the disk.
#[derive(Clone, Copy)]
pub(crate) enum DiskFile<'a> {
    File(&'a File, DiskWriteMode),
    NbdSocket(BorrowedFd<'a>),
}

/// What QEMU inherits for the memory and the disk.
#[derive(Clone, Copy)]
pub(crate) struct DeviceFiles<'a> {
    pub(crate) memory: &'a File,
    pub(crate) disk: DiskFile<'a>,
    /// For [`GuestMemory::register`](crate::guest_memory::GuestMemory::register).
    pub(crate) userfaultfd_device: Option<&'a File>,
}

impl<'a> DeviceFiles<'a> {
    pub(crate) fn from_files([memory, disk]: &'a [File; 2], write_mode: DiskWriteMode) -> Self {
        Self { memory, disk: DiskFile::File(disk, write_mode), userfaultfd_device: None }
    }

    /// Returns the files that QEMU opens again.
    pub(crate) fn list_opened_files(self) -> Vec<BorrowedFd<'a>> {
        match self.disk {
            DiskFile::File(disk, _) => vec![self.memory.as_fd(), disk.as_fd()],
            DiskFile::NbdSocket(_) => vec![self.memory.as_fd()],
        }
    }

    /// Returns the descriptors that QEMU must inherit.
    pub(crate) fn list_descriptors(self) -> Vec<BorrowedFd<'a>> {
        let disk = match self.disk {
            DiskFile::File(disk, _) => disk.as_fd(),
            DiskFile::NbdSocket(socket) => socket,
        };
        [self.memory.as_fd(), disk]
            .into_iter()
            .chain(self.userfaultfd_device.map(AsFd::as_fd))
            .collect()
    }
}

/// A confined QEMU cannot open the descriptors of its parent.
fn get_inherited_path(file: impl AsFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_fd().as_raw_fd()).into()
}

/// How QEMU's writes to the disk file reach the host's device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskWriteMode {
    /// By the kernel's writeback, which can lose them.
    Buffered,
    /// With `O_DIRECT`.
    Direct,
    /// Through the page cache of a file that syncs each write. QEMU makes one request at a time,
    /// because a sync would also consume the error of a concurrent write.
    Synchronous,
}

pub(crate) struct MachineConfig<'a> {
    pub(crate) settings: &'a QemuSettings,
    pub(crate) memory_bytes: u64,
    pub(crate) devices: DeviceFiles<'a>,
    pub(crate) start_mode: StartMode<'a>,
}

impl<'a> MachineConfig<'a> {
    /// Describes a machine whose disk file uses the page cache.
    pub(crate) fn new(
        settings: &'a QemuSettings,
        memory_bytes: u64,
        files: &'a [File; 2],
        start_mode: StartMode<'a>,
    ) -> Self {
        let devices = DeviceFiles::from_files(files, DiskWriteMode::Buffered);
        Self { settings, memory_bytes, devices, start_mode }
    }
}

/// QEMU's ends of a machine's socket pairs.
#[derive(Clone, Copy)]
pub(crate) struct MachineSockets {
    pub(crate) monitor: RawFd,
    pub(crate) control: RawFd,
    pub(crate) data: RawFd,
    pub(crate) console: RawFd,
    /// `None` if the hardware has no network card.
    pub(crate) network: Option<RawFd>,
}

impl MachineSockets {
    pub(crate) fn list_descriptors(self) -> impl Iterator<Item = RawFd> {
        [self.monitor, self.control, self.data, self.console].into_iter().chain(self.network)
    }
}

/// Pairs of an option and its value.
type Options = Vec<(&'static str, String)>;

fn describe_board(config: &MachineConfig<'_>, memory_path: impl Display) -> Options {
    let QemuSettings { accelerator, machine_type, cpu_count, .. } = config.settings;
    let memory_bytes = config.memory_bytes;
    vec![
        ("-accel", accelerator.get_name().into()),
        ("-cpu", format!("{},enforce=on", config.settings.get_cpu_definition())),
        ("-smp", cpu_count.to_string()),
        ("-m", format!("{memory_bytes}B")),
        (
            "-machine",
            format!("{machine_type},memory-backend=ram,sata=off,smbus=off,smm=off,vmport=off"),
        ),
        (
            "-object",
            format!(
                "memory-backend-file,id=ram,size={memory_bytes},mem-path={memory_path},share=on"
            ),
        ),
    ]
}

/// Defines the block node `file`.
fn describe_file_nodes(path: impl Display, write_mode: DiskWriteMode) -> Options {
    let direct = if write_mode == DiskWriteMode::Direct { "on" } else { "off" };
    let file_options = format!(
        "filename={path},locking=off,discard=unmap,drop-cache=off,cache.no-flush=on,cache.direct={direct}"
    );
    match write_mode {
        DiskWriteMode::Buffered => {
            vec![("-blockdev", format!("file,node-name=file,{file_options}"))]
        }
        // QEMU zeroes and discards with `fallocate`, which leaves a partial page dirty in these modes.
        // Under this filter it zeroes part of a page with a write, and ignores a discard of one. The
        // guest does not see the alignment.
        DiskWriteMode::Direct | DiskWriteMode::Synchronous => vec![
            ("-blockdev", format!("file,node-name=unaligned,{file_options}")),
            (
                "-blockdev",
                format!(
                    "blkdebug,node-name=file,image=unaligned,discard=unmap,align={PAGE_BYTES},opt-discard={PAGE_BYTES}"
                ),
            ),
        ],
    }
}

fn describe_disk(disk: DiskFile<'_>) -> Options {
    let (mut options, write_mode) = match disk {
        DiskFile::File(file, write_mode) => {
            (describe_file_nodes(get_inherited_path(file).display(), write_mode), write_mode)
        }
        DiskFile::NbdSocket(socket) => {
            let node = format!(
                "nbd,node-name=file,server.type=fd,server.str={},discard=unmap",
                socket.as_raw_fd()
            );
            (vec![("-blockdev", node)], DiskWriteMode::Buffered)
        }
    };
    options.push(("-blockdev", "raw,node-name=disk,file=file,discard=unmap".into()));
    // QEMU 7.2 merges requests up to `IOV_MAX` buffers. If it then has to align the result, which adds
    // two, that request fails at each retry.
    let merging = if write_mode == DiskWriteMode::Buffered { "on" } else { "off" };
    // Without a geometry QEMU reads the disk while it starts, before the disk has been restored.
    // An error of the host's disk stops the guest until the request is retried.
    options.push(("-device", format!("virtio-blk-pci,drive=disk,cyls=16383,heads=16,secs=63,werror=stop,rerror=stop,request-merging={merging}")));
    if write_mode == DiskWriteMode::Synchronous {
        options.push(("-object", "main-loop,id=loop,thread-pool-max=1".into()));
    }
    options
}

fn describe_ports(sockets: MachineSockets) -> Options {
    let describe_socket = |id, descriptor| ("-chardev", format!("socket,id={id},fd={descriptor}"));
    vec![
        ("-device", "virtio-serial-pci,max_ports=3".into()),
        describe_socket("monitor", sockets.monitor),
        ("-mon", "chardev=monitor,mode=control".into()),
        describe_socket("control", sockets.control),
        ("-device", format!("virtserialport,chardev=control,name={CONTROL_PORT_NAME}")),
        describe_socket("data", sockets.data),
        // Only a port with an id has events.
        ("-device", format!("virtserialport,id=data,chardev=data,name={DATA_PORT_NAME}")),
        describe_socket("console", sockets.console),
        ("-serial", "chardev:console".into()),
    ]
}

fn describe_network_card(link: RawFd) -> Options {
    let address = GUEST_MAC_ADDRESS.map(|byte| format!("{byte:02x}")).join(":");
    vec![
        // QEMU would announce the card after each restore, which starts a gateway.
        ("-global", "migration.announce-rounds=0".into()),
        ("-netdev", format!("dgram,id=network,local.type=fd,local.str={link}")),
        // Without `guest_announce=off`, that setting makes QEMU 10.0 crash when the guest resets the card.
        (
            "-device",
            format!("virtio-net-pci,netdev=network,mac={address},romfile=,guest_announce=off"),
        ),
    ]
}

pub(crate) fn create_arguments(
    config: &MachineConfig<'_>,
    sockets: MachineSockets,
) -> Vec<OsString> {
    // A descriptor's path contains no comma.
    let memory_path = get_inherited_path(config.devices.memory);
    // The order gives each device its PCI slot, on which saved guests depend.
    let devices = [
        describe_board(config, memory_path.display()),
        describe_disk(config.devices.disk),
        describe_ports(sockets),
        sockets.network.map(describe_network_card).unwrap_or_default(),
    ];
    let mut arguments = Vec::from(PROCESS_ARGUMENTS.map(OsString::from));
    arguments.extend(
        devices.into_iter().flatten().flat_map(|(name, value)| [name.into(), value.into()]),
    );
    // `-kernel` adds this ROM, so every saved state contains it.
    let option_rom = ["-option-rom", "linuxboot_dma.bin"].map(Into::into);
    match config.start_mode {
        StartMode::Boot(BootFiles { kernel, initramfs, command_line }) => {
            let [kernel, initramfs] = [kernel, initramfs].map(|it| get_inherited_path(it).into());
            arguments.extend(["-kernel".into(), kernel, "-initrd".into(), initramfs]);
            arguments.extend(["-append", command_line].map(Into::into));
        }
        StartMode::Incoming => {
            arguments.extend(option_rom);
            arguments.extend(["-incoming", "defer"].map(Into::into));
        }
        StartMode::Empty => arguments.extend(option_rom),
    }
    arguments
}
