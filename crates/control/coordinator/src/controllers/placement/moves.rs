//! Moving a restore whose host does not carry it out to a host that has just answered.
//!
//! 1. The leader probes the host of a restore that is overdue, or that the host has not acknowledged.
//! 2. If that reply is overdue or bad, the leader probes a sample of other hosts.
//! 3. If one of those is healthy and the first host is not, or is much slower, the restore moves.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Fuse, FutureExt};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, select_biased};
use parking_lot::Mutex;
use sandplane_lifecycle::{
    ClusterState, Host, HostFaults, HostHealth, PlacementCommand, Session, SessionId, SessionState,
    VmId,
};
use sandplane_scheduler::health::{MIN_VERDICT_DELAY, NO_ANSWER, PROBE_TIMEOUT, SLOWNESS_FACTOR};
use sandplane_scheduler::{
    MAX_CHECK_INTERVAL, RestoreWatch, RestoreWatches, list_move_targets, should_move_to,
};
use sandplane_testpoint::record_coverage;

use super::search::Search;
use super::{Observer, ProbeScope};

/// Only these have a future. A large `FuturesUnordered` takes quadratic time under Tokio's task budget.
const MAX_CONCURRENT_CHECKS: usize = 512;
/// Limit on the time for which one probe in a grace period holds its slot.
const MAX_GRACE_PROBE_TIMEOUT: Duration = Duration::from_secs(10);

struct Mover<'a> {
    observer: &'a Observer<'a>,
    watches: Mutex<RestoreWatches>,
}

/// Checks each movable restore when it is due.
pub(super) async fn move_stalled_restores(observer: &Observer<'_>) {
    let cluster = observer.cluster;
    let mover = Mover { observer, watches: Mutex::default() };
    // The state has the restores that began before this term.
    cluster.changes.movable_restores.take_all().now_or_never();
    mover.add_watches(|state| {
        state.list_sessions(Some(SessionState::Resuming), None, None).collect()
    });
    let mut checks = FuturesUnordered::new();
    loop {
        while checks.len() < MAX_CONCURRENT_CHECKS
            && let Some((watch, host)) = mover.pop_open_restore()
        {
            checks.push(mover.check_restore(watch, host));
        }
        let mut timer = match mover.watches.lock().get_next_due_time() {
            Some(due_at) if checks.len() < MAX_CONCURRENT_CHECKS => {
                cluster.runtime.sleep_until(due_at).fuse()
            }
            _ => Fuse::terminated(),
        };
        select_biased! {
            () = checks.select_next_some() => {}
            restores = cluster.changes.movable_restores.take_all().fuse() => mover.add_watches(|state| {
                restores.iter().filter_map(|(id, vm)| find_movable(state, id, *vm)).collect()
            }),
            () = timer => {}
        }
    }
}

fn find_movable(state: &ClusterState, id: &SessionId, vm: VmId) -> Option<Arc<Session>> {
    state.get_session(id).filter(|session| session.get_movable_vm() == Some(vm))
}

