//! What is wrong with the cluster. `fleet status` and the dashboard only show this list.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_lifecycle::{ClusterState, HostHealth, HostState, RecoveryPhase, Zone};
use sandplane_protocol::api::Host;
use sandplane_protocol::inspection::{Overview, Problem, ReplicaStatus, Severity};

use crate::resume_times::UnplacedCounts;

/// A shorter wait for capacity is part of normal evictions under pressure.
pub(super) const MIN_UNPLACED_AGE: Duration = Duration::from_secs(5);
const MAX_NAMED_HOST_COUNT: usize = 5;
const MAX_ARCHIVE_LAG_MILLIS: u64 = 30_000;

/// Returns the problems that the other fields of `overview` and `state` show, errors first.
pub(super) fn list_problems(
    overview: &Overview,
    state: &ClusterState,
    unplaced: UnplacedCounts,
) -> Vec<Problem> {
    let mut problems = list_cluster_problems(overview);
    match state.recovery_phase() {
        Some(phase) => problems.push(describe_recovery(phase, state.get_recovery_wait_cause())),
        None if overview.are_counts_unknown => {}
        None => {
            problems.extend(list_host_problems(&overview.hosts));
            problems.extend(describe_unplaced_sessions(unplaced));
        }
    }
    if let Some(duration) = state.get_former_lease_duration().filter(|_| !overview.is_recovering) {
        let message =
            format!("the recovery has finished; rollbacks get 503 for about {duration:?} after it");
        problems.push(Problem::warning("rollbacks_delayed", message));
    }
    problems.sort_by_key(|problem| problem.severity);
    problems
}

fn list_cluster_problems(overview: &Overview) -> Vec<Problem> {
    let count_replicas = |predicate: fn(&ReplicaStatus) -> bool| {
        overview.replicas.iter().filter_map(|replica| replica.status).filter(predicate).count()
    };
    let mut problems = Vec::new();
    let unready_count = overview.replicas.len() - count_replicas(|status| status.is_ready);
    if !overview.has_quorum() {
        problems.push(Problem::error(
            "no_quorum",
            "the coordinators have no quorum, and VMs freeze when their leases end; start the \
             missing replicas, and check the disks and the network of those that are not ready",
        ));
    } else if unready_count > 0 {
        problems.push(Problem::warning(
            "replicas_unready",
            format!("replicas that do not answer or are not ready: {unready_count}"),
        ));
    }
    if overview.are_counts_unknown {
        problems.push(Problem::warning(
            "stale",
            "the answering replica has not caught up since its start, so the sessions and hosts are unknown",
        ));
    } else if overview.is_stale {
        problems.push(Problem::warning(
            "stale",
            "the answering replica is not ready, so its counts may be outdated",
        ));
    }
    if overview.is_log_lost {
        problems.push(Problem::error(
            "log_lost",
            "the coordinators have lost committed commands, so the counts are unreliable until they \
             have replayed the archived log",
        ));
    }
    if let count @ 1.. = count_replicas(|status| status.is_store_failing) {
        problems.push(Problem::error(
            "replica_store_failing",
            format!("{count} replicas cannot use the object store; their logs give the cause"),
        ));
    }
    if count_replicas(|status| status.is_ready && status.is_store_sealed) > 0 {
        problems.push(Problem::error(
            "store_sealed",
            "the bucket is sealed for a move, so nothing is saved, created or deleted; finish the \
             move with `fleet store open`",
        ));
    } else if let Some(lag_millis @ MAX_ARCHIVE_LAG_MILLIS..) = overview.get_archive_lag_millis() {
        problems.push(Problem::error(
            "archive_lagging",
            format!(
                "the log has not been archived to the object store for {} s, so saves, creates and \
                 deletes wait; the leader's log gives the cause",
                lag_millis / 1000
            ),
        ));
    }
    if let count @ 1.. = count_replicas(|status| status.is_collection_failing) {
        problems.push(Problem::error(
            "collection_failing",
            format!(
                "{count} replicas cannot list or delete objects, so the data of deleted sessions stays \
                 in the object store; their logs give the cause"
            ),
        ));
    }
    if let count @ 1.. = overview.rollback_required_count {
        problems.push(Problem::warning(
            "rollback_required",
            format!("sessions that need a rollback, unless their VMs return: {count}"),
        ));
    }
    problems
}

