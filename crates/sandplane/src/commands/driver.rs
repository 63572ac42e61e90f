//! The flags that choose and configure a VM driver.

use std::path::PathBuf;
use std::sync::Arc;

use clap::{Args, ValueEnum};
use sandplane_lifecycle::VmPlatform;
use sandplane_protocol::rpc::RpcClient;
use sandplane_vm::VmDriver;
use sandplane_vm_process::{OWN_EXECUTABLE, ProcessDriver, ProcessDriverConfig};
use sandplane_vm_qemu::{Accelerator, QemuSettings, RestoreMode, open_qemu_driver};

use crate::commands::cluster_addresses::ClusterAddresses;
use crate::commands::guest_network::GuestNetworkArguments;

/// The first argument of a stand-in VM's process.
const STAND_IN_COMMAND: &str = "vm";
/// The first argument of a QEMU guest's supervisor, and of its child processes.
const QEMU_COMMAND: &str = "qemu-vm";

/// In a QEMU host's data directory.
const CLUSTER_RANGES_FILE: &str = "cluster-addresses.json";

/// How a host learns the cluster's addresses.
pub(crate) struct ClusterUrls {
    pub(crate) client: RpcClient,
    pub(crate) coordinator_urls: Vec<String>,
    pub(crate) store_url: String,
}

/// Runs this process as a VM, if a driver has started it as one. It bypasses the command-line parser,
/// which would add 1.4 MB to each VM; see `journal/vm-backends.md`.
pub(crate) fn run_vm_if_requested() -> Option<std::io::Result<()>> {
    match std::env::args_os().nth(1)?.to_str()? {
        STAND_IN_COMMAND => Some(sandplane_vm_process::run_vm_process()),
        QEMU_COMMAND => Some(sandplane_vm_qemu::run_supervisor_process()),
        _ => None,
    }
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum DriverName {
    /// Processes that hold pages and run no code
    StandIn,
    /// Linux guests in QEMU
    Qemu,
}

#[derive(Clone, Copy, ValueEnum)]
enum AcceleratorName {
    /// Software emulation
    Tcg,
    /// Hardware virtualization; not tested
    Kvm,
}

#[derive(Clone, Copy, ValueEnum)]
enum RestoreModeName {
    /// Lazy if QEMU can be given a userfaultfd, else eager
    Auto,
    /// Run a VM while its pages load; needs /dev/userfaultfd and ptrace
    Lazy,
    /// Load every page before a VM runs
    Eager,
    /// Eager, also on a file system that cannot sync each write, where a failed writeback ends a VM
    EagerBuffered,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum ConfinementName {
    /// QEMU reaches only its installation and its own VM; needs Landlock
    On,
    /// QEMU can read this user's keys and other VMs' files
    Off,
}

/// A template resumes only on hosts whose accelerator and machine type equal those of its build.
#[derive(Args)]
pub(crate) struct QemuArguments {
    /// The QEMU executable; a host needs version 10.0 or later
    #[arg(long, env = "SANDPLANE_QEMU_PROGRAM", value_name = "FILE", default_value = QemuSettings::default().program.into_os_string())]
    qemu_program: PathBuf,
    /// Whether QEMU is confined
    #[arg(long, env = "SANDPLANE_QEMU_CONFINEMENT", value_name = "MODE", default_value = "on")]
    qemu_confinement: ConfinementName,
    /// Files and directories outside its installation that QEMU may read and execute
    #[arg(long, env = "SANDPLANE_QEMU_READABLE_PATH", value_name = "PATH", value_delimiter = ',')]
    qemu_readable_path: Vec<PathBuf>,
    /// How QEMU executes guests
    #[arg(long, env = "SANDPLANE_QEMU_ACCELERATOR", value_name = "NAME", default_value = "tcg")]
    qemu_accelerator: AcceleratorName,
    /// A versioned PC machine type
    #[arg(long, env = "SANDPLANE_QEMU_MACHINE", value_name = "TYPE", default_value = QemuSettings::default().machine_type)]
    qemu_machine: String,
    /// A template's CPU model: x86-64-v2, or a name from QEMU's `-cpu help`. A host runs every model
    #[arg(long, env = "SANDPLANE_QEMU_CPU", value_name = "MODEL", default_value = QemuSettings::default().cpu_model)]
    qemu_cpu: String,
    /// A template's number of virtual CPUs. A host runs every number
    #[arg(long, env = "SANDPLANE_QEMU_CPU_COUNT", value_name = "N", default_value_t = QemuSettings::default().cpu_count,
        value_parser = clap::value_parser!(u32).range(1..=255))]
    qemu_cpu_count: u32,
}

