//! What the present faults mean for the renewal of leases.

use std::collections::BTreeSet;

use sandplane_protocol::node::Register;
use sandplane_protocol::rpc::Rpc;

use crate::host_messages::HEARTBEAT_PATH;
use crate::monitor::Obstacle;
use crate::{Cluster, FaultKind, MessageFault, Node};

/// Returns the obstacles that the network has during a fault. Roles must be resolved to replicas.
pub(crate) fn list_network_obstacles(kind: &FaultKind) -> Vec<Obstacle> {
    match *kind {
        FaultKind::Messages(_, MessageFault::DuplicateRequest(_)) => Vec::new(),
        FaultKind::Messages(ref path, _) if HEARTBEAT_PATH.contains(path) => {
            vec![Obstacle::AllHostsCutOff]
        }
        FaultKind::Messages(ref path, fault) if path.starts_with("/raft/") => match fault {
            MessageFault::DelayRequest(delay) | MessageFault::DelayResponse(delay) => {
                vec![Obstacle::SlowReplicas(delay)]
            }
            _ => vec![Obstacle::ReplicaFault(Node::Leader)],
        },
        FaultKind::MessageLoss(_) | FaultKind::LateMessages(_) => vec![Obstacle::AllHostsCutOff],
        FaultKind::Latency(Node::Host(number), delay) => {
            vec![Obstacle::SlowHost(number, 2 * delay)]
        }
        FaultKind::StalledSync(node @ Node::Replica(_)) => vec![Obstacle::StalledDisk(node)],
        FaultKind::StalledSync(Node::Host(number))
        | FaultKind::VmErrors(number, _)
        | FaultKind::StoppedVms(number) => vec![Obstacle::SlowAgentStart(number)],
        FaultKind::Messages(ref path, _) if Register::PATH.contains(path) => {
            vec![Obstacle::DelayedRegistration]
        }
        FaultKind::SlowHostLinks(_) => vec![Obstacle::AllHostsCutOff],
        FaultKind::LaggingReplica(_, delay) => vec![Obstacle::SlowReplicas(delay)],
        FaultKind::Latency(Node::Replica(_), delay) => vec![Obstacle::SlowReplicas(2 * delay)],
        FaultKind::Partition { ref sources, ref destinations, .. } => {
            let has_replica =
                |nodes: &[Node]| nodes.iter().any(|it| matches!(it, Node::Replica(_)));
            let sides = [(sources, destinations), (destinations, sources)].into_iter();
            let nodes = sides.filter(|(_, peers)| has_replica(peers)).flat_map(|(nodes, _)| nodes);
            let find_obstacle = |&node: &Node| match node {
                Node::Host(number) => Some(Obstacle::HostCutOff(number)),
                Node::Replica(_) if has_replica(sources) && has_replica(destinations) => {
                    Some(Obstacle::ReplicaFault(node))
                }
                _ => None,
            };
            nodes.filter_map(find_obstacle).collect()
        }
        _ => Vec::new(),
    }
}

impl Cluster {
    /// Tells the monitor which replicas are stopped or paused, and whether a quorum can exist.
    pub(crate) fn observe_replicas(&self) {
        let (running, stopped): (Vec<_>, Vec<_>) =
            self.list_replicas().partition(|&node| self.is_running(node));
        let has_quorum = running.iter().any(|&leader| {
            let is_connected = |peer: &&Node| {
                let network = self.world().network();
                network.is_connected(self.get_machine(leader), self.get_machine(**peer))
            };
            2 * running.iter().filter(is_connected).count() > self.config().replica_count
        });
        let mut obstacles: BTreeSet<_> = stopped.into_iter().map(Obstacle::ReplicaFault).collect();
        obstacles.extend((!has_quorum).then_some(Obstacle::NoQuorum));
        self.monitor().leases.lock().replicas.set_obstacles(obstacles, self.world().now());
    }
}
