//! Evicting unused VMs early, so that the busy VMs of a drain can migrate.
//!
//! Those would otherwise be evicted, and their next requests would take the slots that resumes need.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use sandplane_lifecycle::{HostId, VmDemand};
use sandplane_testpoint::record_coverage;
use tokio::sync::Notify;

use super::plan::CapacityPlan;
use super::{EVICTION_INTERVAL, EvictionAges, MAX_ROUND_DEMAND_COUNT, evict_victims};
use crate::handle::ClusterHandle;

/// The VMs that have been reported without a destination since the last round, by their host.
#[derive(Default)]
pub(crate) struct DrainDemands {
    by_host: Mutex<BTreeMap<HostId, Vec<VmDemand>>>,
    signal: Notify,
}

impl DrainDemands {
    pub(crate) fn set_demands(&self, host: &HostId, demands: Vec<VmDemand>) {
        if !demands.is_empty() {
            self.by_host.lock().insert(host.clone(), demands);
            self.signal.notify_one();
        }
    }
}

/// Serves `demands`. It never returns.
pub(super) async fn make_room_for_drains(cluster: &ClusterHandle, demands: &DrainDemands) {
    let mut ages = EvictionAges::default();
    loop {
        demands.signal.notified().await;
        let (state, by_host) =
            (cluster.read(Clone::clone), std::mem::take(&mut *demands.by_host.lock()));
        let demands = by_host.values().flatten().filter(|demand| !demand.is_outdated(&state));
        let demands = Vec::from_iter(demands.take(MAX_ROUND_DEMAND_COUNT));
        let Some(size) = demands.first().map(|demand| demand.get_size()) else { continue };
        ages.update(&state, cluster.runtime.now());
        let mut plan =
            CapacityPlan::new(&state, |host| host.predict_drain_capacity(size, ages.overdue_index));
        let unmet = Vec::from_iter(demands.into_iter().filter(|demand| !plan.reserve_vm(demand)));
        if !unmet.is_empty() && evict_victims(cluster, &state, plan, unmet).await {
            record_coverage("drain_evicted_vms_early");
        }
        cluster.runtime.sleep(EVICTION_INTERVAL).await;
    }
}
