//! The rounds of a run.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures::FutureExt;
use futures::future::join_all;
use sandplane_client::{Client, ClientConfig};
use sandplane_lifecycle::{BASE_SETTLING_TIME, SessionId};
use sandplane_local_cluster::{ClusterOptions, LocalCluster, ProxyFactory};
use sandplane_protocol::api::ListSessions;
use sandplane_runtime::Runtime;
use sandplane_runtime_tokio::create_runtime;
use sandplane_workload::history::HistoryWriter;
use sandplane_workload::{RandomLoad, Recorder};
use tokio::time::{Instant, sleep};

use crate::checks::{check_nodes, clean_up_round, wait_until_settled};
use crate::injector::Injector;
use crate::losses::LossMonitor;
use crate::migrations::migrate_sessions;
use crate::network::{CLIENTS, Network};
use crate::schedule::{Round, Schedule};
use crate::settings::{
    CLIENT_COUNT, create_client_config, create_cluster_options, create_load_config,
};
use crate::{Failure, Report, RunnerConfig};

const OBSERVATION_INTERVAL: Duration = Duration::from_millis(100);
/// No shorter round is started at the end of a run.
const MIN_ROUND_DURATION: Duration = Duration::from_secs(5);

/// A cluster under test. Dropping it kills every node and VM, and keeps the files.
///
/// It must be driven by a thread that outlives it, as [`LocalCluster`] requires.
pub struct FaultRunner {
    config: RunnerConfig,
    runtime: Runtime,
    injector: Injector,
    /// Reaches the coordinators through proxies.
    load_client: Client,
    recorder: Recorder,
    report: Report,
}

impl FaultRunner {
    /// Starts the cluster. The clients' requests and responses are written to `history`.
    pub async fn start(
        config: RunnerConfig,
        history: Option<HistoryWriter>,
    ) -> Result<Self, Failure> {
        let (runtime, network) = (create_runtime(), Arc::new(Network::default()));
        let options = ClusterOptions {
            proxy_factory: Some(network.clone()),
            ..create_cluster_options(&config)
        };
        let cluster = LocalCluster::start(&options).await?;
        let description = cluster.get_description();
        let mut coordinator_urls = Vec::new();
        for node in &description.coordinators {
            let address =
                node.url.trim_start_matches("http://").parse().map_err(io::Error::other)?;
            let proxy_address = network.create_proxy(Some(CLIENTS), &node.id, address)?;
            coordinator_urls.push(format!("http://{proxy_address}"));
        }
        let create_client = |config| Client::new(runtime.clone(), config).map_err(io::Error::other);
        let client_config = create_client_config(&description);
        Ok(Self {
            load_client: create_client(ClientConfig { coordinator_urls, ..client_config.clone() })?,
            injector: Injector::new(cluster, network, create_client(client_config)?),
            recorder: Recorder::new(runtime.clone(), history),
            report: Report { seed: config.seed, ..Report::default() },
            runtime,
            config,
        })
    }

    /// Returns the cluster.
    pub fn cluster(&self) -> &LocalCluster {
        &self.injector.cluster
    }

    /// Runs rounds until the configured duration has passed, or until the first failure. The image
    /// of [`create_template`](crate::create_template) must have been uploaded.
    pub async fn run_rounds(&mut self) -> Result<(), Failure> {
        let RunnerConfig { seed, duration, round_duration, .. } = self.config;
        let mut schedule = Schedule::new(seed, self.config.fault_kinds.clone());
        let start_time = Instant::now();
        loop {
            let fault_duration = round_duration.min(duration.saturating_sub(start_time.elapsed()));
            if self.report.round_count > 0
                && fault_duration < MIN_ROUND_DURATION.min(round_duration)
            {
                return Ok(());
            }
            let result = self.run_round(schedule.generate_round(fault_duration)).await;
            // An exit explains any other failure.
            let settling_time = check_nodes(&self.injector).and(result)?;
            self.report.round_count += 1;
            // The nodes append, so they continue at the start of the file.
            for node in self.injector.cluster.get_description().list_nodes() {
                fs::write(&node.log_file, "")?;
            }
            tracing::info!(
                elapsed = format_args!("{:.0?}", start_time.elapsed()),
                faults = self.injector.fault_counts.lock().values().sum::<u64>(),
                verified_answers = self.report.history.verified_answer_count,
                settling_time = format_args!("{settling_time:.1?}"),
                "round {} passed",
                self.report.round_count
            );
        }
    }

