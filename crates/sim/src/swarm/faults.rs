//! Drawing a fault list from a seed.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_protocol::node::{Heartbeat, PushAssignments, Register, Report};
use sandplane_protocol::rpc::Rpc;
use sandplane_vm_sim::DiskLoss;

use super::settings::Draw;
use crate::{ClusterConfig, DiskFault, Fault, FaultKind, MessageFault, Node, ObjectClass, Trigger};

/// Separates the faults' random stream from that of the settings.
const FAULT_STREAM: u64 = 1;

const RAFT_APPEND_PATH: &str = "/raft/v1/append";
const IDLE_TIMEOUT_PATH: &str = "/idle-timeout";
/// Matches drains and undrains.
const DRAIN_PATH: &str = "drain";
const PATHS: [&str; 14] = [
    Heartbeat::PATH,
    Report::PATH,
    Report::PATH,
    Register::PATH,
    PushAssignments::PATH,
    "/raft/",
    RAFT_APPEND_PATH,
    "/raft/v1/forward",
    "/v1/sessions",
    "/resume",
    "/evict",
    "/guest/",
    IDLE_TIMEOUT_PATH,
    DRAIN_PATH,
];

const OBJECT_CLASSES: [ObjectClass; 6] = [
    ObjectClass::Packs,
    ObjectClass::UnrepairedPacks,
    ObjectClass::UnrepairedPacks,
    ObjectClass::Manifests,
    ObjectClass::Templates,
    ObjectClass::NewestCaptures,
];

/// A host repeats a call after one heartbeat interval, but not sooner than this.
const MIN_CALL_TIMEOUT: Duration = Duration::from_millis(500);

const TRIGGERS: [Trigger; 5] =
    [Trigger::Restore, Trigger::Write, Trigger::Capture, Trigger::Manifest, Trigger::Record];

struct Generator<'a> {
    rng: ChaCha8Rng,
    config: &'a ClusterConfig,
}

