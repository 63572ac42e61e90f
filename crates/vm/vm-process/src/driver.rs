//! Creating, adopting and destroying VM processes.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryFutureExt;
use parking_lot::Mutex;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use sandplane_lifecycle::{
    DestroyPermit, Handover, Instant, KeptSnapshot, LeasePeriod, VmKey, VmPlatform, VmSize,
};
use sandplane_page_store::{DriverInstance, validate_geometry};
use sandplane_runtime_tokio::{read_boot_clock, run_blocking};
use sandplane_vm::{AgentKey, Vm, VmDriver, VmError, VmLookup, VmSpec, describe_failure};

use crate::agents::{AgentScope, append_agent, find_agent_scope};
use crate::connection::{Connection, Endpoint};
use crate::directory::{VmDirectory, list_vm_directories};
use crate::identity::{Service, VmName};
use crate::key_lock::{KeyGuard, KeyLocks};
use crate::process::{Process, ProcessRecord, scan_vm_processes};
use crate::shared_page::{LeasePage, SharedPage};
use crate::wire::{Command, PLATFORM_VARIABLE};

const REMOVAL_RETRY_DELAY: Duration = Duration::from_secs(5);

/// A [`ProcessDriverConfig::program`] that stays the running executable when its file is replaced.
pub const OWN_EXECUTABLE: &str = "/proc/self/exe";

/// Settings of a [`ProcessDriver`].
#[derive(Clone, Debug)]
pub struct ProcessDriverConfig {
    /// The host's data directory. VM files are in its subdirectory `vms`.
    pub data_dir: PathBuf,
    /// Absolute path of a program that calls [`run_vm_process`](crate::run_vm_process).
    pub program: PathBuf,
    /// The program's first arguments. The driver appends `data_dir` and the VM's name.
    pub leading_arguments: Vec<OsString>,
    /// Whether a new VM can run while pages are missing.
    pub is_restore_lazy: bool,
}

/// Runs each VM as a process that outlives the agent. Dropping the driver leaves the VMs running.
pub struct ProcessDriver {
    host: Arc<Host>,
}

struct Host {
    config: ProcessDriverConfig,
    scope: AgentScope,
    instance: DriverInstance,
    lease: Arc<LeasePage>,
    locks: Arc<KeyLocks>,
    /// Every VM process that this instance has seen and not destroyed, including ended ones.
    vms: Mutex<BTreeMap<VmKey, Connection>>,
    /// The VMs that a scan of the process table has not found. A scan can outlast its caller's
    /// timeout, so the next call must not need another.
    absent_vms: Mutex<BTreeSet<VmKey>>,
}

impl ProcessDriver {
    /// Starts a driver instance and finds the VM processes of `config.data_dir`.
    ///
    /// Each VM takes several descriptors, so this raises the process's soft limit to its hard limit.
    pub async fn open(mut config: ProcessDriverConfig) -> Result<Self, VmError> {
        let action = format!("open the VM driver in {}", config.data_dir.display());
        let open = move || {
            let maximum = getrlimit(Resource::Nofile).maximum;
            setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
            config.data_dir = std::path::absolute(&config.data_dir)?;
            let host = Host {
                scope: AgentScope::read(&config.data_dir)?,
                config,
                // No VM survives a reboot, so the boot clock orders all instances that can meet.
                instance: DriverInstance(read_boot_clock().as_nanos()),
                lease: Arc::new(LeasePage::new(SharedPage::create()?)),
                locks: Arc::default(),
                vms: Mutex::default(),
                absent_vms: Mutex::default(),
            };
            host.adopt_all_vms()?;
            Ok(Self { host: Arc::new(host) })
        };
        run_blocking(open).await.map_err(describe_failure(action))
    }

