//! The deletion of idle sessions whose clients have asked for it. By default nothing expires.

use std::time::Duration;

use sandplane_encoding::Numbered;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::timeout::TimeoutStage;
use crate::cluster::transaction::Transaction;
use crate::timeouts::MAX_TIMEOUT;
use crate::{
    ClusterState, Epoch, Generation, LogIndex, Refusal, Session, SessionCommand, SessionId,
    SessionState,
};

const MIN_RETENTION: Duration = Duration::from_secs(1);

/// When a session is deleted without a further request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub struct ExpiryPolicy {
    /// Whether its idle timeout ends in a delete.
    #[tag(1)]
    pub deletes_on_timeout: bool,
    /// How long it may stay idle.
    #[tag(2)]
    pub retention: Option<Duration>,
}

/// The epochs void what precedes a resume or a recovery.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct SessionExpiry {
    #[tag(1)]
    policy: ExpiryPolicy,
    #[tag(2)]
    generation: Generation,
    /// Before rules version 6, the epoch at which an idle or early eviction has ended under
    /// `deletes_on_timeout`.
    #[tag(3)]
    pub(super) legacy_timeout_epoch: Option<Epoch>,
    /// When a leader first found it idle at this epoch, or else the end of the timeout that this leader started,
    /// in milliseconds since 1970.
    #[tag(4)]
    pub(super) retention_start: Option<(Epoch, i64)>,
    #[tag(5)]
    pub(super) timeout_stage: TimeoutStage,
    /// From rules version 6 on, the latest entry that has restarted the timeout or the retention.
    #[tag(6)]
    pub(super) restart_index: LogIndex,
    /// From rules version 6 on, the latest entry that has changed the timeout's value under a policy.
    #[tag(7)]
    pub(super) timeout_index: LogIndex,
}

impl SessionExpiry {
    pub(crate) fn has_policy(&self) -> bool {
        self.policy != ExpiryPolicy::default()
    }
}

/// What a leader knows besides the state.
#[derive(Clone, Copy, Debug)]
pub struct ExpiryClock {
    /// The time that a majority of the replicas has reached, in milliseconds since 1970.
    pub earliest_unix_millis: i64,
    /// The time that a majority of them has not passed.
    pub latest_unix_millis: i64,
    /// How long clients could have resumed a session without an outage.
    pub available_duration: Duration,
    /// How long the leader's own wall clock has advanced without a step.
    pub steady_duration: Duration,
    /// The cluster's idle timeout.
    pub default_idle_timeout: Duration,
}

/// What a leader has seen of an idle session. It is void after a resume or a change of the policy.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct ExpiryObservation {
    /// The session.
    #[tag(1, required)]
    pub session: SessionId,
    /// Its epoch.
    #[tag(2)]
    pub epoch: Epoch,
    /// The version of its policy.
    #[tag(3)]
    pub generation: Generation,
    /// The replicas' time, in milliseconds since 1970.
    #[tag(4)]
    pub unix_millis: i64,
    /// The latest entry that has restarted its timeout or retention.
    #[tag(5)]
    pub restart_index: LogIndex,
    /// The idle timeout that [`SessionCommand::StartRetention`] starts, and after which the retention starts, if any.
    #[tag(6)]
    pub idle_timeout: Option<Duration>,
}

impl ExpiryPolicy {
    /// After an outage, a longer retention ends no sooner than this. A whole one might never end.
    pub const MAX_GRACE_PERIOD: Duration = Duration::from_secs(600);

    /// Returns the time after an outage in which its retention does not end.
    pub fn get_grace_period(&self) -> Duration {
        self.retention.unwrap_or_default().min(Self::MAX_GRACE_PERIOD)
    }

    /// Fails if the retention is out of range.
    pub fn validate(&self) -> Result<(), Refusal> {
        match self.retention.filter(|retention| !(MIN_RETENTION..=MAX_TIMEOUT).contains(retention))
        {
            Some(retention) => Err(Refusal::OutOfRange(format!(
                "the retention is {retention:?}, but must be from {MIN_RETENTION:?} to {MAX_TIMEOUT:?}"
            ))),
            None => Ok(()),
        }
    }
}

impl Session {
    /// Returns when it is deleted without a request.
    pub fn expiry_policy(&self) -> ExpiryPolicy {
        self.extension().expiry.policy
    }

    /// Returns the version of [`Self::expiry_policy`].
    pub fn expiry_generation(&self) -> Generation {
        self.extension().expiry.generation
    }

    /// Returns whether the entries after `archived_index` may decide whether its timeout deletes it.
    pub fn may_delete_on_timeout(&self, archived_index: LogIndex) -> bool {
        self.expiry_policy().deletes_on_timeout
            || self.extension().expiry.restart_index > archived_index
    }

    /// Returns the entry that must be archived before an update of its timeout is confirmed. A recovery starts
    /// each timeout again, so an update that changes nothing need not survive one.
    pub fn get_timeout_index(&self) -> LogIndex {
        self.extension().expiry.timeout_index
    }

