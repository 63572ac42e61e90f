//! The open-loop load. It starts each work period of the schedule at its time, whether or not
//! earlier requests have been answered, and keeps state only for the sessions that it has used.

mod batch;
mod classification;
mod initial_periods;
mod layout;
mod period;
mod population;
mod schedule;
mod session;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
pub use initial_periods::InitialPeriod;
pub use layout::DataScale;
use parking_lot::Mutex;
pub(crate) use population::draw_zipf_rank;
pub use population::{InitialSession, Population, TemplateImage};
use sandplane_lifecycle::{HostId, HostState};
use sandplane_runtime::Instant;

use self::schedule::{Schedule, build_schedule};
use self::session::{SessionDriver, SessionState};
use crate::environment::Environment;
use crate::file::{Action, InvalidWorkload};
use crate::recorded_session::RecordedSession;
use crate::run::{RunContext, RunError};

/// A period's task starts this long before the period, to prepare its first request.
const LEAD_TIME: Duration = Duration::from_millis(100);
const HOST_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Generator {
    population: Population,
    schedule: Schedule,
    context: RunContext,
    /// By session index. The lock of each orders the session's periods.
    sessions: Mutex<BTreeMap<u32, Arc<tokio::sync::Mutex<SessionState>>>>,
    /// The used sessions whose next restore is their first.
    never_resumed_indexes: Mutex<BTreeSet<u32>>,
    is_preloaded: AtomicBool,
    /// The ready hosts with free capacity, to which a resume can be pinned.
    available_hosts: Mutex<Vec<HostId>>,
}

impl Generator {
    pub(crate) fn new(
        population: Population,
        context: RunContext,
    ) -> Result<Arc<Self>, InvalidWorkload> {
        Ok(Arc::new(Self {
            schedule: build_schedule(&population)?,
            population,
            context,
            sessions: Mutex::default(),
            never_resumed_indexes: Mutex::default(),
            is_preloaded: AtomicBool::new(false),
            available_hosts: Mutex::default(),
        }))
    }

    pub(crate) fn get_member_count(&self, timeline_index: usize) -> u32 {
        self.schedule.member_counts[timeline_index]
    }

    pub(crate) fn list_used_sessions(&self) -> Vec<RecordedSession> {
        self.sessions.lock().keys().map(|&index| self.open_session(index)).collect()
    }

    /// Adds the templates, and brings every session into its initial state.
    pub(crate) async fn set_up(
        self: &Arc<Self>,
        environment: &dyn Environment,
    ) -> Result<(), RunError> {
        for template in self.population.list_templates() {
            environment.add_template(&template).await.map_err(RunError::Setup)?;
        }
        if environment.preload_sessions(&self.population).await.map_err(RunError::Setup)? {
            self.is_preloaded.store(true, Ordering::Relaxed);
            return self.warm_up().await;
        }
        // The active sessions come last, so that they are least likely to reach `idle_timeout`.
        let mut indexes: Vec<u32> = (0..self.population.session_count()).collect();
        indexes.sort_by_key(|&index| self.population.is_initially_active(index));
        let set_up_session = |index| {
            let generator = self.clone();
            self.context.runtime.spawn(async move {
                let result = generator.lock_session(index).await.set_up().await;
                let id = generator.population.get_session_id(index);
                result.map_err(|error| RunError::SessionSetup(id, error))
            })
        };
        let tasks = stream::iter(indexes).map(set_up_session);
        tasks.buffer_unordered(self.get_concurrency()).try_collect().await
    }

    /// Resumes and writes each active session at the time of its last request before the run, so
    /// that it has dirty pages and reaches `idle_timeout` when the schedule says.
    async fn warm_up(self: &Arc<Self>) -> Result<(), RunError> {
        let runtime = &self.context.runtime;
        let start = runtime.now();
        let mut tasks = Vec::new();
        for &(idle_time, index) in &self.schedule.initial_idle_times {
            // Whole seconds let the coordinators commit the resumes in batches.
            runtime.sleep_until(start + Duration::from_secs(idle_time.as_secs())).await;
            let generator = self.clone();
            tasks.push(runtime.spawn(async move {
                let result = generator.lock_session(index).await.warm_up().await;
                let id = generator.population.get_session_id(index);
                result.map_err(|error| RunError::SessionSetup(id, error))
            }));
        }
        runtime.sleep_until(start + self.population.workload.cluster.idle_timeout.0).await;
        stream::iter(tasks).then(|task| task).try_collect().await
    }

