//! Settings of QEMU, and the platform that they define.

use std::path::PathBuf;
use std::time::Duration;

use sandplane_lifecycle::VmPlatform;
use sandplane_network::GatewaySettings;
use serde::{Deserialize, Serialize};

use crate::QemuError;
use crate::error::describe_failure;

const DEFAULT_CPU_MODEL: &str = "x86-64-v2";
/// QEMU has no model for this level that is independent of a vendor. Saved guests depend on it.
const DEFAULT_CPU_DEFINITION: &str = "qemu64,popcnt=on,ssse3=on,sse4.1=on,sse4.2=on";

/// A guest's devices. A saved guest resumes only with those that it has booted with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HardwareVersion {
    /// A disk and the serial ports.
    Version1 = 1,
    /// Adds a network card.
    Version2 = 2,
}

impl HardwareVersion {
    const ALL: [Self; 2] = [Self::Version1, Self::Version2];
}

/// How QEMU executes the guest's instructions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Accelerator {
    /// Software emulation, which needs no privileges.
    Tcg,
    /// Hardware virtualization through `/dev/kvm`.
    Kvm,
}

impl Accelerator {
    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Tcg => "tcg",
            Self::Kvm => "kvm",
        }
    }
}

/// How QEMU reaches a VM's pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreMode {
    /// Through a userfaultfd and NBD. The VM runs while pages are missing.
    Lazy,
    /// Through copies. Every page is loaded first, and a capture compares all of them.
    Eager,
    /// Like `Eager`, also on a file system that cannot sync each write. That serves hosts without
    /// userfaultfd on such a file system, and is never the default, because a failed writeback then ends
    /// the VM. See `journal/bugs/eager-guest-ends-on-volatile-overlayfs.md`.
    EagerBuffered,
}

/// Settings of a template build or of a host.
///
/// A guest always has the hardware version and the CPUs of its template.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QemuSettings {
    /// Path of `qemu-system-x86_64`, or a name to search for in `PATH`.
    pub program: PathBuf,
    /// Whether QEMU is denied the files, sockets and processes that its VM does not need.
    pub is_confined: bool,
    /// Files and directories outside its installation that a confined QEMU may read and execute.
    pub readable_paths: Vec<PathBuf>,
    /// The accelerator.
    pub accelerator: Accelerator,
    /// A versioned machine type, whose device state later QEMU releases also load.
    pub machine_type: String,
    /// The devices. A host also runs the earlier versions.
    pub hardware_version: HardwareVersion,
    /// `x86-64-v2`, or a named CPU model of QEMU.
    pub cpu_model: String,
    /// Number of virtual CPUs.
    pub cpu_count: u32,
    /// On a host: how long a boot may execute, for each 2 GiB of memory, before it has failed.
    pub boot_timeout: Duration,
    /// On a host: whether each first write to a lazy guest's page is a fault to the supervisor, as before
    /// Linux 6.7. That is slower, so only tests of those kernels' path set it; see `journal/userfaultfd.md`.
    pub is_write_protection_synchronous: bool,
    /// On a host: what guests can reach. The guest of a template build has no gateway.
    pub gateway: GatewaySettings,
    /// On a host: a JSON file with the current [`GatewaySettings::cluster_ranges`].
    pub cluster_ranges_path: Option<PathBuf>,
}

impl Default for QemuSettings {
    fn default() -> Self {
        Self {
            program: "qemu-system-x86_64".into(),
            is_confined: true,
            readable_paths: Vec::new(),
            accelerator: Accelerator::Tcg,
            machine_type: "pc-q35-7.2".into(),
            cpu_model: DEFAULT_CPU_MODEL.into(),
            cpu_count: 1,
            hardware_version: HardwareVersion::Version2,
            gateway: GatewaySettings::default(),
            cluster_ranges_path: None,
            boot_timeout: Duration::from_secs(600),
            is_write_protection_synchronous: false,
        }
    }
}

impl QemuSettings {
    /// Returns the platform of a template that is built with these settings.
    pub fn get_platform(&self) -> Result<VmPlatform, QemuError> {
        let Self { cpu_model, cpu_count, .. } = self;
        if ["host", "max"].contains(&cpu_model.as_str()) {
            return Err(QemuError::InvalidInput(format!(
                "CPU model {cpu_model} differs between hosts; name a model from `-cpu help`"
            )));
        }
        self.create_platform(&format!("_{cpu_model}_{cpu_count}cpu"))
    }

    /// Returns the platform of a host with these settings.
    pub fn get_host_platform(&self) -> Result<VmPlatform, QemuError> {
        self.get_platform().and_then(|_| self.create_platform(VmPlatform::ANY_CPU_SUFFIX))
    }

