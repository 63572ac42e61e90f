//! Queueing the creates and resumes that find no host, and evicting unused VMs early for them.
//!
//! Each replica does this for its own requests. They see each other's evictions in the state, and
//! prefer the same VMs. See `journal/capacity-pressure.md`.

mod drains;
mod plan;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use parking_lot::Mutex;
use sandplane_lifecycle::{ClusterState, Host, Instant, LogIndex, PlacementCommand, VmDemand};
use sandplane_protocol::node::ListIdleVms;
use sandplane_testpoint::record_coverage;
use tokio::sync::Notify;

use self::drains::{DrainDemands, make_room_for_drains};
use self::plan::{CapacityPlan, Victim};
use crate::handle::ClusterHandle;
use crate::hosts::get_identity;

const ADMISSION_INTERVAL: Duration = Duration::from_millis(50);
const EVICTION_INTERVAL: Duration = Duration::from_millis(250);
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);
/// A round compares the VMs of this many random hosts, which approximates the fleet's order of use.
const SAMPLED_HOST_COUNT: usize = 64;
/// Limit on the requests that one round considers, and separately on the reserve.
const MAX_ROUND_DEMAND_COUNT: usize = 1024;
/// Under pressure, capacity stays free for one VM in this many, so that later requests do not queue.
const RESERVE_DIVISOR: u64 = 50;
/// The reserve is kept until no request has queued and no VM was evicted early for this long.
const RESERVE_PERIOD: Duration = Duration::from_secs(60);
/// An eviction that lasts one to two times this long no longer counts as capacity that is about to be free.
/// On a congested store, a VM with less to upload overtakes it.
const OVERDUE_PERIOD: Duration = Duration::from_secs(5);

/// Tells the overdue evictions by the index of their assignments.
#[derive(Default)]
struct EvictionAges {
    /// The assignments up to this index are at least [`OVERDUE_PERIOD`] old.
    overdue_index: LogIndex,
    /// The next value of `overdue_index`, and when it applies.
    successor: Option<(LogIndex, Instant)>,
}

impl EvictionAges {
    fn update(&mut self, state: &ClusterState, now: Instant) {
        if let Some((index, _)) = self.successor.take_if(|(_, time)| *time <= now) {
            self.overdue_index = index;
        }
        self.successor.get_or_insert_with(|| {
            let index = state.hosts().map(Host::assignment_index).max().unwrap_or_default();
            (index, now + OVERDUE_PERIOD)
        });
    }
}

/// A request's position in the queue. It keeps that if another request takes its capacity.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

/// The requests that wait for capacity. The limit on waiting API requests bounds their number.
#[derive(Default)]
pub(crate) struct CapacityQueue {
    entries: Mutex<BTreeMap<Ticket, (VmDemand, oneshot::Sender<()>)>>,
    ticket_count: AtomicU64,
    admission_signal: Notify,
    eviction_signal: Notify,
    pub(crate) drain_demands: DrainDemands,
}

impl CapacityQueue {
    pub(crate) fn create_ticket(&self) -> Ticket {
        Ticket(self.ticket_count.fetch_add(1, Ordering::Relaxed))
    }

    /// Returns `true` once the request is worth repeating, and `false` if no eviction can make room for it.
    pub(crate) async fn wait_for_capacity(&self, ticket: Ticket, demand: VmDemand) -> bool {
        let (sender, receiver) = oneshot::channel();
        self.entries.lock().insert(ticket, (demand, sender));
        self.admission_signal.notify_one();
        self.eviction_signal.notify_one();
        receiver.await.is_ok()
    }

    fn list_demands(&self) -> Vec<(Ticket, VmDemand)> {
        let mut entries = self.entries.lock();
        entries.retain(|_, (_, sender)| !sender.is_canceled());
        let demands = entries.iter().map(|(ticket, (demand, _))| (*ticket, demand.clone()));
        demands.take(MAX_ROUND_DEMAND_COUNT).collect()
    }
}

/// Serves `queue`. It never returns.
pub(crate) async fn relieve_pressure(cluster: &ClusterHandle, queue: &CapacityQueue) {
    futures::join!(
        admit_requests(cluster, queue),
        evict_unused_vms(cluster, queue),
        make_room_for_drains(cluster, &queue.drain_demands)
    );
}

async fn admit_requests(cluster: &ClusterHandle, queue: &CapacityQueue) {
    loop {
        let demands = queue.list_demands();
        if demands.is_empty() {
            queue.admission_signal.notified().await;
            continue;
        }
        let state = cluster.read(Clone::clone);
        let mut plan = CapacityPlan::new(&state, Host::compute_free_capacity);
        for (ticket, demand) in demands {
            if (demand.is_outdated(&state) || plan.reserve_vm(&demand))
                && let Some((_, sender)) = queue.entries.lock().remove(&ticket)
            {
                record_coverage("queued_request_admitted");
                sender.send(()).ok();
            }
        }
        cluster.runtime.sleep(ADMISSION_INTERVAL).await;
    }
}

