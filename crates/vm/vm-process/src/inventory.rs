//! Access to a host's VM processes from outside its agent.

use std::io;
use std::path::Path;

use rustix::process::{Pid, Signal};
use sandplane_lifecycle::VmKey;
use sandplane_runtime_tokio::run_blocking;
use sandplane_vm::{VmError, describe_failure};

use crate::directory::{VmDirectory, list_vm_directories};
use crate::identity::HostTag;
use crate::process::{PidScope, Process, scan_vm_processes};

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

/// Fails if `data_dir` has the files of a live VM that its agent cannot adopt, because the directory
/// was moved or copied, or the user has changed. That agent would report the VM as absent.
pub async fn require_adoptable_vms(data_dir: &Path) -> Result<(), VmError> {
    let path = data_dir.to_owned();
    let check = move || {
        let (tag, scope) = (HostTag::new(&path)?, PidScope::read()?);
        for key in list_vm_directories(&path)? {
            let vm = VmDirectory::new(&path, &key).find_recorded_vm(&scope);
            if let Some((pid, _)) = vm.filter(|(_, name)| name.host != tag) {
                return Err(io::Error::other(format!(
                    "VM {key} is alive as process {pid}, which was started with another data \
                     directory path or by another user; start the agent as before and drain it first"
                )));
            }
        }
        Ok(())
    };
    let action = format!("adopt the VMs of {}", data_dir.display());
    run_blocking(check).await.map_err(describe_failure(action))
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
