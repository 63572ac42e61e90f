//! Measures how long clients could have resumed a session: that needs a quorum, a host and the store. The time
//! of an outage must not lead to an expiry (R42).
//!
//! A replica that starts or returns continues a peer's measurement, so a rolling restart is no outage.

use std::time::Duration;

use parking_lot::Mutex;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{Host, HostState, Instant};
use sandplane_protocol::rpc::Rpc;
use sandplane_snapshot::SnapshotEngine;

use crate::log_comparison::ComparisonStage;
use crate::node::Node;
use crate::peers::{PeerQuery, query_replicas};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A shorter interruption, such as an election, only delays requests. They get this long to be repeated.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3);
/// The store is read this often while any session is due to expire.
const STORE_READ_INTERVAL: Duration = Duration::from_secs(1);
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// A longer time between two successful checks is an interruption.
const MAX_CHECK_GAP: Duration = Duration::from_millis(1500);

/// A period in which the cluster has served.
#[derive(Clone, Copy, Debug, Numbered)]
pub(crate) struct ServicePeriod {
    #[tag(1)]
    duration: Duration,
    /// The time since its end.
    #[tag(2)]
    age: Duration,
}

#[derive(Default)]
pub(crate) struct Availability {
    /// The latest period, as of an instant.
    period: Mutex<Option<(ServicePeriod, Instant)>>,
    /// The first and the latest of this replica's own successful checks since the latest interruption.
    steady_checks: Mutex<Option<(Instant, Instant)>>,
}

impl Availability {
    /// Returns the latest period, unless an outage has followed it.
    fn get_period(&self, now: Instant) -> Option<ServicePeriod> {
        let (period, time) = (*self.period.lock())?;
        let age = period.age.saturating_add(now.max(time) - time);
        (age < MIN_OUTAGE_DURATION).then_some(ServicePeriod { age, ..period })
    }

    /// Returns how long the cluster has served since its latest outage.
    pub(super) fn get_duration(&self, now: Instant) -> Duration {
        self.get_period(now).map(|period| period.duration).unwrap_or_default()
    }

    /// Returns whether the cluster serves, and clients have had time to repeat what an interruption has failed.
    pub(super) fn is_steady(&self, now: Instant) -> bool {
        self.steady_checks.lock().is_some_and(|(first, latest)| {
            latest - first >= MIN_OUTAGE_DURATION && now.max(latest) - latest <= MAX_CHECK_GAP
        })
    }

    fn record_service(&self, now: Instant) {
        let duration = self.get_period(now).map(|it| it.duration.saturating_add(it.age));
        let period = ServicePeriod { duration: duration.unwrap_or_default(), age: Duration::ZERO };
        *self.period.lock() = Some((period, now));
        let mut checks = self.steady_checks.lock();
        let previous = checks.filter(|&(_, latest)| now - latest <= MAX_CHECK_GAP);
        *checks = Some((previous.map_or(now, |(first, _)| first), now));
    }
}

/// Asks for a replica's latest period.
#[derive(Numbered)]
pub(crate) struct GetAvailability;

impl Rpc for GetAvailability {
    const PATH: &'static str = "/node/v5/availability";
    type Reply = Option<ServicePeriod>;
}

impl PeerQuery for GetAvailability {
    fn answer(&self, node: &Node) -> Self::Reply {
        node.availability.get_period(node.runtime.now())
    }
}

/// Returns whether a resume can use `host`, once it has room.
pub(super) fn can_resume_sessions(host: &Host) -> bool {
    host.state() == HostState::Ready && host.faults().is_empty()
}

/// Keeps `node.availability` current. It never returns.
pub(crate) async fn track_availability(node: &Node, engine: &SnapshotEngine) {
    let (mut next_store_read, mut term) = (Instant::default(), None);
    loop {
        let query_time = node.runtime.now();
        if node.availability.get_period(query_time).is_none() {
            let replies = query_replicas(node, &GetAvailability).await;
            let periods = replies.into_iter().filter_map(|(_, reply)| reply.ok()?);
            let longest = periods.max_by_key(|period| period.duration);
            *node.availability.period.lock() = longest.map(|period| (period, query_time));
        }
        // The rules before version 6 cannot postpone an expiry for a refused resume.
        let mut is_serving = node.is_ready()
            && node.can_commit()
            && node.get_comparison_stage() == ComparisonStage::Finished
            && node.read(|state| state.allows_expiry() && state.hosts().any(can_resume_sessions));
        if is_serving && node.read(|state| state.get_next_expiry_time().is_some()) {
            let reads_store = next_store_read <= query_time;
            let check = async {
                node.replica.read_barrier().await.is_ok()
                    && (!reads_store || engine.has_cluster_marker().await == Ok(true))
            };
            is_serving = node.runtime.timeout(CHECK_TIMEOUT, check).await.unwrap_or(false);
            if is_serving && reads_store {
                next_store_read = query_time + STORE_READ_INTERVAL;
            }
        }
        let previous_term = term.replace(node.replica.get_status().term);
        if !is_serving || previous_term != term {
            *node.availability.steady_checks.lock() = None;
        }
        if is_serving {
            node.availability.record_service(node.runtime.now());
        }
        node.runtime.sleep(POLL_INTERVAL).await;
    }
}
