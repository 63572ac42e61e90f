//! The durations of resumes that had to start a VM.
//!
//! They are timed from the log and not in the request handlers, because a hedged or repeated request
//! runs on several replicas. Every replica follows the stages, and the leader records the result. A
//! resume that waits for a drain commits nothing, so its replica announces the wait to all. One that
//! waits for capacity has committed a refusal, so the log shows its wait.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{CallId, Instant, ResumeStage, SessionId, SessionState};
use sandplane_protocol::rpc::Rpc;

use crate::changes::WorkSet;
use crate::node::Node;
use crate::peers::{PeerQuery, query_replicas};

const WINDOW: Duration = Duration::from_secs(300);
/// The durations that end within this interval leave [`WINDOW`] together.
const SLOT_INTERVAL: Duration = Duration::from_secs(1);
const BUCKET_SECONDS: [f64; 14] =
    [0.01, 0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 1., 2.5, 5., 10., 30., 120., 600.];
/// A resume that starts within this time after a drain's eviction continues the one that waited.
const DRAIN_CONTINUATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Exceeds the time between two commits of a call that waits for capacity: 60 s in the queue, and a client's backoff.
const CAPACITY_CONTINUATION_TIMEOUT: Duration = Duration::from_secs(65);
const MAX_WAITS_PER_SESSION: usize = 8;

/// The start times of the resumes in progress.
#[derive(Default)]
pub(crate) struct ResumeTimers {
    timers: BTreeMap<SessionId, Timer>,
    /// The sessions whose timers wait for a continuation, in ascending order of their deadlines.
    deadlines: VecDeque<(Instant, SessionId)>,
    /// The calls that were refused for lack of capacity, until their session starts or stops.
    capacity_waits: BTreeMap<SessionId, Vec<CapacityWait>>,
    /// The time of each such refusal, in ascending order.
    refusal_times: VecDeque<(Instant, SessionId)>,
}

struct CapacityWait {
    /// Its `stage` identifies the call.
    timer: Timer,
    last_refusal_time: Instant,
}

/// The numbers of sessions that have found no capacity, and have not started since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct UnplacedCounts {
    pub(crate) resume_count: usize,
    pub(crate) create_count: usize,
}

struct Timer {
    start_time: Instant,
    stage: ResumeStage,
    /// The time from `start_time` until a drain had saved the session.
    drain_wait: Duration,
}

/// How long a resume took. The history keeps a million of these, so they are small.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct ResumeTiming {
    #[tag(1)]
    pub(crate) total_millis: u32,
    #[tag(2)]
    pub(crate) drain_wait_millis: u32,
}

impl ResumeTiming {
    pub(crate) fn new(total: Duration, drain_wait: Duration) -> Self {
        let to_millis = |duration: Duration| duration.as_millis().try_into().unwrap_or(u32::MAX);
        Self { total_millis: to_millis(total), drain_wait_millis: to_millis(drain_wait) }
    }
}

