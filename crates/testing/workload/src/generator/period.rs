//! One work period: the first answer, later requests, and a checkpoint or eviction at its end.

use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use sandplane_client::{Cause, ClientError};
use sandplane_lifecycle::{Epoch, SessionState};
use sandplane_protocol::api::Session;
use sandplane_protocol::guest::ByteRange;
use sandplane_runtime::Instant;

use super::classification::{FirstAnswer, FoundState};
use super::population::Stream;
use super::schedule::Period;
use super::session::{Attempt, SessionDriver};
use super::{Generator, LEAD_TIME};
use crate::content::Extent;
use crate::history::GuestRequest;
use crate::recorded_session::RecordedSession;
use crate::report::{LatencyKind, Sample};

const FIRST_MINUTE: Duration = Duration::from_secs(60);
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(1);

/// Removes the items that are due when `elapsed` of `total` has passed, at an even rate.
fn take_due<T>(items: &mut Vec<T>, count: usize, elapsed: Duration, total: Duration) -> Vec<T> {
    let share = if elapsed < total { elapsed.div_duration_f64(total) } else { 1.0 };
    items.split_off((count - (count as f64 * share) as usize).min(items.len()))
}

impl SessionDriver<'_> {
    /// Runs `period` of the measurement that began at `origin`.
    pub(super) async fn run_period(self, period: &Period, origin: Instant) {
        let generator = self.generator;
        let (sender, receiver) = oneshot::channel();
        // The classification may read the session's history, which must not delay the period.
        let record_first_answer = async {
            if let Ok(answer) = receiver.await {
                Box::pin(generator.record_first_answer(answer)).await;
            }
        };
        join(self.perform_period(period, origin, sender), record_first_answer).await;
    }

    async fn perform_period(
        mut self,
        period: &Period,
        origin: Instant,
        answer_sender: oneshot::Sender<FirstAnswer>,
    ) {
        let generator = self.generator;
        if period.has_requests {
            self.send_requests(period, origin, answer_sender).await;
        } else if let Ok(session) = self.session.get().await {
            self.bind(&session);
        }
        if period.end > generator.population.workload.duration.0 {
            return;
        }
        generator.context.runtime.sleep_until(origin + period.end).await;
        let ending =
            Ending { generator, session: &self.session, period, origin, epoch: self.state.epoch };
        if period.ends_with_checkpoint {
            let result = ending.session.checkpoint(ending.epoch).await;
            ending.add_sample(LatencyKind::Checkpoint, period.end, result.map(drop));
        }
        let mut result = Ok(());
        if period.ends_with_eviction {
            self.state.route = None;
            result = ending.session.evict(ending.epoch).await.map(drop);
        }
        // The next period may return during the upload.
        drop(self.state);
        if period.has_requests && (period.ends_with_eviction || period.wave.is_some()) {
            Box::pin(ending.measure_eviction(result)).await;
        }
    }

    /// Every random value is drawn whether or not a request succeeds.
    async fn send_requests(
        &mut self,
        period: &Period,
        origin: Instant,
        answer_sender: oneshot::Sender<FirstAnswer>,
    ) {
        let population = &self.generator.population;
        let runtime = &self.generator.context.runtime;
        let class = population.get_class(self.index);
        let mut rng = population.create_rng(self.index, Stream::Requests, period.number.into());
        let mut reads = Vec::new();
        if period.is_return {
            self.change_working_set(&mut rng);
            let (layouts, working_set) = (self.state.layouts, &self.state.working_set);
            reads = population.draw_first_minute_reads(self.index, layouts, working_set, &mut rng);
        }
        let answer = Box::pin(self.measure_first_answer(period, origin, &mut rng)).await;
        answer_sender.send(answer).ok();
        let mut writes = population.draw_writes(self.index, self.state.layouts, &mut rng);
        self.remember_recent_runs(&writes);

        let mut deferred_read = self.split_last_write()[1];
        let (write_count, read_count) = (writes.len(), reads.len());
        let work_duration = period.end - period.start;
        let mut read_time = Some(Duration::ZERO);
        let mut time = period.start;
        loop {
            let interval = class.activity.request_interval.draw_duration(&mut rng);
            time = period.end.min(time + interval.max(MIN_REQUEST_INTERVAL));
            if time > population.workload.duration.0 {
                return;
            }
            let elapsed = time - period.start;
            let due_writes = take_due(&mut writes, write_count, elapsed, work_duration);
            let due_reads =
                take_due(&mut reads, read_count, elapsed, work_duration.min(FIRST_MINUTE));
            let nonce = rng.random();
            runtime.sleep_until(origin + time).await;

            let mut attempt = self.start_attempt(origin + time);
            let ranges: Vec<_> = due_reads.iter().copied().chain(deferred_read.take()).collect();
            let result = self.send_request(nonce, &ranges, &due_writes, &mut attempt).await;
            let latency = result.is_ok().then(|| attempt.get_latency(runtime.now()));
            let mut measurements = self.generator.context.progress.lock();
            measurements.add_sample(LatencyKind::Request, Sample::new(time, latency));
            if !due_reads.is_empty() {
                read_time = read_time.zip(result.ok()).map(|(total, duration)| total + duration);
                if reads.is_empty() {
                    let sample = Sample::new(period.start, read_time);
                    measurements.add_sample(LatencyKind::FirstMinuteReads, sample);
                }
            }
            if time == period.end {
                return;
            }
        }
    }

    fn start_attempt(&self, start: Instant) -> Attempt {
        Attempt::new(start, self.generator.population.workload.client.request_timeout.0)
    }

    /// Returns the duration of the reads.
    async fn send_request(
        &mut self,
        nonce: u64,
        reads: &[ByteRange],
        writes: &[Extent],
        attempt: &mut Attempt,
    ) -> Result<Duration, ClientError> {
        let runtime = &self.generator.context.runtime;
        let start = runtime.now();
        self.read(nonce, reads, attempt).await?;
        let read_duration = (runtime.now() - start).saturating_sub(attempt.verification_time);
        if !self.state.has_background_writes
            && let Some(setting) = self.generator.population.get_background_writes(self.index)
        {
            self.send(GuestRequest::BackgroundWrites(setting), attempt).await?;
            self.state.has_background_writes = true;
        }
        self.write_all(writes, attempt).await?;
        if reads.is_empty() && writes.is_empty() {
            self.send(GuestRequest::Status, attempt).await?;
        }
        Ok(read_duration)
    }

    fn change_working_set(&mut self, rng: &mut impl Rng) {
        let population = &self.generator.population;
        let parameters = &population.get_class(self.index).working_set;
        if parameters.change_share.0 == 0.0 {
            return;
        }
        let page_count = population.scale.count_pages(&self.state.working_set);
        let other_runs = population.draw_reads(self.index, self.state.layouts, page_count, rng);
        let (state, page_bytes) = (&mut *self.state, u64::from(population.scale.page_bytes));
        for run in &mut state.working_set {
            let is_private =
                run.offset / page_bytes >= state.layouts[run.device as usize].template_end;
            if is_private && parameters.change_share.draw(rng) {
                let recent = (parameters.recent_share.draw(rng))
                    .then(|| population.scale.draw_part(&state.recent_runs, run.length, rng));
                *run = recent.flatten().or(other_runs.choose(rng).copied()).unwrap_or(*run);
            }
        }
    }

    async fn measure_first_answer(
        &mut self,
        period: &Period,
        origin: Instant,
        rng: &mut (impl Rng + Send),
    ) -> FirstAnswer {
        let runtime = &self.generator.context.runtime;
        let class = self.generator.population.get_class(self.index);
        let delay = runtime.now() - (origin + period.start);
        if !delay.is_zero() && !class.is_background {
            let sample = Sample::new(period.start, Some(delay));
            self.generator.context.progress.lock().add_sample(LatencyKind::LateStart, sample);
        }
        let was_idle = std::mem::take(&mut self.state.is_known_idle);
        if period.is_return {
            self.state.route = None;
        } else if self.state.route.is_none()
            && let Ok(Ok(session)) = runtime.timeout(LEAD_TIME, self.session.get()).await
            && session.binding.is_some()
        {
            // The client of a running VM has its binding.
            self.bind(&session);
        }
        let (previous_epoch, previous_host) = (self.state.epoch, self.state.host.clone());
        let mut attempt = self.start_attempt(origin + period.start);
        attempt.skips_peers = class.activity.cold_share.draw(rng);
        let host_choice = rng.random::<u32>() as usize;
        // Workloads without this share keep their random numbers.
        let peer_share = class.activity.peer_share;
        let is_pinned = attempt.skips_peers || (peer_share.0 > 0.0 && peer_share.draw(rng));
        attempt.host_choice = is_pinned.then_some(host_choice);
        runtime.sleep_until(origin + period.start).await;

        let start_time = runtime.wall_time();
        let result = self.read_working_set(rng, &mut attempt).await;
        let has_same_vm = self.state.epoch == previous_epoch;
        FirstAnswer {
            session_index: self.index,
            start: period.start,
            start_time,
            latency: result.is_ok().then(|| attempt.get_latency(runtime.now())),
            bind_latency: attempt.bind_latency,
            previous_epoch,
            is_from_own_cache: !has_same_vm
                && self.state.host == previous_host
                && !self.state.route.as_ref().is_some_and(|route| route.has_store_fault()),
            is_peer_restored: result.is_ok()
                && self.state.route.as_ref().is_some_and(|route| route.is_peer_restored()),
            known_state: match was_idle {
                true => Some(FoundState::Idle),
                false => (has_same_vm && result.is_ok()).then_some(FoundState::Running),
            },
            scheduled_state: match (period.is_return, has_same_vm) {
                (true, _) => FoundState::Idle,
                (false, true) => FoundState::Running,
                (false, false) => FoundState::Faulted,
            },
        }
    }
}

