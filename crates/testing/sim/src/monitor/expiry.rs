//! Checks that a session expires only after it could have been used, and was not, for its whole timeout or
//! retention, and that no expiry overrides a confirmed call (R42).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sandplane_lifecycle::{
    ClusterState, Command, Generation, PlacementCommand, Session, SessionCommand, SessionId,
    SessionState,
};
use sandplane_protocol::api;

use super::{Finding, Monitor, MonitorState, require};
use crate::Node;

/// It outlives the recoveries. All times are true times.
#[derive(Default)]
pub(crate) struct ExpiryTruth {
    /// The sessions that have had an expiry.
    sessions: BTreeMap<SessionId, SessionUse>,
    /// When the latest recovery last refused clients.
    recovery_time: Duration,
    stepped_replicas: BTreeSet<Node>,
}

#[derive(Default)]
struct SessionUse {
    /// Its latest guest request, resume, checkpoint, fork or update of its timeout, or the end of its VM's latest freeze.
    use_time: Duration,
    /// Its latest resume.
    resume_time: Duration,
    /// When it last became `idle`, was used without a resume, or its policy was replaced.
    retention_start: Duration,
    /// Whether capacity pressure has evicted it under an expiry, and no evict call or resume has followed.
    is_evicted_early: bool,
    /// Whether an evict call has succeeded, and no resume has followed it.
    is_timeout_cancelled: bool,
    /// The `idle_timeout_version` of the latest successful update, and its timeout.
    timeout: (Generation, Option<Duration>),
    /// The `expiry_generation` of the latest successful update, and its policy.
    policy: (Generation, api::Expiry),
}

/// What a command means for its session's expiry.
pub(super) enum ExpiryEvent {
    Resume(SessionId),
    /// A checkpoint, with which a fork or a named snapshot begins too.
    Checkpoint(SessionId),
    EvictCall(SessionId),
    EarlyEviction(SessionId),
    Deletion(SessionId),
}

impl ExpiryEvent {
    pub(super) fn from_command(command: &Command) -> Option<Self> {
        match command {
            Command::Session(SessionCommand::Resume(id, ..)) => Some(Self::Resume(id.clone())),
            Command::Session(SessionCommand::Checkpoint(id, _)) => {
                Some(Self::Checkpoint(id.clone()))
            }
            Command::Session(SessionCommand::Evict(id, _)) => Some(Self::EvictCall(id.clone())),
            Command::Placement(PlacementCommand::EvictEarly { session, .. }) => {
                Some(Self::EarlyEviction(session.clone()))
            }
            Command::Session(SessionCommand::Expire(it)) => {
                Some(Self::Deletion(it.session.clone()))
            }
            _ => None,
        }
    }
}

impl ExpiryTruth {
    pub(super) fn record_use(&mut self, id: &SessionId, now: Duration) {
        if let Some(session) = self.sessions.get_mut(id) {
            session.use_time = now;
        }
    }

    pub(crate) fn record_clock_step(&mut self, node: Node) {
        self.stepped_replicas.extend(Some(node).filter(|it| matches!(it, Node::Replica(_))));
    }

    pub(crate) fn has_stepped_clock(&self) -> bool {
        !self.stepped_replicas.is_empty()
    }

    /// Notes the success of an evict call that was sent at `start_time`.
    pub(crate) fn record_eviction(&mut self, id: &SessionId, start_time: Duration) {
        if let Some(session) = self.sessions.get_mut(id) {
            session.is_timeout_cancelled |= session.resume_time < start_time;
        }
    }

    /// Notes the success of an update of the timeout, which replaced the generation `expected`.
    pub(crate) fn record_timeout_update(
        &mut self,
        id: &SessionId,
        expected: Generation,
        timeout: Duration,
    ) {
        self.sessions.entry(id.clone()).or_default().timeout = (expected.next(), Some(timeout));
    }

    /// Notes the success of an update of the policy, which replaced the generation `expected`.
    pub(crate) fn record_policy_update(
        &mut self,
        id: &SessionId,
        expected: Generation,
        policy: api::Expiry,
    ) {
        self.sessions.entry(id.clone()).or_default().policy = (expected.next(), policy);
    }

    fn observe_change(&mut self, previous: &Session, record: &Session, now: Duration) {
        let is_policy_replaced = previous.expiry_generation() != record.expiry_generation();
        if is_policy_replaced {
            self.sessions.entry(record.id().clone()).or_default();
        }
        let Some(session) = self.sessions.get_mut(record.id()) else { return };
        if previous.idle_timeout_generation() != record.idle_timeout_generation() {
            session.use_time = now;
        }
        if is_policy_replaced
            || (previous.state() != SessionState::Idle && record.state() == SessionState::Idle)
        {
            session.retention_start = now;
        }
        session.is_evicted_early &= !is_policy_replaced
            && matches!(record.state(), SessionState::Evicting | SessionState::Idle);
        // A new policy applies to a VM that has returned with its host.
        session.is_timeout_cancelled &= !is_policy_replaced || record.host().is_none();
    }
}

