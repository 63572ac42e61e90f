//! The running cluster.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::PathBuf;
use std::process::{Child, ExitStatus};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rustix::process::Signal;
use sandplane_client::Client;
use sandplane_runtime::Runtime;
use sandplane_runtime_tokio::{DirectoryLock, create_runtime, lock_directory};
use sandplane_vm_process::terminate_all_vms;

use crate::description::FILE_NAME;
use crate::error::describe_io_error;
use crate::layout::{
    PortReservation, accepts_empty_store, has_used_external_store, reserve_ports,
    write_configuration,
};
use crate::node::{send_signal, spawn_node};
use crate::processes::find_pids;
use crate::readiness::check_external_store;
use crate::region::write_router_configuration;
use crate::{ClusterDescription, ClusterError, ClusterOptions, NodeDescription};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A cluster of child processes. Dropping it kills the nodes, and their VMs unless
/// [`ClusterOptions::keeps_vms`] is set. It keeps its files.
///
/// The kernel kills a node when the thread that started it ends, so that a killed launcher leaves
/// no nodes behind. Call [`Self::start`] and [`Self::restart_node`] from a thread that outlives
/// the cluster, such as a worker or the `block_on` thread of the tokio runtime.
pub struct LocalCluster {
    pub(crate) runtime: Runtime,
    client: Client,
    data_dir: PathBuf,
    keeps_vms: bool,
    description: Mutex<ClusterDescription>,
    /// The processes that have not been reaped, by node id. Their pids cannot have been reused.
    children: Mutex<BTreeMap<String, Child>>,
    ports: Vec<PortReservation>,
    _lock: DirectoryLock,
}