/// The checkpoint or eviction at the end of a period.
struct Ending<'a> {
    generator: &'a Generator,
    session: &'a RecordedSession,
    period: &'a Period,
    origin: Instant,
    epoch: Epoch,
}

impl Ending<'_> {
    fn add_sample(&self, kind: LatencyKind, start: Duration, result: Result<(), ClientError>) {
        let mut measurements = self.generator.context.progress.lock();
        let result = result.inspect_err(|error| measurements.add_error(error));
        let latency = result.ok().map(|()| self.session.runtime.now() - (self.origin + start));
        measurements.add_sample(kind, Sample::new(start, latency));
    }

    /// Waits until the session is idle. An eviction that a return cancels has no sample.
    async fn measure_eviction(&self, request_result: Result<(), ClientError>) {
        let Generator { population, context, .. } = self.generator;
        let workload = &population.workload;
        let (kind, start) = match self.period.ends_with_eviction {
            true => (LatencyKind::EvictToIdle, self.period.end),
            false => {
                (LatencyKind::TimeoutToIdle, self.period.end + workload.cluster.idle_timeout.0)
            }
        };
        let is_cancelled = || {
            self.period.next_start.is_some_and(|next| context.runtime.now() >= self.origin + next)
        };
        let has_ended = |session: &Session| {
            matches!(session.state, SessionState::Idle | SessionState::Dead) || is_cancelled()
        };
        let wait_until_idle = async {
            request_result?;
            context.runtime.sleep_until(self.origin + start).await;
            let timeout = workload.client.settle_timeout.0;
            let interval = workload.client.poll_interval.0;
            let polling = async {
                while !interval.is_zero() {
                    context.runtime.sleep(interval).await;
                    if context
                        .client
                        .get_session(&self.session.id)
                        .await
                        .is_ok_and(|it| has_ended(&it))
                    {
                        break;
                    }
                }
                context.client.wait_for_session(&self.session.id, has_ended).await
            };
            let timed_out = |_| Err(Cause::Timeout(timeout).into());
            context.runtime.timeout(timeout, polling).await.unwrap_or_else(timed_out)
        };
        let result: Result<Session, ClientError> = wait_until_idle.await;
        let is_saved = |it: &Session| it.state == SessionState::Idle && !it.rollback_required;
        let now = context.runtime.now() - self.origin;
        let end = match result {
            Ok(session) if is_saved(&session) => {
                self.add_sample(kind, start, Ok(()));
                // Tells the checker that every write is saved.
                self.session.get().await.ok();
                Some(now)
            }
            Ok(_) if is_cancelled() => Some(now),
            Ok(_) => {
                context.progress.lock().add_sample(kind, Sample::new(start, None));
                None
            }
            Err(error) => {
                self.add_sample(kind, start, Err(error));
                None
            }
        };
        if let Some(index) = self.period.wave {
            context.progress.lock().end_wave_eviction(index as usize, end);
        }
    }
}