impl ResumeTimers {
    /// Records that the resume of `id` reached `stage`. If that completes it, returns its duration and
    /// its wait for a drain.
    pub(crate) fn record_stage(
        &mut self,
        id: &SessionId,
        stage: ResumeStage,
        now: Instant,
    ) -> Option<(Duration, Duration)> {
        while let Some((_, id)) = self.deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            if self.timers.get(&id).is_some_and(|timer| timer.stage == ResumeStage::Stopped) {
                self.timers.remove(&id);
            }
        }
        self.expire_capacity_waits(now);
        if matches!(stage, ResumeStage::Activated | ResumeStage::Stopped) {
            self.capacity_waits.remove(id);
        }
        match (stage, self.timers.get_mut(id)) {
            (ResumeStage::AwaitingCapacity(_) | ResumeStage::CreateAwaitingCapacity, _) => {
                self.record_refusal(id, stage, now);
            }
            (ResumeStage::Accepted(call), _) => self.continue_capacity_wait(id, call),
            (ResumeStage::Activated, _) => {
                let timer = self.timers.remove(id)?;
                return Some((now - timer.start_time, timer.drain_wait));
            }
            (ResumeStage::Stopped, Some(timer)) if timer.stage == ResumeStage::AwaitingDrain => {
                (timer.stage, timer.drain_wait) = (stage, now - timer.start_time);
                self.deadlines.push_back((now + DRAIN_CONTINUATION_TIMEOUT, id.clone()));
            }
            (ResumeStage::Stopped, _) => _ = self.timers.remove(id),
            (_, Some(timer)) => timer.stage = stage,
            (_, None) => {
                let timer = Timer { start_time: now, stage, drain_wait: Duration::ZERO };
                self.timers.insert(id.clone(), timer);
            }
        }
        None
    }

    fn record_refusal(&mut self, id: &SessionId, stage: ResumeStage, now: Instant) {
        let waits = self.capacity_waits.entry(id.clone()).or_default();
        match waits.iter_mut().find(|wait| wait.timer.stage == stage) {
            Some(wait) => wait.last_refusal_time = now,
            None => {
                let drained = self.timers.get(id).filter(|it| it.stage == ResumeStage::Stopped);
                let (start_time, drain_wait) =
                    drained.map_or((now, Duration::ZERO), |it| (it.start_time, it.drain_wait));
                // The oldest calls stay, because they have waited longest.
                waits.truncate(MAX_WAITS_PER_SESSION - 1);
                let timer = Timer { start_time, stage, drain_wait };
                waits.push(CapacityWait { timer, last_refusal_time: now });
            }
        }
        self.refusal_times.push_back((now, id.clone()));
    }

    /// Makes the running timer of `id` start with the wait of `call`.
    fn continue_capacity_wait(&mut self, id: &SessionId, call: Option<CallId>) {
        let mut waits = self.capacity_waits.get(id).into_iter().flatten().map(|wait| &wait.timer);
        if let Some(wait) = waits.find(|wait| wait.stage == ResumeStage::AwaitingCapacity(call))
            && let Some(timer) = self.timers.get_mut(id)
            && wait.start_time < timer.start_time
        {
            (timer.start_time, timer.drain_wait) = (wait.start_time, wait.drain_wait);
        }
    }

    fn expire_capacity_waits(&mut self, now: Instant) {
        let has_expired = |time: Instant| time + CAPACITY_CONTINUATION_TIMEOUT <= now;
        while let Some((_, id)) = self.refusal_times.pop_front_if(|(time, _)| has_expired(*time)) {
            let Some(waits) = self.capacity_waits.get_mut(&id) else { continue };
            waits.retain(|wait| !has_expired(wait.last_refusal_time));
            if waits.is_empty() {
                self.capacity_waits.remove(&id);
            }
        }
    }

    /// Counts the sessions whose first refusal is at least `min_age` old.
    pub(crate) fn count_unplaced_sessions(
        &mut self,
        now: Instant,
        min_age: Duration,
    ) -> UnplacedCounts {
        self.expire_capacity_waits(now);
        let mut counts = UnplacedCounts::default();
        for (id, waits) in &self.capacity_waits {
            let is_starting =
                self.timers.get(id).is_some_and(|it| it.stage == ResumeStage::Started);
            match waits.iter().find(|wait| wait.timer.start_time + min_age <= now && !is_starting) {
                Some(wait) if wait.timer.stage == ResumeStage::CreateAwaitingCapacity => {
                    counts.create_count += 1;
                }
                Some(_) => counts.resume_count += 1,
                None => {}
            }
        }
        counts
    }
}

/// The number of resumes with each duration.
pub(crate) type DurationCounts = BTreeMap<Duration, u64>;

/// The durations of the last [`WINDOW`]. They are rounded, so their rate does not determine the size.
#[derive(Default)]
struct DurationWindow {
    /// The start and the counts of each [`SLOT_INTERVAL`], oldest first.
    slots: VecDeque<(Instant, DurationCounts)>,
    totals: DurationCounts,
}

