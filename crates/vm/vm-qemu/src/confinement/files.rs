//! The Landlock ruleset: QEMU reads its installation, and writes only its VM's files.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};

use landlock::{
    ABI, Access, AccessFs, BitFlags, Ruleset, RulesetAttr, RulesetCreatedAttr, RulesetError,
    path_beneath_rules,
};

use crate::arguments::MachineConfig;
use crate::{Accelerator, QemuSettings};

/// That of Linux 5.19. The seccomp filter covers what later versions add, so every supported kernel
/// enforces the same rules.
const LANDLOCK_ABI: ABI = ABI::V2;
const LANDLOCK_RULE_PATH_BENEATH: libc::c_int = 1;
const SYSTEM_PREFIXES: [&str; 3] = ["/", "/usr", "/usr/local"];
/// A prefix as a whole can be a home directory, or hold `etc` and `var`.
const PREFIX_DIRECTORIES: [&str; 6] =
    ["bin", "lib", "lib64", "libexec", "share/qemu", "share/seabios"];
const SYSTEM_PATHS: [&str; 5] = [
    "/usr/share",
    "/etc/ld.so.cache",
    "/dev/urandom",
    "/sys/devices/system/cpu",
    "/sys/kernel/mm/transparent_hugepage",
];

/// `struct landlock_path_beneath_attr`.
#[repr(C, packed)]
struct PathBeneathAttribute {
    allowed_access: u64,
    parent_fd: i32,
}

/// Returns the files and directories that QEMU may read and execute. Not all of them exist.
fn list_readable_paths(settings: &QemuSettings) -> Vec<PathBuf> {
    let program = settings.program.canonicalize().unwrap_or_else(|_| settings.program.clone());
    let mut prefixes = SYSTEM_PREFIXES.map(PathBuf::from).to_vec();
    if let Some(prefix) = program.ancestors().skip(1).find(|it| !it.ends_with("bin")) {
        prefixes.extend([prefix.into(), prefix.join("usr")]);
    }
    let installation = prefixes.iter().flat_map(|it| PREFIX_DIRECTORIES.map(|name| it.join(name)));
    let other_paths = SYSTEM_PATHS.map(PathBuf::from).into_iter().chain([program]);
    installation.chain(other_paths).chain(settings.readable_paths.clone()).collect()
}

/// Returns `None` if the kernel has no Landlock.
fn create_host_ruleset(settings: &QemuSettings) -> Result<Option<OwnedFd>, RulesetError> {
    let kvm_device = (settings.accelerator == Accelerator::Kvm).then_some(Path::new("/dev/kvm"));
    let devices = kvm_device.into_iter().chain([Path::new("/dev/null")]);
    let read_access = AccessFs::from_read(LANDLOCK_ABI);
    let ruleset = Ruleset::default()
        .handle_access(AccessFs::from_all(LANDLOCK_ABI))?
        .create()?
        .add_rules(path_beneath_rules(list_readable_paths(settings), read_access))?
        .add_rules(path_beneath_rules(devices, AccessFs::ReadFile | AccessFs::WriteFile))?;
    Ok(ruleset.into())
}

pub(super) fn create_ruleset(config: &MachineConfig<'_>) -> io::Result<OwnedFd> {
    let ruleset = create_host_ruleset(config.settings).map_err(io::Error::other)?;
    let ruleset = ruleset.ok_or_else(|| {
        io::Error::other(
            "Landlock is unavailable, so QEMU could read this user's keys and other VMs' files; \
             use Linux 5.13 or later with `landlock` in its `lsm=` list, or accept that with \
             --qemu-confinement off",
        )
    })?;
    for descriptor in config.devices.list_opened_files() {
        allow_descriptor(&ruleset, descriptor, AccessFs::ReadFile | AccessFs::WriteFile)?;
    }
    for descriptor in config.start_mode.list_descriptors() {
        allow_descriptor(&ruleset, descriptor, AccessFs::ReadFile.into())?;
    }
    Ok(ruleset)
}

/// The library has no exception for a file without a path.
fn allow_descriptor(
    ruleset: &OwnedFd,
    descriptor: BorrowedFd<'_>,
    access: BitFlags<AccessFs>,
) -> io::Result<()> {
    let rule =
        PathBeneathAttribute { allowed_access: access.bits(), parent_fd: descriptor.as_raw_fd() };
    let (ruleset, kind) = (ruleset.as_raw_fd(), LANDLOCK_RULE_PATH_BENEATH);
    // SAFETY: both descriptors are open, and the call only reads `rule`.
    if unsafe { libc::syscall(libc::SYS_landlock_add_rule, ruleset, kind, &raw const rule, 0) } == 0
    {
        return Ok(());
    }
    match io::Error::last_os_error() {
        // A memory file has no path, and needs no rule.
        error if error.raw_os_error() == Some(libc::EBADFD) => Ok(()),
        error => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_installation_next_to_the_program_is_readable() {
        for (program, path, expected) in [
            ("/missing/bin/qemu", "/missing/share/qemu/bios.bin", true),
            ("/missing/bin/qemu", "/missing/etc/token", false),
            ("/missing/qemu", "/missing/qemu", true),
            ("/missing/qemu", "/missing/usr/lib/libfdt.so", true),
            ("/missing/qemu", "/missing/token", false),
            ("/usr/bin/missing", "/usr/local/etc/token", false),
            ("/usr/bin/missing", "/proc/1/environ", false),
        ] {
            let settings = QemuSettings { program: program.into(), ..QemuSettings::default() };
            let paths = list_readable_paths(&settings);
            let is_readable = paths.iter().any(|it| Path::new(path).starts_with(it));
            assert_eq!(is_readable, expected, "{path} for {program}");
        }
    }
}
