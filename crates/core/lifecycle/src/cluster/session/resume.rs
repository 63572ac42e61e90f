//! Resuming a session, and voiding the duplicates of a resume however late they arrive.
//!
//! - A consent to a rollback names an epoch, and the epoch rises when a VM is lost. So a consent
//!   covers only a loss that preceded it.
//! - A [`ResumeFence`] names the evictions that its sender has seen. So a resume undoes only an
//!   eviction that began before its call ended.
//! - A repeat with an outdated epoch joins the resume that replaced that epoch, and changes nothing.

use sandplane_testpoint::{is_bug_planted, record_coverage};
use serde::{Deserialize, Serialize};

use super::Contact;
use crate::cluster::transaction::Transaction;
use crate::{Attempt, DeadReason, Epoch, Refusal, ResumeOptions, Session, SessionId, SessionState};

/// A random number that all attempts of one call share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CallId(pub u64);

/// What distinguishes a resume from a duplicate of an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumeFence {
    /// The resume is refused if it would undo an eviction with a higher number.
    pub eviction_count: Attempt,
    /// Identifies the call.
    pub request_id: Option<CallId>,
}

impl Session {
    /// Returns the number of its latest eviction.
    pub fn eviction_count(&self) -> Attempt {
        self.attempt
    }

    /// Refuses a resume that would undo an eviction after the first `eviction_count`.
    pub fn check_eviction_count(&self, eviction_count: Attempt) -> Result<(), Refusal> {
        let is_evicted = matches!(self.state(), SessionState::Evicting | SessionState::Idle);
        // The epoch alone fences a rollback.
        if is_evicted
            && !self.is_rollback_required()
            && self.attempt > eviction_count
            && !is_bug_planted("r7_late_resume_wakes_session")
        {
            return Err(Refusal::LaterEviction(self.attempt));
        }
        Ok(())
    }

    /// Lets a pinned restore move, because a resume that accepts any host now waits for it. The
    /// result is that of the two resumes in the opposite order.
    fn unpin_restore(&mut self, fence: Option<ResumeFence>) -> Result<(), Refusal> {
        let Some(vm) = self.starting.as_mut().filter(|vm| vm.pinned_host.is_some()) else {
            return Ok(());
        };
        // The request may be a duplicate of a call that ended before the latest eviction.
        if fence.is_some_and(|fence| fence.eviction_count < self.attempt) {
            return Err(Refusal::LaterEviction(self.attempt));
        }
        vm.pinned_host = None;
        Ok(())
    }

    fn has_leased_vm(&self) -> bool {
        self.activated.as_ref().is_some_and(|vm| vm.contact == Contact::Leased)
    }

    /// Returns whether the request has been applied, and its result is the current binding or the
    /// VM that is starting. Requests that accept the same rollback count as one.
    fn is_repeated_resume(&self, options: &ResumeOptions, request_id: Option<CallId>) -> bool {
        let Some(epoch) = options.epoch.filter(|&epoch| epoch < self.epoch) else { return false };
        let is_same_call = request_id.is_some() && request_id == self.extension().resume_request_id;
        let is_same_rollback = options.allow_rollback && self.get_rollback_epoch() == Some(epoch);
        // A resume either assigns a VM, whose id is its first epoch, or raises the epoch by one.
        let is_result_current = self.activated.as_ref().is_some_and(|vm| {
            self.state() == SessionState::Active
                && self.epoch == epoch.next().max(Epoch(vm.placement.vm.0))
        });
        (is_same_call || is_same_rollback) && (self.starting.is_some() || is_result_current)
    }

    /// Returns the epoch of the rollback that its starting VM, or else its activated VM, carries out.
    fn get_rollback_epoch(&self) -> Option<Epoch> {
        match &self.starting {
            Some(vm) => vm.rollback_epoch,
            None => self.activated.as_ref().and_then(|vm| vm.rollback_epoch),
        }
    }
}

