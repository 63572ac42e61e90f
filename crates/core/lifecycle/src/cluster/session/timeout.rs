//! The evidence on which `deletes_on_timeout` deletes a session (R42): it could have been used, and was
//! not, for its whole current idle timeout.
//!
//! The host counts that time while the session has a VM. If the VM is evicted for another cause, or anything
//! happens between the host's idle report and the final snapshot, a leader counts the whole timeout again.
//! A retention starts only after that, so a drain or capacity pressure does not shorten a session's life.

use sandplane_encoding::Numbered;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::Eviction;
use crate::cluster::transaction::Transaction;
use crate::{Host, HostHealth, HostId, Session, SessionState};

/// The progress of the timeout of a session with an expiry. It is `Off` before rules version 6.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub(super) enum TimeoutStage {
    /// There is no expiry. Or, until the next resume, an evict call has cancelled the timeout, or it has ended
    /// without a delete.
    #[default]
    #[tag(0)]
    Off,
    /// The host counts the timeout. Without a VM, a leader is about to.
    #[tag(1)]
    Armed,
    /// The host has reported the timeout, and checks it again when it closes admission.
    #[tag(2)]
    Reported,
    /// That eviction has ended, and nothing else has happened to the session.
    #[tag(3)]
    Elapsed,
    /// The session is idle, and the timeout ends at this time, in milliseconds since 1970.
    #[tag(4)]
    Counting(i64),
}

impl Session {
    pub(super) fn get_timeout_stage(&self) -> TimeoutStage {
        self.extension().expiry.timeout_stage
    }

    pub(super) fn set_timeout_stage(&mut self, stage: TimeoutStage) {
        if self.get_timeout_stage() != stage {
            self.extension_mut().expiry.timeout_stage = stage;
        }
    }

    /// Returns whether its idle timeout ends in a delete or starts its retention, unless it is used.
    pub fn has_running_timeout(&self) -> bool {
        self.get_timeout_stage() != TimeoutStage::Off
    }

    /// Returns whether its idle timeout ends in a delete, unless it is used.
    pub fn has_deleting_timeout(&self) -> bool {
        self.has_running_timeout() && self.expiry_policy().deletes_on_timeout
    }

    /// Returns whether its timeout or capacity pressure is evicting it.
    pub fn has_idle_eviction(&self) -> bool {
        self.activated.as_ref().and_then(|vm| vm.eviction) == Some(Eviction::Idle)
    }

    /// Returns the values whose change shows a resume, another eviction, or a break in the host's count.
    fn get_binding_version(&self) -> impl PartialEq + '_ {
        let vm = self.activated.as_ref().map(|vm| (&vm.placement, vm.contact, vm.resume_index));
        (self.epoch, self.attempt, vm)
    }
}

impl Host {
    /// Returns whether it counts a timeout that deletes.
    pub fn has_deleting_timeouts(&self) -> bool {
        self.assignments.values().any(|(_, assignment)| assignment.deletes_on_timeout)
    }
}

