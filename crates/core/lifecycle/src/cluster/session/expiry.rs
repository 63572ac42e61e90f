//! The deletion of idle sessions whose clients have asked for it. By default nothing expires.

use std::time::Duration;

use sandplane_encoding::Numbered;

use crate::cluster::transaction::Transaction;
use crate::timeouts::MAX_TIMEOUT;
use crate::{
    ClusterState, Epoch, Generation, Refusal, Session, SessionCommand, SessionId, SessionState,
};

const MIN_RETENTION: Duration = Duration::from_secs(1);

/// When a session is deleted without a further request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub struct ExpiryPolicy {
    /// Whether an eviction that only the idle timeout has caused ends in a delete.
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
    /// The epoch at which an idle eviction has ended under `deletes_on_timeout`.
    #[tag(3)]
    timeout_epoch: Option<Epoch>,
    /// When a leader first found it idle at this epoch, in milliseconds since 1970.
    #[tag(4)]
    retention_start: Option<(Epoch, i64)>,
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
}

impl ExpiryPolicy {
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

    /// One whose latest VM may still exist, or has lost writes, is kept for its client to decide.
    fn can_expire(&self) -> bool {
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
        Some(start.saturating_add(policy.retention?.as_millis() as i64))
    }

    fn get_deletion_time(&self) -> Option<i64> {
        let has_timed_out = self.extension().expiry.timeout_epoch == Some(self.epoch);
        if has_timed_out && self.can_expire() { Some(i64::MIN) } else { self.get_retention_end() }
    }

    /// Returns the time from which a leader has a command for it, with its id.
    pub(crate) fn get_expiry_key(&self) -> Option<(i64, SessionId)> {
        let has_retention = self.expiry_policy().retention.is_some() && self.can_expire();
        let time = self.get_deletion_time().or(has_retention.then_some(i64::MIN))?;
        Some((time, self.id.clone()))
    }

    /// Retires the VM, whose final snapshot is recorded.
    pub(super) fn complete_eviction(&mut self) {
        let eviction = self.activated.as_ref().and_then(|vm| vm.eviction);
        self.retire_activated_vm();
        if eviction == Some(super::Eviction::Idle) && self.expiry_policy().deletes_on_timeout {
            self.extension_mut().expiry.timeout_epoch = Some(self.epoch);
        }
    }
}

impl ClusterState {
    /// Returns the earliest time for which [`Self::list_expiry_commands`] returns a command.
    pub fn get_next_expiry_time(&self) -> Option<i64> {
        self.expiring_sessions.get_min().map(|(time, _)| *time)
    }

    /// Returns the commands that are due at `unix_millis`.
    pub fn list_expiry_commands(&self, unix_millis: i64) -> impl Iterator<Item = SessionCommand> {
        let due_keys =
            self.expiring_sessions.iter().take_while(move |(time, _)| *time <= unix_millis);
        due_keys.filter_map(|(_, id)| self.get_session(id)).map(move |session| {
            let observation = ExpiryObservation {
                session: session.id.clone(),
                epoch: session.epoch,
                generation: session.expiry_generation(),
                unix_millis,
            };
            match session.get_deletion_time() {
                Some(_) => SessionCommand::Expire(observation),
                None => SessionCommand::StartRetention(observation),
            }
        })
    }

    fn check_expiry(&self, observation: &ExpiryObservation) -> Result<Option<i64>, Refusal> {
        let session = self.require_session(&observation.session)?;
        let is_current = (session.epoch, session.expiry_generation())
            == (observation.epoch, observation.generation);
        if !is_current || !session.can_expire() || self.is_log_lost() {
            return Err(Refusal::StaleObservation);
        }
        Ok(session.get_deletion_time())
    }
}

impl Transaction<'_> {
    /// The retention of an idle session starts again.
    pub(super) fn update_expiry_policy(
        &mut self,
        id: &SessionId,
        expected: Generation,
        policy: ExpiryPolicy,
    ) -> Result<(), Refusal> {
        policy.validate()?;
        self.update_session(id, |_, session| {
            session.check_not_dead()?;
            let current = session.expiry_generation();
            if current == expected {
                let expiry = &mut session.extension_mut().expiry;
                let timeout_epoch = expiry.timeout_epoch.filter(|_| policy.deletes_on_timeout);
                *expiry = SessionExpiry {
                    policy,
                    generation: current.next(),
                    timeout_epoch,
                    retention_start: None,
                };
            } else if !current.follows(expected) || session.expiry_policy() != policy {
                return Err(Refusal::StaleGeneration { expected, current });
            }
            Ok(())
        })
    }

    pub(super) fn start_retention(
        &mut self,
        observation: ExpiryObservation,
    ) -> Result<(), Refusal> {
        if self.state.check_expiry(&observation)?.is_some() {
            return Ok(());
        }
        self.update_session(&observation.session, |_, session| {
            session.extension_mut().expiry.retention_start =
                Some((observation.epoch, observation.unix_millis));
            Ok(())
        })
    }

    pub(super) fn expire_session(&mut self, observation: ExpiryObservation) -> Result<(), Refusal> {
        match self.state.check_expiry(&observation)? {
            Some(time) if time <= observation.unix_millis => {
                self.delete(&observation.session, None)
            }
            _ => Err(Refusal::StaleObservation),
        }
    }
}
