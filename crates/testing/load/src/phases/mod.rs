//! The clients' requests. Every phase works on sessions whose ids follow from their numbers.

mod answers;
mod batches;
mod idle_wave;
mod overload;
mod tenants;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use http::header;
use parking_lot::Mutex;
use sandplane_client::{Client, ClientConfig};
use sandplane_lifecycle::{Epoch, PriorityClass, SessionId, SessionState, TemplateName};
use sandplane_protocol::api::ResumeSession;
use sandplane_protocol::json::read_body;
use sandplane_runtime::{Body, Runtime};
use serde::Serialize;

use self::tenants::Tenants;
use crate::{LoadError, Measurement, Summary, require_synthetic_cluster};

const APPLIED_INDEX_METRIC: &str = "sandplane_replica_applied_index";
const MAX_RESPONSE_BYTES: usize = 1 << 20;
/// A wave follows one in this many evictions to its end. Following costs a request and a command.
const EVICTIONS_PER_SAMPLE: u64 = 50;
const METRICS_TIMEOUT: Duration = Duration::from_secs(1);

/// One kind of load.
#[derive(Clone, Debug)]
pub enum Phase {
    /// Creates the sessions from `template`, and evicts all but the active ones.
    Populate {
        /// The sessions' base image.
        template: Option<TemplateName>,
    },
    /// Each client checkpoints an idle session of its own, which compares the epoch and commits one
    /// change without involving a host.
    Commit,
    /// Each client resumes and evicts idle sessions in turn, which takes six commands.
    Cycle,
    /// Each client creates a batch of new sessions and deletes it, in turn.
    Churn {
        /// Number of sessions in each batch.
        batch_length: usize,
        /// The sessions' class.
        priority: PriorityClass,
    },
    /// All clients resume one idle session at once, and it is evicted again, round after round.
    Contend,
    /// Offers resumes of idle sessions at a fixed rate without retries, and evicts each session again.
    /// It counts the answers with 429, and fails if a host turns suspect.
    Overload {
        /// Resumes per second.
        resume_rate: u32,
    },
    /// Resumes idle sessions at a fixed rate. After a third of the duration it evicts active ones.
    /// Afterwards it restores the population.
    Wave {
        /// Resumes per second.
        resume_rate: u32,
        /// Number of evictions.
        eviction_count: u32,
        /// The time over which the evictions are spread.
        eviction_spread: Duration,
        /// With a value, the evictions are idle timeouts instead of requests. They are set during
        /// this time, before the measurement.
        idle_preparation_time: Option<Duration>,
    },
}

/// The population and the clients of a phase.
#[derive(Clone, Debug)]
pub struct PhaseConfig {
    /// The coordinators or routers, and an operator token.
    pub client: ClientConfig,
    /// The coordinators of each cell behind those routers. Empty without routers.
    pub cell_urls: Vec<Vec<String>>,
    /// Number of tenants, whose sizes follow Zipf's law. With 0, the operator token sends every request.
    pub tenant_count: u32,
    /// Processes with different shards use different sessions.
    pub shard: u32,
    /// Number of active sessions.
    pub active_count: u32,
    /// Number of idle sessions.
    pub idle_count: u32,
    /// Number of closed-loop clients.
    pub client_count: std::num::NonZeroU32,
    /// Length of any phase but [`Phase::Populate`].
    pub duration: Duration,
}

/// The result of a phase.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PhaseReport {
    /// Log entries that all cells committed per second, those of other processes included.
    pub commands_per_second: f64,
    /// The outcomes of each kind of operation.
    pub operations: BTreeMap<&'static str, Summary>,
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "commands: {:.0}/s", self.commands_per_second)?;
        self.operations.iter().try_for_each(|(name, it)| write!(formatter, "\n{name}: {it}"))
    }
}

/// What causes the evictions of a wave.
enum Evictions {
    /// The epochs of the sessions.
    Requests(Vec<Epoch>),
    /// A sample of the sessions.
    IdleTimeouts(Vec<idle_wave::Deadline>),
}

struct Load {
    runtime: Runtime,
    config: PhaseConfig,
    /// Each prefers a random coordinator.
    clients: Vec<Client>,
    tenants: Tenants,
    /// The epoch of each session's latest acknowledged eviction, by its number.
    evicted_epochs: Mutex<BTreeMap<u64, Epoch>>,
}

