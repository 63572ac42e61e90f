//! Pairs one session's requests with their responses and feeds both models.

use sandplane_lifecycle::{SessionId, SessionState};
use sandplane_protocol::guest::ByteRange;

use super::contents::{Acknowledgement, Answer, ContentModel, Position, UnknownWrite};
use super::lifecycle::{Knowledge, LifecycleModel};
use super::violation::{Finding, Violation, require};
use super::{CheckReport, InvalidStep};
use crate::history::{GuestRequest, Operation, Outcome, Step};

/// A request in flight, and what was known when it was sent.
struct PendingRequest {
    id: u64,
    /// Number of the session's requests that were invoked earlier.
    index: u64,
    operation: Operation,
    knowledge: Knowledge,
    position: Position,
}

/// Checks the history of one session, up to its first violation.
pub(crate) struct SessionChecker {
    id: SessionId,
    lifecycle: LifecycleModel,
    contents: ContentModel,
    pending: Vec<PendingRequest>,
    /// The highest position in any answer. An ambiguous `rollback_count` counts as its lowest possible value.
    position: Position,
    /// After [`Step::Audit`], the ranges that have not been compared yet.
    unaudited_ranges: Option<Vec<ByteRange>>,
    request_count: u64,
    refused_count: u64,
    unknown_count: u64,
    time_ns: u64,
    is_finished: bool,
    violation: Option<Box<Violation>>,
}

impl SessionChecker {
    pub(crate) fn new(id: SessionId) -> Self {
        Self {
            id,
            lifecycle: LifecycleModel::default(),
            contents: ContentModel::new(&[]),
            pending: Vec::new(),
            position: Position::default(),
            unaudited_ranges: None,
            request_count: 0,
            refused_count: 0,
            unknown_count: 0,
            time_ns: 0,
            is_finished: false,
            violation: None,
        }
    }

    pub(crate) fn id(&self) -> &SessionId {
        &self.id
    }

    pub(crate) fn request_count(&self) -> u64 {
        self.request_count
    }

    pub(crate) fn violation(&self) -> Option<&Violation> {
        self.violation.as_deref()
    }

    pub(crate) fn check_step(&mut self, time_ns: u64, step: Step) -> Result<(), InvalidStep> {
        self.time_ns = time_ns;
        match step {
            _ if self.is_finished => {}
            Step::Declare(_) if self.request_count > 0 => return Err(InvalidStep::LateDeclaration),
            Step::Declare(extents) => self.contents = ContentModel::new(&extents),
            Step::AllowDamage => self.lifecycle.is_damage_allowed = true,
            Step::Audit(ranges) => self.unaudited_ranges = Some(ranges),
            Step::Invoke { request: id, operation } => {
                if self.pending.iter().any(|pending| pending.id == id) {
                    return Err(InvalidStep::AlreadyInFlight(id));
                }
                // A delete during the cleanup must not excuse a failed audit.
                if matches!(operation, Operation::Delete { .. }) {
                    self.run_check(Self::check_audit);
                }
                let index = self.request_count;
                self.request_count += 1;
                self.lifecycle.invoke(&operation);
                let (knowledge, position) = (self.lifecycle.knowledge, self.position);
                self.pending.reserve_exact(1);
                self.pending.push(PendingRequest { id, index, operation, knowledge, position });
            }
            Step::Complete { request: id, outcome } => {
                let index = self.pending.iter().position(|pending| pending.id == id);
                let index = index.ok_or(InvalidStep::NotInFlight(id))?;
                if !is_possible_outcome(&self.pending[index].operation, &outcome) {
                    return Err(InvalidStep::MismatchedOutcome(id));
                }
                let request = self.pending.remove(index);
                self.complete(request, outcome);
            }
        }
        Ok(())
    }

    /// Ends the session's history and adds its result to `report`. Later steps are ignored.
    pub(crate) fn finish(&mut self, report: &mut CheckReport) {
        while let Some(request) = self.pending.pop() {
            self.complete(request, Outcome::Unknown(String::new()));
        }
        self.run_check(Self::check_audit);
        self.is_finished = true;
        report.session_count += 1;
        report.request_count += self.request_count;
        report.refused_count += self.refused_count;
        report.unknown_count += self.unknown_count;
        report.verified_answer_count += self.contents.verified_count;
        report.unverified_answer_count += self.contents.unverified_count;
        report.rollback_count += self.lifecycle.knowledge.rollback_count.min(self.request_count);
        let is_audited = self.unaudited_ranges.as_ref().is_some_and(Vec::is_empty);
        report.audited_session_count += u64::from(is_audited && self.contents.has_candidates());
        report.violations.extend(self.violation().cloned());
    }

    fn run_check(&mut self, check: impl FnOnce(&mut Self) -> Result<(), Finding>) {
        if self.violation.is_none()
            && let Err(Finding { rule, message }) = check(self)
        {
            let (promise, session, time_ns) = (rule.promise(), self.id.clone(), self.time_ns);
            self.violation = Some(Box::new(Violation { promise, rule, session, time_ns, message }));
        }
    }

    fn complete(&mut self, request: PendingRequest, outcome: Outcome) {
        self.refused_count += u64::from(matches!(outcome, Outcome::Refused(_)));
        self.unknown_count += u64::from(matches!(outcome, Outcome::Unknown(_)));
        self.run_check(|this| match request.operation {
            Operation::Guest { .. } => {
                this.check_guest_outcome(request, outcome)?;
                let in_flight = this.pending.iter().filter_map(|pending| {
                    matches!(pending.operation, Operation::Guest { .. }).then_some(pending.position)
                });
                this.contents.replay_until(in_flight.min().unwrap_or(this.position))
            }
            _ => this.check_lifecycle_outcome(&request, &outcome),
        });
    }