impl Mover<'_> {
    fn add_watches(&self, list_sessions: impl FnOnce(&ClusterState) -> Vec<Arc<Session>>) {
        let cluster = self.observer.cluster;
        let new_watches: Vec<_> = cluster.read(|state| {
            let sessions = list_sessions(state).into_iter();
            sessions
                .filter_map(|session| RestoreWatch::new(state, &session, cluster.runtime.now()))
                .collect()
        });
        for watch in new_watches {
            self.watches.lock().add_watch(watch, |host| self.observer.get_applied_index(host));
        }
    }

    /// Returns a restore whose check is due, and its host. It drops the due watches of ended restores.
    fn pop_open_restore(&self) -> Option<(RestoreWatch, Host)> {
        let cluster = self.observer.cluster;
        let (mut watches, now) = (self.watches.lock(), cluster.runtime.now());
        loop {
            let watch = watches.pop_due_watch(now, |host| self.observer.get_applied_index(host))?;
            let host = cluster.read(|state| {
                state.get_host(find_movable(state, &watch.session, watch.vm)?.host()?).cloned()
            });
            match host {
                Some(host) if cluster.is_leader() => return Some((watch, host)),
                _ => watches.record_check(watch, None, now),
            }
        }
    }

    async fn check_restore(&self, mut watch: RestoreWatch, host: Host) {
        let faults = self.check_host(&mut watch, &host).await;
        self.watches.lock().record_check(watch, Some(faults), self.observer.cluster.runtime.now());
    }

    /// Moves the restore if `host` is unhealthy after the grace period and another is not. Returns the
    /// faults of `host`.
    async fn check_host(&self, watch: &mut RestoreWatch, host: &Host) -> HostFaults {
        let (observer, runtime) = (self.observer, &self.observer.cluster.runtime);
        let scope = ProbeScope {
            restoring_vm: Some((watch.session.clone(), watch.vm)),
            awaits_disk: false,
        };
        let grace_end = watch.get_grace_end(NO_ANSWER);
        if runtime.now() < grace_end {
            let timeout = (grace_end - runtime.now()).min(MAX_GRACE_PROBE_TIMEOUT);
            let faults = observer.probe_host(host, scope.clone(), timeout).await;
            if faults.is_empty() || runtime.now() < watch.get_grace_end(faults) {
                return faults;
            }
        }
        let earliest_verdict_at = runtime.now() + MIN_VERDICT_DELAY;
        let mut probe = pin!(observer.probe_host(host, scope, PROBE_TIMEOUT).fuse());
        let mut search = Search::new(observer);
        let mut faults: Option<HostFaults> = None;
        // Before the search has a target, this widens the search. Afterwards it ends the wait.
        let mut delay = self.watches.lock().get_reply_delay();
        let mut timer = runtime.sleep(delay).fuse();
        let faults = loop {
            let mut is_search_due = false;
            select_biased! {
                reply = probe => (faults, is_search_due) = (Some(reply), !search.has_started()),
                latency = search.wait_for_first_target().fuse() => {
                    let deadline = runtime.now() + latency * (SLOWNESS_FACTOR - 1);
                    timer = runtime.sleep_until(deadline.max(earliest_verdict_at)).fuse();
                }
                () = timer => match faults {
                    _ if search.has_target() => break NO_ANSWER,
                    Some(faults) => break faults,
                    None => is_search_due = true,
                },
            }
            match faults {
                Some(faults) if faults.is_empty() || search.has_target() => break faults,
                _ if is_search_due => {
                    // Disks can stall together. A first move for another cause does not wait for one.
                    let awaits_disk = watch.has_moved()
                        || faults.unwrap_or_default().contains(HostHealth::DiskStalled);
                    search.add_candidates(self.list_candidates(watch), awaits_disk);
                    delay *= 2;
                    let min_timeout = if awaits_disk { PROBE_TIMEOUT } else { MAX_CHECK_INTERVAL };
                    let timeout = if faults.is_some() { delay.max(min_timeout) } else { delay };
                    timer = runtime.sleep(timeout).fuse();
                }
                _ => {}
            }
        };
        if faults.is_empty() {
            self.watches.lock().record_healthy_reply(search.has_started());
        } else if search.has_target() {
            self.move_restore(watch, host, faults, search).await;
        } else {
            watch.may_return = !watch.may_return;
        }
        faults
    }

    /// Returns the hosts to probe, or none if the budget is spent.
    fn list_candidates(&self, watch: &RestoreWatch) -> Vec<Host> {
        if !self.watches.lock().try_start_search() {
            record_coverage("move_budget_spent");
            return Vec::new();
        }
        let cluster = self.observer.cluster;
        let seed = cluster.runtime.random_u64();
        cluster.read(|state| {
            let session = find_movable(state, &watch.session, watch.vm).into_iter();
            let hosts = session
                .flat_map(|session| list_move_targets(state, &session, seed, watch.may_return));
            hosts.filter(|host| self.observer.is_stream_working(host)).cloned().collect()
        })
    }

    /// Commits the move, and the faults of every host that the check found unhealthy.
    async fn move_restore(
        &self,
        watch: &RestoreWatch,
        host: &Host,
        faults: HostFaults,
        search: Search<'_>,
    ) {
        let (observer, id, vm) = (self.observer, &watch.session, watch.vm);
        let Some(session) = observer.cluster.read(|state| find_movable(state, id, vm)) else {
            return;
        };
        let mut targets = search.list_targets();
        targets.retain(|target| should_move_to(&session, faults, target));
        if targets.is_empty() || !observer.gate.may_replace_starting_vms() {
            return;
        }
        tracing::warn!(session = %id, host = %host.id(), health = %faults, "moving a restore to another host");
        // A move that fails is repeated by the next check.
        let (outcome, (), ()) = futures::join!(
            observer.cluster.propose(PlacementCommand::MoveRestore {
                session: id.clone(),
                vm,
                targets
            }),
            observer.record_faults(host, faults),
            search.record_unhealthy_hosts(),
        );
        if let Ok(Ok(_)) = outcome {
            record_coverage("restore_moved");
        }
    }
}
