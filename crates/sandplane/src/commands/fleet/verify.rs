//! `sandplane fleet verify`. Snapshot bytes go from the store to this process.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, stream};
use sandplane_client::Client;
use sandplane_coordinator::decode_backup;
use sandplane_lifecycle::{ClusterState, Host, HostState, Session, SnapshotRef};
use sandplane_protocol::api::Vm;
use sandplane_runtime_tokio::{S3Store, create_runtime};
use sandplane_snapshot::{EngineConfig, RestoreError, SnapshotEngine};
use serde::Serialize;
use tracing::instrument::WithSubscriber;
use tracing::subscriber::NoSubscriber;

use crate::arguments::{ConnectionArguments, S3Arguments};
use crate::commands::template::wait_for_cluster_marker;
use crate::output::{OutputFormat, create_progress_bar};

/// Limit on the successive snapshots of one session that are replaced while they are read.
const MAX_ROUND_COUNT: usize = 16;
const MAX_CONCURRENT_REQUESTS: usize = 64;

#[derive(clap::Args)]
pub(super) struct VerifyArguments {
    /// Number of snapshots that are read at a time
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    #[command(flatten, next_help_heading = "Object store (with --coordinators)")]
    s3: S3Arguments,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum FindingKind {
    SnapshotCorrupt,
    SnapshotUnchecked,
    VmMissing,
    VmStray,
    HostUnchecked,
    EpochAlarm,
}

#[derive(Serialize)]
struct Finding {
    kind: FindingKind,
    /// `session ID`, `template NAME`, `host ID` or `cluster`.
    subject: String,
    message: String,
}

#[derive(Default, Serialize)]
struct Report {
    /// Intact snapshots and templates.
    snapshot_count: u64,
    verified_bytes: u64,
    /// Snapshots that were replaced and collected before they were read.
    replaced_snapshot_count: u64,
    host_count: u64,
    vm_count: u64,
    findings: Vec<Finding>,
    #[serde(skip)]
    corrupt_snapshots: BTreeSet<SnapshotRef>,
}

pub(super) async fn verify_fleet(
    client: &Client,
    connection: &ConnectionArguments,
    arguments: &VerifyArguments,
    format: OutputFormat,
) -> anyhow::Result<()> {
    let store = Arc::new(S3Store::new(connection.read_s3_config(&arguments.s3)?)?);
    let state = fetch_state(client).await?;
    let cluster = state.id().context("the cluster is not initialized")?.clone();
    let engine = SnapshotEngine::new(create_runtime(), store, cluster, EngineConfig::default());
    wait_for_cluster_marker(client, &engine).await?;

    let mut report = Report::default();
    report.verify_hosts(client, &state).await;
    if state.is_log_lost() {
        let message = sandplane_lifecycle::Refusal::LogLost;
        report.add_finding(FindingKind::EpochAlarm, "cluster".to_owned(), message);
    }
    for session in state.list_sessions(None, None, None).filter(|it| it.has_epoch_alarm()) {
        let message = "a host has a newer epoch than the coordinators";
        report.add_finding(FindingKind::EpochAlarm, format!("session {}", session.id()), message);
    }
    let verification = async {
        report.verify_snapshots(client, &engine, &state, arguments.concurrency.into()).await?;
        report.record_results(client).await
    };
    let result = verification.await;
    if let Err(error) = &result {
        let message = format_args!("the verification is incomplete: {error:#}");
        report.add_finding(FindingKind::SnapshotUnchecked, "cluster".to_owned(), message);
    }
    // A finding outranks a closed standard output, which exits with 0.
    let printed = format.print_result(&report, &report);
    result?;
    ensure!(report.findings.is_empty(), "verification failed; findings: {}", report.findings.len());
    printed
}

async fn fetch_state(client: &Client) -> anyhow::Result<ClusterState> {
    decode_backup(&client.export_backup().await?).context("cannot decode the coordinators' state")
}

/// Returns each saved snapshot once, with the sessions, named snapshots and templates that have it.
fn list_snapshots(state: &ClusterState) -> BTreeMap<SnapshotRef, Vec<String>> {
    let mut subjects = BTreeMap::<_, Vec<_>>::new();
    let mut add_subject = |snapshot: &SnapshotRef, subject| {
        subjects.entry(snapshot.clone()).or_default().push(subject);
    };
    for template in state.templates() {
        add_subject(&template.snapshot, format!("template {}", template.name));
    }
    for named in state.list_snapshots(None) {
        add_subject(named.get_snapshot(), format!("snapshot {}", named.get_name()));
    }
    for session in state.list_sessions(None, None, None) {
        if let Some(saved) = session.saved() {
            add_subject(&saved.snapshot, format!("session {}", session.id()));
        }
    }
    subjects
}

impl Report {
    fn add_finding(&mut self, kind: FindingKind, subject: String, message: impl fmt::Display) {
        self.findings.push(Finding { kind, subject, message: message.to_string() });
    }

