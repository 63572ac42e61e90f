//! Passing the effects of applied commands to the tasks that wait for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_consensus::{Applied, ReplicaConfig};
use sandplane_lifecycle::{Effect, HostId, Instant, SessionId, VmId};
use sandplane_runtime::Runtime;
use tokio::sync::Notify;

use crate::history::History;
use crate::resume_times::{ResumeTimers, ResumeTiming};

/// Length at which a [`WorkSet`] drops new items. Heartbeats and sweeps cover what is dropped.
const MAX_WORK_SET_LENGTH: usize = 100_000;

pub(crate) struct Changes {
    /// One signal for each session that a request waits for.
    session_signals: Mutex<BTreeMap<SessionId, Arc<Notify>>>,
    /// Hosts whose assignments changed.
    pub(crate) outdated_hosts: WorkSet<HostId>,
    /// This replica's share of the sessions that may have unreachable objects.
    pub(crate) collectable_sessions: WorkSet<SessionId>,
    /// The other replicas' shares of those sessions, by the replica's id.
    pub(crate) delegated_sessions: WorkSet<(u64, SessionId)>,
    /// Restores that began, and that the leader may move.
    pub(crate) movable_restores: WorkSet<(SessionId, VmId)>,
    /// Sessions without a record whose VMs hosts have reported.
    pub(crate) unknown_sessions: WorkSet<SessionId>,
    pub(crate) history: Mutex<History>,
    /// Until it is set, entries are applied long after their commits, so their times are unknown.
    has_caught_up: AtomicBool,
    /// Lock order: the state, then this.
    pub(crate) resume_timers: Mutex<ResumeTimers>,
    /// The end time, session and duration of each resume that is not recorded yet.
    pub(crate) completed_resumes: WorkSet<(Instant, SessionId, Duration)>,
    replica_id: u64,
    replica_ids: Vec<u64>,
}

impl Changes {
    pub(crate) fn new(config: &ReplicaConfig) -> Self {
        Self {
            session_signals: Mutex::default(),
            outdated_hosts: WorkSet::new(),
            collectable_sessions: WorkSet::new(),
            delegated_sessions: WorkSet::new(),
            movable_restores: WorkSet::new(),
            unknown_sessions: WorkSet::new(),
            history: Mutex::default(),
            has_caught_up: AtomicBool::new(false),
            resume_timers: Mutex::default(),
            completed_resumes: WorkSet::new(),
            replica_id: config.id,
            replica_ids: config.peers.keys().copied().collect(),
        }
    }

    pub(crate) fn record(&self, applied: Applied<Effect>, runtime: &Runtime) {
        let effect = match applied {
            Applied::Entry(effect) => effect,
            Applied::CaughtUp => return self.has_caught_up.store(true, Ordering::Relaxed),
            Applied::Snapshot => {
                *self.resume_timers.lock() = ResumeTimers::default();
                return self.notify_all_sessions();
            }
        };
        let has_caught_up = self.has_caught_up.load(Ordering::Relaxed);
        if !effect.events.is_empty() {
            let unix_millis = has_caught_up.then(|| runtime.wall_time().as_millisecond());
            let mut history = self.history.lock();
            for (session, event) in effect.events {
                history.record(session, event, unix_millis);
            }
        }
        for (session, stage) in effect.resume_stages.into_iter().filter(|_| has_caught_up) {
            let now = runtime.now();
            let completion = self.resume_timers.lock().record_stage(&session, stage, now);
            if let Some((duration, drain_wait)) = completion {
                self.history
                    .lock()
                    .record_resume(&session, ResumeTiming::new(duration, drain_wait));
                self.completed_resumes.insert((now, session, duration));
            }
        }
        self.notify_sessions(&effect.sessions);
        self.notify_sessions(&effect.undrained_sessions);
        for (session, epoch) in effect.epoch_alarms {
            tracing::error!(%session, %epoch, "epoch alarm: the epoch is newer than the coordinators' state");
        }
        effect.outdated_hosts.into_iter().for_each(|host| self.outdated_hosts.insert(host));
        effect.movable_restores.into_iter().for_each(|it| self.movable_restores.insert(it));
        effect.unknown_sessions.into_iter().for_each(|id| self.unknown_sessions.insert(id));
        for session in effect.collectable_sessions {
            self.queue_collection(session, &self.collectable_sessions);
        }
    }

    /// Adds `session` to `own_queue` if it is in this replica's share, and otherwise to `delegated_sessions`.
    pub(crate) fn queue_collection(&self, session: SessionId, own_queue: &WorkSet<SessionId>) {
        let hash = crc32fast::hash(session.as_str().as_bytes()) as usize;
        let owner = self.replica_ids[hash % self.replica_ids.len()];
        if owner == self.replica_id {
            own_queue.insert(session);
        } else {
            self.delegated_sessions.insert((owner, session));
        }
    }

    pub(crate) fn notify_sessions(&self, ids: &[SessionId]) {
        let signals = self.session_signals.lock();
        ids.iter().filter_map(|id| signals.get(id)).for_each(|signal| signal.notify_waiters());
    }

    pub(crate) fn notify_all_sessions(&self) {
        self.session_signals.lock().values().for_each(|signal| signal.notify_waiters());
    }

    pub(crate) fn watch_session(&self, id: &SessionId) -> SessionWatch<'_> {
        let signal = self.session_signals.lock().entry(id.clone()).or_default().clone();
        SessionWatch { changes: self, id: id.clone(), signal: Some(signal) }
    }
}

/// A subscription to the changes of one session.
pub(crate) struct SessionWatch<'a> {
    changes: &'a Changes,
    id: SessionId,
    /// `None` only during the drop.
    signal: Option<Arc<Notify>>,
}

impl SessionWatch<'_> {
    /// Returns a future that completes at the first change after this call.
    pub(crate) fn wait_for_change(&self) -> impl Future<Output = ()> {
        self.signal.as_ref().expect("the watch is not being dropped").notified()
    }
}

impl Drop for SessionWatch<'_> {
    fn drop(&mut self) {
        let mut signals = self.changes.session_signals.lock();
        self.signal = None;
        if signals.get(&self.id).is_some_and(|signal| Arc::strong_count(signal) == 1) {
            signals.remove(&self.id);
        }
    }
}

/// A bounded set of pending items with one consumer.
pub(crate) struct WorkSet<T> {
    items: Mutex<BTreeSet<T>>,
    signal: Notify,
}

impl<T: Ord> WorkSet<T> {
    pub(crate) fn new() -> Self {
        Self { items: Mutex::default(), signal: Notify::new() }
    }

    pub(crate) fn insert(&self, item: T) {
        let mut items = self.items.lock();
        if items.len() < MAX_WORK_SET_LENGTH && items.insert(item) {
            self.signal.notify_one();
        }
    }

    /// Waits until the set is not empty, and removes all of its items.
    pub(crate) async fn take_all(&self) -> BTreeSet<T> {
        loop {
            let items = std::mem::take(&mut *self.items.lock());
            if !items.is_empty() {
                return items;
            }
            self.signal.notified().await;
        }
    }
}
