//! Runs a workload: setup, the measured load beside the timeline, and the audit.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, try_join_all};
use futures::{StreamExt, stream};
use sandplane_client::{Client, ClientError};
use sandplane_lifecycle::{HostId, HostState, SessionId, VmSize};
use sandplane_runtime::{Instant, Runtime};

use crate::environment::{Environment, EnvironmentError};
use crate::file::{Action, Drain, InvalidWorkload, RandomOperations, TimelineEntry, Workload};
use crate::generator::{DataScale, Generator, Population};
use crate::progress::RunProgress;
use crate::random::{RandomLoad, RandomLoadConfig};
use crate::recorded_session::RecordedSession;
use crate::recorder::Recorder;
use crate::report::{LatencyKind, Report, Samples, TimelineReport, summarize_samples};

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A run could not produce a report.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// See [`InvalidWorkload`].
    #[error(transparent)]
    Invalid(#[from] InvalidWorkload),
    /// The environment cannot perform a timeline entry, or failed to.
    #[error("`timeline[{0}]`: {1}")]
    Timeline(usize, EnvironmentError),
    /// The environment failed to add the templates or sessions.
    #[error("setup failed: {0}")]
    Setup(EnvironmentError),
    /// A session could not be brought into its initial state.
    #[error("cannot set up session {0}: {1}")]
    SessionSetup(SessionId, ClientError),
    /// The history file is incomplete.
    #[error("cannot write the history: {0}")]
    History(io::Error),
}

/// Everything that a run needs besides the workload and the environment.
#[derive(Clone)]
pub struct RunContext {
    /// The load's process.
    pub runtime: Runtime,
    /// Configured with [`Workload::apply_timeouts`].
    pub client: Client,
    /// A new recorder.
    pub recorder: Recorder,
    /// A new one. A clone of it has the latencies of a run that fails or is cancelled.
    pub progress: RunProgress,
    /// [`DataScale::FULL`], except in simulations of a whole fleet.
    pub scale: DataScale,
    /// Start of every session id; unique within the cluster.
    pub id_prefix: SessionId,
    /// Whether to delete the sessions after the audit.
    pub deletes_sessions: bool,
}

enum Load {
    OpenLoop(Arc<Generator>),
    Random(RandomLoad, RandomOperations),
}

struct Run<'a> {
    workload: &'a Workload,
    context: &'a RunContext,
    environment: &'a dyn Environment,
    load: Load,
}

/// Runs `workload` against the cluster of `context.client`. Violations are part of the report.
pub async fn run_workload(
    workload: &Workload,
    context: &RunContext,
    environment: &dyn Environment,
) -> Result<Report, RunError> {
    workload.validate()?;
    for (index, entry) in workload.timeline.iter().enumerate() {
        environment.check_action(&entry.action).map_err(|it| RunError::Timeline(index, it))?;
    }
    let load = match workload.random_operations {
        Some(random) => Load::Random(create_random_load(workload, random, context), random),
        None => {
            let population =
                Population::new(workload.clone(), context.scale, context.id_prefix.clone());
            Load::OpenLoop(Generator::new(population, context.clone())?)
        }
    };
    let run = Run { workload, context, environment, load };
    let result = run.measure().await;
    if context.deletes_sessions {
        run.delete_sessions().await;
    }
    let check = context.recorder.finish().map_err(RunError::History)?;
    result.map(|report| Report { check, ..report })
}

fn create_random_load(
    workload: &Workload,
    random: RandomOperations,
    context: &RunContext,
) -> RandomLoad {
    let config = RandomLoadConfig {
        id_prefix: context.id_prefix.clone(),
        session_count: random.session_count.get() as usize,
        popularity_skew: random.popularity_skew.0,
        size: VmSize { memory_bytes: random.memory_size.0, disk_bytes: random.disk_size.0 },
        template: None,
        max_transfer_bytes: random.max_transfer_size.0,
        max_think_time: random.max_think_time.0,
        rollback_probability: random.rollback_probability.0,
        drains_hosts: random.drains_hosts,
        ..RandomLoadConfig::new(workload.seed, workload.cluster.idle_timeout.0)
    };
    RandomLoad::new(config, context.recorder.clone())
}

