//! When the leader checks each open restore, and how long it lets a silent host keep one.
//!
//! A restore's own downloads delay its host's replies, so a late reply can be a sign of progress. A move
//! therefore waits for a [grace period](compute_grace_period) without a healthy reply.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_lifecycle::{
    AttemptOutcome, ClusterState, HostFaults, HostHealth, HostId, Instant, LogIndex, MAX_TIMEOUT,
    Session, SessionId, VmId,
};

use crate::adaptive_delay::AdaptiveDelay;
use crate::health::MIN_VERDICT_DELAY;

/// Minimum age at which the host of an unacknowledged restore is probed.
const MIN_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(25);
/// Minimum age at which the host of any other restore is probed.
const MIN_RESTORE_DELAY: Duration = Duration::from_millis(150);
/// Minimum age of that probe at which other hosts are probed.
const MIN_REPLY_DELAY: Duration = Duration::from_millis(50);
/// Limit on the time between two checks of a restore.
pub const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The cost of one search for another host. Each restore adds one token, as does each check that
/// found too few, so that a stalled restore is never left to wait for other restores.
const SEARCH_TOKENS: u32 = 2;
const MAX_TOKENS: u32 = 256 * SEARCH_TOKENS;
/// Each move multiplies the grace period by this.
const GRACE_FACTOR: u32 = 4;
/// Each move adds this to the grace period for a stalled driver. Downloads cannot cause that reply,
/// so this period grows slowly, and a restore gets past many such hosts.
const DRIVER_GRACE_STEP: Duration = Duration::from_secs(1);
/// Limit on the grace period that a restore gets for its age. It covers a retransmission.
const MAX_EARNED_GRACE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    AwaitingAcknowledgement,
    /// The host has not acknowledged the restore in time, so its first check follows.
    Unacknowledged,
    /// The first check follows the restore delay.
    Acknowledged,
    Checked,
}

/// What the checks of one restore on one host share.
pub struct RestoreWatch {
    /// The session.
    pub session: SessionId,
    /// Its starting VM.
    pub vm: VmId,
    /// Whether the next search includes hosts that the restore has left. It should alternate while
    /// searches find no target, because such a host may be the only one that has recovered.
    pub may_return: bool,
    host: HostId,
    assignment_index: LogIndex,
    move_count: u32,
    stage: Stage,
    started_at: Instant,
    check_interval: Duration,
    grace_start: Instant,
    grace_period: Duration,
}

impl RestoreWatch {
    /// Returns `None` unless `session` has a restore that can move.
    pub fn new(state: &ClusterState, session: &Session, now: Instant) -> Option<Self> {
        let (vm, host) = (session.get_movable_vm()?, state.get_host(session.host()?)?);
        let move_count = session.count_attempts(AttemptOutcome::Moved) as u32;
        Some(Self {
            session: session.id().clone(),
            vm,
            may_return: false,
            host: host.id().clone(),
            assignment_index: host.assignment_index(),
            move_count,
            stage: Stage::AwaitingAcknowledgement,
            started_at: now,
            check_interval: Duration::ZERO,
            grace_start: now,
            grace_period: compute_grace_period(move_count, Duration::ZERO),
        })
    }

    /// Returns whether the restore has left another host.
    pub fn has_moved(&self) -> bool {
        self.move_count > 0
    }

    /// Returns the time from which a reply with `faults` moves the restore.
    pub fn get_grace_end(&self, faults: HostFaults) -> Instant {
        let is_stalled = faults.contains(HostHealth::DriverStalled);
        let limit = if is_stalled { DRIVER_GRACE_STEP * self.move_count } else { MAX_TIMEOUT };
        self.grace_start + self.grace_period.min(limit)
    }
}

/// Returns how long a restore stays on a host that gives no healthy reply. That host was last found
/// healthy `healthy_time` after the restore began, and a move would discard as much work.
///
/// The period grows without a limit, so a restore that slows down each of its hosts stops moving. A
/// host that has really failed still loses the restore when it turns suspect.
fn compute_grace_period(move_count: u32, healthy_time: Duration) -> Duration {
    let factor = if move_count == 0 { 0 } else { GRACE_FACTOR.saturating_pow(move_count) };
    (MIN_VERDICT_DELAY * factor).clamp(healthy_time.min(MAX_EARNED_GRACE_PERIOD), MAX_TIMEOUT)
}