impl LocalCluster {
    /// Starts every node, waits until all are ready, and writes `cluster.json`.
    pub async fn start(options: &ClusterOptions) -> Result<Self, ClusterError> {
        let invalid = |error: &dyn std::error::Error| ClusterError::Invalid(error.to_string());
        options.timeouts.validate().map_err(|error| invalid(&error))?;
        options.store_profile.validate().map_err(|error| invalid(&error))?;
        let lock = lock_directory(&options.data_dir)?;
        let data_dir = fs::canonicalize(&options.data_dir)?;
        remove_description(&data_dir)?;
        let ports = reserve_ports(options)?;
        let description = write_configuration(options, &data_dir, &ports)?;
        let runtime = create_runtime();
        let client = Client::new(runtime.clone(), description.create_client_config());
        let cluster = Self {
            runtime,
            client: client.map_err(|error| invalid(&error))?,
            data_dir,
            keeps_vms: options.keeps_vms,
            description: Mutex::new(description.clone()),
            children: Mutex::default(),
            ports,
            _lock: lock,
        };
        if options.external_store.is_some() {
            check_external_store(&description.read_s3_config()?).await?;
        }
        let nodes: Vec<_> = description.list_nodes().collect();
        for node in &nodes {
            cluster.spawn_child(node)?;
        }
        // A host can need the store to become ready.
        let is_host =
            |node: &NodeDescription| description.hosts.iter().any(|host| host.id == node.id);
        let (hosts, other_nodes): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|node| is_host(node));
        cluster.wait_for_nodes(&other_nodes).await?;
        let accepts_empty_store = accepts_empty_store(options, &cluster.data_dir)?;
        if accepts_empty_store || !has_used_external_store(&cluster.data_dir)? {
            cluster.adopt_store(accepts_empty_store).await.map_err(|error| invalid(&error))?;
        }
        cluster.wait_for_nodes(&hosts).await?;
        if !options.awaits_router {
            cluster.description.lock().write(&cluster.data_dir)?;
        }
        Ok(cluster)
    }

    /// Starts a router on `port`, or on any if that is 0, that begins with the coordinators `urls`.
    pub async fn start_router(&mut self, port: u16, urls: Vec<String>) -> Result<(), ClusterError> {
        let (port, program) = (PortReservation::new(port)?, self.get_node("1")?.argv.remove(0));
        let router = write_router_configuration(&program, &self.data_dir, &port, urls)?;
        self.ports.push(port);
        self.description.lock().router = Some(router.clone());
        self.spawn_child(&router)?;
        self.wait_for_nodes(&[&router]).await?;
        self.description.lock().write(&self.data_dir)
    }

    /// Continues in the configured store, if it has another port than before or has lost its contents.
    async fn adopt_store(
        &self,
        accepts_empty_store: bool,
    ) -> Result<(), sandplane_client::ClientError> {
        let Some(timeline) = self.client.get_cluster().await?.store_id else { return Ok(()) };
        let status = self.client.get_store_status().await?;
        let is_adopted = if status.has_marker == Some(false) {
            accepts_empty_store
        } else {
            status.is_address_changed
        };
        if is_adopted {
            self.client.abandon_timeline(timeline).await?;
        }
        Ok(())
    }

    /// Returns a client of all coordinators.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Returns the content of `cluster.json`.
    pub fn get_description(&self) -> ClusterDescription {
        self.description.lock().clone()
    }

    /// Returns the data directory of each host, also of those that only an earlier start had.
    pub fn list_host_directories(&self) -> io::Result<Vec<PathBuf>> {
        let mut directories = Vec::new();
        for entry in fs::read_dir(self.data_dir.join("nodes"))? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with("host-") {
                directories.push(entry.path().join("data"));
            }
        }
        Ok(directories)
    }

    /// Returns the node `id`.
    pub fn get_node(&self, id: &str) -> Result<NodeDescription, ClusterError> {
        self.description.lock().get_node(id).cloned()
    }

    /// Sends SIGKILL to a node and waits for its exit. A host's VMs keep running.
    pub async fn kill_node(&self, id: &str) -> Result<ExitStatus, ClusterError> {
        self.stop_node(id, Signal::KILL).await
    }

    /// Sends SIGTERM to a node and waits for its exit. A host's VMs keep running.
    pub async fn terminate_node(&self, id: &str) -> Result<ExitStatus, ClusterError> {
        self.stop_node(id, Signal::TERM).await
    }

    /// Sends SIGHUP to a node, which reloads its tokens and its certificate.
    pub fn reload_node(&self, id: &str) -> Result<(), ClusterError> {
        self.signal_node(id, Signal::HUP)
    }

    /// Sends SIGSTOP to a node.
    pub fn pause_node(&self, id: &str) -> Result<(), ClusterError> {
        self.signal_node(id, Signal::STOP)
    }

    /// Sends SIGCONT to a node.
    pub fn continue_node(&self, id: &str) -> Result<(), ClusterError> {
        self.signal_node(id, Signal::CONT)
    }

    /// Starts a node that has exited, on the same address. [`Self::wait_for_node`] waits until it
    /// is ready.
    pub fn restart_node(&self, id: &str) -> Result<(), ClusterError> {
        self.reap_node(id)?;
        if self.children.lock().contains_key(id) {
            return Err(ClusterError::Invalid(format!("node {id} is still running")));
        }
        self.spawn_child(&self.get_node(id)?)?;
        self.description.lock().write(&self.data_dir)
    }

    /// Kills the VM processes of a host and waits for their exit.
    pub async fn kill_vms(&self, host_id: &str) -> Result<(), ClusterError> {
        terminate_vms(&self.get_node(host_id)?).await
    }

    /// Reaps the nodes that have exited, and returns their ids and exit statuses.
    pub fn reap_exited_nodes(&self) -> Result<Vec<(String, ExitStatus)>, ClusterError> {
        let ids: Vec<_> = self.children.lock().keys().cloned().collect();
        let reap = |id: String| Ok(self.reap_node(&id)?.map(|status| (id, status)));
        ids.into_iter().filter_map(|id| reap(id).transpose()).collect()
    }

    pub(crate) fn reap_node(&self, id: &str) -> Result<Option<ExitStatus>, ClusterError> {
        let mut children = self.children.lock();
        let status = children.get_mut(id).map(Child::try_wait).transpose()?.flatten();
        if status.is_some() {
            children.remove(id);
        }
        Ok(status)
    }

    fn spawn_child(&self, node: &NodeDescription) -> Result<(), ClusterError> {
        let child = spawn_node(node)?;
        for described in self.description.lock().list_nodes_mut().filter(|it| it.id == node.id) {
            described.pid = child.id();
        }
        self.children.lock().insert(node.id.clone(), child);
        Ok(())
    }

    fn signal_node(&self, id: &str, signal: Signal) -> Result<(), ClusterError> {
        let children = self.children.lock();
        let child = children.get(id).ok_or_else(|| create_not_running_error(id))?;
        send_signal(child.id(), signal).map_err(describe_io_error("signal node", id))
    }

    async fn stop_node(&self, id: &str, signal: Signal) -> Result<ExitStatus, ClusterError> {
        self.signal_node(id, signal)?;
        while self.children.lock().contains_key(id) {
            match self.reap_node(id)? {
                Some(status) => return Ok(status),
                None => self.runtime.sleep(POLL_INTERVAL).await,
            }
        }
        Err(create_not_running_error(id))
    }

    /// Kills every node, and the VMs. Nodes are crash-safe, and SIGKILL also ends a stopped process.
    async fn kill_all_processes(&self) -> Vec<Result<(), ClusterError>> {
        let description = self.get_description();
        let mut results = vec![remove_description(&self.data_dir)];
        let mut children = std::mem::take(&mut *self.children.lock());
        results.extend(children.values_mut().map(|child| Ok(child.kill()?)));
        results.extend(children.values_mut().map(|child| Ok(child.wait().map(drop)?)));
        results.push(kill_restarted_nodes(&description).await);
        if !self.keeps_vms {
            results.extend(join_all(description.hosts.iter().map(terminate_vms)).await);
        }
        results
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // The caller's runtime cannot be blocked on, and may be shutting down.
        let kill_all = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let results = match runtime {
                Ok(runtime) => runtime.block_on(self.kill_all_processes()),
                Err(error) => vec![Err(error.into())],
            };
            for error in results.into_iter().filter_map(Result::err) {
                tracing::error!(%error, "cannot stop the cluster completely");
            }
        };
        std::thread::scope(|scope| drop(scope.spawn(kill_all)));
    }
}

/// Kills the nodes that the user restarted from their `argv`, which names this cluster's directory.
async fn kill_restarted_nodes(description: &ClusterDescription) -> Result<(), ClusterError> {
    let runtime = create_runtime();
    loop {
        let pids = find_pids(|argv| description.list_nodes().any(|node| node.argv == argv))?;
        if pids.is_empty() {
            return Ok(());
        }
        for pid in pids {
            match send_signal(pid, Signal::KILL) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    return Err(describe_io_error("kill process", pid)(error));
                }
                // Any other error means that the process has exited.
                _ => {}
            }
        }
        runtime.sleep(POLL_INTERVAL).await;
    }
}

async fn terminate_vms(host: &NodeDescription) -> Result<(), ClusterError> {
    let result = terminate_all_vms(&host.data_dir).await.map_err(io::Error::other);
    result.map_err(describe_io_error("kill the VMs of", &host.id))
}

fn remove_description(data_dir: &std::path::Path) -> Result<(), ClusterError> {
    let path = data_dir.join(FILE_NAME);
    match fs::remove_file(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(describe_io_error("remove", path.display())),
    }
}

fn create_not_running_error(id: &str) -> ClusterError {
    ClusterError::Invalid(format!("node {id} is not running"))
}