    /// Runs `job` on the blocking pool, where it completes even if the caller is cancelled.
    async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Host) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let host = self.host.clone();
        run_blocking(move || job(&host)).await
    }

    async fn end_vm(&self, key: &VmKey) -> io::Result<bool> {
        let guard = self.host.locks.lock(key).await;
        let (vm, guard) = self.run_job(|host| Ok((host.find_process(&guard)?, guard))).await?;
        if let Some(vm) = &vm {
            vm.endpoint.process.kill()?;
            vm.wait_for_exit().await;
        }
        let weak_host = Arc::downgrade(&self.host);
        self.run_job(move |host| {
            // An unreadable record is no evidence, and must not prevent the removal.
            let is_exit_verified =
                vm.is_some() || matches!(host.find_vm(&guard), Ok(VmLookup::Exited));
            if let Err(error) = host.get_directory(&guard).remove() {
                tracing::warn!(vm = %guard.key, %error, "cannot remove a destroyed VM's files; retrying");
                tokio::spawn(retry_removal(weak_host, guard.key.clone()));
            }
            host.vms.lock().remove(&guard.key);
            host.absent_vms.lock().remove(&guard.key);
            Ok(is_exit_verified)
        })
        .await
    }

    /// Returns whether no process listens on the control socket of VM `key`. Unlike `/proc`, the
    /// socket cannot be hidden.
    async fn is_socket_closed(&self, key: &VmKey) -> io::Result<bool> {
        let name =
            VmName { host: self.host.scope.tag.clone(), key: key.clone(), size: VmSize::DEFAULT };
        let address = name.get_socket_address(Service::Control)?;
        let result = tokio::net::UnixStream::connect_addr(&address).await;
        Ok(result.is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused))
    }
}

/// Removes the files of a destroyed VM once its file system accepts that.
async fn retry_removal(host: Weak<Host>, key: VmKey) {
    loop {
        tokio::time::sleep(REMOVAL_RETRY_DELAY).await;
        let Some(host) = host.upgrade() else { return };
        let guard = host.locks.lock(&key).await;
        let remove = move || match host.get_vm(&guard) {
            Some(_new_vm) => Ok(()),
            None => host.get_directory(&guard).remove(),
        };
        if run_blocking(remove).await.is_ok() {
            return;
        }
    }
}

impl Host {
    fn get_directory(&self, guard: &KeyGuard) -> VmDirectory {
        VmDirectory::new(&self.config.data_dir, &guard.key)
    }

    fn get_vm(&self, guard: &KeyGuard) -> Option<Connection> {
        self.vms.lock().get(&guard.key).cloned()
    }

    fn get_live_vm(&self, guard: &KeyGuard) -> Option<Connection> {
        self.get_vm(guard).filter(|vm| !vm.endpoint.process.has_exited())
    }

    fn adopt_all_vms(&self) -> io::Result<()> {
        for (pid, name) in scan_vm_processes(&self.scope.tag)? {
            // The holder of a key's lock is already creating, adopting or destroying that VM.
            if let Some(guard) = self.locks.try_lock(&name.key) {
                self.adopt_vm(&guard, pid, name)?;
            }
        }
        Ok(())
    }

    fn adopt_vm(&self, guard: &KeyGuard, pid: Pid, name: VmName) -> io::Result<()> {
        if self.get_live_vm(guard).is_none()
            && let Some(process) = Process::open_vm(pid, &name)?
            && let Err(error) = self.record_process(guard, &self.add_vm(name, process, None))
        {
            // A full disk must not prevent the adoption.
            tracing::warn!(vm = %guard.key, %error, "cannot record an adopted VM's process");
        }
        Ok(())
    }

    fn add_vm(
        &self,
        name: VmName,
        process: Process,
        stream: Option<tokio::net::UnixStream>,
    ) -> Connection {
        let key = name.key.clone();
        let vm = Connection::start(
            Endpoint { name, process },
            stream,
            self.instance,
            self.lease.clone(),
        );
        self.vms.lock().insert(key, vm.clone());
        vm
    }