    fn create_platform(&self, cpu_suffix: &str) -> Result<VmPlatform, QemuError> {
        let (accelerator, machine_type) = (self.accelerator.get_name(), &self.machine_type);
        let invalid = |message| Err(QemuError::InvalidInput(message));
        if !machine_type.contains('.') {
            return invalid(format!(
                "machine type {machine_type} differs between QEMU releases; name a versioned one, such as pc-q35-7.2"
            ));
        }
        format!("qemu{}_{accelerator}_{machine_type}{cpu_suffix}", self.hardware_version as u32)
            .parse()
            .or_else(|error| invalid(format!("{error}")))
    }

    /// Returns a host's settings with the hardware of `platform`, unless the host cannot run it.
    pub(crate) fn select_hardware(&self, platform: &VmPlatform) -> Result<Self, QemuError> {
        let (number, _) = platform.split_hardware_version();
        let version = HardwareVersion::ALL.into_iter().find(|&version| version as u32 == number);
        let settings =
            Self { hardware_version: version.unwrap_or(self.hardware_version), ..self.clone() };
        let cpus = platform.as_str().strip_prefix(settings.create_platform("_")?.as_str());
        match cpus.and_then(|it| it.rsplit_once('_')).zip(platform.get_cpu_count()) {
            Some(((model, _), cpu_count)) => {
                Ok(Self { cpu_model: model.into(), cpu_count, ..settings })
            }
            None => Err(QemuError::InvalidInput(format!(
                "invalid device state: it is for platform {platform}, not for {}",
                self.get_host_platform()?
            ))),
        }
    }

    /// Returns the model and its properties for QEMU's `-cpu`.
    pub(crate) fn get_cpu_definition(&self) -> &str {
        match self.cpu_model.as_str() {
            DEFAULT_CPU_MODEL => DEFAULT_CPU_DEFINITION,
            model => model,
        }
    }

    /// Makes `program` and `readable_paths` absolute, because a supervisor has neither this directory
    /// nor this `PATH`.
    pub fn resolve_program(mut self) -> Result<Self, QemuError> {
        let search_path = std::env::var_os("PATH").unwrap_or_default();
        let directories = match self.program.components().count() {
            1 => std::env::split_paths(&search_path).collect(),
            _ => vec![PathBuf::new()],
        };
        let found = directories.iter().map(|it| it.join(&self.program)).find(|it| it.is_file());
        self.program = found.and_then(|it| std::path::absolute(it).ok()).ok_or_else(|| {
            QemuError::InvalidInput(format!(
                "cannot find {}; install QEMU or set --qemu-program",
                self.program.display()
            ))
        })?;
        for path in &mut self.readable_paths {
            let action = format!("find --qemu-readable-path {}", path.display());
            let absolute_path = path.metadata().and_then(|_| std::path::absolute(&path));
            *path = absolute_path.map_err(describe_failure(action))?;
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn platform_names_every_setting_that_the_device_state_depends_on() {
        let get_platform = |change: fn(&mut QemuSettings)| {
            let mut settings = QemuSettings::default();
            change(&mut settings);
            settings.get_platform().map_or_else(|error| error.to_string(), |it| it.to_string())
        };
        assert_eq!(
            get_platform(|it| it.program = "other".into()),
            "qemu2_tcg_pc-q35-7.2_x86-64-v2_1cpu"
        );
        assert!(get_platform(|it| it.accelerator = Accelerator::Kvm).contains("_kvm_"));
        assert!(get_platform(|it| it.cpu_model = "host".into()).contains("differs between hosts"));
        assert!(get_platform(|it| it.machine_type = "q35".into()).contains("versioned"));
        assert!(get_platform(|it| it.cpu_model = "a,+b".into()).contains("invalid VM platform"));
    }

    #[test]
    fn host_selects_the_cpus_of_every_platform_that_is_placed_on_it() {
        let settings = QemuSettings::default();
        for (platform, expected) in [
            ("qemu1_tcg_pc-q35-7.2_qemu64_1cpu", Some(("qemu64".to_owned(), 1))),
            ("qemu3_tcg_pc-q35-7.2_qemu64_1cpu", None),
            ("qemu2_tcg_pc-q35-7.2_Opteron_G3_12cpu", Some(("Opteron_G3".to_owned(), 12))),
            ("qemu1_kvm_pc-q35-7.2_qemu64_1cpu", None),
            ("qemu1_tcg_pc-q35-7.20_qemu64_1cpu", None),
        ] {
            let platform = platform.parse().unwrap();
            assert_eq!(
                settings.get_host_platform().unwrap().can_run(&platform),
                expected.is_some()
            );
            let selected = settings.select_hardware(&platform).ok();
            assert_eq!(selected.map(|it| (it.cpu_model, it.cpu_count)), expected);
        }
    }
}
