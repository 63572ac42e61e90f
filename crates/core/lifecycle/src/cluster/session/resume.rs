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
use crate::{Attempt, Epoch, Refusal, ResumeOptions, ResumePlan, Session, SessionId, SessionState};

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

    pub(crate) fn has_leased_vm(&self) -> bool {
        self.activated.as_ref().is_some_and(|vm| vm.contact == Contact::Leased)
    }
}

impl Transaction<'_> {
    pub(crate) fn resume(
        &mut self,
        id: &SessionId,
        options: ResumeOptions,
        fence: Option<ResumeFence>,
    ) -> Result<(), Refusal> {
        let mut is_repeat = false;
        self.update_session(id, |transaction, session| {
            let plan = transaction.state.plan_resume(session, &options, fence)?;
            if transaction.state.is_unreported_lookup_missing(session, &options) {
                return Err(Refusal::StaleObservation);
            }
            is_repeat = plan == ResumePlan::Repeat;
            let previous_epoch = session.epoch;
            // Only a request that names an epoch is refused because of its own earlier attempt.
            let request_id = options.epoch.and(fence).and_then(|fence| fence.request_id);
            transaction.apply_resume_plan(session, plan, options)?;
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

    fn apply_resume_plan(
        &self,
        session: &mut Session,
        plan: ResumePlan,
        options: ResumeOptions,
    ) -> Result<(), Refusal> {
        // A resume that accepts any host lets a pinned restore move, as in the opposite order.
        if let Some(vm) = &mut session.starting
            && options.host.is_none()
            && self.has_version4_rules()
        {
            vm.pinned_host = None;
        }
        match plan {
            ResumePlan::Repeat => record_coverage("repeated_resume_joined"),
            ResumePlan::JoinRestore => {}
            ResumePlan::Restore => {
                self.start_vm(session, options.host, &options.candidates, None)?
            }
            ResumePlan::RollBack => {
                let epoch = options.epoch.or(Some(session.epoch));
                self.start_vm(session, options.host, &options.candidates, epoch)?;
                self.require_host_verification(session);
            }
            ResumePlan::ReturnToVm => {
                if session.is_rollback_required() {
                    self.accept_adopted_vm(session, options.epoch);
                }
                self.return_to_vm(session);
            }
            ResumePlan::ReturnToUnsavableVm => {
                if session.is_unverified {
                    self.accept_adopted_vm(session, options.epoch);
                }
                self.return_to_unsavable_vm(session);
            }
        }
        if let (ResumePlan::Restore | ResumePlan::RollBack, Some(vm)) =
            (plan, &mut session.starting)
        {
            vm.skips_peer = options.skips_peer;
        }
        Ok(())
    }

    fn return_to_vm(&self, session: &mut Session) {
        if self.state.is_being_drained(session) {
            session.defer_drain();
        } else if session.state() == SessionState::Evicting {
            session.clear_deferred_drain();
        }
        let Some(vm) = &mut session.activated else { return };
        if vm.eviction.take().is_some() {
            // The new epoch voids the eviction's completion, which may be in flight.
            session.epoch = session.epoch.next();
        }
        vm.resume_index = self.index();
    }

    /// Records that a client has accepted the state of the activated VM at `epoch`, after a recovery.
    fn accept_adopted_vm(&self, session: &mut Session, epoch: Option<Epoch>) {
        session.activated.iter_mut().for_each(|vm| vm.rollback_epoch = epoch);
        session.count_rollback(None);
        session.confirm_destination();
        (session.is_unverified, session.has_lost_vm) = (false, false);
        if self.has_version4_rules() {
            session.record_rollback_to_adopted_vm();
        }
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
