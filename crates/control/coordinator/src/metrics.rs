//! The coordinator's metrics, read at the time of each scrape.

use std::sync::atomic::Ordering;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use sandplane_lifecycle::{ClusterState, Host, HostHealth, HostState, LeaseState, SessionState};

use crate::api::conversions::to_api_host;
use crate::api::problems::list_silent_zones;
use crate::node::Node;
use crate::resume_times::ResumeTimes;

type StateGauges = Family<[(&'static str, &'static str); 1], Gauge>;

pub(crate) fn collect_metrics(node: &Node) -> Registry {
    let cluster = node.read(Clone::clone);
    let (sessions, hosts) = (StateGauges::default(), StateGauges::default());
    for &state in SessionState::ALL {
        sessions
            .get_or_create(&[("state", state.as_str())])
            .set(cluster.count_sessions(state) as i64);
    }
    for &state in HostState::ALL {
        let host_count = cluster.list_fleet_hosts().filter(|host| host.state() == state).count();
        hosts.get_or_create(&[("state", state.as_str())]).set(host_count as i64);
    }
    let host_health = StateGauges::default();
    for &health in HostHealth::ALL {
        let host_count = cluster.list_fleet_hosts().filter(|host| host.health() == health).count();
        host_health.get_or_create(&[("health", health.as_str())]).set(host_count as i64);
    }
    let mut registry = Registry::with_prefix("sandplane");
    registry.register("sessions", "Sessions by state", sessions);
    registry.register("hosts", "Hosts by state", hosts);
    registry.register("host_health", "Hosts by health", host_health);
    register_tenant_usage(&mut registry, &cluster);
    let ResumeTimes { histogram, failure_count, .. } = &node.resume_times;
    registry.register(
        "resume_seconds",
        "Time from the resume of an idle session to the activation of its VM",
        histogram.clone(),
    );
    registry.register(
        "resume_failures",
        "Resumes that were answered with 429 or 503",
        failure_count.clone(),
    );
    registry.register(
        "collection_failures",
        "Collections of a session's objects whose listing or delete kept failing",
        node.collection.failure_count.clone(),
    );
    registry.register(
        "refused_requests",
        "API requests that were refused at the limit of their class",
        node.admission.refusal_counts.clone(),
    );
    registry.register(
        "archive_lag_seconds",
        "Time for which the archived log has not advanced although a command waits for it",
        ConstGauge::new(node.archive.get_lag(node.runtime.now()).as_secs_f64()),
    );
    let list_lost_hosts = || cluster.hosts().filter(|host| host.state() == HostState::Lost);
    let count_sessions_on_host = |host: &Host| {
        let sessions = cluster.list_sessions(None, Some(host.id()), None);
        sessions.filter(|session| session.host() == Some(host.id())).count() as u64
    };
    let is_live_and_unhealthy =
        |host: &&Host| host.lease().state == LeaseState::Live && !host.faults().is_empty();
    let api_hosts = Vec::from_iter(cluster.list_fleet_hosts().map(to_api_host));
    let status = node.replica.get_status();
    for (name, help, value) in [
        (
            "epoch_alarms",
            "Sessions for which a host reported an epoch that was never issued",
            cluster.epoch_alarm_count(),
        ),
        (
            "undrained_lost_hosts",
            "Lost hosts that are not marked for a drain",
            cluster
                .list_fleet_hosts()
                .filter(|host| host.state() == HostState::Lost && !host.is_draining())
                .count() as u64,
        ),
        (
            "lost_sessions",
            "Sessions whose VMs were on lost hosts, and that are neither rolled back nor deleted",
            list_lost_hosts().map(count_sessions_on_host).sum(),
        ),
        (
            "rollback_required_sessions",
            "Sessions that resume only with allow_rollback",
            cluster.count_rollback_required_sessions() as u64,
        ),
        (
            "silent_zones",
            "Zones without a live host whose hosts are not all lost or drained",
            list_silent_zones(&api_hosts).len() as u64,
        ),
        (
            "log_is_lost",
            "1 from when a host or the store shows that committed commands are lost until a restore",
            cluster.is_log_lost().into(),
        ),
        (
            "recovery_in_progress",
            "1 while the cluster recovers",
            cluster.recovery_phase().is_some().into(),
        ),
        (
            "replica_is_leader",
            "1 if this replica believes that it leads",
            node.replica.leader_term().is_some().into(),
        ),
        (
            "replica_is_ready",
            "1 if this replica has caught up, reaches a quorum and is not stalled",
            node.can_commit().into(),
        ),
        (
            "replica_store_is_failing",
            "1 while this replica cannot read the cluster's marker in its object store",
            node.recovery.is_store_failing.load(Ordering::Relaxed).into(),
        ),
        (
            "unhealthy_hosts",
            "Hosts that send heartbeats and are not healthy",
            cluster.hosts().filter(is_live_and_unhealthy).count() as u64,
        ),
        (
            "waiting_requests",
            "API requests that wait for a host",
            (node.admission.waiters.count_waiters() + node.admission.store_waits.count_slots())
                as u64,
        ),
        ("host_streams", "Open streams from hosts", node.host_streams.count_streams() as u64),
        (
            "archive_sequence",
            "The sequence number of the last segment of the archived log",
            node.archive.get_end().map_or(0, |end| end.position.sequence),
        ),
        ("replica_term", "The highest Raft term that this replica has seen", status.term.0),
        (
            "replica_applied_index",
            "The last log index that this replica has applied",
            status.applied_index.0,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    registry
}

fn register_tenant_usage(registry: &mut Registry, cluster: &ClusterState) {
    let gauges = Family::<[(&str, String); 2], Gauge>::default();
    for tenant in cluster.list_tenants() {
        for (resource, amount) in cluster.get_usage(&tenant).list_amounts() {
            let labels = [("tenant", tenant.to_string()), ("resource", resource.to_owned())];
            gauges.get_or_create(&labels).set(amount as i64);
        }
    }
    registry.register("tenant_usage", "What each tenant has of each resource with a quota", gauges);
}
