//! Compares each loss that the coordinators report with the faults that were injected.
//!
//! The history cannot show a needless loss, because a client that accepts the rollback hides it.

use std::collections::BTreeMap;

use sandplane_lifecycle::{DeadReason, HostId, LeaseState, SessionId, SessionState, VmId, VmKey};
use sandplane_protocol::api::Session;
use tokio::time::Instant;

use crate::Failure;
use crate::silences::Silences;

struct Observation {
    session: Session,
    /// When the request for `session` was sent.
    request_time: Instant,
}

/// The faults and the observed sessions of one round.
pub(crate) struct LossMonitor {
    start_time: Instant,
    pub(crate) silences: Silences,
    /// The host of each. A VM's id is the epoch at which it was placed.
    killed_vms: BTreeMap<(SessionId, VmId), String>,
    observations: BTreeMap<SessionId, Observation>,
    pub(crate) justified_count: u64,
}

/// Returns whether the session is reported without its VM, and was not deleted.
pub(crate) fn is_lost(session: &Session) -> bool {
    session.rollback_required
        || matches!(
            session.dead_reason,
            Some(DeadReason::VmExited | DeadReason::HostLost | DeadReason::VmUnsavable)
        )
}

pub(crate) fn describe_session(session: &Session) -> String {
    let Session { id, state, epoch, host, rollback_required, rollback_count, .. } = session;
    format!(
        "session {id} is {state} at epoch {epoch} (host {}, rollback_required {rollback_required}, \
         rollback_count {rollback_count}, dead_reason {})",
        host.as_ref().map_or("none", HostId::as_str),
        session.dead_reason.map_or("none", DeadReason::as_str)
    )
}

impl LossMonitor {
    pub(crate) fn new() -> Self {
        let (silences, killed_vms, observations) = Default::default();
        Self { start_time: Instant::now(), silences, killed_vms, observations, justified_count: 0 }
    }

    pub(crate) fn add_killed_vm(&mut self, key: &VmKey, host: &str) {
        self.killed_vms.insert((key.session.clone(), key.vm), host.to_owned());
    }

    /// Returns whether a VM was killed that can be the session's latest.
    pub(crate) fn has_killed_vm(&self, id: &SessionId) -> bool {
        self.killed_vms.keys().any(|(session, _)| session == id)
    }

    /// Checks the answer to a request that was sent at `request_time`. Requests must not overlap.
    pub(crate) fn observe_session(
        &mut self,
        session: Session,
        request_time: Instant,
    ) -> Result<(), Failure> {
        let previous = self.observations.remove(&session.id);
        let since = previous.as_ref().map_or(self.start_time, |it| it.request_time);
        let previous = previous.map(|it| it.session);
        let was_lost = previous.as_ref().is_some_and(is_lost);
        let has_changed = previous.as_ref().is_none_or(|it| {
            (it.state, it.epoch, &it.host) != (session.state, session.epoch, &session.host)
        });
        let has_rolled_back =
            session.rollback_count > previous.as_ref().map_or(0, |it| it.rollback_count);
        let was_resuming = previous.as_ref().is_some_and(|it| it.state == SessionState::Resuming);
        // A failed rollback returns to a loss of any age.
        let is_repeat = was_resuming
            || previous.as_ref().is_some_and(|it| was_lost && it.state == session.state);
        let since = if is_repeat { self.start_time } else { since };
        let is_explained_by_silence = match (is_lost(&session), &session.host) {
            (true, _) if !has_changed => None,
            (true, None) => Some(false),
            (true, host) if session.state == SessionState::Unreachable => {
                Some(self.was_silent(host.as_ref(), LeaseState::Expired, since))
            }
            (true, host) => Some(self.was_silent(host.as_ref(), LeaseState::Lost, since)),
            // The loss began and ended between two observations, on an unknown host.
            (false, _) if has_rolled_back && !was_lost => {
                Some(self.was_silent(None, LeaseState::Expired, since))
            }
            (false, _) => None,
        };
        if is_explained_by_silence == Some(false) && !self.has_killed_vm(&session.id) {
            let message = format!(
                "{}, but its VM was not killed, and no fault kept its host silent for long enough",
                describe_session(&session)
            );
            return Err(Failure::from_rule("needless_loss", message));
        }
        self.justified_count += u64::from(is_explained_by_silence.is_some() && !was_lost);
        self.forget_replaced_vms(&session, previous.filter(|_| has_rolled_back));
        self.observations.insert(session.id.clone(), Observation { session, request_time });
        Ok(())
    }

    /// A killed VM justifies nothing after a rollback from it, after a complete eviction, or once
    /// another host serves the session, as it does after an abandoned restore.
    fn forget_replaced_vms(&mut self, session: &Session, before_rollback: Option<Session>) {
        if let (SessionState::Active, Some(active_host)) = (session.state, &session.host) {
            self.killed_vms.retain(|(id, vm), host| {
                *id != session.id || vm.0 > session.epoch.0 || host == active_host.as_str()
            });
        }
        let min_vm_id = match before_rollback {
            _ if session.state == SessionState::Idle && !is_lost(session) => session.epoch.0 + 1,
            Some(previous) => previous.epoch.0,
            None => return,
        };
        self.killed_vms.retain(|(id, vm), _| *id != session.id || vm.0 >= min_vm_id);
    }

    fn was_silent(&self, host: Option<&HostId>, state: LeaseState, since: Instant) -> bool {
        self.silences.explains_state(host.map(HostId::as_str), state, &(since..Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_session(state: &str, rollback_required: bool) -> Session {
        let session = serde_json::json!({
            "id": "s", "state": state, "epoch": 3, "host": (state == "active").then_some("host-2"),
            "rollback_required": rollback_required, "rollback_count": 0, "reboot_count": 0,
            "memory_bytes": 4096, "disk_bytes": 4096, "idle_timeout_generation": 0, "metadata": {},
        });
        serde_json::from_value(session).unwrap()
    }

    #[test]
    fn killed_restore_on_another_host_justifies_no_later_loss() {
        for (vm, host, is_justified) in [(2, "host-1", false), (3, "host-2", true)] {
            let mut monitor = LossMonitor::new();
            monitor.killed_vms.insert(("s".parse().unwrap(), VmId(vm)), host.to_owned());
            monitor.observe_session(create_session("active", false), Instant::now()).unwrap();
            let result = monitor.observe_session(create_session("idle", true), Instant::now());
            assert_eq!(result.is_ok(), is_justified, "VM {vm} on {host}");
        }
    }
}
