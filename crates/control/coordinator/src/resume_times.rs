//! The durations of resumes that had to start a VM.
//!
//! They are timed from the log and not in the request handlers, because a hedged or repeated request
//! runs on several replicas. Every replica follows the stages, and the leader records the result. A
//! resume that waits for a drain commits nothing, so its replica announces the wait to all.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{Instant, ResumeStage, SessionId, SessionState};
use sandplane_protocol::rpc::Rpc;

use crate::changes::WorkSet;
use crate::node::Node;
use crate::peers::{PeerQuery, query_replicas};

const WINDOW: Duration = Duration::from_secs(300);
const MAX_SAMPLES: usize = 8192;
const BUCKET_SECONDS: [f64; 14] =
    [0.01, 0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 1., 2.5, 5., 10., 30., 120., 600.];
/// A resume that starts within this time after a drain's eviction continues the one that waited.
const DRAIN_CONTINUATION_TIMEOUT: Duration = Duration::from_secs(5);

/// The start times of the resumes in progress.
#[derive(Default)]
pub(crate) struct ResumeTimers {
    timers: BTreeMap<SessionId, Timer>,
    /// The sessions whose timers wait for a continuation, in ascending order of their deadlines.
    deadlines: VecDeque<(Instant, SessionId)>,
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
        match (stage, self.timers.get_mut(id)) {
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
}

/// The resumes that ended while this replica was the leader, and those that it refused.
pub(crate) struct ResumeTimes {
    pub(crate) histogram: Histogram,
    pub(crate) failure_count: Counter,
    /// The end and the duration of the latest resumes.
    samples: Mutex<VecDeque<(Instant, Duration)>>,
    start_time: Instant,
    /// The start and the session of each wait for a drain that is not announced yet.
    pub(crate) drain_waits: WorkSet<(Instant, SessionId)>,
}

/// One replica's samples of the last [`WINDOW`].
#[derive(Numbered)]
pub(crate) struct RecentResumes {
    #[tag(1)]
    pub(crate) durations: Vec<Duration>,
    /// Whether the replica has run for the whole window.
    #[tag(2)]
    pub(crate) is_complete: bool,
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
        let mut samples = self.samples.lock();
        if samples.len() == MAX_SAMPLES {
            samples.pop_front();
        }
        samples.push_back((end_time, duration));
    }

    pub(crate) fn list_recent(&self, now: Instant) -> RecentResumes {
        let samples = self.samples.lock();
        let recent = samples.iter().filter(|(end_time, _)| now - *end_time <= WINDOW);
        let is_complete = now - self.start_time >= WINDOW;
        RecentResumes { durations: recent.map(|it| it.1).collect(), is_complete }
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
    use sandplane_lifecycle::ResumeStage::{Activated, AwaitingDrain, Started, Stopped};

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
}
