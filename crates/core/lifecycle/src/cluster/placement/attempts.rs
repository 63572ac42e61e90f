//! The restores of a session that did not complete.

use sandplane_encoding::Numbered;

use crate::{HostId, RestoreFailureKind, Session};

/// Number of VMs that one create or resume tries before it fails. Moves and refusals do not count.
pub const MAX_PLACEMENT_COUNT: usize = 4;
/// A request also fails once this many hosts have had no space.
const MAX_REFUSAL_COUNT: usize = 8;
const MAX_ATTEMPT_COUNT: usize = 128;

/// Why a restore ended on its host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub enum AttemptOutcome {
    /// The host reported an error.
    #[tag(1)]
    Failed,
    /// The host had no space for the snapshot.
    #[tag(2)]
    Refused,
    /// The leader found the host unhealthy.
    #[tag(3)]
    Moved,
    /// The host restarted, began to drain or turned suspect.
    #[tag(4)]
    Interrupted,
}

impl From<RestoreFailureKind> for AttemptOutcome {
    fn from(kind: RestoreFailureKind) -> Self {
        if kind == RestoreFailureKind::NoSpace { Self::Refused } else { Self::Failed }
    }
}

/// A restore that did not complete.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct RestoreAttempt {
    /// Where it ran.
    #[tag(1, required)]
    pub host: HostId,
    /// Why it ended.
    #[tag(2, required)]
    pub outcome: AttemptOutcome,
    /// Whether its create or resume has failed.
    #[tag(3)]
    pub has_request_ended: bool,
}

impl Session {
    /// Returns the attempts of the open create or resume, the oldest first.
    pub fn list_request_attempts(&self) -> impl Iterator<Item = &RestoreAttempt> {
        let attempts = if self.starting.is_some() { self.get_restore_attempts() } else { &[] };
        attempts.iter().filter(|attempt| !attempt.has_request_ended)
    }

    /// Returns the attempts since a VM of the session last ran, the oldest first.
    pub fn get_restore_attempts(&self) -> &[RestoreAttempt] {
        &self.extension().placement.attempts
    }

    /// Returns the index in [`Self::get_restore_attempts`] of the latest one that `host` did not carry out.
    pub fn find_attempt_on(&self, host: &HostId) -> Option<usize> {
        self.get_restore_attempts().iter().rposition(|attempt| {
            attempt.host == *host && attempt.outcome != AttemptOutcome::Interrupted
        })
    }

    /// Returns whether `host` has failed or refused a restore of the open request.
    pub fn has_request_failed_on(&self, host: &HostId) -> bool {
        self.list_request_attempts().any(|attempt| {
            attempt.host == *host
                && matches!(attempt.outcome, AttemptOutcome::Failed | AttemptOutcome::Refused)
        })
    }

    /// Returns the number, from 1, of the placement that follows the open request's attempts.
    pub fn get_placement_number(&self) -> usize {
        1 + self.count_attempts(AttemptOutcome::Failed)
            + self.count_attempts(AttemptOutcome::Interrupted)
    }

    /// Returns the number of the open request's attempts that ended with `outcome`.
    pub fn count_attempts(&self, outcome: AttemptOutcome) -> usize {
        self.list_request_attempts().filter(|attempt| attempt.outcome == outcome).count()
    }

    pub(super) fn has_placement_left(&self) -> bool {
        self.get_placement_number() <= MAX_PLACEMENT_COUNT
            && self.count_attempts(AttemptOutcome::Refused) < MAX_REFUSAL_COUNT
    }

    /// Records that the restore of the starting VM ends with `outcome`.
    pub(super) fn record_attempt(&mut self, outcome: AttemptOutcome) {
        let Some(host) = self.starting.as_ref().map(|vm| vm.placement.host.clone()) else { return };
        let attempts = &mut self.extension_mut().placement.attempts;
        attempts.retain(|attempt| !attempt.has_request_ended || attempt.host != host);
        if attempts.len() == MAX_ATTEMPT_COUNT {
            attempts.remove(0);
        }
        attempts.push(RestoreAttempt { host, outcome, has_request_ended: false });
    }

    pub(super) fn end_previous_request(&mut self) {
        if !self.get_restore_attempts().is_empty() {
            for attempt in &mut self.extension_mut().placement.attempts {
                attempt.has_request_ended = true;
            }
        }
    }

    /// Forgets the attempts, because a VM of the session runs.
    pub(crate) fn clear_restore_attempts(&mut self) {
        if self.extension().placement != Default::default() {
            self.extension_mut().placement = Default::default();
        }
    }
}