    /// Stops the cluster, and returns the report of a run that ended with `failure`.
    pub fn finish(mut self, failure: Option<String>) -> Report {
        self.collect_results();
        let write_error = self.recorder.finish().err();
        let fault_counts = self.injector.fault_counts.lock();
        let count_faults = |kind| fault_counts.get(kind).copied().unwrap_or(0);
        let kinds = self.config.fault_kinds.iter();
        Report {
            fault_counts: kinds.map(|kind| (kind.to_string(), count_faults(kind))).collect(),
            failure: failure.or(write_error.map(|it| format!("cannot write the history: {it}"))),
            ..self.report
        }
    }

    /// Returns the settling time.
    async fn run_round(&mut self, round: Round) -> Result<Duration, Failure> {
        // Each round's ids sort after those of the earlier rounds.
        let id_prefix = format!("round{:06}", self.report.round_count + 1);
        let id_prefix: SessionId = id_prefix.parse().expect("letters and digits are a valid id");
        let query = ListSessions { cursor: Some(id_prefix.clone()), ..ListSessions::default() };
        let settling_time = tokio::select! {
            result = self.run_load(round, id_prefix) => result?,
            Err(failure) = self.observe_sessions(&query) => return Err(failure),
        };
        let previous_count = self.report.history.verified_answer_count;
        self.collect_results();
        let report = &mut self.report;
        report.max_settling_seconds = report.max_settling_seconds.max(settling_time.as_secs_f64());
        if let Some(violation) = report.history.violations.first() {
            return Err(Failure::from_rule("history", violation));
        }
        if report.history.verified_answer_count == previous_count {
            return Err(Failure::from_rule("nothing_verified", "the round verified no answer"));
        }
        clean_up_round(&self.injector, &query).await?;
        Ok(settling_time)
    }

    /// Runs the clients under faults, then settles and audits. Returns the settling time.
    async fn run_load(&self, round: Round, id_prefix: SessionId) -> Result<Duration, Failure> {
        let Self { runtime, injector, .. } = self;
        let load = RandomLoad::new(create_load_config(&round, id_prefix), self.recorder.clone());
        let Round { faults, duration, .. } = round;
        let clients = (0..CLIENT_COUNT).map(|index| {
            let (load, runtime, client) = (load.clone(), runtime.clone(), self.load_client.clone());
            self.runtime
                .spawn(async move { load.run_client(index, &runtime, &client, duration).await })
        });
        let clients = join_all(clients);
        let migrations = migrate_sessions(runtime, &injector.client, duration).map(Ok);
        tokio::try_join!(injector.inject_faults(faults, Instant::now() + duration), migrations)?;
        clients.await;
        tracing::debug!("all faults have ended");
        check_nodes(injector)?;
        // Only the settling bound limits these requests: a slow answer shows no unsettled session.
        let sessions = load.open_sessions(runtime, injector.cluster.client());
        let settling_time = wait_until_settled(injector, &sessions).await?;
        load.audit(runtime, injector.cluster.client(), BASE_SETTLING_TIME).await;
        Ok(settling_time)
    }

    /// Checks the reported losses and the history until one fails.
    async fn observe_sessions(&self, query: &ListSessions) -> Result<Infallible, Failure> {
        loop {
            let request_time = Instant::now();
            // The list is unavailable while the coordinators have no quorum.
            let sessions = self.injector.client.list_all_sessions(query).await.unwrap_or_default();
            for session in sessions {
                self.injector.losses.lock().observe_session(session, request_time)?;
            }
            if let Some(violation) = self.recorder.get_first_violation() {
                return Err(Failure::from_rule("history", violation));
            }
            sleep(OBSERVATION_INTERVAL).await;
        }
    }

    /// Adds the current round to the report, and frees its memory.
    fn collect_results(&mut self) {
        self.recorder.finish_sessions(&mut self.report.history);
        let losses = std::mem::replace(self.injector.losses.get_mut(), LossMonitor::new());
        self.report.justified_loss_count += losses.justified_count;
    }
}
