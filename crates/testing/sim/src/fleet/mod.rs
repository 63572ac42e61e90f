//! Scenario files: a workload file run against a simulated cluster of any size.
//!
//! A run preloads every session as idle, warms up the active ones, and then runs the workload's load
//! and timeline with the additions of the `[simulation]` table. It ends with the checks that every
//! session settles and nothing leaks, and compares its measurements with the file's expectations.
//! See `docs/testing.md#scenarios`.

mod built_in;
mod environment;
mod faults;
mod file;
mod intervals;
mod measurements;
mod preload;
mod progress;
mod race;
mod reduction;
mod scale;
mod settling;
mod store_costs;
mod tables;
mod tail;
mod undisturbed;
mod upgrade;

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{self, join, join_all};
use parking_lot::Mutex;
use sandplane_client::Client;
use sandplane_workload::file::{Action, TimelineEntry};
use sandplane_workload::report::Report;
use sandplane_workload::{Recorder, RunContext, RunProgress, run_workload};

pub use self::built_in::BUILT_IN_SCENARIOS;
use self::environment::SimulatedEnvironment;
pub use self::file::Scenario;
pub use self::intervals::FaultInterval;
use self::measurements::Observations;
use self::scale::Scale;
pub use self::tables::ResultTable;
pub use self::tail::{ReturnPhase, TailCause};
use crate::{Cluster, ClusterSimulation, Invariant, RunOptions, RunReport};

/// Start of the id of each of the workload's sessions.
const SESSION_PREFIX: &str = "s";

/// Bytes of memory that a run needs for each session, each VM and each page of a VM's devices,
/// measured with some margin.
const BYTES_PER_SESSION: u64 = 16 << 10;
const BYTES_PER_VM: u64 = 36 << 10;
const MIN_BYTES_PER_PAGE: u64 = 20;

impl Scenario {
    /// Runs the scenario. `seed` is added to the file's.
    ///
    /// A run that reaches `limit`, a time since the warm-up ended, stops there. It has checked the
    /// promises until then, but neither settling nor the expectations.
    ///
    /// With a `[simulation.detailed]` table, a run of that size follows. Its violations are added,
    /// and so are its measurements, under the prefix `detailed_`.
    pub fn run(&self, seed: u64, options: &RunOptions, limit: Option<Duration>) -> RunReport {
        let mut report = self.run_fleet(seed, options, limit);
        if self.settings.detailed.is_some() {
            let options = &RunOptions { records_timeline: false, ..options.clone() };
            let scenario = self.to_detailed().expect("the detailed size was validated");
            report.add_detailed_run(scenario.run_fleet(seed, options, limit));
        }
        report
    }

    fn run_fleet(&self, seed: u64, options: &RunOptions, limit: Option<Duration>) -> RunReport {
        let mut scenario = self.clone();
        scenario.workload.seed = self.workload.seed.wrapping_add(seed);
        let config = Scale::new(&scenario).create_cluster_config();
        let recording = RunOptions { records_metrics: true, ..options.clone() };
        let simulation = ClusterSimulation::new(seed, config, &recording);
        let observations = RefCell::new(Observations::default());
        let run_script = async |cluster: &Cluster| {
            let undisturbed = Arc::new(Mutex::default());
            let listener = (scenario.settings.undisturbed_hosts.is_some())
                .then(|| undisturbed::create_listener(cluster, undisturbed.clone()));
            let run_phases = async |recorder: &Recorder| {
                scenario.run_phases(cluster, recorder, limit, &undisturbed, &observations).await;
            };
            cluster.check_history_with_listener(listener, run_phases).await;
        };
        let mut report = simulation.expect("the store profile was validated").run(run_script);
        let mut observations = observations.into_inner();
        if !observations.load.is_complete {
            observations.load = observations.progress.create_partial_report(None);
        }
        scenario.evaluate_run(observations, &mut report);
        if !options.records_metrics {
            report.metrics = Default::default();
        }
        report
    }

    /// Returns an estimate of one run's peak memory in bytes.
    pub fn estimate_memory_bytes(&self) -> u64 {
        let scale = Scale::new(self).get_data_scale();
        let slot_count = u64::from(self.workload.cluster.host_count.get())
            * u64::from(self.workload.host.max_vms.get());
        let class_bytes = self.workload.classes.iter().map(|class| {
            let (session_count, sandbox) = (u64::from(class.session_count.get()), &class.sandbox);
            let page_count = (sandbox.memory_size.0 + sandbox.disk_size.0) / scale.bytes_per_page;
            let data_bytes = page_count * MIN_BYTES_PER_PAGE.max(scale.page_bytes.into());
            let vm_count = session_count.min(slot_count);
            session_count * BYTES_PER_SESSION
                + session_count.min(scale.initial_version_count) * data_bytes / 4
                + vm_count * (BYTES_PER_VM + data_bytes)
        });
        let detailed = self.settings.detailed.as_ref().and_then(|_| self.to_detailed().ok());
        let detailed_bytes = detailed.map_or(0, |scenario| scenario.estimate_memory_bytes());
        class_bytes.fold(0, u64::saturating_add).max(detailed_bytes)
    }

