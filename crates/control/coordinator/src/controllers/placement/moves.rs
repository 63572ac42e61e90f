//! Moving a restore whose host does not carry it out to a host that has just answered.
//!
//! 1. The leader probes the host of a restore that is overdue, or that the host has not acknowledged.
//! 2. If that reply is overdue or bad, the leader probes a sample of other hosts.
//! 3. If one of those is healthy and the first host is not, or is much slower, the restore moves.
//!
//! A restore's own downloads delay its host's replies, so a late reply can be a sign of progress.
//! Steps 2 and 3 therefore wait for a [grace period](compute_grace_period) without a healthy reply.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, select_biased};
use parking_lot::Mutex;
use sandplane_lifecycle::{
    ClusterState, Command, Host, HostHealth, Instant, MAX_TIMEOUT, PlacementCommand, Session,
    SessionId, SessionState, Term, VmId,
};
use sandplane_testpoint::record_coverage;
use tokio::sync::Semaphore;

use super::adaptive_delay::AdaptiveDelay;
use super::search::Search;
use super::{
    MIN_VERDICT_DELAY, PROBE_TIMEOUT, ProbeScope, SLOWNESS_FACTOR, find_contact, is_stream_working,
    probe_host, record_health,
};
use crate::gate::RecoveryGate;
use crate::node::Node;

/// Minimum age at which the host of an unacknowledged restore is probed.
const MIN_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(25);
/// Minimum age at which the host of any other restore is probed.
const MIN_RESTORE_DELAY: Duration = Duration::from_millis(150);
/// Minimum age of that probe at which other hosts are probed.
const MIN_REPLY_DELAY: Duration = Duration::from_millis(50);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_CHECKS: usize = 512;
/// The cost of one search for another host. Each restore earns one credit, as does each check that
/// found too few, so that a stalled restore is never left to wait for other restores.
const SEARCH_CREDITS: u32 = 2;
const MAX_CREDITS: u32 = 256 * SEARCH_CREDITS;
/// Each move multiplies the grace period by this.
const GRACE_FACTOR: u32 = 4;
/// Each move adds this to the grace period for a stalled driver. Downloads cannot cause that reply,
/// so this period grows slowly, and a restore gets past many such hosts.
const DRIVER_GRACE_STEP: Duration = Duration::from_secs(1);
/// Limit on the grace period that a restore gets for its age. It covers a retransmission.
const MAX_EARNED_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Limit on the time for which one probe in a grace period holds its slot.
const MAX_GRACE_PROBE_TIMEOUT: Duration = Duration::from_secs(10);

struct Mover<'a> {
    node: &'a Node,
    acknowledgement_delay: AdaptiveDelay,
    restore_delay: AdaptiveDelay,
    reply_delay: AdaptiveDelay,
    credits: Mutex<u32>,
    check_slots: Semaphore,
}

/// A restore, and its host when the check began.
struct Restore {
    session: SessionId,
    vm: VmId,
    host: Host,
}

/// What the checks of one restore on one host share.
struct WatchState {
    move_count: u32,
    grace_start: Instant,
    grace_period: Duration,
    /// Whether the next search includes hosts that the restore has left. It alternates while
    /// searches find no target, because such a host may be the only one that has recovered.
    may_return: bool,
}

impl WatchState {
    /// Returns the time from which a reply of `health` moves the restore.
    fn get_grace_end(&self, health: HostHealth) -> Instant {
        let is_stalled = health == HostHealth::DriverStalled;
        let limit = if is_stalled { DRIVER_GRACE_STEP * self.move_count } else { MAX_TIMEOUT };
        self.grace_start + self.grace_period.min(limit)
    }
}

/// Watches each movable restore while this replica leads.
pub(super) async fn move_stalled_restores(node: &Node) {
    let mover = Mover {
        node,
        acknowledgement_delay: AdaptiveDelay::new(MIN_ACKNOWLEDGEMENT_DELAY),
        restore_delay: AdaptiveDelay::new(MIN_RESTORE_DELAY),
        reply_delay: AdaptiveDelay::new(MIN_REPLY_DELAY),
        credits: Mutex::new(MAX_CREDITS),
        check_slots: Semaphore::new(MAX_CONCURRENT_CHECKS),
    };
    let mut watches = FuturesUnordered::new();
    let wait_for_term = |term| Box::pin(node.replica.wait_for_leadership_after(term)).fuse();
    let mut election = wait_for_term(Term::default());
    loop {
        let restores: Vec<_> = select_biased! {
            term = election => {
                election = wait_for_term(term);
                watches.clear();
                node.read(list_movable_restores)
            }
            restores = node.changes.movable_restores.take_all().fuse() => Vec::from_iter(restores),
            () = watches.select_next_some() => continue,
        };
        if node.replica.leader_term().is_some() {
            watches.extend(restores.into_iter().map(|(id, vm)| mover.watch_restore(id, vm)));
        }
    }
}

