//! The possible states of a guest, and the ways back from each.
//!
//! Most orders of the same writes give the same contents. Those are one candidate with several
//! predecessors, so the number of candidates follows the subsets of unknown writes, not their orders.

use std::collections::{BTreeMap, BTreeSet};

use crate::content::{Extent, Image, Segment};

/// Bounds the work per answer. Past it, the session's remaining answers count as unverified.
pub(super) const MAX_CANDIDATES: usize = 4096;

/// One possible state of the guest.
#[derive(Clone)]
pub(super) struct Candidate {
    pub(super) image: Image,
    pub(super) write_sequence: u64,
    /// Request ids of the unknown writes that were applied, ascending. A rollback keeps them.
    pub(super) applied_unknown: Vec<u64>,
    node_id: u64,
}

impl Candidate {
    pub(super) fn new(image: Image) -> Self {
        Self { image, write_sequence: 0, applied_unknown: Vec::new(), node_id: 0 }
    }
}

/// The writes that a rollback can undo.
#[derive(Default)]
pub(super) struct UndoGraph {
    /// What a write replaced, by its sequence, the node after it and the node before it.
    edges: BTreeMap<(u64, u64, u64), Vec<Segment>>,
    last_node_id: u64,
}

impl UndoGraph {
    /// Applies each write to its candidate, and returns the distinct results. The candidates must have
    /// one `write_sequence`. It stops once there are more than [`MAX_CANDIDATES`].
    pub(super) fn apply_writes(
        &mut self,
        writes: impl Iterator<Item = (Candidate, Extent)>,
    ) -> Vec<Candidate> {
        let (mut groups, mut count) = (BTreeMap::<Vec<u64>, Vec<Candidate>>::new(), 0);
        for (mut candidate, extent) in writes {
            let (segment, mut replaced) = (Segment::from(extent), Vec::new());
            candidate.image.visit_replaced(&segment, |it| replaced.push(it));
            candidate.image.write(&segment);
            candidate.write_sequence += 1;
            let (sequence, parent_id) = (candidate.write_sequence, candidate.node_id);
            let group = groups.entry(candidate.applied_unknown.clone()).or_default();
            let node_id = match group.iter().find(|it| it.image == candidate.image) {
                Some(equal) => equal.node_id,
                None => {
                    (self.last_node_id, count) = (self.last_node_id + 1, count + 1);
                    group.push(Candidate { node_id: self.last_node_id, ..candidate });
                    self.last_node_id
                }
            };
            replaced.shrink_to_fit();
            self.edges.insert((sequence, node_id, parent_id), replaced);
            if count > MAX_CANDIDATES {
                break;
            }
        }
        let mut results = Vec::with_capacity(count);
        results.extend(groups.into_values().flatten());
        results
    }

    /// Returns the distinct states of `candidates` before their last writes.
    pub(super) fn undo_writes(&self, candidates: Vec<Candidate>) -> Vec<Candidate> {
        let (mut results, mut seen) = (Vec::new(), BTreeSet::new());
        for candidate in candidates {
            let Candidate { write_sequence: sequence, node_id, .. } = candidate;
            let edges: Vec<_> =
                (self.edges.range((sequence, node_id, 0)..(sequence, node_id + 1, 0)))
                    .filter(|((.., parent_id), _)| {
                        seen.insert((*parent_id, candidate.applied_unknown.clone()))
                    })
                    .collect();
            let copies = std::iter::repeat_n(candidate, edges.len());
            for ((&(.., parent_id), replaced), mut parent) in edges.into_iter().zip(copies) {
                replaced.iter().for_each(|segment| parent.image.write(segment));
                results.push(Candidate {
                    write_sequence: sequence - 1,
                    node_id: parent_id,
                    ..parent
                });
            }
        }
        results
    }

    /// Drops the writes up to `saved_sequence`, which no rollback may undo.
    pub(super) fn forget_up_to(&mut self, saved_sequence: u64) {
        self.edges = self.edges.split_off(&(saved_sequence.saturating_add(1), 0, 0));
        if self.edges.is_empty() {
            // An emptied map can keep its root node.
            self.edges.clear();
        }
    }
}