    fn check_lifecycle_outcome(
        &mut self,
        request: &PendingRequest,
        outcome: &Outcome,
    ) -> Result<(), Finding> {
        self.lifecycle.complete(&request.operation, outcome, &request.knowledge)?;
        let Outcome::Session(view) = outcome else { return Ok(()) };
        require!(
            view.rollback_count >= request.position.rollback_count,
            AcknowledgedWriteLost,
            "request {} found rollback_count {}, but the write_sequence of earlier answers needs {}",
            request.id,
            view.rollback_count,
            request.position.rollback_count
        );
        if view.rollback_count == request.position.rollback_count
            && (matches!(request.operation, Operation::Checkpoint { .. })
                || (view.state == SessionState::Idle && !view.rollback_required))
        {
            self.contents.mark_saved(request.position)?;
        }
        Ok(())
    }

    fn check_guest_outcome(
        &mut self,
        pending: PendingRequest,
        outcome: Outcome,
    ) -> Result<(), Finding> {
        let PendingRequest {
            id: request_id,
            index: request_index,
            operation,
            knowledge,
            position: before,
        } = pending;
        if let Outcome::Refused(code) = outcome {
            return self.lifecycle.check_refusal(&operation, code, &knowledge);
        }
        let Operation::Guest { epoch, request } = operation else { return Ok(()) };
        let mut acknowledgement = None;
        if let Outcome::Answer { write_sequence, sha256 } = outcome {
            require!(
                !knowledge.is_destroyed,
                AnswerAfterDelete,
                "request {request_id} was sent after a delete returned 204, and was answered"
            );
            if let Some(epoch) = epoch {
                require!(
                    epoch >= knowledge.min_token_epoch,
                    StaleTokenAccepted,
                    "request {request_id} was answered with the token of epoch {epoch}, but every \
                     token before epoch {} was outdated when it was sent",
                    knowledge.min_token_epoch
                );
                let known = &mut self.lifecycle.knowledge;
                known.min_token_epoch = known.min_token_epoch.max(epoch);
            }
            if let Some(rollback_count) = self.lifecycle.find_rollback_count(epoch, &knowledge) {
                let position = Position { rollback_count, write_sequence };
                let answer = Answer { request_id, request_index, position, epoch, request, sha256 };
                return self.check_answer(answer, before);
            }
            let counts = self.lifecycle.find_rollback_count_range(&knowledge);
            let rollback_count = before.rollback_count.max(*counts.start());
            let mut position = Position { rollback_count, write_sequence };
            let is_write = matches!(request, GuestRequest::Write(_));
            if position < before || (position == before && is_write) {
                require!(
                    rollback_count < *counts.end(),
                    AcknowledgedWriteLost,
                    "request {request_id} found write_sequence {}, but {} was reported before it \
                     was sent, and no requested rollback remains to explain that",
                    write_sequence.saturating_sub(u64::from(is_write)),
                    before.write_sequence
                );
                position.rollback_count += 1;
            }
            self.position = self.position.max(position);
            acknowledgement =
                Some(Acknowledgement { write_sequence, next_request_index: self.request_count });
            self.contents.unverified_count += 1;
        }
        if let GuestRequest::Write(extent) = request {
            let write = UnknownWrite { request_id, after: before, epoch, extent, acknowledgement };
            self.contents.add_unknown_write(write);
        }
        Ok(())
    }

    fn check_answer(&mut self, answer: Answer, before: Position) -> Result<(), Finding> {
        let is_write = matches!(answer.request, GuestRequest::Write(_));
        require!(
            answer.position > before || (answer.position == before && !is_write),
            AcknowledgedWriteLost,
            "request {} found write_sequence {} at rollback_count {}, but {} at rollback_count {} \
             was reported before it was sent",
            answer.request_id,
            answer.position.write_sequence.saturating_sub(u64::from(is_write)),
            answer.position.rollback_count,
            before.write_sequence,
            before.rollback_count
        );
        if let (Some(unaudited), GuestRequest::Digest { ranges, .. }) =
            (&mut self.unaudited_ranges, &answer.request)
        {
            unaudited.retain(|range| !ranges.contains(range));
        }
        self.position = self.position.max(answer.position);
        self.contents.add_answer(answer);
        Ok(())
    }

    fn check_audit(&mut self) -> Result<(), Finding> {
        let Some(unaudited) = &self.unaudited_ranges else { return Ok(()) };
        let state = self.lifecycle.get_latest_state();
        require!(
            unaudited.is_empty() || self.lifecycle.is_unrecoverable() || self.lifecycle.is_absent(),
            NotSettled,
            "{} ranges could not be compared after faults healed; the last state was {}",
            unaudited.len(),
            state.map_or("unknown", SessionState::as_str)
        );
        require!(
            self.contents.has_candidates() || self.lifecycle.is_unrecoverable(),
            NotSettled,
            "the audit compared nothing, because writes of unknown outcome allow too many states"
        );
        Ok(())
    }
}

fn is_possible_outcome(operation: &Operation, outcome: &Outcome) -> bool {
    match (operation, outcome) {
        (_, Outcome::Refused(_) | Outcome::Unknown(_)) => true,
        (
            Operation::Delete { .. }
            | Operation::Guest { request: GuestRequest::BackgroundWrites(_), .. },
            outcome,
        ) => *outcome == Outcome::Done,
        (Operation::Guest { .. }, outcome) => matches!(outcome, Outcome::Answer { .. }),
        (_, outcome) => matches!(outcome, Outcome::Session(_)),
    }
}
