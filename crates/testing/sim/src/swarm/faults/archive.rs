//! Faults of the archived log's writers, and copies of the bucket.

use std::time::Duration;

use rand::RngExt;

use super::Generator;
use crate::swarm::settings::Draw;
use crate::{Fault, FaultKind, MessageFault, Node, Trigger};

const FAULT_PROBABILITY: f64 = 0.15;

impl Generator<'_> {
    pub(super) fn draw_archive_faults(
        &mut self,
        phase: Duration,
        other_faults: &[Fault],
    ) -> Vec<Fault> {
        let (replica, host) =
            (Node::Replica(self.rng.random_range(1..=self.config.replica_count)), self.draw_host());
        let mut groups = vec![
            vec![FaultKind::CreateConflicts(self.draw_probability())],
            vec![FaultKind::LostCreateReplies(self.draw_probability())],
            // The leader wakes up with an open create, after its successor has trimmed that key.
            vec![FaultKind::LostCreateReplies(0.3), FaultKind::Pause(Node::Leader)],
            // The followers write beside the leader.
            vec![FaultKind::Messages("/archive-end".to_owned(), MessageFault::DropRequest)],
            vec![FaultKind::StorePartition(vec![Node::Leader])],
            vec![FaultKind::CopiedBucket, FaultKind::WrongStore(vec![replica, host])],
        ];
        // With a second replica, the copy would have a majority and become the cluster's store.
        if !other_faults.iter().any(|fault| matches!(fault.kind, FaultKind::WrongStore(_))) {
            // The copy stands for the former bucket, which two overlooked nodes keep using.
            groups.push(vec![
                FaultKind::SealedTimeline,
                FaultKind::CopiedBucket,
                FaultKind::WrongStore(vec![replica, host]),
            ]);
        }
        let mut faults = Vec::new();
        for kinds in groups {
            if !self.rng.random_bool(FAULT_PROBABILITY) {
                continue;
            }
            let mut start = self.rng.random_range(Duration::ZERO..phase / 2);
            for kind in kinds {
                let (trigger, duration) = match kind {
                    FaultKind::Pause(_) => {
                        (Some(Trigger::Record), self.rng.draw_millis(2000..=20_000))
                    }
                    _ => (None, self.rng.draw_millis(1000..=10_000)),
                };
                faults.push(Fault { start, trigger, duration, kind });
                start += self.rng.draw_millis(50..=1000);
            }
        }
        faults
    }
}