async fn evict_unused_vms(cluster: &ClusterHandle, queue: &CapacityQueue) {
    // The latest unpinned request stands for the coming ones, until the deadline.
    let (mut reserve, mut ages) = (None, EvictionAges::default());
    loop {
        let (demands, now) = (queue.list_demands(), cluster.runtime.now());
        let mut unpinned = demands.iter().filter(|(_, demand)| demand.pinned_host.is_none());
        if let Some((_, demand)) = unpinned.next_back() {
            reserve = Some((demand.clone(), now + RESERVE_PERIOD));
        }
        reserve.take_if(|(_, deadline)| *deadline <= now);
        if demands.is_empty() && reserve.is_none() {
            queue.eviction_signal.notified().await;
            continue;
        }
        let reserve_demand = reserve.as_ref().map(|(demand, _)| demand);
        cluster.read(|state| ages.update(state, now));
        if run_eviction_round(cluster, queue, &demands, reserve_demand, ages.overdue_index).await {
            reserve.iter_mut().for_each(|(_, deadline)| *deadline = now + RESERVE_PERIOD);
        }
        cluster.runtime.timeout(EVICTION_INTERVAL, queue.eviction_signal.notified()).await.ok();
        cluster.runtime.sleep(ADMISSION_INTERVAL).await;
    }
}

/// Evicts what `demands` and the reserve need beyond the evictions in progress, and returns whether it
/// has found a VM. If not, the requests that remain without capacity are refused.
async fn run_eviction_round(
    cluster: &ClusterHandle,
    queue: &CapacityQueue,
    demands: &[(Ticket, VmDemand)],
    reserve_demand: Option<&VmDemand>,
    overdue_index: LogIndex,
) -> bool {
    let state = cluster.read(Clone::clone);
    let reserve_count = reserve_demand.map_or(0, |demand| {
        MAX_ROUND_DEMAND_COUNT
            .min(state.count_reserve_vms(demand.get_size(), RESERVE_DIVISOR) as usize)
    });
    let reserve = reserve_demand.into_iter().cycle().take(reserve_count);
    let requests = || demands.iter().filter(|(_, demand)| !demand.is_outdated(&state));
    let mut plan = CapacityPlan::new(&state, |host| host.predict_free_capacity(overdue_index));
    let unmet: Vec<_> = (requests().map(|(_, demand)| demand).chain(reserve))
        .filter(|demand| !plan.reserve_vm(demand))
        .collect();
    if unmet.is_empty() {
        return false;
    }
    let has_victims = evict_victims(cluster, &state, plan, unmet).await;
    if !has_victims {
        // An overdue eviction is still worth waiting for.
        let mut plan = CapacityPlan::new(&state, |host| host.predict_free_capacity(LogIndex(0)));
        for (ticket, _) in requests().filter(|(_, demand)| !plan.reserve_vm(demand)) {
            queue.entries.lock().remove(ticket);
        }
    }
    has_victims
}

/// Evicts the unused VMs that make room for `demands` in `plan`, and returns whether it has found any.
async fn evict_victims(
    cluster: &ClusterHandle,
    state: &ClusterState,
    mut plan: CapacityPlan<'_>,
    demands: Vec<&VmDemand>,
) -> bool {
    let min_idle_time = cluster.config.pressure_idle_time;
    if min_idle_time.is_zero() {
        return false;
    }
    let is_useful = |host: &Host| demands.iter().any(|demand| demand.accepts_host(host));
    let candidates = list_idle_vms(cluster, state, is_useful).await;
    let victims = plan.choose_victims(demands.into_iter(), candidates);
    let has_victims = !victims.is_empty();
    join_all(victims.into_iter().map(|Victim { session, .. }| {
        let (session, epoch) = (session.id().clone(), session.epoch());
        cluster.propose(PlacementCommand::EvictEarly { session, epoch, min_idle_time })
    }))
    .await;
    has_victims
}

/// Asks a sample of the healthy hosts that pass `filter` for their unused VMs.
async fn list_idle_vms(
    cluster: &ClusterHandle,
    state: &ClusterState,
    filter: impl Fn(&Host) -> bool,
) -> Vec<Victim> {
    let hosts = state.list_shuffled_hosts(cluster.runtime.random_u64()).filter(|host| {
        host.faults().is_empty() && host.compute_free_capacity().is_some() && filter(host)
    });
    let query_host = |host: &Host| {
        let (id, url, recipient) =
            (host.id().clone(), host.url().to_owned(), get_identity(state, host));
        async move {
            let min_idle_time = cluster.config.pressure_idle_time;
            let request = ListIdleVms { recipient: recipient.ok()?, min_idle_time };
            let client = cluster.create_host_client(&id);
            let vms = client.call(&url, &request, QUERY_TIMEOUT).await.ok()?;
            Some(Vec::from_iter(vms.iter().filter_map(|vm| Victim::find(state, &id, vm))))
        }
    };
    let queries = Vec::from_iter(hosts.take(SAMPLED_HOST_COUNT).map(query_host));
    join_all(queries).await.into_iter().flatten().flatten().collect()
}
