//! Computes every work period before the run, from the seed alone.
//!
//! Waves and bursts choose sessions by the state that the schedule implies, never by what the
//! cluster reports, so two systems under one seed get the same load.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::population::{Population, Stream, draw_zipf_rank};
use crate::file::{Action, InvalidWorkload, Wave};

const MAX_PERIOD_COUNT: usize = 10_000_000;
/// Draws of a wave's member before it falls back to a scan.
const MAX_DRAW_COUNT: usize = 32;
/// An active session starts in one of this many cycles, chosen in proportion to their lengths.
const INITIAL_CYCLE_COUNT: usize = 8;

/// A session's requests from `start` to `end`, as times since the measurement began.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Period {
    pub(super) session: u32,
    /// Counts the session's periods from 0.
    pub(super) number: u32,
    pub(super) start: Duration,
    pub(super) end: Duration,
    /// `start` of the session's next period.
    pub(super) next_start: Option<Duration>,
    /// The session was evicted before, or has reached `idle_timeout`.
    pub(super) is_return: bool,
    /// `false`: no guest request is sent.
    pub(super) has_requests: bool,
    pub(super) ends_with_checkpoint: bool,
    pub(super) ends_with_eviction: bool,
    /// Timeline index of the idle or evict wave that ends the period.
    pub(super) wave: Option<u32>,
}

#[derive(Clone, Default)]
struct SessionSchedule {
    period_count: u32,
    last_period: Option<usize>,
    /// When the session's VM is evicted unless another period starts.
    idle_time: Duration,
    /// The session's entry in the queue that is still valid.
    next_start: Option<Duration>,
    /// A wave has ended its last period.
    has_left: bool,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Trigger {
    Work(u32),
    /// An initially active session reaches the `idle_timeout` of a request from before the run.
    InitialTimeout(u32),
    /// One member of the timeline entry with this index.
    Wave(u32),
}

struct Planner<'a> {
    population: &'a Population,
    idle_timeout: Duration,
    sessions: Vec<SessionSchedule>,
    queue: BinaryHeap<Reverse<(Duration, Trigger)>>,
    periods: Vec<Period>,
    initial_idle_times: Vec<(Duration, u32)>,
}

/// The work periods of a run.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Schedule {
    /// In ascending order of `start`.
    pub(super) periods: Vec<Period>,
    /// For each timeline entry, the number of sessions that take part. It is below the entry's
    /// `count` if too few sessions are in the required state.
    pub(super) member_counts: Vec<u32>,
    /// When each initially active session would reach `idle_timeout` if it got no further request,
    /// in ascending order.
    pub(super) initial_idle_times: Vec<(Duration, u32)>,
}

impl Population {
    /// Returns the indexes of the sessions that a run starts as active, or sends a request.
    pub fn list_used_indexes(&self) -> Result<BTreeSet<u32>, InvalidWorkload> {
        let Schedule { periods, initial_idle_times, .. } = build_schedule(self)?;
        let active_indexes = initial_idle_times.into_iter().map(|(_, index)| index);
        Ok(periods.into_iter().map(|period| period.session).chain(active_indexes).collect())
    }
}

pub(super) fn build_schedule(population: &Population) -> Result<Schedule, InvalidWorkload> {
    let workload = &population.workload;
    let mut planner = Planner {
        population,
        idle_timeout: workload.cluster.idle_timeout.0,
        sessions: vec![SessionSchedule::default(); population.session_count() as usize],
        queue: BinaryHeap::new(),
        periods: Vec::new(),
        initial_idle_times: Vec::new(),
    };
    for session in 0..population.session_count() {
        if population.is_initially_active(session) {
            planner.start_active_session(session);
        }
    }
    let mut wave_rngs = Vec::new();
    for (index, entry) in (0..).zip(&workload.timeline) {
        let mut rng = population.create_rng(0, Stream::Timeline, index.into());
        if let Some(wave) = entry.action.as_wave() {
            for _ in 0..wave.count.get() {
                let time = entry.at.0 + wave.spread.0.mul_f64(rng.random());
                planner.queue.push(Reverse((time, Trigger::Wave(index))));
            }
        }
        wave_rngs.push(rng);
    }

    let mut member_counts = vec![0; workload.timeline.len()];
    while let Some(Reverse((time, trigger))) = planner.queue.pop() {
        match trigger {
            _ if time > workload.duration.0 => break,
            Trigger::Work(session) if planner.get(session).next_start == Some(time) => {
                planner.add_work(session, time);
            }
            Trigger::InitialTimeout(session) if planner.get(session).last_period.is_none() => {
                let period = planner.add_period(session, time);
                (period.has_requests, period.ends_with_eviction) = (false, true);
            }
            Trigger::Work(_) | Trigger::InitialTimeout(_) => {}
            Trigger::Wave(index) => {
                let has_member = planner.add_member(index, time, &mut wave_rngs[index as usize]);
                member_counts[index as usize] += u32::from(has_member);
            }
        }
        if planner.periods.len() > MAX_PERIOD_COUNT {
            return Err(InvalidWorkload(format!(
                "`duration` must be shorter: the run has over {MAX_PERIOD_COUNT} work periods"
            )));
        }
    }
    planner.periods.sort_by_key(|period| period.start);
    let Planner { periods, mut initial_idle_times, .. } = planner;
    initial_idle_times.sort_unstable();
    Ok(Schedule { periods, member_counts, initial_idle_times })
}

