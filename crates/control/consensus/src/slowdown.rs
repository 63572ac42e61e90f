//! Stretches all of a replica's timeouts while its quorum is slow.
//!
//! Raft elects no leader and commits nothing if a round trip outlasts the election timeout, and
//! `openraft`'s timeouts cannot change while it runs. So the replica has a clock of its own, and
//! slows that instead. No guarantee depends on this clock.
//!
//! One distant peer does not slow the clock. Only the timeouts of the calls to it are stretched.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::RwLock;
use sandplane_runtime::{
    CpuWork, Instant, Request, Response, Runtime, Scheduler, Transport, TransportError,
};
use tokio::sync::Notify;

use crate::StateMachine;
use crate::messages::QueryFloor;
use crate::node::Node;

/// A peer that is slower than this counts as unreachable.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(10);
/// A new connection needs up to three round trips for its first reply: TCP, TLS and the request.
const QUERY_TIMEOUT: Duration = MAX_ROUND_TRIP.saturating_mul(3);
/// The timeouts of calls to a peer are stretched until `election_timeout` lasts this many of its
/// round trips. A heartbeat may need a new connection, and 1 MiB on a new one takes about ten.
const ROUND_TRIPS_PER_ELECTION_TIMEOUT: u32 = 5;
/// A sleep notices within this time that the clock has become faster.
const RATE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A runtime whose clock runs `factor` times slower than that of `base`.
#[derive(Clone)]
pub(crate) struct Slowdown(Arc<Shared>);

struct Shared {
    base: Runtime,
    rate: RwLock<Rate>,
    /// Round trips up to this long need no slowdown.
    normal_round_trip: Duration,
    slow_call_signal: Notify,
    /// The same for the calls to one peer.
    normal_peer_round_trip: Duration,
    peers: BTreeMap<u64, PeerLink>,
}

#[derive(Default)]
struct PeerLink {
    round_trip: RwLock<Duration>,
    slow_call_signal: Notify,
}

/// The current factor, and the readings of both clocks when it was set.
struct Rate {
    factor: u32,
    base_time: Instant,
    time: Instant,
}

impl Rate {
    fn convert_time(&self, base_time: Instant) -> Instant {
        self.time + (base_time - self.base_time) / self.factor
    }
}

/// Requests a measurement if it is dropped later than a normal round trip.
pub(crate) struct CallTimer<'a> {
    shared: &'a Shared,
    peer_id: u64,
    started_at: Instant,
}

impl Drop for CallTimer<'_> {
    fn drop(&mut self) {
        if self.shared.base.now() - self.started_at > self.shared.normal_round_trip {
            self.shared.slow_call_signal.notify_one();
            if let Some(peer) = self.shared.peers.get(&self.peer_id) {
                peer.slow_call_signal.notify_one();
            }
        }
    }
}

impl Slowdown {
    pub(crate) fn new(
        base: Runtime,
        election_timeout: Duration,
        peer_ids: impl Iterator<Item = u64>,
    ) -> Self {
        let now = base.now();
        Self(Arc::new(Shared {
            base,
            rate: RwLock::new(Rate { factor: 1, base_time: now, time: now }),
            normal_round_trip: election_timeout / 2,
            slow_call_signal: Notify::new(),
            normal_peer_round_trip: election_timeout / ROUND_TRIPS_PER_ELECTION_TIMEOUT,
            peers: peer_ids.map(|id| (id, PeerLink::default())).collect(),
        }))
    }

    pub(crate) fn create_runtime(&self) -> Runtime {
        Runtime::new(Arc::new(self.clone()), Arc::new(self.clone()))
    }

    pub(crate) fn get_factor(&self) -> u32 {
        self.0.rate.read().factor
    }

    pub(crate) fn start_call(&self, peer_id: u64) -> CallTimer<'_> {
        CallTimer { shared: &self.0, peer_id, started_at: self.0.base.now() }
    }

    /// Returns `timeout` for a call to `peer_id`, on the replica's clock.
    pub(crate) fn stretch_timeout(&self, peer_id: u64, timeout: Duration) -> Duration {
        let round_trip =
            self.0.peers.get(&peer_id).map_or(Duration::ZERO, |it| *it.round_trip.read());
        let factor = self.get_factor();
        let ratio = round_trip.div_duration_f64(self.0.normal_peer_round_trip * factor);
        // A slowed clock already suits a peer that is about as distant as the nearest.
        let threshold = if factor > 1 { 2.0 } else { 1.0 };
        if ratio > threshold { timeout.mul_f64(ratio) } else { timeout }
    }

    /// Waits until `timeout`, stretched for the latest round trip to `peer_id`, has elapsed, and returns
    /// the elapsed time. So a lost call is not awaited for minutes after the peer has become fast.
    pub(crate) async fn wait_for_timeout(&self, peer_id: u64, timeout: Duration) -> Duration {
        let start = self.now();
        loop {
            self.sleep_until(self.now() + timeout).await;
            let elapsed = self.now() - start;
            if elapsed >= self.stretch_timeout(peer_id, timeout) {
                return elapsed;
            }
        }
    }

    /// Makes the election timeout last at least three times a slow `round_trip`. The factor falls by
    /// at most half, so that one fast reply among slow ones causes no election.
    fn adapt_factor(&self, round_trip: Duration) {
        let ratio = round_trip.div_duration_f64(self.0.normal_round_trip);
        let required_factor = if ratio > 1.0 { (ratio * 1.5).ceil() as u32 } else { 1 };
        let mut rate = self.0.rate.write();
        let (base_time, factor) = (self.0.base.now(), required_factor.max(rate.factor.div_ceil(2)));
        *rate = Rate { factor, base_time, time: rate.convert_time(base_time) };
    }
}

