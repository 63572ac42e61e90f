//! The initramfs: the guest's init, its agent, the environment, and the kernel modules that every
//! guest has.

use std::fs::{self, File};
use std::io::{self, Cursor};
use std::path::{Path, PathBuf};

use cpio::NewcBuilder;
use sandplane_guest_init::{AGENT_PATH, MODULE_DIRECTORY, TEMPLATE_ENVIRONMENT_NAME};

use super::TemplateInputs;
use crate::QemuError;
use crate::error::describe_failure;
use crate::machine::create_memory_file;

/// Each module follows those that it depends on. One that has no file is taken to be built in.
const MODULE_NAMES: [&str; 22] = [
    "virtio_ring",
    "virtio",
    "virtio_pci_legacy_dev",
    "virtio_pci_modern_dev",
    "virtio_pci",
    "virtio_blk",
    "virtio_console",
    "crc16",
    "crc32c_generic",
    "mbcache",
    "jbd2",
    "ext4",
    "failover",
    "net_failover",
    "virtio_net",
    "virtio_balloon",
    // With these the init ends the connections of a former gateway.
    "inet_diag",
    "tcp_diag",
    // A container can use these, because its host loads them.
    "fuse",
    "overlay",
    "loop",
    "tun",
];
const DIRECTORY_MODE: u32 = 0o040_755;
const PROGRAM_MODE: u32 = 0o100_755;

pub(super) fn create_initramfs(inputs: &TemplateInputs) -> Result<File, QemuError> {
    let mut files = vec![
        ("init".to_owned(), inputs.guest_programs.join("sandplane-guest-init")),
        (AGENT_PATH.to_owned(), inputs.guest_programs.join("sandplane-guest-agent")),
    ];
    if let Some(directory) = &inputs.kernel_modules {
        let paths = list_files(directory)
            .map_err(describe_failure(format!("list {}", directory.display())))?;
        for (index, module) in MODULE_NAMES.into_iter().enumerate() {
            files.extend(paths.iter().find_map(|path| {
                let name = path.file_name()?.to_str()?;
                let is_match = name.strip_prefix(module)?.starts_with(".ko");
                is_match.then(|| (format!("{MODULE_DIRECTORY}/{index:02}-{name}"), path.clone()))
            }));
        }
    }
    let mut entries =
        vec![(NewcBuilder::new(MODULE_DIRECTORY).mode(DIRECTORY_MODE), Cursor::default())];
    let environment =
        serde_json::to_vec(&inputs.environment).expect("the serializer is infallible");
    entries.push((
        NewcBuilder::new(TEMPLATE_ENVIRONMENT_NAME).mode(PROGRAM_MODE),
        Cursor::new(environment),
    ));
    for (name, path) in files {
        let contents =
            fs::read(&path).map_err(describe_failure(format!("read {}", path.display())))?;
        entries.push((NewcBuilder::new(&name).mode(PROGRAM_MODE), Cursor::new(contents)));
    }
    create_memory_file()
        .and_then(|file| cpio::write_cpio(entries.into_iter(), file))
        .map_err(describe_failure("write the initramfs"))
}

fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => paths.extend(list_files(&entry.path())?),
            false => paths.push(entry.path()),
        }
    }
    Ok(paths)
}
