//! Damage that evictions leave to pins, and the faults under which a host could release those without evidence.

use std::time::Duration;

use rand::RngExt;
use sandplane_lifecycle::LeaseState;
use sandplane_vm_sim::DiskLoss;

use super::Generator;
use crate::swarm::settings::Draw;
use crate::{Fault, FaultKind, Node, ObjectClass, Trigger};

/// A cache of at least this size has room for every pin.
const LARGE_CACHE_BYTES: u64 = 1 << 20;
const DAMAGE_COUNT: u32 = 8;

fn create_fault(start: Duration, duration: Duration, kind: FaultKind) -> Fault {
    Fault { start, trigger: None, duration, kind }
}

impl Generator<'_> {
    pub(super) fn draw_pin_faults(
        &mut self,
        phase: Duration,
        other_faults: &[Fault],
    ) -> Vec<Fault> {
        let mut faults = Vec::new();
        if !self.config.engine.pins_packs || self.config.cache_bytes == 0 {
            return faults;
        }
        if self.rng.random_bool(0.25) {
            let kind =
                FaultKind::LaggingReplica(Node::Follower(1), self.rng.draw_millis(1000..=4000));
            faults.push(create_fault(Duration::ZERO, phase, kind));
        }
        if self.rng.random_bool(0.2) {
            faults.extend(self.draw_template_damage_before_rollback(phase));
        }
        // As in `draw_page_losses`: a lost page whose saved copy stays damaged keeps its VM until a repair.
        let has_page_losses =
            other_faults.iter().any(|it| matches!(it.kind, FaultKind::LostPages(..)));
        if !has_page_losses
            && self.rng.random_bool(if self.config.cache_bytes < LARGE_CACHE_BYTES {
                0.4
            } else {
                0.8
            })
        {
            faults.extend(self.draw_damage_of_held_packs(phase));
            faults.extend(self.draw_faults_of_pinning_hosts(other_faults));
        }
        faults
    }

    /// The VM that has just been saved or written holds the pages of these packs.
    fn draw_damage_of_held_packs(&mut self, phase: Duration) -> Vec<Fault> {
        let draw_fault = |index| Fault {
            start: phase * index / DAMAGE_COUNT,
            trigger: Some(self.rng.draw_one(&[Trigger::Record, Trigger::Write])),
            duration: phase,
            kind: FaultKind::DamagedObjects(ObjectClass::UnrepairedPacks, 1.0),
        };
        (0..DAMAGE_COUNT).map(draw_fault).collect()
    }

    /// A host with the only intact copy of a pack is drained, and restarts on an unreadable disk or with a copy
    /// of the bucket.
    fn draw_faults_of_pinning_hosts(&mut self, other_faults: &[Fault]) -> Vec<Fault> {
        // With a majority of the replicas, the copy would become the cluster's store.
        let uses_copy = self.rng.random_bool(0.5)
            && !other_faults.iter().any(|fault| matches!(fault.kind, FaultKind::WrongStore(_)));
        let mut kinds = Vec::from_iter(uses_copy.then_some(FaultKind::CopiedBucket));
        for number in (1..=self.config.host_count).filter(|_| self.rng.random_bool(0.6)) {
            let (node, vm_loss) = (Node::Host(number), DiskLoss::Nothing);
            let crash = FaultKind::Crash { node, is_power_loss: false, disk: None, vm_loss };
            kinds.extend(match uses_copy {
                true => [FaultKind::WrongStore(vec![node]), FaultKind::Drain(number)],
                false => [FaultKind::UnreadableDisk(node), crash],
            });
        }
        let draw_fault = |kind| {
            let duration = match kind {
                FaultKind::Crash { .. } => self.rng.draw_millis(10..=500),
                _ => self.rng.draw_millis(4000..=16_000),
            };
            Fault { start: Duration::ZERO, trigger: Some(Trigger::DamagedPin), duration, kind }
        };
        kinds.into_iter().map(draw_fault).collect()
    }

    /// The template is damaged just before the lease of a host that is cut off expires.
    fn draw_template_damage_before_rollback(&mut self, phase: Duration) -> [Fault; 2] {
        let start = self.rng.random_range(phase / 8..phase / 3);
        let expiry = self.config.timeouts.silence_before(LeaseState::Expired);
        let duration = self.rng.draw_millis(4000..=16_000);
        let damage = FaultKind::DamagedObjects(ObjectClass::TemplateFrames, 1.0);
        [
            create_fault(start, expiry + duration, self.draw_host_partition()),
            create_fault(start + expiry.mul_f64(0.7), expiry + duration, damage),
        ]
    }
}