/// Rounds `duration` up to whole milliseconds with three significant digits.
fn round_duration(duration: Duration) -> Duration {
    let millis = duration.as_micros().div_ceil(1000) as u64;
    let unit = 10_u64.pow(millis.max(1).ilog10().saturating_sub(2));
    Duration::from_millis(millis.next_multiple_of(unit))
}

impl DurationWindow {
    fn add_duration(&mut self, end_time: Instant, duration: Duration) {
        self.expire_slots(end_time);
        let duration = round_duration(duration);
        *self.totals.entry(duration).or_default() += 1;
        match self.slots.back_mut().filter(|(start, _)| end_time < *start + SLOT_INTERVAL) {
            Some((_, counts)) => *counts.entry(duration).or_default() += 1,
            None => self.slots.push_back((end_time, [(duration, 1)].into())),
        }
    }

    fn expire_slots(&mut self, now: Instant) {
        while let Some((_, counts)) = self.slots.pop_front_if(|(start, _)| *start + WINDOW < now) {
            for (duration, count) in counts {
                self.totals.entry(duration).and_modify(|total| *total -= count);
            }
            self.totals.retain(|_, total| *total > 0);
        }
    }
}

/// The resumes that ended while this replica was the leader, and those that it refused.
pub(crate) struct ResumeTimes {
    pub(crate) histogram: Histogram,
    pub(crate) failure_count: Counter,
    samples: Mutex<DurationWindow>,
    start_time: Instant,
    /// The start and the session of each wait for a drain that is not announced yet.
    pub(crate) drain_waits: WorkSet<(Instant, SessionId)>,
}

/// One replica's samples of the last [`WINDOW`].
#[derive(Numbered)]
pub(crate) struct RecentResumes {
    /// Only release 0cb8704b sets this and the next field, and it reads no others.
    #[tag(1)]
    durations: Vec<Duration>,
    #[tag(2)]
    is_complete: bool,
    #[tag(3, hint)]
    counts: Vec<(Duration, u64)>,
    /// Whether the replica has run for the whole window.
    #[tag(4, hint)]
    are_counts_complete: bool,
}

impl RecentResumes {
    /// Adds the samples to `totals`, and returns whether they cover the whole window.
    pub(crate) fn add_to_counts(self, totals: &mut DurationCounts) -> bool {
        let samples = self.durations.into_iter().map(|duration| (round_duration(duration), 1));
        for (duration, count) in samples.chain(self.counts) {
            *totals.entry(duration).or_default() += count;
        }
        self.is_complete || self.are_counts_complete
    }
}

/// Has the session and the age of each resume that waits for a drain.
#[derive(Numbered)]
pub(crate) struct AnnounceDrainWaits(Vec<(SessionId, Duration)>);

impl Rpc for AnnounceDrainWaits {
    const PATH: &'static str = "/node/v5/drain-waits";
    type Reply = ();
}

impl PeerQuery for AnnounceDrainWaits {
    fn answer(&self, node: &Node) {
        for (id, age) in &self.0 {
            // While the state is locked, the stage that ends the timer cannot have been recorded.
            node.read(|state| {
                if state.get_session(id).is_some_and(|it| it.state() == SessionState::Evicting) {
                    let start_time = node.runtime.now().saturating_sub(*age);
                    let mut timers = node.changes.resume_timers.lock();
                    timers.record_stage(id, ResumeStage::AwaitingDrain, start_time);
                }
            });
        }
    }
}

impl ResumeTimes {
    pub(crate) fn new(start_time: Instant) -> Self {
        Self {
            histogram: Histogram::new(BUCKET_SECONDS),
            failure_count: Counter::default(),
            samples: Mutex::default(),
            start_time,
            drain_waits: WorkSet::new(),
        }
    }

    fn record_success(&self, end_time: Instant, duration: Duration) {
        self.histogram.observe(duration.as_secs_f64());
        self.samples.lock().add_duration(end_time, duration);
    }

    pub(crate) fn list_recent(&self, now: Instant) -> RecentResumes {
        let mut samples = self.samples.lock();
        samples.expire_slots(now);
        RecentResumes {
            durations: Vec::new(),
            is_complete: false,
            counts: samples.totals.iter().map(|(&duration, &count)| (duration, count)).collect(),
            are_counts_complete: now - self.start_time >= WINDOW,
        }
    }
}