    /// Runs the schedule from `start`, and returns once every period has ended.
    pub(crate) async fn run(self: &Arc<Self>, start: Instant) {
        let runtime = &self.context.runtime;
        let classes = &self.population.workload.classes;
        let pins_resumes = classes
            .iter()
            .any(|class| class.activity.cold_share.0 + class.activity.peer_share.0 > 0.0);
        let _host_refresh = pins_resumes.then(|| runtime.spawn(self.clone().refresh_hosts(start)));
        let mut tasks = stream::FuturesUnordered::new();
        // After a warm-up, the hosts evict the sessions whose initial wait reaches `idle_timeout`.
        let is_preloaded = self.is_preloaded.load(Ordering::Relaxed);
        for period in self.schedule.periods.iter().filter(|it| it.has_requests || !is_preloaded) {
            let spawn_time = start + period.start.saturating_sub(LEAD_TIME);
            let mut completions = (&mut tasks).take_until(runtime.sleep_until(spawn_time));
            while completions.next().await.is_some() {}
            runtime.sleep_until(spawn_time).await;
            let (generator, period) = (self.clone(), period.clone());
            tasks.push(runtime.spawn(async move {
                generator.lock_session(period.session).await.run_period(&period, start).await;
            }));
        }
        while tasks.next().await.is_some() {}
        runtime.sleep_until(start + self.population.workload.duration.0).await;
    }

    /// Checks that every used session settles, and compares an evenly spaced sample in full.
    pub(crate) async fn audit(&self, environment: &dyn Environment) {
        let limits = self.population.workload.client;
        let used: Vec<u32> = self.sessions.lock().keys().copied().collect();
        if !environment.checks_all_sessions() {
            let deadline = self.context.runtime.now() + limits.settle_timeout.0;
            let check_session = async |&index: &u32| {
                let size = self.population.get_compared_size(index);
                self.open_session(index).check_settling(size, deadline).await;
            };
            stream::iter(&used).for_each_concurrent(self.get_concurrency(), check_session).await;
        }
        let count = (used.len() as f64 * limits.audit_share.0).ceil() as usize;
        let audit_session = async |number: usize| {
            let index = used[number * used.len() / count];
            let session = self.open_session(index);
            let size = self.population.get_compared_size(index);
            let was_idle = session.get().await.is_ok_and(|it| it.binding.is_none());
            let wait_until_settled = || environment.wait_until_settled(&session.id);
            session.audit_with_settling(size, limits.settle_timeout.0, wait_until_settled).await;
            // The hosts may have no room for the whole sample.
            if was_idle && let Ok(resumed) = session.get().await {
                session.evict(resumed.epoch).await.ok();
            }
        };
        stream::iter(0..count).for_each_concurrent(self.get_concurrency(), audit_session).await;
    }

    fn get_concurrency(&self) -> usize {
        self.population.workload.client.setup_concurrency.get() as usize
    }

    fn open_session(&self, index: u32) -> RecordedSession {
        let RunContext { runtime, client, recorder, .. } = &self.context;
        RecordedSession::new(recorder, runtime, client, self.population.get_session_id(index))
    }

    /// Waits until the session's earlier periods have ended. Creates its state on the first use.
    async fn lock_session(&self, index: u32) -> SessionDriver<'_> {
        let session = self.open_session(index);
        let mut periods = Vec::new();
        let create_state = || {
            let initial = self.population.describe_session(index);
            let is_preloaded = self.is_preloaded.load(Ordering::Relaxed);
            if is_preloaded {
                periods = self.population.list_initial_periods(index);
            }
            let writes = periods.iter().flat_map(|period| period.writes.iter().copied());
            session.declare_contents(match is_preloaded {
                true => initial.list_all_extents().into_iter().chain(writes).collect(),
                false => initial.template.iter().flat_map(|it| it.extents.clone()).collect(),
            });
            if initial.resume_count == 0 {
                self.never_resumed_indexes.lock().insert(index);
            }
            let working_set = self.population.get_initial_working_set(index);
            Arc::new(tokio::sync::Mutex::new(SessionState::new(&initial, working_set)))
        };
        let state = self.sessions.lock().entry(index).or_insert_with(create_state).clone();
        let last_period = periods.pop();
        let mut driver =
            SessionDriver { generator: self, index, session, state: state.lock_owned().await };
        last_period.inspect(|period| driver.remember_recent_runs(&period.writes));
        driver
    }

    /// A resume that is pinned to a draining host would wait for the undrain.
    fn is_drain_imminent(&self, host_index: u32, elapsed: Duration) -> bool {
        self.population.workload.timeline.iter().any(|entry| {
            matches!(&entry.action, Action::Drain(drain) if drain.get_indexes().contains(&host_index))
                && entry.at.0.abs_diff(elapsed) < 2 * HOST_REFRESH_INTERVAL
        })
    }

    async fn refresh_hosts(self: Arc<Self>, start: Instant) -> Infallible {
        let max_vms = self.population.workload.host.max_vms.get().into();
        loop {
            if let Ok(mut hosts) = self.context.client.list_hosts().await {
                let elapsed = self.context.runtime.now() - start;
                let mut indexes = 0..;
                hosts.retain(|host| {
                    indexes.next().is_some_and(|index| !self.is_drain_imminent(index, elapsed))
                        && host.state == HostState::Ready
                        && host.vm_count < max_vms
                });
                // The emptier half is unlikely to fill up before the next refresh.
                hosts.sort_by_key(|host| host.vm_count);
                hosts.truncate(hosts.len().div_ceil(2).max(2));
                *self.available_hosts.lock() = hosts.into_iter().map(|host| host.id).collect();
            }
            self.context.runtime.sleep(HOST_REFRESH_INTERVAL).await;
        }
    }
}
