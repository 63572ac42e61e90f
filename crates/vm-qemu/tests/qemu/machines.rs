//! A host with the QEMU driver, and the faults that the contract tests need.

use std::sync::Arc;

use rustix::process::Signal;
use sandplane_lifecycle::VmKey;
use sandplane_vm::VmDriver;
use sandplane_vm_process::{ProcessDriverConfig, find_vm_processes, terminate_all_vms};
use sandplane_vm_qemu::{RestoreMode, open_qemu_driver, run_supervisor_process};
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
    let error = run_supervisor_process().unwrap_err();
    assert!(error.to_string().contains("only a host agent starts VMs"), "{error}");
}

pub(crate) struct QemuMachine<const IS_LAZY: bool>(TempDir);

impl<const IS_LAZY: bool> Default for QemuMachine<IS_LAZY> {
    fn default() -> Self {
        Self(TempDir::new().unwrap())
    }
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(future))
}

impl<const IS_LAZY: bool> QemuMachine<IS_LAZY> {
    /// Returns a driver that shows whole VMs.
    pub(crate) async fn open_qemu_driver(&self) -> Arc<dyn VmDriver> {
        let arguments = ["--ignored", "--exact", "--nocapture", "machines::run_as_supervisor"];
        let config = ProcessDriverConfig {
            data_dir: self.get_data_dir(),
            program: std::env::current_exe().unwrap(),
            leading_arguments: arguments.map(Into::into).into(),
            is_restore_lazy: true,
        };
        let mode = if IS_LAZY { RestoreMode::Lazy } else { RestoreMode::Eager };
        Arc::new(open_qemu_driver(config, get_settings(), Some(mode)).await.unwrap())
    }

    fn get_data_dir(&self) -> std::path::PathBuf {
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