pub(crate) async fn record_resume_times(node: Arc<Node>) {
    futures::join!(record_completed_resumes(&node), announce_drain_waits(&node));
}

async fn announce_drain_waits(node: &Node) {
    loop {
        let waits = node.resume_times.drain_waits.take_all().await;
        let ages = waits.into_iter().map(|(start_time, id)| (id, node.runtime.now() - start_time));
        query_replicas(node, &AnnounceDrainWaits(ages.collect())).await;
    }
}

/// Records each completed resume while this replica is the leader.
async fn record_completed_resumes(node: &Node) {
    loop {
        let resumes = node.changes.completed_resumes.take_all().await;
        if node.replica.leader_term().is_some() {
            for (end_time, _, duration) in resumes {
                node.resume_times.record_success(end_time, duration);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use sandplane_lifecycle::ResumeStage::{
        Accepted, Activated, AwaitingCapacity, AwaitingDrain, Started, Stopped,
    };

    use super::*;

    /// Returns the durations in seconds that `stages`, each with its time in seconds, complete.
    fn time_resumes(stages: &[(u64, ResumeStage)]) -> Vec<u64> {
        let (mut timers, id) = (ResumeTimers::default(), "s".parse().expect("the id is valid"));
        let durations = stages.iter().filter_map(|&(seconds, stage)| {
            timers.record_stage(&id, stage, Instant::default() + Duration::from_secs(seconds))
        });
        durations.map(|(duration, _)| duration.as_secs()).collect()
    }

    #[test]
    fn resume_is_timed_once_from_its_first_commit() {
        assert_eq!(
            time_resumes(&[(0, Activated), (1, Started), (3, Activated), (9, Activated)]),
            [2]
        );
        assert_eq!(time_resumes(&[(1, Started), (2, Stopped), (3, Started), (4, Activated)]), [1]);
    }

    #[test]
    fn wait_for_a_drain_counts_only_if_the_resume_continues() {
        let wait = [(0, AwaitingDrain), (1, AwaitingDrain), (60, Stopped)];
        for (start, expected) in [(61, 62), (900, 1)] {
            let stages = [&wait[..], &[(start, Started), (start + 1, Activated)]].concat();
            assert_eq!(time_resumes(&stages), [expected]);
        }
    }

    #[test]
    fn wait_for_capacity_counts_only_if_its_call_continues() {
        let [first, second] = [1, 2].map(|id| Some(CallId(id)));
        let wait = [(0, AwaitingCapacity(first)), (60, AwaitingCapacity(first))];
        for (start, call, expected) in [(110, first, 111), (110, second, 1), (900, first, 1)] {
            let end = [(start, Started), (start, Accepted(call)), (start + 1, Activated)];
            assert_eq!(time_resumes(&[&wait[..], &end].concat()), [expected]);
        }
        let drain = [(0, AwaitingDrain), (10, Stopped), (11, AwaitingCapacity(first))];
        let end = [(40, Started), (40, Accepted(first)), (41, Activated)];
        assert_eq!(time_resumes(&[drain, end].concat()), [41]);
    }

    #[test]
    fn window_counts_every_resume_and_keeps_the_maximum() {
        let (times, start) = (ResumeTimes::new(Instant::default()), Instant::default());
        times.record_success(start, Duration::from_millis(64_567));
        for index in 0..12_000 {
            times.record_success(
                start + Duration::from_millis(5 * index),
                Duration::from_millis(11),
            );
        }
        let read_counts = |seconds| {
            let mut counts = DurationCounts::new();
            times.list_recent(start + Duration::from_secs(seconds)).add_to_counts(&mut counts);
            Vec::from_iter(
                counts.into_iter().map(|(duration, count)| (duration.as_millis(), count)),
            )
        };
        assert_eq!(read_counts(300), [(11, 12_000), (64_600, 1)]);
        assert_eq!(read_counts(330), [(11, 6_000)]);
        assert_eq!(read_counts(361), []);
    }
}
