//! A machine for each driver, with the faults that the contract tests need.

use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use sandplane_lifecycle::VmKey;
use sandplane_runtime_tokio::create_runtime;
use sandplane_vm::VmDriver;
use sandplane_vm_process::{ProcessDriver, ProcessDriverConfig, run_vm_process, terminate_all_vms};
use sandplane_vm_sim::{DiskImage, DiskLoss, Faults, MachineConfig, VmMachine};
use tempfile::TempDir;

pub(crate) trait Machine: Default {
    /// Returns the driver instance of a newly started agent.
    async fn open_driver(&self) -> Arc<dyn VmDriver>;
    fn crash_vm(&self, key: &VmKey);
    fn erase_disk(&self);
    /// While set, the VM can overwrite the data in its first 64 KiB, and cannot write past them.
    fn set_disk_full(&self, key: &VmKey, is_full: bool);
}

pub(crate) struct SimMachine(pub(crate) VmMachine);

impl Default for SimMachine {
    fn default() -> Self {
        Self(VmMachine::new(create_runtime(), MachineConfig::default(), Arc::new(|_, _| ())))
    }
}

impl Machine for SimMachine {
    async fn open_driver(&self) -> Arc<dyn VmDriver> {
        self.0.create_driver(create_runtime())
    }

    fn crash_vm(&self, key: &VmKey) {
        self.0.crash_vm(key);
    }

    fn erase_disk(&self) {
        self.0.replace_disk(DiskImage::default(), DiskLoss::Nothing);
    }

    fn set_disk_full(&self, _: &VmKey, is_disk_full: bool) {
        self.0.set_faults(Faults { is_disk_full, ..Faults::default() });
    }
}

/// The VM program. The driver's two arguments are test name filters that match nothing. In an
/// ordinary run of the ignored tests they are absent, and `run_vm_process` refuses to start.
#[test]
#[ignore = "the process driver runs this as the VM program"]
fn run_as_vm() {
    let error = run_vm_process().unwrap_err();
    assert!(error.to_string().contains("only a host agent starts VMs"), "{error}");
}

/// Returns the arguments that make this test binary run only the ignored test `name`.
pub(crate) fn get_test_arguments(name: &str) -> Vec<OsString> {
    ["--ignored", "--exact", "--nocapture", name].map(OsString::from).into()
}

pub(crate) fn create_driver_config(data_dir: &Path) -> ProcessDriverConfig {
    ProcessDriverConfig {
        data_dir: data_dir.to_owned(),
        program: std::env::current_exe().unwrap(),
        leading_arguments: get_test_arguments("machines::run_as_vm"),
        is_restore_lazy: true,
    }
}

pub(crate) struct ProcessMachine {
    pub(crate) root: TempDir,
    /// Longer than a Unix socket path can be.
    pub(crate) data_dir: PathBuf,
}

impl Default for ProcessMachine {
    fn default() -> Self {
        let root = TempDir::new().unwrap();
        Self { data_dir: root.path().join("long name ".repeat(20)), root }
    }
}

impl ProcessMachine {
    /// Finds the VM by its command line, which holds this machine's private data directory.
    pub(crate) fn find_pid(&self, key: &VmKey) -> Option<Pid> {
        let key = format!("/{key}/");
        fs::read_dir("/proc").unwrap().flatten().find_map(|entry| {
            let command_line = fs::read(entry.path().join("cmdline")).ok()?;
            let mut arguments = command_line.split(|&byte| byte == 0).rev().skip(1);
            let is_match = String::from_utf8_lossy(arguments.next()?).contains(&key)
                && arguments.next()? == self.data_dir.as_os_str().as_bytes();
            Pid::from_raw(entry.file_name().to_str()?.parse().ok()?).filter(|_| is_match)
        })
    }

    pub(crate) fn signal_vm(&self, key: &VmKey, signal: Signal) {
        kill_process(self.find_pid(key).unwrap(), signal).unwrap();
    }

    pub(crate) fn get_vm_directory(&self, key: &VmKey) -> PathBuf {
        self.data_dir.join(format!("vms/{}/{}@{}", key.cluster, key.session, key.vm))
    }
}

impl Machine for ProcessMachine {
    async fn open_driver(&self) -> Arc<dyn VmDriver> {
        Arc::new(ProcessDriver::open(create_driver_config(&self.data_dir)).await.unwrap())
    }

    fn crash_vm(&self, key: &VmKey) {
        self.signal_vm(key, Signal::KILL);
    }

    fn erase_disk(&self) {
        fs::remove_dir_all(&self.data_dir).unwrap();
    }

    fn set_disk_full(&self, key: &VmKey, is_full: bool) {
        let maximum = rustix::process::getrlimit(Resource::Fsize).maximum;
        let limit = Rlimit { current: if is_full { Some(64 << 10) } else { maximum }, maximum };
        prlimit(Some(self.find_pid(key).unwrap()), Resource::Fsize, limit).unwrap();
    }
}

impl Drop for ProcessMachine {
    fn drop(&mut self) {
        let runtime = tokio::runtime::Handle::current();
        tokio::task::block_in_place(|| runtime.block_on(terminate_all_vms(&self.data_dir)))
            .unwrap();
    }
}