impl Planner<'_> {
    fn get(&self, session: u32) -> &SessionSchedule {
        &self.sessions[session as usize]
    }

    /// Starts the session at a random point of a cycle, as in a fleet that has been running.
    fn start_active_session(&mut self, session: u32) {
        let activity = &self.population.get_class(session).activity;
        let mut rng = self.population.create_rng(session, Stream::Schedule, u64::MAX);
        let cycles = [(); INITIAL_CYCLE_COUNT].map(|()| {
            let work = activity.work_duration.draw_duration(&mut rng);
            let wait = activity.wait_duration.draw_duration(&mut rng);
            (work, wait, work + wait.min(self.idle_timeout))
        });
        let cycle = cycles.choose_weighted(&mut rng, |(.., lifetime)| lifetime.as_secs_f64());
        let &(work, wait, lifetime) = cycle.unwrap_or(&cycles[0]);
        let elapsed = lifetime.mul_f64(rng.random());
        if let Some(remaining) = work.checked_sub(elapsed) {
            let interval = activity.request_interval.draw_duration(&mut rng);
            let delay = interval.mul_f64(rng.random());
            let idle_time = (delay + self.idle_timeout).saturating_sub(interval);
            self.initial_idle_times.push((idle_time, session));
            self.sessions[session as usize].idle_time = Duration::MAX;
            self.add_period(session, delay.min(remaining)).end = remaining;
            self.schedule_wait(session, remaining + self.idle_timeout, remaining + wait);
        } else {
            let idle_time = (work + self.idle_timeout).saturating_sub(elapsed);
            self.schedule_wait(session, idle_time, (work + wait).saturating_sub(elapsed));
            self.queue.push(Reverse((idle_time, Trigger::InitialTimeout(session))));
            self.initial_idle_times.push((idle_time, session));
        }
    }

    fn schedule_wait(&mut self, session: u32, idle_time: Duration, next_start: Duration) {
        let schedule = &mut self.sessions[session as usize];
        (schedule.idle_time, schedule.next_start) = (idle_time, Some(next_start));
        self.queue.push(Reverse((next_start, Trigger::Work(session))));
    }

    /// Adds a period of one request.
    fn add_period(&mut self, session: u32, start: Duration) -> &mut Period {
        let schedule = &mut self.sessions[session as usize];
        if let Some(previous) = schedule.last_period.replace(self.periods.len()) {
            self.periods[previous].next_start = Some(start);
        }
        schedule.period_count += 1;
        schedule.has_left = false;
        self.periods.push_mut(Period {
            session,
            number: schedule.period_count - 1,
            start,
            end: start,
            next_start: None,
            is_return: start >= schedule.idle_time,
            has_requests: true,
            ends_with_checkpoint: false,
            ends_with_eviction: false,
            wave: None,
        })
    }

    fn add_work(&mut self, session: u32, start: Duration) {
        let activity = &self.population.get_class(session).activity;
        let number = self.get(session).period_count.into();
        let mut rng = self.population.create_rng(session, Stream::Schedule, number);
        let end = start + activity.work_duration.draw_duration(&mut rng);
        let wait = activity.wait_duration.draw_duration(&mut rng);
        let period = self.add_period(session, start);
        period.end = end;
        period.ends_with_checkpoint = activity.checkpoint_share.draw(&mut rng);
        period.ends_with_eviction = activity.evict_share.draw(&mut rng);
        let idle_time = if period.ends_with_eviction { end } else { end + self.idle_timeout };
        self.schedule_wait(session, idle_time, end + wait);
    }

    /// Adds one session to the wave at `index` of the timeline. Returns `false` if none qualifies.
    fn add_member(&mut self, index: u32, time: Duration, rng: &mut impl Rng) -> bool {
        let action = &self.population.workload.timeline[index as usize].action;
        let is_return = matches!(action, Action::ReturnBurst(_));
        let member =
            action.as_wave().and_then(|wave| self.choose_member(wave, is_return, time, rng));
        let Some(session) = member else { return false };
        if is_return {
            self.add_work(session, time);
            return true;
        }
        let is_evicted = matches!(action, Action::EvictWave(_));
        let period = match self.get(session).last_period {
            Some(last) if self.periods[last].end >= time => &mut self.periods[last],
            _ => self.add_period(session, time),
        };
        (period.start, period.end, period.wave) = (period.start.min(time), time, Some(index));
        (period.ends_with_checkpoint, period.ends_with_eviction) = (false, is_evicted);
        let schedule = &mut self.sessions[session as usize];
        schedule.idle_time = if is_evicted { time } else { time + self.idle_timeout };
        (schedule.next_start, schedule.has_left) = (None, true);
        true
    }

    fn choose_member(
        &self,
        wave: &Wave,
        is_return: bool,
        time: Duration,
        rng: &mut impl Rng,
    ) -> Option<u32> {
        let Population { workload, class_ranges, .. } = self.population;
        let classes: Vec<_> = (workload.classes.iter().zip(class_ranges))
            .filter(|(class, _)| wave.class.as_ref().is_none_or(|name| *name == class.name))
            .collect();
        let qualifies = |session: &u32| match self.get(*session) {
            schedule if wave.unused_only && schedule.period_count > 0 => false,
            schedule if is_return => time >= schedule.idle_time,
            schedule => time < schedule.idle_time && !schedule.has_left,
        };
        let mut session = 0;
        for _ in 0..MAX_DRAW_COUNT {
            let (class, range) = classes.choose_weighted(rng, |(_, range)| range.len()).ok()?;
            let skew = if is_return { class.popularity_skew } else { Default::default() };
            session = range.start + draw_zipf_rank(class.session_count.get(), skew, rng);
            if qualifies(&session) {
                return Some(session);
            }
        }
        let scan_from = |range: &Range<u32>| {
            let middle = session.clamp(range.start, range.end);
            (middle..range.end).chain(range.start..middle)
        };
        classes.iter().flat_map(|(_, range)| scan_from(range)).find(qualifies)
    }
}
