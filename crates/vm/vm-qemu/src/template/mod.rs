//! Building a template: making the disk, booting it once and saving the running guest.

mod container_image;
mod disk;
mod initramfs;
mod layers;
mod trial;
mod working_set;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use sandplane_lifecycle::{VmPlatform, VmSize};
use sandplane_vm::RoaringBitmap;
use tempfile::TempDir;

pub use self::container_image::ContainerImage;
pub use self::trial::StartCommand;
use self::trial::{TrialError, run_start_command, run_trial_command};
use self::working_set::record_working_set;
use crate::arguments::{MachineConfig, StartMode};
use crate::boot::{BootFiles, BootLayout};
use crate::channel::Channel;
use crate::device_state::DeviceState;
use crate::driver::probe_qemu;
use crate::error::describe_failure;
use crate::machine::{Machine, create_memory_file, get_descriptor_path};
use crate::{QemuError, QemuSettings};

const MIN_MEMORY_BYTES: u64 = 128 << 20;
const BOOT_TIMEOUT: Duration = Duration::from_secs(600);
const SHOWN_CONSOLE_LINE_COUNT: usize = 40;

/// What a template is built from.
#[derive(Clone, Debug)]
pub struct TemplateInputs {
    /// The root file system: a directory, or a tar archive that may be compressed.
    pub rootfs: PathBuf,
    /// An x86-64 Linux kernel image.
    pub kernel: PathBuf,
    /// The kernel's module tree, unless its virtio and ext4 drivers are built in.
    pub kernel_modules: Option<PathBuf>,
    /// The directory of the static `sandplane-guest-init` and `sandplane-guest-agent`.
    pub guest_programs: PathBuf,
    /// The environment variables of every command.
    pub environment: BTreeMap<String, String>,
    /// What already runs when a session begins.
    pub start_command: Option<StartCommand>,
    /// The VM's size. The kernel and the initramfs take the end of the disk.
    pub size: VmSize,
}

/// The steps of a build, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BuildStep {
    /// Copying the root file system to an ext4 image.
    CreateDisk,
    /// Booting until the guest agent answers, and recording the working set.
    Boot,
}

/// A booted guest at one instant. Dropping it removes its files.
pub struct TemplateImages {
    /// The raw memory image and the raw disk image.
    pub paths: [PathBuf; 2],
    /// The processor and device state.
    pub device_state: Bytes,
    /// The platform on which it resumes.
    pub platform: VmPlatform,
    /// The memory pages that the guest needs to resume and run a command.
    pub working_set: RoaringBitmap,
    _files: [File; 2],
}

/// Builds a template in the temporary directory, and calls `report_step` before each step.
pub async fn build_template(
    settings: QemuSettings,
    inputs: &TemplateInputs,
    mut report_step: impl FnMut(BuildStep),
) -> Result<TemplateImages, QemuError> {
    let platform = settings.get_platform()?;
    let memory_bytes = inputs.size.memory_bytes;
    if memory_bytes < MIN_MEMORY_BYTES || !memory_bytes.is_multiple_of(1 << 20) {
        return Err(QemuError::InvalidInput(format!(
            "invalid memory size {memory_bytes}: expected a whole number of MiB, at least 128MiB"
        )));
    }
    let open_input = |path: &PathBuf| {
        File::open(path).map_err(describe_failure(format!("read {}", path.display())))
    };
    for path in inputs.kernel_modules.iter().chain([&inputs.rootfs]) {
        open_input(path)?;
    }
    let boot_files =
        &BootFiles::new(open_input(&inputs.kernel)?, initramfs::create_initramfs(inputs)?);
    let create_files = || {
        let files = [create_memory_file()?, tempfile::tempfile()?];
        files[0].set_len(memory_bytes).and_then(|()| files[1].set_len(inputs.size.disk_bytes))?;
        Ok((files, TempDir::new()?))
    };
    let (files, directory) = create_files().map_err(describe_failure("create temporary files"))?;
    let paths = files.each_ref().map(get_descriptor_path);
    let layout = BootLayout::write_files(&files[1], boot_files)
        .map_err(describe_failure("store the kernel and the initramfs"))?;
    let settings = &settings.resolve_program()?;
    probe_qemu(settings).await?;

    report_step(BuildStep::CreateDisk);
    disk::create_file_system(&inputs.rootfs, directory.path(), &paths[1], layout.offset)
        .await
        .map_err(describe_failure(format!("create a disk from {}", inputs.rootfs.display())))?;

    report_step(BuildStep::Boot);
    let start_mode = StartMode::Boot(boot_files);
    let config = MachineConfig::new(settings, memory_bytes, &files, start_mode);
    let mut machine = Machine::spawn(&config).map_err(describe_failure("start QEMU"))?;
    let result = boot_and_save(&mut machine, &layout, inputs.start_command.as_ref()).await;
    let console = machine.terminate().await;
    let stream = result.map_err(|error| {
        if error.get_ref().is_some_and(|cause| cause.is::<TrialError>()) {
            return QemuError::InvalidInput(error.to_string());
        }
        let lines: Vec<_> = console.lines().collect();
        let tail = lines[lines.len().saturating_sub(SHOWN_CONSOLE_LINE_COUNT)..].join("\n");
        describe_failure("boot the guest")(io::Error::other(format!("{error}\n{tail}")))
    })?;
    let working_set = record_working_set(settings, &files, &layout, &stream)
        .await
        .map_err(describe_failure("resume the booted guest"))?;
    let state = DeviceState { platform, boot_layout: Some(layout), stream: Some(stream) };
    Ok(TemplateImages {
        paths,
        device_state: state.encode(),
        platform: state.platform,
        working_set,
        _files: files,
    })
}

async fn boot_and_save(
    machine: &mut Machine,
    layout: &BootLayout,
    start_command: Option<&StartCommand>,
) -> io::Result<Bytes> {
    machine.initialize().await?;
    machine.hide_boot_files(layout).await?;
    machine.resume().await?;
    let channel = Channel::open(machine.ports.clone(), true, false)?;
    let run_commands = async {
        // It leaves the shell in the guest's page cache, so no session reads it from the disk.
        tokio::time::timeout(BOOT_TIMEOUT, run_trial_command(&channel)).await??;
        let Some(start) = start_command else { return Ok(()) };
        // The last repeat of the ready command can take the whole timeout again.
        let timeout = BOOT_TIMEOUT + 2 * start.ready_timeout;
        tokio::time::timeout(timeout, run_start_command(&channel, start)).await?
    };
    tokio::select! {
        result = run_commands => result?,
        () = machine.wait_for_exit() => {
            machine.has_guest_shut_down()?;
            return Err(io::Error::other("it stopped before its agent answered"));
        }
    }
    machine.stop().await?;
    machine.save_state().await
}
