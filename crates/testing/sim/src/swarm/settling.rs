//! The settling phase, in which some nodes lose power for good and some packs stay damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_lifecycle::HostId;
use sandplane_testpoint::record_coverage;

use super::{Plan, STARTUP_TIMEOUT};
use crate::host_messages::{HEARTBEAT_PATH, classify_message};
use crate::settling::CheckResult;
use crate::{Cluster, Node};

/// A host gives up a range after five requests with backoff, two reads of the marker and a listing.
const DAMAGED_READ_TIME: Duration = Duration::from_secs(3);
/// An upload waits for one pass of the background load and then makes its own. Each pass tries the
/// VM's base and its saved snapshot.
const READS_PER_UPLOAD: u32 = 4;

impl Plan {
    /// Stops the dead nodes, waits until all sessions are settled, and returns when the last fault
    /// ended. A delayed heartbeat of a dead host restarts its timers, so its delay is such a fault.
    pub(super) async fn settle_without_dead_nodes(&self, cluster: &Cluster) -> Duration {
        let last_arrival = self.watch_dead_hosts(cluster);
        self.stop_dead_nodes(cluster).await;
        let get_healing_time = || *last_arrival.lock();
        let check = |ignored_hosts: &_| cluster.check_settled_except(ignored_hosts);
        self.require_within_bound(cluster, get_healing_time, check).await;
        cluster.record_settling(get_healing_time());
        get_healing_time()
    }

    /// Waits until `check` succeeds, and reports its error at the settling bound after the time that
    /// `get_start_time` returns.
    ///
    /// A host whose VMs lack pages of damaged snapshots gets more time, since its VMs share one
    /// budget for reads. `check` takes the hosts whose VMs it must ignore.
    pub(super) async fn require_within_bound(
        &self,
        cluster: &Cluster,
        get_start_time: impl Fn() -> Duration,
        check: impl Fn(&BTreeSet<HostId>) -> CheckResult,
    ) {
        let bound = self.compute_settling_bound();
        let mut allowances = BTreeMap::<HostId, Duration>::new();
        // The number of hosts that the strictest successful check has ignored.
        let mut min_ignored_count = usize::MAX;
        let mut result = Ok(());
        let poll = || {
            for (number, allowance) in self.compute_damage_allowances(cluster) {
                let maximum = allowances.entry(cluster.get_host_id(number)).or_default();
                *maximum = allowance.max(*maximum);
            }
            let overdue_time = cluster.world().now().checked_sub(get_start_time() + bound);
            let ignored_hosts: BTreeSet<_> = (allowances.iter())
                .filter(|&(_, &allowance)| Some(allowance) > overdue_time)
                .map(|(host, _)| host.clone())
                .collect();
            result = check(&ignored_hosts);
            if result.is_ok() {
                min_ignored_count = min_ignored_count.min(ignored_hosts.len());
                return check(&BTreeSet::new()).map_err(drop);
            }
            let has_failed = overdue_time.is_some() && ignored_hosts.len() < min_ignored_count;
            if has_failed { Ok(()) } else { Err(()) }
        };
        cluster.wait_until(Duration::MAX, poll).await.ok();
        cluster.require_success(result).await;
    }

    /// Returns the time that each host can spend on missing pages of damaged snapshots before its
    /// VMs are evicted.
    fn compute_damage_allowances(&self, cluster: &Cluster) -> BTreeMap<usize, Duration> {
        // The upload in flight, the pre-copy rounds and the final upload.
        let upload_count = self.cluster.checkpoints.precopy_rounds + 2;
        let time_per_page = DAMAGED_READ_TIME * READS_PER_UPLOAD * upload_count;
        let is_damaged = |key: &String| cluster.store().get_damage(key).is_some();
        let state = cluster.monitor().state.lock();
        let vms = (state.sessions.values())
            .filter(|truth| truth.base.as_ref().is_some_and(|it| it.keys.iter().any(is_damaged)))
            .filter_map(|truth| truth.get_activated_vm());
        let mut allowances = BTreeMap::new();
        for vm in vms {
            let missing_pages = vm.process.iter().flat_map(|process| process.get_missing_pages());
            for pages in missing_pages.filter(|pages| !pages.is_empty()) {
                *allowances.entry(vm.host).or_default() += time_per_page * pages.len() as u32;
            }
        }
        allowances
    }

