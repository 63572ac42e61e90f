//! Time series of a run. Recording them causes no event, so it does not change the run.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_lifecycle::{
    ClusterState, Epoch, Host, HostState, Session, SessionId, SessionState, SnapshotId, Term, VmKey,
};
use sandplane_throttle::StoreModel;

/// The state of the cluster at one instant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sample {
    /// Simulated time.
    pub time: Duration,
    /// Number of sessions, indexed by `SessionState as usize`.
    pub session_counts: [usize; SessionState::ALL.len()],
    /// Number of hosts, indexed by `HostState as usize`.
    pub host_counts: [usize; HostState::ALL.len()],
    /// Number of VMs on draining hosts.
    pub draining_vm_count: u64,
    /// The largest number of open captures since the previous sample.
    pub upload_count: usize,
    /// Bytes that the store has received so far.
    pub uploaded_bytes: u64,
    /// Bytes that the store has sent so far.
    pub downloaded_bytes: u64,
}

/// An operation that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// Simulated time of its start.
    pub start: Duration,
    /// How long it took.
    pub duration: Duration,
}

/// The start of a VM.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restore {
    /// Its session.
    pub session: SessionId,
    /// From the commit of the resume or create to that of the activation.
    pub span: Span,
    /// When it was assigned to the host that completed it.
    pub placed_at: Duration,
}

/// A fault or another scheduled event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Annotation {
    /// Simulated time of its start.
    pub start: Duration,
    /// Its planned duration.
    pub duration: Duration,
    /// Its kind.
    pub name: &'static str,
    /// Its parameters.
    pub description: String,
}

/// The time series of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Metrics {
    /// One sample in each second that has an event.
    pub samples: Vec<Sample>,
    /// Each upload, from its capture until it was stored or stopped.
    pub uploads: Vec<Span>,
    /// Each eviction, from its commit until the session left `evicting`. A return that defers a drain
    /// does not end it.
    pub evictions: Vec<Span>,
    /// Each migration that reached its last round, from that capture until a VM of the session ran.
    pub handovers: Vec<Span>,
    /// Each start of a VM that ended in its activation.
    pub restores: Vec<Restore>,
    /// Each return of a user to an evicted session, until its first verified answer. Only a
    /// scenario file's load records them.
    pub returns: Vec<Span>,
    /// Faults and waves in order of their start.
    pub annotations: Vec<Annotation>,
    /// Number of times that a command was committed in a later term than the one before it.
    pub leader_change_count: u64,
}

impl Metrics {
    pub(crate) fn list_restore_spans(&self) -> Vec<Span> {
        self.restores.iter().map(|restore| restore.span).collect()
    }
}

/// Returns the `quantile`, from 0 to 1, of the durations of `spans` by the nearest-rank method.
pub(crate) fn compute_quantile<'a>(
    spans: impl IntoIterator<Item = &'a Span>,
    quantile: f64,
) -> Option<Duration> {
    let mut durations: Vec<_> = spans.into_iter().map(|span| span.duration).collect();
    let rank = (quantile * durations.len() as f64).ceil() as usize;
    (!durations.is_empty()).then(|| *durations.select_nth_unstable(rank.max(1) - 1).1)
}

/// Builds [`Metrics`] from the monitor's observations.
#[derive(Default)]
pub(crate) struct MetricsRecorder {
    pub(crate) metrics: Metrics,
    capture_times: BTreeMap<(VmKey, SnapshotId), Duration>,
    /// The state of each resuming or evicting session, and when it entered that state.
    transitions: BTreeMap<SessionId, (SessionState, Duration)>,
    /// The epoch of each resuming session, and when it got that epoch.
    placements: BTreeMap<SessionId, (Epoch, Duration)>,
    handover_times: BTreeMap<SessionId, Duration>,
    term: Option<Term>,
    peak_upload_count: usize,
}

impl MetricsRecorder {
    pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

    pub(crate) fn start_upload(&mut self, now: Duration, key: &VmKey, id: SnapshotId) {
        self.capture_times.insert((key.clone(), id), now);
        self.peak_upload_count = self.peak_upload_count.max(self.capture_times.len());
    }

    pub(crate) fn end_upload(&mut self, now: Duration, key: &VmKey, id: SnapshotId) {
        if let Some(start) = self.capture_times.remove(&(key.clone(), id)) {
            self.metrics.uploads.push(Span { start, duration: now - start });
        }
    }

    pub(crate) fn start_handover(&mut self, now: Duration, id: &SessionId) {
        self.handover_times.entry(id.clone()).or_insert(now);
    }

    pub(crate) fn end_handover(&mut self, now: Duration, id: &SessionId) {
        if let Some(start) = self.handover_times.remove(id) {
            self.metrics.handovers.push(Span { start, duration: now - start });
        }
    }

    pub(crate) fn observe_term(&mut self, term: Term) {
        let is_change = self.term.replace(term).is_some_and(|previous| previous != term);
        self.metrics.leader_change_count += u64::from(is_change);
    }

    pub(crate) fn observe_session(&mut self, now: Duration, record: &Session) {
        let id = record.id();
        let state = match record.state() {
            SessionState::Active if record.has_deferred_drain() => SessionState::Evicting,
            state => state,
        };
        let placement = self.placements.remove(id).filter(|(epoch, _)| *epoch == record.epoch());
        let placed_at = placement.map_or(now, |(_, time)| time);
        if state == SessionState::Resuming {
            self.placements.insert(id.clone(), (record.epoch(), placed_at));
        }
        if let Some(&(previous, start)) = self.transitions.get(id) {
            let span = Span { start, duration: now - start };
            match (previous, state) {
                _ if previous == state => return,
                (SessionState::Resuming, SessionState::Active) => {
                    self.metrics.restores.push(Restore { session: id.clone(), span, placed_at });
                }
                (SessionState::Evicting, _) => self.metrics.evictions.push(span),
                _ => {}
            }
            self.transitions.remove(id);
        }
        if matches!(state, SessionState::Resuming | SessionState::Evicting) {
            self.transitions.insert(id.clone(), (state, now));
        }
    }

    pub(crate) fn take_sample(&mut self, time: Duration, state: &ClusterState, store: &StoreModel) {
        let mut host_counts = [0; HostState::ALL.len()];
        state.hosts().for_each(|host| host_counts[host.state() as usize] += 1);
        self.metrics.samples.push(Sample {
            time,
            session_counts: std::array::from_fn(|it| state.count_sessions(SessionState::ALL[it])),
            host_counts,
            draining_vm_count: state
                .hosts()
                .filter(|host| host.is_draining())
                .map(Host::vm_count)
                .sum(),
            upload_count: std::mem::replace(&mut self.peak_upload_count, self.capture_times.len()),
            uploaded_bytes: store.upload_link().get_total_bytes(),
            downloaded_bytes: store.download_link().get_total_bytes(),
        });
    }
}
