//! Faults as data, so that a list of them can be printed and shrunk.

use std::fmt;
use std::time::Duration;

use sandplane_runtime_sim::Bottleneck;
use sandplane_vm_sim::DiskLoss;

/// A machine of the cluster. Numbers start at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    /// A coordinator replica.
    Replica(usize),
    /// The replica that leads when the fault starts.
    Leader,
    /// The first or second of the other replicas when the fault starts.
    Follower(usize),
    /// A host.
    Host(usize),
    /// The machine of all clients.
    Clients,
}

impl Node {
    /// Returns the base URL of a replica or host.
    pub fn to_url(self) -> String {
        format!("http://{self}")
    }
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Replica(number) => write!(formatter, "replica-{number}"),
            Self::Leader => formatter.write_str("leader"),
            Self::Follower(number) => write!(formatter, "follower-{number}"),
            Self::Host(number) => write!(formatter, "host-{number}"),
            Self::Clients => formatter.write_str("clients"),
        }
    }
}

/// An event that opens a short window which random timing would rarely hit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    /// A VM was restored, and is not yet active.
    Restore,
    /// A VM applied a write, and has not acknowledged it.
    Write,
    /// A VM was captured, and its upload begins.
    Capture,
    /// A manifest was stored, and is not yet recorded.
    Manifest,
    /// A snapshot was recorded, which its host does not know yet.
    Record,
    /// A migration has captured its running source. It fires on both hosts.
    MigrationRound,
    /// A migration has captured its frozen source. It fires on both hosts.
    Handover,
    /// A VM is about to be destroyed, and a pin on its host is the only intact copy of a pack.
    DamagedPin,
}

/// What happens to a node's disk while the node is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// All files are removed.
    Emptied,
    /// All files return to their state this long before the fault's start.
    RolledBack(Duration),
}

/// What happens to selected messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageFault {
    /// Requests are lost.
    DropRequest,
    /// Responses are lost, so their requests take effect and are retried.
    DropResponse,
    /// Requests arrive this much later.
    DelayRequest(Duration),
    /// Responses arrive this much later.
    DelayResponse(Duration),
    /// Requests arrive again this much later.
    DuplicateRequest(Duration),
}

/// The stored objects among which a fault selects those that it damages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectClass {
    /// The packs of sessions.
    Packs,
    /// The packs of sessions. They stay damaged until [`crate::Cluster::repair_objects`].
    UnrepairedPacks,
    /// The manifests of sessions.
    Manifests,
    /// The packs and manifests of templates.
    Templates,
    /// The packs of templates. Each has one corrupt byte, which only a read of its frame finds.
    TemplateFrames,
    /// What each session's newest saved capture wrote. These are missing, as in a lagging bucket.
    NewestCaptures,
}

/// A fault's effect, which lasts for its duration unless it is instantaneous.
#[derive(Clone, Debug, PartialEq)]
pub enum FaultKind {
    /// Each message is lost with this probability.
    MessageLoss(f64),
    /// Each request is duplicated with this probability.
    MessageDuplication(f64),
    /// Each message is late with this probability.
    LateMessages(f64),
    /// Affects every message whose request path contains the text.
    Messages(String, MessageFault),
    /// Every message from or to the node takes this much longer.
    Latency(Node, Duration),
    /// Raft's messages to this replica take this much longer. Hosts and clients reach it as before.
    LaggingReplica(Node, Duration),
    /// Blocks all messages from `sources` to `destinations`.
    Partition {
        /// One side.
        sources: Vec<Node>,
        /// The other side.
        destinations: Vec<Node>,
        /// `false`: the opposite direction is blocked as well.
        is_one_way: bool,
    },
    /// Kills a replica or host agent, and restarts it at the end. A host's VMs keep running.
    Crash {
        /// The replica or host.
        node: Node,
        /// Whether the machine loses power, with its VMs and unsynced writes.
        is_power_loss: bool,
        /// Skipped on a replica while another has not caught up after its own disk fault.
        disk: Option<DiskFault>,
        /// What a host's surviving VMs lose with `disk`.
        vm_loss: DiskLoss,
    },
    /// Cuts a host's power, which an operator then confirms.
    ConfirmedHostLoss(usize),
    /// Shuts a replica down gracefully, and restarts it at the end.
    Shutdown(Node),
    /// Pauses a replica or host agent. A host's VMs keep running.
    Pause(Node),
    /// Pauses a host's agent and VMs. Its clock keeps running.
    Suspend(usize),
    /// Pauses a host's VMs. Its agent keeps running.
    StoppedVms(usize),
    /// Kills one of a host's VMs. Instantaneous.
    VmCrash(usize),
    /// Ends the open captures of a host's VMs, as broken control connections do. Instantaneous.
    EndedCaptures(usize),
    /// A host's disk loses each page of its VMs with this probability. Instantaneous.
    LostPages(usize, f64),
    /// A host's VM operations fail, and stall for up to 15 s, each with this probability.
    VmErrors(usize, f64),
    /// A node's syncs wait until the end, as does a host's creation of VMs.
    StalledSync(Node),
    /// A replica's syncs fail. What they covered stays readable, but may never become durable.
    FailedSync(Node),
    /// The leader's proposals to degrade a lease are delayed, or lost if they make a host suspect.
    StalledLeaseProposals,
    /// A replica or host cannot allocate disk space.
    FullDisk(Node),
    /// Each read of a host's files fails beyond their first sector.
    UnreadableDisk(Node),
    /// Moves a wall clock by this many seconds. Instantaneous.
    WallClockStep(Node, i64),
    /// Store requests fail with this probability, before or after they were accepted.
    StoreErrors(f64),
    /// Store reads are corrupt, and are truncated, each with this probability.
    DamagedReads(f64),
    /// Every ranged store read of a host returns the same wrong bytes.
    CorruptHostReads(usize),
    /// Each existing object of the class is missing, truncated or corrupt with this probability.
    DamagedObjects(ObjectClass, f64),
    /// An operator has every saved snapshot verified, and waits for the results until the end.
    Verification,
    /// An operator tries to drain a host, and to undrain it at the end.
    Drain(usize),
    /// Limits the store to this many reads and writes per second on each prefix.
    StoreThrottling(u32),
    /// Limits the store to this many bytes per second in each direction.
    StoreCongestion(u64),
    /// Every host is behind such a link of its own.
    SlowHostLinks(Bottleneck),
    /// Every store request stalls and then fails.
    StoreOutage,
    /// A store outage for these nodes only.
    StorePartition(Vec<Node>),
    /// These nodes restart with the endpoint of another store, and at the end with the right one.
    /// If they include most replicas, the fault waits until the cluster is bound to its store.
    WrongStore(Vec<Node>),
    /// The other store of [`Self::WrongStore`] gets a copy of every object.
    CopiedBucket,
    /// An operator seals the timeline, and at the end opens the next.
    SealedTimeline,
    /// This share of the conditional PUTs gets 409.
    CreateConflicts(f64),
    /// This share of the conditional PUTs is processed, but gets no reply.
    LostCreateReplies(f64),
}

