//! One session's state, its setup, and requests with retries.

use std::time::Duration;

use rand::{Rng, RngExt};
use sandplane_client::{Cause, ClientError, Outcome};
use sandplane_lifecycle::{Epoch, HostId};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CreateSession, ResumeSession, Session};
use sandplane_protocol::guest::ByteRange;
use sandplane_runtime::{Backoff, Instant};
use tokio::sync::OwnedMutexGuard;

use super::Generator;
use super::layout::{DeviceLayout, split_range};
use super::population::{InitialSession, Stream};
use crate::content::Extent;
use crate::history::GuestRequest;
use crate::recorded_session::{GuestRoute, RecordedSession};
use crate::report::{LatencyKind, Sample};

/// The first answer reads this much of the last acknowledged write, rounded up to whole pages.
const MAX_LAST_WRITE_BYTES: u64 = 256 << 10;
/// A request that was queued behind a failed one has at least this long once it is sent. The history
/// then shows whether it fails too, and a late answer is still a miss.
const MIN_SEND_TIMEOUT: Duration = Duration::from_secs(3);
/// Keeps the JSON body of a digest below the guest's limit of 1 MiB.
const MAX_DIGEST_RANGES: usize = 8192;

/// What the load keeps between a session's work periods.
pub(super) struct SessionState {
    pub(super) layouts: [DeviceLayout; 2],
    pub(super) working_set: Vec<ByteRange>,
    /// A sample of the previous period's writes, for a working set that changes.
    pub(super) recent_runs: Vec<ByteRange>,
    pub(super) last_write: Option<ByteRange>,
    /// Writes of unknown outcome. They are read back before the next, so that the checker has few to
    /// resolve at a time.
    pub(super) unresolved_writes: Vec<ByteRange>,
    pub(super) route: Option<GuestRoute>,
    /// Of the last binding.
    pub(super) epoch: Epoch,
    /// Of the last binding.
    pub(super) host: Option<HostId>,
    /// The setup left it idle, and no period has started since.
    pub(super) is_known_idle: bool,
    pub(super) has_background_writes: bool,
    /// A request has failed, and none that had `MIN_SEND_TIMEOUT` left has succeeded since.
    pub(super) is_behind_failure: bool,
}

impl SessionState {
    pub(super) fn new(initial: &InitialSession, working_set: Vec<ByteRange>) -> Self {
        Self {
            layouts: initial.layouts,
            working_set,
            recent_runs: Vec::new(),
            last_write: None,
            unresolved_writes: Vec::new(),
            route: None,
            epoch: Epoch::default(),
            host: None,
            is_known_idle: !initial.is_active,
            has_background_writes: false,
            is_behind_failure: false,
        }
    }

    /// Returns the timeout of a request that is sent `remaining_time` before its deadline.
    pub(super) fn compute_send_timeout(&self, remaining_time: Duration) -> Duration {
        if self.is_behind_failure { remaining_time.max(MIN_SEND_TIMEOUT) } else { remaining_time }
    }
}

/// Exclusive use of one session.
pub(super) struct SessionDriver<'a> {
    pub(super) generator: &'a Generator,
    pub(super) index: u32,
    pub(super) session: RecordedSession,
    pub(super) state: OwnedMutexGuard<SessionState>,
}

/// A measured operation of one or more requests.
pub(super) struct Attempt {
    start: Instant,
    deadline: Instant,
    /// Time that the load spent on verification, which is not part of the latency.
    pub(super) verification_time: Duration,
    /// Selects the host of the next resume, if it is pinned.
    pub(super) host_choice: Option<usize>,
    /// Whether its resumes ask for no peer.
    pub(super) skips_peers: bool,
    /// The latency up to the response of the first resume.
    pub(super) bind_latency: Option<Duration>,
}

impl Attempt {
    pub(super) fn new(start: Instant, timeout: Duration) -> Self {
        let (verification_time, deadline) = (Duration::ZERO, start + timeout);
        Self {
            start,
            deadline,
            verification_time,
            host_choice: None,
            skips_peers: false,
            bind_latency: None,
        }
    }

    pub(super) fn get_remaining_time(&self, now: Instant) -> Duration {
        (self.deadline + self.verification_time) - now
    }

    pub(super) fn get_latency(&self, now: Instant) -> Duration {
        (now - self.start).saturating_sub(self.verification_time)
    }
}

