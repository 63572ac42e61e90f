//! A host with the QEMU driver, and the faults that the contract tests need.

use std::ffi::OsString;
use std::sync::Arc;

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit};
use sandplane_lifecycle::VmKey;
use sandplane_vm::VmDriver;
use sandplane_vm_process::{ProcessDriverConfig, find_vm_processes, terminate_all_vms};
use sandplane_vm_qemu::{QemuSettings, RestoreMode, open_qemu_driver, run_supervisor_process};
use tempfile::TempDir;

use crate::template::get_settings;
use crate::window::WindowDriver;

/// The interface that the shared contract tests import from this module.
pub(crate) trait Machine: Default {
    async fn open_driver(&self) -> Arc<dyn VmDriver>;
    fn crash_vm(&self, key: &VmKey);
    fn erase_disk(&self);
    fn set_disk_full(&self, _: &VmKey, _: bool) {
        panic!("a full disk blocks a real guest, where it fails a stand-in's write");
    }
}

/// The supervisor. The driver's three arguments are test name filters that match nothing.
#[test]
#[ignore = "the QEMU driver runs this as the supervisor"]
fn run_as_supervisor() {
    crate::writeback::install_fault_handler();
    let error = run_supervisor_process().unwrap_err();
    assert!(error.to_string().contains("only a host agent starts VMs"), "{error}");
}

pub(crate) struct QemuMachine<const IS_LAZY: bool>(TempDir);

impl<const IS_LAZY: bool> Default for QemuMachine<IS_LAZY> {
    fn default() -> Self {
        Self(TempDir::new().unwrap())
    }
}

/// Makes the writes of process `pid` beyond offset `limit` fail, as on a full disk.
pub(crate) fn set_file_size_limit(pid: Pid, limit: Option<u64>) {
    let maximum = getrlimit(Resource::Fsize).maximum;
    prlimit(Some(pid), Resource::Fsize, Rlimit { current: limit.or(maximum), maximum }).unwrap();
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(future))
}

impl<const IS_LAZY: bool> QemuMachine<IS_LAZY> {
    /// Returns a driver that shows whole VMs.
    pub(crate) async fn open_qemu_driver(&self) -> Arc<dyn VmDriver> {
        self.open_wrapped_driver(&[]).await
    }

    /// Returns a driver that prefixes each supervisor's command line with `wrapper`.
    pub(crate) async fn open_wrapped_driver(&self, wrapper: &[&str]) -> Arc<dyn VmDriver> {
        self.open_configured_driver(wrapper, get_settings()).await
    }

    pub(crate) async fn open_configured_driver(
        &self,
        wrapper: &[&str],
        settings: QemuSettings,
    ) -> Arc<dyn VmDriver> {
        let mut command: Vec<OsString> = wrapper.iter().map(Into::into).collect();
        command.push(std::env::current_exe().unwrap().into());
        let arguments = ["--ignored", "--exact", "--nocapture", "machines::run_as_supervisor"];
        command.extend(arguments.map(Into::into));
        let config = ProcessDriverConfig {
            data_dir: self.get_data_dir(),
            program: command.remove(0).into(),
            leading_arguments: command,
            is_restore_lazy: true,
        };
        let mode = if IS_LAZY { RestoreMode::Lazy } else { RestoreMode::Eager };
        Arc::new(open_qemu_driver(config, settings, Some(mode)).await.unwrap())
    }

    /// Returns the process ids of the only VM's supervisor and of its QEMU.
    pub(crate) async fn find_pids(&self) -> [Pid; 2] {
        let processes = find_vm_processes(&self.get_data_dir()).await.unwrap();
        assert_eq!(processes.len(), 1);
        let supervisor = processes[0].get_pid();
        let parent_line = format!("\nPPid:\t{supervisor}\n");
        let qemu = std::fs::read_dir("/proc").unwrap().flatten().find(|entry| {
            std::fs::read_to_string(entry.path().join("status"))
                .is_ok_and(|it| it.starts_with("Name:\tqemu") && it.contains(&parent_line))
        });
        let qemu = qemu.unwrap().file_name().to_str().unwrap().parse().unwrap();
        [supervisor, Pid::from_raw(qemu).unwrap()]
    }

    pub(crate) fn get_data_dir(&self) -> std::path::PathBuf {
        self.0.path().join("a name, with a comma")
    }
}

impl<const IS_LAZY: bool> Machine for QemuMachine<IS_LAZY> {
    async fn open_driver(&self) -> Arc<dyn VmDriver> {
        Arc::new(WindowDriver::new(self.open_qemu_driver().await).await)
    }

    fn crash_vm(&self, key: &VmKey) {
        let processes = block_on(find_vm_processes(&self.get_data_dir())).unwrap();
        for process in processes.iter().filter(|it| it.key == *key) {
            process.send_signal(Signal::KILL).unwrap();
        }
    }

    fn erase_disk(&self) {
        std::fs::remove_dir_all(self.get_data_dir()).unwrap();
    }
}

impl<const IS_LAZY: bool> Drop for QemuMachine<IS_LAZY> {
    fn drop(&mut self) {
        block_on(terminate_all_vms(&self.get_data_dir())).unwrap();
    }
}