    fn record_process(&self, guard: &KeyGuard, vm: &Connection) -> io::Result<()> {
        match ProcessRecord::describe(&vm.endpoint.process, &self.scope.pids)? {
            Some(record) => self.get_directory(guard).write_record(&record),
            None => Ok(()),
        }
    }

    /// Returns the VM's process, and searches the process table if this instance knows none.
    fn find_process(&self, guard: &KeyGuard) -> io::Result<Option<Connection>> {
        if self.get_vm(guard).is_none() && !self.absent_vms.lock().contains(&guard.key) {
            #[cfg(test)]
            tests::SCAN_COUNT.fetch_add(1, std::sync::atomic::Ordering::SeqCst);
            let recorded = self.get_directory(guard).find_recorded_vm(&self.scope.pids);
            for (pid, name) in scan_vm_processes(&self.scope.tag)?.into_iter().chain(recorded) {
                if name.key == guard.key && name.host == self.scope.tag {
                    self.adopt_vm(guard, pid, name)?;
                }
            }
            if self.get_vm(guard).is_none() {
                self.absent_vms.lock().insert(guard.key.clone());
            }
        }
        Ok(self.get_vm(guard))
    }

    fn find_vm(&self, guard: &KeyGuard) -> io::Result<VmLookup> {
        let mut record = None;
        if self.get_vm(guard).is_none() {
            record = self.get_directory(guard).read_record()?;
            if record.is_none() {
                return Ok(VmLookup::Unknown);
            }
        }
        // This fails for a process that is starting, which a scan would miss.
        let has_ended = record.map_or(Ok(false), |record| record.has_ended(&self.scope.pids))?;
        // An old record can describe an earlier process of a VM that is alive.
        Ok(match self.find_process(guard)? {
            Some(vm) if vm.endpoint.process.has_exited() => VmLookup::Exited,
            Some(vm) => VmLookup::Alive(Arc::new(vm)),
            None if has_ended => VmLookup::Exited,
            None => VmLookup::Unknown,
        })
    }

    fn spawn_vm(
        &self,
        guard: &KeyGuard,
        name: VmName,
        platform: Option<&VmPlatform>,
    ) -> io::Result<Connection> {
        let directory = self.get_directory(guard);
        directory.remove()?;
        directory.create()?;
        // The VM's standard input is its first control connection.
        let (stream, vm_stream) = UnixStream::pair()?;
        stream.set_nonblocking(true)?;
        let stream = tokio::net::UnixStream::from_std(stream)?;
        let program = &self.config.program;
        let own_name = std::env::args_os().next().filter(|_| program == Path::new(OWN_EXECUTABLE));
        let mut child = std::process::Command::new(program)
            .arg0(own_name.unwrap_or_else(|| program.into()))
            .args(&self.config.leading_arguments)
            .arg(&self.config.data_dir)
            .arg(name.to_string())
            .env_clear()
            .envs([crate::wire::AGENT_REVISION])
            .envs(platform.map(|platform| (PLATFORM_VARIABLE, platform.as_str())))
            // The allocator's huge pages would add megabytes to each of a host's VM processes.
            .env("MIMALLOC_ALLOW_THP", "0")
            .current_dir("/")
            .stdin(OwnedFd::from(vm_stream))
            .stdout(Stdio::null())
            .stderr(directory.create_error_log()?)
            .spawn()
            .map_err(|error| io::Error::other(format!("{}: {error}", program.display())))?;
        let process = match Process::open(Pid::from_child(&child)) {
            Ok(process) => process,
            Err(error) => return child.kill().and_then(|()| child.wait()).and(Err(error)),
        };
        let vm = self.add_vm(name, process, Some(stream));
        self.record_process(guard, &vm)?;
        Ok(vm)
    }
}