/// Runs one phase against a cluster of synthetic hosts.
pub async fn run_phase(
    runtime: &Runtime,
    mut config: PhaseConfig,
    phase: &Phase,
) -> Result<PhaseReport, LoadError> {
    let create_client = |_| Client::new(runtime.clone(), config.client.clone());
    let clients = (0..config.client_count.get()).map(create_client).collect::<Result<_, _>>()?;
    if config.cell_urls.is_empty() {
        config.cell_urls.push(config.client.coordinator_urls.clone());
    }
    let tenants = Tenants::new(&config.client, config.tenant_count);
    let load = Arc::new(Load {
        runtime: runtime.clone(),
        config,
        clients,
        tenants,
        evicted_epochs: Mutex::default(),
    });
    let (active_count, idle_count) = load.count_required_sessions(phase);
    for (kind, expected, actual) in [
        ("active", active_count, load.config.active_count.into()),
        ("idle", idle_count, load.config.idle_count.into()),
    ] {
        if actual < expected {
            return Err(LoadError::TooFewSessions { kind, expected, actual });
        }
    }
    for coordinator_urls in load.config.cell_urls.iter().cloned() {
        let config = ClientConfig { coordinator_urls, ..load.config.client.clone() };
        require_synthetic_cluster(&Client::new(runtime.clone(), config)?).await?;
    }
    let evictions = match *phase {
        Phase::Wave { eviction_spread, idle_preparation_time: Some(time), .. } => {
            Evictions::IdleTimeouts(
                load.schedule_idle_timeouts(active_count, eviction_spread, time).await?,
            )
        }
        _ => Evictions::Requests(load.read_epochs(active_count).await?),
    };
    let has_idle_timeouts = matches!(evictions, Evictions::IdleTimeouts(_));
    let (first_indexes, started_at) = (load.read_metric(APPLIED_INDEX_METRIC).await, runtime.now());
    let operations = match phase {
        Phase::Populate { template } => vec![("create", load.populate(template).await?)],
        &Phase::Churn { batch_length, priority } => {
            load.churn_sessions(batch_length, priority).await
        }
        Phase::Commit => vec![("checkpoint", load.commit_checkpoints().await?)],
        Phase::Cycle => vec![("resume", load.cycle_sessions().await)],
        Phase::Contend => vec![("resume", load.contend_for_session().await?)],
        Phase::Overload { .. } => load.run_overload(idle_count).await,
        Phase::Wave { eviction_spread, .. } => {
            load.run_wave(idle_count, evictions, *eviction_spread).await
        }
    };
    let seconds = (runtime.now() - started_at).as_secs_f64();
    // A cell that has failed during the phase has no metric.
    let indexes = load.read_metric(APPLIED_INDEX_METRIC).await.into_iter().zip(first_indexes);
    let command_count: u64 = indexes.filter_map(|(last, first)| last?.checked_sub(first?)).sum();
    let mut operations: BTreeMap<_, _> = operations.into_iter().collect();
    if let Phase::Wave { .. } = phase {
        // Its failure must not hide the wave's results.
        let measurement = Measurement::start(runtime);
        measurement.measure(load.undo_wave(idle_count, active_count, has_idle_timeouts)).await;
        operations.insert("undo_wave", measurement.summarize());
    }
    Ok(PhaseReport { commands_per_second: command_count as f64 / seconds, operations })
}

impl Load {
    /// Returns the numbers of active and of idle sessions that `phase` uses.
    fn count_required_sessions(&self, phase: &Phase) -> (u64, u64) {
        let count_resumes = |rate| (self.config.duration.as_secs_f64() * f64::from(rate)) as u64;
        match *phase {
            Phase::Populate { .. } | Phase::Churn { .. } => (0, 0),
            Phase::Commit | Phase::Cycle => (0, self.clients.len() as u64),
            Phase::Contend => (0, 1),
            Phase::Overload { resume_rate } => (0, count_resumes(resume_rate)),
            Phase::Wave { resume_rate, eviction_count, .. } => {
                (eviction_count.into(), count_resumes(resume_rate))
            }
        }
    }

    /// Returns the numbers of the idle sessions. Those below are active.
    fn get_idle_numbers(&self) -> Range<u64> {
        let start = u64::from(self.config.active_count);
        start..start + u64::from(self.config.idle_count)
    }