fn describe_recovery(phase: RecoveryPhase, wait_cause: Option<&str>) -> Problem {
    let activity = match phase {
        RecoveryPhase::Loading => "replays the archived log",
        RecoveryPhase::Fencing => "compares the archived log with the hosts",
        RecoveryPhase::Surveying => "asks the hosts for their VMs",
        RecoveryPhase::Archiving => "archives the recovered state",
        RecoveryPhase::Reconnecting | RecoveryPhase::Adopting => {
            "waits for the host agents to restart"
        }
        RecoveryPhase::Restored => "binds the object store",
        RecoveryPhase::Reconciling { .. } => {
            "waits for one lease duration, and searches the object store"
        }
    };
    let message = format!("session requests get 503 while a recovery {activity}");
    Problem::error(
        "recovering",
        format!("{message}: {}", wait_cause.unwrap_or("no action is needed")),
    )
}

/// A create alone can have asked for more than any host has, so it gives only a warning.
fn describe_unplaced_sessions(counts: UnplacedCounts) -> Option<Problem> {
    let UnplacedCounts { resume_count, create_count } = counts;
    let severity = if resume_count > 0 { Severity::Error } else { Severity::Warning };
    (resume_count + create_count > 0).then(|| {
        let message = format!(
            "sessions that found no capacity in the last minute, and have not started: {resume_count} to \
             resume, {create_count} to create; add or undrain hosts, or evict sessions"
        );
        Problem::new(severity, "no_capacity", message)
    })
}

fn list_host_problems(hosts: &[Host]) -> Vec<Problem> {
    let mut problems = Vec::new();
    if !hosts.iter().any(is_live) {
        let severity = if hosts.is_empty() { Severity::Warning } else { Severity::Error };
        let message = "no host sends heartbeats, so no session can start or resume";
        problems.push(Problem::new(severity, "no_live_host", message));
    } else if !hosts.iter().any(|host| host.state == HostState::Ready) {
        problems.push(Problem::error(
            "no_ready_host",
            "every live host is draining or drained, so no session can start or resume; undrain or add a host",
        ));
    }
    if let Some(names) = describe_hosts(hosts, is_unexpectedly_silent) {
        problems.push(Problem::error(
            "hosts_silent",
            format!("no heartbeat from {names}; start their agents, or drain those that are gone"),
        ));
    }
    for zone in list_silent_zones(hosts) {
        problems.push(Problem::error(
            "zone_silent",
            format!(
                "no heartbeat from any host of zone {zone}; only if its machines are powered off, \
                 `fleet confirm-lost --zone {zone}` ends the wait of their sessions"
            ),
        ));
    }
    for &health in HostHealth::ALL.iter().filter(|&&health| health != HostHealth::Healthy) {
        let names = describe_hosts(hosts, |host| is_live(host) && host.faults.contains(&health));
        problems.extend(names.map(|names| describe_health(health, &names)));
    }
    problems
}

/// Returns the zones without a live host, in which a host that may have VMs is not lost yet.
pub(crate) fn list_silent_zones(hosts: &[Host]) -> Vec<&Zone> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for host in hosts {
        if let Some(zone) = &host.zone {
            zones.entry(zone).or_default().push(host);
        }
    }
    let is_awaited = |host: &&Host| is_unexpectedly_silent(host) && host.state != HostState::Lost;
    zones
        .retain(|_, hosts| !hosts.iter().any(|host| is_live(host)) && hosts.iter().any(is_awaited));
    zones.into_keys().collect()
}

fn describe_health(health: HostHealth, names: &str) -> Problem {
    let code = format!("hosts_{health}");
    if health.is_store_fault() {
        let cause = "the object store is unreachable or denies writes";
        Problem::error(code, format!("{cause} on {names}: {health}"))
    } else {
        Problem::warning(code, format!("{health} on {names}"))
    }
}

/// Returns whether `host` sends heartbeats. The health of the others is outdated.
fn is_live(host: &Host) -> bool {
    matches!(host.state, HostState::Ready | HostState::Draining | HostState::Drained)
}

/// A drained host may be off, as during a roll. The drain of a lost host acknowledges its loss.
fn is_unexpectedly_silent(host: &Host) -> bool {
    let may_be_off = host.is_draining && (host.vm_count == 0 || host.state == HostState::Lost);
    !is_live(host) && !may_be_off
}

fn describe_hosts(hosts: &[Host], predicate: impl Fn(&Host) -> bool) -> Option<String> {
    let matches = hosts.iter().filter(|host| predicate(host));
    describe_host_ids(matches.map(|host| host.id.as_str()).collect())
}

/// Returns the number of `ids` and the first of them, unless there is none.
pub(super) fn describe_host_ids(mut ids: Vec<&str>) -> Option<String> {
    let count = ids.len();
    if count > MAX_NAMED_HOST_COUNT {
        ids.splice(MAX_NAMED_HOST_COUNT.., ["..."]);
    }
    let noun = if count == 1 { "host" } else { "hosts" };
    (count > 0).then(|| format!("{count} {noun} ({})", ids.join(", ")))
}