#[async_trait]
impl VmDriver for ProcessDriver {
    async fn list_vms(&self) -> Result<Vec<VmKey>, VmError> {
        let list = |host: &Host| {
            host.adopt_all_vms()?;
            let mut keys = BTreeSet::from_iter(list_vm_directories(&host.config.data_dir)?);
            keys.extend(host.vms.lock().keys().cloned());
            Ok(keys.into_iter().collect())
        };
        self.run_job(list).await.map_err(describe_failure("list VMs"))
    }

    async fn find_vm(&self, key: &VmKey) -> Result<VmLookup, VmError> {
        let guard = self.host.locks.lock(key).await;
        let lookup = self.run_job(move |host| host.find_vm(&guard)).await;
        lookup.map_err(describe_failure(format!("find VM {key}")))
    }

    async fn create_vm(&self, key: &VmKey, spec: VmSpec) -> Result<Arc<dyn Vm>, VmError> {
        let VmSpec { size, platform, network_policy } = spec;
        let name = VmName { host: self.host.scope.tag.clone(), key: key.clone(), size };
        validate_geometry(name.geometry())?;
        let guard = self.host.locks.lock(key).await;
        let create = move |host: &Host| match host.get_live_vm(&guard) {
            Some(vm) => host.record_process(&guard, &vm).map(|()| (vm, false)),
            None => host.spawn_vm(&guard, name, platform.as_ref()).map(|vm| (vm, true)),
        };
        let (mut vm, is_new_process) =
            self.run_job(create).await.map_err(describe_failure(format!("create VM {key}")))?;
        let result = match is_new_process {
            // The reply shows that the process has started.
            true => {
                vm.submit(Command::SetNetworkPolicy(network_policy), Bytes::new()).await.map(drop)
            }
            false => {
                vm.submit(Command::Reset(size), Bytes::new())
                    .and_then(|_| vm.set_network_policy(network_policy))
                    .await
            }
        };
        if let Err(VmError::Exited) = result
            && let Some(reason) = self.read_exit_reason(key).await
        {
            return Err(VmError::from_io(format_args!("create VM {key}"), reason));
        }
        result?;
        vm.has_pager = self.host.config.is_restore_lazy;
        Ok(Arc::new(vm))
    }

    async fn destroy_vm(&self, permit: &DestroyPermit) -> Result<bool, VmError> {
        let key = permit.key();
        self.end_vm(key).await.map_err(describe_failure(format!("destroy VM {key}")))
    }

    async fn read_exit_reason(&self, key: &VmKey) -> Option<String> {
        let directory = VmDirectory::new(&self.host.config.data_dir, key);
        if let Ok(Some(log)) = run_blocking(move || Ok(directory.read_error_log())).await {
            return Some(log);
        }
        let vm = self.host.vms.lock().get(key).cloned();
        let process = &vm.as_ref().filter(|vm| vm.endpoint.process.has_exited())?.endpoint.process;
        process.wait_for_exit().await;
        let signal = *process.terminating_signal.lock();
        signal.map(|signal| format!("the VM's process was killed by signal {signal}"))
    }

    async fn record_agent(&self, agent: &AgentKey) -> Result<(), VmError> {
        let agent = agent.clone();
        let append = |host: &Host| append_agent(&host.config.data_dir, agent, host.scope.clone());
        self.run_job(append).await.map_err(describe_failure("record the agent"))
    }

    async fn verify_exit(&self, key: &VmKey, agent: &AgentKey) -> bool {
        let (agent, current) = (agent.clone(), &self.host.scope);
        match self.run_job(move |host| find_agent_scope(&host.config.data_dir, &agent)).await {
            Ok(Some(scope)) if scope == *current => {
                self.is_socket_closed(key).await.unwrap_or(false)
            }
            _ => false,
        }
    }

