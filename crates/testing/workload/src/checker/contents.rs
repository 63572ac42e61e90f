//! Checks a guest's answers against the writes that it can have applied.
//!
//! Answers are replayed in the order of their [`Position`], which the guest reports, so there is
//! no search over orders of acknowledged requests. Two things remain uncertain: which writes of
//! unknown outcome fill the gaps in `write_sequence`, and how far a rollback rewound. The model
//! keeps one [`Candidate`] per possibility, and each answer removes those that contradict it.

use std::collections::VecDeque;

use sandplane_lifecycle::Epoch;

use super::candidates::{Candidate, MAX_CANDIDATES, UndoGraph};
use super::violation::{Finding, require};
use crate::content::{Extent, Image};
use crate::history::GuestRequest;

/// A point in a session's order of writes. `write_sequence` only decreases in a rollback.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub(super) rollback_count: u64,
    pub(super) write_sequence: u64,
}

/// A successful guest request.
pub(super) struct Answer {
    pub(super) request_id: u64,
    /// Number of the session's requests that were invoked earlier.
    pub(super) request_index: u64,
    pub(super) position: Position,
    pub(super) epoch: Option<Epoch>,
    pub(super) request: GuestRequest,
    pub(super) sha256: Option<String>,
}

impl Answer {
    fn is_write(&self) -> bool {
        matches!(self.request, GuestRequest::Write(_))
    }

    /// A write precedes the reads that report the same `write_sequence`.
    fn get_order(&self) -> (Position, bool) {
        (self.position, !self.is_write())
    }
}

/// A write that may be applied at most once, at any position after `after`.
pub(super) struct UnknownWrite {
    pub(super) request_id: u64,
    pub(super) after: Position,
    /// The epoch of its token, which a VM no longer accepts once it has served a newer one.
    pub(super) epoch: Option<Epoch>,
    pub(super) extent: Extent,
    pub(super) acknowledgement: Option<Acknowledgement>,
}

/// The answer to a write whose `rollback_count` a concurrent request for a rollback left open.
#[derive(Clone, Copy)]
pub(super) struct Acknowledgement {
    pub(super) write_sequence: u64,
    /// Index of the first request that was invoked after the answer.
    pub(super) next_request_index: u64,
}

impl UnknownWrite {
    /// Returns whether this can be the next write after `position`.
    fn can_follow(&self, position: Position) -> bool {
        self.after <= position
            && (self.acknowledgement)
                .is_none_or(|it| it.write_sequence == position.write_sequence + 1)
    }

    /// Returns whether this is the next write after `position`, given that the request with
    /// `request_index` found the `rollback_count` of `position`.
    fn must_follow(&self, position: Position, request_index: u64) -> bool {
        self.can_follow(position)
            && self.after.rollback_count == position.rollback_count
            && self.acknowledgement.is_some_and(|it| it.next_request_index <= request_index)
    }
}

/// The model of one session's guest.
pub(super) struct ContentModel {
    /// Empty once [`MAX_CANDIDATES`] was exceeded.
    candidates: Vec<Candidate>,
    undo_graph: UndoGraph,
    /// Position of the last replayed answer.
    position: Position,
    /// Answers that wait for concurrent requests, in replay order.
    queue: VecDeque<Answer>,
    unknown_writes: Vec<UnknownWrite>,
    /// For each `rollback_count`, the highest position known to be saved, ascending.
    saved: Vec<Position>,
    /// The position from which the first replayed answer after each rollback continued.
    rollback_positions: Vec<Position>,
    pub(super) verified_count: u64,
    pub(super) unverified_count: u64,
}

impl ContentModel {
    pub(super) fn new(extents: &[Extent]) -> Self {
        Self {
            candidates: vec![Candidate::new(Image::from_extents(extents))],
            undo_graph: UndoGraph::default(),
            position: Position::default(),
            queue: VecDeque::new(),
            unknown_writes: Vec::new(),
            saved: Vec::new(),
            rollback_positions: Vec::new(),
            verified_count: 0,
            unverified_count: 0,
        }
    }