impl Transaction<'_> {
    /// Starts the eviction of a VM whose `host` has reported its idle timeout.
    pub(super) fn start_idle_eviction(&self, session: &mut Session, host: &HostId) {
        let is_unused = session.state() == SessionState::Active
            && session.activated.as_ref().is_some_and(|vm| vm.pending_checkpoint.is_none())
            && !self.state.hosts[host].faults.contains(HostHealth::Unresponsive);
        session.start_eviction(Eviction::Idle);
        if is_unused && session.get_timeout_stage() == TimeoutStage::Armed {
            session.set_timeout_stage(TimeoutStage::Reported);
        }
    }

    /// Retires the VM, whose final snapshot is recorded. Unless `has_host_accepted` the eviction, the VM
    /// has exited.
    pub(super) fn complete_eviction(&self, session: &mut Session, has_host_accepted: bool) {
        let is_idle = session.has_idle_eviction();
        let is_reported = session.get_timeout_stage() == TimeoutStage::Reported
            || (is_bug_planted("r42_early_eviction_is_timeout") && session.has_deleting_timeout());
        session.retire_activated_vm();
        if is_idle && is_reported && has_host_accepted {
            let is_deleting = session.has_deleting_timeout();
            session.set_timeout_stage(if is_deleting {
                TimeoutStage::Elapsed
            } else {
                TimeoutStage::Off
            });
        }
        if is_idle && session.expiry_policy().deletes_on_timeout && !self.state.has_version6_rules()
        {
            session.extension_mut().expiry.legacy_timeout_epoch = Some(session.epoch);
        }
    }

    /// Voids the evidence of a timeout, and a leader's observations of `session`. A host continues its count.
    pub(super) fn restart_timeout(&self, session: &mut Session) {
        if session.has_running_timeout() {
            session.set_timeout_stage(TimeoutStage::Armed);
            let expiry = &mut session.extension_mut().expiry;
            (expiry.restart_index, expiry.retention_start) = (self.index(), None);
        }
    }

    /// Restarts the timeout and the retention of `session` for a call that uses it without a resume.
    pub(super) fn record_use(&self, session: &mut Session) {
        if !self.state.has_version6_rules() || !session.extension().expiry.has_policy() {
            return;
        }
        if session.has_deleting_timeout() {
            self.restart_vm_timeout(session);
        }
        self.restart_expiry(session);
    }

    /// Ends the timeout of `session` until its next resume. A retention that would have followed it starts now.
    pub(super) fn cancel_timeout(&self, session: &mut Session) {
        self.restart_timeout(session);
        session.set_timeout_stage(TimeoutStage::Off);
    }

    /// Like [`Self::restart_timeout`], and restarts the host's count too.
    pub(super) fn restart_vm_timeout(&self, session: &mut Session) {
        let serving_vm = session.activated.iter_mut().filter(|vm| vm.eviction.is_none());
        serving_vm.for_each(|vm| vm.resume_index = self.index());
        self.restart_timeout(session);
    }

    /// Records that this entry changes the timeout of `session`. A later policy is archived after it.
    pub(super) fn record_timeout_change(&self, session: &mut Session) {
        if self.state.has_version6_rules() && session.expiry_generation() != Default::default() {
            session.extension_mut().expiry.timeout_index = self.index();
        }
    }

    /// Restarts the counts of a host that clients could not reach.
    pub(crate) fn restart_host_timeouts(&mut self, host: &HostId) {
        let assignments = self.state.hosts[host].assignments.values();
        let assignments = assignments.filter(|(_, assignment)| assignment.deletes_on_timeout);
        for id in Vec::from_iter(assignments.map(|(_, assignment)| assignment.session.clone())) {
            let mut session = self.state.copy_record(&id).expect("each assignment has a record");
            self.restart_vm_timeout(&mut session);
            self.store_session(session);
        }
    }

    /// Gives a policy from before rules version 6 its stage. A timeout that those rules have recorded is no
    /// evidence, so it starts again.
    pub(crate) fn upgrade_timeout(&self, session: &mut Session) {
        if session.extension_mut().expiry.legacy_timeout_epoch.take() == Some(session.epoch) {
            session.set_timeout_stage(TimeoutStage::Armed);
        }
        self.arm_timeout(session);
        self.record_timeout_change(session);
    }

    /// Applies the policy to a VM that no evict call is ending.
    pub(super) fn arm_timeout(&self, session: &mut Session) {
        if self.state.has_version6_rules()
            && !session.has_running_timeout()
            && session.extension().expiry.has_policy()
            && session.activated.as_ref().is_some_and(|vm| vm.eviction < Some(Eviction::Forced))
        {
            session.set_timeout_stage(TimeoutStage::Armed);
        }
    }

    /// Voids the progress toward a deletion that the change from `previous` to `session` has outdated. Each
    /// stored change passes through here, so no transition can keep that progress by omission.
    pub(crate) fn reconcile_expiry(&self, previous: &Session, session: &mut Session) {
        if !self.state.has_version6_rules() || session.expiry_policy() == Default::default() {
            return;
        }
        if session.activated.as_ref().is_some_and(|vm| vm.resume_index == self.index())
            && session.state() == SessionState::Active
        {
            self.arm_timeout(session);
        }
        let stage = session.get_timeout_stage();
        let is_outdated = !matches!(stage, TimeoutStage::Off | TimeoutStage::Armed)
            && stage == previous.get_timeout_stage()
            && (previous.get_binding_version() != session.get_binding_version()
                || previous.state() != session.state());
        if is_outdated && !is_bug_planted("r42_timeout_survives_change") {
            record_coverage("timeout_evidence_voided");
            self.restart_timeout(session);
        }
        if previous.can_expire() && !session.can_expire() {
            self.restart_expiry(session);
        }
    }
}