type GenerateKind = fn(&mut Generator<'_>) -> FaultKind;

/// A run uses a random subset of these, because some faults mask others.
const FAULT_FAMILIES: [GenerateKind; 32] = [
    |it| FaultKind::MessageLoss(it.draw_probability()),
    |it| FaultKind::MessageDuplication(it.draw_probability()),
    |it| FaultKind::LateMessages(it.draw_probability()),
    |it| FaultKind::Messages(it.rng.draw_one(&PATHS).to_owned(), it.draw_message_fault()),
    |it| FaultKind::Messages(it.rng.draw_one(&PATHS).to_owned(), it.draw_message_fault()),
    |it| it.draw_host_partition(),
    |it| it.draw_host_partition(),
    |it| it.draw_replica_partition(),
    |it| it.draw_random_partition(),
    |it| it.draw_crash(Generator::draw_host, false),
    |it| it.draw_crash(Generator::draw_host, true),
    |it| it.draw_crash(Generator::draw_replica, false),
    |it| it.draw_crash(Generator::draw_replica, true),
    |it| FaultKind::ConfirmedHostLoss(it.draw_host_number()),
    |it| FaultKind::Shutdown(it.draw_replica()),
    |it| FaultKind::Pause(it.draw_server()),
    |it| FaultKind::Suspend(it.draw_host_number()),
    |it| FaultKind::StoppedVms(it.draw_host_number()),
    |it| FaultKind::VmCrash(it.draw_host_number()),
    |it| FaultKind::VmErrors(it.draw_host_number(), it.draw_probability()),
    |it| FaultKind::StalledSync(it.draw_replica()),
    |it| FaultKind::FullDisk(it.draw_server()),
    |it| FaultKind::WallClockStep(it.draw_server(), it.rng.random_range(-100_000..=100_000)),
    |it| FaultKind::StoreErrors(it.draw_probability()),
    |it| FaultKind::DamagedReads(it.draw_probability()),
    |it| match it.rng.random() {
        true => FaultKind::StoreThrottling(it.rng.random_range(1..=5)),
        false => FaultKind::StoreCongestion(it.rng.draw_magnitude(100..=10_000)),
    },
    |_| FaultKind::StoreOutage,
    |it| FaultKind::StorePartition(vec![it.draw_server()]),
    |it| FaultKind::CorruptHostReads(it.draw_host_number()),
    |it| it.draw_object_damage(),
    |it| FaultKind::Latency(it.draw_server(), it.rng.draw_millis(20..=2000)),
    |it| FaultKind::Drain(it.draw_host_number()),
];

type GenerateSequence = fn(&mut Generator<'_>, Duration) -> Vec<Fault>;

/// Orders of faults that are dangerous, and that independent draws would hardly ever produce.
const FAULT_SEQUENCES: [GenerateSequence; 14] = [
    |it, start| it.draw_election_after_disk_loss(start),
    |it, start| it.draw_leader_change_near_expiry(start),
    |it, start| it.draw_total_power_loss(start),
    |it, start| it.draw_lapse_after_late_grant(start),
    |it, start| it.draw_host_with_deposed_leader(start),
    |it, start| it.draw_late_registration(start),
    |it, start| it.draw_replayed_node_messages(start),
    |it, start| it.draw_outage_during_transfers(start),
    |it, start| it.draw_replayed_settings(start),
    |it, start| it.draw_quorum_loss_in_one_term(start),
    |it, start| it.draw_latency_above_call_timeout(start),
    |it, start| it.draw_persistent_corrupt_reads(start),
    |it, start| it.draw_verified_damage(start),
    |it, start| it.draw_drain_of_silent_host(start),
];
const SEQUENCE_PROBABILITY: f64 = 0.12;

fn create_fault(start: Duration, duration: Duration, kind: FaultKind) -> Fault {
    Fault { start, trigger: None, duration, kind }
}

fn create_process_crash(node: Node) -> FaultKind {
    FaultKind::Crash { node, is_power_loss: false, disk: None, vm_loss: DiskLoss::Nothing }
}

/// Returns the faults of `seed` in ascending order of start.
pub(super) fn generate_faults(seed: u64, config: &ClusterConfig, phase: Duration) -> Vec<Fault> {
    let mut generator = Generator { rng: ChaCha8Rng::seed_from_u64(seed), config };
    let rng = &mut generator.rng;
    rng.set_stream(FAULT_STREAM);
    let family_count = rng.draw_one(&[1, 2, 3, 4, 6, 10, FAULT_FAMILIES.len()]);
    let families: Vec<_> = FAULT_FAMILIES.sample(rng, family_count).collect();
    let fault_count = if rng.random_bool(0.03) { 0 } else { rng.draw_magnitude(2..=32) };
    let max_millis = rng.draw_one(&[1000, 8000, 32_000, 32_000]);
    let trigger_probability = rng.draw_one(&[0.0, 0.3, 0.8]);
    let mut faults = Vec::<Fault>::new();
    for _ in 0..fault_count {
        let kind = generator.rng.draw_one(&families)(&mut generator);
        let rng = &mut generator.rng;
        let mut fault = Fault {
            start: Duration::from_millis(rng.random_range(0..phase.as_millis() as u64)),
            trigger: rng.random_bool(trigger_probability).then(|| rng.draw_one(&TRIGGERS)),
            duration: rng.draw_millis(max_millis / 64..=max_millis),
            kind,
        };
        // Some faults coincide with the start of the previous one, or with the recovery from it.
        if let Some(previous) = faults.last().filter(|_| rng.random_bool(0.3)) {
            let recovery = previous.duration + rng.draw_millis(1..=1000);
            fault.start = previous.start + rng.draw_one(&[Duration::ZERO, recovery]);
            fault.trigger = previous.trigger;
        }
        faults.push(fault);
    }
    for draw_sequence in FAULT_SEQUENCES {
        if fault_count > 0 && generator.rng.random_bool(SEQUENCE_PROBABILITY) {
            let start = generator.rng.random_range(0..phase.as_millis() as u64 * 2 / 3);
            faults.extend(draw_sequence(&mut generator, Duration::from_millis(start)));
        }
    }
    faults.retain(|fault| fault.start < phase);
    faults.sort_by_key(|fault| fault.start);
    faults
}

impl Generator<'_> {
    fn draw_probability(&mut self) -> f64 {
        self.rng.draw_one(&[0.02, 0.1, 0.3, 0.6])
    }

    fn draw_host_number(&mut self) -> usize {
        self.rng.random_range(1..=self.config.host_count)
    }

    fn draw_host(&mut self) -> Node {
        Node::Host(self.draw_host_number())
    }

    fn draw_replica(&mut self) -> Node {
        let replica = Node::Replica(self.rng.random_range(1..=self.config.replica_count));
        self.rng.draw_one(&[Node::Leader, Node::Follower(1), replica])
    }

    fn draw_server(&mut self) -> Node {
        if self.rng.random() { self.draw_host() } else { self.draw_replica() }
    }

    fn list_replicas(&self) -> Vec<Node> {
        (1..=self.config.replica_count).map(Node::Replica).collect()
    }

    fn draw_message_fault(&mut self) -> MessageFault {
        let delay =
            self.rng.draw_millis(50..=self.config.network.max_late_delay.as_millis() as u64);
        self.rng.draw_one(&[
            MessageFault::DropRequest,
            MessageFault::DropResponse,
            MessageFault::DelayRequest(delay),
            MessageFault::DelayResponse(delay),
            MessageFault::DuplicateRequest(delay),
        ])
    }

    fn draw_partition(&mut self, sources: Vec<Node>, destinations: Vec<Node>) -> FaultKind {
        match self.rng.random_range(0..4) {
            0 => FaultKind::Partition { sources, destinations, is_one_way: true },
            1 => FaultKind::Partition {
                sources: destinations,
                destinations: sources,
                is_one_way: true,
            },
            _ => FaultKind::Partition { sources, destinations, is_one_way: false },
        }
    }

    /// Cuts a host off from the replicas while clients still reach it.
    fn draw_host_partition(&mut self) -> FaultKind {
        let host = self.draw_host();
        self.draw_partition(vec![host], self.list_replicas())
    }

    /// Cuts a replica off from one peer or from all, while hosts and clients still reach it.
    fn draw_replica_partition(&mut self) -> FaultKind {
        let replica = self.draw_replica();
        let peers = if self.rng.random_bool(0.7) {
            self.list_replicas()
        } else {
            vec![self.draw_replica()]
        };
        self.draw_partition(vec![replica], peers)
    }

    fn draw_random_partition(&mut self) -> FaultKind {
        let mut nodes = self.list_replicas();
        nodes.extend((1..=self.config.host_count).map(Node::Host).chain([Node::Clients]));
        nodes.shuffle(&mut self.rng);
        let others = nodes.split_off(self.rng.random_range(1..nodes.len()));
        self.draw_partition(nodes, others)
    }

    /// One follower lags. The other, which stored the latest commits, loses its disk, and an
    /// election follows before the leader has replicated them again.
    fn draw_election_after_disk_loss(&mut self, start: Duration) -> Vec<Fault> {
        let lag = self.rng.draw_millis(500..=4000);
        let lagging = self.draw_partition(vec![Node::Leader], vec![Node::Follower(1)]);
        let crash = self.draw_crash(|_| Node::Follower(2), true);
        let (crash_start, downtime) = (start + lag, self.rng.draw_millis(10..=300));
        let no_appends =
            FaultKind::Messages(RAFT_APPEND_PATH.to_owned(), MessageFault::DropRequest);
        let isolation_delay = self.rng.draw_millis(1..=600);
        let isolation = self.draw_partition(vec![Node::Leader], self.list_replicas());
        vec![
            create_fault(start, lag, lagging),
            create_fault(crash_start, downtime, crash),
            create_fault(crash_start, downtime + isolation_delay, no_appends),
            create_fault(
                crash_start + isolation_delay,
                self.rng.draw_millis(1000..=8000),
                isolation,
            ),
        ]
    }

    /// A host is cut off for about one of its timeouts, and the leader fails near the end.
    fn draw_leader_change_near_expiry(&mut self, start: Duration) -> Vec<Fault> {
        let timeouts = self.config.timeouts;
        let timeout = self.rng.draw_one(&[timeouts.lease_duration, timeouts.host_lost_timeout]);
        let mut draw_near_timeout =
            || (timeout + self.rng.draw_millis(250..=2500)).saturating_sub(Duration::from_secs(1));
        let (silence, leader_delay) = (draw_near_timeout(), draw_near_timeout());
        let leader_fault = match self.rng.random_range(0..3) {
            0 => FaultKind::Pause(Node::Leader),
            1 => FaultKind::StalledSync(Node::Leader),
            _ => self.draw_partition(vec![Node::Leader], self.list_replicas()),
        };
        vec![
            create_fault(start, silence, self.draw_host_partition()),
            create_fault(start + leader_delay, self.rng.draw_millis(500..=16_000), leader_fault),
        ]
    }

    /// Grants arrive just before their heartbeats time out, and then not at all. Meanwhile a host
    /// may be unable to freeze its VMs.
    fn draw_lapse_after_late_grant(&mut self, start: Duration) -> Vec<Fault> {
        let timeouts = self.config.timeouts;
        let interval = timeouts.heartbeat_interval();
        let late_grants =
            MessageFault::DelayResponse(interval * self.rng.draw_one(&[0, 9, 9]) / 10);
        let affect_heartbeats = |fault| FaultKind::Messages(Heartbeat::PATH.to_owned(), fault);
        let silence_start = start + 3 * interval;
        let silence = timeouts.lease_duration + self.rng.draw_millis(250..=4000);
        let mut faults = vec![
            create_fault(start, 3 * interval, affect_heartbeats(late_grants)),
            create_fault(silence_start, silence, affect_heartbeats(MessageFault::DropRequest)),
        ];
        if self.rng.random() {
            let vm_errors = FaultKind::VmErrors(self.draw_host_number(), 0.6);
            faults.push(create_fault(silence_start, silence, vm_errors));
        }
        faults
    }

    /// A host reaches only a leader that the other replicas replace, for longer than its lease.
    fn draw_host_with_deposed_leader(&mut self, start: Duration) -> Vec<Fault> {
        let partition = FaultKind::Partition {
            sources: vec![self.draw_host(), Node::Leader],
            destinations: vec![Node::Follower(1), Node::Follower(2)],
            is_one_way: false,
        };
        let duration = self.config.timeouts.lease_duration + self.rng.draw_millis(1000..=8000);
        vec![create_fault(start, duration, partition)]
    }

    /// An agent restarts twice, and a copy of the first registration arrives after the second.
    fn draw_late_registration(&mut self, start: Duration) -> Vec<Fault> {
        let (node, interval) = (self.draw_host(), self.rng.draw_millis(100..=2000));
        let crash = create_process_crash(node);
        let duplication = MessageFault::DuplicateRequest(2 * interval);
        vec![
            create_fault(
                start,
                interval,
                FaultKind::Messages(Register::PATH.to_owned(), duplication),
            ),
            create_fault(start, interval / 4, crash.clone()),
            create_fault(start + interval, interval / 4, crash),
        ]
    }

    /// Reports and assignments arrive again, late enough for their session to have changed.
    fn draw_replayed_node_messages(&mut self, start: Duration) -> Vec<Fault> {
        self.draw_replays(start, [Report::PATH, PushAssignments::PATH])
    }

    /// Idle timeouts, drains and undrains arrive again, late enough for a later one to be applied.
    fn draw_replayed_settings(&mut self, start: Duration) -> Vec<Fault> {
        self.draw_replays(start, [IDLE_TIMEOUT_PATH, DRAIN_PATH])
    }

    fn draw_replays(&mut self, start: Duration, paths: [&str; 2]) -> Vec<Fault> {
        let replay = MessageFault::DuplicateRequest(self.rng.draw_millis(1000..=8000));
        let duration = self.rng.draw_millis(8000..=32_000);
        paths
            .map(|path| create_fault(start, duration, FaultKind::Messages(path.to_owned(), replay)))
            .into()
    }

    /// A congested store delivers manifests but no packs, and then fails until restores give up.
    fn draw_outage_during_transfers(&mut self, start: Duration) -> Vec<Fault> {
        let congestion = self.rng.draw_millis(2000..=8000);
        let outage = self.config.engine.stall_timeout + 2 * self.config.store.stall_timeout;
        vec![
            create_fault(start, congestion, FaultKind::StoreCongestion(1000)),
            create_fault(start + congestion, outage, FaultKind::StoreOutage),
        ]
    }

    /// All replicas lose power at one instant, and return one after another.
    fn draw_total_power_loss(&mut self, start: Duration) -> Vec<Fault> {
        let trigger = Some(self.rng.draw_one(&TRIGGERS));
        let draw_fault = |node| {
            let kind = FaultKind::Crash {
                node,
                is_power_loss: true,
                disk: None,
                vm_loss: DiskLoss::Nothing,
            };
            Fault { start, trigger, duration: self.rng.draw_millis(50..=4000), kind }
        };
        (1..=self.config.replica_count).map(Node::Replica).map(draw_fault).collect()
    }

    /// Both followers stop for longer than a lease or `host_lost_timeout`, and their leader stays.
    fn draw_quorum_loss_in_one_term(&mut self, start: Duration) -> Vec<Fault> {
        let timeouts = self.config.timeouts;
        let timeout = self.rng.draw_one(&[timeouts.lease_duration, timeouts.host_lost_timeout]);
        let draw_fault = |node| {
            let kind = match self.rng.random_bool(0.7) {
                true => create_process_crash(node),
                false => FaultKind::Pause(node),
            };
            create_fault(start, timeout + self.rng.draw_millis(500..=4000), kind)
        };
        (1..self.config.replica_count).map(Node::Follower).map(draw_fault).collect()
    }

    /// For longer than its lease, a host's round trips take slightly longer than it waits before it
    /// repeats a call. No message is lost.
    fn draw_latency_above_call_timeout(&mut self, start: Duration) -> Vec<Fault> {
        let timeouts = self.config.timeouts;
        let call_timeout = timeouts.heartbeat_interval().max(MIN_CALL_TIMEOUT);
        let round_trip_time = call_timeout.mul_f64(self.rng.draw_one(&[1.04, 1.04, 1.5]));
        let duration = timeouts.lease_duration + self.rng.draw_millis(2000..=16_000);
        vec![create_fault(
            start,
            duration,
            FaultKind::Latency(self.draw_host(), round_trip_time / 2),
        )]
    }

    /// A host's reads are corrupt for long enough that it gets several restores.
    fn draw_persistent_corrupt_reads(&mut self, start: Duration) -> Vec<Fault> {
        let kind = FaultKind::CorruptHostReads(self.draw_host_number());
        vec![create_fault(start, self.rng.draw_millis(4000..=16_000), kind)]
    }

    /// Objects are damaged, often just after a restore, and an operator looks for the damage.
    fn draw_verified_damage(&mut self, start: Duration) -> Vec<Fault> {
        let duration = self.rng.draw_millis(4000..=32_000);
        let trigger = self.rng.draw_one(&[None, Some(Trigger::Restore)]);
        let delay = self.rng.draw_millis(100..=8000);
        vec![
            Fault { start, trigger, duration, kind: self.draw_object_damage() },
            create_fault(start + delay, duration, FaultKind::Verification),
        ]
    }

    /// The agent of a draining host is down until its lease is lost, while its VMs survive.
    fn draw_drain_of_silent_host(&mut self, start: Duration) -> Vec<Fault> {
        let number = self.draw_host_number();
        let downtime = self.config.timeouts.host_lost_timeout + self.rng.draw_millis(1000..=4000);
        let drain_duration = downtime + self.rng.draw_millis(1000..=4000);
        vec![
            create_fault(start, downtime, create_process_crash(Node::Host(number))),
            create_fault(start, drain_duration, FaultKind::Drain(number)),
        ]
    }

    fn draw_object_damage(&mut self) -> FaultKind {
        let class = self.rng.draw_one(&OBJECT_CLASSES);
        FaultKind::DamagedObjects(class, self.rng.draw_one(&[0.2, 0.6, 1.0]))
    }

    fn draw_crash(&mut self, draw_node: fn(&mut Self) -> Node, loses_disk: bool) -> FaultKind {
        let rolled_back = DiskFault::RolledBack(self.rng.draw_millis(100..=30_000));
        let disk = loses_disk.then(|| self.rng.draw_one(&[DiskFault::Emptied, rolled_back]));
        let losses = [DiskLoss::Nothing, DiskLoss::DirtyTracking, DiskLoss::Discovery];
        FaultKind::Crash {
            node: draw_node(self),
            is_power_loss: self.rng.random_bool(0.4),
            disk,
            vm_loss: if loses_disk { self.rng.draw_one(&losses) } else { DiskLoss::Nothing },
        }
    }
}