impl Run<'_> {
    /// Returns the report without the checker's result.
    async fn measure(&self) -> Result<Report, RunError> {
        let RunContext { runtime, client, progress, .. } = self.context;
        progress.lock().begin_setup(self.workload.seed, runtime.now());
        if let Load::OpenLoop(generator) = &self.load {
            generator.set_up(self.environment).await?;
        }
        self.environment.complete_setup().await.map_err(RunError::Setup)?;
        self.environment.begin_load().await;
        let initial_usage = self.environment.read_store_usage().await;
        let start = runtime.now();
        progress.lock().begin_load(start);

        let entries = self.workload.timeline.iter().enumerate().map(async |(index, entry)| {
            self.perform_entry(entry, start).await.map_err(|it| RunError::Timeline(index, it))
        });
        let (entry_ends, ()) = join(try_join_all(entries), self.run_load(start)).await;
        let entry_ends = entry_ends?;
        progress.lock().end_load(runtime.now());
        let usage = self.environment.read_store_usage().await;
        let report = progress.create_partial_report(None);
        let wave_ends = progress.lock().wave_ends.clone();

        self.environment.end_load().await;
        match &self.load {
            Load::OpenLoop(generator) => generator.audit(self.environment).await,
            Load::Random(load, _) => {
                load.audit(runtime, client, self.workload.client.settle_timeout.0).await;
            }
        }
        let describe_entry = |(index, end)| {
            self.describe_entry(
                index,
                wave_ends.get(&index).copied().unwrap_or(end),
                &report.samples,
            )
        };
        Ok(Report {
            is_complete: true,
            timeline: entry_ends.into_iter().enumerate().map(describe_entry).collect(),
            store: usage.zip(initial_usage).and_then(|(usage, initial)| usage.subtract(initial)),
            ..report
        })
    }

    async fn run_load(&self, start: Instant) {
        let RunContext { runtime, client, .. } = self.context;
        match &self.load {
            Load::OpenLoop(generator) => generator.run(start).await,
            Load::Random(load, random) => {
                let run_client = |index: u32| {
                    let (load, runtime, client) = (load.clone(), runtime.clone(), client.clone());
                    let duration = self.workload.duration.0;
                    self.context.runtime.spawn(async move {
                        load.run_client(index.into(), &runtime, &client, duration).await;
                    })
                };
                join_all((0..random.client_count.get()).map(run_client)).await;
            }
        }
    }

    /// Returns when the entry was complete. The generator performs the waves.
    async fn perform_entry(
        &self,
        entry: &TimelineEntry,
        start: Instant,
    ) -> Result<Option<Duration>, EnvironmentError> {
        let runtime = &self.context.runtime;
        runtime.sleep_until(start + entry.at.0).await;
        match &entry.action {
            Action::IdleWave(wave) | Action::EvictWave(wave) | Action::ReturnBurst(wave) => {
                return Ok(Some(entry.at.0 + wave.spread.0));
            }
            Action::Drain(drain) => {
                return Ok(self.drain_hosts(drain).await?.map(|end| end - start));
            }
            Action::SetStore(profile) => self.environment.set_store_profile(profile).await?,
            Action::Fault(fault) => self.environment.inject_fault(fault).await?,
        }
        Ok(Some(runtime.now() - start))
    }

    /// Returns when the last host was drained, unless that took longer than `settle_timeout`.
    async fn drain_hosts(&self, drain: &Drain) -> Result<Option<Instant>, EnvironmentError> {
        let RunContext { runtime, client, .. } = self.context;
        let hosts = client.list_hosts().await?;
        let get_id = |index| hosts.get(index as usize).map(|host| host.id.clone());
        let ids: Option<Vec<_>> = drain.get_indexes().map(get_id).collect();
        let ids = ids.ok_or_else(|| format!("the cluster has only {} hosts", hosts.len()))?;
        self.set_draining(&ids, true).await?;
        let wait_until_drained = async {
            while !client.list_hosts().await.is_ok_and(|hosts| {
                hosts.iter().all(|host| host.state == HostState::Drained || !ids.contains(&host.id))
            }) {
                runtime.sleep(self.workload.client.poll_interval.0.max(DRAIN_POLL_INTERVAL)).await;
            }
            runtime.now()
        };
        let end = runtime.timeout(self.workload.client.settle_timeout.0, wait_until_drained).await;
        runtime.sleep(drain.downtime.0).await;
        self.set_draining(&ids, false).await?;
        Ok(end.ok())
    }

    async fn set_draining(&self, ids: &[HostId], is_draining: bool) -> Result<(), ClientError> {
        let RunContext { client, recorder, .. } = self.context;
        let hosts = client.list_hosts().await?;
        let requests = hosts
            .iter()
            .filter(|host| ids.contains(&host.id))
            .map(|host| recorder.set_draining(client, &host.id, host.generation, is_draining));
        try_join_all(requests).await.map(drop)
    }

    fn describe_entry(
        &self,
        index: usize,
        end: Option<Duration>,
        samples: &Samples,
    ) -> TimelineReport {
        let TimelineEntry { at, action } = &self.workload.timeline[index];
        let start = match action {
            Action::IdleWave(_) => at.0 + self.workload.cluster.idle_timeout.0,
            _ => at.0,
        };
        let mut latencies = summarize_samples(samples, start..=end.unwrap_or(Duration::MAX));
        latencies
            .retain(|kind, _| !matches!(kind, LatencyKind::Create | LatencyKind::SetupEvictToIdle));
        TimelineReport {
            action: action.as_str(),
            start_seconds: start.as_secs_f64(),
            session_count: match (&self.load, action.as_wave()) {
                (Load::OpenLoop(generator), Some(_)) => Some(generator.get_member_count(index)),
                _ => None,
            },
            completion_seconds: end.map(|end| end.saturating_sub(start).as_secs_f64()),
            latencies,
        }
    }

    async fn delete_sessions(&self) {
        let sessions: Vec<RecordedSession> = match &self.load {
            Load::OpenLoop(generator) => generator.list_used_sessions(),
            Load::Random(load, _) => {
                load.open_sessions(&self.context.runtime, &self.context.client)
            }
        };
        let concurrency = self.workload.client.setup_concurrency.get() as usize;
        // A failure is in the history, and must not hide the report.
        let delete_session = async |session: RecordedSession| drop(session.delete(None).await);
        stream::iter(sessions).for_each_concurrent(concurrency, delete_session).await;
    }
}