    /// Returns whether it is idle, and its timeout will delete it. Before rules version 6, that is the mark on which
    /// a leader of release 0cb8704b acts, and which the switch arms.
    pub fn has_pending_timeout(&self) -> bool {
        self.can_expire() && (self.has_legacy_timeout() || self.has_deleting_timeout())
    }

    /// Returns whether a slow or failed request for it must restart its timeout or retention.
    pub fn is_expiry_postponable(&self) -> bool {
        self.has_scheduled_deletion() || (self.has_deleting_timeout() && self.activated.is_some())
    }

    /// Returns whether it is idle, and its timeout has elapsed or a leader counts its timeout or retention.
    pub fn has_scheduled_deletion(&self) -> bool {
        self.get_deletion_time().is_some()
    }

    fn has_legacy_timeout(&self) -> bool {
        self.extension().expiry.legacy_timeout_epoch == Some(self.epoch) && self.can_expire()
    }

    /// One whose latest VM may still exist, or has lost writes, is kept for its client to decide.
    pub(super) fn can_expire(&self) -> bool {
        self.expiry_policy() != ExpiryPolicy::default()
            && self.state() == SessionState::Idle
            && !self.is_rollback_required()
            && !self.has_epoch_alarm()
    }

    /// Returns the end of a retention that has started, in milliseconds since 1970.
    pub fn get_retention_end(&self) -> Option<i64> {
        let SessionExpiry { policy, retention_start, .. } = &self.extension().expiry;
        let (_, start) =
            retention_start.filter(|&(epoch, _)| epoch == self.epoch && self.can_expire())?;
        Some(add_duration(start, policy.retention?))
    }

    fn get_timeout_end(&self) -> Option<i64> {
        let TimeoutStage::Counting(end) = self.get_timeout_stage() else { return None };
        (self.can_expire() && self.has_deleting_timeout()).then_some(end)
    }

    /// Returns the earlier end of its retention and of a timeout that a leader counts.
    pub fn get_expiry_time(&self) -> Option<i64> {
        self.get_retention_end().into_iter().chain(self.get_timeout_end()).min()
    }

    fn has_elapsed_timeout(&self) -> bool {
        self.get_timeout_stage() == TimeoutStage::Elapsed && self.can_expire()
    }

    fn get_deletion_time(&self) -> Option<i64> {
        let has_timed_out = self.has_legacy_timeout() || self.has_elapsed_timeout();
        if has_timed_out { Some(i64::MIN) } else { self.get_expiry_time() }
    }

    /// Returns whether a leader has yet to start its retention or its timeout.
    fn awaits_expiry_start(&self) -> bool {
        let lacks_retention_start =
            self.expiry_policy().retention.is_some() && self.get_retention_end().is_none();
        (lacks_retention_start || self.get_timeout_stage() == TimeoutStage::Armed)
            && self.can_expire()
            && self.get_deletion_time() != Some(i64::MIN)
    }

    /// Returns the time from which a leader may have a command for it, with its id. A timeout from before
    /// rules version 6 is no evidence, so it has none.
    pub(crate) fn get_expiry_key(&self) -> Option<(i64, SessionId)> {
        let is_due = self.awaits_expiry_start() || self.has_elapsed_timeout();
        Some((if is_due { i64::MIN } else { self.get_expiry_time()? }, self.id.clone()))
    }

    fn create_expiry_command(&self, clock: &ExpiryClock) -> Option<SessionCommand> {
        let observation = ExpiryObservation {
            session: self.id.clone(),
            epoch: self.epoch,
            generation: self.expiry_generation(),
            unix_millis: clock.earliest_unix_millis,
            restart_index: self.extension().expiry.restart_index,
            idle_timeout: None,
        };
        let timeout = self.idle_timeout.unwrap_or(clock.default_idle_timeout);
        if self.awaits_expiry_start() {
            return Some(SessionCommand::StartRetention(ExpiryObservation {
                unix_millis: clock.latest_unix_millis,
                idle_timeout: self.has_running_timeout().then_some(timeout),
                ..observation
            }));
        }
        // No client can resume the session during an outage.
        let has_ended = |end: Option<i64>, min_available_duration| {
            end.is_some_and(|end| end <= clock.earliest_unix_millis)
                && (clock.available_duration >= min_available_duration
                    || is_bug_planted("r42_outage_counts_as_idle"))
        };
        let is_due = if self.has_deleting_timeout() {
            self.has_elapsed_timeout()
                || (has_ended(self.get_timeout_end(), timeout) && clock.steady_duration >= timeout)
        } else {
            has_ended(self.get_retention_end(), self.expiry_policy().get_grace_period())
        };
        is_due.then_some(SessionCommand::Expire(observation))
    }

    /// Removes its policy, and voids the updates that expect a generation below `min_generation`.
    pub(crate) fn reset_expiry(&mut self, min_generation: Generation) {
        let generation = self.expiry_generation().next().max(min_generation);
        self.extension_mut().expiry = SessionExpiry { generation, ..SessionExpiry::default() };
    }
}

