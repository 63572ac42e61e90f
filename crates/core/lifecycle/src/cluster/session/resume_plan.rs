//! Deciding what a resume does. The state machine carries the plan out, and a replica predicts it.

use sandplane_testpoint::is_bug_planted;

use crate::{
    Attempt, CallId, ClusterState, DeadReason, Epoch, LeaseState, Refusal, ResumeFence,
    ResumeOptions, RulesVersion, Session, SessionState,
};

/// The transition of an accepted resume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResumePlan {
    /// The request has been applied before, and its result is current.
    Repeat,
    /// It waits for the VM that is being restored.
    JoinRestore,
    /// A new VM restores the saved snapshot. This and `RollBack` can still find no host.
    Restore,
    /// A new VM restores the saved snapshot or else the template, and replaces any former VM once it is active.
    RollBack,
    /// The activated VM serves, which ends its eviction if it has one.
    ReturnToVm,
    /// The activated VM serves, although its host has given up saving it.
    ReturnToUnsavableVm,
}

impl ClusterState {
    /// Returns what a resume of `session` does in this state.
    pub fn plan_resume(
        &self,
        session: &Session,
        options: &ResumeOptions,
        fence: Option<ResumeFence>,
    ) -> Result<ResumePlan, Refusal> {
        let may_restart = session.may_restart_from_template();
        if session.dead_reason() != Some(DeadReason::VmUnsavable) && !may_restart {
            session.check_not_dead()?;
        }
        let has_version4_rules = self.rules_version >= RulesVersion::Version4;
        if has_version4_rules {
            // A duplicate of a call that ended before the latest eviction must not unpin the restore.
            if options.host.is_none()
                && session.starting.as_ref().is_some_and(|vm| vm.pinned_host.is_some())
            {
                session.check_no_later_eviction(fence)?;
            }
            if session.is_repeated_resume(options, fence.and_then(|fence| fence.request_id)) {
                return Ok(ResumePlan::Repeat);
            }
        }
        if self.can_return_to_unsavable_vm(session, options)? {
            if session.is_unverified {
                self.check_rollback_consent(session, options)?;
            }
            options.epoch.map_or(Ok(()), |epoch| session.check_epoch(epoch))?;
            session.check_no_later_eviction(fence)?;
            return Ok(ResumePlan::ReturnToUnsavableVm);
        }
        if may_restart {
            return self.check_rollback_consent(session, options).map(|()| ResumePlan::RollBack);
        }
        session.check_not_dead()?;
        if session.is_rollback_required() {
            self.check_rollback_consent(session, options)?;
            // A VM that was adopted after a recovery is newer than the saved snapshot.
            if !session.has_leased_vm() {
                if session.saved().is_none_or(|saved| saved.is_corrupt()) {
                    return Err(Refusal::NothingSaved);
                }
                return self.check_rollback_target(session).map(|()| ResumePlan::RollBack);
            }
        } else {
            // Before version 4, the epoch of a rollback stayed valid for the life of its VM.
            let repeats_rollback = (!has_version4_rules
                || is_bug_planted("r7_rollback_epoch_stays_valid"))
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
            Ok(ResumePlan::JoinRestore)
        } else if self.is_eviction_irrevocable(session) {
            Err(Refusal::AwaitingDrain)
        } else if session.activated.is_some() {
            Ok(ResumePlan::ReturnToVm)
        } else {
            Ok(ResumePlan::Restore)
        }
    }

    pub(crate) fn check_rollback_consent(
        &self,
        session: &Session,
        options: &ResumeOptions,
    ) -> Result<(), Refusal> {
        let is_current =
            options.epoch == Some(session.epoch) || is_bug_planted("r7_rollback_ignores_epoch");
        let is_requested = options.allow_rollback && is_current;
        if !is_requested && !session.is_rollback_accepted_by_policy(options) {
            return Err(Refusal::RollbackRequired(session.epoch));
        }
        self.check_recovered_rollback(session)
    }

    /// Returns whether `session` has an unsavable VM that `options` keep, and whose agent has a lease.
    /// Refuses while an agent may still find that VM.
    fn can_return_to_unsavable_vm(
        &self,
        session: &Session,
        options: &ResumeOptions,
    ) -> Result<bool, Refusal> {
        let is_return = session.is_vm_unsavable()
            && !session.would_discard_unsavable_vm(options)
            && session.starting.is_none();
        let Some(vm) = session.activated.as_ref().filter(|_| is_return) else { return Ok(false) };
        let host = &self.hosts[&vm.placement.host];
        let is_leased = host.lease().state < LeaseState::Expired;
        if is_leased && host.incarnation == vm.placement.incarnation {
            return Ok(true);
        }
        let is_search_pending =
            is_leased && session.extension().last_vm.absent_in != Some(host.incarnation);
        let is_awaited = (is_search_pending || session.dead_reason().is_some())
            && !self.is_activated_vm_lost(session);
        if is_awaited { Err(Refusal::AwaitingVm(host.id.clone())) } else { Ok(false) }
    }
}

impl Session {
    /// Refuses a resume that would undo an eviction after the first `eviction_count`.
    fn check_eviction_count(&self, eviction_count: Attempt) -> Result<(), Refusal> {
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

    fn check_no_later_eviction(&self, fence: Option<ResumeFence>) -> Result<(), Refusal> {
        if fence.is_some_and(|fence| fence.eviction_count < self.attempt) {
            return Err(Refusal::LaterEviction(self.attempt));
        }
        Ok(())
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
