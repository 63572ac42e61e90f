//! Settings of QEMU, and the platform that they define.

use std::path::PathBuf;

use sandplane_lifecycle::VmPlatform;
use serde::{Deserialize, Serialize};

use crate::QemuError;

/// Rises with each change of the devices, the channel or the device state's encoding.
const DRIVER_VERSION: u32 = 1;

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
    /// Through FUSE. The VM runs while pages are missing.
    Lazy,
    /// Through copies. Every page is loaded first, and a capture compares all of them.
    Eager,
}

/// Settings that a template build and the hosts of its sessions share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QemuSettings {
    /// Path of `qemu-system-x86_64`, or a name to search for in `PATH`.
    pub program: PathBuf,
    /// The accelerator.
    pub accelerator: Accelerator,
    /// A versioned machine type, whose device state later QEMU releases also load.
    pub machine_type: String,
    /// A named CPU model.
    pub cpu_model: String,
    /// Number of virtual CPUs.
    pub cpu_count: u32,
}

impl Default for QemuSettings {
    fn default() -> Self {
        Self {
            program: "qemu-system-x86_64".into(),
            accelerator: Accelerator::Tcg,
            machine_type: "pc-q35-7.2".into(),
            cpu_model: "qemu64".into(),
            cpu_count: 1,
        }
    }
}

impl QemuSettings {
    /// Returns the platform on which snapshots of these settings resume.
    pub fn get_platform(&self) -> Result<VmPlatform, QemuError> {
        let Self { accelerator, machine_type, cpu_model, cpu_count, .. } = self;
        let invalid = |message| Err(QemuError::InvalidInput(message));
        if ["host", "max"].contains(&cpu_model.as_str()) {
            return invalid(format!(
                "CPU model {cpu_model} differs between hosts; name a model from `-cpu help`"
            ));
        }
        if !machine_type.contains('.') {
            return invalid(format!(
                "machine type {machine_type} differs between QEMU releases; name a versioned one, such as pc-q35-7.2"
            ));
        }
        let accelerator = accelerator.get_name();
        format!("qemu{DRIVER_VERSION}_{accelerator}_{machine_type}_{cpu_model}_{cpu_count}cpu")
            .parse()
            .or_else(|error| invalid(format!("{error}")))
    }

    /// Makes `program` absolute, because a supervisor has neither this directory nor this `PATH`.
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
            "qemu1_tcg_pc-q35-7.2_qemu64_1cpu"
        );
        assert!(get_platform(|it| it.accelerator = Accelerator::Kvm).contains("_kvm_"));
        assert!(get_platform(|it| it.cpu_model = "host".into()).contains("differs between hosts"));
        assert!(get_platform(|it| it.machine_type = "q35".into()).contains("versioned"));
        assert!(get_platform(|it| it.cpu_model = "a,+b".into()).contains("invalid VM platform"));
    }
}
