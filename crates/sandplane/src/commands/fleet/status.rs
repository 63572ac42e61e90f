//! `sandplane fleet status`.

use anyhow::ensure;
use sandplane_client::Client;
use sandplane_lifecycle::{HostHealth, HostState, SessionState};
use sandplane_protocol::api::Host;
use sandplane_protocol::inspection::{Overview, Replica};

use crate::output::{OutputFormat, format_optional, format_table};

pub(super) async fn show_status(client: &Client, format: OutputFormat) -> anyhow::Result<()> {
    let overview = client.get_overview().await?;
    // A failure outranks a closed standard output, which exits with 0.
    let printed = format.print_result(&overview, format_overview(&overview));
    ensure!(
        overview.has_quorum(),
        "the coordinators have no quorum, and VMs freeze when their leases end; start the missing replicas, and check the disks and the network of those that are not ready"
    );
    ensure!(
        !overview.is_log_lost,
        "the coordinators have lost committed commands, so session commands are refused and the counts are unreliable; restore a backup"
    );
    let is_store_failing = |it: &&Replica| it.status.is_some_and(|status| status.is_store_failing);
    let replica_count = overview.replicas.iter().filter(is_store_failing).count();
    let store_fault =
        format!("{replica_count} replicas cannot use the object store; their logs give the cause");
    ensure!(
        !overview.is_recovering,
        "the cluster is recovering from a backup, and session requests get 503 until that ends{}",
        if replica_count > 0 { format!("; {store_fault}") } else { String::new() }
    );
    let host_count = list_live_hosts(&overview).filter(|host| host.health.is_store_fault()).count();
    ensure!(
        host_count == 0,
        "the object store is unreachable or denies writes on {host_count} hosts"
    );
    ensure!(replica_count == 0, store_fault);
    printed
}

/// Returns the hosts that send heartbeats. The health of the others is outdated.
fn list_live_hosts(overview: &Overview) -> impl Iterator<Item = &Host> {
    use HostState::{Drained, Draining, Ready};
    overview.hosts.iter().filter(|host| matches!(host.state, Ready | Draining | Drained))
}

fn format_overview(overview: &Overview) -> String {
    let sessions = overview.sessions.iter().map(|(state, count)| match state {
        SessionState::Dead => format!("{count} {state} ({} deleted)", overview.deleted_count),
        _ => format!("{count} {state}"),
    });
    let faults = HostHealth::ALL.iter().filter_map(|&health| {
        let count = list_live_hosts(overview).filter(|host| host.health == health).count();
        (health != HostHealth::Healthy && count > 0).then(|| format!("; {count} {health}"))
    });
    let hosts = HostState::ALL.iter().map(|&state| {
        format!("{} {state}", overview.hosts.iter().filter(|host| host.state == state).count())
    });
    let resumes = overview.resumes.map_or("none".to_owned(), |it| {
        let [p50, p99, max] = [it.p50_seconds, it.p99_seconds, it.max_seconds].map(|it| it * 1e3);
        format!("{}, p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms", it.count)
    });
    format!(
        "{}Sessions: {}\nHosts: {}{}\nResumes in the last 5 minutes: {resumes}{}\n\n{}",
        if overview.is_stale {
            "The answering replica is not ready; its counts may be outdated.\n"
        } else {
            ""
        },
        sessions.collect::<Vec<_>>().join(", "),
        hosts.collect::<Vec<_>>().join(", "),
        faults.collect::<String>(),
        if overview.are_resumes_partial { " (may be incomplete)" } else { "" },
        format_table(
            ["REPLICA", "TERM", "APPLIED", "STATE"],
            overview.replicas.iter().map(format_replica)
        ),
    )
}

fn format_replica(Replica { id, status, error }: &Replica) -> [String; 4] {
    let state = match status {
        Some(status) if !status.is_ready => "not ready".to_owned(),
        Some(status) if status.is_leader => "leader".to_owned(),
        Some(_) => "follower".to_owned(),
        None => format!("unreachable: {}", format_optional(error.as_ref())),
    };
    let is_store_failing = status.is_some_and(|status| status.is_store_failing);
    [
        id.to_string(),
        format_optional(status.map(|status| status.term)),
        format_optional(status.map(|status| status.applied_index)),
        if is_store_failing { state + ", cannot use the store" } else { state },
    ]
}