    /// Returns an id with the length and the distribution of the client's generated ids.
    fn get_session_id(&self, number: u64) -> SessionId {
        let scattered = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        format!("s-{scattered:016x}{:016x}", self.config.shard).parse().expect("the id is valid")
    }

    fn get_client(&self, number: u64) -> Client {
        self.get_tenant_client(number as usize, number)
    }

    /// Returns the client at `index`, modulo their number, with the token of session `number`.
    fn get_tenant_client(&self, index: usize, number: u64) -> Client {
        let (tenant, token) = self.tenants.find_owner(number).clone();
        self.clients[index % self.clients.len()].with_token(token, tenant)
    }

    /// Runs one task for each client index, and returns their results.
    async fn run_clients<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        self: &Arc<Self>,
        create_task: impl Fn(Arc<Self>, usize) -> F,
    ) -> Vec<T> {
        let spawn_task = |index| self.runtime.spawn(create_task(self.clone(), index));
        join_all((0..self.clients.len()).map(spawn_task)).await
    }

    /// Returns the share of `numbers` of the client at `index`.
    fn select_numbers(
        &self,
        numbers: Range<u64>,
        index: usize,
    ) -> impl Iterator<Item = u64> + Clone + use<> {
        numbers.skip(index).step_by(self.clients.len())
    }

    /// Resumes session `number` with the client at `index`.
    async fn resume_session(&self, index: usize, number: u64) -> Result<Epoch, LoadError> {
        let (client, id) = (self.get_tenant_client(index, number), self.get_session_id(number));
        let evicted_epoch = self.evicted_epochs.lock().get(&number).copied();
        let session = client.resume_session(&id, &ResumeSession::default()).await?;
        self.check_resume(number, &session, evicted_epoch)
    }

    async fn get_epoch(&self, number: u64) -> Result<Epoch, LoadError> {
        Ok(self.get_client(number).get_session(&self.get_session_id(number)).await?.epoch)
    }

    /// Returns the epochs of the first `count` sessions.
    async fn read_epochs(&self, count: u64) -> Result<Vec<Epoch>, LoadError> {
        let reads = stream::iter(0..count).map(|number| self.get_epoch(number));
        reads.buffered(self.clients.len()).try_collect().await
    }

    async fn start_eviction(&self, number: u64, epoch: Epoch) -> Result<(), LoadError> {
        let session =
            self.get_client(number).evict_session(&self.get_session_id(number), epoch).await?;
        self.evicted_epochs.lock().insert(number, epoch);
        self.check_identity(number, &session)
    }

    /// Evicts a session, and waits until its final snapshot is recorded.
    async fn evict_completely(&self, number: u64, epoch: Epoch) -> Result<(), LoadError> {
        let id = self.get_session_id(number);
        self.start_eviction(number, epoch).await?;
        // A checkpoint of an evicting session returns with the final snapshot.
        match self.get_client(number).checkpoint_session(&id, epoch).await?.state {
            SessionState::Idle => Ok(()),
            _ => Err(LoadError::WrongAnswer(id)),
        }
    }

    async fn commit_checkpoints(self: &Arc<Self>) -> Result<Summary, LoadError> {
        let measurement = Measurement::start(&self.runtime);
        let results = self.run_clients(|load, index| {
            let measurement = measurement.clone();
            async move {
                let number = load.get_idle_numbers().start + index as u64;
                let (id, epoch) = (load.get_session_id(number), load.get_epoch(number).await?);
                let client = load.get_client(number);
                while measurement.get_elapsed_time() < load.config.duration {
                    measurement.measure(client.checkpoint_session(&id, epoch)).await;
                }
                Ok(())
            }
        });
        results.await.into_iter().collect::<Result<(), LoadError>>()?;
        Ok(measurement.summarize())
    }

    async fn cycle_sessions(self: &Arc<Self>) -> Summary {
        let measurement = Measurement::start(&self.runtime);
        self.run_clients(|load, index| {
            let measurement = measurement.clone();
            async move {
                let mut numbers = load.select_numbers(load.get_idle_numbers(), index).cycle();
                while measurement.get_elapsed_time() < load.config.duration
                    && let Some(number) = numbers.next()
                {
                    let resume = load.resume_session(index, number);
                    if let Some(epoch) = measurement.measure(resume).await
                        && let Err(error) = load.start_eviction(number, epoch).await
                    {
                        measurement.measure(async { Err::<(), _>(error) }).await;
                    }
                }
            }
        })
        .await;
        measurement.summarize()
    }

    async fn contend_for_session(self: &Arc<Self>) -> Result<Summary, LoadError> {
        let measurement = Measurement::start(&self.runtime);
        let number = self.get_idle_numbers().start;
        while measurement.get_elapsed_time() < self.config.duration {
            let epochs = self.run_clients(|load, index| {
                let measurement = measurement.clone();
                async move { measurement.measure(load.resume_session(index, number)).await }
            });
            let mut epochs: Vec<_> = epochs.await.into_iter().flatten().collect();
            epochs.dedup();
            if epochs.len() > 1 {
                return Err(LoadError::WrongAnswer(self.get_session_id(number)));
            }
            self.evict_completely(number, self.get_epoch(number).await?).await?;
        }
        Ok(measurement.summarize())
    }

    async fn run_wave(
        self: &Arc<Self>,
        resume_count: u64,
        evictions: Evictions,
        eviction_spread: Duration,
    ) -> Vec<(&'static str, Summary)> {
        let (runtime, duration) = (&self.runtime, self.config.duration);
        let resumes = Measurement::start(runtime).run_open_loop(resume_count, duration, |index| {
            let (load, number) = (self.clone(), self.get_idle_numbers().start + index);
            async move { load.resume_session(number as usize, number).await.map(drop) }
        });
        let active_epochs = match evictions {
            Evictions::Requests(epochs) => epochs,
            Evictions::IdleTimeouts(deadlines) => {
                let (resumes, completions) =
                    futures::join!(resumes, self.follow_idle_timeouts(deadlines));
                return vec![("resume", resumes), ("evict_to_idle", completions)];
            }
        };
        let evictions = async {
            runtime.sleep(duration / 3).await;
            let (requests, completions) =
                (Measurement::start(runtime), Measurement::start(runtime));
            let evict = |number| {
                let (load, completions) = (self.clone(), completions.clone());
                let epoch = active_epochs[number as usize];
                async move {
                    if number % EVICTIONS_PER_SAMPLE != 0 {
                        return load.start_eviction(number, epoch).await;
                    }
                    completions.measure(load.evict_completely(number, epoch)).await;
                    Ok(())
                }
            };
            let eviction_count = active_epochs.len() as u64;
            (
                requests.run_open_loop(eviction_count, eviction_spread, evict).await,
                completions.summarize(),
            )
        };
        let (resumes, (evictions, completions)) = futures::join!(resumes, evictions);
        vec![("resume", resumes), ("evict", evictions), ("evict_to_idle", completions)]
    }

    async fn undo_wave(
        self: &Arc<Self>,
        resume_count: u64,
        eviction_count: u64,
        has_idle_timeouts: bool,
    ) -> Result<(), LoadError> {
        let results = self.run_clients(|load, index| async move {
            let start = load.get_idle_numbers().start;
            for number in load.select_numbers(start..start + resume_count, index) {
                load.evict_completely(number, load.get_epoch(number).await?).await?;
            }
            for number in load.select_numbers(0..eviction_count, index) {
                if has_idle_timeouts {
                    load.get_client(number)
                        .set_idle_timeout(&load.get_session_id(number), None)
                        .await?;
                }
                load.resume_session(index, number).await?;
            }
            Ok(())
        });
        results.await.into_iter().collect()
    }

    /// Returns the highest value of the metric `name` among each cell's replicas that answer.
    async fn read_metric(&self, name: &'static str) -> Vec<Option<u64>> {
        let api_token = &self.config.client.api_token;
        let read_value = async |url: &String| {
            let request = http::Request::get(format!("{url}/metrics"))
                .header(header::AUTHORIZATION, api_token.to_header_value());
            let response = self.runtime.send(request.body(Body::empty()).ok()?).await.ok()?;
            let body = read_body(response.into_body(), MAX_RESPONSE_BYTES).await.ok()?;
            let mut lines = str::from_utf8(&body).ok()?.lines();
            lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(' '))?.parse().ok()
        };
        let read_cell = async |urls: &Vec<String>| {
            let reads =
                urls.iter().map(|url| self.runtime.timeout(METRICS_TIMEOUT, read_value(url)));
            join_all(reads).await.into_iter().flatten().flatten().max()
        };
        join_all(self.config.cell_urls.iter().map(read_cell)).await
    }
}