impl SessionDriver<'_> {
    /// Creates the session, writes its resident data and builds its snapshot history.
    pub(super) async fn set_up(&mut self) -> Result<(), ClientError> {
        let (generator, runtime) = (self.generator, &self.generator.context.runtime);
        let population = &generator.population;
        let initial = population.describe_session(self.index);
        let request = CreateSession {
            template: initial.template.map(|template| template.name),
            memory_bytes: Some(initial.geometry.size.memory_bytes),
            disk_bytes: Some(initial.geometry.size.disk_bytes),
            ..CreateSession::new(initial.id)
        };
        let start = runtime.now();
        let created = self.session.create(&request).await?;
        self.add_setup_sample(LatencyKind::Create, start);
        self.bind(&created);

        let start_attempt =
            || Attempt::new(runtime.now(), population.workload.client.settle_timeout.0);
        for Extent { range, fill } in initial.extents {
            for range in split_range(range) {
                self.write(Extent { range, fill }, &mut start_attempt()).await?;
            }
        }
        let mut rng = population.create_rng(self.index, Stream::Setup, 0);
        for period in population.list_initial_periods(self.index) {
            if period.is_resume {
                self.evict_during_setup().await?;
            }
            self.read_working_set(&mut rng, &mut start_attempt()).await?;
            if !period.later_reads.is_empty() {
                let activity = &population.get_class(self.index).activity;
                runtime.sleep(activity.request_interval.draw_duration(&mut rng)).await;
                self.read(rng.random(), &period.later_reads, &mut start_attempt()).await?;
            }
            self.write_all(&period.writes, &mut start_attempt()).await?;
            self.remember_recent_runs(&period.writes);
        }
        if !initial.is_active {
            self.evict_during_setup().await?;
        }
        // The rest of the setup may outlast `idle_timeout`.
        self.state.route = None;
        Ok(())
    }

    /// Resumes a preloaded session, and sends it the writes of one work period.
    pub(super) async fn warm_up(&mut self) -> Result<(), ClientError> {
        let (population, runtime) = (&self.generator.population, &self.generator.context.runtime);
        let mut attempt = Attempt::new(runtime.now(), population.workload.client.settle_timeout.0);
        let mut rng = population.create_rng(self.index, Stream::Setup, 0);
        self.resume(&mut attempt).await?;
        self.generator.never_resumed_indexes.lock().remove(&self.index);
        // The host records these pages as the working set of the session's next snapshot.
        let working_set = self.state.working_set.clone();
        self.read(0, &working_set, &mut attempt).await?;
        let writes = population.draw_writes(self.index, self.state.layouts, &mut rng);
        self.remember_recent_runs(&writes);
        self.write_all(&writes, &mut attempt).await
    }

    /// Keeps a sample of a period's `writes`, if the working set changes.
    pub(super) fn remember_recent_runs(&mut self, writes: &[Extent]) {
        if self.generator.population.get_class(self.index).working_set.change_share.0 > 0.0 {
            let sample = writes.iter().take(self.state.working_set.len());
            self.state.recent_runs = sample.map(|extent| extent.range).collect();
        }
    }

    async fn evict_during_setup(&mut self) -> Result<(), ClientError> {
        let context = &self.generator.context;
        let start = context.runtime.now();
        self.state.route = None;
        self.session.evict(self.state.epoch).await?;
        context.client.wait_for_eviction(&self.session.id, self.state.epoch).await?;
        self.add_setup_sample(LatencyKind::SetupEvictToIdle, start);
        self.session.get().await.map(drop)
    }

    fn add_setup_sample(&self, kind: LatencyKind, start: Instant) {
        let sample = Sample::new(Duration::ZERO, Some(self.session.runtime.now() - start));
        self.generator.context.progress.lock().add_sample(kind, sample);
    }

    /// Sends later guest requests to `session`'s binding, or resumes first if it has none.
    pub(super) fn bind(&mut self, session: &Session) {
        self.state.route = self.session.open_bound_route(session);
        self.state.epoch = session.epoch;
        if let Some(binding) = &session.binding {
            self.state.host = Some(binding.host.clone());
        }
    }

    /// Obtains the first answer: digests of the working set and the last acknowledged write.
    pub(super) async fn read_working_set(
        &mut self,
        rng: &mut (impl Rng + Send),
        attempt: &mut Attempt,
    ) -> Result<(), ClientError> {
        let population = &self.generator.population;
        let last_write = self.split_last_write()[0];
        let ranges: Vec<_> = self.state.working_set.iter().copied().chain(last_write).collect();
        let request_count = population.get_class(self.index).working_set.dependent_reads.get();
        let nonce = rng.random();
        if ranges.is_empty() {
            return self.send(GuestRequest::Status, attempt).await;
        }
        for ranges in ranges.chunks(ranges.len().div_ceil(request_count as usize)) {
            self.read(nonce, ranges, attempt).await?;
        }
        Ok(())
    }

    /// Returns the part of the last write that the first answer reads, and the part that the
    /// next request reads. There is a second part only with scaled pages, of which one can stand
    /// for more than the whole working set.
    pub(super) fn split_last_write(&self) -> [Option<ByteRange>; 2] {
        let Some(range) = self.state.last_write else { return [None; 2] };
        let scale = self.generator.population.scale;
        let page_count = MAX_LAST_WRITE_BYTES.div_ceil(scale.bytes_per_page);
        let length = range.length.min(page_count * u64::from(scale.page_bytes));
        let rest = ByteRange {
            offset: range.offset + length,
            length: range.length.min(MAX_LAST_WRITE_BYTES) - length,
            ..range
        };
        [ByteRange { length, ..range }, rest].map(|part| (part.length > 0).then_some(part))
    }

    /// Has the guest hash `ranges`.
    pub(super) async fn read(
        &mut self,
        nonce: u64,
        ranges: &[ByteRange],
        attempt: &mut Attempt,
    ) -> Result<(), ClientError> {
        for ranges in ranges.chunks(MAX_DIGEST_RANGES) {
            let (nonce, ranges) = (format!("{nonce:x}"), ranges.to_vec());
            self.send(GuestRequest::Digest { nonce, ranges }, attempt).await?;
        }
        Ok(())
    }

    pub(super) async fn write(
        &mut self,
        extent: Extent,
        attempt: &mut Attempt,
    ) -> Result<(), ClientError> {
        let unresolved = self.state.unresolved_writes.clone();
        self.read(extent.fill.key, &unresolved, attempt).await?;
        self.state.unresolved_writes = vec![extent.range];
        self.send(GuestRequest::Write(extent), attempt).await?;
        (self.state.unresolved_writes, self.state.last_write) = (Vec::new(), Some(extent.range));
        self.generator.context.progress.lock().written_bytes += extent.range.length;
        Ok(())
    }

    /// Sends `request` until it is answered, fails for good or reaches the attempt's deadline.
    pub(super) async fn send(
        &mut self,
        request: GuestRequest,
        attempt: &mut Attempt,
    ) -> Result<(), ClientError> {
        let generator = self.generator;
        let runtime = &generator.context.runtime;
        let timeout_error = Cause::Timeout(attempt.deadline - attempt.start);
        let remaining = attempt.get_remaining_time(runtime.now());
        let timeout = self.state.compute_send_timeout(remaining);
        let result = match remaining.is_zero() {
            true => None,
            // Boxed, so that the state of a waiting period stays small.
            false => runtime.timeout(timeout, Box::pin(self.retry(request, attempt))).await.ok(),
        };
        if result.is_none() && !remaining.is_zero() {
            // The host may be gone for good, which only a resume can reveal.
            self.state.route = None;
        }
        let is_late = attempt.get_remaining_time(runtime.now()).is_zero();
        let result = result.filter(|result| result.is_err() || !is_late);
        let result = result.unwrap_or_else(|| Err(timeout_error.into()));
        self.state.is_behind_failure = result.is_err() || timeout > remaining;
        result.inspect_err(|error| generator.context.progress.lock().add_error(error))
    }

    async fn retry(
        &mut self,
        request: GuestRequest,
        attempt: &mut Attempt,
    ) -> Result<(), ClientError> {
        let runtime = &self.generator.context.runtime;
        let mut backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));
        for failure_count in 0_u64.. {
            let result = match self.state.route.clone() {
                Some(route) => self.session.send_guest_request(&route, request.clone()).await,
                None => match self.resume(attempt).await {
                    Ok(route) => self.session.send_guest_request(&route, request.clone()).await,
                    Err(error) if error.is_transient() => {
                        Err(ClientError { outcome: Outcome::NotApplied, ..error })
                    }
                    Err(error) => return Err(error),
                },
            };
            let error = match result {
                Ok(answer_time) => {
                    attempt.verification_time += runtime.now() - answer_time;
                    break;
                }
                Err(error) => error,
            };
            let is_outdated =
                matches!(error.code(), Some(ErrorCode::NotServing | ErrorCode::StaleEpoch));
            if error.code() != Some(ErrorCode::Overloaded) {
                self.state.route = None;
            }
            let is_write = matches!(request, GuestRequest::Write(_));
            if (is_write && error.outcome == Outcome::Unknown)
                || !(is_outdated || error.is_transient())
                || attempt.get_remaining_time(runtime.now()).is_zero()
            {
                return Err(error);
            }
            self.generator.context.progress.lock().add_error(&error);
            if failure_count > 0 {
                backoff.wait(runtime).await;
            }
        }
        Ok(())
    }

    async fn resume(&mut self, attempt: &mut Attempt) -> Result<GuestRoute, ClientError> {
        let host = attempt.host_choice.take().and_then(|choice| {
            let hosts = self.generator.available_hosts.lock();
            let (first, second) = hosts.split_at(choice.checked_rem(hosts.len())?);
            second.iter().chain(first).find(|host| Some(*host) != self.state.host.as_ref()).cloned()
        });
        let activity = &self.generator.population.get_class(self.index).activity;
        let request = ResumeSession { host, skip_peers: attempt.skips_peers, ..Default::default() };
        let session = match self.session.resume(&request).await {
            Err(error)
                if activity.accepts_rollback
                    && error.code() == Some(ErrorCode::RollbackRequired) =>
            {
                self.session.roll_back(self.session.get().await?.epoch).await?
            }
            result => result?,
        };
        self.bind(&session);
        let latency = attempt.get_latency(self.session.runtime.now());
        attempt.bind_latency.get_or_insert(latency);
        let missing_binding = || Cause::InvalidResponse("resume returned no binding".into()).into();
        self.state.route.clone().ok_or_else(missing_binding)
    }
}
