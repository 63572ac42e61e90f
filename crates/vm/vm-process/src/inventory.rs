//! Access to a host's VM processes from outside its agent.

use std::io;
use std::path::Path;

use rustix::process::{Pid, Signal};
use sandplane_lifecycle::VmKey;
use sandplane_runtime_tokio::run_blocking;
use sandplane_vm::VmError;

use crate::directory::VmDirectory;
use crate::driver::describe_failure;
use crate::identity::HostTag;
use crate::process::{Process, scan_vm_processes};

/// A reference to one VM's process, which a reuse of its pid cannot redirect.
pub struct VmProcess {
    /// The VM.
    pub key: VmKey,
    process: Process,
}

impl VmProcess {
    /// Returns the process's id.
    pub fn get_pid(&self) -> Pid {
        self.process.pid
    }

    /// Sends `signal`, which has no effect if the process has ended.
    pub fn send_signal(&self, signal: Signal) -> io::Result<()> {
        self.process.send_signal(signal)
    }
}

/// Returns the live VM processes of the host whose data directory is `data_dir`.
pub async fn find_vm_processes(data_dir: &Path) -> io::Result<Vec<VmProcess>> {
    let path = data_dir.to_owned();
    let mut vms = Vec::new();
    for (pid, name) in run_blocking(move || scan_vm_processes(&HostTag::new(&path)?)).await? {
        vms.extend(
            Process::open_vm(pid, &name)?.map(|process| VmProcess { key: name.key, process }),
        );
    }
    Ok(vms)
}

/// Kills every VM process of `data_dir`, waits for their exits and removes their memory and disk
/// files. Unsaved work is lost, and a later agent finds these VMs exited. Stop the agent first.
pub async fn terminate_all_vms(data_dir: &Path) -> Result<(), VmError> {
    let terminate = async {
        for VmProcess { key, process } in find_vm_processes(data_dir).await? {
            process.kill()?;
            process.wait_for_exit().await;
            let directory = VmDirectory::new(data_dir, &key);
            run_blocking(move || directory.remove_devices()).await?;
        }
        Ok(())
    };
    terminate
        .await
        .map_err(describe_failure(format!("terminate the VMs of {}", data_dir.display())))
}
