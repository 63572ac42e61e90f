//! Drawing a fault list from a seed.

mod archive;
mod late_resumes;
mod lost_pages;
mod migrations;
mod pins;
mod sequences;
mod slow_restores;

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_protocol::node::Register;
use sandplane_protocol::rpc::Rpc;
use sandplane_vm_sim::DiskLoss;

pub(super) use self::migrations::generate_migration_faults;
use super::settings::Draw;
use crate::host_messages::{ASSIGNMENTS_PATH, HEARTBEAT_PATH, REPORT_PATH};
use crate::{ClusterConfig, DiskFault, Fault, FaultKind, MessageFault, Node, ObjectClass, Trigger};

/// Separates the faults' random stream from that of the settings.
const FAULT_STREAM: u64 = 1;

const RAFT_APPEND_PATH: &str = "/raft/v5/appends";
const IDLE_TIMEOUT_PATH: &str = "/idle-timeout";
/// Matches drains and undrains.
const DRAIN_PATH: &str = "drain";
const PATHS: [&str; 15] = [
    sandplane_protocol::peer::PEER_READ_PATH,
    HEARTBEAT_PATH,
    REPORT_PATH,
    REPORT_PATH,
    Register::PATH,
    ASSIGNMENTS_PATH,
    "/raft/",
    RAFT_APPEND_PATH,
    "/raft/v5/forward",
    "/v1/sessions",
    "/resume",
    "/evict",
    "/guest/",
    IDLE_TIMEOUT_PATH,
    DRAIN_PATH,
];

const OBJECT_CLASSES: [ObjectClass; 8] = [
    ObjectClass::Packs,
    ObjectClass::UnrepairedPacks,
    ObjectClass::UnrepairedPacks,
    ObjectClass::Manifests,
    ObjectClass::Templates,
    ObjectClass::TemplateFrames,
    ObjectClass::TemplateFrames,
    ObjectClass::NewestCaptures,
];

const TRIGGERS: [Trigger; 5] =
    [Trigger::Restore, Trigger::Write, Trigger::Capture, Trigger::Manifest, Trigger::Record];

struct Generator<'a> {
    rng: ChaCha8Rng,
    config: &'a ClusterConfig,
}

type GenerateKind = fn(&mut Generator<'_>) -> FaultKind;

/// A run uses a random subset of these, because some faults mask others.
const FAULT_FAMILIES: [GenerateKind; 34] = [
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
    |it| FaultKind::EndedCaptures(it.draw_host_number()),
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
    // Hosts can still upload, and nothing is archived.
    |_| FaultKind::StorePartition((1..=3).map(Node::Replica).collect()),
    |it| FaultKind::CorruptHostReads(it.draw_host_number()),
    |it| it.draw_object_damage(),
    |it| FaultKind::Latency(it.draw_server(), it.rng.draw_millis(20..=2000)),
    |it| FaultKind::Drain(it.draw_host_number()),
];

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
    if fault_count > 0 {
        faults.extend(generator.draw_sequences(phase));
        faults.extend(generator.draw_late_resumes(phase));
        faults.extend(generator.draw_slow_restores(phase));
        faults.extend(generator.draw_page_losses(phase, &faults));
        faults.extend(generator.draw_archive_faults(phase, &faults));
        faults.extend(generator.draw_clean_restart(phase));
        faults.extend(generator.draw_pin_faults(phase, &faults));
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