    async fn verify_hosts(&mut self, client: &Client, state: &ClusterState) {
        // A host that is gone stays in the table as `lost`, and so do its VMs: only the host itself
        // can report their destruction.
        let is_in_use = |host: &&Host| host.state() != HostState::Lost;
        let mut comparisons = stream::iter(state.hosts().filter(is_in_use))
            .map(async |host| (host.id(), client.compare_vms(host.id()).await))
            .buffered(MAX_CONCURRENT_REQUESTS);
        while let Some((id, result)) = comparisons.next().await {
            let comparison = match result {
                Ok(comparison) => comparison,
                Err(error) => {
                    self.add_finding(FindingKind::HostUnchecked, format!("host {id}"), error);
                    continue;
                }
            };
            self.host_count += 1;
            self.vm_count += comparison.listed.len() as u64;
            for (kind, vms, cause) in [
                (FindingKind::VmMissing, comparison.missing, "is in the table but not on"),
                (FindingKind::VmStray, comparison.stray, "is not in the table but is on"),
            ] {
                for Vm { cluster, session, vm_id } in vms {
                    let message = format!("VM {vm_id} of cluster {cluster} {cause} host {id}");
                    self.add_finding(kind, format!("session {session}"), message);
                }
            }
        }
    }

    /// A snapshot that was replaced may have been collected. So a failure counts only if the
    /// snapshot is still the saved one afterwards, and otherwise its replacement is read.
    async fn verify_snapshots(
        &mut self,
        client: &Client,
        engine: &SnapshotEngine,
        state: &ClusterState,
        concurrency: usize,
    ) -> anyhow::Result<()> {
        let mut subjects = list_snapshots(state);
        let mut pending: Vec<_> = subjects.keys().cloned().collect();
        for _ in 0..MAX_ROUND_COUNT {
            let (failures, result) =
                self.read_snapshots(engine, pending.split_off(0), concurrency).await;
            if failures.is_empty() {
                return result;
            }
            let current_subjects = list_snapshots(&fetch_state(client).await?);
            let earlier_subjects = std::mem::replace(&mut subjects, current_subjects);
            let mut changed_subjects = BTreeSet::new();
            for (snapshot, error) in failures {
                changed_subjects.extend(&earlier_subjects[&snapshot]);
                let Some(current_subjects) = subjects.get(&snapshot) else {
                    self.replaced_snapshot_count += 1;
                    continue;
                };
                let kind = match error {
                    RestoreError::Corrupt(_) => {
                        self.corrupt_snapshots.insert(snapshot.clone());
                        FindingKind::SnapshotCorrupt
                    }
                    _ => FindingKind::SnapshotUnchecked,
                };
                for subject in current_subjects {
                    changed_subjects.remove(subject);
                    self.add_finding(kind, subject.clone(), &error);
                }
            }
            let replacements = (subjects.iter()).filter(|(_, subjects)| {
                subjects.iter().any(|name| changed_subjects.contains(name))
            });
            pending.extend(replacements.map(|(snapshot, _)| snapshot.clone()));
            result?;
        }
        for subject in pending.iter().flat_map(|snapshot| &subjects[snapshot]) {
            let message = format!("{MAX_ROUND_COUNT} snapshots were replaced while they were read");
            self.add_finding(FindingKind::SnapshotUnchecked, subject.clone(), message);
        }
        Ok(())
    }