impl FaultKind {
    /// Returns the name under which the fault is counted in a run's coverage.
    pub fn get_coverage_name(&self) -> &'static str {
        match self {
            Self::MessageLoss(_) => "fault_message_loss",
            Self::MessageDuplication(_) => "fault_message_duplication",
            Self::LateMessages(_) => "fault_late_messages",
            Self::Messages(..) => "fault_selected_messages",
            Self::Partition { is_one_way: true, .. } => "fault_one_way_partition",
            Self::Partition { .. } => "fault_partition",
            Self::Crash { is_power_loss: true, .. } => "fault_power_loss",
            Self::Crash { .. } => "fault_crash",
            Self::ConfirmedHostLoss(_) => "fault_confirmed_host_loss",
            Self::Shutdown(_) => "fault_shutdown",
            Self::Pause(_) => "fault_pause",
            Self::Suspend(_) => "fault_suspend",
            Self::StoppedVms(_) => "fault_stopped_vms",
            Self::VmCrash(_) => "fault_vm_crash",
            Self::EndedCaptures(_) => "fault_ended_captures",
            Self::LostPages(..) => "fault_lost_pages",
            Self::VmErrors(..) => "fault_vm_errors",
            Self::StalledSync(_) => "fault_stalled_sync",
            Self::FailedSync(_) => "fault_failed_sync",
            Self::StalledLeaseProposals => "fault_stalled_lease_proposals",
            Self::FullDisk(_) => "fault_full_disk",
            Self::UnreadableDisk(_) => "fault_unreadable_disk",
            Self::WallClockStep(..) => "fault_wall_clock_step",
            Self::StoreErrors(_) => "fault_store_errors",
            Self::DamagedReads(_) => "fault_damaged_reads",
            Self::Latency(..) => "fault_latency",
            Self::LaggingReplica(..) => "fault_lagging_replica",
            Self::CorruptHostReads(_) => "fault_corrupt_host_reads",
            Self::DamagedObjects(..) => "fault_damaged_objects",
            Self::Verification => "fault_verification",
            Self::Drain(_) => "fault_drain",
            Self::StoreThrottling(_) => "fault_store_throttling",
            Self::StoreCongestion(_) => "fault_store_congestion",
            Self::SlowHostLinks(_) => "fault_slow_host_links",
            Self::StoreOutage => "fault_store_outage",
            Self::StorePartition(_) => "fault_store_partition",
            Self::CopiedBucket => "fault_copied_bucket",
            Self::SealedTimeline => "fault_sealed_timeline",
            Self::CreateConflicts(_) => "fault_create_conflicts",
            Self::LostCreateReplies(_) => "fault_lost_create_replies",
            Self::WrongStore(_) => "fault_wrong_store",
        }
    }

    /// Returns the fault's parameters, with counts in place of long lists of nodes.
    pub(crate) fn describe(&self) -> String {
        let describe_nodes = |nodes: &[Node]| match nodes {
            [first, _, _, _, _, _, _, _, ..] => format!("{first} and {} others", nodes.len() - 1),
            _ => nodes.iter().map(Node::to_string).collect::<Vec<_>>().join(", "),
        };
        let details = match self {
            Self::Partition { sources, destinations, is_one_way } => {
                // A role can resolve to a node of the other side, which still reaches itself.
                let others = destinations.iter().filter(|node| !sources.contains(node)).copied();
                let direction = if *is_one_way { "to" } else { "from" };
                let others = describe_nodes(&Vec::from_iter(others));
                format!("{} {direction} {others}", describe_nodes(sources))
            }
            Self::StorePartition(nodes) | Self::WrongStore(nodes) => describe_nodes(nodes),
            Self::MessageLoss(share)
            | Self::MessageDuplication(share)
            | Self::LateMessages(share)
            | Self::StoreErrors(share)
            | Self::DamagedReads(share)
            | Self::CreateConflicts(share)
            | Self::LostCreateReplies(share) => format!("{:.1}%", share * 100.0),
            Self::LostPages(number, share) | Self::VmErrors(number, share) => {
                format!("{}, {:.1}%", Node::Host(*number), share * 100.0)
            }
            Self::DamagedObjects(class, share) => format!("{class:?}, {:.1}%", share * 100.0),
            Self::Messages(path, fault) => match fault {
                MessageFault::DropRequest => format!("{path}, requests lost"),
                MessageFault::DropResponse => format!("{path}, responses lost"),
                MessageFault::DelayRequest(delay) => format!("{path}, requests {delay:.1?} late"),
                MessageFault::DelayResponse(delay) => format!("{path}, responses {delay:.1?} late"),
                MessageFault::DuplicateRequest(delay) => {
                    format!("{path}, requests repeated after {delay:.1?}")
                }
            },
            Self::Latency(node, delay) | Self::LaggingReplica(node, delay) => {
                format!("{node}, {delay:.1?}")
            }
            Self::WallClockStep(node, seconds) => format!("{node}, {seconds:+} s"),
            Self::Crash { node, disk: Some(DiskFault::Emptied), .. } => {
                format!("{node}, disk erased")
            }
            Self::Crash { node, disk: Some(DiskFault::RolledBack(age)), .. } => {
                format!("{node}, disk rolled back by {age:.1?}")
            }
            Self::StoreThrottling(rate) => format!("{rate} requests/s for each prefix"),
            Self::StoreCongestion(bandwidth)
            | Self::SlowHostLinks(Bottleneck { bandwidth, .. }) => {
                format!("{bandwidth} bytes/s")
            }
            _ => {
                let mut kind = self.clone();
                let node = kind.list_nodes_mut().pop().copied();
                describe_nodes(node.or(kind.find_host().map(Node::Host)).as_slice())
            }
        };
        let name = self.get_coverage_name().trim_start_matches("fault_").replace('_', " ");
        if details.is_empty() { name } else { format!("{name}: {details}") }
    }

    /// Returns every [`Node`] that the fault names.
    pub(crate) fn list_nodes_mut(&mut self) -> Vec<&mut Node> {
        match self {
            Self::Partition { sources, destinations, .. } => {
                sources.iter_mut().chain(destinations).collect()
            }
            Self::StorePartition(nodes) | Self::WrongStore(nodes) => nodes.iter_mut().collect(),
            Self::Crash { node, .. }
            | Self::Shutdown(node)
            | Self::Latency(node, _)
            | Self::LaggingReplica(node, _)
            | Self::Pause(node)
            | Self::StalledSync(node)
            | Self::FailedSync(node)
            | Self::FullDisk(node)
            | Self::UnreadableDisk(node)
            | Self::WallClockStep(node, _) => vec![node],
            _ => Vec::new(),
        }
    }

    /// Returns the host that the fault names first.
    pub(crate) fn find_host(&mut self) -> Option<usize> {
        match *self {
            Self::ConfirmedHostLoss(number)
            | Self::Suspend(number)
            | Self::StoppedVms(number)
            | Self::CorruptHostReads(number)
            | Self::Drain(number)
            | Self::VmCrash(number)
            | Self::EndedCaptures(number)
            | Self::LostPages(number, _)
            | Self::VmErrors(number, _) => Some(number),
            _ => match self.list_nodes_mut().first() {
                Some(Node::Host(number)) => Some(*number),
                _ => None,
            },
        }
    }

    /// Returns the node that is down during the fault.
    pub(crate) fn get_stopped_node(&self) -> Option<Node> {
        match *self {
            Self::Crash { node, .. } | Self::Shutdown(node) => Some(node),
            Self::ConfirmedHostLoss(number) => Some(Node::Host(number)),
            _ => None,
        }
    }
}

/// One fault of a run.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    /// Time from the start of the fault phase.
    pub start: Duration,
    /// Delays the fault until the next such event: on the host that it names first, or else on any.
    pub trigger: Option<Trigger>,
    /// How long it lasts, unless the fault phase ends earlier.
    pub duration: Duration,
    /// Its effect.
    pub kind: FaultKind,
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "at {:.3} s", self.start.as_secs_f64())?;
        if let Some(trigger) = self.trigger {
            write!(formatter, " on the next {trigger:?}")?;
        }
        write!(formatter, " for {:.3} s: {:?}", self.duration.as_secs_f64(), self.kind)
    }
}
