//! The steps from the initramfs to a usable root file system.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{PermissionsExt, chroot, symlink};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use rustix::mount::{MountFlags, mount, mount_move};
use rustix::system::{finit_module, sethostname};
use sandplane_guest_init::{AGENT_PATH, HOST_NAME, MODULE_DIRECTORY, TEMPLATE_ENVIRONMENT_NAME};

use crate::image::{complete_image, copy_tree, create_directory};
use crate::network::enable_loopback;

pub(crate) const INSTALLED_AGENT_PATH: &str = "/run/sandplane-guest-agent";
const DISK_PATH: &str = "/dev/vda";
/// A write to one of these files suspends the guest.
const SUSPEND_PATHS: [&str; 2] = ["/sys/power/state", "/sys/power/autosleep"];
const NEW_ROOT: &str = "/new-root";
const DEVICE_TIMEOUT: Duration = Duration::from_secs(120);
/// `MODULE_INIT_COMPRESSED_FILE` of `finit_module`.
const COMPRESSED_MODULE_FLAG: i32 = 4;

/// Type, mount point and options of each virtual file system.
const VIRTUAL_FILE_SYSTEMS: [(&str, &str, &CStr); 5] = [
    ("proc", "/proc", c""),
    ("sysfs", "/sys", c""),
    ("devtmpfs", "/dev", c""),
    ("devpts", "/dev/pts", c"gid=5,mode=620,ptmxmode=666"),
    ("tmpfs", "/dev/shm", c"mode=1777"),
];
/// Type and mount point of those that a kernel may lack.
const OPTIONAL_FILE_SYSTEMS: [(&str, &str); 2] =
    [("cgroup2", "/sys/fs/cgroup"), ("mqueue", "/dev/mqueue")];
/// Devices that udev would open to every user, if the kernel has them.
const SHARED_DEVICE_PATHS: [&str; 2] = ["/dev/fuse", "/dev/net/tun"];
/// As under Docker, every user may listen on every port, and open ICMP sockets.
const KERNEL_PARAMETERS: [(&str, &str); 2] = [
    ("/proc/sys/net/ipv4/ip_unprivileged_port_start", "0"),
    ("/proc/sys/net/ipv4/ping_group_range", "0 2147483647"),
];

pub(crate) fn prepare_system() -> anyhow::Result<()> {
    mount_file_system("devtmpfs", "devtmpfs", "/dev", c"")?;
    load_modules()?;
    wait_for_device(DISK_PATH, || Path::new(DISK_PATH).exists().then_some(()))?;
    // Without `discard`, the blocks of deleted files would stay in every later snapshot.
    mount_file_system(DISK_PATH, "ext4", NEW_ROOT, c"discard")?;
    let mut agent = File::open(AGENT_PATH).context("cannot open the guest agent")?;
    let environment = fs::read(TEMPLATE_ENVIRONMENT_NAME).unwrap_or_default();
    // The initramfs occupies guest memory until its files are removed.
    fs::remove_file(AGENT_PATH)?;
    fs::remove_dir_all(MODULE_DIRECTORY)?;

    std::env::set_current_dir(NEW_ROOT)?;
    mount_move(".", "/")?;
    chroot(".")?;
    for (kind, path, options) in VIRTUAL_FILE_SYSTEMS {
        mount_file_system(kind, kind, path, options)?;
    }
    mount_run_directory()?;
    enable_optional_features();
    complete_image(Path::new("/"));
    fs::write(Path::new("/run").join(TEMPLATE_ENVIRONMENT_NAME), environment)?;
    disable_suspend().context("cannot disable suspend in /sys/power")?;
    symlink("/proc/self/fd", "/dev/fd")?;
    for (descriptor, name) in ["stdin", "stdout", "stderr"].into_iter().enumerate() {
        symlink(format!("/proc/self/fd/{descriptor}"), format!("/dev/{name}"))?;
    }
    io::copy(&mut agent, &mut File::create(INSTALLED_AGENT_PATH)?)?;
    fs::set_permissions(INSTALLED_AGENT_PATH, fs::Permissions::from_mode(0o755))?;
    sethostname(HOST_NAME.as_bytes())?;
    enable_loopback().context("cannot enable the loopback interface")
}

/// Keeps the image's contents of `/run`, such as the directories of its servers.
fn mount_run_directory() -> anyhow::Result<()> {
    let image_directory =
        create_directory("/run".as_ref(), 0o755).and_then(|()| File::open("/run"))?;
    mount_file_system("tmpfs", "tmpfs", "/run", c"mode=755")?;
    let source = format!("/proc/self/fd/{}", image_directory.as_raw_fd());
    if let Err(error) = copy_tree(source.as_ref(), "/run".as_ref()) {
        eprintln!("cannot copy the image's /run: {error}");
    }
    Ok(())
}

fn enable_optional_features() {
    for (kind, path) in OPTIONAL_FILE_SYSTEMS {
        mount_file_system(kind, kind, path, c"").unwrap_or_else(|error| eprintln!("{error:#}"));
    }
    let modes = SHARED_DEVICE_PATHS
        .map(|path| (path, fs::set_permissions(path, fs::Permissions::from_mode(0o666))));
    let parameters = KERNEL_PARAMETERS.map(|(path, value)| (path, fs::write(path, value)));
    for (path, result) in modes.into_iter().chain(parameters) {
        result.unwrap_or_else(|error| eprintln!("cannot configure {path}: {error}"));
    }
}

/// The host cannot wake a guest that suspends to idle without an alarm.
///
/// sysfs enforces a file's mode for root too. A read-only mount over a part of sysfs would keep user
/// namespaces from mounting their own.
fn disable_suspend() -> io::Result<()> {
    let mut paths = SUSPEND_PATHS.into_iter().filter(|path| Path::new(path).exists());
    paths.try_for_each(|path| fs::set_permissions(path, fs::Permissions::from_mode(0o444)))
}

fn mount_file_system(source: &str, kind: &str, path: &str, options: &CStr) -> anyhow::Result<()> {
    create_directory(path.as_ref(), 0o755).with_context(|| format!("cannot create {path}"))?;
    mount(source, path, kind, MountFlags::NOATIME, options)
        .with_context(|| format!("cannot mount {source} as {kind} on {path}"))
}

fn load_modules() -> anyhow::Result<()> {
    let entries = fs::read_dir(MODULE_DIRECTORY)?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    for path in paths {
        let is_compressed = path.extension().is_some_and(|extension| extension != "ko");
        finit_module(
            File::open(&path)?,
            c"",
            if is_compressed { COMPRESSED_MODULE_FLAG } else { 0 },
        )
        .with_context(|| format!("cannot load the kernel module {}", path.display()))?;
    }
    Ok(())
}

/// Polls `find_device`, because drivers register their devices asynchronously.
pub(crate) fn wait_for_device<T>(
    name: &str,
    find_device: impl Fn() -> Option<T>,
) -> anyhow::Result<T> {
    let start_time = Instant::now();
    while start_time.elapsed() < DEVICE_TIMEOUT {
        match find_device() {
            Some(device) => return Ok(device),
            None => std::thread::sleep(Duration::from_millis(10)),
        }
    }
    bail!(
        "no device {name}: the kernel needs virtio_pci, virtio_blk and virtio_console, built in or as modules"
    )
}