    /// Makes the coordinators verify each session whose record contradicts what was read. That
    /// makes a VM rewrite a damaged snapshot, and revives a session whose objects were put back.
    async fn record_results(&mut self, client: &Client) -> anyhow::Result<()> {
        let state = fetch_state(client).await?;
        let corrupt_snapshots = std::mem::take(&mut self.corrupt_snapshots);
        for template in state.templates().filter(|it| corrupt_snapshots.contains(&it.snapshot)) {
            client.report_template_damage(&template.name).await?;
        }
        for named in state.list_snapshots(None).filter(|_| state.has_version6_rules()) {
            if corrupt_snapshots.contains(named.get_snapshot())
                && let Err(error) = client.report_snapshot_damage(named.get_name()).await
            {
                let subject = format!("snapshot {}", named.get_name());
                let message = format_args!("the coordinators did not record the result: {error}");
                self.add_finding(FindingKind::SnapshotUnchecked, subject, message);
            }
        }
        // A later snapshot of the same session can inherit the damage.
        let damaged_ids: BTreeSet<_> =
            corrupt_snapshots.iter().filter_map(|snapshot| snapshot.origin.get_session()).collect();
        let is_outdated = |session: &Arc<Session>| {
            let template = session.spec().template.as_ref();
            let has_damaged_template =
                template.is_some_and(|template| corrupt_snapshots.contains(&template.snapshot));
            let is_damaged = damaged_ids.contains(session.id())
                || session.saved().is_some_and(|saved| corrupt_snapshots.contains(&saved.snapshot));
            match session.saved() {
                Some(saved) if saved.is_corrupt() => !is_damaged && !has_damaged_template,
                // Only a VM can rewrite a template's pages; a resume verifies the other sessions.
                Some(_) => is_damaged || (has_damaged_template && session.host().is_some()),
                None => false,
            }
        };
        let mut results = stream::iter(state.list_sessions(None, None, None).filter(is_outdated))
            .map(async |session| (session.id().clone(), client.verify_session(session.id()).await))
            .buffered(MAX_CONCURRENT_REQUESTS);
        while let Some((id, result)) = results.next().await {
            if let Err(error) = result {
                let message = format_args!("the coordinators did not record the result: {error}");
                self.add_finding(FindingKind::SnapshotUnchecked, format!("session {id}"), message);
            }
        }
        Ok(())
    }

    /// Returns the snapshots that could not be read, and an error if the store has stopped answering.
    async fn read_snapshots(
        &mut self,
        engine: &SnapshotEngine,
        snapshots: Vec<SnapshotRef>,
        concurrency: usize,
    ) -> (Vec<(SnapshotRef, RestoreError)>, anyhow::Result<()>) {
        let bar = create_progress_bar(snapshots.len() as u64, "{pos}/{len} snapshots");
        let mut results = stream::iter(snapshots)
            .map(async |snapshot| {
                // The engine logs a collected snapshot as corrupt, which only a recheck can decide.
                let verification = engine.verify_objects(&snapshot);
                (verification.with_subscriber(NoSubscriber::new()).await, snapshot)
            })
            .buffer_unordered(concurrency);
        let (mut failures, mut store_result) = (Vec::new(), Ok(()));
        while let Some((result, snapshot)) = results.next().await {
            match result {
                Ok(length) => {
                    self.snapshot_count += 1;
                    self.verified_bytes += length;
                }
                Err(RestoreError::Stalled(error)) => {
                    store_result = Err(error.into());
                    break;
                }
                Err(error) => failures.push((snapshot, error)),
            }
            bar.set_message(ByteSize(self.verified_bytes).to_string());
            bar.inc(1);
        }
        bar.finish_and_clear();
        failures.sort_by(|(left, _), (right, _)| left.cmp(right));
        (failures, store_result)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { snapshot_count, verified_bytes, host_count, vm_count, findings, .. } = self;
        for Finding { subject, message, .. } in findings {
            writeln!(formatter, "{subject}: {message}")?;
        }
        write!(
            formatter,
            "intact snapshots: {snapshot_count} ({}), hosts: {host_count}, VMs: {vm_count}, findings: {}",
            ByteSize(*verified_bytes),
            findings.len()
        )
    }
}
