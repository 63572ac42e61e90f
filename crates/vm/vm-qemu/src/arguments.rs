//! QEMU's command line.

use std::ffi::OsString;
use std::fmt::Display;
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::path::PathBuf;

use sandplane_guest_init::{CONTROL_PORT_NAME, DATA_PORT_NAME};
use sandplane_vm::PAGE_BYTES;

use crate::QemuSettings;
use crate::boot::BootFiles;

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

/// The memory file and the disk file.
#[derive(Clone, Copy)]
pub(crate) enum DeviceFiles<'a> {
    Files(&'a [File; 2]),
    /// A directory, and their names in it.
    Directory(BorrowedFd<'a>, [&'static str; 2]),
}

impl<'a> DeviceFiles<'a> {
    /// Returns the descriptors that QEMU must inherit.
    pub(crate) fn list_descriptors(self) -> Vec<BorrowedFd<'a>> {
        match self {
            Self::Files(files) => files.iter().map(AsFd::as_fd).collect(),
            Self::Directory(directory, _) => vec![directory],
        }
    }

    fn get_paths(self) -> [PathBuf; 2] {
        match self {
            Self::Files(files) => files.each_ref().map(get_inherited_path),
            Self::Directory(directory, names) => {
                names.map(|name| get_inherited_path(directory).join(name))
            }
        }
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
    pub(crate) disk_write_mode: DiskWriteMode,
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
        let devices = DeviceFiles::Files(files);
        Self {
            settings,
            memory_bytes,
            devices,
            disk_write_mode: DiskWriteMode::Buffered,
            start_mode,
        }
    }
}

/// Returns the arguments that define the block node `file`, whose contents are those of `path`.
fn describe_file_nodes(path: impl Display, write_mode: DiskWriteMode) -> String {
    let direct = if write_mode == DiskWriteMode::Direct { "on" } else { "off" };
    let options = format!(
        "filename={path},locking=off,discard=unmap,drop-cache=off,cache.no-flush=on,cache.direct={direct}"
    );
    if write_mode == DiskWriteMode::Buffered {
        return format!("-blockdev file,node-name=file,{options}");
    }
    // QEMU zeroes and discards with `fallocate`, which leaves a partial page dirty in both other modes.
    // Under this filter it zeroes part of a page with a write, and ignores a discard of one. The guest
    // does not see the alignment.
    format!(
        "-blockdev file,node-name=unaligned,{options} \
         -blockdev blkdebug,node-name=file,image=unaligned,discard=unmap,align={PAGE_BYTES},opt-discard={PAGE_BYTES}"
    )
}

pub(crate) fn create_arguments(config: &MachineConfig<'_>, sockets: [RawFd; 4]) -> Vec<OsString> {
    let QemuSettings { accelerator, machine_type, cpu_count, .. } = config.settings;
    let (accelerator, cpu) = (accelerator.get_name(), config.settings.get_cpu_definition());
    let memory_bytes = config.memory_bytes;
    // These are descriptor paths, which contain no space and no comma.
    let device_paths = config.devices.get_paths();
    let [memory, disk] = device_paths.each_ref().map(|path| path.display());
    let file_nodes = describe_file_nodes(disk, config.disk_write_mode);
    // QEMU 7.2 merges requests up to `IOV_MAX` buffers. If it then has to align the result, which adds
    // two, that request fails at each retry.
    let merging = if config.disk_write_mode == DiskWriteMode::Buffered { "on" } else { "off" };
    let [monitor, control, data, console] = sockets;
    // Without a geometry QEMU reads the disk while it starts, before the disk has been restored.
    // An error of the host's disk stops the guest until the request is retried.
    // Only a port with an id has events.
    let common = format!(
        "-accel {accelerator} -cpu {cpu},enforce=on -smp {cpu_count} -m {memory_bytes}B -S \
         -machine {machine_type},memory-backend=ram,sata=off,smbus=off,smm=off,vmport=off \
         -nodefaults -no-user-config -display none -no-reboot \
         -sandbox on,obsolete=deny,elevateprivileges=deny,spawn=deny \
         -object memory-backend-file,id=ram,size={memory_bytes},mem-path={memory},share=on \
         {file_nodes} \
         -blockdev raw,node-name=disk,file=file,discard=unmap \
         -device virtio-blk-pci,drive=disk,cyls=16383,heads=16,secs=63,werror=stop,rerror=stop,request-merging={merging} \
         -device virtio-serial-pci,max_ports=3 \
         -chardev socket,id=monitor,fd={monitor} -mon chardev=monitor,mode=control \
         -chardev socket,id=control,fd={control} -device virtserialport,chardev=control,name={CONTROL_PORT_NAME} \
         -chardev socket,id=data,fd={data} -device virtserialport,id=data,chardev=data,name={DATA_PORT_NAME} \
         -chardev socket,id=console,fd={console} -serial chardev:console"
    );
    let mut arguments: Vec<OsString> = common.split(' ').map(Into::into).collect();
    if config.disk_write_mode == DiskWriteMode::Synchronous {
        arguments.extend(["-object", "main-loop,id=loop,thread-pool-max=1"].map(Into::into));
    }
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
