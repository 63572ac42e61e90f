//! A VM's files, in `DATA_DIR/vms/CLUSTER/SESSION@VM/`.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::process::Pid;
use sandplane_lifecycle::{Handover, KeptSnapshot, VmKey};
use sandplane_vm::Device;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::identity::{VmName, parse_key};
use crate::process::{PidScope, ProcessRecord};

const VMS_DIRECTORY: &str = "vms";
const RECORD_FILE: &str = "process.json";
const BASE_MANIFEST_FILE: &str = "base-manifest";
const HANDOVER_FILE: &str = "handover.json";
const STORED_SNAPSHOT_FILE: &str = "snapshot.json";
/// The standard error of the VM's process, which writes to it only when it ends.
pub(crate) const ERROR_LOG_FILE: &str = "error.log";
const ERROR_LOG_BYTES: u64 = 4096;

pub(crate) struct VmDirectory {
    pub(crate) path: PathBuf,
}

impl VmDirectory {
    pub(crate) fn new(data_dir: &Path, key: &VmKey) -> Self {
        // Two ids of 128 characters do not fit in one file name.
        let cluster_directory = data_dir.join(VMS_DIRECTORY).join(key.cluster.as_str());
        Self { path: cluster_directory.join(format!("{}@{}", key.session, key.vm)) }
    }

    pub(crate) fn get_device_path(&self, device: Device) -> PathBuf {
        self.path.join(match device {
            Device::Memory => "memory",
            Device::Disk => "disk",
        })
    }

    pub(crate) fn create(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.path)
    }

    pub(crate) fn remove(&self) -> io::Result<()> {
        ignore_missing(fs::remove_dir_all(&self.path)).map(drop)
    }

    /// Removes the memory and disk files, and keeps the record.
    pub(crate) fn remove_devices(&self) -> io::Result<()> {
        let remove = |device| ignore_missing(fs::remove_file(self.get_device_path(device)));
        Device::ALL.into_iter().try_for_each(|device| remove(device).map(drop))
    }

    /// Creates the error log, and reserves its space in case a full disk ends the VM.
    pub(crate) fn create_error_log(&self) -> io::Result<File> {
        let file = File::create(self.path.join(ERROR_LOG_FILE))?;
        // Not every file system supports this.
        fallocate(&file, FallocateFlags::KEEP_SIZE, 0, ERROR_LOG_BYTES).ok();
        Ok(file)
    }

    /// Returns the start of the error log, unless it is empty or unreadable.
    pub(crate) fn read_error_log(&self) -> Option<String> {
        let mut bytes = Vec::new();
        let file = File::open(self.path.join(ERROR_LOG_FILE)).ok()?;
        file.take(ERROR_LOG_BYTES).read_to_end(&mut bytes).ok()?;
        Some(String::from_utf8_lossy(&bytes).trim().to_owned()).filter(|text| !text.is_empty())
    }

    /// Returns `None` if the record is missing or damaged, which proves nothing.
    pub(crate) fn read_record(&self) -> io::Result<Option<ProcessRecord>> {
        read_json(&self.path.join(RECORD_FILE))
    }

    /// Returns the live VM that the record names, unless the record or the process is unreadable.
    pub(crate) fn find_recorded_vm(&self, scope: &PidScope) -> Option<(Pid, VmName)> {
        self.read_record().ok()??.find_vm(scope).ok()?
    }

    /// Losing `record` in a power loss is harmless, because the agent's record proves that exit.
    pub(crate) fn write_record(&self, record: &ProcessRecord) -> io::Result<()> {
        if self.read_record()?.as_ref() == Some(record) {
            return Ok(());
        }
        self.create()?;
        write_json(&self.path.join(RECORD_FILE), record)
    }

    pub(crate) fn read_base_manifest(&self) -> io::Result<Vec<u8>> {
        fs::read(self.path.join(BASE_MANIFEST_FILE))
    }

    /// Does nothing if the VM has been destroyed. The file needs no sync, since a power loss ends the VM.
    pub(crate) fn write_base_manifest(&self, data: &[u8]) -> io::Result<()> {
        ignore_missing(fs::write(self.path.join(BASE_MANIFEST_FILE), data)).map(drop)
    }

    pub(crate) fn read_handover(&self) -> io::Result<Option<Handover>> {
        read_json(&self.path.join(HANDOVER_FILE))
    }

    /// The file needs no sync, since a power loss ends the VM.
    pub(crate) fn write_handover(&self, handover: &Handover) -> io::Result<()> {
        fs::write(self.path.join(HANDOVER_FILE), serde_json::to_vec(handover)?)
    }

    pub(crate) fn read_stored_snapshot(&self) -> io::Result<Option<KeptSnapshot>> {
        read_json(&self.path.join(STORED_SNAPSHOT_FILE))
    }

    /// Does nothing if the VM has been destroyed.
    pub(crate) fn write_stored_snapshot(&self, snapshot: &KeptSnapshot) -> io::Result<()> {
        let path = self.path.join(STORED_SNAPSHOT_FILE);
        let is_same_snapshot = self.read_stored_snapshot().ok().flatten().is_some_and(|earlier| {
            earlier.stored.id == snapshot.stored.id
                && earlier.stored.manifest == snapshot.stored.manifest
        });
        let write = if is_same_snapshot { overwrite_json } else { write_json };
        ignore_missing(write(&path, snapshot)).map(drop)
    }
}

/// Returns `None` if the file is missing or damaged.
pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let bytes = ignore_missing(fs::read(path))?;
    Ok(bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()))
}

/// Writes a new file, so that no byte of an earlier value remains, and syncs it in the background.
fn write_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    ignore_missing(fs::remove_file(path))?;
    let mut file = File::create(path)?;
    file.write_all(&serde_json::to_vec(value)?)?;
    tokio::task::spawn_blocking(move || file.sync_all());
    Ok(())
}

/// Overwrites an existing file in place, which needs no free space, and syncs it in the background.
/// A power loss can leave sectors of both values.
fn overwrite_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    let mut bytes = serde_json::to_vec(value)?;
    bytes.resize(bytes.len().max(file.metadata()?.len() as usize), b' ');
    file.write_all(&bytes)?;
    tokio::task::spawn_blocking(move || file.sync_all());
    Ok(())
}

/// Returns the key of every VM that has a directory. Unrelated files are ignored.
pub fn list_vm_directories(data_dir: &Path) -> io::Result<Vec<VmKey>> {
    let vms_directory = data_dir.join(VMS_DIRECTORY);
    let mut keys = Vec::new();
    for cluster in list_subdirectories(&vms_directory)? {
        for name in list_subdirectories(&vms_directory.join(&cluster))? {
            keys.extend(
                name.split_once('@').and_then(|(session, vm)| parse_key(&cluster, session, vm)),
            );
        }
    }
    Ok(keys)
}

fn list_subdirectories(path: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in ignore_missing(fs::read_dir(path))?.into_iter().flatten() {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            names.extend(entry.file_name().into_string());
        }
    }
    Ok(names)
}

fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