    async fn run_phases(
        &self,
        cluster: &Cluster,
        recorder: &Recorder,
        limit: Option<Duration>,
        undisturbed: &Mutex<undisturbed::Requests>,
        observations: &RefCell<Observations>,
    ) {
        let (start_sender, start) = oneshot::channel();
        let environment = SimulatedEnvironment::new(self, cluster, start_sender);
        let progress = observations.borrow().progress.clone();
        let load = self.run_load(cluster, recorder, progress, &environment);
        let checks = async {
            if start.await.is_err() {
                return future::pending().await;
            }
            observations.borrow_mut().start = cluster.world().now();
            let checks = join(
                self.perform_additions(cluster, recorder, observations),
                undisturbed::watch_hosts(self, cluster, recorder, undisturbed, observations),
            );
            let settling = settling::check_settling(self, cluster);
            let phases = Box::pin(join(checks, settling));
            let stop = cluster.world().sleep(limit.unwrap_or(Duration::MAX));
            let faults = Box::pin(faults::inject_scenario_faults(self, cluster));
            match future::select(future::select(phases, faults), stop).await {
                future::Either::Left((future::Either::Left((_, faults)), stop)) => {
                    environment.release_audit();
                    future::select(faults, stop).await;
                }
                future::Either::Left((future::Either::Right((never, _)), _)) => match never {},
                future::Either::Right((_, _interrupted)) => {
                    // Dropping the races cancels their requests, which the watch must not count.
                    undisturbed.lock().end_watch();
                }
            }
            cluster.truncate_history(recorder);
        };
        let finish = async {
            let report = load.await;
            settling::check_leaks(self, cluster).await;
            observations.borrow_mut().unmatched_faults = self.list_unmatched_faults(cluster);
            observations.borrow_mut().load = report.unwrap_or_default();
        };
        future::select(Box::pin(finish), Box::pin(checks)).await;
    }

    /// Creates a client with the workload's timeouts.
    fn create_client(&self, cluster: &Cluster) -> Client {
        let mut config = cluster.create_client_config();
        self.workload.apply_timeouts(&mut config);
        Client::new(cluster.client_runtime(), config).expect("replica URLs are valid")
    }

    /// Runs the workload, and reports what its checker found.
    async fn run_load(
        &self,
        cluster: &Cluster,
        recorder: &Recorder,
        progress: RunProgress,
        environment: &SimulatedEnvironment<'_>,
    ) -> Option<Report> {
        let context = RunContext {
            client: self.create_client(cluster),
            runtime: cluster.client_runtime(),
            recorder: recorder.clone(),
            scale: Scale::new(self).get_data_scale(),
            id_prefix: SESSION_PREFIX.parse().expect("the prefix is a valid id"),
            progress,
            deletes_sessions: false,
        };
        match run_workload(&self.workload, &context, environment).await {
            Ok(report) => {
                report.check.violations.iter().for_each(|it| cluster.report_client_violation(it));
                Some(report)
            }
            Err(error) => {
                cluster.report_violation(Invariant::Scenario, "load_failed", None, error);
                None
            }
        }
    }

    /// Runs the races and the upgrade, and marks the timeline's waves in the metrics.
    async fn perform_additions(
        &self,
        cluster: &Cluster,
        recorder: &Recorder,
        observations: &RefCell<Observations>,
    ) {
        let annotate = async |entry: &TimelineEntry| {
            let (duration, count) = match &entry.action {
                Action::IdleWave(wave) | Action::EvictWave(wave) | Action::ReturnBurst(wave) => {
                    (wave.spread.0, Some(wave.count))
                }
                Action::Drain(drain) => (Duration::ZERO, Some(drain.count)),
                Action::SetStore(_) => (Duration::ZERO, None),
                Action::Fault(_) => return,
            };
            cluster.world().sleep(self.get_effect_time(entry)).await;
            let name = entry.action.as_str();
            let label = name.replace('_', " ");
            let details = count.map_or(label.clone(), |count| format!("{label} of {count}"));
            cluster.monitor().annotate(name, duration, details);
        };
        let races = self.settings.races.iter().enumerate();
        let races = races.map(|(index, race)| race::run_race(self, cluster, recorder, index, race));
        let annotations = join_all(self.workload.timeline.iter().map(annotate));
        let upgrade = join_all(self.settings.upgrade.iter().map(|upgrade| upgrade.run(cluster)));
        let (rejected_counts, _) = join(join_all(races), join(annotations, upgrade)).await;
        observations.borrow_mut().stale_eviction_count = rejected_counts.into_iter().sum();
    }

    /// Returns when `entry` takes effect, as a time since the warm-up ended.
    fn get_effect_time(&self, entry: &TimelineEntry) -> Duration {
        match entry.action {
            Action::IdleWave(_) => entry.at.0 + self.workload.cluster.idle_timeout.0,
            _ => entry.at.0,
        }
    }
}