    /// Returns the current time, which each arrival of a dead host's heartbeat then replaces.
    fn watch_dead_hosts(&self, cluster: &Cluster) -> Arc<Mutex<Duration>> {
        let world = cluster.world().clone();
        let names: Vec<_> = self.dead_hosts.iter().map(|&it| Node::Host(it).to_string()).collect();
        let last_arrival = Arc::new(Mutex::new(world.now()));
        let shared_arrival = last_arrival.clone();
        cluster.world().network().set_request_listener(move |message| {
            if names.iter().any(|name| name == message.source.name())
                && classify_message(message).0 == HEARTBEAT_PATH
            {
                *shared_arrival.lock() = world.now();
            }
        });
        last_arrival
    }

    async fn stop_dead_nodes(&self, cluster: &Cluster) {
        for &number in &self.dead_hosts {
            record_coverage("host_left_dead");
            cluster.record_event(None, format_args!("host-{number} loses power for good"));
            cluster.cut_power(Node::Host(number));
        }
        if let Some(node) = self.dead_replica {
            // A replica that starts needs both peers, so one may die only after all have started.
            cluster.wait_until_ready(cluster.world().now() + STARTUP_TIMEOUT).await;
            let node = cluster.resolve_node(node);
            record_coverage("replica_left_dead");
            // The power loss can cost a host one heartbeat timeout. A lease must outlast that, unless
            // the host's clock is slower than the leader's by more than the drift bound.
            if !self.cluster.has_bounded_drift() {
                cluster.monitor().allow_lease_expiry_while_settling();
            }
            cluster.record_event(None, format_args!("{node} loses power for good"));
            cluster.cut_power(node);
        }
    }
}

#[cfg(test)]
mod tests {
    use sandplane_protocol::api::{CreateSession, ResumeSession};
    use sandplane_protocol::guest::Device;
    use sandplane_runtime_sim::ObjectDamage;

    use super::*;
    use crate::{ClusterConfig, ClusterSimulation, RunOptions};

    #[test]
    fn stuck_session_on_a_host_with_a_damage_allowance_fails_when_the_allowance_ends() {
        let mut config =
            ClusterConfig { host_count: 1, cache_bytes: 0, ..ClusterConfig::default() };
        (config.engine.working_set_bytes, config.engine.working_set_slack_bytes) = (4096, 0);
        let plan = Plan { cluster: config.clone(), dead_hosts: Vec::new(), ..Plan::generate(0) };
        let simulation = ClusterSimulation::new(0, config, &RunOptions::default()).unwrap();
        let deadline = Mutex::new(Duration::ZERO);
        let report = simulation.run(async |cluster| {
            cluster.wait_until_ready(STARTUP_TIMEOUT).await;
            let (world, client) =
                (cluster.world(), cluster.create_client(cluster.client_runtime()));
            let (id, size) = ("s".parse().unwrap(), Some(1 << 16));
            let request =
                CreateSession { memory_bytes: size, disk_bytes: size, ..CreateSession::new(id) };
            let session = client.create_session(&request).await.unwrap();
            let (id, guest) = (&session.id, client.open_guest(&session.id));
            guest.write(Device::Disk, 0, vec![7; 1 << 16].into()).await.unwrap();
            client.checkpoint_session(id, session.epoch).await.unwrap();
            let keys = cluster.store().list_keys();
            // The working set, which the resume needs, is in a later pack.
            guest.write(Device::Memory, 0, vec![6; 1 << 16].into()).await.unwrap();
            client.evict_session(id, session.epoch).await.unwrap();
            world.sleep(Duration::from_secs(10)).await;
            for key in keys.iter().filter(|key| key.ends_with(".pack")) {
                cluster.damage_object(key, ObjectDamage::Unreadable);
            }
            let epoch = client.resume_session(id, &ResumeSession::default()).await.unwrap().epoch;
            guest.write(Device::Memory, 0, vec![8; 4096].into()).await.unwrap();
            // This eviction can never end.
            cluster.store().set_blocked(cluster.get_machine(Node::Host(1)), true);
            client.evict_session(id, epoch).await.unwrap();

            let (start_time, allowance) =
                (world.now(), plan.compute_damage_allowances(cluster)[&1]);
            assert!(!allowance.is_zero());
            *deadline.lock() = start_time + plan.compute_settling_bound() + allowance;
            let check = |ignored_hosts: &_| cluster.check_settled_except(ignored_hosts);
            plan.require_within_bound(cluster, || start_time, check).await;
        });
        let violation = &report.violations[0];
        assert_eq!(violation.rule, "not_settled", "{violation}");
        let delay_seconds = violation.seconds - deadline.lock().as_secs_f64();
        assert!((0.0..1.0).contains(&delay_seconds), "{violation}");
    }
}