    pub(super) fn has_candidates(&self) -> bool {
        !self.candidates.is_empty()
    }

    pub(super) fn add_answer(&mut self, answer: Answer) {
        let index = self.queue.partition_point(|queued| queued.get_order() <= answer.get_order());
        self.queue.insert(index, answer);
    }

    pub(super) fn add_unknown_write(&mut self, write: UnknownWrite) {
        self.unknown_writes.push(write);
    }

    /// Records that no later rollback may rewind past `position`, and checks those already replayed.
    pub(super) fn mark_saved(&mut self, position: Position) -> Result<(), Finding> {
        let count = position.rollback_count;
        for later in
            self.rollback_positions.iter().rev().take_while(|later| later.rollback_count > count)
        {
            require!(
                later.write_sequence >= position.write_sequence,
                SavedWriteLost,
                "write_sequence was {} after a rollback, but {} was saved before it",
                later.write_sequence,
                position.write_sequence
            );
        }
        match self.saved.binary_search_by_key(&count, |saved| saved.rollback_count) {
            Ok(index) => self.saved[index] = self.saved[index].max(position),
            Err(index) => self.saved.insert(index, position),
        }
        self.undo_graph.forget_up_to(self.get_saved_sequence(self.position.rollback_count));
        Ok(())
    }

    /// Returns the highest `write_sequence` that was saved at or before `rollback_count`.
    fn get_saved_sequence(&self, rollback_count: u64) -> u64 {
        let earlier = self.saved.iter().filter(|saved| saved.rollback_count <= rollback_count);
        earlier.map(|saved| saved.write_sequence).max().unwrap_or(0)
    }

