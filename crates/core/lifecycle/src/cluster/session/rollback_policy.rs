//! An owner's consent, given in advance, to the rollbacks of a session (R38).
//!
//! It replaces `allow_rollback`, but not the epoch: a request must still have read the epoch after the
//! loss, so that the late duplicate of an earlier request accepts nothing (R7).

use sandplane_encoding::Numbered;
use sandplane_testpoint::is_bug_planted;

use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, DeadReason, Generation, Refusal, ResumeOptions, RollbackPolicy, Session,
    SessionId,
};

/// Part of a session's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct SessionFields {
    #[tag(1)]
    is_automatic: bool,
    #[tag(2)]
    generation: Generation,
    /// When the snapshot from which the latest rollback started was recorded, in milliseconds since 1970.
    #[tag(3)]
    target_unix_millis: Option<i64>,
}

impl Session {
    /// Returns whether its rollbacks need `allow_rollback`.
    pub fn rollback_policy(&self) -> RollbackPolicy {
        if self.extension().rollback.is_automatic {
            RollbackPolicy::Automatic
        } else {
            RollbackPolicy::Manual
        }
    }

    /// Returns the version of [`Self::rollback_policy`].
    pub fn rollback_policy_generation(&self) -> Generation {
        self.extension().rollback.generation
    }

    /// Returns when the snapshot from which its latest rollback started was recorded, in milliseconds since
    /// 1970. `None` if that rollback started from the template, or continued on a recovered VM.
    pub fn get_rollback_target_time(&self) -> Option<i64> {
        self.extension().rollback.target_unix_millis
    }

    /// Returns whether its policy accepts the loss of its latest VM, which a resume has yet to replace.
    fn has_automatic_rollback(&self) -> bool {
        // A recovery's mark stands for work of unknown extent, which no owner has foreseen.
        let is_recovered = (self.is_unverified || self.get_unrecorded_capture().is_some())
            && !is_bug_planted("r38_policy_accepts_recovery");
        let has_lost_vm = match self.saved() {
            Some(saved) => self.is_rollback_required() && !saved.is_corrupt(),
            None => {
                self.is_rollback_required()
                    || (self.exists()
                        && matches!(
                            self.dead_reason(),
                            Some(DeadReason::VmExited | DeadReason::HostLost)
                        ))
            }
        };
        self.extension().rollback.is_automatic && has_lost_vm && !is_recovered
    }

    /// Returns whether a resume with `options` has the consent of its policy.
    pub(super) fn is_rollback_accepted_by_policy(&self, options: &ResumeOptions) -> bool {
        let has_read_loss = options.epoch.or(options.loss_epoch) == Some(self.epoch)
            || is_bug_planted("r38_policy_ignores_epoch");
        has_read_loss && self.has_automatic_rollback()
    }

    /// Records a completed rollback to a snapshot that was recorded at `target_unix_millis`.
    pub(super) fn count_rollback(&mut self, target_unix_millis: Option<i64>) {
        self.rollback_count += 1;
        if self.get_rollback_target_time() != target_unix_millis {
            self.extension_mut().rollback.target_unix_millis = target_unix_millis;
        }
    }

    pub(crate) fn set_rollback_policy(&mut self, policy: RollbackPolicy) {
        if self.rollback_policy() != policy {
            self.extension_mut().rollback.is_automatic = policy == RollbackPolicy::Automatic;
        }
    }

    /// Selects the manual policy, and voids the updates that expect a generation below `min_generation`.
    pub(crate) fn reset_rollback_policy(&mut self, min_generation: Generation) {
        let fields = &mut self.extension_mut().rollback;
        fields.is_automatic = false;
        fields.generation = fields.generation.next().max(min_generation);
    }

    /// Returns whether a rollback has no snapshot to start from, and its policy lets it use the template.
    pub(super) fn may_restart_from_template(&self) -> bool {
        self.saved.is_none() && self.has_automatic_rollback()
    }
}

impl ClusterState {
    /// Returns whether the next resume of `session` rolls it back under its policy.
    pub fn does_resume_roll_back(&self, session: &Session) -> bool {
        let is_refused = || {
            let plan = self.plan_resume(session, &ResumeOptions::default(), None);
            matches!(plan, Err(Refusal::RollbackRequired(_)))
        };
        session.has_automatic_rollback() && is_refused()
    }

    /// Returns whether a resume that was refused at `epoch` may succeed once it has read that. Another
    /// request may have started the rollback since.
    pub fn may_policy_accept_loss(&self, id: &SessionId, epoch: crate::Epoch) -> bool {
        self.get_session(id).is_some_and(|session| {
            session.has_automatic_rollback()
                || (session.epoch > epoch && session.rollback_policy() == RollbackPolicy::Automatic)
        })
    }

    /// Returns whether `session` is bound to a host whose heartbeats are overdue. Its VM may still serve.
    pub fn is_host_silent(&self, session: &Session) -> bool {
        session.has_leased_vm()
            && session.activated.as_ref().is_some_and(|vm| {
                let lease = self.hosts[&vm.placement.host].get_lease(vm.placement.incarnation);
                lease.is_none_or(|lease| lease.state != crate::LeaseState::Live)
            })
    }
}

impl Transaction<'_> {
    pub(super) fn update_rollback_policy(
        &mut self,
        id: &SessionId,
        expected: Generation,
        policy: RollbackPolicy,
    ) -> Result<(), Refusal> {
        self.update_session(id, |transaction, session| {
            // The owner of a session that died unsaved can still consent to its restart.
            if session.deleted_at_epoch.is_some() {
                return Err(Refusal::Dead(DeadReason::Deleted));
            }
            let current = session.rollback_policy_generation();
            if current.follows(expected) && session.rollback_policy() == policy {
                return Ok(());
            }
            if expected != current {
                return Err(Refusal::StaleGeneration { expected, current });
            }
            transaction.keep_initial_settings(session);
            session.extension_mut().rollback.generation = current.next();
            session.set_rollback_policy(policy);
            Ok(())
        })
    }
}
