//! Applies a list of faults to a cluster.
//!
//! Faults overlap, so none is undone by itself: whenever one starts or ends, the conditions of the
//! whole world are derived again from those that are active.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future;
use futures::stream::FuturesUnordered;
use jiff::SignedDuration;
use rand::RngExt;
use rand::seq::IndexedRandom;
use sandplane_runtime::Task;
use sandplane_runtime_sim::{DiskImage, Message, MessageAction, StoreFaults};
use sandplane_testpoint::record_coverage;
use sandplane_throttle::ByteSize;
use sandplane_vm_sim::{DiskLoss, Faults};

use crate::host_messages::classify_message;
use crate::obstacles::list_network_obstacles;
use crate::{Cluster, DiskFault, Fault, FaultKind, MessageFault, Node, ObjectClass};

/// Time after the end of all faults in which an operator must be able to seal and open a timeline.
const BUCKET_MOVE_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_VM_STALL: Duration = Duration::from_secs(15);
const SECTOR_BYTES: usize = 512;
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// Probability that a failed or cancelled store write is applied later.
const LATE_WRITE_PROBABILITY: f64 = 0.5;

/// A copy of a node's own files and of its VMs' files.
type NodeImage = (DiskImage, sandplane_vm_sim::DiskImage);

/// Applies `faults` for `duration`, and then ends all of them and restarts every node.
///
/// `buggify` sites are active during this time, and failed or cancelled store writes can be applied
/// up to the network's `max_late_delay` later. It replaces the network's message filter.
pub async fn inject_faults(cluster: &Cluster, faults: &[Fault], duration: Duration) {
    let end_time = cluster.world().now().saturating_add(duration);
    let (active, damaged_keys, stale_replica, bucket_moves) = Default::default();
    let injector =
        Injector { cluster, end_time, active, damaged_keys, stale_replica, bucket_moves };
    cluster.monitor().begin_faults();
    if !faults.is_empty() {
        cluster.monitor().allow_lease_expiry();
    }
    injector.apply_conditions(LATE_WRITE_PROBABILITY);
    let runs: FuturesUnordered<_> =
        faults.iter().enumerate().map(|(index, fault)| injector.run_fault(index, fault)).collect();
    let end = cluster.world().sleep(duration);
    future::select(end, runs.chain(futures::stream::pending()).count()).await;

    cluster.record_event(None, format_args!("all faults end"));
    for kind in injector.active.take().into_values() {
        if let FaultKind::Shutdown(node) = kind {
            // The shutdown may be incomplete.
            cluster.kill_node(node);
        }
    }
    injector.apply_conditions(0.0);
    injector.damaged_keys.take().values().flatten().for_each(|key| cluster.repair_object(key));
    for node in cluster.list_servers() {
        cluster.start_node(node);
    }
    let bucket_moves = future::join_all(injector.bucket_moves.take());
    cluster.require_completion("a bucket move", BUCKET_MOVE_TIMEOUT, bucket_moves).await;
    cluster.monitor().end_faults();
}

struct Injector<'a> {
    cluster: &'a Cluster,
    /// The time at which all faults end.
    end_time: Duration,
    /// By index in the list, with roles resolved to replicas.
    active: RefCell<BTreeMap<usize, FaultKind>>,
    /// The objects that are repaired at the end of each active fault.
    damaged_keys: RefCell<BTreeMap<usize, Vec<String>>>,
    /// The last replica whose disk was emptied or rolled back.
    stale_replica: Cell<Option<Node>>,
    /// An operator finishes these also after the other faults have ended.
    bucket_moves: RefCell<Vec<Task<()>>>,
}

