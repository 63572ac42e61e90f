//! Faults of node processes and of their directories.

use std::io;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::slice;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use rustix::process::Signal;
use sandplane_local_cluster::NodeDescription;
use sandplane_runtime_tokio::run_blocking;
use sandplane_vm_process::find_vm_processes;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Injection;
use crate::checks::describe_exit;
use crate::directories::{erase_directory, has_image, restore_image, save_image};
use crate::silences::Disruption;
use crate::{Failure, FaultKind as Kind};

const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const START_TIMEOUT: Duration = Duration::from_secs(10);
const START_POLL_INTERVAL: Duration = Duration::from_millis(10);

type DirectoryChange = fn(&Path) -> io::Result<()>;

impl Injection<'_> {
    /// Stops `nodes` at once, changes their directories as the fault's kind says, and restarts them.
    pub(super) async fn kill_nodes(&self, nodes: &[NodeDescription]) -> Result<(), Failure> {
        let Some(guards) = self.lock_nodes(nodes).await else { return Ok(()) };
        let ids: Vec<_> = nodes.iter().map(|node| node.id.as_str()).collect();
        self.record_start(&ids.join(","));
        let end_time = self.get_end_time();
        let silences: Vec<_> = nodes.iter().map(|node| self.start_silence(node)).collect();
        try_join_all(nodes.iter().map(|node| self.stop_node(node))).await?;
        for node in nodes {
            self.damage_node(node).await?;
        }
        sleep_until(end_time).await;
        ids.iter().try_for_each(|id| self.injector.start_node(id))?;
        drop(guards);
        for (node, silence) in nodes.iter().zip(silences) {
            self.end_silence_after_start(node, silence).await;
        }
        Ok(())
    }

    /// A node without an image of its directory is first restarted to take one, and gets the
    /// fault's duration to move on from it.
    pub(super) async fn roll_back_node(&self, node: NodeDescription) -> Result<(), Failure> {
        if !has_image(&node.data_dir)
            && let Some(guards) = self.lock_nodes(slice::from_ref(&node)).await
        {
            let silence = self.start_silence(&node);
            self.stop_node(&node).await?;
            change_directory(&node, save_image).await?;
            self.injector.start_node(&node.id)?;
            let hold_lock = async {
                sleep_until(self.get_end_time()).await;
                drop(guards);
            };
            tokio::join!(hold_lock, self.end_silence_after_start(&node, silence));
        }
        self.kill_nodes(&[node]).await
    }

    /// While another replica has not caught up since it forgot, that one forgets again instead:
    /// two forgetful disks can lose a committed command.
    pub(super) async fn forget_replica_directory(
        &self,
        mut node: NodeDescription,
    ) -> Result<(), Failure> {
        let mut forgetful_replica = self.injector.forgetful_replica.lock().await;
        if let Some(previous) = forgetful_replica.take()
            && !self.injector.cluster.is_node_ready(&previous).await
        {
            node = previous;
        }
        *forgetful_replica = Some(node.clone());
        match self.fault.kind {
            Kind::RollBackCoordinator => self.roll_back_node(node).await,
            _ => self.kill_nodes(&[node]).await,
        }
    }

    /// Destroys a host for the rest of the round, unless another one is lost.
    pub(super) async fn lose_host(&self, host: NodeDescription) -> Result<(), Failure> {
        let Some(_guards) = self.lock_nodes(slice::from_ref(&host)).await else { return Ok(()) };
        if self.injector.lost_host.lock().get_or_insert(host.clone()).id != host.id {
            return Ok(());
        }
        self.record_start(&host.id);
        self.start_silence(&host);
        self.stop_node(&host).await?;
        self.damage_node(&host).await
    }

    pub(super) async fn pause_node(&self, node: &NodeDescription) -> Result<(), Failure> {
        let Some(_guards) = self.lock_nodes(slice::from_ref(node)).await else { return Ok(()) };
        let end_time = self.get_end_time();
        self.record_start(&node.id);
        let silence = self.start_silence(node);
        self.injector.cluster.pause_node(&node.id)?;
        sleep_until(end_time).await;
        self.end_silence(silence);
        Ok(self.injector.cluster.continue_node(&node.id)?)
    }

    /// Records what this fault of `node` does to heartbeats, from now until [`Self::end_silence`].
    pub(super) fn start_silence(&self, node: &NodeDescription) -> Option<usize> {
        let description = self.injector.cluster.get_description();
        let is_among = |nodes: &[NodeDescription]| nodes.iter().any(|it| it.id == node.id);
        let disruption = match self.fault.kind {
            _ if is_among(&description.hosts) => Disruption::HostSilent(node.id.clone()),
            _ if !is_among(&description.coordinators) => return None,
            // A replica keeps running for a while after SIGTERM.
            Kind::RestartNode
            | Kind::PartitionLeader
            | Kind::PartitionHost
            | Kind::PartitionTwoWay
            | Kind::PartitionOneWay => Disruption::QuorumUncertain,
            _ => Disruption::CoordinatorDown,
        };
        Some(self.injector.losses.lock().silences.start_disruption(disruption, Instant::now()))
    }

    pub(super) fn end_silence(&self, silence: Option<usize>) {
        if let Some(index) = silence {
            self.injector.losses.lock().silences.end_disruption(index, Instant::now());
        }
    }

    /// An agent is still down until its new process listens, which takes seconds on a busy machine.
    /// The settling check reports one that never does.
    async fn end_silence_after_start(&self, node: &NodeDescription, silence: Option<usize>) {
        if self.injector.cluster.get_description().hosts.iter().any(|host| host.id == node.id) {
            let deadline = Instant::now() + START_TIMEOUT;
            while TcpStream::connect(node.url.trim_start_matches("http://")).await.is_err()
                && !self.is_host_lost(node)
                && Instant::now() < deadline
            {
                sleep(START_POLL_INTERVAL).await;
            }
        }
        self.end_silence(silence);
    }

    /// Fails if the node had exited by itself, or does not exit cleanly after SIGTERM.
    async fn stop_node(&self, node: &NodeDescription) -> Result<(), Failure> {
        let cluster = &self.injector.cluster;
        self.injector.signalled_nodes.lock().insert(node.id.clone());
        let (status, signal) = match self.fault.kind {
            Kind::RestartNode => {
                (timeout(EXIT_TIMEOUT, cluster.terminate_node(&node.id)).await, Signal::TERM)
            }
            _ => (timeout(EXIT_TIMEOUT, cluster.kill_node(&node.id)).await, Signal::KILL),
        };
        let status = status.map_err(|_| {
            let message = format!("node {} still runs {EXIT_TIMEOUT:?} after {signal:?}", node.id);
            Failure::from_rule("node_not_stopped", message)
        })??;
        self.injector.signalled_nodes.lock().remove(&node.id);
        // SIGTERM has its default action until a starting node has installed its handler.
        if status.signal() != Some(signal.as_raw()) && !(signal == Signal::TERM && status.success())
        {
            return Err(describe_exit(node, status));
        }
        self.injector.network.update_state(|state| {
            state.stopped_nodes.insert(node.id.clone());
        });
        Ok(())
    }

    /// Does to the VMs and the directory of a stopped node what the fault's kind says.
    async fn damage_node(&self, node: &NodeDescription) -> Result<(), Failure> {
        let (kills_vms, change): (_, DirectoryChange) = match self.fault.kind {
            Kind::EraseCoordinator | Kind::EraseAgent => (false, erase_directory),
            Kind::EraseHost | Kind::LoseHost => (true, erase_directory),
            // Another rollback may have used the image while this one waited for the node.
            Kind::RollBackCoordinator | Kind::RollBackAgent | Kind::RollBackHost => {
                change_directory(node, save_image).await?;
                (self.fault.kind == Kind::RollBackHost, restore_image)
            }
            Kind::KillHost => (true, save_image),
            Kind::KillCoordinator | Kind::KillLeader | Kind::KillAgent => (false, save_image),
            _ => return Ok(()),
        };
        if kills_vms {
            for vm in find_vm_processes(&node.data_dir).await? {
                self.injector.losses.lock().add_killed_vm(&vm.key, &node.id);
            }
            self.injector.cluster.kill_vms(&node.id).await?;
        }
        if let Kind::EraseAgent
        | Kind::RollBackAgent
        | Kind::EraseHost
        | Kind::RollBackHost
        | Kind::LoseHost = self.fault.kind
        {
            self.injector.has_lost_evidence.store(true, Ordering::Relaxed);
        }
        Ok(change_directory(node, change).await?)
    }
}

async fn change_directory(node: &NodeDescription, change: DirectoryChange) -> io::Result<()> {
    let data_dir = node.data_dir.clone();
    run_blocking(move || change(&data_dir)).await
}