    async fn has_rebooted_since(&self, key: &VmKey, agent: Option<&AgentKey>) -> bool {
        let (guard, agent) = (self.host.locks.lock(key).await, agent.cloned());
        let read_records = move |host: &Host| {
            let (current, data_dir) = (&host.scope.pids, &host.config.data_dir);
            let record = host.get_directory(&guard).read_record().ok().flatten();
            let scope = agent.and_then(|agent| find_agent_scope(data_dir, &agent).ok()?);
            Ok(record.is_some_and(|record| record.is_from_earlier_boot(current))
                || scope.is_some_and(|scope| scope.pids.is_earlier_boot_of(current)))
        };
        self.run_job(read_records).await.unwrap_or(false)
    }

    async fn write_stored_snapshot(
        &self,
        key: &VmKey,
        snapshot: KeptSnapshot,
    ) -> Result<(), VmError> {
        let guard = self.host.locks.lock(key).await;
        let write = move |host: &Host| host.get_directory(&guard).write_stored_snapshot(&snapshot);
        self.run_job(write).await.map_err(describe_failure(format!("keep a snapshot of VM {key}")))
    }

    async fn read_stored_snapshot(&self, key: &VmKey) -> Option<KeptSnapshot> {
        let directory = VmDirectory::new(&self.host.config.data_dir, key);
        run_blocking(move || directory.read_stored_snapshot()).await.ok()?
    }

    async fn write_handover(&self, key: &VmKey, handover: Handover) -> Result<(), VmError> {
        let guard = self.host.locks.lock(key).await;
        let write = move |host: &Host| host.get_directory(&guard).write_handover(&handover);
        self.run_job(write)
            .await
            .map_err(describe_failure(format!("keep the handover of VM {key}")))
    }

    async fn read_handover(&self, key: &VmKey) -> Result<Option<Handover>, VmError> {
        let directory = VmDirectory::new(&self.host.config.data_dir, key);
        let result = run_blocking(move || directory.read_handover()).await;
        result.map_err(describe_failure(format!("read the handover of VM {key}")))
    }

    async fn write_base_manifest(&self, key: &VmKey, data: Bytes) -> Result<(), VmError> {
        let guard = self.host.locks.lock(key).await;
        let write = move |host: &Host| host.get_directory(&guard).write_base_manifest(&data);
        self.run_job(write).await.map_err(describe_failure(format!("keep a manifest of VM {key}")))
    }

    async fn read_base_manifest(&self, key: &VmKey) -> Option<Bytes> {
        let directory = VmDirectory::new(&self.host.config.data_dir, key);
        run_blocking(move || directory.read_base_manifest()).await.ok().map(Bytes::from)
    }

    fn set_lease(&self, period: LeasePeriod, deadline: Instant) {
        self.host.lease.set_lease(period, deadline);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    use super::*;
    use crate::identity::parse_key;

    /// Number of scans for a single VM.
    pub(super) static SCAN_COUNT: AtomicU64 = AtomicU64::new(0);

    #[tokio::test]
    async fn repeated_lookups_and_a_destroy_scan_the_process_table_once() {
        let data_dir = tempfile::TempDir::new().unwrap();
        let config = ProcessDriverConfig {
            data_dir: data_dir.path().to_owned(),
            program: PathBuf::new(),
            leading_arguments: Vec::new(),
            is_restore_lazy: true,
        };
        let (driver, key) =
            (ProcessDriver::open(config).await.unwrap(), parse_key("c", "s", "1").unwrap());
        let (scope, pid) = (driver.host.scope.pids.clone(), rustix::process::getpid().as_raw_pid());
        let record = ProcessRecord::V1 { scope, pid, start_time: 0 };
        VmDirectory::new(data_dir.path(), &key).write_record(&record).unwrap();
        for _ in 0..2 {
            assert!(matches!(driver.find_vm(&key).await, Ok(VmLookup::Exited)));
        }
        assert!(driver.end_vm(&key).await.unwrap());
        assert_eq!(SCAN_COUNT.load(SeqCst), 1);
    }
}