impl Scheduler for Slowdown {
    fn now(&self) -> Instant {
        // The lock is taken first, so that the reading is not older than the rate.
        self.0.rate.read().convert_time(self.0.base.now())
    }

    fn wall_time(&self) -> jiff::Timestamp {
        self.0.base.wall_time()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let clock = self.clone();
        Box::pin(async move {
            loop {
                let remaining_time = deadline - clock.now();
                let base_duration = remaining_time.saturating_mul(clock.get_factor());
                clock
                    .0
                    .base
                    .sleep(base_duration.min(remaining_time.max(RATE_CHECK_INTERVAL)))
                    .await;
                if clock.now() >= deadline {
                    return;
                }
            }
        })
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.base.spawn_detached(task);
    }

    fn spawn_compute(&self, work: CpuWork, job: Box<dyn FnOnce() + Send>) {
        // The first poll submits the job, which sends its result by itself.
        self.0.base.compute(work, job).now_or_never();
    }

    fn random_u64(&self) -> u64 {
        self.0.base.random_u64()
    }
}

#[async_trait]
impl Transport for Slowdown {
    async fn send(&self, request: Request) -> Result<Response, TransportError> {
        self.0.base.send(request).await
    }
}

impl<M: StateMachine> Node<M> {
    /// Keeps the factor and each peer's round trip current.
    pub(crate) async fn adapt_to_latency(&self) {
        let Shared { normal_round_trip, slow_call_signal, normal_peer_round_trip, peers, .. } =
            &*self.slowdown.0;
        let adapt_clock = |round_trip| {
            let was_normal = self.slowdown.get_factor() == 1;
            self.slowdown.adapt_factor(round_trip);
            let is_normal = self.slowdown.get_factor() == 1;
            if was_normal && !is_normal {
                let replica_id = self.config.id;
                tracing::warn!(replica_id, ?round_trip, "peers are slow; extending the timeouts");
            }
            is_normal
        };
        let peer_tasks = peers.iter().map(|(&id, peer)| {
            let record = |round_trip| {
                *peer.round_trip.write() = round_trip;
                true
            };
            self.track_round_trip(vec![id], &peer.slow_call_signal, *normal_peer_round_trip, record)
        });
        // The replica forms a majority with the faster half of its peers.
        let peer_ids = peers.keys().copied().collect();
        let clock_task =
            self.track_round_trip(peer_ids, slow_call_signal, *normal_round_trip, adapt_clock);
        futures::join!(clock_task, join_all(peer_tasks));
    }

    /// After each `signal`, passes the round trip to the faster half of `peer_ids` to `record`, until it is
    /// at most `normal_round_trip` and `record` returns `true`.
    async fn track_round_trip(
        &self,
        peer_ids: Vec<u64>,
        signal: &Notify,
        normal_round_trip: Duration,
        record: impl Fn(Duration) -> bool,
    ) {
        let (mut previous_round_trip, mut queries) = (Duration::ZERO, FuturesUnordered::new());
        let mut is_settled = true;
        loop {
            if is_settled && previous_round_trip <= normal_round_trip && queries.is_empty() {
                signal.notified().await;
            }
            let round_trip =
                self.measure_round_trip(&peer_ids, &mut queries).await.unwrap_or_default();
            // One late reply can come from a pause or a partition that has ended.
            is_settled = record(round_trip.min(previous_round_trip));
            if queries.is_empty() {
                previous_round_trip = round_trip;
            }
            let Shared { base, normal_round_trip: interval, .. } = &*self.slowdown.0;
            base.sleep(interval.saturating_sub(round_trip)).await;
        }
    }

    /// Returns the round trip to the faster half of `peer_ids`. A peer answers floor queries from
    /// memory, so its disk does not count.
    ///
    /// Without a reply it leaves its queries in `queries`, where the next call finds them: they may
    /// be waiting for a connection.
    async fn measure_round_trip<'a>(
        &'a self,
        peer_ids: &[u64],
        queries: &mut FuturesUnordered<BoxFuture<'a, Option<Duration>>>,
    ) -> Option<Duration> {
        let base = &self.slowdown.0.base;
        let started_at = base.now();
        for &id in peer_ids {
            let query = self.call(id, QueryFloor::default(), QUERY_TIMEOUT);
            queries.push(Box::pin(async move {
                base.timeout(QUERY_TIMEOUT, query).await.ok()?.ok()?;
                Some((base.now() - started_at).min(MAX_ROUND_TRIP))
            }));
        }
        let faster_count = peer_ids.len().div_ceil(2).saturating_sub(1);
        let mut replies = queries.filter_map(std::future::ready).skip(faster_count);
        let round_trip = base.timeout(MAX_ROUND_TRIP, replies.next()).await.ok()?;
        queries.clear();
        round_trip
    }
}