impl Monitor {
    /// Follows the command that changed `previous_state` and the sessions `changed_ids`.
    pub(super) fn check_expiry(
        &self,
        MonitorState { committed, expiry, .. }: &mut MonitorState,
        previous_state: &ClusterState,
        event: Option<ExpiryEvent>,
        changed_ids: &[SessionId],
    ) {
        let now = self.world.now();
        if previous_state.recovery_phase().is_some() {
            expiry.recovery_time = now;
            // The recovered state may precede the eviction.
            expiry.sessions.values_mut().for_each(|session| session.is_evicted_early = false);
        }
        let has_expiry = |id: &SessionId| {
            committed.has_version6_rules()
                && committed
                    .get_session(id)
                    .is_some_and(|it| it.expiry_policy() != Default::default())
        };
        match event {
            Some(ExpiryEvent::Resume(id)) if changed_ids.contains(&id) => {
                if let Some(session) = expiry.sessions.get_mut(&id) {
                    (session.use_time, session.resume_time) = (now, now);
                    session.is_timeout_cancelled = false;
                }
            }
            Some(ExpiryEvent::Checkpoint(id)) if has_expiry(&id) => {
                let session = expiry.sessions.entry(id).or_default();
                (session.use_time, session.retention_start) = (now, now);
            }
            Some(ExpiryEvent::EvictCall(id)) if has_expiry(&id) => {
                expiry.sessions.entry(id).or_default().is_evicted_early = false;
            }
            Some(ExpiryEvent::EarlyEviction(id)) if has_expiry(&id) => {
                expiry.sessions.entry(id).or_default().is_evicted_early = true;
            }
            Some(ExpiryEvent::Deletion(id)) => {
                let record = previous_state.get_session(&id).expect("the command was accepted");
                self.report_result(Some(&id), self.check_deletion(expiry, &record));
            }
            _ => {}
        }
        for id in changed_ids {
            if let Some(record) = committed.get_session(id)
                && record.expiry_generation() != Generation::default()
                && let Some(previous) = previous_state.get_session(id)
            {
                expiry.observe_change(&previous, &record, now);
            }
        }
    }

    fn check_deletion(&self, truth: &ExpiryTruth, record: &Session) -> Result<(), Finding> {
        let default_use = SessionUse::default();
        let session = truth.sessions.get(record.id()).unwrap_or(&default_use);
        let (policy, (confirmed_generation, confirmed_policy)) =
            (record.expiry_policy(), session.policy);
        require!(
            record.expiry_generation() > confirmed_generation || policy == confirmed_policy.into(),
            P2,
            "expired_under_former_setting",
            "the session expired under {policy:?}, but {confirmed_policy:?} was confirmed"
        );
        let (now, (min_rate, max_rate)) = (self.world.now(), self.clock_rate_range);
        // A stepped clock moves the majority's time from one drifting clock to another.
        let clock_error = match truth.stepped_replicas.len() {
            count if count == 0 || record.get_expiry_time().is_none() => Duration::ZERO,
            count if 2 * count < self.replica_count => now.mul_f64(max_rate - min_rate),
            _ => Duration::MAX,
        };
        let get_elapsed_time = |start: Duration| {
            let elapsed = (now - start).mul_f64(max_rate) + Duration::from_millis(1);
            elapsed.saturating_add(clock_error)
        };
        let idle_time = get_elapsed_time(session.retention_start.max(truth.recovery_time));
        let timeout = record.idle_timeout().unwrap_or(self.idle_timeout);
        let retention_delay = if session.is_evicted_early { timeout } else { Duration::ZERO };
        if policy.retention.is_some_and(|retention| retention_delay + retention <= idle_time) {
            return Ok(());
        }
        require!(
            policy.deletes_on_timeout,
            P2,
            "expired_before_retention",
            "the session expired under {policy:?} after a timeout of {retention_delay:?}, but was idle for {idle_time:?}"
        );
        require!(
            !session.is_timeout_cancelled,
            P2,
            "cancelled_timeout_deleted",
            "a timeout deleted the session, although no resume has followed its evict call"
        );
        let (confirmed_version, confirmed_timeout) = session.timeout;
        // A recovery can lose an update that has changed nothing.
        require!(
            record.idle_timeout_version() >= confirmed_version
                || record.idle_timeout() == confirmed_timeout,
            P2,
            "expired_under_former_setting",
            "version {} of the timeout deleted the session, but {} was confirmed",
            record.idle_timeout_version(),
            confirmed_version
        );
        let unused_time = get_elapsed_time(session.use_time);
        require!(
            unused_time >= timeout,
            P2,
            "expired_while_in_use",
            "a timeout of {timeout:?} deleted the session {unused_time:?} after its last use or freeze"
        );
        Ok(())
    }
}
