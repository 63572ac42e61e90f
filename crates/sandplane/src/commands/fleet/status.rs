//! `sandplane fleet status`.

use anyhow::ensure;
use sandplane_client::Client;
use sandplane_lifecycle::{HostState, SessionState};
use sandplane_protocol::inspection::{Overview, Replica, Severity};

use crate::output::{OutputFormat, format_optional, format_table, print_diagnostic};

pub(super) async fn show_status(client: &Client, format: OutputFormat) -> anyhow::Result<()> {
    let overview = client.get_overview().await?;
    // A failure outranks a closed standard output, which exits with 0.
    let printed = format.print_result(&overview, format_overview(&overview));
    let list_messages = |severity| {
        let problems = overview.problems.iter().filter(|problem| problem.severity == severity);
        Vec::from_iter(problems.map(|problem| problem.message.as_str()))
    };
    for message in list_messages(Severity::Warning) {
        print_diagnostic(format_args!("warning: {message}"));
    }
    let errors = list_messages(Severity::Error);
    ensure!(errors.is_empty(), errors.join("\nerror: "));
    printed
}

fn format_overview(overview: &Overview) -> String {
    let sessions = overview.sessions.iter().map(|(state, count)| match state {
        SessionState::Dead => format!("{count} {state} ({} deleted)", overview.deleted_count),
        _ => format!("{count} {state}"),
    });
    let hosts = HostState::ALL.iter().map(|&state| {
        format!("{} {state}", overview.hosts.iter().filter(|host| host.state == state).count())
    });
    let resumes = overview.resumes.map_or("none".to_owned(), |it| {
        let [p50, p99, max] = [it.p50_seconds, it.p99_seconds, it.max_seconds].map(|it| it * 1e3);
        format!("{}, p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms", it.count)
    });
    format!(
        "Sessions: {}; {} need a rollback\nHosts: {}\nResumes in the last 5 minutes: {resumes}{}\n\n{}",
        sessions.collect::<Vec<_>>().join(", "),
        overview.rollback_required_count,
        hosts.collect::<Vec<_>>().join(", "),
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