fn add_duration(unix_millis: i64, duration: Duration) -> i64 {
    unix_millis.saturating_add(duration.as_millis().try_into().unwrap_or(i64::MAX))
}

impl ClusterState {
    /// Returns whether a leader may propose expiries. The rules before version 6 keep no evidence of a timeout,
    /// cannot postpone a retention, and let a recovery bring back a cancelled expiry.
    pub fn allows_expiry(&self) -> bool {
        self.has_version6_rules() && !self.is_log_lost()
    }

    /// Returns the earliest time for which [`Self::list_expiry_commands`] may return a command.
    pub fn get_next_expiry_time(&self) -> Option<i64> {
        self.expiring_sessions.get_min().map(|(time, _)| *time)
    }

    /// Returns the commands that are due by `clock`.
    pub fn list_expiry_commands(&self, clock: ExpiryClock) -> impl Iterator<Item = SessionCommand> {
        let keys = self.expiring_sessions.iter();
        let due_keys = keys.take_while(move |(time, _)| *time <= clock.earliest_unix_millis);
        due_keys.filter_map(move |(_, id)| self.get_session(id)?.create_expiry_command(&clock))
    }

    fn check_expiry(&self, observation: &ExpiryObservation) -> Result<Option<i64>, Refusal> {
        let session = self.require_session(&observation.session)?;
        let SessionExpiry { generation, restart_index, .. } = session.extension().expiry;
        let is_current = (session.epoch, generation, restart_index)
            == (observation.epoch, observation.generation, observation.restart_index);
        if !is_current || !session.can_expire() || self.is_log_lost() {
            return Err(Refusal::StaleObservation);
        }
        Ok(session.get_deletion_time())
    }
}

impl Transaction<'_> {
    /// The timeout and the retention of an idle session start again.
    pub(super) fn update_expiry_policy(
        &mut self,
        id: &SessionId,
        expected: Generation,
        policy: ExpiryPolicy,
    ) -> Result<(), Refusal> {
        policy.validate()?;
        self.update_session(id, |transaction, session| {
            session.check_not_dead()?;
            let current = session.expiry_generation();
            if current == expected {
                let had_deleting_timeout = session.has_deleting_timeout();
                let expiry = &mut session.extension_mut().expiry;
                (expiry.policy, expiry.generation) = (policy, current.next());
                if !policy.deletes_on_timeout {
                    expiry.legacy_timeout_epoch = None;
                }
                if !expiry.has_policy() {
                    expiry.timeout_stage = TimeoutStage::Off;
                }
                transaction.arm_timeout(session);
                // Until now, checkpoints and refused requests have not restarted the host's count.
                if session.has_deleting_timeout() && !had_deleting_timeout {
                    transaction.restart_vm_timeout(session);
                }
                transaction.restart_expiry(session);
            } else if !current.follows(expected) || session.expiry_policy() != policy {
                return Err(Refusal::StaleGeneration { expected, current });
            }
            Ok(())
        })
    }

    /// Like [`Self::restart_timeout`], and restarts the retention too.
    pub(super) fn restart_expiry(&self, session: &mut Session) {
        self.restart_timeout(session);
        let expiry = &mut session.extension_mut().expiry;
        expiry.retention_start = None;
        if self.state.has_version6_rules() {
            expiry.restart_index = self.index();
        }
    }

    pub(super) fn postpone_expiry(&mut self, id: &SessionId) -> Result<(), Refusal> {
        self.update_session(id, |transaction, session| {
            if session.can_expire() {
                record_coverage("expiry_postponed");
                transaction.restart_expiry(session);
            } else if session.has_deleting_timeout() {
                transaction.restart_vm_timeout(session);
            }
            Ok(())
        })
    }

    pub(super) fn start_retention(
        &mut self,
        observation: ExpiryObservation,
    ) -> Result<(), Refusal> {
        if self.state.check_expiry(&observation)?.is_some() && !self.state.has_version6_rules() {
            return Ok(());
        }
        let ExpiryObservation { session: id, epoch, unix_millis, idle_timeout, .. } = observation;
        self.update_session(&id, |_, session| {
            let mut start = unix_millis;
            if let (TimeoutStage::Armed, Some(timeout)) =
                (session.get_timeout_stage(), idle_timeout)
            {
                record_coverage("idle_session_timeout_started");
                start = add_duration(unix_millis, timeout);
                session.set_timeout_stage(TimeoutStage::Counting(start));
            }
            if session.get_retention_end().is_none() {
                session.extension_mut().expiry.retention_start = Some((epoch, start));
            }
            Ok(())
        })
    }

    pub(super) fn expire_session(&mut self, observation: ExpiryObservation) -> Result<(), Refusal> {
        match self.state.check_expiry(&observation)? {
            Some(time) if time <= observation.unix_millis => {
                record_coverage("session_expired");
                self.delete(&observation.session, None)
            }
            _ => Err(Refusal::StaleObservation),
        }
    }
}
