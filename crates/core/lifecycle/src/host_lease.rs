//! The host's side of its lease.

use std::time::Duration;

use sandplane_testpoint::is_bug_planted;

use crate::{Instant, LeasePeriod};

/// The time until which a host may run VMs. It starts expired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HostLease {
    period: LeasePeriod,
    deadline: Instant,
    /// Grants have arrived without a gap since this time.
    contact_start: Instant,
    /// A later grant follows a gap.
    contact_deadline: Instant,
    /// A later grant is late.
    grant_due_time: Instant,
    /// Until then, clients may be retrying the requests that a late grant's cause has failed.
    retry_deadline: Instant,
}

impl HostLease {
    /// Applies a grant of `duration` that answered a heartbeat sent at `sent_at`. The caller has
    /// already applied the assignments that came with the grant.
    ///
    /// A grant after a lapse starts a new period. The coordinator may have given up any VM during
    /// the lapse, so each stays frozen until its assignment starts it under the new period.
    pub fn extend(&mut self, now: Instant, sent_at: Instant, duration: Duration) {
        let deadline = sent_at + duration;
        if deadline <= self.deadline.max(now) {
            return;
        }
        if self.deadline <= now && !is_bug_planted("r10_grant_unfreezes_all_vms") {
            self.period = self.period.next();
        }
        self.deadline = deadline;
    }

    /// Records the arrival of a grant. Heartbeats follow each other within `heartbeat_interval`.
    pub fn record_contact(&mut self, now: Instant, heartbeat_interval: Duration) {
        self.contact_start = self.get_contact_start(now);
        self.contact_deadline = now + heartbeat_interval * 2;
        if now > self.grant_due_time && self.contact_start < now {
            self.retry_deadline = self.contact_deadline;
        }
        self.grant_due_time = now + heartbeat_interval * 5 / 4;
    }

    /// Returns the time since which the agent has run, and has reached a quorum of coordinators.
    pub(crate) fn get_contact_start(&self, now: Instant) -> Instant {
        if self.has_contact(now) { self.contact_start } else { now }
    }

    /// Returns whether a grant has arrived within two heartbeat intervals.
    pub(crate) fn has_contact(&self, now: Instant) -> bool {
        now < self.contact_deadline
    }

    /// Returns the time before which an interruption that is too short to be a gap lets no timeout delete.
    pub(crate) fn get_retry_deadline(&self, now: Instant) -> Instant {
        if now > self.grant_due_time { self.contact_deadline } else { self.retry_deadline }
    }

    /// Returns the current period, unless it has expired.
    pub fn valid_period(&self, now: Instant) -> Option<LeasePeriod> {
        (now < self.deadline).then_some(self.period)
    }

    /// Returns the end of the lease.
    pub fn deadline(&self) -> Instant {
        self.deadline
    }
}