impl QemuArguments {
    pub(crate) fn get_settings(&self) -> QemuSettings {
        QemuSettings {
            program: self.qemu_program.clone(),
            is_confined: self.qemu_confinement == ConfinementName::On,
            readable_paths: self.qemu_readable_path.clone(),
            accelerator: match self.qemu_accelerator {
                AcceleratorName::Tcg => Accelerator::Tcg,
                AcceleratorName::Kvm => Accelerator::Kvm,
            },
            machine_type: self.qemu_machine.clone(),
            cpu_model: self.qemu_cpu.clone(),
            cpu_count: self.qemu_cpu_count,
            ..QemuSettings::default()
        }
    }
}

#[derive(Args)]
pub(crate) struct DriverArguments {
    /// What runs the VMs
    #[arg(long, env = "SANDPLANE_DRIVER", value_name = "NAME", default_value = "stand-in")]
    driver: DriverName,
    /// When a QEMU guest starts to run during a restore
    #[arg(long, env = "SANDPLANE_QEMU_RESTORE", value_name = "MODE", default_value = "auto")]
    qemu_restore: RestoreModeName,
    #[command(flatten)]
    qemu: QemuArguments,
    #[command(flatten)]
    guest_network: GuestNetworkArguments,
}

fn format_value(value: impl ValueEnum) -> String {
    value.to_possible_value().map(|it| it.get_name().to_owned()).unwrap_or_default()
}

impl DriverArguments {
    /// Returns the driver of `data_dir`, and the platform of its VMs. A QEMU driver's guests are denied
    /// the machines of `cluster`.
    pub(crate) async fn open_driver(
        &self,
        data_dir: PathBuf,
        cluster: ClusterUrls,
    ) -> anyhow::Result<(Arc<dyn VmDriver>, Option<VmPlatform>)> {
        let cluster_ranges_path = std::path::absolute(data_dir.join(CLUSTER_RANGES_FILE))?;
        let create_config = |command: &str| ProcessDriverConfig {
            data_dir,
            program: OWN_EXECUTABLE.into(),
            leading_arguments: vec![command.into()],
            is_restore_lazy: true,
        };
        if self.driver == DriverName::StandIn {
            return Ok((
                Arc::new(ProcessDriver::open(create_config(STAND_IN_COMMAND)).await?),
                None,
            ));
        }
        let restore_mode = match self.qemu_restore {
            RestoreModeName::Auto => None,
            RestoreModeName::Lazy => Some(RestoreMode::Lazy),
            RestoreModeName::Eager => Some(RestoreMode::Eager),
            RestoreModeName::EagerBuffered => Some(RestoreMode::EagerBuffered),
        };
        let ClusterUrls { client, coordinator_urls, store_url } = cluster;
        let addresses = ClusterAddresses::resolve(&coordinator_urls, &store_url).await;
        let settings = QemuSettings {
            gateway: self.guest_network.create_settings(addresses.list_ranges()),
            cluster_ranges_path: Some(cluster_ranges_path.clone()),
            ..self.qemu.get_settings()
        };
        tokio::spawn(addresses.follow_cluster(client, coordinator_urls, cluster_ranges_path));
        let platform = settings.get_host_platform()?;
        let driver = open_qemu_driver(create_config(QEMU_COMMAND), settings, restore_mode).await?;
        Ok((Arc::new(driver), Some(platform)))
    }

    /// Returns these flags as the settings of a host's configuration file.
    pub(crate) fn to_host_settings(&self) -> anyhow::Result<toml::Table> {
        if self.driver == DriverName::StandIn {
            return Ok(toml::Table::new());
        }
        let settings = self.qemu.get_settings().resolve_program()?;
        settings.get_platform()?;
        let values = [
            ("driver", format_value(self.driver)),
            ("qemu_restore", format_value(self.qemu_restore)),
            ("qemu_program", settings.program.display().to_string()),
            ("qemu_confinement", format_value(self.qemu.qemu_confinement)),
            ("qemu_accelerator", format_value(self.qemu.qemu_accelerator)),
            ("qemu_machine", settings.machine_type),
            ("qemu_cpu", settings.cpu_model),
            ("qemu_cpu_count", settings.cpu_count.to_string()),
        ];
        let mut table: toml::Table =
            values.into_iter().map(|(name, value)| (name.to_owned(), value.into())).collect();
        table.extend(self.guest_network.to_host_settings());
        if !settings.readable_paths.is_empty() {
            table.insert(
                "qemu_readable_path".into(),
                toml::Value::try_from(settings.readable_paths)?,
            );
        }
        Ok(table)
    }
}