/// The restores that wait for their next check. One timer serves all of them.
pub struct RestoreWatches {
    /// By the time at which each is due.
    queue: BTreeMap<(Instant, SessionId, VmId), RestoreWatch>,
    acknowledgement_delay: AdaptiveDelay,
    restore_delay: AdaptiveDelay,
    reply_delay: AdaptiveDelay,
    search_tokens: u32,
}

impl Default for RestoreWatches {
    fn default() -> Self {
        Self {
            queue: BTreeMap::new(),
            acknowledgement_delay: AdaptiveDelay::new(MIN_ACKNOWLEDGEMENT_DELAY),
            restore_delay: AdaptiveDelay::new(MIN_RESTORE_DELAY),
            reply_delay: AdaptiveDelay::new(MIN_REPLY_DELAY),
            search_tokens: MAX_TOKENS,
        }
    }
}

impl RestoreWatches {
    /// Adds a new restore. `get_applied_index` returns what a host has acknowledged, or `None` if its stream
    /// is closed or shows a fault.
    pub fn add_watch(
        &mut self,
        watch: RestoreWatch,
        get_applied_index: impl Fn(&HostId) -> Option<LogIndex>,
    ) {
        self.add_token();
        let delay = get_applied_index(&watch.host)
            .map_or(Duration::ZERO, |_| self.acknowledgement_delay.get());
        self.schedule_watch(watch.started_at + delay, watch);
    }

    fn schedule_watch(&mut self, due_at: Instant, watch: RestoreWatch) {
        self.queue.insert((due_at, watch.session.clone(), watch.vm), watch);
    }

    /// Returns the time before which [`Self::pop_due_watch`] returns nothing.
    pub fn get_next_due_time(&self) -> Option<Instant> {
        self.queue.first_key_value().map(|((due_at, ..), _)| *due_at)
    }

    /// Removes a watch whose check is due. The caller returns it with [`Self::record_check`].
    pub fn pop_due_watch(
        &mut self,
        now: Instant,
        get_applied_index: impl Fn(&HostId) -> Option<LogIndex>,
    ) -> Option<RestoreWatch> {
        loop {
            let mut watch = self.queue.first_entry().filter(|entry| entry.key().0 <= now)?.remove();
            if watch.stage == Stage::AwaitingAcknowledgement {
                watch.check_interval = self.restore_delay.get();
                if get_applied_index(&watch.host) >= Some(watch.assignment_index) {
                    self.acknowledgement_delay.record(false);
                    watch.stage = Stage::Acknowledged;
                    self.schedule_watch(watch.started_at + watch.check_interval, watch);
                    continue;
                }
                watch.stage = Stage::Unacknowledged;
            }
            if watch.stage != Stage::Checked {
                watch.grace_start = now;
            }
            return Some(watch);
        }
    }

    /// Schedules the next check, at a growing interval. `faults` is `None` if the restore has ended or moved.
    pub fn record_check(
        &mut self,
        mut watch: RestoreWatch,
        faults: Option<HostFaults>,
        now: Instant,
    ) {
        if faults.is_none_or(HostFaults::is_empty) {
            match watch.stage {
                Stage::Unacknowledged => self.acknowledgement_delay.record(faults.is_some()),
                Stage::Acknowledged => self.restore_delay.record(faults.is_some()),
                Stage::AwaitingAcknowledgement | Stage::Checked => {}
            }
        }
        let Some(faults) = faults else { return };
        let due_at = now + watch.check_interval;
        if faults.is_empty() {
            watch.grace_start = due_at;
            watch.grace_period = compute_grace_period(watch.move_count, now - watch.started_at);
        }
        watch.stage = Stage::Checked;
        watch.check_interval = (watch.check_interval * 2).min(MAX_CHECK_INTERVAL);
        self.schedule_watch(due_at, watch);
    }

    /// Returns the age of a probe at which other hosts are probed.
    pub fn get_reply_delay(&self) -> Duration {
        self.reply_delay.get()
    }

    /// Records whether a healthy reply arrived after [`Self::get_reply_delay`].
    pub fn record_healthy_reply(&mut self, was_late: bool) {
        self.reply_delay.record(was_late);
    }

    /// Returns whether the budget allows a search for another host, and pays for it.
    pub fn try_start_search(&mut self) -> bool {
        let Some(remaining_tokens) = self.search_tokens.checked_sub(SEARCH_TOKENS) else {
            self.add_token();
            return false;
        };
        self.search_tokens = remaining_tokens;
        true
    }

    fn add_token(&mut self) {
        self.search_tokens = MAX_TOKENS.min(self.search_tokens + 1);
    }
}
