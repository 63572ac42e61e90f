//! Opening the driver on a host.

use std::fs::File;
use std::io;
use std::time::Duration;

use sandplane_vm::VmError;
use sandplane_vm_process::{ProcessDriver, ProcessDriverConfig, Userfaultfd};

use crate::arguments::{MachineConfig, StartMode};
use crate::error::describe_failure;
use crate::guest_memory::{GuestMemory, open_userfaultfd_device};
use crate::machine::{Machine, QemuVersion, create_memory_file};
use crate::supervisor::SupervisorConfig;
use crate::{QemuError, QemuSettings, RestoreMode};

const PROBE_DEVICE_BYTES: u64 = 16 << 20;
const PROBE_TIMEOUT: Duration = Duration::from_secs(60);
/// The oldest release that is known to survive a `stop` that meets the guest's request to suspend.
const MIN_HOST_VERSION: QemuVersion = QemuVersion { major: 10, minor: 0 };

/// Checks that QEMU saves and loads a machine with `settings`, and opens a driver whose VMs are
/// QEMU guests.
///
/// `config.program` must call [`run_supervisor_process`](crate::run_supervisor_process). Without a
/// `restore_mode`, restores are lazy if QEMU can be given a userfaultfd.
pub async fn open_qemu_driver(
    mut config: ProcessDriverConfig,
    settings: QemuSettings,
    restore_mode: Option<RestoreMode>,
) -> Result<ProcessDriver, VmError> {
    let platform = settings.get_host_platform()?;
    let settings = settings.resolve_program()?;
    let version = probe_qemu(&settings).await?;
    if version < MIN_HOST_VERSION {
        return Err(QemuError::InvalidInput(format!(
            "{} is QEMU {version}, and a host needs {MIN_HOST_VERSION} or later, because an older one \
             can abort when a guest is frozen; on Debian 12, install qemu-system-x86 from \
             bookworm-backports, or run templates/unpack-qemu and set --qemu-program",
            settings.program.display()
        ))
        .into());
    }
    if !settings.is_confined {
        tracing::warn!(
            "QEMU is not confined, so it can read this user's keys and other VMs' files"
        );
    }
    let restore_mode = match restore_mode {
        Some(mode @ (RestoreMode::Eager | RestoreMode::EagerBuffered)) => mode,
        _ => match probe_userfaultfd(&settings).await {
            Ok(()) => RestoreMode::Lazy,
            Err(error) if restore_mode.is_some() => {
                return Err(describe_failure("give QEMU a userfaultfd, which lazy restores need")(
                    error,
                )
                .into());
            }
            Err(error) => {
                tracing::warn!(%error, "cannot give QEMU a userfaultfd, so every restore loads all pages first");
                RestoreMode::Eager
            }
        },
    };
    tracing::info!(%platform, ?restore_mode, "using QEMU");
    let argument = serde_json::to_string(&SupervisorConfig { settings, restore_mode })
        .map_err(|error| VmError::from_io("encode QEMU's settings", error))?;
    config.leading_arguments.push(argument.into());
    config.is_restore_lazy = restore_mode == RestoreMode::Lazy;
    ProcessDriver::open(config).await
}

/// Checks that QEMU saves and loads a machine, and returns its version. The error says if only the
/// confinement prevents that.
pub(crate) async fn probe_qemu(settings: &QemuSettings) -> Result<QemuVersion, QemuError> {
    let error = match migrate_empty_machine(settings).await {
        Ok(version) => return Ok(version),
        Err(error) => error,
    };
    let unconfined = QemuSettings { is_confined: false, ..settings.clone() };
    let may_be_denied = settings.is_confined && error.kind() != io::ErrorKind::TimedOut;
    let action = match may_be_denied && migrate_empty_machine(&unconfined).await.is_ok() {
        true => "confine QEMU (name any further file that it needs with --qemu-readable-path)",
        false => "start QEMU",
    };
    Err(describe_failure(action)(error))
}

fn create_probe_files() -> io::Result<[File; 2]> {
    let files = [create_memory_file()?, create_memory_file()?];
    files.iter().try_for_each(|file| file.set_len(PROBE_DEVICE_BYTES)).map(|()| files)
}

/// Fails unless a supervisor can register the memory of its QEMU.
async fn probe_userfaultfd(settings: &QemuSettings) -> io::Result<()> {
    let (device, files) = (open_userfaultfd_device()?, create_probe_files()?);
    Userfaultfd::create_for_user_mode()?;
    let mut config = MachineConfig::new(settings, PROBE_DEVICE_BYTES, &files, StartMode::Incoming);
    config.devices.userfaultfd_device = Some(&device);
    let mut machine = Machine::spawn(&config)?;
    tokio::time::timeout(PROBE_TIMEOUT, machine.initialize()).await??;
    let memory = GuestMemory::register(
        &machine,
        &files[0],
        &device,
        settings.is_write_protection_synchronous,
    )?;
    if memory.is_synchronous() {
        tracing::info!(
            "write protection is synchronous, so guests write memory faster from Linux 6.7"
        );
    }
    Ok(())
}

async fn migrate_empty_machine(settings: &QemuSettings) -> io::Result<QemuVersion> {
    let files = create_probe_files()?;
    let start_machine = async |start_mode| {
        let memory_bytes = PROBE_DEVICE_BYTES;
        let mut machine =
            Machine::spawn(&MachineConfig::new(settings, memory_bytes, &files, start_mode))?;
        machine.initialize().await.map(|()| machine)
    };
    let save_and_load = async {
        let (mut source, mut destination) =
            tokio::try_join!(start_machine(StartMode::Empty), start_machine(StartMode::Incoming))?;
        destination.load_state(&source.save_state().await?).await?;
        source.query_version().await
    };
    tokio::time::timeout(PROBE_TIMEOUT, save_and_load).await?
}
