//! The proxies between all nodes, and the partitions that they enforce.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use parking_lot::Mutex;
use sandplane_local_cluster::{ClusterError, PortReservation, ProxyFactory};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::proxy::Proxy;

/// The node id under which the load's clients take part in partitions.
pub(crate) const CLIENTS: &str = "clients";

/// What happens to bytes that meet a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PartitionMode {
    /// They arrive when the partition ends, even if their sender has closed the connection.
    Delay,
    /// They never arrive. The connection is silent until the partition ends, and then closes.
    Drop,
    /// Their connection closes at once.
    Reset,
}

/// Blocks the bytes from each of `senders` to each of `receivers`, in requests and in replies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Partition {
    pub(crate) senders: Vec<String>,
    pub(crate) receivers: Vec<String>,
    pub(crate) is_two_way: bool,
    pub(crate) mode: PartitionMode,
}

impl Partition {
    pub(crate) fn is_blocking(&self, sender: &str, receiver: &str) -> bool {
        let is_directed = |sender, receiver| {
            self.senders.iter().any(|id| id == sender)
                && self.receivers.iter().any(|id| id == receiver)
        };
        is_directed(sender, receiver) || (self.is_two_way && is_directed(receiver, sender))
    }
}

/// What every proxy watches.
#[derive(Debug, Default)]
pub(crate) struct NetworkState {
    pub(crate) partitions: Vec<Partition>,
    /// The proxies of these nodes refuse connections, as the nodes' own ports do.
    pub(crate) stopped_nodes: BTreeSet<String>,
    /// By node id. They identify the source of a connection to a host.
    pub(crate) coordinator_pids: BTreeMap<String, u32>,
}

impl NetworkState {
    pub(crate) fn find_mode(&self, sender: &str, receiver: &str) -> Option<PartitionMode> {
        let partitions = self.partitions.iter().filter(|it| it.is_blocking(sender, receiver));
        partitions.map(|partition| partition.mode).max()
    }
}

/// Dropping it closes every proxy and its connections.
#[derive(Debug, Default)]
pub(crate) struct Network {
    state: watch::Sender<NetworkState>,
    proxies: Mutex<JoinSet<()>>,
}

impl Network {
    pub(crate) fn update_state(&self, update: impl FnOnce(&mut NetworkState)) {
        self.state.send_modify(update);
    }

    pub(crate) fn add_partition(&self, partition: Partition) {
        self.update_state(|state| state.partitions.push(partition));
    }

    pub(crate) fn remove_partition(&self, partition: &Partition) {
        self.update_state(|state| {
            if let Some(index) = state.partitions.iter().position(|it| it == partition) {
                state.partitions.remove(index);
            }
        });
    }
}

impl ProxyFactory for Network {
    fn create_proxy(
        &self,
        source: Option<&str>,
        target: &str,
        address: SocketAddr,
    ) -> Result<SocketAddr, ClusterError> {
        let port = PortReservation::new(0)?;
        let proxy_address = port.address();
        let proxy = Proxy {
            port,
            source: source.map(str::to_owned),
            target: target.to_owned(),
            target_address: address,
            state: self.state.subscribe(),
        };
        self.proxies.lock().spawn(proxy.run());
        Ok(proxy_address)
    }
}

#[cfg(test)]
#[path = "network_tests.rs"]
mod tests;
