//! Kills, pauses and cuts of the hosts and the leader at the steps of a migration.

use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use sandplane_protocol::migration::MIGRATION_PATH;

use super::{GenerateKind, Generator, REPORT_PATH};
use crate::swarm::settings::Draw;
use crate::{ClusterConfig, Fault, FaultKind, Node, Trigger};

const TRIGGERS: [Trigger; 4] =
    [Trigger::MigrationRound, Trigger::Handover, Trigger::Handover, Trigger::Restore];

const KINDS: [GenerateKind; 12] = [
    |it| it.draw_crash(Generator::draw_host, false),
    |it| it.draw_crash(|_| Node::Leader, false),
    |it| FaultKind::Pause(it.draw_host()),
    |_| FaultKind::Pause(Node::Leader),
    |it| FaultKind::Suspend(it.draw_host_number()),
    |it| FaultKind::StoppedVms(it.draw_host_number()),
    |it| FaultKind::VmCrash(it.draw_host_number()),
    |it| it.draw_host_partition(),
    |it| it.draw_partition(vec![Node::Leader], it.list_replicas()),
    |it| {
        let (host, hosts) = (it.draw_host(), (1..=it.config.host_count).map(Node::Host));
        it.draw_partition(vec![host], hosts.filter(|&other| other != host).collect())
    },
    |it| {
        FaultKind::Messages(
            it.rng.draw_one(&[MIGRATION_PATH, REPORT_PATH]).to_owned(),
            it.draw_message_fault(),
        )
    },
    |it| FaultKind::Drain(it.draw_host_number()),
];

pub(in crate::swarm) fn generate_migration_faults(
    rng: ChaCha8Rng,
    config: &ClusterConfig,
    phase: Duration,
) -> Vec<Fault> {
    let mut generator = Generator { rng, config };
    let fault_count = generator.rng.random_range(0..=4);
    let draw_fault = |_| {
        let kind = generator.rng.draw_one(&KINDS)(&mut generator);
        let rng = &mut generator.rng;
        let (start, trigger) = (phase.mul_f64(rng.random()), Some(rng.draw_one(&TRIGGERS)));
        Fault { start, trigger, duration: rng.draw_millis(100..=16_000), kind }
    };
    (0..fault_count).map(draw_fault).collect()
}