impl Transaction<'_> {
    pub(crate) fn resume(
        &mut self,
        id: &SessionId,
        options: ResumeOptions,
        fence: Option<ResumeFence>,
    ) -> Result<(), Refusal> {
        let request_id = fence.and_then(|fence| fence.request_id);
        let mut is_repeat = false;
        self.update_session(id, |transaction, session| {
            if session.dead_reason() != Some(DeadReason::VmUnsavable) {
                session.check_not_dead()?;
            }
            is_repeat = transaction.has_version4_rules()
                && session.is_repeated_resume(&options, request_id);
            if options.host.is_none() && transaction.has_version4_rules() {
                session.unpin_restore(fence)?;
            }
            if is_repeat {
                record_coverage("repeated_resume_joined");
                return Ok(());
            }
            let previous_epoch = session.epoch;
            // Only a request that names an epoch is refused because of its own earlier attempt.
            let request_id = request_id.filter(|_| options.epoch.is_some());
            transaction.make_active(session, options, fence)?;
            if session.epoch != previous_epoch
                && session.extension().resume_request_id != request_id
            {
                session.extension_mut().resume_request_id = request_id;
            }
            Ok(())
        })?;
        self.accepted.is_new = !is_repeat;
        Ok(())
    }

    fn make_active(
        &self,
        session: &mut Session,
        options: ResumeOptions,
        fence: Option<ResumeFence>,
    ) -> Result<(), Refusal> {
        if self.return_to_unsavable_vm(session, &options, fence)? {
            return Ok(());
        }
        session.check_not_dead()?;
        if session.is_rollback_required() {
            let is_current =
                options.epoch == Some(session.epoch) || is_bug_planted("r7_rollback_ignores_epoch");
            if !options.allow_rollback || !is_current {
                return Err(Refusal::RollbackRequired(session.epoch));
            }
            self.state.check_recovered_rollback(session)?;
            if !session.has_leased_vm() {
                return self.roll_back(session, options);
            }
            // A VM that was adopted after a restore is newer than the saved snapshot.
            self.accept_adopted_vm(session, options.epoch);
        } else {
            // Before version 4, the epoch of a rollback stayed valid for the life of its VM.
            let keeps_rollback_epoch =
                !self.has_version4_rules() || is_bug_planted("r7_rollback_epoch_stays_valid");
            let repeats_rollback = keeps_rollback_epoch
                && options.allow_rollback
                && options.epoch == session.get_rollback_epoch();
            if let Some(epoch) = options.epoch.filter(|_| !repeats_rollback) {
                session.check_epoch(epoch)?;
            }
            if let Some(fence) = fence {
                session.check_eviction_count(fence.eviction_count)?;
            }
        }
        if session.starting.is_some() {
            return Ok(());
        }
        if self.state.is_eviction_irrevocable(session) {
            return Err(Refusal::AwaitingDrain);
        }
        if self.state.is_being_drained(session) {
            session.defer_drain();
        } else if session.state() == SessionState::Evicting {
            session.clear_deferred_drain();
        }
        let Some(vm) = &mut session.activated else {
            return self.start_vm(session, options.host, &options.candidates, None);
        };
        if vm.eviction.is_some() {
            // The new epoch voids the eviction's completion, which may be in flight.
            vm.eviction = None;
            session.epoch = session.epoch.next();
        }
        vm.resume_index = self.index();
        Ok(())
    }

    /// Records that a client has accepted the state of the activated VM at `epoch`, after a restore.
    pub(crate) fn accept_adopted_vm(&self, session: &mut Session, epoch: Option<Epoch>) {
        session.activated.iter_mut().for_each(|vm| vm.rollback_epoch = epoch);
        session.rollback_count += 1;
        (session.is_unverified, session.has_lost_vm) = (false, false);
        if self.has_version4_rules() {
            session.record_rollback_to_adopted_vm();
        }
    }

    /// Starts a replacement VM. The old one is kept until the replacement is active.
    fn roll_back(&self, session: &mut Session, options: ResumeOptions) -> Result<(), Refusal> {
        if session.saved().is_none_or(|saved| saved.is_corrupt()) {
            return Err(Refusal::NothingSaved);
        }
        self.check_rollback_target(session)?;
        self.start_vm(session, options.host, &options.candidates, options.epoch)?;
        self.require_host_verification(session);
        Ok(())
    }

    /// Voids the resumes that were sent while the VM of `previous` was serving, if `session` has
    /// lost that VM or has saved it without an eviction.
    pub(crate) fn fence_earlier_resumes(&self, previous: &Session, session: &mut Session) {
        let has_stopped = previous.has_leased_vm() && !session.has_leased_vm();
        if !has_stopped || session.epoch != previous.epoch || !self.has_version4_rules() {
            return;
        }
        if session.activated.is_some() || session.has_lost_vm {
            if !is_bug_planted("r7_loss_keeps_epoch") {
                session.epoch = session.epoch.next();
            }
        } else if previous.state() == SessionState::Active {
            session.attempt = session.attempt.next();
        }
    }
}