    /// Replays the queued answers up to `limit`, before which no request in flight can apply.
    pub(super) fn replay_until(&mut self, limit: Position) -> Result<(), Finding> {
        while let Some(answer) = self.queue.pop_front_if(|answer| answer.position <= limit) {
            self.replay(&answer)?;
        }
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
        }
        Ok(())
    }

    fn replay(&mut self, answer: &Answer) -> Result<(), Finding> {
        let Position { rollback_count, write_sequence } = answer.position;
        let request_id = answer.request_id;
        let is_rollback = rollback_count > self.position.rollback_count;
        require!(
            !answer.is_write() || (write_sequence > 0 && answer.position > self.position),
            DuplicateSequence,
            "write request {request_id} was acknowledged with write_sequence {write_sequence}, \
             which was already taken"
        );
        let preceding_sequence = write_sequence - u64::from(answer.is_write());
        if is_rollback {
            self.rollback_positions
                .push(Position { rollback_count, write_sequence: preceding_sequence });
            let saved_sequence = self.get_saved_sequence(rollback_count - 1);
            require!(
                preceding_sequence >= saved_sequence,
                SavedWriteLost,
                "request {request_id} found write_sequence {preceding_sequence} after a rollback, \
                 but {saved_sequence} was saved"
            );
            // A save after an intermediate rollback protects none of the replayed writes.
            let kept_sequence = self.get_saved_sequence(self.position.rollback_count);
            self.rewind_candidates(kept_sequence, preceding_sequence);
        }
        self.position = answer.position;
        self.fill_gap(preceding_sequence, answer.request_index)?;
        if self.candidates.is_empty() {
            self.unverified_count += 1;
            self.unknown_writes.clear();
            return Ok(());
        }

        let mut retain_matching = |nonce, ranges| {
            self.candidates.retain(|candidate| {
                Some(candidate.image.compute_digest(nonce, ranges)) == answer.sha256
            });
        };
        match &answer.request {
            GuestRequest::Read(range) => retain_matching("", std::slice::from_ref(range)),
            GuestRequest::Digest { nonce, ranges } => retain_matching(nonce, ranges),
            GuestRequest::Write(extent) => {
                let writes = self.candidates.drain(..).map(|candidate| (candidate, *extent));
                self.candidates = self.undo_graph.apply_writes(writes);
            }
            GuestRequest::Status | GuestRequest::BackgroundWrites(_) => {}
        }
        require!(
            !self.candidates.is_empty(),
            ContentMismatch,
            "request {request_id} returned SHA-256 {} at write_sequence {write_sequence}, which \
             differs from the model",
            answer.sha256.as_deref().unwrap_or("null")
        );
        self.verified_count += 1;
        self.drop_resolved_writes(answer.epoch);
        Ok(())
    }

    /// Replaces each candidate by its earlier states from which `target_sequence` is reachable.
    fn rewind_candidates(&mut self, saved_sequence: u64, target_sequence: u64) {
        let max_gap = self.unknown_writes.len() as u64;
        let mut level = std::mem::take(&mut self.candidates);
        let Some(current) = level.first().map(|it| it.write_sequence) else { return };
        let highest = target_sequence.min(current);
        let lowest = target_sequence.saturating_sub(max_gap).max(saved_sequence).min(highest);
        for sequence in (lowest..=current).rev() {
            if sequence < current {
                level = self.undo_graph.undo_writes(level);
            }
            if self.candidates.len() + level.len() > MAX_CANDIDATES {
                return self.candidates.clear();
            }
            if sequence <= highest {
                self.candidates.extend(level.iter().cloned());
            }
        }
    }

    /// Advances every candidate to `target_sequence` with each possible order of unknown writes.
    /// `request_index` is that of the answer which shows the gap.
    fn fill_gap(&mut self, target_sequence: u64, request_index: u64) -> Result<(), Finding> {
        if self.candidates.iter().all(|candidate| candidate.write_sequence == target_sequence) {
            return Ok(());
        }
        while let Some(sequence) = self.candidates.iter().map(|it| it.write_sequence).min()
            && sequence < target_sequence
        {
            let level: Vec<_> =
                self.candidates.extract_if(.., |it| it.write_sequence == sequence).collect();
            let position = Position { write_sequence: sequence, ..self.position };
            let certain_id = (self.unknown_writes.iter())
                .find(|write| write.must_follow(position, request_index))
                .map(|write| write.request_id);
            let is_possible = |write: &UnknownWrite| {
                write.can_follow(position) && certain_id.is_none_or(|id| id == write.request_id)
            };
            let writes = level.iter().flat_map(|candidate| {
                let unapplied = (self.unknown_writes.iter())
                    .filter(|write| !candidate.applied_unknown.contains(&write.request_id));
                let can_fill_gap = unapplied.clone().count() as u64 >= target_sequence - sequence;
                unapplied.filter(move |write| can_fill_gap && is_possible(write)).map(|write| {
                    let mut successor = candidate.clone();
                    successor.applied_unknown.push(write.request_id);
                    successor.applied_unknown.sort_unstable();
                    (successor, write.extent)
                })
            });
            self.candidates.extend(self.undo_graph.apply_writes(writes));
            if self.candidates.len() > MAX_CANDIDATES {
                self.candidates.clear();
                return Ok(());
            }
        }
        require!(
            !self.candidates.is_empty(),
            UnexplainedWrite,
            "write_sequence reached {target_sequence}, which the acknowledged writes and {} of \
             unknown outcome cannot explain",
            self.unknown_writes.len()
        );
        Ok(())
    }

    /// Drops the unknown writes that every candidate has applied or that `served_epoch` fences.
    fn drop_resolved_writes(&mut self, served_epoch: Option<Epoch>) {
        self.unknown_writes.retain(|write| {
            let is_fenced = write.epoch.is_some() && write.epoch < served_epoch;
            let has_applied = |state: &Candidate| state.applied_unknown.contains(&write.request_id);
            !is_fenced && !self.candidates.iter().all(has_applied)
        });
        for candidate in &mut self.candidates {
            candidate
                .applied_unknown
                .retain(|id| self.unknown_writes.iter().any(|write| write.request_id == *id));
        }
    }
}
