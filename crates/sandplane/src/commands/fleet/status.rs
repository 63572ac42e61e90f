//! `sandplane fleet status`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use sandplane_client::{Client, ClientError};
use sandplane_lifecycle::{HostState, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::activity::{Activity, ActivityCounts, SourceCounts};
use sandplane_protocol::inspection::{Overview, Replica, Severity};
use serde_json::json;
use tokio::time::timeout;

use crate::output::{OutputFormat, format_optional, format_table, print_diagnostic};

/// The status is needed most when requests fail, so it does not wait long for the hosts' figures.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(5);

/// What one cluster reports.
struct Status {
    overview: Overview,
    activity: Option<Activity>,
}

impl Status {
    async fn read(client: &Client, format: OutputFormat) -> Result<Self, ClientError> {
        let overview = client.get_overview().await?;
        let activity = match format.is_json() || overview.is_stale {
            true => None,
            false => {
                timeout(ACTIVITY_TIMEOUT, client.get_activity()).await.ok().and_then(Result::ok)
            }
        };
        Ok(Self { overview, activity })
    }

    fn format_text(&self) -> String {
        format_overview(&self.overview, self.activity.as_ref())
    }

    fn list_problems(&self, prefix: &str) -> Vec<(Severity, String)> {
        let host_problems = self.activity.iter().flat_map(|activity| &activity.problems);
        let problems = self.overview.problems.iter().chain(host_problems);
        problems.map(|problem| (problem.severity, format!("{prefix}{}", problem.message))).collect()
    }
}

pub(super) async fn show_status(client: &Client, format: OutputFormat) -> anyhow::Result<()> {
    let (printed, problems) = match Status::read(client, format).await {
        Ok(status) => {
            (format.print_result(&status.overview, status.format_text()), status.list_problems(""))
        }
        Err(error) if error.code() == Some(ErrorCode::Misdirected) => {
            print_cells(client, format).await?
        }
        Err(error) => return Err(error.into()),
    };
    let mut errors = Vec::new();
    for (severity, message) in problems {
        match severity {
            Severity::Warning => print_diagnostic(format_args!("warning: {message}")),
            Severity::Error => errors.push(message),
        }
    }
    // A failure outranks a closed standard output, which exits with 0.
    ensure!(errors.is_empty(), errors.join("\nerror: "));
    printed
}

/// Prints the status of each cell behind `router`. Returns the result of that, and their problems.
async fn print_cells(
    router: &Client,
    format: OutputFormat,
) -> anyhow::Result<(anyhow::Result<()>, Vec<(Severity, String)>)> {
    let region = router.get_cell().await?.region;
    let read_status = async |number| {
        let urls = router.get_urls().iter().map(|url| format!("{url}/cells/{number}"));
        anyhow::Ok(Status::read(&router.with_urls(urls.collect())?, format).await?)
    };
    let reads = region.list_cells().map(async |(number, _)| (number, read_status(number).await));
    let (mut cells, mut sections, mut problems) = (Vec::new(), Vec::new(), Vec::new());
    for (number, result) in futures::future::join_all(reads).await {
        let prefix = format!("cell {number}: ");
        match &result {
            Ok(status) => {
                sections.push(format!("Cell {number}\n{}", status.format_text()));
                problems.extend(status.list_problems(&prefix));
            }
            Err(error) => problems.push((Severity::Error, format!("{prefix}{error}"))),
        }
        let error = result.as_ref().err().map(ToString::to_string);
        let overview = result.ok().map(|status| status.overview);
        cells.push(json!({ "number": number, "overview": overview, "error": error }));
    }
    Ok((format.print_result(&json!({ "cells": cells }), sections.join("\n\n")), problems))
}

fn format_overview(overview: &Overview, activity: Option<&Activity>) -> String {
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
    let counts = match overview.are_counts_unknown {
        true => "Sessions: unknown\nHosts: unknown\n".to_owned(),
        false => format!(
            "Sessions: {}; {} need a rollback\nHosts: {}\n{}",
            sessions.collect::<Vec<_>>().join(", "),
            overview.rollback_required_count,
            hosts.collect::<Vec<_>>().join(", "),
            format_zones(overview),
        ),
    };
    format!(
        "{counts}Resumes in the last 5 minutes: {resumes}{}\n{}\nArchive lag: {}\n\n{}",
        if overview.are_resumes_partial { " (may be incomplete)" } else { "" },
        activity.map_or("Reads, migrations and unsaved work: unknown".to_owned(), format_activity),
        overview.get_archive_lag_millis().map_or("unknown".to_owned(), |lag| format!("{lag} ms")),
        format_table(
            ["REPLICA", "TERM", "APPLIED", "STATE"],
            overview.replicas.iter().map(format_replica)
        ),
    )
}

/// Returns a line with the ready hosts of each zone, or nothing if no host has a zone.
fn format_zones(overview: &Overview) -> String {
    let mut counts = BTreeMap::<_, (usize, usize)>::new();
    for host in &overview.hosts {
        if let Some(zone) = &host.zone {
            let (ready_count, host_count) = counts.entry(zone).or_default();
            *ready_count += usize::from(host.state == HostState::Ready);
            *host_count += 1;
        }
    }
    let zones = counts.iter().map(|(zone, (ready, all))| format!("{ready} of {all} in {zone}"));
    let zones = Vec::from_iter(zones).join(", ");
    if zones.is_empty() { zones } else { format!("Ready hosts by zone: {zones}\n") }
}

fn format_activity(activity: &Activity) -> String {
    let ActivityCounts { cache, peer, store, migration_count } = activity.recent;
    let [cache, peer, store] =
        [cache, peer, store].map(|SourceCounts { bytes, fault_count, .. }| {
            format!("{} ({fault_count} page faults)", ByteSize(bytes))
        });
    let oldest_write = activity.unsaved_age_host.as_ref().map_or("none known".to_owned(), |host| {
        format!("{:.0} s on {host}", activity.unsaved_age_seconds)
    });
    let omission = match activity.omitted_host_count {
        0 => String::new(),
        count => format!("\nHosts that the last three lines omit: {count}"),
    };
    format!(
        "Reads in the last 5 minutes: cache {cache}, peers {peer}, store {store}\n\
         Migrations: {} in progress, {migration_count} in the last 5 minutes\n\
         Oldest unsaved write: {oldest_write}{omission}",
        activity.migrating_count,
    )
}

fn format_replica(Replica { id, status, error, .. }: &Replica) -> [String; 4] {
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