fn list_movable_restores(state: &ClusterState) -> Vec<(SessionId, VmId)> {
    let sessions = state.list_sessions(Some(SessionState::Resuming), None, None);
    sessions.filter_map(|it| Some((it.id().clone(), it.get_movable_vm()?))).collect()
}

fn find_movable(state: &ClusterState, id: &SessionId, vm: VmId) -> Option<Arc<Session>> {
    state.get_session(id).filter(|session| session.get_movable_vm() == Some(vm))
}

fn find_restoring_host<'a>(state: &'a ClusterState, id: &SessionId, vm: VmId) -> Option<&'a Host> {
    state.get_host(find_movable(state, id, vm)?.host()?)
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

impl Mover<'_> {
    /// Checks the restore at growing intervals until it has ended or moved.
    async fn watch_restore(&self, session: SessionId, vm: VmId) {
        self.earn_credit();
        let (node, started_at) = (self.node, self.node.runtime.now());
        let Some((host, index, move_count)) = node.read(|state| {
            let host = find_restoring_host(state, &session, vm)?;
            let move_count = state.get_session(&session)?.move_count();
            Some((host.id().clone(), host.assignment_index(), move_count))
        }) else {
            return;
        };
        if find_contact(node, &host).is_some() {
            node.runtime.sleep(self.acknowledgement_delay.get()).await;
        }
        let mut interval = self.restore_delay.get();
        let mut expired_delay = &self.acknowledgement_delay;
        if find_contact(node, &host).is_some_and(|contact| contact.applied_index >= index) {
            self.acknowledgement_delay.record(false);
            expired_delay = &self.restore_delay;
            node.runtime.sleep_until(started_at + interval).await;
        }
        let mut watch = WatchState {
            move_count,
            grace_start: node.runtime.now(),
            grace_period: compute_grace_period(move_count, Duration::ZERO),
            may_return: false,
        };
        let mut health = self.check_restore(&session, vm, &mut watch).await;
        if health.is_none_or(|health| health == HostHealth::Healthy) {
            expired_delay.record(health.is_some());
        }
        while health.is_some() {
            let now = node.runtime.now();
            if health == Some(HostHealth::Healthy) {
                watch.grace_start = now + interval;
                watch.grace_period = compute_grace_period(move_count, now - started_at);
            }
            node.runtime.sleep(interval).await;
            interval = (interval * 2).min(MAX_CHECK_INTERVAL);
            health = self.check_restore(&session, vm, &mut watch).await;
        }
    }

    /// Moves the restore if its host is unhealthy after the grace period and another is not.
    /// Returns the health of its host, or `None` if there is nothing to watch any more.
    async fn check_restore(
        &self,
        id: &SessionId,
        vm: VmId,
        watch: &mut WatchState,
    ) -> Option<HostHealth> {
        let _slot = self.check_slots.acquire().await;
        self.node.replica.leader_term()?;
        let host = self.node.read(|state| find_restoring_host(state, id, vm).cloned())?;
        // Most restores end before their first check, so their futures stay small.
        let restore = Restore { session: id.clone(), vm, host };
        Some(Box::pin(self.check_host(&restore, watch)).await)
    }

    async fn check_host(&self, restore: &Restore, watch: &mut WatchState) -> HostHealth {
        let (node, runtime) = (self.node, &self.node.runtime);
        let restoring_vm = Some((restore.session.clone(), restore.vm));
        let scope = ProbeScope { restoring_vm, awaits_disk: false };
        let grace_end = watch.get_grace_end(HostHealth::Unresponsive);
        if runtime.now() < grace_end {
            let timeout = (grace_end - runtime.now()).min(MAX_GRACE_PROBE_TIMEOUT);
            let health = probe_host(node, &restore.host, scope.clone(), timeout).await;
            if health == HostHealth::Healthy || runtime.now() < watch.get_grace_end(health) {
                return health;
            }
        }
        let earliest_verdict_at = runtime.now() + MIN_VERDICT_DELAY;
        let mut probe = pin!(probe_host(node, &restore.host, scope, PROBE_TIMEOUT).fuse());
        let mut search = Search::new(node);
        let mut health = None;
        // Before the search has a target, this widens the search. Afterwards it ends the wait.
        let mut delay = self.reply_delay.get();
        let mut timer = runtime.sleep(delay).fuse();
        let health = loop {
            let mut is_search_due = false;
            select_biased! {
                reply = probe => (health, is_search_due) = (Some(reply), !search.has_started()),
                latency = search.wait_for_first_target().fuse() => {
                    let deadline = runtime.now() + latency * (SLOWNESS_FACTOR - 1);
                    timer = runtime.sleep_until(deadline.max(earliest_verdict_at)).fuse();
                }
                () = timer => match health {
                    _ if search.has_target() => break HostHealth::Unresponsive,
                    Some(health) => break health,
                    None => is_search_due = true,
                },
            }
            match health {
                Some(health) if health == HostHealth::Healthy || search.has_target() => {
                    break health;
                }
                _ if is_search_due => {
                    // Disks can stall together. A first move for another cause does not wait for one.
                    let awaits_disk =
                        watch.move_count > 0 || health == Some(HostHealth::DiskStalled);
                    let candidates = self.list_candidates(restore, watch.may_return);
                    search.add_candidates(candidates, awaits_disk);
                    delay *= 2;
                    let min_timeout = if awaits_disk { PROBE_TIMEOUT } else { MAX_CHECK_INTERVAL };
                    let timeout = if health.is_some() { delay.max(min_timeout) } else { delay };
                    timer = runtime.sleep(timeout).fuse();
                }
                _ => {}
            }
        };
        if health == HostHealth::Healthy {
            self.reply_delay.record(search.has_started());
        } else if search.has_target() {
            self.move_restore(restore, health, search).await;
        } else {
            watch.may_return = !watch.may_return;
        }
        health
    }

    /// Returns the hosts to probe, or none if the budget is spent.
    fn list_candidates(&self, restore: &Restore, may_return: bool) -> Vec<Host> {
        let remaining_credits = self.credits.lock().checked_sub(SEARCH_CREDITS);
        let Some(remaining_credits) = remaining_credits else {
            record_coverage("move_budget_spent");
            self.earn_credit();
            return Vec::new();
        };
        *self.credits.lock() = remaining_credits;
        let seed = self.node.runtime.random_u64();
        self.node.read(|state| {
            let session = find_movable(state, &restore.session, restore.vm);
            let hosts =
                session.into_iter().flat_map(|it| state.list_move_targets(&it, seed, may_return));
            hosts.filter(|host| is_stream_working(self.node, host)).cloned().collect()
        })
    }

    fn earn_credit(&self) {
        let mut credits = self.credits.lock();
        *credits = MAX_CREDITS.min(*credits + 1);
    }

    /// Commits the move, and the health of every host that the check found unhealthy.
    async fn move_restore(&self, restore: &Restore, health: HostHealth, search: Search<'_>) {
        let (node, Restore { session, vm, host }) = (self.node, restore);
        if node.read(|state| find_movable(state, session, *vm).is_none())
            || !node.may_replace_starting_vms()
        {
            return;
        }
        let mut targets = search.list_targets();
        // Such a host can complete the restore, whereas a target that has failed it may fail the request.
        if matches!(health, HostHealth::DiskFull | HostHealth::WriteDenied) {
            node.read(|state| {
                if let Some(session) = find_movable(state, session, *vm) {
                    targets.retain(|target| {
                        !session.has_rollback_failed_on(target)
                            && !session.has_last_placement_skipped(target)
                    });
                }
            });
            if targets.is_empty() {
                return;
            }
        }
        tracing::warn!(%session, host = %host.id(), %health, "moving a restore to another host");
        let command = Command::Placement(PlacementCommand::MoveRestore {
            session: session.clone(),
            vm: *vm,
            targets,
        });
        // A move that fails is repeated by the next check.
        let (outcome, (), ()) = futures::join!(
            node.propose(command),
            record_health(node, host, health),
            search.record_unhealthy_hosts(),
        );
        if let Ok(Ok(_)) = outcome {
            record_coverage("restore_moved");
        }
    }
}