impl Injector<'_> {
    async fn run_fault(&self, index: usize, fault: &Fault) {
        let (cluster, world) = (self.cluster, self.cluster.world());
        let start = world.sleep(fault.start);
        let mut images = BTreeMap::new();
        if let FaultKind::Crash { node, disk: Some(DiskFault::RolledBack(age)), .. } = fault.kind {
            world.sleep(fault.start.saturating_sub(age)).await;
            // Any replica may be the leader at the start.
            images.extend(cluster.list_replicas().chain([node]).map(|it| (it, self.copy_disk(it))));
        }
        start.await;
        let mut kind = fault.kind.clone();
        if let Some(trigger) = fault.trigger {
            cluster.monitor().wait_for_trigger(trigger, kind.find_host()).await;
        }
        if let FaultKind::WrongStore(nodes) = &kind {
            // The store of most replicas becomes that of an unbound cluster, so it is not wrong.
            let replica_count = cluster.list_replicas().filter(|it| nodes.contains(it)).count();
            if replica_count > cluster.config().replica_count / 2 {
                cluster.wait_for_store_id().await;
            }
        }
        for node in kind.list_nodes_mut() {
            *node = cluster.resolve_node(*node);
        }
        cluster.record_event(None, format_args!("fault {index} starts: {kind:?}"));
        record_coverage(kind.get_coverage_name());
        let name = kind.get_coverage_name().trim_start_matches("fault_");
        cluster.monitor().annotate(name, fault.duration, kind.describe());
        self.active.borrow_mut().insert(index, kind.clone());
        self.apply_conditions(LATE_WRITE_PROBABILITY);
        let end = world.sleep(fault.duration);
        self.start_fault(index, &kind, fault, images).await;
        end.await;

        cluster.record_event(None, format_args!("fault {index} ends"));
        self.active.borrow_mut().remove(&index);
        self.apply_conditions(LATE_WRITE_PROBABILITY);
        if let Some(node) = kind.get_stopped_node()
            && self.active.borrow().values().all(|other| other.get_stopped_node() != Some(node))
        {
            cluster.start_node(node);
        }
        let damaged_keys = self.damaged_keys.borrow_mut().remove(&index);
        damaged_keys.iter().flatten().for_each(|key| cluster.repair_object(key));
        if let FaultKind::Drain(number) = kind {
            cluster.set_draining(number, false).await;
        }
    }

    /// Performs the part of a fault that happens once.
    async fn start_fault(
        &self,
        index: usize,
        kind: &FaultKind,
        &Fault { start, duration, .. }: &Fault,
        mut images: BTreeMap<Node, NodeImage>,
    ) {
        let (cluster, world) = (self.cluster, self.cluster.world());
        match *kind {
            FaultKind::Crash { node, is_power_loss, disk, vm_loss } => {
                let is_stale_replica_behind = self.is_stale_replica_behind(node);
                if is_power_loss {
                    cluster.cut_power(node)
                } else {
                    cluster.kill_node(node)
                }
                if disk.is_some() && !is_stale_replica_behind {
                    self.replace_disk(node, images.remove(&node), vm_loss);
                }
            }
            FaultKind::ConfirmedHostLoss(number) => {
                cluster.cut_power(Node::Host(number));
                future::select(world.sleep(duration), pin!(cluster.confirm_loss(number))).await;
            }
            FaultKind::Drain(number) => {
                future::select(world.sleep(duration), pin!(cluster.set_draining(number, true)))
                    .await;
            }
            FaultKind::CopiedBucket => cluster.copy_store(),
            FaultKind::SealedTimeline => {
                let (cluster, end) = (cluster.clone(), world.sleep(duration));
                self.bucket_moves.borrow_mut().push(cluster.operator_runtime().spawn(async move {
                    cluster.seal_timeline().await;
                    end.await;
                    cluster.open_timeline().await;
                }));
            }
            FaultKind::Verification => {
                future::select(world.sleep(duration), pin!(cluster.verify_snapshots())).await;
            }
            FaultKind::DamagedObjects(class, probability) => {
                let rng = &mut world.create_rng(&format!("fault at {start:?}"));
                let keys = cluster.damage_objects(class, probability, rng);
                if class != ObjectClass::UnrepairedPacks {
                    self.damaged_keys.borrow_mut().insert(index, keys);
                }
            }
            FaultKind::Shutdown(node) => {
                cluster.shut_down_replica(node, SHUTDOWN_TIMEOUT.min(duration)).await;
            }
            FaultKind::EndedCaptures(number) => {
                cluster.get_vms(number).get_vms().iter().for_each(|vm| vm.end_capture());
            }
            FaultKind::VmCrash(number) => {
                let vms = cluster.get_vms(number);
                // The VM with an open capture is the one that a trigger selected.
                let mut candidates = vms.get_vms();
                if candidates.iter().any(|vm| vm.get_open_capture().is_some()) {
                    candidates.retain(|vm| vm.get_open_capture().is_some());
                }
                if let Some(vm) =
                    candidates.choose(&mut world.create_rng(&format!("fault at {start:?}")))
                {
                    vms.crash_vm(vm.key());
                }
            }
            FaultKind::LostPages(number, probability) => {
                let rng = &mut world.create_rng(&format!("fault at {start:?}"));
                for vm in cluster.get_vms(number).get_vms() {
                    vm.lose_pages(|_, _| rng.random_bool(probability));
                }
            }
            FaultKind::StalledSync(node) => {
                // A sync that has started to wait cannot be released before the stall's end.
                let remaining_time = self.end_time.saturating_sub(world.now());
                cluster.get_machine(node).disk().stall_syncs(duration.min(remaining_time));
            }
            FaultKind::WallClockStep(node, seconds) => {
                cluster.get_machine(node).step_wall_clock(SignedDuration::from_secs(seconds));
                cluster.monitor().state.lock().expiry.record_clock_step(cluster.resolve_node(node));
            }
            _ => {}
        }
    }

    /// Returns whether `node` is a replica and another has not caught up after losing its disk.
    /// Losing two disks at once can lose committed entries, which is outside the fault model.
    fn is_stale_replica_behind(&self, node: Node) -> bool {
        let is_ready = |other| self.cluster.get_coordinator(other).is_some_and(|it| it.is_ready());
        matches!(node, Node::Replica(_))
            && self.stale_replica.get().is_some_and(|other| other != node && !is_ready(other))
    }

    fn copy_disk(&self, node: Node) -> NodeImage {
        let vm_image = match node {
            Node::Host(number) => self.cluster.get_vms(number).copy_disk(),
            _ => Default::default(),
        };
        (self.cluster.get_machine(node).disk().take_image(), vm_image)
    }

    fn replace_disk(&self, node: Node, image: Option<NodeImage>, vm_loss: DiskLoss) {
        record_coverage(match (node, image.is_some()) {
            (Node::Host(_), true) => "fault_host_disk_rolled_back",
            (Node::Host(_), false) => "fault_host_disk_emptied",
            (_, true) => "fault_replica_disk_rolled_back",
            (_, false) => "fault_replica_disk_emptied",
        });
        let (image, vm_image) = image.unwrap_or_default();
        self.cluster.get_machine(node).disk().restore_image(image);
        match node {
            Node::Host(number) => {
                self.cluster.monitor().forget_pins(number);
                self.cluster.monitor().replace_vm_disk(number, vm_image, vm_loss);
            }
            _ => self.stale_replica.set(Some(node)),
        }
    }

    fn apply_conditions(&self, late_write_probability: f64) {
        let (cluster, config) = (self.cluster, self.cluster.config());
        let (network, store) = (cluster.world().network(), cluster.store());
        let mut network_config = config.network.clone();
        let (mut message_faults, mut forced_branches) = (Vec::new(), Vec::new());
        let mut profile = cluster.get_store_profile();
        let mut store_faults = StoreFaults {
            late_probability: late_write_probability,
            max_late_delay: config.network.max_late_delay,
            ..StoreFaults::default()
        };
        let mut nodes: BTreeMap<_, _> =
            cluster.list_servers().map(|node| (node, NodeConditions::default())).collect();
        let (mut bottleneck, mut raft_delays) = (None, BTreeMap::new());
        network.heal();
        store.set_available(true);
        for kind in self.active.borrow().values() {
            let mut update_node = |node: Node, change: &dyn Fn(&mut NodeConditions)| {
                nodes.entry(node).and_modify(change);
            };
            match *kind {
                FaultKind::MessageLoss(share) => network_config.loss_probability = share,
                FaultKind::MessageDuplication(share) => {
                    network_config.duplicate_probability = share
                }
                FaultKind::LateMessages(share) => network_config.late_probability = share,
                FaultKind::Messages(ref path, fault) => message_faults.push((path.clone(), fault)),
                FaultKind::Partition { ref sources, ref destinations, is_one_way } => {
                    self.block_messages(sources, destinations);
                    if !is_one_way {
                        self.block_messages(destinations, sources);
                    }
                }
                FaultKind::Pause(node) => update_node(node, &|it| it.is_paused = true),
                FaultKind::Suspend(number) => {
                    update_node(Node::Host(number), &|it| {
                        (it.is_paused, it.are_vms_paused) = (true, true)
                    });
                }
                FaultKind::StoppedVms(number) => {
                    update_node(Node::Host(number), &|it| it.are_vms_paused = true);
                }
                FaultKind::VmErrors(number, share) => update_node(Node::Host(number), &|it| {
                    it.faults.failure_probability = share;
                    it.faults.stall_probability = share;
                    it.faults.max_stall = MAX_VM_STALL;
                }),
                FaultKind::FullDisk(node) => update_node(node, &|it| it.faults.is_disk_full = true),
                FaultKind::StalledSync(node) => {
                    update_node(node, &|it| it.faults.is_disk_stalled = true);
                }
                FaultKind::UnreadableDisk(node) => {
                    update_node(node, &|it| it.is_disk_unreadable = true)
                }
                FaultKind::SlowHostLinks(link) => bottleneck = Some(link),
                FaultKind::FailedSync(node) => update_node(node, &|it| it.are_syncs_failing = true),
                FaultKind::StoreErrors(share) => {
                    profile.error_probability = share;
                    store_faults.failure_probability = share;
                }
                FaultKind::DamagedReads(share) => {
                    store_faults.corrupt_probability = share;
                    store_faults.truncate_probability = share;
                }
                FaultKind::CorruptHostReads(number) => {
                    update_node(Node::Host(number), &|it| it.has_corrupt_reads = true);
                }
                FaultKind::Latency(node, latency) => {
                    update_node(node, &|it| it.extra_latency = it.extra_latency.max(latency));
                }
                FaultKind::LaggingReplica(node, delay) => {
                    raft_delays.insert(node.to_string(), delay);
                }
                FaultKind::StoreThrottling(rate) => {
                    (profile.prefix_get_rate, profile.prefix_put_rate) = (Some(rate), Some(rate));
                }
                FaultKind::StoreCongestion(bandwidth) => {
                    profile.upload_bandwidth = Some(ByteSize(bandwidth));
                    profile.download_bandwidth = Some(ByteSize(bandwidth));
                }
                FaultKind::StalledLeaseProposals => forced_branches.push("lease_proposal_stalls"),
                FaultKind::CreateConflicts(share) => store_faults.conflict_probability = share,
                FaultKind::LostCreateReplies(share) => store_faults.lost_reply_probability = share,
                FaultKind::StoreOutage => store.set_available(false),
                FaultKind::StorePartition(ref blocked) => {
                    blocked.iter().for_each(|&node| update_node(node, &|it| it.lacks_store = true));
                }
                FaultKind::WrongStore(ref nodes) => {
                    nodes.iter().for_each(|&it| update_node(it, &|it| it.has_wrong_store = true));
                }
                _ => {}
            }
        }
        *cluster.monitor().forced_branches.lock() = forced_branches;
        let active_faults = self.active.borrow().values().cloned().collect();
        cluster.monitor().state.lock().fault_log.set_active_faults(active_faults);
        network.configure(|config| *config = network_config);
        let matched_paths = cluster.monitor().matched_paths.clone();
        network.set_filter(move |message| {
            let Some((path, action)) = select_action(&message_faults, message) else {
                let delay = raft_delays.get(message.destination.name())?;
                return message.path.starts_with("/raft/").then_some(MessageAction::Delay(*delay));
            };
            matched_paths.lock().insert(path.clone());
            Some(action)
        });
        store.model().set_profile(profile).expect("a store fault has a value out of range");
        store.configure_faults(|faults| *faults = store_faults);
        for (node, conditions) in nodes {
            let machine = cluster.get_machine(node);
            cluster.set_wrong_store(node, conditions.has_wrong_store);
            cluster.set_paused(node, conditions.is_paused, conditions.are_vms_paused);
            cluster.set_local_faults(node, conditions.faults);
            cluster.set_syncs_failing(node, conditions.are_syncs_failing);
            store.set_bottleneck(machine, bottleneck.filter(|_| matches!(node, Node::Host(_))));
            machine
                .disk()
                .set_unreadable_offset(conditions.is_disk_unreadable.then_some(SECTOR_BYTES));
            store.set_blocked(machine, conditions.lacks_store);
            store.set_reads_corrupt(machine, conditions.has_corrupt_reads);
            network.set_extra_latency(machine, conditions.extra_latency);
        }
        let obstacles = self.active.borrow().values().flat_map(list_network_obstacles).collect();
        cluster.monitor().leases.lock().network.set_obstacles(obstacles, cluster.world().now());
    }

    fn block_messages(&self, sources: &[Node], destinations: &[Node]) {
        let cluster = self.cluster;
        for source in sources.iter().map(|&node| cluster.get_machine(node)) {
            for destination in destinations.iter().map(|&node| cluster.get_machine(node)) {
                cluster.world().network().set_blocked(source, destination, true);
            }
        }
    }
}

#[derive(Default)]
struct NodeConditions {
    is_paused: bool,
    are_vms_paused: bool,
    are_syncs_failing: bool,
    is_disk_unreadable: bool,
    lacks_store: bool,
    has_wrong_store: bool,
    has_corrupt_reads: bool,
    extra_latency: Duration,
    faults: Faults,
}

/// Returns the path of the first fault that selects `message`, and its action.
fn select_action<'a>(
    faults: &'a [(String, MessageFault)],
    message: &Message<'_>,
) -> Option<(&'a String, MessageAction)> {
    if faults.is_empty() {
        return None;
    }
    let (message_path, is_response) = classify_message(message);
    let mut matching = faults.iter().filter(|(path, _)| message_path.contains(path));
    matching.find_map(|(path, fault)| match (*fault, is_response) {
        (MessageFault::DropRequest, false) | (MessageFault::DropResponse, true) => {
            Some((path, MessageAction::Drop))
        }
        (MessageFault::DelayRequest(delay), false) | (MessageFault::DelayResponse(delay), true) => {
            Some((path, MessageAction::Delay(delay)))
        }
        (MessageFault::DuplicateRequest(delay), false) => {
            Some((path, MessageAction::Duplicate(delay)))
        }
        _ => None,
    })
}
