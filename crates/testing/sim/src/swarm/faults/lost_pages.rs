//! Pages that a host's disk loses, of which the saved snapshots hold some.

use std::time::Duration;

use rand::RngExt;

use super::Generator;
use crate::swarm::settings::Draw;
use crate::{Fault, FaultKind, ObjectClass, Trigger};

const PAGE_LOSS_PROBABILITY: f64 = 0.1;
const LOSS_COUNT: usize = 4;

impl Generator<'_> {
    /// Returns no faults in most runs. A loss often follows a save, when few pages are unsaved.
    ///
    /// An unsaved page whose older copy is damaged keeps its VM until that is repaired, so there is
    /// no loss if one of `other_faults` leaves packs damaged.
    pub(super) fn draw_page_losses(
        &mut self,
        phase: Duration,
        other_faults: &[Fault],
    ) -> Vec<Fault> {
        let is_lasting = |fault: &Fault| {
            matches!(fault.kind, FaultKind::DamagedObjects(ObjectClass::UnrepairedPacks, _))
        };
        let has_losses =
            self.rng.random_bool(PAGE_LOSS_PROBABILITY) && !other_faults.iter().any(is_lasting);
        let count = if has_losses { LOSS_COUNT } else { 0 };
        let draw_loss = |_| Fault {
            start: self.rng.random_range(Duration::ZERO..phase),
            trigger: self.rng.draw_one(&[None, Some(Trigger::Record), Some(Trigger::Capture)]),
            duration: Duration::ZERO,
            kind: FaultKind::LostPages(self.draw_host_number(), self.draw_probability()),
        };
        (0..count).map(draw_loss).collect()
    }
}
