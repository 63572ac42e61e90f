//! Measures how long the cluster has served clients without an outage. An idle session cannot be resumed
//! during one, so that time must not lead to its expiry (R42).
//!
//! A replica that starts or returns continues a peer's measurement, so a rolling restart is no outage.

use std::time::Duration;

use parking_lot::Mutex;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::Instant;
use sandplane_protocol::rpc::Rpc;

use crate::log_comparison::ComparisonStage;
use crate::node::Node;
use crate::peers::{PeerQuery, query_replicas};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A shorter interruption, such as an election, only delays requests.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3);

/// A period in which the cluster has served.
#[derive(Clone, Copy, Debug, Numbered)]
pub(crate) struct ServicePeriod {
    #[tag(1)]
    duration: Duration,
    /// The time since its end.
    #[tag(2)]
    age: Duration,
}

/// The latest period, as of an instant.
#[derive(Default)]
pub(crate) struct Availability(Mutex<Option<(ServicePeriod, Instant)>>);

impl Availability {
    /// Returns the latest period, unless an outage has followed it.
    fn get_period(&self, now: Instant) -> Option<ServicePeriod> {
        let (period, time) = (*self.0.lock())?;
        let age = period.age.saturating_add(now.max(time) - time);
        (age < MIN_OUTAGE_DURATION).then_some(ServicePeriod { age, ..period })
    }

    /// Returns how long the cluster has served since its latest outage.
    pub(crate) fn get_duration(&self, now: Instant) -> Duration {
        self.get_period(now).map(|period| period.duration).unwrap_or_default()
    }

    fn record_service(&self, now: Instant) {
        let duration = self.get_period(now).map(|it| it.duration.saturating_add(it.age));
        let period = ServicePeriod { duration: duration.unwrap_or_default(), age: Duration::ZERO };
        *self.0.lock() = Some((period, now));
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

/// Keeps `node.availability` current. It never returns.
pub(crate) async fn track_availability(node: &Node) {
    loop {
        let query_time = node.runtime.now();
        if node.availability.get_period(query_time).is_none() {
            let replies = query_replicas(node, &GetAvailability).await;
            let periods = replies.into_iter().filter_map(|(_, reply)| reply.ok()?);
            let longest = periods.max_by_key(|period| period.duration);
            *node.availability.0.lock() = longest.map(|period| (period, query_time));
        }
        if node.is_ready()
            && node.can_commit()
            && node.get_comparison_stage() == ComparisonStage::Finished
        {
            node.availability.record_service(node.runtime.now());
        }
        node.runtime.sleep(POLL_INTERVAL).await;
    }
}
